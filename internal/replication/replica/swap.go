package replica

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/storage/record"
)

// An application saves a package by a swap: it renames the directory aside, renames a new one to its name, and deletes the old one.
//
// Invariant: while the first rename is pending, it waits for the files of the new directory, and the deletes wait for it. So other
// sites show the whole old package or the whole new one.

// maxSwapFileCount bounds the files that a swap waits for. A larger directory is no package.
const maxSwapFileCount = 4096

// IsMoveAside reports whether change renames a stored directory as a swap would. The backup of a package can have any name.
func (v *View) IsMoveAside(change *record.Change) bool {
	operation := change.GetDirectoryOperation()
	if operation.GetKind() != record.DirectoryOperation_KIND_MOVE {
		return false
	}
	// The publication of the move meets the same errors.
	stored, _ := v.replica.config.Index.GetDirectory(operation.DirectoryId)
	parent, _ := v.replica.getDirectory(operation.ParentId)
	if stored == nil || stored.LastMoveId != operation.PreviousMoveId {
		return false
	}
	source, target := namespace.GetDirectoryKey(stored), namespace.NewKey(operation.ParentId, operation.Name)
	isInTemporaryDirectory := parent != nil && namespace.IsTemporaryDirectory("", parent.Name)
	mayBeBackup := savestep.IsDerivedName(target, source) || namespace.IsPackageName(source.Name) && target.DirectoryID == source.DirectoryID
	return isInTemporaryDirectory || namespace.IsTemporaryDirectory(parent.GetName(), operation.Name) || source != target && mayBeBackup
}

// delaySwap runs before the directory with id is moved to key. If a pending move frees that name, that waits for the directory's files.
func (t *Transaction) delaySwap(id uint64, key namespace.Key) error {
	pending := t.replica.pending
	aside := t.GetChange(pending.lastOperationIDs.get(key))
	if !t.IsMoveAside(aside) || aside.GetDirectoryOperation().DirectoryId == id {
		return nil
	}
	fileIDs, err := t.listLastChangeIDsBeneath(id, aside.Id, maxSwapFileCount) // A change waits only for earlier ones.
	if err != nil {
		return err
	}
	if len(fileIDs) > 0 && len(fileIDs) <= maxSwapFileCount {
		modified := t.Modify(aside)
		modified.PrerequisiteIds = append(modified.PrerequisiteIds, fileIDs...)
	}
	return nil
}

// listLastChangeIDsBeneath returns, sorted, the last change of each queue beneath rootID whose ID is below endID. It leaves each
// directory once it has more than maxCount.
func (t *Transaction) listLastChangeIDsBeneath(rootID, endID uint64, maxCount int) (changeIDs []uint64, err error) {
	pending := t.replica.pending
	for directoryID, exists := pending.findOccupiedDirectory(0); exists; directoryID, exists = pending.findOccupiedDirectory(directoryID + 1) {
		isBeneath, err := t.HasAncestor(directoryID, func(ancestorID uint64) bool { return ancestorID == rootID })
		if err != nil {
			return nil, err
		}
		pending.queues.visitDirectory(directoryID, "", func(_ namespace.Key, queue []*record.Change) bool {
			if lastID := getLastID(queue); isBeneath && lastID < endID {
				changeIDs = append(changeIDs, lastID)
			}
			return isBeneath && len(changeIDs) <= maxCount
		})
	}
	slices.Sort(changeIDs)
	return changeIDs, nil
}

// listMovesAside returns the pending changes that move directoryID or an ancestor aside.
func (t *Transaction) listMovesAside(directoryID uint64) (changeIDs []uint64, err error) {
	operations := t.replica.pending.operations
	if len(operations) == 0 {
		return nil, nil
	}
	_, err = t.HasAncestor(t.ResolveDirectoryID(directoryID), func(id uint64) bool {
		if index := slices.IndexFunc(operations[id], t.IsMoveAside); index >= 0 {
			changeIDs = append(changeIDs, operations[id][index].Id)
		}
		return false
	})
	return changeIDs, err
}
