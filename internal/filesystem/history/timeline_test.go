package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/replication/retention"
	"sitefs/internal/storage/record"
)

func newSave(saveID uint64, milliseconds int64) *record.Version {
	return &record.Version{SaveId: saveID, Name: "plan", SaveTime: time.UnixMilli(milliseconds).UnixNano()}
}

// newObject returns an object that was stored when its head, the last of versions, was saved.
func newObject(parent *record.Version, versions ...*record.Version) StoredEntry {
	head := versions[len(versions)-1]
	header := &record.EntryHeader{Parent: parent, ParentSaveId: parent.GetSaveId(), History: versions[:len(versions)-1], Head: head}
	return StoredEntry{Header: header, LastModified: time.Unix(0, head.SaveTime)}
}

func newTimeline(cutoff time.Time, retained map[uint64]retention.Handoff, objects ...StoredEntry) Timeline {
	list := objectList{hasAllObjects: true}
	for _, object := range objects {
		list.addOlder(listedObject{StoredEntry: object}, cutoff)
	}
	return buildTimeline(&record.Entry{Generation: 9, Version: objects[0].Header.Head}, list, cutoff, retained)
}

func TestEachVersionHasATimeThatSelectsIt(t *testing.T) {
	first, sameSecond, winner, lateLoser, head := newSave(1, 10_100), newSave(2, 10_200), newSave(3, 10_300), newSave(4, 50_000), newSave(5, 20_000)
	retained := map[uint64]retention.Handoff{1: {}, 4: {}}
	timeline := newTimeline(time.Time{}, retained, newObject(winner, head), newObject(winner, lateLoser, winner), newObject(nil, first, sameSecond, winner))
	require.Len(t, timeline.Versions, 5)
	for _, version := range timeline.Versions {
		found, err := timeline.Find(version.Time)
		require.NoError(t, err)
		require.Equal(t, version.SaveId, found.SaveId)
		if version.SaveId != sameSecond.SaveId {
			require.Zero(t, version.SnapshotTime.Nanosecond())
			require.Equal(t, version.SaveId, timeline.FindSnapshot(version.SnapshotTime).GetSaveId())
		}
	}
	require.Equal(t, winner.SaveId, timeline.FindSnapshot(time.Unix(15, 0)).SaveId, "a save that lost a race was never current")
}

func TestRetainedVersionDoesNotStandInForCollectedOnes(t *testing.T) {
	handoff, successor, collected, head := newSave(1, 1000), newSave(2, 2000), newSave(4, 4000), newSave(5, 5000)
	timeline := newTimeline(time.Unix(9, 0), map[uint64]retention.Handoff{1: {}}, newObject(collected, head), newObject(handoff, successor), newObject(nil, handoff))
	for second, expected := range []struct {
		saveID uint64
		err    error
	}{{}, {saveID: 1}, {err: ErrExpired}, {err: ErrExpired}, {err: ErrExpired}, {saveID: 5}} {
		found, err := timeline.Find(time.Unix(int64(second), 0))
		require.ErrorIs(t, err, expected.err, second)
		require.Equal(t, expected.saveID, found.GetSaveId(), second)
	}
}
