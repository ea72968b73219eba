// Package sitetest runs in-memory sites for tests of the packages above the file system.
package sitetest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
	"sitefs/internal/replication/feed"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore/memstore"
)

// Start runs siteCount sites that share a bucket, until the test ends.
func Start(t testing.TB, siteCount int) []*site.Site {
	sites, _ := StartStoppable(t, siteCount)
	return sites
}

// StartOnDisk runs one site whose journal and cache are in a temporary directory, and so take no memory.
func StartOnDisk(t testing.TB) *site.Site {
	config := configureSites(t, 1)[0]
	disk, err := platform.OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	config.Journal.Disk, config.Cache.Disk = disk, disk
	started, _, stopAndWait := startSite(t, config)
	t.Cleanup(func() {
		stopAndWait()
		if err := started.Close(); err != nil {
			t.Error(err)
		}
	})
	return started
}

// StartStoppable is Start that also returns a function to stop each site early.
func StartStoppable(t testing.TB, siteCount int) (_ []*site.Site, stops []func()) {
	sites := make([]*site.Site, siteCount)
	for index, config := range configureSites(t, siteCount) {
		var stop func()
		sites[index], stop, _ = startSite(t, config)
		stops = append(stops, stop)
	}
	return sites, stops
}

// StartRestartable runs one site. restart stops it in order, and returns its successor on the same disks once that is ready.
func StartRestartable(t testing.TB) (_ *site.Site, restart func() *site.Site) {
	config, stopAndWait := configureSites(t, 1)[0], func() {}
	restart = func() (started *site.Site) {
		stopAndWait()
		started, _, stopAndWait = startSite(t, config)
		if err := started.WaitReady(t.Context()); err != nil {
			t.Fatal(err)
		}
		return started
	}
	return restart(), restart
}

func configureSites(t testing.TB, siteCount int) (configs []site.Config) {
	bucket := memstore.New(time.Now)
	volume, err := feed.OpenVolume(t.Context(), platform.System{}, bucket)
	if err != nil {
		t.Fatal(err)
	}
	for index := range siteCount {
		config := site.Config{
			Runtime: platform.System{}, Logger: slog.New(slog.DiscardHandler), Name: fmt.Sprint("site", index), Bucket: bucket, State: kv.NewMemory(),
		}
		config.Journal.Disk, config.Cache.Disk, config.Cache.KV, config.Index.KV = memdisk.New(), memdisk.New(), kv.NewMemory(), kv.NewMemory()
		config.Feed.VolumeID = volume.ID
		configs = append(configs, config)
	}
	return configs
}

func startSite(t testing.TB, config site.Config) (_ *site.Site, stop, stopAndWait func()) {
	started, err := site.Open(config)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- started.Run(ctx) }()
	stopAndWait = sync.OnceFunc(func() {
		stop()
		if err := <-result; err != nil && !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	t.Cleanup(stopAndWait)
	return started, stop, stopAndWait
}
