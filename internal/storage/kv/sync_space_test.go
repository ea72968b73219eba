package kv

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/memdisk"
)

func TestFullDiskAtALogWriteOrSyncCausesNoPanic(t *testing.T) {
	for _, failingKind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		checkFullDiskAtLogOperation(t, failingKind)
	}
}

func checkFullDiskAtLogOperation(t *testing.T, failingKind errorfs.OpKind) {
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
	require.NotPanics(t, func() { require.NoError(t, store.Sync()) }, "Sync panicked after ENOSPC")
	require.False(t, isFaultPending.Load(), "no operation on the log got ENOSPC")
	require.NoError(t, store.Close())
}

// writebackFile models a page cache in which a failed sync marks the dirty bytes as clean, and with dropsPages discards them.
type writebackFile struct {
	vfs.File
	cached, durable []byte
	dirtyOffset     int
	failureCount    int
	dropsPages      bool
}

func (f *writebackFile) Write(data []byte) (int, error) { return f.WriteAt(data, int64(len(f.cached))) }

func (f *writebackFile) WriteAt(data []byte, offset int64) (int, error) {
	f.cached, f.dirtyOffset = append(f.cached[:offset], data...), min(f.dirtyOffset, int(offset))
	return len(data), nil
}

func (f *writebackFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return copy(buffer, f.cached[offset:]), nil
}

func (f *writebackFile) SyncData() error {
	start := f.dirtyOffset
	f.durable, f.dirtyOffset = append(f.durable, make([]byte, len(f.cached)-len(f.durable))...), len(f.cached)
	if f.failureCount == 0 {
		copy(f.durable[start:], f.cached[start:])
		return nil
	}
	if f.failureCount--; f.dropsPages {
		f.cached = slices.Clone(f.durable)
	}
	return syscall.ENOSPC
}

func TestSyncThatSucceedsAfterAFullDiskHasStoredEveryByte(t *testing.T) {
	for seed := range uint64(20) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), &writebackFile{dropsPages: seed%2 == 0}
		file := &guardedFile{File: disk, guard: NewSpaceGuard(memdisk.New(), slog.New(slog.DiscardHandler), func() bool { return true })}
		var expected []byte
		for range 5 {
			for range 1 + random.IntN(3) {
				data := fmt.Append(nil, random.Uint64())
				_, err := file.Write(data)
				require.NoError(t, err)
				expected = append(expected, data...)
			}
			disk.failureCount = random.IntN(4)
			if err := file.SyncData(); err != nil {
				require.True(t, disk.dropsPages, "seed %d: %v", seed, err)
				break
			}
			require.Equal(t, expected, disk.durable, "seed %d", seed)
		}
	}
}
