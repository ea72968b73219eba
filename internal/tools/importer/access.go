package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/platform"
	"sitefs/internal/replication/retention"
	"sitefs/internal/storage/record"
)

// applyFileAccess returns the version with the permissions of head, which may be nil, and of the files that have
// left the name since the last import. An object of a new key gets only those that its directory gives too.
func (u objectUpdate) applyFileAccess(ctx context.Context, head *record.Version) (*record.Version, error) {
	metadata := merge.CopyMetadata(u.version.Metadata)
	descriptor := head.GetMetadata().GetSecurityDescriptor()
	if u.baseHash == nil {
		metadata.SecurityDescriptor = merge.RestrictWithInheritance(metadata.SecurityDescriptor, descriptor)
		return namespace.WithMetadata(u.version, metadata), nil
	}
	keys, err := u.listKeysOfPath()
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		tombstones, err := u.listTombstones(ctx, key)
		if err != nil {
			return nil, err
		}
		for _, tombstone := range tombstones {
			limit, err := u.findLastDescriptor(ctx, key.DirectoryID, tombstone)
			if err == nil && !namespace.IsLive(head) && key == u.baseKey && lacksLastAccess(tombstone) {
				limit = administratorsOnlyDescriptor.Encode()
				u.reportProblem(FindingUnknownACL, u.version.Content.Location.Key, "an earlier release's gc has collected the ACL of its deleted file, so only administrators have access: set its ACL")
			}
			if err == nil && len(limit) == 0 && len(head.GetMetadata().GetSecurityDescriptor()) > 0 { // The result does not inherit.
				limit, err = u.computeInheritedDescriptor(u.directoryID, false)
				if !grantsMore(head.Metadata, &record.Metadata{SecurityDescriptor: limit}) { // A save by temporary file changes only the owner.
					limit = nil
				}
			}
			if err != nil {
				return nil, err
			}
			descriptor = merge.RestrictWithInheritance(descriptor, limit)
		}
	}
	if !namespace.IsLive(head) { // A revocation on the directory has missed a file that had left it.
		descriptor = merge.Restrict(descriptor, metadata.SecurityDescriptor)
	}
	if len(descriptor) > 0 {
		metadata.SecurityDescriptor = descriptor
	}
	if metadata, err = u.restrictByLineage(metadata, head); err == nil && u.index.FormatVersion() >= namespace.FormatVersion5 {
		metadata = merge.JoinLineage(metadata, u.lineageID, namespace.GetLastLive(head).GetMetadata())
	}
	return namespace.WithMetadata(u.version, metadata), err
}

var administratorsOnlyDescriptor = security.Descriptor{
	Control: security.ControlDACLPresent | security.ControlDACLProtected, Owner: security.Administrators, Group: security.Administrators,
	DACL: &security.ACL{Entries: []security.ACE{{Mask: security.FileAllAccess, SID: security.Administrators}}},
}

// lacksLastAccess reports whether a collector has emptied tombstone without keeping the metadata of its file.
func lacksLastAccess(tombstone *record.Version) bool {
	return tombstone.SaveId != 0 && tombstone.Replaced == nil
}

// restrictByLineage returns metadata with the revocations of the key's document, wherever that is now and whatever the
// collector has deleted, unless head has them. The result lists them, so that its own lineage keeps them too.
func (u objectUpdate) restrictByLineage(metadata *record.Metadata, head *record.Version) (*record.Metadata, error) {
	lineage, err := u.index.GetLineage(u.lineageID)
	if err != nil || !merge.LineageRule.IsLacking(head.GetMetadata(), lineage.GetRevocations()) {
		return metadata, err
	}
	return merge.LineageRule.Apply(metadata, lineage.Revocations), nil
}

