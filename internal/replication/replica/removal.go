package replica

import (
	"bytes"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// The removal of a directory waits for the changes of its files, whose history may take long to upload.
//
// Invariant: meanwhile it hides no stored file, and an equal directory that is made at its name can take its place.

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

// getAwaitedRemoval returns the pending removal of existing, which may be nil, if makeChange waits for it.
func (v *View) getAwaitedRemoval(makeChange *record.Change, existing *record.Directory) *record.Change {
	if removal := v.replica.pending.getPendingRemoval(existing.GetId()); removal != nil && slices.Contains(makeChange.PrerequisiteIds, removal.Id) {
		return removal
	}
	return nil
}

// AwaitsOnlyRemoval reports whether change makes a directory, and waits for nothing but an unpublished removal.
func (v *View) AwaitsOnlyRemoval(change *record.Change) bool {
	isOtherPrerequisite := func(id uint64) bool {
		prerequisite := v.GetChange(id)
		isRemoval := prerequisite.GetDirectoryOperation().GetKind() == record.DirectoryOperation_KIND_REMOVE
		return prerequisite != nil && (!isRemoval || !v.awaitsFileChange(prerequisite, map[uint64]bool{}))
	}
	operation := change.GetDirectoryOperation()
	return operation.GetKind() == record.DirectoryOperation_KIND_MAKE && !operation.NeverMerge && !slices.ContainsFunc(change.PrerequisiteIds, isOtherPrerequisite)
}

// CanPrecedeRemoval reports whether such a make would find its name free in the feed, or merge with the directory that
// is being removed without a visible difference. CompleteMake gives that the new spelling.
func (r *Reconciliation) CanPrecedeRemoval(change *record.Change) (bool, error) {
	operation := change.GetDirectoryOperation()
	existing, err := r.replica.config.Index.GetSubdirectory(namespace.NewKey(operation.ParentId, operation.Name))
	if err != nil {
		return false, err
	}
	for _, id := range change.PrerequisiteIds { // An earlier operation could still bring the old directory to the name.
		if len(r.replica.pending.operations[r.GetChange(id).GetDirectoryOperation().GetDirectoryId()]) > 1 {
			return false, nil
		}
	}
	if existing == nil {
		return true, nil
	}
	made, old := operation.Metadata, existing.Metadata
	isEqual := !namespace.AreDistinctNames(operation.Name, existing.Name) && bytes.Equal(made.GetSecurityDescriptor(), old.GetSecurityDescriptor()) &&
		made.GetAttributes() == old.GetAttributes() &&
		bytes.Equal(made.GetExtendedAttributes(), old.GetExtendedAttributes()) && len(existing.Streams) == 0
	removal := r.getAwaitedRemoval(change, existing)
	return isEqual && removal != nil && r.canMerge(operation.DirectoryId, existing.Id, removal), nil
}

// ReleaseRemoval lets change, if it removes a directory, be stored before those of its deleted files that other sites have
// never seen and that isSlow accepts. These then only add history, in one put each.
func (r *Reconciliation) ReleaseRemoval(change *record.Change, isSlow func(queue []*record.Change) bool) error {
	const maxQueueCount = 1024
	var releasedIDs []uint64
	for _, id := range change.PrerequisiteIds {
		file := r.GetChange(id).GetFile()
		if file == nil || file.IsSuperseded || !file.Version.IsTombstone || len(releasedIDs) == maxQueueCount {
			continue
		}
		queue := r.GetQueue(GetKey(file))
		entry, err := r.GetEntry(GetKey(file))
		if err != nil {
			return err
		}
		if getLastID(queue) != id || namespace.IsLive(entry.GetVersion()) || isNewHead(entry, queue) || !r.isIndependent(queue) || !isSlow(queue) {
			continue
		}
		for _, member := range queue {
			modified := r.Modify(member).GetFile()
			modified.ClientId, modified.IsBehindRemoval = 0, member.Id == id
		}
		releasedIDs = append(releasedIDs, id)
	}
	if len(releasedIDs) > 0 {
		modified := r.Modify(change)
		modified.PrerequisiteIds = slices.DeleteFunc(modified.PrerequisiteIds, func(id uint64) bool { return slices.Contains(releasedIDs, id) })
	}
	return nil
}

// isIndependent reports whether queue has no attempt, no conflict copy and no pending prerequisite.
func (v *View) isIndependent(queue []*record.Change) bool {
	return !slices.ContainsFunc(queue, func(change *record.Change) bool {
		isPending := func(id uint64) bool { return v.GetChange(id) != nil }
		return change.GetFile().Attempt != nil || change.GetFile().IsConflictCopy || slices.ContainsFunc(change.PrerequisiteIds, isPending)
	})
}

// IsBehindRemoval reports whether queue may only be stored whole, because a live file would bring its directory back.
func IsBehindRemoval(queue []*record.Change) bool {
	return len(queue) > 0 && queue[len(queue)-1].GetFile().IsBehindRemoval
}

// isDirectoryRemoval reports whether changeID is a pending removal of a directory.
func (v *View) isDirectoryRemoval(changeID uint64) bool {
	return v.GetChange(changeID).GetDirectoryOperation().GetKind() == record.DirectoryOperation_KIND_REMOVE
}

// reportDisplacedMake reports created if it has got a conflict name, because the removal at its name was void or is still pending.
func (r *Reconciliation) reportDisplacedMake(change *record.Change, created *record.Directory) {
	operation := change.GetDirectoryOperation()
	keepsName := !slices.ContainsFunc(r.replica.pending.operations[created.Id], func(later *record.Change) bool {
		kind := later.GetDirectoryOperation().Kind
		return kind == record.DirectoryOperation_KIND_MOVE || kind == record.DirectoryOperation_KIND_REMOVE
	})
	followsRemoval := change.FollowsRemoval && keepsName || slices.ContainsFunc(change.PrerequisiteIds, r.isDirectoryRemoval)
	if created.LastMoveId == 0 && created.Name != operation.Name && followsRemoval {
		r.Report(&record.Report{
			Id: created.Id, Kind: record.Report_KIND_VOID_MOVE, User: operation.User, DirectoryId: created.ParentId, Name: created.Name,
			Detail: fmt.Sprintf("directory was made as %q, while another site changed the deleted directory of that name", operation.Name),
		})
	}
}
