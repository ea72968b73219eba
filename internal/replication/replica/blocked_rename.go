package replica

import (
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// ReplacePrerequisiteWithCopy is RemovePrerequisite. If change renames the stored file of entry away, and prerequisiteID is its
// destination, change waits for a conflict copy of that file instead. Other sites would otherwise have it under no name.
func (r *Reconciliation) ReplacePrerequisiteWithCopy(change *record.Change, prerequisiteID uint64, entry *record.Entry) error {
	renamed, stored := change.GetFile().Version.Replaced, namespace.LocateVersion(entry)
	isDestination := r.GetPendingDestination(change).GetId() == prerequisiteID
	if !isDestination || !namespace.IsLive(stored) || !merge.IsSameDocument(stored.Metadata, renamed.GetMetadata()) || namespace.GetDataID(stored) != namespace.GetDataID(renamed) {
		r.RemovePrerequisite(change, prerequisiteID)
		return nil
	}
	// A pending copy may be blocked like the destination.
	_, copyID, err := r.stageJoiningCopy(entry.DirectoryId, stored, renamed, func([]*record.Change) bool { return false })
	modified := r.Modify(change)
	modified.PrerequisiteIds[0] = 0 // The first is the destination.
	if copyID != 0 {
		modified.PrerequisiteIds = append(modified.PrerequisiteIds, copyID)
	}
	return err
}
