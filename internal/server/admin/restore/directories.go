package restore

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

// This file undoes one user's moves, renames and hiding of directories. The files are restored first, wherever their
// directories are then, because history is read from the index, which has none of these changes until they are stored.

// directoryUndo is a live directory whose last changes the request undoes.
type directoryUndo struct {
	*record.Directory
	// origin is the location before the user's last run of moves, or nil.
	origin *record.FormerLocation
	// isHidden says that the user has hidden it.
	isHidden bool
	// hasLeftRoot says that it is not beneath the path of the request, so that its files are not restored.
	hasLeftRoot bool
}

func (j *Job) isUndoneChange(user string, unixNanoseconds int64) bool {
	return j.isUser(user) && time.Unix(0, unixNanoseconds).After(j.Request.At)
}

// findDirectoryUndos fills j.directoryUndos. It reads only the index.
func (j *Job) findDirectoryUndos(ctx context.Context) error {
	j.directoryUndos = map[uint64]*directoryUndo{}
	if j.Request.User == "" {
		return nil
	}
	components, err := j.History.ResolvePath(j.Request.Path)
	if err != nil {
		return err
	}
	type moveKey struct {
		directoryID uint64
		endTime     int64
	}
	moves, changed, isWithinRoot := map[moveKey]*record.FormerLocation{}, map[uint64]bool{}, map[uint64]bool{}
	for queue := []history.Lineage{components[len(components)-1].Directories}; len(queue) > 0; {
		var present history.Lineage
		for _, candidate := range queue[len(queue)-1] {
			if move := candidate.Move; move == nil {
				present, isWithinRoot[candidate.Id] = append(present, candidate), true
			} else if j.isUndoneChange(move.MovedBy, move.EndTime) {
				moves[moveKey{candidate.Id, move.EndTime}], changed[candidate.Id] = move, true
			}
			if candidate.Move == nil && j.isUndoneChange(candidate.HiddenBy, candidate.HideTime) {
				changed[candidate.Id] = true
			}
		}
		children, err := j.History.ListChildren(present)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		queue = queue[:len(queue)-1]
		for _, child := range children {
			if len(child.Directories) > 0 {
				queue = append(queue, child.Directories)
			}
		}
	}
	for id := range changed {
		ancestors, err := j.History.ListAncestors(id)
		if err != nil {
			return err
		}
		current := ancestors[len(ancestors)-1]
		undo := &directoryUndo{Directory: current, isHidden: j.isUndoneChange(current.HiddenBy, current.HideTime), hasLeftRoot: !isWithinRoot[id]}
		for move := moves[moveKey{id, current.MoveTime}]; move != nil; move = moves[moveKey{id, move.StartTime}] {
			undo.origin = move
		}
		if undo.origin != nil && undo.origin.ParentId == current.ParentId && undo.origin.Name == current.Name {
			undo.origin = nil
		}
		if !current.IsRemoved && (undo.origin != nil || undo.isHidden) {
			j.directoryUndos[id] = undo
		}
	}
	return nil
}

// undoDirectoryChanges repeats the skipped ones while any succeeds, since a move can free the name or ancestor that another needs.
func (j *Job) undoDirectoryChanges(ctx context.Context) error {
	remaining := slices.SortedFunc(maps.Values(j.directoryUndos), func(a, b *directoryUndo) int {
		return cmp.Or(cmp.Compare(b.MoveTime, a.MoveTime), cmp.Compare(a.Id, b.Id))
	})
	for {
		var skipped []*directoryUndo
		var skippedItems []api.RestoreItem
		for _, undo := range remaining {
			item, err := j.undoDirectoryChange(ctx, undo)
			if isSkipped(err) {
				item.Action, item.Detail = api.ActionSkip, err.Error()
				skipped, skippedItems = append(skipped, undo), append(skippedItems, item)
			} else if err != nil {
				return err
			} else {
				j.recordItem(item)
			}
		}
		if len(skipped) == len(remaining) {
			for _, item := range skippedItems {
				j.recordItem(item)
			}
			return nil
		}
		remaining = skipped
	}
}

func (j *Job) undoDirectoryChange(ctx context.Context, undo *directoryUndo) (item api.RestoreItem, err error) {
	if err := j.waitForBacklog(ctx); err != nil {
		return item, err
	}
	parentID, name := undo.ParentId, undo.Name
	if undo.origin != nil {
		parentID, name = undo.origin.ParentId, undo.origin.Name
		if value, isRestored := j.destinations.Load(parentID); isRestored && !j.Request.DryRun { // The user may have removed it.
			if parentID, err = value.(*directory).getID(); err != nil {
				return api.RestoreItem{Path: undo.Name}, err
			}
		}
	}
	err = j.Replica.Reconcile(func(r *replica.Reconciliation) error {
		current, err := r.GetDirectory(undo.Id)
		item = api.RestoreItem{Action: api.ActionRestoreDirectory, Path: r.GetChildPath(undo.ParentId, undo.Name)}
		if err != nil {
			return err
		} else if current == nil || current.LastMoveId != undo.LastMoveId {
			return skipError("the directory changed during the restore")
		}
		if undo.origin != nil {
			if err := j.checkMove(r, undo, parentID); err != nil {
				return err
			}
			item.Detail = "it had been moved to " + item.Path
			if item.Path = r.GetChildPath(parentID, name); undo.hasLeftRoot {
				item.Detail += "; run the restore again for its files"
			}
		}
		if undo.isHidden {
			item.Detail = cmp.Or(item.Detail, "it had been hidden")
		}
		if undo.isHidden && !j.Request.DryRun {
			metadata := merge.CopyMetadata(current.Metadata)
			metadata.Attributes &^= undo.HidingAttributes
			err = r.SetDirectoryMetadata(undo.Id, metadata, current.Streams, j.AuthorName)
		}
		if err == nil && undo.origin != nil && !j.Request.DryRun {
			err = r.MoveDirectory(undo.Id, parentID, name, j.AuthorName)
		}
		return err
	})
	return item, err
}

// checkMove returns a skipError unless the directory of undo can have its former name in parentID. A dry run cannot tell,
// because it has neither made that parent again nor freed the name.
func (j *Job) checkMove(r *replica.Reconciliation, undo *directoryUndo, parentID uint64) error {
	if j.Request.DryRun {
		return nil
	}
	parent, err := r.GetDirectory(parentID)
	if err != nil || parent == nil {
		return cmp.Or(err, error(skipError("the directory that it was moved from has been removed")))
	}
	formerPath := path.Clean(r.GetChildPath(parentID, undo.origin.Name))
	if isCycle, err := r.HasAncestor(parentID, func(id uint64) bool { return id == undo.Id }); err != nil || isCycle {
		return cmp.Or(err, error(skipError("it was moved from "+formerPath+", which is now inside it")))
	}
	node, err := r.Lookup(namespace.NewKey(parentID, undo.origin.Name))
	if err == nil && node.IsLive() && node.Directory.GetId() != undo.Id {
		return skipError("it was moved from " + formerPath + ", which is in use; rename that, and run the restore again")
	}
	return err
}
