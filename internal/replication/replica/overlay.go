package replica

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// directoryOverlay holds the directories whose local state differs from the index: those with
// pending operations, and removed ones that pending changes inside will bring back.
type directoryOverlay struct {
	byID map[uint64]*record.Directory
	// byName holds the live members of byID.
	byName keyTree[*record.Directory]
	// revivedIDs holds the members of byID that only pending changes keep alive. revivedKeys holds the names that
	// they had, and the conflict names that they have passed or taken.
	revivedIDs  map[uint64]bool
	revivedKeys map[namespace.Key]bool
}

func newDirectoryOverlay() *directoryOverlay {
	return &directoryOverlay{
		byID: map[uint64]*record.Directory{}, byName: newKeyTree[*record.Directory](),
		revivedIDs: map[uint64]bool{}, revivedKeys: map[namespace.Key]bool{},
	}
}

// set replaces the state of id. A nil directory defers to the index.
func (o *directoryOverlay) set(id uint64, directory *record.Directory) {
	if previous := o.byID[id]; previous != nil && o.byName.get(namespace.GetDirectoryKey(previous)) == previous {
		o.byName.delete(namespace.GetDirectoryKey(previous))
	}
	if directory == nil {
		delete(o.byID, id)
		return
	}
	o.byID[id] = directory
	if !directory.IsRemoved && id != namespace.RootID {
		o.byName.set(namespace.GetDirectoryKey(directory), directory)
	}
}

// getDirectory returns the local state of a live or removed directory, or nil.
func (r *Replica) getDirectory(id uint64) (*record.Directory, error) {
	if directory := r.overlay.byID[id]; directory != nil {
		return directory, nil
	}
	return r.config.Index.GetDirectory(id)
}

// refreshDirectory recomputes the overlay of one directory from the index and its operations. A move that then seems
// void may not have been so in its turn, so the overlay stays as it is, and the caller has to rebuild it.
func (r *Replica) refreshDirectory(id uint64) (needsRebuild bool, err error) {
	previous := r.overlay.byID[id]
	r.overlay.set(id, nil)
	var lastMoveID uint64
	for _, change := range r.pending.operations[id] {
		if err := r.overlayOperation(change); err != nil {
			return false, err
		}
		if operation := change.GetDirectoryOperation(); operation.Kind == record.DirectoryOperation_KIND_MOVE {
			lastMoveID = operation.OperationId
		}
	}
	directory, err := r.getDirectory(id)
	if lastMoveID != 0 && directory.GetLastMoveId() != lastMoveID {
		r.overlay.set(id, previous)
		return true, err
	}
	r.overlay.set(id, r.overlay.byID[id])
	return false, err
}

// appendOperation applies the newest pending operation to the overlay.
func (r *Replica) appendOperation(change *record.Change) error {
	id := change.GetDirectoryOperation().DirectoryId
	previous := r.overlay.byID[id]
	err := r.overlayOperation(change)
	next := r.overlay.byID[id]
	r.overlay.byID[id] = previous
	r.overlay.set(id, next)
	return err
}

// overlayOperation predicts the effect of a pending operation, which the index may already include.
// It leaves byName to the caller, because an intermediate name may belong to another directory.
func (r *Replica) overlayOperation(change *record.Change) error {
	operation := change.GetDirectoryOperation()
	current, err := r.getDirectory(operation.DirectoryId)
	if err != nil || (current == nil) != (operation.Kind == record.DirectoryOperation_KIND_MAKE) {
		return err
	}
	next := proto.CloneOf(current)
	switch operation.Kind {
	case record.DirectoryOperation_KIND_MAKE:
		next = &record.Directory{Id: operation.DirectoryId, ParentId: operation.ParentId, Name: operation.Name, Metadata: operation.Metadata, Streams: operation.Streams}
	case record.DirectoryOperation_KIND_MOVE:
		ancestors, err := r.listAncestors(operation.ParentId)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		formsCycle := slices.ContainsFunc(ancestors, func(ancestor *record.Directory) bool { return ancestor.Id == current.Id })
		if formsCycle || current.LastMoveId != operation.PreviousMoveId {
			return nil
		}
		r.pending.recordNameUse(namespace.GetDirectoryKey(current), change.Id)
		next.ParentId, next.Name, next.LastMoveId = operation.ParentId, operation.Name, operation.OperationId
	case record.DirectoryOperation_KIND_REMOVE:
		next.IsRemoved = true
	case record.DirectoryOperation_KIND_SET_METADATA:
		next, _ = namespace.ChangeDirectoryMetadata(current, operation, r.config.Index.FormatVersion())
	}
	if operation.Kind != record.DirectoryOperation_KIND_SET_METADATA {
		r.pending.recordNameUse(namespace.GetDirectoryKey(next), change.Id)
	}
	r.overlay.byID[next.Id] = next
	return nil
}

