package replica

import (
	"cmp"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// The apply function keeps stored file IDs unique, and namespace.Resolve gives a pending version only an ID that
// is new or that one of its names stores. So an ID can repeat only through a pending rename.
//
// Invariant: of the names that have one file ID, only that of the latest pending rename shows it.

// getRenamedFileID returns the ID of the file that queue ends with if that has come from another name, or 0.
func getRenamedFileID(queue []*record.Change) uint64 {
	if len(queue) == 0 {
		return 0
	}
	last := queue[len(queue)-1].GetFile().Version
	if len(last.PreviousNames) == 0 {
		return 0
	}
	return last.Metadata.GetFileId()
}

// updateLastChanges brings lastChanges, which holds the last change of each queue by a nonzero getID, in line with a queue
// that was before and is now after.
func updateLastChanges(lastChanges *orderedMap[uint64, []*record.Change], getID func([]*record.Change) uint64, before, after []*record.Change) {
	if id := getID(before); id != 0 {
		if changes := deleteChange(lastChanges.get(id), getLastID(before)); len(changes) > 0 {
			lastChanges.set(id, changes)
		} else {
			lastChanges.delete(id)
		}
	}
	if id := getID(after); id != 0 {
		lastChanges.set(id, insertChange(lastChanges.get(id), after[len(after)-1]))
	}
}

// yieldFileID returns shown, the version of key, with another file ID if a pending rename takes its own. renameID is
// the change that brings shown from another name, or 0.
func (v *View) yieldFileID(key namespace.Key, shown *record.Version, renameID uint64) (*record.Version, error) {
	for _, rename := range v.replica.pending.renames.get(shown.Metadata.GetFileId()) {
		file := rename.GetFile()
		if rename.Id <= renameID {
			continue
		}
		destination := GetKey(file)
		if destination == key {
			continue
		}
		reader := v.replica.newFileReader()
		resolution := namespace.Resolve(reader, destination, v.addDroppedName(reader, v.ResolveNames(file.Version)))
		if reader.err != nil {
			return nil, reader.err
		}
		if resolution.Metadata.FileId == shown.Metadata.FileId {
			yielded := namespace.WithMetadata(shown, namespace.ReplaceFileID(reader, key, shown.SaveId, shown.Metadata))
			yielded.HasStoredFileId = false
			yielded, err := v.yieldFileID(key, yielded, 0)
			return yielded, cmp.Or(reader.err, err)
		}
	}
	return shown, nil
}

// addDroppedName returns the pending version, or a copy with the name that its long chain of renames is stored up
// to. maxPreviousNameCount may have dropped that.
func (v *View) addDroppedName(reader *fileReader, version *record.Version) *record.Version {
	if len(version.PreviousNames) < maxPreviousNameCount {
		return version
	}
	id := version.Metadata.GetFileId()
	location := reader.GetFileLocation(id)
	isRenamedAway := slices.ContainsFunc(v.replica.pending.queues.get(location), func(change *record.Change) bool {
		return change.GetFile().IsRenameSource && change.GetFile().Version.Replaced.GetMetadata().GetFileId() == id
	})
	if !isRenamedAway {
		return version
	}
	version = namespace.CopyVersion(version)
	version.PreviousNames = append(slices.Clip(version.PreviousNames), &record.FileName{DirectoryId: location.DirectoryID, Name: location.Name})
	return version
}

// findReturnPrerequisite returns the ID of the pending move of the file shown to source if the file now returns to
// destination in another directory, or 0. Directories have no order, and that move would take the file ID back.
func (v *View) findReturnPrerequisite(source namespace.Key, shown Node, destination namespace.Key) uint64 {
	isReturn := slices.ContainsFunc(shown.Version.PreviousNames, func(name *record.FileName) bool { return namespace.GetNameKey(name) == destination })
	if !shown.IsPending || !isReturn || source.DirectoryID == destination.DirectoryID {
		return 0
	}
	return getLastID(v.GetQueue(source))
}

// FindRenamedFile returns the name and the node of the document of metadata after its stored and pending renames, or a
// zero Node. movedTo, which may be nil, is the destination of one of them.
func (v *View) FindRenamedFile(metadata *record.Metadata, movedTo *record.FileName) (namespace.Key, Node, error) {
	return v.findRenamed(metadata, movedTo, v.Lookup)
}

// FindRenamedDocument is FindRenamedFile for the document itself, which its backups and temporary files are not.
func (v *View) FindRenamedDocument(documentID uint64, movedTo *record.FileName) (namespace.Key, Node, error) {
	if documentID == 0 {
		return namespace.Key{}, Node{}, nil
	}
	key, node, err := v.FindRenamedFile(&record.Metadata{FileId: documentID}, movedTo)
	if node.Version.GetRenamedFrom() != "" || namespace.IsTemporary(key.Name) {
		return namespace.Key{}, Node{}, err
	}
	return key, node, err
}

// FindRacingRename is FindRenamedFile for a stored version that pending changes hide until their race with it is resolved.
func (v *View) FindRacingRename(metadata *record.Metadata, movedTo *record.FileName) (namespace.Key, Node, error) {
	return v.findRenamed(metadata, movedTo, func(key namespace.Key) (Node, error) {
		entry, err := v.GetEntry(key)
		if len(v.GetQueue(key)) == 0 && namespace.IsLive(entry.GetVersion()) {
			return Node{}, err
		}
		return Node{Version: entry.GetVersion()}, err
	})
}

func (v *View) findRenamed(metadata *record.Metadata, movedTo *record.FileName, lookUp func(namespace.Key) (Node, error)) (namespace.Key, Node, error) {
	var candidates []namespace.Key
	if movedTo != nil {
		candidates = append(candidates, namespace.GetNameKey(movedTo))
	}
	for _, rename := range v.replica.pending.renames.get(metadata.GetFileId()) {
		candidates = append(candidates, GetKey(rename.GetFile()))
	}
	reader := v.replica.newFileReader()
	if location := namespace.FindRenamedDocument(reader, metadata); location != (namespace.Key{}) {
		candidates = append(candidates, location)
	}
	for index := 0; index < len(candidates) && reader.err == nil; index++ {
		node, err := lookUp(candidates[index])
		if err != nil || namespace.IsLive(node.Version) && merge.IsSameDocument(node.Version.Metadata, metadata) {
			return candidates[index], node, err
		}
		if next := node.Version.GetMovedTo(); next != nil && len(candidates) < 2*maxPreviousNameCount {
			candidates = append(candidates, namespace.GetNameKey(next))
		}
	}
	return namespace.Key{}, Node{}, reader.err
}
