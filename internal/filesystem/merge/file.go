// Package merge is the three-way merge of a file's parts: its data, each named stream, its attributes, its
// security descriptor and its file ID. The local view shows the result, the uploader stores it, and the
// apply function gives it to every site. The package performs no I/O and never changes its arguments.
//
// Throughout, local is a change that is not stored yet, base is what it was made from, and remote is
// what another site has stored since.
package merge

import (
	"fmt"
	"maps"
	"slices"

	"sitefs/internal/storage/record"
)

// State describes the content of a name. For a deleted file it describes the last live version.
type State struct {
	IsDeleted bool
	// IsBackedUp is set for a deleted file that was renamed to a backup name by a save that may never finish.
	IsBackedUp bool
	// IsRenamed is set for a deleted file that has moved to another name.
	IsRenamed bool
	// KeepsRenameSource is set for a save that repeats the source of a rename whose destination a client has deleted.
	KeepsRenameSource bool
	// IsConfirmation is record.Version.is_confirmation of a live version.
	IsConfirmation bool
	// DocumentID is equal in two states of the same file. See GetDocumentID.
	DocumentID uint64
	// DataID identifies the write of the data. It is 0 if there is none, or if it is unknown.
	DataID uint64
	// UneditedDataIDs is record.Version.unedited_data_ids.
	UneditedDataIDs []uint64
	// Streams holds the named streams by folded name.
	Streams map[string]*record.Stream
}

// editsData reports whether s holds data that somebody wrote after base.
func (s State) editsData(base State) bool {
	hasBaseData := s.DataID != 0 && s.DataID == base.DataID
	return !hasBaseData && !slices.Contains(s.UneditedDataIDs, base.DataID)
}

// cancelsRename reports whether s keeps base at its name, which other has renamed away, or has deleted as the duplicate
// of the renamed file.
func (s State) cancelsRename(base, other State) bool {
	return s.KeepsRenameSource && s.DataID == base.DataID && other.IsDeleted && !other.editsData(base)
}

// cancelsRemoval reports whether s keeps base at its name, which other has deleted or renamed. The administrator who
// confirmed base has deleted its conflict copy, so the removal would leave neither file.
func (s State) cancelsRemoval(base, other State) bool {
	isUnfinishedSave := other.IsBackedUp && other.editsData(base) // It replaces base, like any edit.
	return s.IsConfirmation && !s.editsData(base) && other.IsDeleted && !isUnfinishedSave
}

// Race is a local and a remote change of one name.
type Race struct {
	Base, Local, Remote State
	// HasEqualContent is set if Local and Remote are known to have the same bytes.
	HasEqualContent bool
	// IsLocalLater decides between two writes of one stream.
	IsLocalLater bool
}

// hasEdit reports whether own, a side of r, holds data that must not give way to other.
func (r Race) hasEdit(own, other State) bool {
	return own.editsData(r.Base) || own.KeepsRenameSource && !other.IsDeleted && other.DocumentID != own.DocumentID
}

// Side is Local or Remote.
type Side int

// Values of Side.
const (
	Local Side = iota + 1
	Remote
)

// Outcome says what a name holds after a race.
type Outcome int

// Values of Outcome.
const (
	// KeepLocal stores the local change over the remote one, which stays in the name's history.
	KeepLocal Outcome = iota + 1
	// KeepRemote leaves the name as it is. The local change goes to its history.
	KeepRemote
	// Combine stores a version with parts of both.
	Combine
	// KeepBoth makes a conflict copy of one side.
	KeepBoth
)

// Result is the merge of a Race. Data and Streams are set only for Combine.
type Result struct {
	Outcome Outcome
	Data    Side
	// Streams holds the source of each named stream, by folded name.
	Streams map[string]Side
}

// Content merges the data and the named streams of race.
func Content(race Race) Result {
	result := mergeContent(race)
	assertKeepsEdits(race, result)
	return result
}

