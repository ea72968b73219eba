package pair

import (
	"bytes"
	"errors"
	"path"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/memdisk"
)

const reusedBlobBytes = 3 << 20

// stopStandbyWithBlob returns the stopped standby of a primary with one unstored blob, and the name of that blob on its disk.
func stopStandbyWithBlob(t *testing.T) (standby *testMember, blobName string) {
	a, b := newTestPair(t)
	a.start(t)
	primary := a.waitUntilServing(t)
	b.start(t)
	b.waitUntilProtected(t)
	require.NoError(t, createFile(t, primary, "model.rvt", bytes.Repeat([]byte{1}, reusedBlobBytes)).Close(t.Context()))
	b.stop()
	return b, findBlobName(t, b.disk)
}

func findBlobName(t *testing.T, disk *memdisk.Disk) (blobName string) {
	for _, name := range disk.FileNames() {
		if path.Base(path.Dir(name)) == blobDirectory {
			require.Empty(t, blobName)
			blobName = name
		}
	}
	require.NotEmpty(t, blobName)
	return blobName
}

// checkDurableBlobAfterRestart starts standby, and compares what a power loss would leave of its blob.
func checkDurableBlobAfterRestart(t *testing.T, standby *testMember) {
	standby.start(t)
	standby.waitUntilProtected(t)
	time.Sleep(time.Second)
	file, err := standby.disk.CloneAfterPowerLoss(nil).Open(findBlobName(t, standby.disk))
	require.NoError(t, err)
	actual := make([]byte, reusedBlobBytes)
	_, err = file.ReadAt(actual, 0)
	require.NoError(t, err)
	require.Equal(t, reusedBlobBytes, bytes.Count(actual, []byte{1}))
}

func TestRestartedStandbyDoesNotWriteItsBlobsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, _ := stopStandbyWithBlob(t)
		var writeCount atomic.Int64
		b.disk.SetHook(func(operation memdisk.Operation, name string) error {
			if operation == memdisk.OperationWrite && path.Base(path.Dir(name)) == blobDirectory {
				writeCount.Add(1)
			}
			return nil
		})
		checkDurableBlobAfterRestart(t, b)
		require.Zero(t, writeCount.Load())
	})
}

func TestRestartedStandbyReplacesABlobThatIsDamagedOnItsDevice(t *testing.T) {
	for _, isPageCacheIntact := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b, blobName := stopStandbyWithBlob(t)
			file, err := b.disk.Open(blobName)
			require.NoError(t, err)
			writeByte := func(value byte) error {
				_, err := file.WriteAt([]byte{value}, reusedBlobBytes/2)
				return errors.Join(err, file.Sync())
			}
			require.NoError(t, writeByte(0))
			if isPageCacheIntact {
				b.disk.SetHook(func(operation memdisk.Operation, _ string) error {
					return map[memdisk.Operation]error{memdisk.OperationSync: syscall.EIO}[operation]
				})
				require.ErrorIs(t, writeByte(1), syscall.EIO)
				b.disk.SetHook(nil)
			}
			checkDurableBlobAfterRestart(t, b)
		})
	}
}

func TestRestartedStandbyCopiesItsJournalFromItsOldSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 100
		a, b := newTestPair(t)
		for _, m := range []*testMember{a, b} {
			m.config.Journal.SegmentBytes, m.config.Cache.InlineBytes = 2<<20, 64<<10
		}
		a.start(t)
		primary := a.waitUntilServing(t)
		b.start(t)
		b.waitUntilProtected(t)
		for number := range fileCount - 1 {
			saveFile(t, primary, strconv.Itoa(number))
		}
		b.stop()
		saveFile(t, primary, strconv.Itoa(fileCount-1))
		initialBytes := a.member.Load().GetStatus().SentBytes
		b.start(t)
		b.waitUntilProtected(t)
		require.Less(t, a.member.Load().GetStatus().SentBytes-initialBytes, initialBytes/2)
		require.NoError(t, b.member.Load().TakeOver(t.Context(), false))
		for number := range fileCount {
			checkFile(t, b.waitUntilServing(t), strconv.Itoa(number))
		}
	})
}
