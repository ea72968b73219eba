package merge

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sitefs/internal/storage/record"
)

// newState returns a live state whose streams have the given write IDs.
func newState(dataID uint64, writeIDs map[string]uint64) State {
	state := State{DocumentID: 1, DataID: dataID, Streams: map[string]*record.Stream{}}
	for name, id := range writeIDs {
		state.Streams[name] = &record.Stream{Name: name, WriteId: id}
	}
	return state
}

func TestContent(t *testing.T) {
	type ids = map[string]uint64
	base, localEdit, remoteEdit := newState(1, nil), newState(2, nil), newState(3, nil)
	tag, otherTag := newState(1, ids{"tag": 1}), newState(1, ids{"tag": 2})
	deleted, deletedEdit := State{IsDeleted: true, DataID: 1}, State{IsDeleted: true, DataID: 3}
	unedited := State{DocumentID: 1, DataID: 4, UneditedDataIDs: []uint64{1}}
	keepLocal, keepRemote, keepBoth := Result{Outcome: KeepLocal}, Result{Outcome: KeepRemote}, Result{Outcome: KeepBoth}
	for name, test := range map[string]struct {
		race     Race
		expected Result
	}{
		"edit and edit":                {Race{Local: localEdit, Remote: remoteEdit}, keepBoth},
		"equal edits":                  {Race{Local: localEdit, Remote: remoteEdit, HasEqualContent: true}, keepLocal},
		"edit and delete":              {Race{Local: localEdit, Remote: deletedEdit}, keepLocal},
		"edit and backup of the base":  {Race{Local: localEdit, Remote: State{IsDeleted: true, IsBackedUp: true, DataID: 1}}, keepLocal},
		"edit and backup of an edit":   {Race{Local: localEdit, Remote: State{IsDeleted: true, IsBackedUp: true, DataID: 3}}, keepBoth},
		"edit and tag":                 {Race{Local: localEdit, Remote: tag}, Result{Combine, Local, map[string]Side{"tag": Remote}}},
		"edit and unedited write":      {Race{Local: localEdit, Remote: unedited}, keepLocal},
		"delete and edit":              {Race{Local: deleted, Remote: remoteEdit}, keepRemote},
		"delete and deleted edit":      {Race{Local: deleted, Remote: deletedEdit}, keepRemote},
		"delete and collected delete":  {Race{Local: deleted, Remote: State{IsDeleted: true}}, keepRemote},
		"delete and tag":               {Race{Local: deleted, Remote: tag}, keepLocal},
		"tag and edit":                 {Race{Local: tag, Remote: remoteEdit}, Result{Combine, Remote, map[string]Side{"tag": Local}}},
		"tag and delete":               {Race{Local: tag, Remote: deleted}, keepRemote},
		"tag and another file":         {Race{Local: tag, Remote: State{DocumentID: 2, DataID: 3}}, keepRemote},
		"later tag":                    {Race{Local: tag, Remote: otherTag, IsLocalLater: true}, Result{Combine, Remote, map[string]Side{"tag": Local}}},
		"earlier tag":                  {Race{Local: tag, Remote: otherTag}, keepRemote},
		"unedited write and edit":      {Race{Local: unedited, Remote: remoteEdit, IsLocalLater: true}, keepRemote},
		"unedited write and delete":    {Race{Local: unedited, Remote: deleted}, keepRemote},
		"restored header and late tag": {Race{Local: unedited, Remote: tag}, Result{Combine, Local, map[string]Side{"tag": Remote}}},
	} {
		test.race.Base = base
		require.Equal(t, test.expected, Content(test.race), name)
	}
}

func TestCanReplace(t *testing.T) {
	localEdit, remoteEdit, deleted := newState(2, nil), newState(3, nil), State{IsDeleted: true, DataID: 1}
	tag, taggedEdit := newState(1, map[string]uint64{"tag": 1}), newState(3, map[string]uint64{"tag": 1})
	for name, test := range map[string]struct {
		local, remote                   State
		expected, expectedAfterConflict bool
	}{
		"edit over delete":      {localEdit, deleted, true, true},
		"edit over edit":        {localEdit, remoteEdit, false, true},
		"edit over tagged edit": {localEdit, taggedEdit, false, false},
		"edit over tag":         {localEdit, tag, false, false},
		"delete over edit":      {deleted, remoteEdit, false, true},
		"tag over edit":         {tag, remoteEdit, false, false},
		"tag over delete":       {tag, deleted, false, false},
	} {
		race := Race{Base: newState(1, nil), Local: test.local, Remote: test.remote}
		require.Equal(t, test.expected, CanReplace(race, false), name)
		require.Equal(t, test.expectedAfterConflict, CanReplace(race, true), name)
	}
}

// applyResult returns the state of the name after result, in which the later side wins a conflict.
func applyResult(race Race, result Result) State {
	if result.Outcome == KeepBoth {
		result = Streams(race, map[bool]Side{true: Local, false: Remote}[race.IsLocalLater])
	}
	sides := map[Side]State{Local: race.Local, Remote: race.Remote}
	if result.Outcome != Combine {
		return sides[map[Outcome]Side{KeepLocal: Local, KeepRemote: Remote}[result.Outcome]]
	}
	state := newState(sides[result.Data].DataID, nil)
	for name, side := range result.Streams {
		state.Streams[name] = sides[side].Streams[name]
	}
	return state
}

func TestContentDoesNotDependOnWhichSideIsStoredFirst(t *testing.T) {
	streams := rapid.MapOf(rapid.SampledFrom([]string{"a", "b", "c"}), rapid.Uint64Range(1, 3))
	rapid.Check(t, func(t *rapid.T) {
		drawState := func(editID uint64) State {
			if rapid.IntRange(0, 3).Draw(t, "kind") == 3 {
				return State{IsDeleted: true, DataID: 1}
			}
			return newState(rapid.SampledFrom([]uint64{1, editID}).Draw(t, "data"), streams.Draw(t, "streams"))
		}
		race := Race{Base: newState(1, streams.Draw(t, "base")), Local: drawState(2), Remote: drawState(3), IsLocalLater: true}
		mirrored := Race{Base: race.Base, Local: race.Remote, Remote: race.Local}
		require.Equal(t, Content(race).Outcome == KeepBoth, Content(mirrored).Outcome == KeepBoth)
		require.Equal(t, applyResult(race, Content(race)), applyResult(mirrored, Content(mirrored)))
	})
}

func TestAssertionRejectsADiscardedEdit(t *testing.T) {
	race := Race{Base: newState(1, nil), Local: newState(2, nil), Remote: newState(3, nil)}
	for _, result := range []Result{{Outcome: KeepLocal}, {Outcome: KeepRemote}, {Outcome: Combine, Data: Local}} {
		require.Panics(t, func() { assertKeepsEdits(race, result) })
	}
}

func TestKeepsFileID(t *testing.T) {
	for claim, expected := range map[Claim]bool{{}: true, {IsHeld: true, WasStored: true}: true, {WasStored: true}: false, {IsTaken: true}: false} {
		require.Equal(t, expected, KeepsFileID(claim), "%+v", claim)
	}
}
