package replica

import (
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A put gives a change of metadata only to the file that it stores. Another site may have the changed file
// under another name, although this one has deleted or replaced it.
//
// Invariant: a change of attributes or access rights leaves the journal only once the holder of its file ID
// has it, or once it has been published by itself.

// Retire removes changes that are stored or have no effect on their name.
func (r *Reconciliation) Retire(changes ...*record.Change) {
	var coveredIDs []uint64
	for _, change := range slices.Backward(changes) {
		r.restrictSurvivingFile(change)
		file := change.GetFile()
		if !file.GetIsMetadataOnly() || slices.Contains(coveredIDs, file.Version.Metadata.GetFileId()) {
			continue
		}
		if r.needsPublication(file) {
			coveredIDs = append(coveredIDs, file.Version.Metadata.GetFileId())
			kept := r.Modify(change).GetFile()
			kept.HasLeftName = true
			markSuperseded(kept)
			changes = slices.DeleteFunc(slices.Clone(changes), func(other *record.Change) bool { return other == change })
		}
	}
	r.RetirePublished(changes...)
}

// RetirePublished removes changes whose whole effect is in the feed.
func (r *Reconciliation) RetirePublished(changes ...*record.Change) {
	for _, change := range changes {
		r.retiredIDs = append(r.retiredIDs, change.Id)
	}
}

// needsPublication reports whether the metadata-only change file may be missing from its file under another name.
func (r *Reconciliation) needsPublication(file *record.FileChange) bool {
	version := file.Version
	if len(version.Metadata.GetAncestors()) == 0 {
		return false
	}
	entry, err := r.GetEntry(GetKey(file))
	if err != nil {
		return true
	}
	isNewFile := len(version.PreviousNames) == 0 && !version.HasStoredFileId
	if isNewFile && entry.GetGeneration() == file.SeenGeneration { // No put has stored it.
		return false
	}
	stored := entry.GetVersion().GetMetadata()
	return stored.GetFileId() != version.Metadata.FileId || !merge.Includes(stored, version.Metadata)
}

// NewMetadataChange returns the feed record of a metadata-only change.
func (v *View) NewMetadataChange(change *record.Change) *record.MetadataChange {
	file := change.GetFile()
	version := v.ResolveNames(file.Version)
	return &record.MetadataChange{
		DirectoryId: v.ResolveDirectoryID(file.DirectoryId), Name: version.Name, SaveId: version.SaveId, Metadata: version.Metadata,
		PreviousNames: version.PreviousNames, SeenSequence: change.AcceptSequence, HasLeftName: file.HasLeftName, MayBeRepeated: file.HasLeftName,
		IsDiverged: v.replica.config.IsDiverged, UnchangedFields: version.UnchangedFields, DataId: namespace.GetDataID(version),
		DocumentNames: version.DocumentNames,
	}
}
