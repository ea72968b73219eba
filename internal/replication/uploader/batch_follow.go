package uploader

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// lostMemberPollInterval is how often the task of a batch with a lost member looks whether its race has been resolved.
const lostMemberPollInterval = 20 * time.Millisecond

// batchState is what the task of a batch knows of it.
type batchState struct {
	id uint64
	// batch is nil if none of its puts is ever made.
	batch *record.PutBatch
	// members is nil for a batch of an earlier process.
	members []*batchMember
	// handledStates holds the state of each member of batch that the task has acted on.
	handledStates []record.BatchMember_State
}

// followBatch returns once the batch of state has closed, and its names are back with their tasks. Unless isDecided,
// it first completes or cancels the batch.
func (b *batcher) followBatch(ctx context.Context, state *batchState, isDecided bool) {
	backoff := platform.Backoff{Minimum: lostMemberPollInterval, Maximum: 2 * time.Second}
	for ctx.Err() == nil {
		var err error
		if !isDecided {
			var intent *record.Intent
			intent, err = b.config.Feed.ResumeBatch(ctx, state.id)
			state.batch, isDecided = intent.GetBatch(), err == nil
		}
		isClosed := state.batch == nil
		if err == nil && !isClosed {
			isClosed, err = b.advanceBatch(ctx, state)
		}
		if err == nil && isClosed {
			b.endBatch(ctx, state)
			return
		}
		if err == nil {
			backoff.Reset()
		} else if ctx.Err() == nil {
			b.config.Logger.Debug("cannot finish a batch; retrying", "error_count", b.errorCount.Add(1), "error", err)
		}
		_ = backoff.Sleep(ctx, b.config.Runtime)
	}
}

// advanceBatch retires the members that have applied, gives the lost ones to the tasks of their names, and publishes
// which of those are stored.
func (b *batcher) advanceBatch(ctx context.Context, state *batchState) (isClosed bool, err error) {
	if state.handledStates == nil {
		state.handledStates = make([]record.BatchMember_State, len(state.batch.Members))
	}
	open := b.config.Feed.GetOpenBatch(state.id).GetMembers()
	var done, lost, waiting []int
	for index, handled := range state.handledStates {
		current := record.BatchMember_STATE_DONE
		if open != nil {
			current = open[index].State
		}
		switch {
		case current == record.BatchMember_STATE_DONE && handled != current:
			done = append(done, index)
		case current == record.BatchMember_STATE_LOST && handled != current:
			lost = append(lost, index)
		case current == record.BatchMember_STATE_LOST:
			waiting = append(waiting, index)
		}
	}
	if err := b.markLostMembers(state, lost); err != nil {
		return false, err
	}
	if err := b.finishMembers(ctx, state, done); err != nil {
		return false, err
	}
	var resolved []uint32
	err = b.config.Replica.Read(func(view *replica.View) error {
		for _, index := range waiting {
			if view.GetChange(state.batch.Members[index].ChangeId) == nil {
				resolved = append(resolved, uint32(index))
			}
		}
		return nil
	})
	if err == nil && len(resolved) > 0 {
		err = b.config.Feed.PublishResolved(ctx, state.id, resolved)
	}
	return open == nil, err
}

func (s *batchState) getMemberKey(index int) namespace.Key {
	return namespace.GetMemberKey(s.batch.Members[index])
}

// markLostMembers takes the members at indexes out of their client's order. The batch object holds their prerequisites, and the
// batch keeps their order.
func (b *batcher) markLostMembers(state *batchState, indexes []int) error {
	err := forEachByDirectory(b, indexes, state.getMemberKey, func(r *replica.Reconciliation, index int) error {
		key, lastID := state.getMemberKey(index), state.batch.Members[index].ChangeId
		if file := r.GetChange(lastID).GetFile(); file.GetBatchId() != state.id || file.HasLostBatchPut {
			return nil
		}
		changes := r.GetQueue(key)
		if r.GetChange(lastID).GetFile().IsSuperseded {
			changes = r.GetSuperseded(key)
		}
		for _, change := range changes {
			if change.Id <= lastID {
				modified := r.Modify(change)
				clear(modified.PrerequisiteIds)
				modified.GetFile().ClientId, modified.GetFile().HasLostBatchPut = 0, change.Id == lastID
			}
		}
		return nil
	})
	for index := 0; index < len(indexes) && err == nil; index++ {
		state.handledStates[indexes[index]] = record.BatchMember_STATE_LOST
	}
	return err
}

