package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func TestStartingGatewayStopsIfASiteHasAppliedALostEnd(t *testing.T) {
	for _, test := range []struct {
		status    *record.SiteStatus
		isLost    bool
		expectErr bool
	}{
		{&record.SiteStatus{Sequence: 4}, true, true},
		{&record.SiteStatus{Sequence: 8}, true, true},
		{&record.SiteStatus{Sequence: 8}, false, false},
		{&record.SiteStatus{Sequence: 3}, true, false},
		{&record.SiteStatus{Sequence: 8, IsRetired: true}, true, false},
	} {
		runCluster(t, func(c *cluster) {
			c.appendMarkers(3)
			stopped := c.addSites(10)[0]
			stopped.isCutFromStore.Store(true)
			time.Sleep(time.Second)
			c.appendMarkers(5)
			_, err := c.store.Put(c.ctx, StatusPrefix+"london", record.Encode(test.status), objectstore.Condition{})
			if c.check(err); test.isLost {
				c.deleteBatches(4, 8)
			}
			restarted := c.addSite(20, func(config *ClientConfig) { config.State, config.Index = stopped.state, stopped.state })
			c.tasks.Go(func() { _ = restarted.Publish(c.ctx, newMarker(100)) })
			time.Sleep(time.Minute)
			if test.expectErr {
				c.requireMissingBatch(4)
				require.ErrorIs(c, <-restarted.result, ErrBrokenChain)
			} else {
				require.Contains(c, stopped.state.copyState().markers, uint64(100))
			}
		})
	}
}

func TestUnreadableStatusObjectDoesNotStopAppends(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.appendMarkers(3)
		stopped := c.addSites(10)[0]
		stopped.isCutFromStore.Store(true)
		_, err := c.store.Put(c.ctx, StatusPrefix+"rome", record.Encode(&record.SiteStatus{}), objectstore.Condition{})
		c.check(err)
		time.Sleep(time.Second)
		restarted := c.addSite(20, withReadDelay(time.Hour, func(key string) bool { return key == StatusPrefix+"rome" }),
			func(config *ClientConfig) { config.State, config.Index = stopped.state, stopped.state })
		c.tasks.Go(func() { _ = restarted.Publish(c.ctx, newMarker(100)) })
		time.Sleep(5 * time.Second)
		require.Contains(c, stopped.state.copyState().markers, uint64(100))
	})
}
