package scenarios

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/objectstore"
)

// The tests in this file are expected failures about storage and replication, like those of open_bugs_test.go.

func TestSaveOfAnOutageSurvivesALostDisk(t *testing.T) {
	runOpenScript(t, nil, `repeat 1 share f v1; A $trigger; A write f v2; wait 60s; A lose-disk; A heal; sync
		B read f => v2`, "partition", "heal")
}

func TestFlushedOpenLogMakesFewVersions(t *testing.T) {
	step := "A write-at h $i x; A flush h"
	if selectOpenBugCase(t) {
		step = "A write-at h $i x; A close h; A open h f.log write"
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript("share f.log x; A open h f.log write")
		c.runLine(scriptLine{"inline script", "repeat 600 " + step + "; wait 500ms"})
		c.runScript("A close h; wait 15s; B size f.log => 601")
		text, err := c.runCommand([]string{"versions", "f.log"})
		c.requireNoError(err)
		if versionCount := c.parseNumber(text); versionCount > 45 {
			t.Errorf("the log has %d versions after 300 s, expected at most 45", versionCount)
		}
	})
}

// unlistableStore fails each listing while failsListings is set.
type unlistableStore struct {
	objectstore.Store
	failsListings *atomic.Bool
}

func (s unlistableStore) List(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	if s.failsListings.Load() {
		return objectstore.Page{}, errors.Join(errors.New("503 SlowDown"), platform.Sleep(ctx, platform.System{}, defaultLatency))
	}
	return s.Store.List(ctx, options)
}

// In the control case, the listings begin to fail after the start.
func TestGatewayThatStartsWithoutListingsStoresSaves(t *testing.T) {
	isControl := selectOpenBugCase(t)
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		var failsListings atomic.Bool
		c.gateways[0].adjustConfig = func(config *site.Config) { config.Bucket = unlistableStore{config.Bucket, &failsListings} }
		c.runScript("share f v1; A crash; sync; A write f v2; sync")
		failsListings.Store(true)
		if !isControl {
			c.runScript("A crash")
		}
		c.runScript("wait 10s; A write f v3; wait 30s; B read f => v3")
	})
}

// throttledStore sends one response body at a time, at bytesPerSecond.
type throttledStore struct {
	objectstore.Store
	bytesPerSecond int
	semaphore      chan struct{}
}

func (s throttledStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	object, err := s.Store.Get(ctx, key, options)
	for remainingBytes := len(object.Body); err == nil && remainingBytes > 0; remainingBytes -= 16 << 10 {
		s.semaphore <- struct{}{}
		err = platform.Sleep(ctx, platform.System{}, time.Duration(min(remainingBytes, 16<<10))*time.Second/time.Duration(s.bytesPerSecond))
		<-s.semaphore
	}
	return object, err
}

func TestStartOfALargeVersionIsReadableInTimeOnASlowLink(t *testing.T) {
	bytesPerSecond := 250_000
	if selectOpenBugCase(t) {
		bytesPerSecond *= 100
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.gateways[1].adjustConfig = func(config *site.Config) {
			config.Bucket = throttledStore{config.Bucket, bytesPerSecond, make(chan struct{}, 1)}
			config.Cache.MaxCacheBytes = 1 << 30
		}
		c.runScript("B crash; sync; share f v1*1000000; A write f v2+rest*10000000; wait 22s")
		startTime := time.Now()
		c.runScript("B open h f read; B read-at h 0 2 => v2")
		if age := 22*time.Second + time.Since(startTime); age > 30*time.Second {
			t.Errorf("the first bytes were read %s after the save, expected within 30s", age)
		}
	})
}
