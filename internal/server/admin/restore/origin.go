package restore

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

func (j *Job) findOrigin(ctx context.Context, current *record.Entry) (history.Version, error) {
	return j.History.FindOrigin(ctx, current, j.Request.At, func(version history.Version) bool { return !j.isUndone(version) })
}

// findUnstoredOrigin returns the content that the file of current had, at the time of the request, under a name that
// was never stored. The result is fallback if there is none.
func (j *Job) findUnstoredOrigin(ctx context.Context, current *record.Entry, fallback history.Version) (history.Version, error) {
	origin, err := j.findOrigin(ctx, current)
	if origin.HasUnstoredSource {
		return origin, nil
	}
	if isSkipped(err) { // checkOrigin reports it if the file is to be deleted.
		err = nil
	}
	return fallback, err
}

// checkOrigin permits the removal of current if its file is new, or if the job restores it at an earlier name.
func (j *Job) checkOrigin(ctx context.Context, t task, current *record.Entry) error {
	if namespace.IsLive(current.GetVersion()) && j.Request.User == "" && t.parent.isLiveDisplaced() {
		past, err := j.History.FindVersion(ctx, current, j.Request.At)
		if err != nil {
			return err
		}
		if namespace.IsLive(past.Version) {
			return skipError("it existed at that time, and its directory has been moved here since; move that back first")
		}
	}
	// The restore of the earlier name may in turn remove a file that was moved there.
	for isChecked := (map[namespace.Key]bool{}); namespace.IsLive(current.GetVersion()) && !isChecked[namespace.GetEntryKey(current)]; {
		isChecked[namespace.GetEntryKey(current)] = true
		origin, err := j.findOrigin(ctx, current)
		if err != nil || origin.Version == nil || origin.HasUnstoredSource {
			return err
		}
		if current, err = j.checkRestorable(ctx, t, origin); err != nil || namespace.HaveSameContent(current.GetVersion(), origin.Version) {
			return err
		}
	}
	return nil
}

// checkRestorable returns the entry at the name of origin, or an error if the job does not put origin back there.
func (j *Job) checkRestorable(ctx context.Context, t task, origin history.Version) (entry *record.Entry, _ error) {
	ancestors, err := j.History.ListAncestors(origin.DirectoryID)
	if err != nil {
		return nil, err
	}
	originPath := path.Join(joinNames(ancestors), origin.Name)
	if !slices.ContainsFunc(t.roots, func(root *history.Directory) bool { return containsDirectory(ancestors, root.Id) }) {
		return nil, skipError(fmt.Sprintf("it was moved here from %s; restore a directory that contains both paths", originPath))
	}
	if hasDestination, err := j.hasDestination(origin); err != nil {
		return nil, err
	} else if !hasDestination && j.Request.User == "" {
		return nil, skipError(fmt.Sprintf("it was moved here from %s, whose directory has been moved or replaced since; move that back first", originPath))
	}
	var node replica.Node
	if err := j.Replica.Read(func(view *replica.View) (err error) {
		key := namespace.NewKey(origin.DirectoryID, origin.Name)
		if node, err = view.Lookup(key); err == nil {
			entry, err = view.GetEntry(key)
		}
		return err
	}); err != nil {
		return nil, err
	}
	target, unrestorable := origin, skipError(fmt.Sprintf("it was moved here from %s, which cannot be restored", originPath))
	if j.Request.User != "" {
		target, err = j.findVersionBeforeUser(ctx, &history.Child{Files: []history.File{{Entry: entry, Parent: &history.Directory{}}}})
	}
	switch {
	case err != nil && !isSkipped(err):
		return nil, err
	case err != nil || node.Directory != nil || slices.Contains(j.FlushedPaths, originPath) || !namespace.HaveSameContent(target.Version, origin.Version):
		return nil, unrestorable
	}
	if j.checkNoWriter(originPath) != nil {
		return nil, unrestorable
	}
	if err := j.checkEntryClocks(ctx, entry); err != nil {
		return nil, err
	}
	if err := j.checkReadable(ctx, origin.Version); err != nil {
		return nil, err
	}
	if err = j.prepareDestination(ctx, origin); isSkipped(err) {
		return nil, unrestorable
	}
	return entry, err
}

// prepareDestination makes the directory into which the job restores origin. The error is a skipError if it cannot be
// made, or if another directory of that path keeps the job from restoring origin.
func (j *Job) prepareDestination(ctx context.Context, origin history.Version) error {
	value, isRestored := j.destinations.Load(origin.DirectoryID)
	if !isRestored {
		return nil
	}
	destination := value.(*directory)
	if j.Request.User != "" && len(destination.lineage) > 1 {
		components, err := j.History.ResolvePath(path.Join(destination.path, origin.Name))
		if err != nil {
			return err
		}
		child := components[len(components)-1]
		target, err := j.findVersionBeforeUser(ctx, child)
		if err != nil {
			return err
		}
		if child.Directories.GetLive() != nil || !namespace.HaveSameContent(target.Version, origin.Version) {
			return skipError("the name has been used again")
		}
	}
	if j.Request.DryRun {
		return j.checkCreatable(destination.path)
	}
	_, err := destination.getID()
	return err
}

// checkCreatable returns the skipError that making the directories of directoryPath would.
func (j *Job) checkCreatable(directoryPath string) error {
	return j.Replica.Read(func(view *replica.View) error {
		parentID := namespace.RootID
		for name := range strings.SplitSeq(directoryPath, "/") {
			switch node, err := view.Lookup(namespace.NewKey(parentID, name)); {
			case err != nil || !node.IsLive() && node.Directory == nil:
				return err
			case node.Directory == nil:
				return newFileAtDirectoryNameError(name)
			default:
				parentID = node.Directory.Id
			}
		}
		return nil
	})
}

func newFileAtDirectoryNameError(name string) error {
	return skipError("a file has the name of directory " + name)
}

// hasDestination reports whether the job restores the directory of origin, and if that is into another directory,
// whether the name of origin is free there or has its content already.
func (j *Job) hasDestination(origin history.Version) (bool, error) {
	value, isRestored := j.destinations.Load(origin.DirectoryID)
	if _, isDisplaced := j.displacedDirectoryIDs.Load(origin.DirectoryID); isDisplaced || !isRestored {
		return false, nil
	}
	destination := value.(*directory)
	if !destination.isLiveDisplaced() {
		return true, nil
	}
	var node replica.Node
	err := j.Replica.Read(func(view *replica.View) (err error) {
		node, err = view.Lookup(namespace.NewKey(destination.lineage.GetLive().Id, origin.Name))
		return err
	})
	return node.Directory == nil && (!node.IsLive() || namespace.HaveSameContent(node.Version, origin.Version)), err
}
