package kv

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A gateway retires journal records on the evidence of a reopened index, without syncing it first.
func TestPebbleOpenMakesRecoveredWritesDurable(t *testing.T) {
	openDatabase := func(disk vfs.FS) *pebble.DB {
		database, err := pebble.Open("store", &pebble.Options{FS: disk, FormatMajorVersion: pebble.FormatWALSyncChunks})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, database.Close()) })
		return database
	}
	hasKey := func(disk vfs.FS) bool {
		value, err := pebbleReader{openDatabase(disk)}.Get([]byte("key"))
		require.NoError(t, err)
		return value != nil
	}
	disk := vfs.NewCrashableMem()
	database := openDatabase(disk)
	require.NoError(t, database.Set([]byte("key"), []byte("value"), pebble.NoSync))
	require.NoError(t, database.LogData(make([]byte, 32<<10), pebble.NoSync))
	var afterKill *vfs.MemFS
	for afterKill == nil || !hasKey(afterKill) { // Pebble writes full log blocks in the background.
		afterKill = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	}
	require.False(t, hasKey(disk.CrashClone(vfs.CrashCloneCfg{})), "power loss without a reopen")
	require.True(t, hasKey(afterKill.CrashClone(vfs.CrashCloneCfg{})), "power loss after a reopen")
}
