package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file implements one rule: content that sitefs gives a name again has the file's present descriptor. An administrator's
// command takes from that what history denies. A user who may read the content could save it, so theirs takes nothing.

type userSaveKey struct{}

// WithUserSave returns a context in which content comes back as if a user, whose access the caller has checked, had saved it.
func WithUserSave(ctx context.Context) context.Context {
	return context.WithValue(ctx, userSaveKey{}, true)
}

// RestrictFileAccess returns the descriptor for a new file with the content of version, which need not be stored,
// from directoryID. The result is empty if the file can go on inheriting. limits has the entry of the destination, if that
// is not the name of version.
func (r *Reader) RestrictFileAccess(ctx context.Context, directoryID uint64, version *record.Version, limits ...*record.Entry) ([]byte, error) {
	source := newVersion(directoryID, version)
	successors, err := r.ListSuccessors(ctx, source)
	if err != nil {
		return nil, err
	}
	states, destination := append([]Successor{{DirectoryID: directoryID, Metadata: version.Metadata}}, successors...), source.getKey()
	for _, limit := range limits {
		if destination = namespace.GetEntryKey(limit); namespace.GetLastLive(limit.Version) != nil {
			states = slices.Insert(states, 1, Successor{DirectoryID: limit.DirectoryId, Metadata: namespace.GetLastLive(limit.Version).Metadata})
		}
	}
	var shown replica.Node
	if err := r.config.Replica.Read(func(view *replica.View) (err error) {
		destination.DirectoryID = view.ResolveDirectoryID(destination.DirectoryID)
		shown, err = view.Lookup(destination)
		return err
	}); err != nil {
		return nil, err
	}
	isReplacement := namespace.IsLive(shown.Version)
	if isReplacement {
		states = append(states, Successor{DirectoryID: destination.DirectoryID, Metadata: shown.Version.Metadata, isLive: true})
	}
	descriptors, err := r.listCurrentDescriptors(states)
	if err != nil {
		return nil, err
	}
	presentIndex, isUserSave := len(states)-1, ctx.Value(userSaveKey{}) != nil
	for !isReplacement && !isUserSave && presentIndex > 0 && merge.IsDefaultDescriptor(descriptors[presentIndex], false) { // It has no inheritance to keep.
		presentIndex--
	}
	present, result := states[presentIndex], descriptors[presentIndex]
	if !isUserSave || !isReplacement {
		result, err = r.restrictByStates(states, descriptors, presentIndex, isUserSave)
	}
	if err == nil && shown.Version.GetIsRenamed() && present.DirectoryID != destination.DirectoryID { // Revocations here have missed it since its move.
		result, err = r.restrictToReaders(result, destination.DirectoryID, shown.Version.SaveTime)
	}
	if len(version.Metadata.GetSecurityDescriptor()) == 0 && present.DirectoryID == directoryID && bytes.Equal(result, descriptors[0]) {
		return nil, err
	}
	return result, err
}

// restrictByStates returns the descriptor at presentIndex without what any of states, oldest first, denies. With isUserSave,
// the earlier states of the present file deny nothing, and a deleted file gets the grants that it has missed.
func (r *Reader) restrictByStates(states []Successor, descriptors [][]byte, presentIndex int, isUserSave bool) (restricted []byte, err error) {
	restricted, presentMetadata := descriptors[presentIndex], states[presentIndex].Metadata
	if isUserSave {
		if restricted, err = r.inheritLaterGrants(restricted, false, states[presentIndex].DirectoryID, states[presentIndex].deletionTime); err != nil {
			return nil, err
		}
	}
	present := &record.Metadata{SecurityDescriptor: restricted}
	for index, state := range states {
		limit, isSameFile := descriptors[index], merge.IsSameDocument(state.Metadata, presentMetadata)
		isEarlierState := !state.isLive && (isSameFile || state.Metadata.GetCreationTime() == presentMetadata.GetCreationTime())
		if index == presentIndex || merge.IsDefaultDescriptor(limit, false) || isUserSave && isEarlierState {
			continue
		}
		// Each save by another user's temporary file changes the owner.
		hasOnlyOtherOwner := isSameFile && merge.HaveSameEntries(present, &record.Metadata{SecurityDescriptor: limit})
		restricted = merge.RestrictPresent(restricted, limit, hasOnlyOtherOwner)
		// The inheritance of the present file says nothing about the content of another.
		isLastState := !slices.ContainsFunc(states[index+1:], func(later Successor) bool { return merge.IsSameDocument(later.Metadata, state.Metadata) })
		if !isSameFile && isLastState && merge.IsProtected(limit) && !merge.HaveSameDACL(present, &record.Metadata{SecurityDescriptor: restricted}) {
			restricted = merge.Protect(restricted)
		}
	}
	for _, state := range states {
		if state.deletionTime != 0 && err == nil {
			restricted, err = r.restrictToReaders(restricted, state.DirectoryID, state.deletionTime)
		}
	}
	return restricted, err
}

