// Package sitetest runs in-memory sites for tests of the packages above the file system.
package sitetest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"sitefs/internal/feed"
	"sitefs/internal/kv"
	"sitefs/internal/objectstore/memstore"
	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
	"sitefs/internal/site"
)

// Start runs siteCount sites that share a bucket, until the test ends.
func Start(t testing.TB, siteCount int) []*site.Site {
	sites, _ := StartStoppable(t, siteCount)
	return sites
}

// StartStoppable is Start that also returns a function to stop each site early.
func StartStoppable(t testing.TB, siteCount int) (_ []*site.Site, stops []func()) {
	bucket := memstore.New(time.Now)
	volume, err := feed.OpenVolume(t.Context(), platform.System{}, bucket)
	if err != nil {
		t.Fatal(err)
	}
	sites := make([]*site.Site, siteCount)
	for index := range sites {
		config := site.Config{
			Runtime: platform.System{}, Logger: slog.New(slog.DiscardHandler), Name: fmt.Sprint("site", index), Bucket: bucket, State: kv.NewMemory(),
		}
		config.Journal.Disk, config.Cache.Disk, config.Cache.KV, config.Index.KV = memdisk.New(), memdisk.New(), kv.NewMemory(), kv.NewMemory()
		config.Feed.VolumeID = volume.ID
		if sites[index], err = site.Open(config); err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(context.Background())
		stops = append(stops, stop)
		result := make(chan error)
		go func() { result <- sites[index].Run(ctx) }()
		t.Cleanup(func() {
			stop()
			if err := <-result; err != nil && !errors.Is(err, context.Canceled) {
				t.Error(err)
			}
		})
	}
	return sites, stops
}
