package sitetest

import (
	"context"
	"testing"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/objectstore"
)

// StartWithLatency is Start for a bucket whose gets take latency.
func StartWithLatency(t testing.TB, siteCount int, latency time.Duration) (sites []*site.Site) {
	for _, config := range configureSites(t, siteCount) {
		config.Bucket = delayedStore{config.Bucket, latency}
		started, _, _ := startSite(t, config)
		sites = append(sites, started)
	}
	return sites
}

type delayedStore struct {
	objectstore.Store
	latency time.Duration
}

func (s delayedStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if err := platform.Sleep(ctx, platform.System{}, s.latency); err != nil {
		return objectstore.Object{}, err
	}
	return s.Store.Get(ctx, key, options)
}