// finishMembers retires those of the members at indexes whose puts are the heads of their names, and gives the others to their tasks.
func (b *batcher) finishMembers(ctx context.Context, state *batchState, indexes []int) error {
	isStored := make([]bool, len(state.handledStates))
	err := platform.ForEach(ctx, b.config.Runtime, len(indexes), batchBuildConcurrency, func(_ context.Context, position int) error {
		index := indexes[position]
		if state.members == nil || state.handledStates[index] != record.BatchMember_STATE_OPEN {
			return nil
		}
		member := state.members[index]
		var entry *record.Entry
		err := b.config.Replica.Read(func(view *replica.View) (err error) {
			entry, err = view.GetEntry(member.Key)
			return err
		})
		if err == nil && entry.GetVersion().GetSaveId() == member.head.SaveId && entry.Version.ConflictOf == "" {
			isStored[index] = member.builder.promote(getLastVersion(member.changes).Content, namespace.LocateVersion(entry).Content) == nil
		}
		return err
	})
	if err != nil {
		return err
	}
	err = forEachByDirectory(b, indexes, state.getMemberKey, func(r *replica.Reconciliation, index int) error {
		attempted := listAttempted(r.GetQueue(state.getMemberKey(index)))
		if isStored[index] && findBatchID(attempted) == state.id {
			r.Retire(attempted...)
			b.wakeRemainder(r, state.getMemberKey(index), len(attempted))
			return nil
		}
		return leaveBatch(r, state, state.getMemberKey(index))
	})
	for index := 0; index < len(indexes) && err == nil; index++ {
		state.handledStates[indexes[index]] = record.BatchMember_STATE_DONE
	}
	return err
}

// leaveBatch makes the attempt that key has in the batch of state, if any, an ordinary one. It drops one whose put is never made, or has lost to a fence.
func leaveBatch(r *replica.Reconciliation, state *batchState, key namespace.Key) error {
	attempted := listAttempted(r.GetQueue(key))
	if findBatchID(attempted) != state.id {
		return nil
	}
	entry, err := r.GetEntry(key)
	last := r.Modify(attempted[len(attempted)-1]).GetFile()
	_, isRacing := replica.FindRace(attempted, entry)
	mayBeStored := isRacing || countThroughSave(attempted, entry.GetVersion().GetSaveId()) > 0 || state.batch != nil && !isDecided(attempted, entry)
	if last.BatchId = 0; !mayBeStored {
		last.Attempt = nil
	}
	return err
}

// endBatch calls leaveBatch for every name that may have an attempt in the batch of state, and ends its task.
func (b *batcher) endBatch(ctx context.Context, state *batchState) {
	var keys []namespace.Key
	if state.batch == nil {
		for _, member := range state.members {
			keys = append(keys, member.Key)
		}
	}
	backoff := platform.Backoff{Minimum: lostMemberPollInterval, Maximum: 2 * time.Second}
	for ctx.Err() == nil {
		err := forEachByDirectory(b, keys, func(key namespace.Key) namespace.Key { return key }, func(r *replica.Reconciliation, key namespace.Key) error {
			return leaveBatch(r, state, key)
		})
		if err != nil {
			_ = backoff.Sleep(ctx, b.config.Runtime)
		} else if keys = b.takeWaiters(state.id); len(keys) == 0 {
			return
		}
	}
}

// countLostMember returns the length of the prefix of queue whose put has lost in a batch, or 0.
func countLostMember(queue []*record.Change) int {
	return 1 + slices.IndexFunc(queue, func(change *record.Change) bool { return change.GetFile().HasLostBatchPut })
}

// planLostMember is planPut for the first count changes of queue, which have lost a put and keep their name. The new
// put has the same head, so it applies with its batch.
func (u *upload) planLostMember(r *replica.Reconciliation, queue []*record.Change, count, readyCount int, entry *record.Entry) (step, error) {
	switch {
	case readyCount < count:
		return nil, nil
	case !replica.CanBeHead(queue, count, entry):
		r.SupersedePrefix(queue, count)
		return replan, nil
	case !needsPut(queue[:count], entry):
		r.RetirePrefix(queue, count)
		return replan, nil
	}
	return u.newPutStep(r, queue[:count], entry)
}
