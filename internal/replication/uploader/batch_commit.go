package uploader

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/putbatch"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Invariant: a batch is sent only after the journal has an attempt with its ID for each member. Until the batch has closed
// or is canceled, no task stores those changes in any other way, except after the feed has recorded that their put has lost.

const (
	// batchBuildConcurrency covers the round trips for renamed files that are not cached.
	batchBuildConcurrency = 256
	minBatchBytes         = 256 << 10
)

var errStaleCut = errors.New("a name has changed since its batch was cut")

// batchMember is the put of one name in a batch.
type batchMember struct {
	putbatch.Name
	changes []*record.Change
	entry   *record.Entry
	builder *entryBuilder
	head    *record.Version
}

// newBuilderTask returns an upload that only builds and finishes the put of change.
func (b *batcher) newBuilderTask(ctx context.Context, s *stream, change *record.Change) *upload {
	return &upload{Uploader: b.Uploader, task: &task{job: newJob(change)}, runContext: ctx, hasCopyFailed: s.hasCopyFailed}
}

// listChanges returns the queue of name through lastID, with the changes of metadata that follow.
func (n *windowName) listChanges(lastID uint64) []*record.Change {
	count, _ := findChangeIndex(n.queue, &record.Change{Id: lastID + 1})
	for count < len(n.queue) && n.queue[count].GetFile().IsMetadataOnly && len(n.queue[count].PrerequisiteIds) == 0 {
		count++
	}
	return n.queue[:count]
}

// storeCut stores cut, some steps of window, as one batch. It returns once that has ended.
func (b *batcher) storeCut(ctx context.Context, s *stream, window *changeWindow, cut []putbatch.Step) (hasAdvanced bool, err error) {
	names, skipped := putbatch.Reduce(cut, func(key namespace.Key, lastID uint64) bool {
		name := window.names[key]
		return name.queue[0].GetFile().BaseWasLive || needsPut(name.listChanges(lastID), name.entry)
	})
	if len(names) > 0 {
		state := &batchState{id: platform.NewID(b.config.Runtime)}
		for _, name := range names {
			state.members = append(state.members, &batchMember{Name: name, changes: window.names[name.Key].listChanges(name.LastID), entry: window.names[name.Key].entry})
		}
		if len(names) > bulkNameCount {
			ctx = priority.AddWork(ctx, priority.BackgroundBytes)
		}
		if err := b.commitBatch(ctx, s, state); err != nil {
			return false, err
		}
	}
	skippedIDs := map[namespace.Key]uint64{}
	for _, name := range skipped {
		skippedIDs[name.Key] = name.LastID
	}
	needsPut := func(change *record.Change) bool {
		return change.GetFile() == nil || change.Id > skippedIDs[replica.GetKey(change.GetFile())]
	}
	err = forEachByDirectory(b, skipped, func(name putbatch.Name) namespace.Key { return name.Key }, func(r *replica.Reconciliation, name putbatch.Name) error {
		changes, queue := window.names[name.Key].listChanges(name.LastID), r.GetQueue(name.Key)
		if startsWith(queue, changes) && !slices.ContainsFunc(listPendingPrerequisites(r, changes), needsPut) {
			r.RetirePrefix(queue, len(changes))
			b.wakeRemainder(r, name.Key, len(changes))
			hasAdvanced = true
		}
		return nil
	})
	return hasAdvanced || len(names) > 0, err
}

// wakeRemainder schedules the task of key if that has other changes than the first retiredCount of its queue.
func (b *batcher) wakeRemainder(r *replica.Reconciliation, key namespace.Key, retiredCount int) {
	if queue, superseded := r.GetQueue(key), r.GetSuperseded(key); len(queue) > retiredCount {
		b.scheduler.wakeNow(newJob(queue[retiredCount]))
	} else if len(superseded) > 0 {
		b.scheduler.wakeNow(newJob(superseded[0]))
	}
}

func startsWith(queue, changes []*record.Change) bool {
	return len(queue) >= len(changes) && slices.Equal(queue[:len(changes)], changes)
}

// forEachByDirectory calls update for each of items, in transactions of at most lockedChangeCount.
func forEachByDirectory[T any](b *batcher, items []T, getKey func(T) namespace.Key, update func(*replica.Reconciliation, T) error) error {
	items = slices.Clone(items)
	slices.SortStableFunc(items, func(a, b T) int { return cmp.Compare(getKey(a).DirectoryID, getKey(b).DirectoryID) })
	for len(items) > 0 {
		directoryID, count := getKey(items[0]).DirectoryID, 1
		for count < min(len(items), lockedChangeCount) && getKey(items[count]).DirectoryID == directoryID {
			count++
		}
		err := b.config.Replica.ReconcileIn(directoryID, func(r *replica.Reconciliation) (err error) {
			for index := 0; index < count && err == nil; index++ {
				err = update(r, items[index])
			}
			return err
		})
		if err != nil {
			return err
		}
		items = items[count:]
	}
	return nil
}

