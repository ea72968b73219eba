package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

func TestRetiredSiteDoesNotCommitAMissingPack(t *testing.T) {
	runCluster(t, func(c *cluster) {
		sites := c.addSites(10, 20)
		other, retired := sites[0], sites[1]
		put := retired.newPut("model", "data")
		header, _, err := record.DecodeEntryObject(put.Object)
		c.check(err)
		header.Manifests[0].Chunks[0].PackId = []byte{1}
		put.Object = record.EncodeEntryObject(header, nil)
		retired.isCutFromStore.Store(true)
		c.check(other.Publish(c.ctx, &record.Record{Kind: &record.Record_SiteStatus{SiteStatus: &record.SiteStatus{Site: retired.config.Site, IsRetired: true}}}))
		time.AfterFunc(time.Minute, func() { retired.isCutFromStore.Store(false) })
		require.ErrorContains(c, retired.CommitEntry(c.ctx, put), "was collected")
		require.Nil(c, retired.getEntry("model"))
	})
}
