package feed

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func (c *cluster) deleteBatches(first, last uint64) {
	for sequence := first; sequence <= last; sequence++ {
		c.check(c.store.Delete(c.ctx, formatBatchKey(sequence), ""))
	}
}

func (c *cluster) requireMissingBatch(sequence uint64) {
	_, err := c.store.Get(c.ctx, formatBatchKey(sequence), objectstore.GetOptions{})
	require.ErrorIs(c, err, objectstore.ErrNotFound, "batch %d was appended in a gap", sequence)
}

func TestGatewayBehindAGapStopsWithoutAppending(t *testing.T) {
	// Without a delay, the put of batch 4 is retried throughout the outage.
	for _, publishDelay := range []time.Duration{0, 2 * currentWindow} {
		runCluster(t, func(c *cluster) {
			c.appendMarkers(3)
			s := c.addSites(10)[0]
			time.Sleep(activityWindow)
			s.isCutFromStore.Store(true)
			time.Sleep(publishDelay)
			c.tasks.Go(func() { _ = s.Publish(c.ctx, newMarker(100)) })
			time.Sleep(10 * time.Second)
			c.appendMarkers(10)
			c.deleteBatches(4, 5)
			s.isCutFromStore.Store(false)
			time.Sleep(time.Minute)
			c.requireMissingBatch(4)
			require.ErrorIs(c, <-s.result, ErrBrokenChain)
		})
	}
}

func TestSequencerAppendsBeyondAGap(t *testing.T) {
	for _, isRunning := range []bool{false, true} {
		runCluster(t, func(c *cluster) {
			c.appendMarkers(3)
			if isRunning {
				c.addSequencers(1)
			}
			time.Sleep(time.Minute)
			c.appendMarkers(10)
			if c.deleteBatches(4, 8); !isRunning {
				c.addSequencers(1)
			}
			sequencer := c.sequencers[0]
			c.check(sequencer.appender.enqueue(&record.Submission{Records: []*record.Record{newMarker(100)}}).wait(c.ctx))
			c.requireMissingBatch(4)
			require.EqualValues(c, 14, sequencer.Statistics().Position)
		})
	}
}

// emptyFirstPageStore starts each listing with an empty page, as S3 may among delete markers.
type emptyFirstPageStore struct{ objectstore.Store }

func (s emptyFirstPageStore) List(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	if options.PageToken == "" {
		return objectstore.Page{NextPageToken: "second"}, nil
	}
	options.PageToken = ""
	return s.Store.List(ctx, options)
}

func TestEmptyPageDoesNotHideAGap(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.appendMarkers(10)
		c.deleteBatches(4, 8)
		log := NewLog(platform.System{}, emptyFirstPageStore{c.store}, nil, c.tuning)
		require.ErrorIs(c, log.Replay(c.ctx, newModel(), math.MaxUint64), ErrBrokenChain)
	})
}

// unlistableStore fails every listing until isRestored is set.
type unlistableStore struct {
	objectstore.Store
	isRestored atomic.Bool
}

func (s *unlistableStore) List(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	if s.isRestored.Load() {
		return s.Store.List(ctx, options)
	}
	return objectstore.Page{}, errInjected
}

func (s *unlistableStore) wrapStore(config *ClientConfig) { s.Store, config.Store = config.Store, s }

func TestWithoutListingsANewGatewayReadsButDoesNotAppend(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.appendMarkers(10)
		store := &unlistableStore{}
		s := c.addSite(10, store.wrapStore)
		c.tasks.Go(func() { _ = s.Publish(c.ctx, newMarker(100)) })
		time.Sleep(time.Minute)
		c.requireMissingBatch(11)
		require.True(c, s.state.Position() == 10 && s.IsCurrent())
		store.isRestored.Store(true)
		c.waitUntil(10*time.Second, "the append", func() bool { return s.state.Position() == 11 })
		c.deleteBatches(4, 5)
		require.ErrorIs(c, <-c.addSite(20, new(unlistableStore).wrapStore).result, ErrBrokenChain)
	})
}

func TestGatewayThatHasListedAppendsWithoutListings(t *testing.T) {
	runCluster(t, func(c *cluster) {
		store := &unlistableStore{}
		store.isRestored.Store(true)
		s := c.addSite(10, store.wrapStore)
		time.Sleep(time.Second)
		store.isRestored.Store(false)
		time.Sleep(time.Minute)
		c.tasks.Go(func() { _ = s.save("a", "data") })
		c.waitForGeneration(s, "a", 1, 10*time.Second)
	})
}

func TestLongGapIsNotFilledWithoutListings(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.appendMarkers(11)
		c.deleteBatches(4, 10)
		store := &unlistableStore{}
		s := c.addSite(10, store.wrapStore)
		c.tasks.Go(func() { _ = s.Publish(c.ctx, newMarker(100)) })
		time.Sleep(time.Minute)
		c.requireMissingBatch(4)
		store.isRestored.Store(true)
		require.ErrorIs(c, <-s.result, ErrBrokenChain)
	})
}

// throttlingStore rejects the next rejectionCount reads.
type throttlingStore struct {
	objectstore.Store
	rejectionCount atomic.Int64
}

func (s *throttlingStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if s.rejectionCount.Add(-1) >= 0 {
		return objectstore.Object{}, objectstore.ErrThrottled
	}
	return s.Store.Get(ctx, key, options)
}

func TestThrottledRequestIsNotHedgedAndCausesNoListing(t *testing.T) {
	runCluster(t, func(c *cluster) {
		store := &throttlingStore{Store: c.newNode(0)}
		log := newLog(newBucket(platform.System{}, store, nil, c.tuning, getSequencerPolicy()))
		c.check(log.confirmEnd(c.ctx, 0))
		store.rejectionCount.Store(8)
		_, err := log.ReadFloor(c.ctx)
		c.check(err)
		c.check(log.confirmEnd(c.ctx, 0))
		require.Equal(c, 1, c.takeRequestCounts()["list feed"])
		require.Zero(c, log.hedgeCount.Load())
	})
}
