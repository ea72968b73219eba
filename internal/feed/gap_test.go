package feed

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/objectstore"
	"sitefs/internal/platform"
	"sitefs/internal/record"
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

// unlistableStore fails every listing.
type unlistableStore struct{ objectstore.Store }

func (unlistableStore) List(context.Context, objectstore.ListOptions) (objectstore.Page, error) {
	return objectstore.Page{}, errInjected
}

func TestWithoutListingsAGatewayAppendsOnlyAtTheEnd(t *testing.T) {
	runCluster(t, func(c *cluster) {
		failListings := func(config *ClientConfig) { config.Store = unlistableStore{config.Store} }
		c.appendMarkers(10)
		s := c.addSite(10, failListings)
		c.tasks.Go(func() { _ = s.Publish(c.ctx, newMarker(100)) })
		c.waitUntil(10*time.Second, "the append", func() bool { return s.state.Position() == 11 })
		c.deleteBatches(4, 5)
		require.ErrorIs(c, <-c.addSite(20, failListings).result, ErrBrokenChain)
	})
}
