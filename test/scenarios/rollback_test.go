package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
)

func (c *cluster) listBucketVersions(prefix string) []objectstore.ObjectInfo {
	page, err := c.bucket.ListVersions(c.ctx, objectstore.ListOptions{Prefix: bucketPrefix + prefix})
	require.NoError(c.t, err)
	require.Empty(c.t, page.NextPageToken)
	return page.Objects
}

// markBucket returns a function that removes every version written since the call.
func (c *cluster) markBucket() (rollBack func()) {
	marked := c.listBucketVersions("")
	return func() {
		synctest.Wait()
		for _, version := range c.listBucketVersions("") {
			if !slices.ContainsFunc(marked, func(other objectstore.ObjectInfo) bool { return other.VersionID == version.VersionID }) {
				require.NoError(c.t, c.bucket.Delete(c.ctx, version.Key, version.VersionID))
			}
		}
	}
}

func TestRolledBackBucketTakesNoSaveUntilTheIndexesAreRebuilt(t *testing.T) {
	for _, hasSequencer := range []bool{false, true} {
		t.Run(fmt.Sprint("sequencer=", hasSequencer), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, hasSequencer)
				c.runScript("A write plan.dwg monday; sync")
				rollBack := c.markBucket()
				c.runScript("A write lost.dwg tuesday; sync; A partition; B partition; C partition")
				c.sequencerLink.change(func(faults *linkFaults) { faults.isPartitioned = true })
				time.Sleep(5 * time.Second)
				rollBack()
				batches, entries := c.listBucketVersions("feed/"), c.listBucketVersions("entries/")
				c.runScript("A write plan.dwg wednesday; A heal; B heal; C heal")
				c.sequencerLink.change(func(faults *linkFaults) { faults.isPartitioned = false })
				time.Sleep(time.Minute)
				require.Equal(t, batches, c.listBucketVersions("feed/"))
				require.Equal(t, entries, c.listBucketVersions("entries/"))
				c.runScript("A read plan.dwg => wednesday; A read lost.dwg => tuesday")
				for _, g := range c.gateways {
					require.ErrorIs(t, g.site.Feed.GetRollback(), feed.ErrRolledBack)
					g.cutPower(nil)
					g.disks.index = kv.NewMemory()
				}
				for _, g := range c.gateways {
					g.start()
				}
				c.runScript("sync; B read plan.dwg => wednesday")
			})
		})
	}
}
