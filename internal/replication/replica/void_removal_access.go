package replica

import (
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A client that revokes a right on a tree cannot reach what its site shows as deleted. If that delete then loses a race, no
// other site learns of it, so the apply function cannot know what has missed the revocation.
//
// Invariant: a site whose removal has failed publishes, for what it had removed, the revocations on its directory since then.

// inheritMissedRevocations returns metadata, that of a child which this site removed from directoryID at removalTime, without
// the rights that have been revoked there since. It returns nil if there are none.
func (r *Reconciliation) inheritMissedRevocations(directoryID uint64, metadata *record.Metadata, removalTime int64, isDirectory bool) *record.Metadata {
	if len(metadata.GetSecurityDescriptor()) == 0 || r.FormatVersion() < namespace.FormatVersion5 {
		return nil
	}
	getDirectory := func(id uint64) *record.Directory {
		directory, _ := r.replica.getDirectory(id) // The commit meets the same error.
		return directory
	}
	ancestors, _ := r.ListPathDirectories(directoryID) // A directory that is not connected to the root passes nothing on.
	restricted := metadata
	for _, directory := range slices.Backward(ancestors) {
		parent := merge.CopyMetadata(merge.FindInheritedAccess(directory.GetId(), getDirectory))
		parent.AccessChanges = slices.DeleteFunc(slices.Clone(parent.AccessChanges), func(change *record.AccessChange) bool {
			return change.Site != r.replica.config.Site // Every other site still showed the child.
		})
		restricted = merge.InheritMissedRevocations(restricted, parent, removalTime, isDirectory)
		isRemoved := directory.GetIsRemoved() || r.replica.pending.getPendingRemoval(directory.GetId()) != nil
		if !isRemoved || merge.IsProtected(directory.GetMetadata().GetSecurityDescriptor()) {
			break
		}
	}
	if restricted == metadata {
		return nil
	}
	return restricted
}

// restrictSurvivingFile stages those revocations if change, which is being retired, is a delete that has lost a race, or
// that has left the file at a name to which another site has renamed it.
func (r *Reconciliation) restrictSurvivingFile(change *record.Change) {
	file := change.GetFile()
	tombstone := file.GetVersion()
	if !tombstone.GetIsTombstone() || tombstone.IsRenamed {
		return
	}
	restricted := r.inheritMissedRevocations(file.DirectoryId, tombstone.Replaced.GetMetadata(), tombstone.SaveTime, false)
	if restricted == nil {
		return
	}
	if !file.IsSuperseded {
		_, renamed, _ := r.FindRenamedDocument(merge.GetDocumentID(restricted), nil) // The commit meets the same error.
		if !renamed.IsLive() || renamed.IsPending || renamed.Sequence <= change.AcceptSequence || renamed.Version.Site == tombstone.Site {
			return
		}
	}
	for _, accessChange := range restricted.AccessChanges {
		if accessChange.Stamp > tombstone.Replaced.Metadata.SecurityStamp {
			accessChange.Site, accessChange.SeenSequence = r.replica.config.Site, change.AcceptSequence
		}
	}
	version := namespace.WithMetadata(tombstone.Replaced, restricted)
	version.UnchangedFields = namespace.FindUnchangedFields(version, tombstone.Replaced)
	staged := &record.Change{Kind: &record.Change_File{File: &record.FileChange{
		DirectoryId: file.DirectoryId, Version: version, IsMetadataOnly: true, IsSuperseded: true,
	}}}
	r.stageChange(staged)
	staged.AcceptSequence = change.AcceptSequence
}

// RestrictSurvivingDirectories stages those revocations for each removal that r has retired, and whose directory is live in the index.
func (r *Reconciliation) RestrictSurvivingDirectories() error {
	for _, id := range r.retiredIDs {
		if err := r.restrictSurvivingDirectory(r.GetChange(id)); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reconciliation) restrictSurvivingDirectory(change *record.Change) error {
	removal := change.GetDirectoryOperation()
	if removal.GetKind() != record.DirectoryOperation_KIND_REMOVE || r.replica.pending.getPendingRemoval(removal.DirectoryId) != change {
		return nil
	}
	stored, err := r.replica.config.Index.GetDirectory(removal.DirectoryId)
	if stored == nil || stored.IsRemoved || err != nil {
		return err
	}
	directory, err := r.replica.getDirectory(removal.DirectoryId)
	if err != nil {
		return err
	}
	if restricted := r.inheritMissedRevocations(directory.ParentId, directory.Metadata, removal.Time, true); restricted != nil {
		r.stageOperation(&record.DirectoryOperation{
			Kind: record.DirectoryOperation_KIND_SET_METADATA, DirectoryId: directory.Id, Metadata: restricted, User: removal.User,
		})
	}
	return nil
}
