package replica

import (
	"context"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/record"
)

// Position returns the last applied feed sequence.
func (r *Replica) Position() uint64 { return r.config.Index.Position() }

// BatchHash returns the hash of the last applied batch.
func (r *Replica) BatchHash() []byte { return r.config.Index.BatchHash() }

// LastApplied returns the number of the last applied submission of writerID.
func (r *Replica) LastApplied(writerID uint64) uint64 { return r.config.Index.LastApplied(writerID) }

// ApplyBatches makes batches durable in the index, then visible.
func (r *Replica) ApplyBatches(ctx context.Context, batches []*record.Batch, lastHash []byte) error {
	err := r.eventsTaken.WaitUntil(ctx, func() bool { return r.queuedEventCount.Load() <= maxQueuedEventCount })
	if err != nil {
		return err
	}
	update, err := r.config.Index.Prepare(batches, lastHash)
	if err != nil {
		return err
	}
	r.sequences.addBatches(batches, r.config.Site)
	r.lockAllAfterSaveGaps(ctx, update)
	defer r.unlockAll()
	r.moverPositions = collectMoverPositions(batches)
	defer func() { r.moverPositions = nil }()
	return r.publishUpdate(update)
}

// LoadSnapshot replaces the index by the bucket's latest snapshot and keeps the pending changes.
func (r *Replica) LoadSnapshot(ctx context.Context) error {
	update, err := r.config.Index.PrepareSnapshot(ctx)
	if err != nil {
		return err
	}
	r.lockAll()
	defer r.unlockAll()
	previousPosition := r.Position()
	update.Publish()
	r.loadedPosition = r.Position()
	if err := r.refreshEarlyOutcomes(); err != nil {
		return err
	}
	r.emit(Event{Kind: EventRescan})
	r.pending.queues.visitAll(func(item keyed[[]*record.Change]) bool {
		if entry, err := r.config.Index.GetEntry(item.key); err != nil || entry.GetVersion().GetSaveId() != item.value[0].GetFile().BaseSaveId {
			r.notifyHeadChanged(item.key)
		}
		return true
	})
	for _, change := range r.pending.listOperations() {
		r.notifyRemoval(change.GetDirectoryOperation().DirectoryId)
	}
	if err := r.rebuildOverlay(); err != nil {
		return err
	}
	r.collisions.isComplete.Store(false)
	return r.emitLoggedMoves(previousPosition)
}

func (r *Replica) publishUpdate(update *index.Update) error {
	early := r.early
	pendingKeys := early.ListKeys()
	for _, effect := range update.Entries {
		if r.pending.queues.get(effect.Key) != nil {
			pendingKeys = append(pendingKeys, effect.Key)
		}
	}
	var directoryIDs []uint64
	isListed := map[uint64]bool{}
	needsRebuild := false
	for _, effect := range update.Directories {
		id := max(effect.Old.GetId(), effect.New.GetId())
		if !isListed[id] {
			isListed[id] = true
			directoryIDs = append(directoryIDs, id)
		}
		needsRebuild = needsRebuild || r.invalidatesOverlay(effect) || r.affectsRevival(id)
	}
	capture, err := r.captureView(pendingKeys, directoryIDs)
	if err != nil {
		return err
	}
	update.Publish()
	if err := r.refreshEarlyOutcomes(); err != nil {
		return err
	}
	needsRebuild = needsRebuild || len(r.early.outcomes) < len(early.outcomes) && len(r.overlay.revivedIDs) > 0
	for _, id := range directoryIDs {
		hasVoidMove, err := r.refreshDirectory(id)
		if err != nil {
			return err
		}
		needsRebuild = needsRebuild || hasVoidMove || r.affectsRevival(id)
	}
	if needsRebuild {
		eventCount := len(r.events)
		if err := r.rebuildOverlay(); err != nil {
			return err
		}
		// The capture reports the net change of the directories in this update.
		r.events = append(r.events[:eventCount], slices.DeleteFunc(r.events[eventCount:], func(event Event) bool {
			return isListed[max(event.OldDirectory.GetId(), event.Directory.GetId())]
		})...)
	}
	eventCount := len(r.events)
	if err := r.emitDifferences(capture); err != nil {
		return err
	}
	r.addUndeliveredMoves(r.events[eventCount:])
	for _, effect := range update.Directories {
		if err := r.emitRemovedMove(effect.Old, effect.New); err != nil {
			return err
		}
		if effect.New != nil && !effect.New.IsRemoved {
			r.notifyRemoval(effect.New.ParentId)
			if key := namespace.GetDirectoryKey(effect.New); r.pending.queues.get(key) != nil {
				r.collisions.addKey(key)
			}
		}
	}
	for _, effect := range update.Entries {
		if namespace.IsLive(effect.NewVersion) {
			r.notifyRemoval(effect.Key.DirectoryID)
			if r.overlay.byName.get(effect.Key) != nil {
				r.collisions.addKey(effect.Key)
			}
		}
		if r.pending.queues.get(effect.Key) != nil {
			r.notifyHeadChanged(effect.Key)
		} else if early.Entries[effect.Key] == nil {
			r.emitFileChange(effect.Key, effect.OldVersion, effect.NewVersion)
		}
	}
	return r.emitNewlyPreviewed(early.Preview)
}

// invalidatesOverlay reports whether effect can change the overlay of other directories: a remote
// move can make a pending move a cycle, and a removal can hide pending changes.
func (r *Replica) invalidatesOverlay(effect index.DirectoryEffect) bool {
	if effect.New == nil || effect.New.IsRemoved {
		return r.hasPendingChildren(max(effect.Old.GetId(), effect.New.GetId()))
	}
	if effect.Old == nil || effect.Old.ParentId == effect.New.ParentId || len(r.pending.operations) == 0 {
		return false
	}
	return !slices.ContainsFunc(r.pending.operations[effect.New.Id], func(change *record.Change) bool {
		return change.GetDirectoryOperation().OperationId == effect.New.LastMoveId
	})
}

func (r *Replica) notifyHeadChanged(key namespace.Key) {
	if r.observer != nil {
		entry, err := r.config.Index.GetEntry(key) // The plan of the name meets the same error.
		r.observer.OnHeadChanged(key, err != nil || isNewHead(entry, r.pending.queues.get(key)))
	}
}
