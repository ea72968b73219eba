package uploader

import (
	"context"
	"math"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// One client's changes in one directory appear at other sites in the order of their acknowledgement, or
// together. A put does not wait for the outcomes of the puts before it, which would cost a round trip
// per file. It waits until they have been attempted, and names them in Version.predecessors, so that
// namespace.Apply defers its outcome. journal/directory-order.md has the alternatives.

// maxRehashedBytes bounds the content that is hashed again between an attempt and its put.
const maxRehashedBytes = 64 << 20

// predecessor is the change that has to appear directly before another, at a different name.
type predecessor struct {
	// change is nil if there is none.
	change *record.Change
	// attempt is the put that stores change, or nil if there is none yet.
	attempt *record.Intent
	// mustBeStored is set if an attempt is not enough, because change is contested. attempt is then nil.
	mustBeStored bool
}

func (p predecessor) isBlocking() bool { return p.change != nil && p.attempt == nil }

func (u *upload) findPredecessor(r *replica.Reconciliation, change *record.Change) (predecessor, error) {
	ownQueue := r.GetQueue(replica.GetKey(change.GetFile()))
	if contested := u.findAwaitedContestedSave(r, ownQueue, change, change.Id); contested != nil {
		return predecessor{change: contested, mustBeStored: true}, nil
	}
	return u.findUncontestedPredecessor(r, change)
}

func (u *upload) findUncontestedPredecessor(r *replica.Reconciliation, change *record.Change) (result predecessor, err error) {
	ownKey := replica.GetKey(change.GetFile())
	if completesContestedSave(r.GetQueue(ownKey), change) {
		return predecessor{}, nil
	}
	r.VisitPredecessors(change, func(earlier *record.Change) bool {
		key := replica.GetKey(earlier.GetFile())
		if key == ownKey {
			return false
		}
		var entry *record.Entry
		if entry, err = r.GetEntry(key); err != nil {
			return false
		}
		queue := r.GetQueue(key)
		attempted := listAttempted(queue)
		isOvertaken := awaitsSuperseded(r, earlier) || u.hasFailed(r, earlier)
		isUnordered := slices.Contains(attempted, earlier) && storesOnlyHistory(attempted, entry)
		if isOvertaken || isUnordered || attempted == nil && isRemovedTransient(earlier, queue, entry) {
			return true
		}
		result.change = earlier
		if slices.Contains(attempted, earlier) {
			result.attempt = getCurrentAttempt(attempted, entry)
		}
		return false
	})
	return result, err
}

// isRemovedTransient reports whether change, a member of queue, belongs to a transient name that is absent in
// entry and has been removed again. Other sites need not see it.
func isRemovedTransient(change *record.Change, queue []*record.Change, entry *record.Entry) bool {
	index, _ := findChangeIndex(queue, change)
	return !namespace.IsLive(entry.GetVersion()) && isTransient(getVersion(change).Name) && slices.ContainsFunc(queue[index:], isTombstone)
}

// listPredecessors returns the attempted puts that directly precede changes.
func (u *upload) listPredecessors(r *replica.Reconciliation, changes []*record.Change) (puts []*record.PutReference, err error) {
	var attempts []*record.Intent
	for _, change := range changes {
		earlier, err := u.findUncontestedPredecessor(r, change)
		if err != nil {
			return nil, err
		}
		for _, attempt := range append(listDeferredContestedPuts(r, changes, change), earlier.attempt) {
			if attempt != nil && !slices.Contains(attempts, attempt) {
				attempts = append(attempts, attempt)
				puts = append(puts, &record.PutReference{Name: attempt.Name, BaseGeneration: attempt.BaseGeneration})
			}
		}
	}
	return puts, nil
}

// countInOrder returns the length of the longest prefix of queue whose predecessors have been attempted,
// and the predecessor that blocks the next change. It looks no further than one put can reach.
func (u *upload) countInOrder(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) (int, *record.Change, error) {
	for index, change := range queue[:min(countFitting(queue)+1, len(queue))] {
		if earlier, err := u.findPredecessor(r, change); err != nil || earlier.isBlocking() {
			return index, earlier.change, err
		}
		if save := u.findInterleavedSave(r, queue[:index+1], entry); save != nil {
			return index, save, nil
		}
	}
	return len(queue), nil, nil
}

// awaitPredecessor makes the task run again when the name of blocker, the predecessor of changes, changes.
func (u *upload) awaitPredecessor(r *replica.Reconciliation, changes []*record.Change, blocker *record.Change) {
	last := getLastVersion(changes)
	hasSave := slices.ContainsFunc(changes, isSave) && !isTransient(last.Name)
	endsHold := hasSave || u.scheduler.hasSuccessors(u.task.key)
	if !isTombstone(blocker) && namespace.IsTemporary(getVersion(blocker).Name) {
		// Deleting the original or renaming it to a backup is how the temporary file's own save goes on.
		endsHold = hasSave && last.RenamedFrom == ""
	}
	u.scheduler.wakeAfterName(successor{newJob(changes[len(changes)-1]), blocker.Id, endsHold, nameSet(nil).isBulk(r, blocker)}, blocker)
}

// newPrefetchStep returns the step that transfers the content of the next save in queue while its put
// waits for a predecessor, or nil if there is nothing to transfer.
func (u *upload) newPrefetchStep(queue []*record.Change, entry *record.Entry) step {
	index := slices.IndexFunc(queue, isSave)
	if index < 0 || u.isContentReady(queue[index]) || isTransient(getVersion(queue[index]).Name) || u.scheduler.isPrepared(queue[index]) {
		return nil
	}
	return func(ctx context.Context) error {
		return u.checkPrepared(ctx, getVersion(queue[index]), u.prefetchContent(ctx, queue[index], entry))
	}
}

// prefetchContent transfers the content of change, whose name has the head entry.
func (u *upload) prefetchContent(ctx context.Context, change *record.Change, entry *record.Entry) error {
	deltaBase := namespace.GetLastLive(namespace.LocateVersion(entry)).GetContent()
	_, _, _, err := u.config.Cache.PrepareUntilSent(ctx, getVersion(change).Content, deltaBase, nil)
	if err == nil {
		u.scheduler.markPrepared(change)
	}
	return err
}

// isContentReady reports whether an entry object can hold the content of change without a long transfer first.
func (u *upload) isContentReady(change *record.Change) bool {
	return u.isContentTransferred(change, maxRehashedBytes)
}

// isGroupContentReady is isContentReady for a member of a group. Its first put embeds the others, so no gateway waits
// while they are hashed.
func (u *upload) isGroupContentReady(change *record.Change) bool {
	return u.isContentTransferred(change, math.MaxInt64)
}

// isContentTransferred accepts content that has been transferred ahead of its put only up to maxPreparedBytes.
func (u *upload) isContentTransferred(change *record.Change, maxPreparedBytes int64) bool {
	content := getVersion(change).Content
	if content.GetSize() == 0 || content.Location.GetIsAdopted() {
		return true
	}
	isSmallAndLocal := content.Size <= smallFileBytes && content.LocalId != 0 && u.config.Cache.IsCached(content)
	if isSmallAndLocal || u.shouldCopy(content) {
		return true
	}
	return content.Size <= maxPreparedBytes && u.scheduler.isPrepared(change)
}

func (u *upload) areContentsReady(changes []*record.Change) bool {
	return !slices.ContainsFunc(changes, func(change *record.Change) bool { return !u.isContentReady(change) })
}
