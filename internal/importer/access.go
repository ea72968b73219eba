package importer

import (
	"context"
	"errors"
	"slices"

	"sitefs/internal/history"
	"sitefs/internal/merge"
	"sitefs/internal/namespace"
	"sitefs/internal/objectstore"
	"sitefs/internal/platform"
	"sitefs/internal/record"
	"sitefs/internal/retention"
)

// applyFileAccess returns the version with the permissions of head, which may be nil, and of the files that have
// left the name since the last import. An object of a new key gets only those that its directory gives too.
func (u objectUpdate) applyFileAccess(ctx context.Context, head *record.Version) (*record.Version, error) {
	metadata := merge.CopyMetadata(u.version.Metadata)
	descriptor := head.GetMetadata().GetSecurityDescriptor()
	if u.baseHash == nil {
		metadata.SecurityDescriptor = merge.Restrict(metadata.SecurityDescriptor, descriptor)
		return namespace.WithMetadata(u.version, metadata), nil
	}
	tombstones, err := u.listTombstones(ctx)
	if err != nil {
		return nil, err
	}
	for _, tombstone := range tombstones {
		limit, err := u.findLastDescriptor(tombstone)
		if err != nil {
			return nil, err
		}
		descriptor = merge.Restrict(descriptor, limit)
	}
	if len(descriptor) > 0 {
		metadata.SecurityDescriptor = descriptor
	}
	return namespace.WithMetadata(u.version, metadata), nil
}

// listTombstones returns the deletes and renames at the name of the last import since then, except the steps of saves.
func (u objectUpdate) listTombstones(ctx context.Context) (tombstones []*record.Version, _ error) {
	entry, err := u.index.GetEntry(u.baseKey)
	if entry.GetGeneration() == 0 {
		return nil, err
	}
	if entry.Version.IsTombstone {
		tombstones = append(tombstones, entry.Version)
	}
	store := objectstore.WithRetries(objectstore.WithPrefix(u.config.Bucket, u.config.Prefix), platform.System{})
	for object, err := range history.ReadEntries(ctx, platform.System{}, store, u.baseKey, entry.VersionId) {
		if errors.Is(err, record.ErrCorrupt) {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, version := range slices.Backward(retention.ListVersions(object.Header)) {
			if version.SaveId == u.baseSaveID {
				return tombstones, nil
			}
			if version.IsTombstone && version.RenamedFrom == "" && version.SaveId != entry.Version.SaveId {
				tombstones = append(tombstones, version)
			}
		}
	}
	return tombstones, nil
}

// findLastDescriptor follows the renames of the file that left tombstone. The result is empty if the file
// inherits in the directory of the update.
func (u objectUpdate) findLastDescriptor(tombstone *record.Version) ([]byte, error) {
	file, directoryID := tombstone.Replaced, u.directoryID
	for isVisited := (map[namespace.Key]bool{}); tombstone.MovedTo != nil; {
		key := namespace.GetNameKey(tombstone.MovedTo)
		entry, err := u.index.GetEntry(key)
		if err != nil {
			return nil, err
		}
		renamed := namespace.GetLastLive(entry.GetVersion())
		if isVisited[key] || renamed == nil || file != nil && !merge.IsSameDocument(file.Metadata, renamed.Metadata) {
			break
		}
		isVisited[key], file, tombstone, directoryID = true, renamed, entry.Version, key.DirectoryID
	}
	if directoryID == u.directoryID {
		return file.GetMetadata().GetSecurityDescriptor(), nil
	}
	ancestors, err := history.NewReader(history.Config{Runtime: platform.System{}, Index: u.index}).ListAncestors(directoryID)
	if err != nil {
		return nil, err
	}
	parent, err := merge.InheritAlongPath(ancestors)
	if err != nil {
		return nil, err
	}
	return merge.InheritDescriptor(parent, file.Metadata, false)
}
