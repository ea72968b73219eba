package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/tools/stored/storedtest"
)

func TestBackupFailsIfAHeldBatchWasDeleted(t *testing.T) {
	outputDirectory := t.TempDir()
	storedtest.RunTest(t, func(t *testing.T, f storedtest.Fixture) {
		for index := range 6 {
			f.MakeDirectory(fmt.Sprint(index))
		}
		f.Stop()
		log := feed.NewLog(platform.System{}, f.Store, nil, feed.Tuning{})
		require.NoError(t, log.RaiseFloor(t.Context(), feed.Cursor{Position: 1}))
		require.NoError(t, writeFeedFloor(t.Context(), f.Store, outputDirectory))
		f.DeleteObject(fmt.Sprintf("feed/%020d", 1))
		require.NoError(t, checkHeldObjectsExist(t.Context(), f.Store, outputDirectory))
		require.NoError(t, log.RaiseFloor(t.Context(), feed.Cursor{Position: 4}))
		require.NoError(t, checkHeldObjectsExist(t.Context(), f.Store, outputDirectory))
		f.DeleteObject(fmt.Sprintf("feed/%020d", 3))
		require.ErrorIs(t, checkHeldObjectsExist(t.Context(), f.Store, outputDirectory), objectstore.ErrNotFound)
	})
}
