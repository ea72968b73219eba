package replica

import (
	"errors"
	"io/fs"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// The index keeps neither the feed sequence of a directory operation nor the position that a save's gateway had reached. This file keeps the
// recent ones in memory, to tell a save that has raced a directory's move from one that has followed it.

const sequenceSizeBytes = 64

type recentSequences struct {
	// seenBySaveID holds Version.seen_sequence, moveByOperationID the sequence of the first batch with each move, and
	// removalByDirectoryID that of the last batch with this site's removal of each directory.
	seenBySaveID, moveByOperationID, removalByDirectoryID kv.Cache[uint64, uint64]
	// otherRemovals is removalByDirectoryID for each other site, and with an empty site for the last of them.
	otherRemovals kv.Cache[siteRemoval, uint64]
}

type siteRemoval struct {
	directoryID uint64
	site        string
}

func newRecentSequences() *recentSequences {
	s := &recentSequences{}
	s.seenBySaveID.MaxBytes, s.moveByOperationID.MaxBytes, s.removalByDirectoryID.MaxBytes = 1<<20, 1<<20, 1<<20
	s.otherRemovals.MaxBytes = 1 << 20
	return s
}

func (s *recentSequences) addBatches(batches []*record.Batch, ownSite string) {
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			for _, item := range submission.Records {
				if version := item.GetOutcome().GetVersion(); version.GetSeenSequence() != 0 {
					s.seenBySaveID.Set(version.SaveId, version.SeenSequence, sequenceSizeBytes)
				}
				if operation := item.GetDirectoryOperation(); operation.GetKind() == record.DirectoryOperation_KIND_REMOVE && submission.Site != ownSite {
					s.otherRemovals.Set(siteRemoval{operation.DirectoryId, submission.Site}, batch.Sequence, sequenceSizeBytes)
					s.otherRemovals.Set(siteRemoval{directoryID: operation.DirectoryId}, batch.Sequence, sequenceSizeBytes)
				} else if operation.GetKind() == record.DirectoryOperation_KIND_REMOVE {
					s.removalByDirectoryID.Set(operation.DirectoryId, batch.Sequence, sequenceSizeBytes)
				} else if operation.GetKind() == record.DirectoryOperation_KIND_MOVE {
					if _, isRepeated := s.moveByOperationID.Get(operation.OperationId); !isRepeated {
						s.moveByOperationID.Set(operation.OperationId, batch.Sequence, sequenceSizeBytes)
					}
				}
			}
		}
	}
}

// FindMoveSequence returns the feed sequence of the last move of directory, if this process has applied that.
func (v *View) FindMoveSequence(directory *record.Directory) (sequence uint64, isKnown bool) {
	return v.replica.sequences.moveByOperationID.Get(directory.GetLastMoveId())
}

// IsSavedAfterMove reports whether the site of the save with saveID is known to have shown the last move of directory by then.
func (v *View) IsSavedAfterMove(saveID uint64, directory *record.Directory) bool {
	r := v.replica
	moveSequence, isKnown := v.FindMoveSequence(directory)
	if !isKnown {
		if stored, _ := r.config.Index.GetDirectory(directory.Id); stored.GetLastMoveId() != directory.LastMoveId {
			return false
		}
		moveSequence = r.loadedPosition
	}
	seenSequence, _ := r.sequences.seenBySaveID.Get(saveID)
	for _, outcome := range r.early.outcomes {
		if outcome.Version.SaveId == saveID {
			seenSequence = outcome.Version.SeenSequence
		}
	}
	return seenSequence != 0 && seenSequence >= moveSequence
}

// WasRemovedAt reports whether the feed is known to have had this site's removal of directoryID at position.
func (v *View) WasRemovedAt(directoryID, position uint64) bool {
	sequence, isKnown := v.replica.sequences.removalByDirectoryID.Get(directoryID)
	if !isKnown {
		sequence = v.replica.loadedPosition
	}
	return !v.HasPendingRemoval(directoryID) && position != 0 && sequence <= position
}

// HasPendingRemoval reports whether the last pending operation on directoryID removes it.
func (v *View) HasPendingRemoval(directoryID uint64) bool {
	return v.replica.pending.getPendingRemoval(directoryID) != nil
}

// IsRemovedByMover reports whether the site that has moved the directory movedID at position, which is 0 if unknown, is known to have
// removed directoryID since.
func (v *View) IsRemovedByMover(directoryID, movedID, position uint64) bool {
	moved, _ := v.replica.config.Index.GetDirectory(movedID) // After an error, the result is unknown.
	sequence, _ := v.replica.sequences.otherRemovals.Get(siteRemoval{directoryID, moved.GetSite()})
	return moved.GetIsRemovedByMover() || position != 0 && sequence > position
}

// WasRemovedByOtherSiteAt reports whether the feed is known to have had another site's last removal of directoryID at position.
func (v *View) WasRemovedByOtherSiteAt(directoryID, position uint64) bool {
	sequence, isKnown := v.replica.sequences.otherRemovals.Get(siteRemoval{directoryID: directoryID})
	return isKnown && sequence <= position
}

// FindMoverPosition returns the feed position that the gateway which made the move of directoryID after previousMoveID had reached,
// or 0 if the index lacks it.
func (v *View) FindMoverPosition(directoryID, previousMoveID uint64) (uint64, error) {
	stored, err := v.replica.config.Index.GetDirectory(directoryID)
	if stored.GetPreviousMoveId() != previousMoveID {
		return 0, err
	}
	return stored.GetMoveSeenSequence(), err
}

// HasPendingOperation reports whether directoryID has an operation that the feed may lack.
func (v *View) HasPendingOperation(directoryID uint64) bool {
	return len(v.replica.pending.operations[directoryID]) > 0
}

// FindRemovedMoveReport returns the report that the removal of directoryID has raced its last move, if that move is this site's and
// no gateway has undone the removal. Otherwise it returns nil.
func (v *View) FindRemovedMoveReport(directoryID uint64) (*record.Report, error) {
	index := v.replica.config.Index
	stored, err := index.GetDirectory(directoryID)
	if stored.GetLastMoveId() == 0 || stored.Site != v.replica.config.Site || stored.IsRemovedByMover {
		return nil, err
	}
	report, err := index.GetReport(stored.LastMoveId)
	if report.GetDetail() != namespace.RemovedMoveDetail {
		return nil, err
	}
	return report, err
}

// ListRemovedDirectories returns the directories that the feed has removed from parentID.
func (v *View) ListRemovedDirectories(parentID uint64) ([]*record.Directory, error) {
	return v.replica.config.Index.ListRemovedDirectories(parentID)
}

// IsInTreeMovedBefore reports whether this site has moved directoryID or an ancestor before it had the feed at sequence.
func (v *View) IsInTreeMovedBefore(directoryID, sequence uint64) (bool, error) {
	isEarlierMove := func(change *record.Change) bool {
		operation := change.GetDirectoryOperation()
		return operation.Kind == record.DirectoryOperation_KIND_MOVE && operation.SeenSequence < sequence
	}
	ancestors, err := v.replica.listAncestors(directoryID)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return slices.ContainsFunc(ancestors, func(directory *record.Directory) bool {
		stored, _ := v.replica.config.Index.GetDirectory(directory.Id) // listAncestors meets the same error.
		isStoredMove := stored.GetLastMoveId() != 0 && stored.Site == v.replica.config.Site && stored.MoveSeenSequence < sequence
		return isStoredMove || slices.ContainsFunc(v.replica.pending.operations[directory.Id], isEarlierMove)
	}), err
}
