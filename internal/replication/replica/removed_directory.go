package replica

import (
	"fmt"
	"math"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// ListDeletedFiles returns the tombstones among the first limit names after afterName that have a stored tombstone or a
// local change, and the last of those names. That is empty once none is left.
func (v *View) ListDeletedFiles(directoryID uint64, afterName string, limit int) (nodes []Node, lastName string, err error) {
	directoryID = v.ResolveDirectoryID(directoryID)
	stored, err := v.replica.config.Index.ListTombstones(directoryID, afterName, limit)
	if err != nil {
		return nil, "", err
	}
	names := v.listLocalNames(directoryID, afterName, limit)
	for _, child := range stored {
		names = append(names, child.FoldedName)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	for _, lastName = range names[:min(len(names), limit)] {
		node, err := v.Lookup(namespace.Key{DirectoryID: directoryID, Name: lastName})
		if err != nil {
			return nil, "", err
		}
		if node.Version.GetReplaced() != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes, lastName, nil
}

// ListEarlySaveIDsBeneath is ListEarlySaveIDs for a directory and its descendants.
func (v *View) ListEarlySaveIDsBeneath(directoryID uint64) (saveIDs []uint64) {
	for _, outcome := range v.replica.early.outcomes {
		if isBeneath, err := v.HasAncestor(outcome.DirectoryId, func(id uint64) bool { return id == directoryID }); isBeneath || err != nil {
			saveIDs = append(saveIDs, outcome.Version.SaveId)
		}
	}
	slices.Sort(saveIDs)
	return saveIDs
}

// IsDirectoryRemoved reports whether a directory is removed, or shown only because of unstored changes inside.
func (v *View) IsDirectoryRemoved(id uint64) (bool, error) {
	directory, err := v.GetDirectory(id)
	return err == nil && (directory == nil || v.replica.overlay.revivedIDs[directory.Id]), err
}

// ReplaceWithConflictCopy deletes the file at key once copied, its version, is stored as a conflict copy in directoryID.
// It returns the name of the copy.
func (t *Transaction) ReplaceWithConflictCopy(key namespace.Key, directoryID uint64, copied *record.Version, actor *record.Author) (string, error) {
	original, err := t.Lookup(namespace.NewKey(directoryID, copied.Name))
	if err != nil {
		return "", err
	}
	name, changeID, err := t.stageConflictCopy(directoryID, copied, original.Version)
	if err != nil {
		return "", err
	}
	if t.copyIDs == nil {
		t.copyIDs = map[namespace.Key]uint64{}
	}
	t.copyIDs[key] = changeID
	return name, t.DeleteFile(key, actor)
}

// emitRemovedMove reports a move by another site of a directory that the view shows as removed.
func (r *Replica) emitRemovedMove(before, after *record.Directory) error {
	if before == nil || after == nil || before.LastMoveId == after.LastMoveId || after.Site == r.config.Site {
		return nil
	}
	shown, err := (&View{replica: r}).GetDirectory(after.Id)
	if shown == nil && err == nil {
		r.emit(Event{Kind: EventRemovedMove, OldDirectory: before, Directory: after})
	}
	return err
}

// collectMoverPositions maps the ID of each directory that batches move to the lowest SeenSequence of those moves.
func collectMoverPositions(batches []*record.Batch) map[uint64]uint64 {
	positions := map[uint64]uint64{}
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			for _, item := range submission.Records {
				operation := item.GetDirectoryOperation()
				if operation.GetKind() != record.DirectoryOperation_KIND_MOVE {
					continue
				}
				if lowest, exists := positions[operation.DirectoryId]; !exists || operation.SeenSequence < lowest {
					positions[operation.DirectoryId] = operation.SeenSequence
				}
			}
		}
	}
	return positions
}

// HasLeftName reports whether the feed has moved directory to its name at startTime or later, and then away from it.
func (v *View) HasLeftName(directory *record.Directory, startTime int64) (bool, error) {
	locations, err := v.replica.config.Index.ListFormerLocations(namespace.GetDirectoryKey(directory))
	return slices.ContainsFunc(locations, func(location *record.FormerLocation) bool {
		return location.DirectoryId == directory.Id && location.StartTime >= startTime
	}), err
}

// ReviveDirectory brings back the removed directory id, with its ancestors. The feed does that only for a new entry, so this
// makes a subdirectory and removes it again.
func (t *Transaction) ReviveDirectory(id uint64, user string) {
	childID := platform.NewID(t.replica.config.Runtime)
	t.stageOperation(&record.DirectoryOperation{
		Kind: record.DirectoryOperation_KIND_MAKE, DirectoryId: childID, ParentId: id, Name: fmt.Sprintf(".%016x.tmp", childID),
		Metadata: &record.Metadata{FileId: childID}, User: user, NeverMerge: true,
	}, getLastID(t.replica.pending.operations[id]))
	t.stageOperation(&record.DirectoryOperation{Kind: record.DirectoryOperation_KIND_REMOVE, DirectoryId: childID, User: user}, getLastID(t.changes))
}

// ReportAfterTree is Report for a record that is published only once the pending file changes beneath directoryID are stored.
func (t *Transaction) ReportAfterTree(report *record.Report, directoryID uint64) error {
	changeIDs, err := t.listLastChangeIDsBeneath(directoryID, math.MaxUint64, math.MaxInt)
	t.Report(report)
	t.changes[len(t.changes)-1].PrerequisiteIds = changeIDs[max(0, len(changeIDs)-maxSwapFileCount):] // The latest are stored last.
	return err
}