// inheritLaterGrants returns descriptor, that of a file or directory in directoryID, with the grants that missed it because it was
// removed at removalTime. That may be 0.
func (r *Reader) inheritLaterGrants(descriptor []byte, isDirectory bool, directoryID uint64, removalTime int64) ([]byte, error) {
	if removalTime == 0 {
		return descriptor, nil
	}
	var directories []*record.Directory
	err := r.config.Replica.Read(func(view *replica.View) (err error) {
		directories, err = view.ListPathDirectories(directoryID)
		return err
	})
	if err != nil {
		return nil, err
	}
	return merge.InheritLaterGrants(descriptor, isDirectory, directories, removalTime)
}

// CompareFileAccess takes descriptor, a result of RestrictFileAccess, for the name in directoryID that shows the file or
// tombstone current, or nil. It returns the descriptor to store, and those who lose access to the file.
func (r *Reader) CompareFileAccess(directoryID uint64, current *record.Version, descriptor []byte) (stored []byte, revoked []security.SID, err error) {
	last := namespace.GetLastLive(current)
	if last == nil {
		return descriptor, nil, nil
	}
	resolved, err := r.listCurrentDescriptors([]Successor{
		{DirectoryID: directoryID, Metadata: last.Metadata}, {DirectoryID: directoryID, Metadata: &record.Metadata{SecurityDescriptor: descriptor}},
	})
	if err != nil {
		return nil, nil, err
	}
	if namespace.IsLive(current) && bytes.Equal(resolved[0], resolved[1]) {
		return current.Metadata.GetSecurityDescriptor(), nil, nil
	}
	return descriptor, merge.ListRevokedTrustees(resolved[0], resolved[1]), nil
}

// RestrictDirectoryAccess is RestrictFileAccess for a new directory in the place of one that was removed or moved. excluded holds
// those to whom its parent has granted more since, and who do not get that.
func (r *Reader) RestrictDirectoryAccess(ctx context.Context, directory *Directory) (restricted []byte, excluded []security.SID, err error) {
	current, err := r.getCurrentDescriptor(directory.Id)
	if err != nil {
		return nil, nil, err
	}
	extended := current
	if !directory.HasLeftPath {
		if extended, err = r.inheritLaterGrants(current, true, directory.ParentId, directory.endTime); err != nil {
			return nil, nil, err
		}
	}
	restricted, restrictedErr := r.restrictToReaders(current, directory.ParentId, directory.endTime)
	extended, extendedErr := r.restrictToReaders(extended, directory.ParentId, directory.endTime)
	if ctx.Value(userSaveKey{}) != nil {
		restricted = extended
	}
	excluded = merge.ListRevokedTrustees(extended, restricted)
	if !directory.HasLeftPath && bytes.Equal(restricted, current) {
		restricted = directory.Metadata.GetSecurityDescriptor()
	}
	return restricted, excluded, errors.Join(restrictedErr, extendedErr)
}

// FindFormerDescriptor implements vfs.History.
func (r *Reader) FindFormerDescriptor(_ context.Context, path string) ([]byte, error) {
	components, err := r.ResolvePath(path)
	if err != nil {
		return nil, err
	}
	directories := omitOtherPaths(components[len(components)-1]).Directories
	if len(directories) == 0 {
		return nil, nil
	}
	// The index can still show at path a directory that this site has removed or moved.
	last := slices.MaxFunc(directories, func(a, b *Directory) int { return cmp.Compare(a.endTime, b.endTime) })
	var shown *record.Directory
	if err := r.config.Replica.Read(func(view *replica.View) (err error) {
		shown, err = view.GetRemovedDirectory(last.Id)
		return err
	}); err != nil || len(shown.GetMetadata().GetSecurityDescriptor()) == 0 {
		return nil, err
	}
	if last.HasLeftPath && shown.Metadata.SecurityStamp > last.endTime {
		return nil, fmt.Errorf("the directory of %q was moved away and its ACL has changed since, so an administrator must make a new one", path)
	}
	return r.restrictToReaders(shown.Metadata.SecurityDescriptor, last.ParentId, last.endTime)
}

