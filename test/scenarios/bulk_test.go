package scenarios

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/storage/record"
)

func TestBulkChangesBecomeOneRescanExceptForOpenFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript("A write 0 v1; sync")
		g := c.gateways[0]
		var records []*record.Record
		for number := range uint64(5000) {
			records = append(records, &record.Record{Kind: &record.Record_Outcome{Outcome: &record.Entry{
				DirectoryId: namespace.RootID, Generation: 100, Version: &record.Version{SaveId: 1 + number, Name: fmt.Sprint(number), Content: &record.Content{}},
			}}})
		}
		require.NoError(t, g.getClient("user").withHandle("0", vfs.OpenOptions{}, nil, func(vfs.Handle) error {
			err := c.gateways[1].site.Feed.Publish(t.Context(), records...)
			c.runScript("wait 5s")
			return err
		}))
		g.mu.Lock()
		defer g.mu.Unlock()
		var remoteKinds []vfs.EventKind
		for _, event := range g.events {
			if event.Origin == nil {
				remoteKinds = append(remoteKinds, event.Kind)
			}
		}
		require.Equal(t, []vfs.EventKind{vfs.EventModified, vfs.EventRescan}, remoteKinds)
	})
}
