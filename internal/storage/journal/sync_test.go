package journal

import (
	"maps"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/memdisk"
)

func TestBackgroundSyncWaitsOnlyOnABusyJournal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, expected := memdisk.New(), map[ID]string{}
		opened := mustOpen(t, disk)
		commitInBackground := func() time.Duration {
			start := time.Now()
			ids, err := opened.Append(makeRecord("background"))
			require.NoError(t, err)
			require.NoError(t, opened.SyncInBackground(t.Context()))
			expected[ids[0]] = "background"
			assertRecovered(t, disk.CloneAfterPowerLoss(nil), []map[ID]string{expected})
			return time.Since(start)
		}
		require.Zero(t, commitInBackground())
		for range busyRequestCount {
			expected[commitRecord(t, opened, "client")] = "client"
		}
		require.Equal(t, maxBackgroundDelay, commitInBackground())

		syncCount := opened.Statistics().SyncCount
		time.AfterFunc(time.Millisecond, func() { _ = opened.Sync(t.Context()) })
		require.Equal(t, time.Millisecond, commitInBackground())
		require.Equal(t, syncCount+1, opened.Statistics().SyncCount)

		time.Sleep(busyInterval)
		require.Zero(t, commitInBackground())
	})
}

// A copy-on-write file system can refuse a write to an allocated range.
func TestFailedWriteOfBufferedFramesIsRepeated(t *testing.T) {
	disk := memdisk.New()
	opened := mustOpen(t, disk)
	before := map[ID]string{commitRecord(t, opened, "first"): "first"}
	ids, err := opened.Append(makeRecord("buffered"))
	require.NoError(t, err)
	after := maps.Clone(before)
	after[ids[0]] = "buffered"
	disk.SetHook(func(operation memdisk.Operation, _ string) error {
		if operation == memdisk.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	require.ErrorIs(t, opened.Sync(t.Context()), ErrFull)
	_, err = opened.Append(makeRecord("refused"))
	require.ErrorIs(t, err, ErrFull)

	disk.SetHook(nil)
	assertRecovered(t, disk.CloneAfterPowerLoss(nil), []map[ID]string{before, after})
	require.NoError(t, opened.Sync(t.Context()))
	assertRecovered(t, disk.CloneAfterPowerLoss(nil), []map[ID]string{after})
}
