package scenarios

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

func TestPinsMoveFromTheLocalStateIntoTheJournal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startCluster(t, false).gateways[0]
		restart := func(keepsState bool, expectedPinCount int) {
			if g.cutPower(nil); !keepsState {
				g.disks.state = kv.NewMemory()
			}
			g.start()
			pins, err := g.site.Pins.List(t.Context())
			require.NoError(t, err)
			require.Len(t, pins, expectedPinCount)
			require.NoError(t, g.site.Replica.Sync(t.Context()))
		}
		require.NoError(t, g.site.Replica.Update(replica.AllDirectories, func(transaction *replica.Transaction) error {
			transaction.PutLocal([]byte("p\x00\x00\x00\x00\x00\x00\x00\x01\x00"), record.Encode(&record.Pin{DirectoryId: namespace.RootID}))
			return nil
		}))
		require.NoError(t, g.site.Replica.Sync(t.Context()))
		restart(true, 1)
		require.NoError(t, g.site.Pins.Remove(t.Context(), ""))
		restart(true, 0)
		require.NoError(t, g.site.Pins.Add(t.Context(), ""))
		restart(false, 1)
	})
}