// restrictToReaders applies the revocations that missed a file or directory because it left directoryID at
// removalTime. If an ancestor had one, descriptor keeps only the trustees who can read that ancestor.
func (r *Reader) restrictToReaders(descriptor []byte, directoryID uint64, removalTime int64) ([]byte, error) {
	var limits []revokingDirectory
	if err := r.config.Replica.Read(func(view *replica.View) (err error) {
		limits, err = listRevokingDirectories(view, directoryID, removalTime)
		return err
	}); err != nil {
		return nil, err
	}
	for _, directory := range limits {
		limit, err := newReaderLimit(descriptor, directory)
		if err != nil {
			return nil, err
		}
		// An entry for all users in limit covers every trustee.
		descriptor = merge.RemoveLostRights(merge.Restrict(descriptor, limit), directory.metadata, directory.stamp)
	}
	return descriptor, nil
}

// revokingDirectory describes a directory that has had a revocation after stamp.
type revokingDirectory struct {
	metadata *record.Metadata
	stamp    int64
}

// listRevokingDirectories returns the directories on the path of directoryID that have lost a right since
// removalTime, by a change or because a directory with another ACL has taken the place of a removed one.
func listRevokingDirectories(view *replica.View, directoryID uint64, removalTime int64) (directories []revokingDirectory, err error) {
	ancestors, err := view.ListPathDirectories(directoryID)
	if err != nil {
		return nil, err
	}
	var liveID uint64 // Of the directory that has the path of ancestor, or 0.
	for _, ancestor := range ancestors {
		stored := ancestor.Metadata.GetSecurityDescriptor()
		if !ancestor.IsRemoved && len(stored) > 0 {
			directories = nil // Access needs no rights on the directories above.
		}
		if hasRevocationAfter(ancestor.Metadata, removalTime) {
			directories = append(directories, revokingDirectory{ancestor.Metadata, removalTime})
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
			replacement := merge.Derive(live, &record.Metadata{SecurityDescriptor: ancestor.Metadata.GetSecurityDescriptor()}, 1)
			directories = append(directories, revokingDirectory{replacement, 0})
		}
	}
	return directories, nil
}

func hasRevocationAfter(metadata *record.Metadata, stamp int64) bool {
	hasUnlistedChanges := len(metadata.GetAccessChanges()) == 0 || metadata.UnlistedAccessStamp > stamp
	return metadata.GetSecurityStamp() > stamp && (hasUnlistedChanges || merge.LacksRevocation(&record.Metadata{UnlistedAccessStamp: stamp}, metadata))
}

// newReaderLimit returns descriptor with a DACL that grants everything to those who can list directory, except the
// rights that they have lost there.
func newReaderLimit(descriptor []byte, directory revokingDirectory) ([]byte, error) {
	limit, limitErr := security.ParseDescriptor(descriptor)
	parent, parentErr := security.ParseDescriptor(directory.metadata.SecurityDescriptor)
	if err := errors.Join(limitErr, parentErr); err != nil || parent.DACL == nil {
		return descriptor, err
	}
	const inheritFlags = security.ACEObjectInherit | security.ACEContainerInherit | security.ACEInherited
	limit.DACL = &security.ACL{Entries: []security.ACE{{Flags: inheritFlags, Mask: math.MaxUint32, SID: security.CreatorOwner}}}
	lostMasks := merge.ListLostWriteRights(directory.metadata, directory.stamp)
	for _, entry := range parent.DACL.Entries {
		var mask uint32
		if entry.Flags&security.ACEInheritOnly == 0 && entry.Mask&security.FileReadData != 0 {
			mask = security.FileAllAccess
		}
		if entry.Type == security.ACEAllow {
			mask &^= lostMasks[entry.SID]
		} else if entry.Flags&security.ACEObjectInherit != 0 {
			mask |= security.MapGenericRights(entry.Mask) & lostMasks[entry.SID]
		}
		if mask != 0 {
			limit.DACL.Entries = append(limit.DACL.Entries, security.ACE{Type: entry.Type, Flags: inheritFlags, Mask: mask, SID: entry.SID})
		}
	}
	return limit.Encode(), nil
}
