package replica

import (
	"slices"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// The removal of a directory waits for the changes of its files, whose history may take long to upload.
//
// Invariant: meanwhile it hides no stored file, and delays no directory that is made at its name.

// getPendingRemoval returns the last operation on a directory if that removes it, or nil.
func (p *pendingChanges) getPendingRemoval(directoryID uint64) *record.Change {
	last, _ := p.get(getLastID(p.operations[directoryID]))
	if last.GetDirectoryOperation().GetKind() != record.DirectoryOperation_KIND_REMOVE {
		return nil
	}
	return last.Change
}

// notifyRemoval has the pending removal of a directory, if any, planned again.
func (r *Replica) notifyRemoval(directoryID uint64) {
	if len(r.pending.operations[directoryID]) == 0 || r.observer == nil {
		return
	}
	if removal := r.pending.getPendingRemoval(directoryID); removal != nil {
		r.observer.OnChangeAdded(removal)
	}
}

// RetireVoidRemoval retires change, and the removals of its directory's parents, if it removes a directory in which
// another site has stored something since.
func (r *Reconciliation) RetireVoidRemoval(change *record.Change) error {
	id := change.GetDirectoryOperation().GetDirectoryId()
	if r.replica.pending.getPendingRemoval(id) != change {
		return nil
	}
	children, err := r.List(id, "", 1)
	if err != nil || len(children) == 0 {
		return err
	}
	ancestors, err := r.replica.listAncestors(id)
	for _, directory := range ancestors {
		if removal := r.replica.pending.getPendingRemoval(directory.Id); removal != nil {
			r.Retire(removal)
		}
	}
	return err
}

// awaitsFileChange reports whether a directory operation waits for a change of a file, and so has not been published.
func (v *View) awaitsFileChange(operation *record.Change, visitedIDs map[uint64]bool) bool {
	return slices.ContainsFunc(operation.PrerequisiteIds, func(id uint64) bool {
		prerequisite := v.GetChange(id)
		if prerequisite == nil || visitedIDs[id] {
			return false
		}
		visitedIDs[id] = true
		return prerequisite.GetFile() != nil || v.awaitsFileChange(prerequisite, visitedIDs)
	})
}

// cancelRemoval turns the unpublished removal of the directory at key into a change to metadata, and returns the
// directory. It returns nil if there is no such removal.
func (t *Transaction) cancelRemoval(key namespace.Key, metadata *record.Metadata, user string) *record.Directory {
	pending := t.replica.pending
	id := t.GetChange(pending.lastOperationIDs.get(key)).GetDirectoryOperation().GetDirectoryId()
	removal, directory := pending.getPendingRemoval(id), t.replica.overlay.byID[id]
	isAtKey := removal != nil && directory.GetIsRemoved() && namespace.GetDirectoryKey(directory) == key
	if !isAtKey || len(t.GetQueue(key)) > 0 || !t.awaitsFileChange(removal, map[uint64]bool{}) {
		return nil
	}
	operations := pending.operations[id]
	replacement := t.Modify(removal)
	replacement.PrerequisiteIds = []uint64{getLastID(operations[:len(operations)-1])}
	replacement.Kind = &record.Change_DirectoryOperation{DirectoryOperation: t.stampOperation(t.newMetadataOperation(directory, metadata, nil, user))}
	return directory
}
