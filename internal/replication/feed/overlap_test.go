package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
)

func TestDistantSiteOverlapsItsPollsAndInboxPuts(t *testing.T) {
	runCluster(t, func(c *cluster) {
		sites := c.addSites(10, 500)
		c.runLoad(sites, 20, 10*time.Second)
		_, latencies := c.runLoad(sites, 20, 30*time.Second)
		c.requirePercentile(latencies, 90, 2900*time.Millisecond) // It is 3.6 s with one request at a time.
	})
}

func TestOverlappingInboxPutsMayArriveInAnyOrder(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.storeJitter = time.Second
		sites := c.addSites(300, 500, 500)
		_, latencies := c.runLoad(sites, 20, 30*time.Second)
		c.checkMaximum(latencies, 20*time.Second)
		c.waitUntil(time.Minute, "every inbox version is deleted", func() bool {
			page, err := c.store.ListVersions(c.ctx, objectstore.ListOptions{Prefix: inboxPrefix})
			require.NoError(c, err)
			return len(page.Objects) == 0
		})
	})
}