// rebuildOverlay recomputes the whole overlay and emits an event for each directory that changes.
// It visits every pending directory operation, so it runs only when a remote move or removal affects them.
func (r *Replica) rebuildOverlay() error {
	previous := r.overlay.byID
	r.overlay = newDirectoryOverlay()
	occupiedIDs := map[uint64]bool{}
	for id := range r.directoryHolds {
		occupiedIDs[id] = true
	}
	for _, outcome := range r.early.outcomes {
		occupiedIDs[outcome.DirectoryId] = true
	}
	for _, change := range r.pending.listOperations() {
		if err := r.overlayOperation(change); err != nil {
			return err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.overlay.byID)) {
		r.overlay.set(id, r.overlay.byID[id])
	}
	for id, exists := r.pending.findOccupiedDirectory(0); exists; id, exists = r.pending.findOccupiedDirectory(id + 1) {
		occupiedIDs[id] = true
	}
	r.overlay.byName.visitAll(func(item keyed[*record.Directory]) bool {
		occupiedIDs[item.key.DirectoryID] = true
		return true
	})
	for _, id := range slices.Sorted(maps.Keys(occupiedIDs)) {
		if err := r.reviveAncestors(id); err != nil {
			return err
		}
	}
	ids := slices.AppendSeq(slices.Collect(maps.Keys(previous)), maps.Keys(r.overlay.byID))
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		before := previous[id]
		if before == nil {
			var err error
			if before, err = r.config.Index.GetDirectory(id); err != nil {
				return err
			}
		}
		if err := r.emitDirectoryChange(id, before); err != nil {
			return err
		}
	}
	return nil
}

// reviveAncestors shows a directory and its parents as live, as the feed will once the pending
// changes inside are stored.
func (r *Replica) reviveAncestors(id uint64) error {
	ancestors, err := r.listAncestors(id)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, directory := range ancestors {
		if !directory.IsRemoved {
			continue
		}
		revived := proto.CloneOf(directory)
		revived.IsRemoved = false
		for number := 1; ; number++ {
			r.overlay.revivedKeys[namespace.GetDirectoryKey(revived)] = true
			node, err := (&View{replica: r}).Lookup(namespace.GetDirectoryKey(revived))
			if err != nil {
				return err
			}
			if !node.IsLive() {
				break
			}
			revived.Name = namespace.ConflictName(directory.Name, r.config.Site, number)
		}
		r.overlay.set(revived.Id, revived)
		r.overlay.revivedIDs[revived.Id] = true
	}
	return nil
}

// isInRevivedTree reports whether the directory id, or one above it, is revived. It does after a read error too.
func (r *Replica) isInRevivedTree(id uint64) bool {
	if len(r.overlay.revivedIDs) == 0 {
		return false
	}
	ancestors, err := r.listAncestors(id)
	isRevived := func(directory *record.Directory) bool { return r.overlay.revivedIDs[directory.Id] }
	return err != nil && !errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(ancestors, isRevived)
}

// affectsRevival reports whether the directory id, in its current state, may keep a revived one alive or displace it.
func (r *Replica) affectsRevival(id uint64) bool {
	if len(r.overlay.revivedIDs) == 0 {
		return false
	}
	directory, _ := r.getDirectory(id) // isInRevivedTree meets the same error.
	return r.isInRevivedTree(id) || directory != nil && r.overlay.revivedKeys[namespace.GetDirectoryKey(directory)]
}

// hasPendingChildren reports whether a directory holds a pending file change or directory, or an early outcome.
func (r *Replica) hasPendingChildren(id uint64) bool {
	return r.pending.queues.hasDirectory(id) || r.overlay.byName.hasDirectory(id) || r.directoryHolds[id] > 0 || r.hasEarlyOutcomeIn(id)
}

// HoldDirectory adds delta to the holds on a directory. While it has any, it is shown as if it had a pending
// save. It requires the scope AllDirectories if the directory is removed.
func (t *Transaction) HoldDirectory(id uint64, delta int) {
	r := t.replica
	isRemoved, err := t.IsDirectoryRemoved(id)
	if isRemoved = isRemoved || err != nil; isRemoved {
		_ = t.RequireScope(AllDirectories) // The transaction is then repeated.
	}
	t.OnCommit(func() {
		if r.directoryHolds[id] += delta; r.directoryHolds[id] == 0 {
			delete(r.directoryHolds, id)
		}
		if !isRemoved {
			return
		}
		if err := r.rebuildOverlay(); err != nil {
			r.config.Logger.Error("cannot show the directory of a flushed file", "directory_id", id, "error", err)
		}
	})
}