// listKeysOfPath returns baseKey and, if its directory has been replaced, that name in each directory at the new path.
func (u objectUpdate) listKeysOfPath() ([]namespace.Key, error) {
	keys := []namespace.Key{u.baseKey}
	if u.directoryID == u.baseKey.DirectoryID {
		return keys, nil
	}
	reader, path := history.NewReader(history.Config{Runtime: platform.System{}, Index: u.index}), ""
	ancestors, err := reader.ListAncestors(u.directoryID)
	if err != nil {
		return nil, err
	}
	for _, ancestor := range ancestors {
		path = strings.TrimPrefix(path+"/"+ancestor.Name, "/")
	}
	components, err := reader.ResolvePath(path)
	if err != nil {
		return nil, err
	}
	for _, directory := range components[len(components)-1].Directories {
		if key := (namespace.Key{DirectoryID: directory.Id, Name: u.baseKey.Name}); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// listTombstones returns the deletes and renames at key since the last import, except the steps of saves.
// A file that another one has replaced directly counts as deleted.
func (u objectUpdate) listTombstones(ctx context.Context, key namespace.Key) (tombstones []*record.Version, _ error) {
	entry, err := u.readLastHead(ctx, key)
	if entry.GetGeneration() == 0 {
		return nil, err
	}
	if entry.Version.IsTombstone {
		tombstones = append(tombstones, entry.Version)
	}
	var successor *record.Version
	for object, err := range history.ReadEntries(ctx, platform.System{}, u.getEntryStore(), key, entry.VersionId) {
		if errors.Is(err, record.ErrCorrupt) {
			continue
		} else if err != nil {
			return nil, err
		}
		versions := retention.ListVersions(object.Header)
		for index, version := range slices.Backward(versions) {
			if version.SaveId == u.baseSaveID {
				return tombstones, nil
			}
			if version.IsTombstone && version.RenamedFrom == "" && version.SaveId != entry.Version.SaveId {
				if !version.IsRenamed && successor.GetUser() == version.User {
					version = keepRecreatedOwner(version, successor, entry.Version)
				}
				tombstones = append(tombstones, version)
			}
			successor = version
			previous := object.Header.Parent
			if index > 0 && versions[index-1].SaveId != previous.GetSaveId() {
				previous = versions[index-1]
			}
			if namespace.IsLive(version) && namespace.IsLive(previous) && !merge.IsSameDocument(previous.Metadata, version.Metadata) {
				tombstones = append(tombstones, keepRecreatedOwner(&record.Version{IsTombstone: true, Replaced: previous}, version, entry.Version))
			}
		}
	}
	return tombstones, nil
}

// keepRecreatedOwner returns tombstone with the owner of head, if successor ends a save by delete and create and head
// has the deleted file's DACL, unless ownership could let that user read. Otherwise any change of owner would count as wider access.
func keepRecreatedOwner(tombstone, successor, head *record.Version) *record.Version {
	deleted := tombstone.Replaced.GetMetadata()
	if deleted == nil || !namespace.IsLive(successor) || successor.MovedFrom != nil || !namespace.IsLive(head) || !merge.HaveSameDACL(deleted, head.Metadata) {
		return tombstone
	}
	if !mayOwnerRead(head.Metadata.GetSecurityDescriptor()) {
		return tombstone
	}
	deleted = merge.CopyMetadata(deleted)
	deleted.SecurityDescriptor = head.Metadata.GetSecurityDescriptor()
	return namespace.WithMetadata(tombstone, deleted)
}

// mayOwnerRead reports whether the owner in encoded could read the file without being the owner.
// Its groups are unknown, so a group's allow entry does not count, and any deny entry does.
func mayOwnerRead(encoded []byte) bool {
	descriptor, err := security.ParseDescriptor(encoded)
	if err != nil || descriptor.DACL != nil && slices.ContainsFunc(descriptor.DACL.Entries, func(entry security.ACE) bool { return entry.Type != security.ACEAllow }) {
		return false
	}
	owner := security.NewToken("", descriptor.Owner, "")
	const ownerRights = security.ReadControl | security.WriteDAC
	granted := security.ComputeMaximalAccess(&security.Descriptor{DACL: descriptor.DACL}, owner, false)
	return granted&security.FileReadData != 0 && security.ComputeMaximalAccess(descriptor, owner, false)&^ownerRights == granted&^ownerRights
}

// findLastDescriptor follows the renames of the file that left tombstone in directoryID. The result is empty if the
// file inherits what it would in the directory of the update.
func (u objectUpdate) findLastDescriptor(ctx context.Context, directoryID uint64, tombstone *record.Version) ([]byte, error) {
	file := tombstone.Replaced
	for isVisited := (map[namespace.Key]bool{}); tombstone.MovedTo != nil; {
		key := namespace.GetNameKey(tombstone.MovedTo)
		last, err := u.findLastState(ctx, key, file)
		if err != nil {
			return nil, err
		}
		// A save by temporary file does not continue a file without a descriptor, and leaves no tombstone with a save ID.
		if last.GetSaveId() == 0 && len(cmp.Or(last.GetReplaced(), file).GetMetadata().GetSecurityDescriptor()) == 0 {
			if limit, err := u.findSuccessorLimit(ctx, key); err != nil || len(limit) > 0 {
				return limit, err
			}
		}
		if isVisited[key] || last == nil {
			break
		}
		isVisited[key], file, tombstone, directoryID = true, cmp.Or(namespace.GetLastLive(last), file), last, key.DirectoryID
	}
	if stored := file.GetMetadata().GetSecurityDescriptor(); len(stored) > 0 {
		return stored, nil
	}
	return u.computeInheritedLimit(directoryID, u.directoryID, false)
}

// findSuccessorLimit returns the access that the last file at key, its directory and the directory of the update all give.
// The result is empty unless that file grants less than it would inherit.
func (u objectUpdate) findSuccessorLimit(ctx context.Context, key namespace.Key) ([]byte, error) {
	entry, entryErr := u.readLastHead(ctx, key)
	inherited, inheritedErr := u.computeInheritedDescriptor(key.DirectoryID, false)
	successor := namespace.GetLastLive(entry.GetVersion()).GetMetadata()
	if err := errors.Join(entryErr, inheritedErr); err != nil || successor == nil || !grantsMore(&record.Metadata{SecurityDescriptor: inherited}, successor) {
		return nil, err
	}
	descriptor, err := u.computeInheritedDescriptor(u.directoryID, false)
	return merge.RestrictWithInheritance(merge.Restrict(descriptor, inherited), successor.SecurityDescriptor), err
}

// computeInheritedLimit returns the access that a child without a descriptor inherits both in formerID, which may be
// removed, and in directoryID. The result is empty if both give the same, or formerID gives the default.
func (a *adopter) computeInheritedLimit(formerID, directoryID uint64, isDirectory bool) ([]byte, error) {
	if formerID == directoryID {
		return nil, nil
	}
	var inherited [2][]byte
	for index, id := range [...]uint64{formerID, directoryID} {
		var err error
		if inherited[index], err = a.computeInheritedDescriptor(id, isDirectory); err != nil {
			return nil, err
		}
	}
	if bytes.Equal(inherited[0], inherited[1]) || merge.IsDefaultDescriptor(inherited[0], isDirectory) {
		return nil, nil
	}
	return merge.Restrict(inherited[0], inherited[1]), nil
}

// computeInheritedDescriptor returns what a child without a descriptor inherits in directoryID, which may be removed.
func (a *adopter) computeInheritedDescriptor(directoryID uint64, isDirectory bool) ([]byte, error) {
	ancestors, err := history.NewReader(history.Config{Runtime: platform.System{}, Index: a.index}).ListAncestors(directoryID)
	if err != nil {
		return nil, err
	}
	parent, err := merge.InheritAlongPath(ancestors)
	if err != nil {
		return nil, err
	}
	return merge.InheritDescriptor(parent, nil, isDirectory)
}

// findLastState returns the head of key or, if another file has taken the name, the tombstone that file left there.
// Both file and the result may be nil.
func (u objectUpdate) findLastState(ctx context.Context, key namespace.Key, file *record.Version) (*record.Version, error) {
	entry, err := u.readLastHead(ctx, key)
	if namespace.IsEmpty(entry) {
		return nil, err
	}
	mayBeFile := func(version *record.Version) bool {
		live := namespace.GetLastLive(version)
		return file == nil || live == nil || merge.IsSameDocument(file.Metadata, live.Metadata)
	}
	if mayBeFile(entry.Version) {
		return entry.Version, nil
	}
	tombstones, err := u.listTombstones(ctx, key)
	if index := slices.IndexFunc(tombstones, mayBeFile); index >= 0 {
		return tombstones[index], nil
	}
	return nil, err
}
