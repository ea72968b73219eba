package scenarios

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// listStoredHeaders returns the header of every version of every entry object.
func (c *cluster) listStoredHeaders() (headers []*record.EntryHeader) {
	page, err := c.getStore().ListVersions(c.ctx, objectstore.ListOptions{Prefix: "entries/"})
	require.NoError(c.t, err)
	for _, item := range page.Objects {
		object, err := c.getStore().Get(c.ctx, item.Key, objectstore.GetOptions{VersionID: item.VersionID})
		require.NoError(c.t, err)
		header, _, err := record.DecodeEntryHeader(object.Body)
		require.NoError(c.t, err)
		headers = append(headers, header)
	}
	return headers
}

// The backup of B loses its race, and only has to reach the history of x.bak, which A replaces faster than B can put.
func TestHistoryOfABusyFileIsStoredInBoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("share x.dwg v0; B latency 250ms; wait 30s; B save autocad x.dwg far")
		c.runLine(scriptLine{"inline script", "repeat 150 A save autocad x.dwg a$i; wait 100ms"})
		c.runScript("B pending => 0; tree => x (conflict B).dwg=far, x.bak=a149, x.dwg=a150")
		retainedCount := 0
		for _, header := range c.listStoredHeaders() {
			if len(header.History) == 1 && header.History[0].Site == "B" && namespace.IsHandoff(header.History[0], header.Head) {
				retainedCount++
			}
		}
		assert.Equal(t, 1, retainedCount)
	})
}
