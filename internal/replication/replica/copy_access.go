package replica

import (
	"cmp"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A conflict copy grants only what its content, the file that keeps the name, and any copy that it supersedes all grant.

// restrictStagedCopy limits the copy that CopyShown has staged for key to the access that winner grants, and records winner in it.
func (t *Transaction) restrictStagedCopy(key namespace.Key, winner *record.Version) error {
	for _, change := range t.changes {
		if change.Id == t.copyIDs[key] {
			t.recordWinner(change.GetFile().Version, winner)
			return t.restrictAccess(key.DirectoryID, change.GetFile().Version.Metadata, winner)
		}
	}
	return nil
}

// restrictAccess limits metadata, that of a conflict copy in directoryID, to what each of limits grants. Any may be nil.
func (v *View) restrictAccess(directoryID uint64, metadata *record.Metadata, limits ...*record.Version) error {
	for _, version := range limits {
		limit := namespace.GetLastLive(version).GetMetadata()
		bothInherit := len(metadata.GetSecurityDescriptor())+len(limit.GetSecurityDescriptor()) == 0
		if metadata == nil || limit == nil || bothInherit {
			continue
		}
		descriptor, err := v.ResolveFileDescriptor(directoryID, metadata)
		limitDescriptor, limitErr := v.ResolveFileDescriptor(directoryID, limit)
		if err := cmp.Or(err, limitErr); err != nil {
			return err
		}
		metadata.SecurityDescriptor = merge.RestrictWithInheritance(descriptor, limitDescriptor)
	}
	return nil
}

// areRacingCreates reports whether changes put a file at a free name that head, an unrelated file, has taken. The
// conflict copy of either keeps its own access rights, since its author may have none on the other.
func areRacingCreates(changes []*record.Change, head *record.Version) bool {
	first, last := changes[0].GetFile(), changes[len(changes)-1].GetFile().Version
	wasFree := !first.BaseWasLive && !first.IsConflictCopy && !first.IsSuperseded
	return wasFree && namespace.IsLive(head) && !merge.IsSameDocument(last.Metadata, head.Metadata)
}

// excludeRevocations makes the changes of the rights of unrelated count as seen by copied, which may be nil.
func excludeRevocations(copied *record.Metadata, unrelated *record.Version) {
	if copied != nil {
		copied.SecurityStamp = max(copied.SecurityStamp, unrelated.GetMetadata().GetSecurityStamp())
		copied.UnlistedAccessStamp = max(copied.UnlistedAccessStamp, unrelated.GetMetadata().GetSecurityStamp())
	}
}

// restrictByRenamedFile limits copied, the metadata of a conflict copy of original, to what the document of original
// grants under its new name, if a right has been revoked there. Another file may have the old name by now.
// From format version 4 on, the lineage does that.
func (v *View) restrictByRenamedFile(directoryID uint64, copied, original *record.Metadata) error {
	if v.FormatVersion() >= namespace.FormatVersion4 {
		return nil
	}
	_, renamed, err := v.FindRenamedFile(original, nil)
	if err != nil || !merge.LacksRevocation(original, renamed.Version.GetMetadata()) {
		return err
	}
	return v.restrictAccess(directoryID, copied, renamed.Version)
}
