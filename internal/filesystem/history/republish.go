package history

import (
	"bytes"
	"context"
	"errors"
	"math"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file implements one rule: content that sitefs gives a name again admits nobody whom history denies.

// RestrictFileAccess returns the descriptor for a new file with the content of version, which need not be stored,
// from directoryID. The result is empty if the file can go on inheriting. The descriptors of limits also bind.
func (r *Reader) RestrictFileAccess(ctx context.Context, directoryID uint64, version *record.Version, limits ...*record.Entry) ([]byte, error) {
	successors, err := r.ListSuccessors(ctx, newVersion(directoryID, version))
	if err != nil {
		return nil, err
	}
	for _, limit := range limits {
		if last := namespace.GetLastLive(limit.Version); last != nil {
			successors = append(successors, Successor{DirectoryID: limit.DirectoryId, Metadata: last.Metadata})
		}
	}
	descriptors, err := r.listCurrentDescriptors(append([]Successor{{DirectoryID: directoryID, Metadata: version.Metadata}}, successors...))
	if err != nil {
		return nil, err
	}
	restricted := descriptors[0]
	for _, limit := range descriptors[1:] {
		if !merge.IsDefaultDescriptor(limit, false) && !merge.HaveSameDACL(&record.Metadata{SecurityDescriptor: descriptors[0]}, &record.Metadata{SecurityDescriptor: limit}) {
			restricted = merge.Restrict(restricted, limit)
		}
	}
	for _, successor := range successors {
		if successor.deletionTime != 0 && err == nil {
			restricted, err = r.restrictToReaders(restricted, successor.DirectoryID, successor.deletionTime)
		}
	}
	if bytes.Equal(restricted, descriptors[0]) {
		restricted = version.Metadata.GetSecurityDescriptor()
	}
	return restricted, err
}

// RestrictDirectoryAccess is RestrictFileAccess for a new directory in the place of one that was removed or moved.
func (r *Reader) RestrictDirectoryAccess(directory *Directory) ([]byte, error) {
	current, err := r.getCurrentDescriptor(directory.Id)
	if err != nil {
		return nil, err
	}
	restricted, err := r.restrictToReaders(current, directory.ParentId, directory.endTime)
	if !directory.HasLeftPath && bytes.Equal(restricted, current) {
		restricted = directory.Metadata.GetSecurityDescriptor()
	}
	return restricted, err
}

// restrictToReaders applies the revocations that missed a file or directory because it left directoryID at
// removalTime. If an ancestor had one, descriptor keeps only the trustees who can read that ancestor.
func (r *Reader) restrictToReaders(descriptor []byte, directoryID uint64, removalTime int64) ([]byte, error) {
	var limits [][]byte
	if err := r.config.Replica.Read(func(view *replica.View) (err error) {
		limits, err = listRevokingDescriptors(view, directoryID, removalTime)
		return err
	}); err != nil {
		return nil, err
	}
	for _, directory := range limits {
		limit, err := newReaderLimit(descriptor, directory)
		if err != nil {
			return nil, err
		}
		descriptor = merge.Restrict(descriptor, limit)
	}
	return descriptor, nil
}

// listRevokingDescriptors returns the descriptors on the path of directoryID that have lost a right since
// removalTime, by a change or because a directory with another ACL has taken the place of a removed one.
func listRevokingDescriptors(view *replica.View, directoryID uint64, removalTime int64) (descriptors [][]byte, err error) {
	ancestors, err := view.ListPathDirectories(directoryID)
	if err != nil {
		return nil, err
	}
	var liveID uint64 // Of the directory that has the path of ancestor, or 0.
	for _, ancestor := range ancestors {
		stored := ancestor.Metadata.GetSecurityDescriptor()
		if !ancestor.IsRemoved && len(stored) > 0 {
			descriptors = nil // Access needs no rights on the directories above.
		}
		if hasRevocationAfter(ancestor.Metadata, removalTime) {
			descriptors = append(descriptors, stored)
		}
		if !ancestor.IsRemoved {
			liveID = ancestor.Id
			continue
		}
		node, err := view.Lookup(namespace.NewKey(liveID, ancestor.Name))
		if err != nil {
			return nil, err
		}
		liveID = node.Directory.GetId()
		if live := node.Directory.GetMetadata(); len(live.GetSecurityDescriptor()) > 0 && !merge.HaveSameDACL(live, ancestor.Metadata) {
			descriptors = append(descriptors, live.SecurityDescriptor)
		}
	}
	return descriptors, nil
}

func hasRevocationAfter(metadata *record.Metadata, stamp int64) bool {
	hasUnlistedChanges := len(metadata.GetAccessChanges()) == 0 || metadata.UnlistedAccessStamp > stamp
	return metadata.GetSecurityStamp() > stamp && (hasUnlistedChanges || merge.LacksRevocation(&record.Metadata{UnlistedAccessStamp: stamp}, metadata))
}

// newReaderLimit returns descriptor with a DACL that grants everything to those who can list directory.
func newReaderLimit(descriptor, directory []byte) ([]byte, error) {
	limit, limitErr := security.ParseDescriptor(descriptor)
	parent, parentErr := security.ParseDescriptor(directory)
	if err := errors.Join(limitErr, parentErr); err != nil || parent.DACL == nil {
		return descriptor, err
	}
	const inheritFlags = security.ACEObjectInherit | security.ACEContainerInherit | security.ACEInherited
	limit.DACL = &security.ACL{Entries: []security.ACE{{Flags: inheritFlags, Mask: math.MaxUint32, SID: security.CreatorOwner}}}
	for _, entry := range parent.DACL.Entries {
		if entry.Flags&security.ACEInheritOnly == 0 && entry.Mask&security.FileReadData != 0 {
			limit.DACL.Entries = append(limit.DACL.Entries, security.ACE{Type: entry.Type, Flags: inheritFlags, Mask: security.FileAllAccess, SID: entry.SID})
		}
	}
	return limit.Encode(), nil
}
