package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

func setSaveTime(saveTime int64, change *record.Record) *record.Record {
	change.GetOutcome().Version.SaveTime = saveTime
	return change
}

func TestDirectoryTimesSurviveRestartsUpgradesAndSnapshots(t *testing.T) {
	const changedID, copiedID, deleteTime, copiedWriteTime = 2, 1 << 62, 4000, 7
	records := []*record.Record{
		newMake(changedID, root, "changed"), newMake(copiedID, root, "copied"),
		wrapOperation(&record.DirectoryOperation{
			Kind: record.DirectoryOperation_KIND_SET_METADATA, DirectoryId: copiedID, Metadata: &record.Metadata{WriteTime: copiedWriteTime, AttributesStamp: 2000},
		}),
		setSaveTime(1000, newSave(copiedID, "a", 1, 1)), // Saved before the time was set, and stored after it.
		setSaveTime(3000, newSave(changedID, "a", 1, 2)), setSaveTime(deleteTime, newDelete(changedID, "a", 2)),
	}
	current := newFixture(t)
	current.applyRecords(records...)
	withoutTimes, err := Open(Config{Runtime: platform.System{}, KV: kv.NewMemory(), Store: current.config.Store})
	require.NoError(t, err)
	released := fixture{Follower{withoutTimes}, t}
	released.applyRecords(records...)
	released.writeSnapshot()
	joined := openFixture(t, kv.NewMemory(), current.config.Store)
	require.NoError(t, joined.LoadSnapshot(t.Context()))
	openFixture(t, released.config.KV, nil) // The first process ends before its upgrade.
	upgraded := openFixture(t, released.config.KV, nil)
	incomplete, err := upgraded.GetDirectoryTimes(changedID)
	require.NoError(t, err)
	require.Zero(t, incomplete)
	require.NoError(t, upgraded.UpgradeDirectoryTimes(t.Context()))

	for name, f := range map[string]fixture{
		"running": current, "restarted": openFixture(t, current.config.KV, nil), "joined": joined,
		"upgraded": upgraded, "upgraded and restarted": openFixture(t, released.config.KV, nil),
	} {
		require.Equal(t, released.Digest(), f.Digest(), name)
		for id, expected := range map[uint64]int64{changedID: namespace.ConvertToFileTime(deleteTime), copiedID: copiedWriteTime} {
			times, err := f.GetDirectoryTimes(id)
			require.NoError(t, err)
			require.Equal(t, expected, times.DeriveTime(copiedWriteTime), name)
		}
	}
}

func TestSnapshotGivesTimesToEveryRangeAndToBothParentsOfAMove(t *testing.T) {
	const sourceID, targetID, movedID, lastID, moveTime = 2, 3, 4, 2*directoriesPerRange + 10, 1 << 40
	source := newFixture(t)
	source.applyRecords(namespace.NewFormatVersionRecord())
	records := []*record.Record{newMake(sourceID, root, "source"), newMake(targetID, root, "target"), newMake(movedID, sourceID, "project")}
	for id := uint64(movedID + 1); id <= lastID; id++ {
		save := newSave(id, "plan", 1, id)
		save.GetOutcome().Version.SaveTime = int64(1000 * id)
		records = append(records, newMake(id, root, fmt.Sprint(id)), save)
	}
	source.applyRecords(append(records, wrapOperation(&record.DirectoryOperation{
		Kind: record.DirectoryOperation_KIND_MOVE, OperationId: 1, DirectoryId: movedID, ParentId: targetID, Name: "project", Time: moveTime,
	}))...)
	source.writeSnapshot()
	joined := openFixture(t, kv.NewMemory(), source.config.Store)
	require.NoError(t, joined.LoadSnapshot(t.Context()))
	for id := uint64(sourceID); id <= lastID; id++ {
		expected, err := source.GetDirectoryTimes(id)
		require.NoError(t, err)
		actual, err := joined.GetDirectoryTimes(id)
		require.NoError(t, err)
		require.Equal(t, expected.LastEntryTime, actual.LastEntryTime, id)
		require.Equal(t, id < movedID, actual.LastEntryTime == namespace.ConvertToFileTime(moveTime), id)
	}
}

func TestOlderSaveInASnapshotAdvancesItsDirectory(t *testing.T) {
	const changedID, unchangedID, seenTime = 2, 3, 5000
	source := newFixture(t)
	behind := openFixture(t, kv.NewMemory(), source.config.Store)
	for _, f := range []fixture{source, behind} {
		f.applyRecords(newMake(changedID, root, "changed"), newMake(unchangedID, root, "unchanged"),
			setSaveTime(seenTime, newSave(changedID, "a", 1, 1)), setSaveTime(seenTime, newSave(unchangedID, "a", 1, 2)))
	}
	source.applyRecords(setSaveTime(1000, newSave(changedID, "older", 1, 3)))
	source.writeSnapshot()
	require.NoError(t, behind.LoadSnapshot(t.Context()))
	for _, id := range []uint64{changedID, unchangedID} {
		times, err := behind.GetDirectoryTimes(id)
		require.NoError(t, err)
		require.Equal(t, id == changedID, times.DeriveTime(0) > namespace.ConvertToFileTime(seenTime), id)
	}
}

func TestOlderSubdirectoryChangeInASnapshotAdvancesItsParent(t *testing.T) {
	const unchangedID, makeID, removeID, renameID, sourceID, targetID, childOffset, seenTime = 2, 3, 4, 5, 6, 7, 100, 5000
	source := newFixture(t)
	behind := openFixture(t, kv.NewMemory(), source.config.Store)
	for _, f := range []fixture{source, behind} {
		for id := uint64(unchangedID); id <= targetID; id++ {
			f.applyRecords(newMake(id, root, fmt.Sprint(id)), newMake(id+childOffset, id, "child"), setSaveTime(seenTime, newSave(id, "a", 1, id)))
		}
	}
	newOperation := func(kind record.DirectoryOperation_Kind, id, parentID uint64) *record.Record {
		return wrapOperation(&record.DirectoryOperation{Kind: kind, OperationId: id, DirectoryId: id + childOffset, ParentId: parentID, Name: "other", Time: 1000})
	}
	source.applyRecords(newMake(2*childOffset, makeID, "made"), newOperation(record.DirectoryOperation_KIND_REMOVE, removeID, 0),
		newOperation(record.DirectoryOperation_KIND_MOVE, renameID, renameID), newOperation(record.DirectoryOperation_KIND_MOVE, sourceID, targetID))
	source.writeSnapshot()
	getShownTimes := func() map[uint64]int64 {
		shown := map[uint64]int64{}
		for id := uint64(unchangedID); id <= targetID; id++ {
			times, err := behind.GetDirectoryTimes(id)
			require.NoError(t, err)
			shown[id] = times.DeriveTime(0)
		}
		return shown
	}
	before := getShownTimes()
	require.NoError(t, behind.LoadSnapshot(t.Context()))
	for id, shown := range getShownTimes() {
		require.Equal(t, id != unchangedID, shown > before[id], id)
	}
}
