package history

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"sitefs/internal/merge"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
	"sitefs/internal/security"
)

// This file implements one rule: content that sitefs gives a name again admits nobody whom history denies.

// RestrictFileAccess returns the descriptor for a new file with the content of version, which need not be stored,
// from directoryID. The result is empty if the file can go on inheriting. The descriptors of limits also bind.
func (r *Reader) RestrictFileAccess(ctx context.Context, directoryID uint64, version *record.Version, limits ...*record.Entry) ([]byte, error) {
	source := newVersion(directoryID, version)
	successors, err := r.ListSuccessors(ctx, source)
	if err != nil {
		return nil, err
	}
	for _, limit := range limits {
		if last := namespace.GetLastLive(limit.Version); last != nil {
			successors = append(successors, Successor{limit.DirectoryId, last.Metadata})
		}
	}
	descriptors, err := r.listCurrentDescriptors(append([]Successor{{directoryID, version.Metadata}}, successors...))
	if err != nil {
		return nil, err
	}
	restricted := descriptors[0]
	for _, limit := range descriptors[1:] {
		if !merge.HaveSameDACL(&record.Metadata{SecurityDescriptor: descriptors[0]}, &record.Metadata{SecurityDescriptor: limit}) {
			restricted = merge.Restrict(restricted, limit)
		}
	}
	entry, err := r.config.Index.GetEntry(source.getKey())
	if head := entry.GetVersion(); head.GetIsTombstone() {
		restricted, err = r.restrictToReaders(restricted, directoryID, head.SaveTime)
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
	var ancestors []*record.Directory
	if err := r.config.Replica.Read(func(view *replica.View) (err error) {
		ancestors, err = view.ListPathDirectories(directoryID)
		return err
	}); err != nil {
		return nil, err
	}
	for _, ancestor := range slices.Backward(ancestors) {
		stored := ancestor.Metadata.GetSecurityDescriptor()
		if hasRevocationAfter(ancestor.Metadata, removalTime) {
			limit, err := newReaderLimit(descriptor, stored)
			if err != nil {
				return nil, err
			}
			descriptor = merge.Restrict(descriptor, limit)
		}
		if !ancestor.IsRemoved && len(stored) > 0 {
			break
		}
	}
	return descriptor, nil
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
