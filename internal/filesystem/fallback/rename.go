package fallback

import (
	"errors"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file makes the version served follow a file that another site has renamed.

// carryNameState gives the name that another site has renamed a file to the use and the fallback of its source.
func (s *Selector) carryNameState(source, destination namespace.Key, moved *record.Version) error {
	if namespace.IsTemporary(destination.Name) || savestep.IsBackupRename(source, destination) {
		return nil
	}
	var carried *record.NameState
	s.config.States.PreloadState(source)
	err := s.config.States.Read(func(view *replica.View) (err error) {
		source.DirectoryID, destination.DirectoryID = view.ResolveDirectoryID(source.DirectoryID), view.ResolveDirectoryID(destination.DirectoryID)
		carried, err = s.config.States.GetState(view, source)
		return err
	})
	s.config.Cache.KeepAdoptedManifest(carried.GetServed().GetContent())
	if err != nil || carried.Served == nil || !merge.IsSameDocument(carried.Served.Metadata, moved.GetMetadata()) {
		return err
	}
	return s.config.States.Update(destination.DirectoryID, func(t Transaction) error {
		state, stateErr := s.config.States.GetState(t.GetView(), destination)
		shown, err := t.GetView().Lookup(destination)
		isMovedFile := namespace.IsLive(shown.Version) && merge.IsSameDocument(shown.Version.Metadata, moved.GetMetadata())
		if err = errors.Join(err, stateErr); err != nil || !isMovedFile {
			return err
		}
		isWhole := !mayBeIncomplete(carried.Served, moved) || wasReplacedAt(source, carried.Served, shown.Version)
		if isBetterFallback(carried.Served, state.Served, isWhole) {
			CopyServed(state, carried)
		} else if state.Time >= carried.Time {
			return nil
		}
		if s.isSubscribed(carried) || !s.isSubscribed(state) {
			state.UnopenedCount = carried.UnopenedCount
		}
		state.Time = max(state.Time, carried.Time)
		t.PutState(destination, state)
		t.OnCommit(func() { s.prefetchRetries.Add(destination) })
		return nil
	})
}

// carryToRenamedFile is carryNameState for the document of metadata, if a rename without an event has taken it from
// source. movedTo may be nil.
func (s *Selector) carryToRenamedFile(source namespace.Key, metadata *record.Metadata, movedTo *record.FileName) error {
	var destination namespace.Key
	var moved replica.Node
	err := s.config.States.Read(func(view *replica.View) (err error) {
		destination, moved, err = view.FindRenamedFile(metadata, movedTo)
		return err
	})
	if err != nil || !moved.IsLive() || moved.IsPending {
		return err
	}
	return s.carryNameState(source, destination, moved.Version)
}

// isBetterFallback reports whether carried, which the source of a rename served, should replace existing, which may be nil,
// at the destination.
func isBetterFallback(carried, existing *record.Version, isWhole bool) bool {
	if merge.IsSameDocument(existing.GetMetadata(), carried.Metadata) {
		return namespace.IsLater(carried, existing)
	}
	return isWhole
}

// mayBeIncomplete reports whether earlier can be a half-written state of a temporary file that was renamed as moved. Such
// a file can have any name, but one device writes it.
func mayBeIncomplete(earlier, moved *record.Version) bool {
	hasOtherData := namespace.GetDataID(earlier) != namespace.GetDataID(moved)
	hasOneAuthor := namespace.IsSameAuthor(namespace.GetAuthor(earlier), namespace.GetAuthor(moved))
	return hasOtherData && hasOneAuthor
}

// wasReplacedAt reports whether a save by temporary file replaced earlier at source before the rename that made renamed.
// Then source was the name of a document. Only the destination of a rename keeps the file ID: its tombstone gets another.
func wasReplacedAt(source namespace.Key, earlier, renamed *record.Version) bool {
	isRenameResult := renamed.MovedFrom != nil && namespace.GetNameKey(renamed.MovedFrom) == source
	isPlaceholder := namespace.DataSize(earlier) == 0 // A browser creates one for a download.
	return isRenameResult && !isPlaceholder && earlier.Metadata.GetFileId() != renamed.Metadata.GetFileId()
}
