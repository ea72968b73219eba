package savestep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

var (
	startTime = time.Unix(1_000_000, 0)
	testScope = Scope{ClientID: 7, DirectoryID: namespace.RootID}
)

func labelChange(tracker *Tracker, clientID uint64, version *record.Version, elapsed time.Duration) *record.Change {
	file := &record.FileChange{DirectoryId: testScope.DirectoryID, ClientId: clientID, Version: version}
	tracker.Label(file, len(version.PreviousNames) > 0, startTime.Add(elapsed))
	change := &record.Change{Kind: &record.Change_File{File: file}, AcceptTime: startTime.Add(elapsed).UnixNano()}
	tracker.RecordPending(change)
	return change
}

func TestRenamesAreRecognizedWithAndWithoutLabel(t *testing.T) {
	for target, isAside := range map[string]bool{"old.tmp": true, "other.dwg": false, ".smbdeleteAAA1": false} {
		change := labelChange(&Tracker{}, 7, &record.Version{Name: "plan.dwg", IsTombstone: true, IsRenamed: true, MovedTo: &record.FileName{Name: target}}, 0)
		for range 2 {
			assert.Equal(t, []bool{isAside, !isAside}, []bool{IsMoveAside(change), IsPlainRename(change)}, target)
			change.GetFile().SaveStep = record.FileChange_SAVE_STEP_UNSPECIFIED
		}
	}
}

func TestDeleteIsLinkedToRecentTemporaryFilesOfItsClient(t *testing.T) {
	tracker := &Tracker{}
	labelChange(tracker, 7, &record.Version{Name: "old.tmp"}, 0)
	labelChange(tracker, 7, &record.Version{Name: "New.tmp"}, SlowStepTimeout)
	labelChange(tracker, 8, &record.Version{Name: "colleague.tmp"}, SlowStepTimeout)
	labelChange(tracker, 7, &record.Version{Name: "aside.tmp", PreviousNames: []*record.FileName{{Name: "other.dwg"}}}, SlowStepTimeout)
	removal := labelChange(tracker, 7, &record.Version{Name: "plan.dwg", IsTombstone: true}, SlowStepTimeout)
	assert.Equal(t, []string{"New.tmp"}, removal.GetFile().TemporaryNames)
	assert.True(t, tracker.IsNearTemporaryName(removal))

	renamed := labelChange(tracker, 7, &record.Version{Name: "plan.dwg", PreviousNames: []*record.FileName{{Name: "New.tmp"}}}, SlowStepTimeout)
	created := labelChange(tracker, 7, &record.Version{Name: "plan.dwg"}, SlowStepTimeout)
	assert.Equal(t, []bool{true, false, true}, []bool{OpensGap(removal, renamed), OpensGap(removal, created), MayBeGap(removal, created)})
}

func TestSaveEndsWhenItsTemporaryFileIsRemovedOrAbandoned(t *testing.T) {
	tracker := &Tracker{}
	labelChange(tracker, 7, &record.Version{Name: "first.tmp"}, 0)
	labelChange(tracker, 7, &record.Version{Name: "second.tmp"}, 0)
	labelChange(tracker, 7, &record.Version{Name: "SECOND.tmp", IsTombstone: true}, 0)
	key, _ := tracker.FindTemporaryFile(testScope, startTime)
	assert.Equal(t, "first.tmp", key.Name)
	_, exists := tracker.FindTemporaryFile(testScope, startTime.Add(AbandonTimeout))
	assert.False(t, exists)
}
