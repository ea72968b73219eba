package history

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/retention"
	"sitefs/internal/storage/record"
)

// maxFollowedNameCount bounds the names that one file is followed through.
const maxFollowedNameCount = 64

// GetPolicy returns the limits that collection, which may be nil, sets for the objects of key.
func (r *Reader) GetPolicy(ctx context.Context, collection *record.Collection, key namespace.Key, objects []retention.Object) (policy retention.Policy, err error) {
	policy.HandoffCutoff = time.Unix(0, collection.GetHandoffCutoffTime())
	if policy.IsFileGone, err = r.isFileGone(ctx, collection, key, objects); err != nil {
		return policy, err
	}
	isReleased, err := r.isInScope(key, collection.GetRelease().GetScopes())
	if isReleased {
		policy.ReleaseCutoff = time.Unix(0, collection.Release.CutoffTime)
	}
	return policy, err
}

// isFileGone reports whether key, and every name that a file has moved to from there, was deleted by the
// handoff cutoff of collection.
func (r *Reader) isFileGone(ctx context.Context, collection *record.Collection, key namespace.Key, objects []retention.Object) (bool, error) {
	keys := []namespace.Key{key}
	addDestinations := func(versions ...*record.Version) {
		for _, version := range versions {
			if destination := version.GetMovedTo(); destination != nil && !slices.Contains(keys, namespace.GetNameKey(destination)) {
				keys = append(keys, namespace.GetNameKey(destination))
			}
		}
	}
	for _, object := range objects {
		addDestinations(object.Versions...)
	}
	for index := 0; index < len(keys); index++ {
		entry, err := r.config.Index.GetEntry(keys[index])
		if err != nil || namespace.IsLive(entry.GetVersion()) || IsAfter(entry.GetVersion(), time.Unix(0, collection.GetHandoffCutoffTime())) {
			return false, err
		}
		if addDestinations(entry.GetVersion()); index == 0 || entry == nil {
			continue
		}
		list, err := r.getObjects(ctx, newObjectQuery(collection, entry, time.Time{}))
		if err != nil || !list.hasAllObjects {
			return false, err
		}
		for _, object := range list.objects {
			addDestinations(retention.ListVersions(object.Header)...)
		}
	}
	return true, nil
}

// ResolveScopes returns the value of record.Release.Scopes that covers path, also if it was deleted.
func (r *Reader) ResolveScopes(path string) (scopes []*record.FileName, err error) {
	components, err := r.ResolvePath(path)
	if err != nil {
		return nil, err
	}
	child := components[len(components)-1]
	for _, file := range child.Files {
		if !file.Parent.HasLeftPath {
			scopes = append(scopes, &record.FileName{DirectoryId: file.DirectoryId, Name: file.Version.Name})
		}
	}
	for _, directory := range child.Directories {
		if !directory.HasLeftPath {
			scopes = append(scopes, &record.FileName{DirectoryId: directory.Id})
		}
	}
	return scopes, nil
}

func (r *Reader) isInScope(key namespace.Key, scopes []*record.FileName) (bool, error) {
	if len(scopes) == 0 {
		return false, nil
	}
	ancestors, err := listAncestors(r.config.Index.GetDirectory, key.DirectoryID)
	return slices.ContainsFunc(scopes, func(scope *record.FileName) bool {
		isAncestor := scope.Name == "" && slices.ContainsFunc(ancestors, func(ancestor *record.Directory) bool { return ancestor.Id == scope.DirectoryId })
		return isAncestor || namespace.GetNameKey(scope) == key
	}), err
}

// ListAncestors returns the stored directories on the current path of a directory, from the root to itself.
func (r *Reader) ListAncestors(id uint64) ([]*record.Directory, error) {
	return listAncestors(r.config.Index.GetDirectory, id)
}

func listAncestors(getDirectory func(id uint64) (*record.Directory, error), id uint64) (ancestors []*record.Directory, err error) {
	// The reads are not atomic, so moves between them can show a cycle.
	for isVisited := (map[uint64]bool{0: true}); !isVisited[id]; {
		isVisited[id] = true
		directory, err := getDirectory(id)
		if err != nil {
			return nil, err
		}
		if directory != nil {
			ancestors, id = append(ancestors, directory), directory.ParentId
		}
	}
	slices.Reverse(ancestors)
	return ancestors, nil
}