func getMemberKey(member *batchMember) namespace.Key { return member.Key }

func (b *batcher) commitBatch(ctx context.Context, s *stream, state *batchState) error {
	object, err := b.buildBatch(ctx, s, state)
	if err != nil {
		return err
	}
	b.mu.Lock()
	b.waiters[state.id] = map[namespace.Key]bool{}
	b.mu.Unlock()
	if err := b.recordAttempts(ctx, state); err != nil { // Nothing has been sent.
		b.endBatch(ctx, state)
		return err
	}
	b.batchCount.Add(1)
	b.putCount.Add(int64(len(state.members)))
	err = b.config.Feed.CommitBatch(ctx, state.id, object)
	s.hasCopyFailed = errors.Is(err, feed.ErrSourceMissing)
	if errors.Is(err, putbatch.ErrCanceled) { // Its object has taken longer than a resolver waits.
		s.limits.SizeBytes = max(s.limits.SizeBytes/4, minBatchBytes)
	}
	state.batch = object.Batch
	b.config.Logger.Debug("the puts of a batch are decided", "batch_id", state.id, "put_count", len(state.members), "error", err)
	b.followBatch(ctx, state, err == nil)
	b.config.Logger.Debug("a batch has ended", "batch_id", state.id)
	return err
}

// buildBatch returns the object of the members of state. It leaves a name whose content it cannot read to that name's task.
func (b *batcher) buildBatch(ctx context.Context, s *stream, state *batchState) (*record.BatchObject, error) {
	object := &record.BatchObject{Batch: &record.PutBatch{Position: b.config.Replica.Position()}, Puts: make([]*record.BatchPut, len(state.members))}
	err := forEachByDirectory(b, state.members, getMemberKey, func(r *replica.Reconciliation, member *batchMember) error {
		u := b.newBuilderTask(ctx, s, member.changes[0])
		u.batchID = state.id
		header, err := u.newHeader(r, getLastVersion(member.changes).Name, member.entry)
		if err == nil {
			header.Tombstones, member.builder = listTombstones(r.View, member.changes), &entryBuilder{upload: u, header: header}
			member.head, err = u.newHead(r, member.changes, member.entry)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, member := range state.members {
		object.Batch.Members = append(object.Batch.Members, &record.BatchMember{
			Intent: newIntent(member.changes, member.entry), SaveId: member.head.SaveId, ChangeId: member.changes[len(member.changes)-1].Id,
			Component: member.Component, HasSave: member.HasSave, AwaitedCount: member.AwaitedCount,
		})
	}
	return object, platform.ForEach(ctx, b.config.Runtime, len(state.members), batchBuildConcurrency, func(ctx context.Context, index int) error {
		member := state.members[index]
		if err := b.config.Replica.WaitForEarlyOutcomes(ctx, member.Key); err != nil {
			return err
		}
		data, err := member.builder.encodeObject(func() error { return member.builder.build(ctx, member.head, member.changes, member.entry) })
		if err != nil && ctx.Err() == nil && mayBePermanent(err) {
			b.yieldChanges(member.changes[len(member.changes)-1])
		}
		object.Puts[index] = &record.BatchPut{Object: data, CopiedContents: member.builder.copied}
		return err
	})
}

// recordAttempts journals the puts of state, unless one of their names has changed since the cut.
func (b *batcher) recordAttempts(ctx context.Context, state *batchState) error {
	err := forEachByDirectory(b, state.members, getMemberKey, func(r *replica.Reconciliation, member *batchMember) error {
		queue := r.GetQueue(member.Key)
		entry, err := r.GetEntry(member.Key)
		if err != nil {
			return err
		}
		if !startsWith(queue, member.changes) || entry.GetGeneration() != member.entry.GetGeneration() || !b.canJoinBatch(r.View, queue, entry) {
			return errStaleCut
		}
		last := r.Modify(member.changes[len(member.changes)-1]).GetFile()
		last.Attempt, last.BatchId = newIntent(member.changes, entry), state.id
		return nil
	})
	if err != nil {
		return err
	}
	return b.config.Replica.SyncInBackground(ctx)
}
