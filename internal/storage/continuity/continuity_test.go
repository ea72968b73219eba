package continuity

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
	"sitefs/internal/storage/journal"
)

func openTracker(t *testing.T, disk platform.Disk, provenance Provenance) *Tracker {
	log, err := journal.Open(journal.Config{Runtime: platform.System{}, Disk: disk, SegmentBytes: 4 << 10})
	require.NoError(t, err)
	tracker, err := Open(Config{Runtime: platform.System{}, Journal: log, Disk: disk, Provenance: provenance})
	require.NoError(t, err)
	return tracker
}

func (t *Tracker) confirmRecord() error {
	_, err := t.config.Journal.Append(journal.Record{Kind: journal.KindWriteLog, Data: make([]byte, 300)})
	return errors.Join(err, t.Confirm(false))
}

func (t *Tracker) countRecords() (count int) {
	_ = t.config.Journal.Replay(journal.KindWriteLog, func(journal.ID, []byte) error {
		count++
		return nil
	})
	return count
}

func (t *Tracker) stopAndClose() error {
	return errors.Join(t.Stop(func() error { return nil }), t.config.Journal.Close())
}

func TestEpochContinuesOnlyWithProof(t *testing.T) {
	for name, test := range map[string]struct {
		isStopped, isRebooted, isCopied, isContinuous bool
		provenance                                    Provenance
	}{
		"kill":                          {isContinuous: true},
		"power loss":                    {isRebooted: true},
		"orderly stop and reboot":       {isStopped: true, isRebooted: true, isContinuous: true},
		"copy in the same boot":         {isCopied: true},
		"copy after an orderly stop":    {isStopped: true, isCopied: true},
		"standby":                       {isCopied: true, isContinuous: true, provenance: ProvenanceStandby},
		"the peer may have gone on too": {isStopped: true, provenance: ProvenanceUnknown},
	} {
		disk := memdisk.New()
		first := openTracker(t, disk, ProvenanceOwn)
		require.False(t, first.IsContinuous(), name)
		require.NoError(t, first.confirmRecord())
		if test.isStopped {
			require.NoError(t, first.stopAndClose())
		}
		if disk = disk.Clone(); test.isRebooted {
			disk = disk.CloneAfterPowerLoss(nil)
		}
		if test.isCopied {
			disk.MarkAsCopy()
		}
		second := openTracker(t, disk, test.provenance)
		require.Equal(t, test.isContinuous, second.IsContinuous(), name)
		require.Equal(t, test.isContinuous, second.GetEpoch() == first.GetEpoch(), name)
		require.Equal(t, second.GetEpoch(), openTracker(t, disk.Clone(), ProvenanceOwn).GetEpoch(), name)
	}
}

func TestEpochHasEveryConfirmedRecordAfterAFaultAtEveryOperation(t *testing.T) {
	disk, random := memdisk.New(), rand.NewPCG(1, 0)
	confirmedCount, epoch := 0, uint64(0)
	checkFaults := func(memdisk.Operation, string) error {
		if confirmedCount == 0 {
			return nil
		}
		killed := openTracker(t, disk.Clone(), ProvenanceOwn)
		require.Equal(t, epoch, killed.GetEpoch())
		require.GreaterOrEqual(t, killed.countRecords(), confirmedCount)
		if rebooted := openTracker(t, disk.CloneAfterPowerLoss(random), ProvenanceOwn); rebooted.GetEpoch() == epoch {
			require.GreaterOrEqual(t, rebooted.countRecords(), confirmedCount)
		}
		return nil
	}
	for range 3 {
		disk = disk.Clone()
		log, err := journal.Open(journal.Config{Runtime: platform.System{}, Disk: disk, SegmentBytes: 64 << 10})
		require.NoError(t, err)
		// The journal removes old files in the background, so those operations cannot stop for a check.
		disk.SetHook(func(operation memdisk.Operation, name string) error {
			if operation == memdisk.OperationRemove {
				return nil
			}
			return checkFaults(operation, name)
		})
		tracker, err := Open(Config{Runtime: platform.System{}, Journal: log, Disk: disk})
		require.NoError(t, err)
		for range 5 {
			require.NoError(t, tracker.confirmRecord())
			confirmedCount, epoch = confirmedCount+1, tracker.GetEpoch()
			require.NoError(t, checkFaults("", ""))
		}
		require.NoError(t, tracker.stopAndClose())
	}
}

func TestEndedEpochIsNotContinued(t *testing.T) {
	disk := memdisk.New()
	tracker := openTracker(t, disk, ProvenanceOwn)
	ended := tracker.GetEpoch()
	tracker.EndEpoch()
	require.NoError(t, tracker.confirmRecord())
	require.NotEqual(t, ended, tracker.GetEpoch())
	require.Equal(t, tracker.GetEpoch(), openTracker(t, disk.Clone(), ProvenanceOwn).GetEpoch())
}

func TestFailedSyncEndsTheEpoch(t *testing.T) {
	disk := memdisk.New()
	tracker := openTracker(t, disk, ProvenanceOwn)
	require.NoError(t, tracker.confirmRecord())
	disk.SetHook(func(operation memdisk.Operation, _ string) error {
		if operation == memdisk.OperationSync {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, tracker.stopAndClose(), syscall.EIO)
	require.False(t, openTracker(t, disk.Clone(), ProvenanceOwn).IsContinuous())
}

func TestNothingIsConfirmedAfterStop(t *testing.T) {
	tracker := openTracker(t, memdisk.New(), ProvenanceOwn)
	require.ErrorIs(t, tracker.Stop(tracker.confirmRecord), journal.ErrClosed)
}
