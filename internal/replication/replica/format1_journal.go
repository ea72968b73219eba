package replica

import (
	"maps"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// linkFormat1Renames gives the renames among changes, by ID, that the first release has journaled what RenameFile records
// now. Their files would otherwise count as new ones, and miss racing revocations.
func (r *Replica) linkFormat1Renames(changes map[uint64]pendingChange) error {
	var renameSources []pendingChange
	changesByFileID := map[uint64][]pendingChange{}
	for _, id := range slices.Sorted(maps.Keys(changes)) {
		file := changes[id].GetFile()
		if isFormat1 := file != nil && file.Version.Author == nil; !isFormat1 {
			continue
		}
		fileID := namespace.GetLastLive(file.Version).GetMetadata().GetFileId()
		changesByFileID[fileID] = append(changesByFileID[fileID], changes[id])
		if file.IsRenameSource && len(changes[id].PrerequisiteIds) > 0 {
			renameSources = append(renameSources, changes[id])
		}
	}
	for _, source := range renameSources {
		fileChanges := changesByFileID[source.GetFile().Version.Replaced.GetMetadata().GetFileId()]
		index := slices.IndexFunc(fileChanges, func(change pendingChange) bool { return change.Id == source.PrerequisiteIds[0] })
		if index < 0 {
			continue
		}
		if err := r.linkFormat1Rename(source.GetFile(), fileChanges[index:]); err != nil {
			return err
		}
	}
	return nil
}

// linkFormat1Rename updates changes, the destination of the rename that left source and the later changes of its file.
func (r *Replica) linkFormat1Rename(source *record.FileChange, changes []pendingChange) error {
	destination := changes[0].GetFile()
	entry, err := r.config.Index.GetEntry(GetKey(destination))
	if err != nil || destination.Version.Metadata == nil {
		return err
	}
	original, renamed := namespace.GetLastLive(entry.GetVersion()).GetMetadata(), merge.CopyMetadata(destination.Version.Metadata)
	isSave := original != nil && namespace.IsTemporary(source.Version.Name) && merge.HaveSameEntries(merge.Continue(renamed, original), original)
	isSource := func(name *record.FileName) bool { return namespace.GetNameKey(name) == GetKey(source) }
	for _, change := range changes {
		version := namespace.GetLastLive(change.GetFile().Version)
		if len(version.PreviousNames) < maxPreviousNameCount && !slices.ContainsFunc(version.PreviousNames, isSource) {
			version.PreviousNames = append(version.PreviousNames, &record.FileName{DirectoryId: source.DirectoryId, Name: source.Version.Name})
		}
		if !isSave || merge.IsSameDocument(version.Metadata, original) {
			continue
		}
		version.Metadata.DocumentId = merge.GetDocumentID(original)
		if version.Metadata.SecurityStamp == renamed.SecurityStamp { // A copied descriptor is no change.
			version.Metadata.SecurityStamp = 0
		}
	}
	return nil
}