func mergeContent(race Race) Result {
	local, remote := race.Local, race.Remote
	hasLocalEdit := race.hasEdit(local, remote)
	hasRemoteEdit := race.hasEdit(remote, local)
	switch {
	case local.IsDeleted && hasRemoteEdit:
		// That holds even if the edit has been deleted too, because local clients may have read it.
		return Result{Outcome: KeepRemote}
	case remote.cancelsRename(race.Base, local), remote.cancelsRemoval(race.Base, local):
		return Result{Outcome: KeepRemote}
	case local.IsDeleted, local.cancelsRename(race.Base, remote), local.cancelsRemoval(race.Base, remote):
		return Result{Outcome: KeepLocal}
	case remote.IsDeleted && !hasLocalEdit:
		return Result{Outcome: KeepRemote}
	case remote.IsBackedUp && hasRemoteEdit:
		// The next save discards the backup, which is the only file with that edit.
		return Result{Outcome: KeepBoth}
	case remote.IsDeleted, race.HasEqualContent:
		return Result{Outcome: KeepLocal}
	case hasLocalEdit && hasRemoteEdit:
		return Result{Outcome: KeepBoth}
	case hasLocalEdit:
		return Streams(race, Local)
	}
	// Neither side edits the data, but one may have undone a write that the base holds.
	if remote.DataID == race.Base.DataID && local.DataID != race.Base.DataID {
		return Streams(race, Local)
	}
	return Streams(race, Remote)
}

// CanReplace reports whether race.Local may become the head as it is. hasWonConflict says that the remote
// data is kept elsewhere, or is not needed.
func CanReplace(race Race, hasWonConflict bool) bool {
	switch outcome := Content(race).Outcome; {
	case !hasWonConflict:
		return outcome == KeepLocal
	case outcome == KeepBoth:
		return race.Remote.IsDeleted || Streams(race, Local).Outcome == KeepLocal
	default:
		return outcome == KeepLocal || race.Local.IsDeleted
	}
}

// Streams merges two live states, of which dataSide supplies the data. After KeepBoth, it gives the
// side that keeps the name the streams of both.
func Streams(race Race, dataSide Side) Result {
	whole, owner := Result{Outcome: KeepLocal}, race.Local
	if dataSide == Remote {
		whole, owner = Result{Outcome: KeepRemote}, race.Remote
	}
	// A stream belongs to its file, not to the name.
	if race.Local.DocumentID != race.Remote.DocumentID {
		return whole
	}
	sides, streams := map[string]Side{}, map[string]*record.Stream{}
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(race.Local.Streams)), maps.Keys(race.Remote.Streams)) {
		if side, stream := mergeStream(race, name); stream != nil {
			sides[name] = side
			streams[name] = stream
		}
	}
	if maps.EqualFunc(streams, owner.Streams, isSameStream) {
		return whole
	}
	return Result{Outcome: Combine, Data: dataSide, Streams: sides}
}

// WritesStreams reports whether the named streams of race.Local differ from those of race.Base.
func WritesStreams(race Race) bool {
	return !maps.EqualFunc(race.Local.Streams, race.Base.Streams, isSameStream)
}

// mergeStream returns the stream foldedName after race, or nil if it is removed.
func mergeStream(race Race, foldedName string) (Side, *record.Stream) {
	base, local, remote := race.Base.Streams[foldedName], race.Local.Streams[foldedName], race.Remote.Streams[foldedName]
	switch {
	case isSameStream(local, base):
		return Remote, remote
	case isSameStream(remote, base), remote == nil: // A write outranks a removal.
		return Local, local
	case local != nil && race.IsLocalLater:
		return Local, local
	}
	return Remote, remote
}

func isSameStream(a, b *record.Stream) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.WriteId == b.WriteId && a.Size == b.Size
}

// assertKeepsEdits panics unless result keeps every live edit of the data, and copies nothing else.
func assertKeepsEdits(race Race, result Result) {
	hasLocalEdit := !race.Local.IsDeleted && race.hasEdit(race.Local, race.Remote)
	hasRemoteEdit := race.hasEdit(race.Remote, race.Local)
	dropsLocalData := result.Outcome == KeepRemote || result.Data == Remote
	dropsRemoteData := result.Outcome == KeepLocal || result.Data == Local
	isRemoteDataNeeded := hasRemoteEdit && !race.Remote.IsDeleted && !race.HasEqualContent
	switch {
	case hasLocalEdit && dropsLocalData, isRemoteDataNeeded && dropsRemoteData:
		panic(fmt.Sprintf("merge result %+v discards an edit of %+v", result, race))
	case result.Outcome == KeepBoth && (!hasLocalEdit || !hasRemoteEdit):
		panic(fmt.Sprintf("merge makes a conflict copy without two edits in %+v", race))
	}
}
