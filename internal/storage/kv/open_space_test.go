package kv

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/memdisk"
)

// It is an expected failure, which a script in test/regression runs. In the control case the write to the log gets ENOSPC.
func TestFullDiskAtALogSyncCausesNoPanic(t *testing.T) {
	failingKind := errorfs.OpFileSyncData
	switch os.Getenv("SITEFS_OPEN_BUG_CASE") {
	case "":
		t.Skip(`expected failure: SITEFS_OPEN_BUG_CASE is empty, expected "bug" or "control"`)
	case "control":
		failingKind = errorfs.OpFileWrite
	}
	var isFaultPending atomic.Bool
	originalFS := vfs.Default
	defer func() { vfs.Default = originalFS }()
	vfs.Default = errorfs.Wrap(originalFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == failingKind && filepath.Ext(operation.Path) == ".log" && isFaultPending.Swap(false) {
			return syscall.ENOSPC
		}
		return nil
	}))
	guard := NewSpaceGuard(memdisk.New(), slog.New(slog.DiscardHandler), func() bool { return true })
	store, err := OpenPebble(t.TempDir(), Options{SpaceGuard: guard})
	require.NoError(t, err)
	var batch Batch
	batch.Set([]byte("key"), []byte("value"))
	require.NoError(t, store.Write(&batch))
	isFaultPending.Store(true)
	require.NotPanics(t, func() { _ = store.Sync() }, "Sync panicked after ENOSPC, expected nil or an error")
	require.False(t, isFaultPending.Load(), "no operation on the log got ENOSPC")
	_ = store.Close() // It may repeat the error of Sync.
}
