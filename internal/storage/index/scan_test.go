package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore/memstore"
)

// If Publish waited for the scan, this test would deadlock.
func TestTableScanKeepsItsStateWhileUpdatesArePublished(t *testing.T) {
	database, err := kv.OpenPebble(t.TempDir(), kv.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) }) // It fails if a snapshot is still open.
	f := openFixture(t, database, memstore.New(time.Now))
	f.applyRecords(newSave(root, "a", 1, 7), newSave(root, "b", 1, 8))
	saveIDs, err := listTable(f.Index, tableChildren, func(pinned *view, key, _ []byte) (uint64, error) {
		f.applyRecords(newSave(root, "b", 2, 9), newSave(root, "c", 1, 10))
		entry, err := pinned.getEntry(parseNameKey(key))
		return entry.GetVersion().GetSaveId(), err
	})
	require.NoError(t, err)
	require.Equal(t, []uint64{7, 8}, saveIDs)
	require.EqualValues(t, 9, f.getEntry(root, "b").Version.SaveId)
	require.NoError(t, f.Close())
}
