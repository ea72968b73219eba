package journal

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/platform"
)

const (
	// The journal is busy after busyRequestCount calls of Sync within busyInterval. Another call then
	// probably comes within maxBackgroundDelay.
	busyRequestCount   = 32
	busyInterval       = 200 * time.Millisecond
	maxBackgroundDelay = 5 * time.Millisecond
	// On a slow disk, a background request leaves this fraction of a sync's duration for a client's next step.
	slowDelayDivisor = 16
	// maxSyncDuration bounds the effect of one stall, or of a step of the clock.
	maxSyncDuration = time.Second
)

// ReplicatedFile is a platform.File whose Sync also waits for another machine. The journal starts its next
// fdatasync during that wait.
type ReplicatedFile interface {
	// SyncLocally, followed by waitForReplica unless that is nil, is Sync.
	SyncLocally() (waitForReplica func() error, err error)
}

// syncRound is one fdatasync of the segments, what makes their mirror durable, and their waiters.
type syncRound struct {
	// isRequested is false while the only waiters are those of SyncInBackground.
	isRequested bool
	// coveredNumber is the last frame that the round makes durable, or 0 until the round starts.
	coveredNumber uint64
	// statedNumber is Journal.statedNumber at its start.
	statedNumber uint64
	// isPipelined says that another task finishes the round, once the replica has confirmed it.
	isPipelined bool
	// synced is set for a pipelined round once the replica has confirmed it and the earlier ones, or has failed.
	synced platform.Event
	done   platform.Event
	err    error
}

// Sync makes every earlier Append and Retire durable. Concurrent calls share one fdatasync. After a
// failed fdatasync the state of the disk is unknown, so every later Append and Sync fails.
func (j *Journal) Sync(ctx context.Context) error { return j.syncFrames(ctx, false) }

// SyncInBackground is Sync, except that on a busy journal it waits up to maxBackgroundDelay for the
// fdatasync of another caller, who would otherwise wait for one that this call started. On a slow disk it always waits.
func (j *Journal) SyncInBackground(ctx context.Context) error { return j.syncFrames(ctx, true) }

func (j *Journal) syncFrames(ctx context.Context, isBackground bool) error {
	j.mu.Lock()
	round, err := j.selectRound()
	isDeferred := round != nil && j.recordRequest(isBackground) && !round.isRequested
	running, delay := j.runningSync, max(maxBackgroundDelay, j.syncDuration/slowDelayDivisor)
	j.mu.Unlock()
	if round == nil {
		return err
	}
	if isBackground && delay > maxBackgroundDelay {
		if isDeferred = true; running != nil {
			_ = running.done.Wait(ctx) // The delay starts when its clients get their answers.
		}
	}
	if isDeferred && platform.WaitTimeout(ctx, j.config.Runtime, round.done, delay) {
		return round.err
	}
	if !j.requestRound(round) {
		return round.wait(ctx)
	}
	if next := j.runRound(round); next != nil {
		// One task runs the following rounds, so the disk is not idle while a waiter wakes.
		j.config.Runtime.Go(func() {
			for next != nil {
				next = j.runRound(next)
			}
		})
	}
	if round.isPipelined {
		return round.wait(ctx)
	}
	return round.err
}

func (r *syncRound) wait(ctx context.Context) error {
	if err := r.done.Wait(ctx); err != nil {
		return err
	}
	return r.err
}

// selectRound returns the first round that covers the required frames, or nil if they are durable.
func (j *Journal) selectRound() (*syncRound, error) {
	if err := j.writeRetirements(); err != nil || j.durableNumber >= j.requiredNumber {
		return nil, err
	}
	if pipelined := j.pipelinedSync; pipelined != nil && pipelined.coveredNumber >= j.requiredNumber {
		return pipelined, nil
	}
	if running := j.runningSync; running != nil && (running.coveredNumber == 0 || running.coveredNumber >= j.requiredNumber) {
		return running, nil
	}
	if j.nextSync == nil {
		j.nextSync = &syncRound{done: j.config.Runtime.NewEvent()}
	}
	return j.nextSync, nil
}

// recordRequest reports whether a background request may wait for another.
func (j *Journal) recordRequest(isBackground bool) (mayDefer bool) {
	now, oldest := j.config.Runtime.Now(), &j.requestTimes[j.requestCount%busyRequestCount]
	if isBackground {
		return now.Sub(*oldest).Abs() < busyInterval
	}
	*oldest = now
	j.requestCount++
	return false
}

// requestRound reports whether the caller must run round.
func (j *Journal) requestRound(round *syncRound) (isLeader bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	round.isRequested = true
	return round == j.nextSync && j.promoteNextRound() != nil
}

// promoteNextRound returns the next round if it is requested and no other is running.
func (j *Journal) promoteNextRound() *syncRound {
	if j.runningSync != nil || j.nextSync == nil || !j.nextSync.isRequested {
		return nil
	}
	j.runningSync, j.nextSync = j.nextSync, nil
	return j.runningSync
}

// WaitForSyncs returns once the syncs that callers of Sync have abandoned are over.
func (j *Journal) WaitForSyncs() {
	j.mu.Lock()
	last := cmp.Or(j.runningSync, j.pipelinedSync)
	if j.nextSync != nil && j.nextSync.isRequested {
		last = j.nextSync
	}
	j.mu.Unlock()
	if last != nil {
		_ = last.done.Wait(context.Background())
	}
}

// ReleaseSpace is Sync, followed by the second sync that deleting segments needs, if there are any to
// delete. Under load the syncs of other callers do that.
func (j *Journal) ReleaseSpace(ctx context.Context) error {
	if err := j.Sync(ctx); err != nil {
		return err
	}
	j.mu.Lock()
	unusedCount := len(j.spareSegments)
	for _, location := range j.segments {
		if location != j.active && location.liveBytes == 0 {
			unusedCount++
		}
	}
	if unusedCount > maxSpareSegments {
		j.requiredNumber = j.writtenNumber
	}
	j.mu.Unlock()
	if unusedCount <= maxSpareSegments {
		return nil
	}
	return j.Sync(ctx)
}

func (j *Journal) writeRetirements() error {
	if j.failure != nil || len(j.unwrittenRetirements) == 0 {
		return j.failure
	}
	if err := j.prepareSegment(0); err != nil {
		return err
	}
	return j.writeGroup(nil, nil, j.nextID)
}

// runRound syncs everything written so far, and returns the round that the caller must run next, if any.
func (j *Journal) runRound(round *syncRound) (next *syncRound) {
	j.mu.Lock()
	var dirtySegments []*segment
	for _, location := range j.segments {
		if location.isDirty {
			dirtySegments, location.isDirty = append(dirtySegments, location), false
		}
	}
	isDirectoryDirty, err := j.isDirectoryDirty, j.failure
	tail, active, activeOffset := j.findTail(dirtySegments), j.active, j.active.writeOffset
	round.statedNumber = j.statedNumber
	round.coveredNumber, j.isDirectoryDirty = j.writtenNumber, false
	j.mu.Unlock()

	startTime := j.config.Runtime.Now()
	var syncErr error
	var replicaWaits []func() error
	if err == nil {
		err = j.flushBuffer()
	}
	hasTailCopy := err == nil && j.writeTailCopy(tail)
	if err == nil {
		replicaWaits, syncErr = j.syncFilesLocally(dirtySegments, isDirectoryDirty)
	}

	j.mu.Lock()
	j.statistics.SyncCount++
	j.syncDuration = min(j.config.Runtime.Now().Sub(startTime), maxSyncDuration)
	switch {
	case syncErr != nil:
		j.failure = fmt.Errorf("sync journal: %w", syncErr)
	case err != nil: // A later round repeats the write.
		j.isDirectoryDirty = j.isDirectoryDirty || isDirectoryDirty
		for _, location := range dirtySegments {
			location.isDirty = true
		}
	case len(replicaWaits) > 0 || j.pipelinedSync != nil:
		j.pipelineRound(round, replicaWaits)
	default:
		j.syncedNumber, active.syncedOffset = round.coveredNumber, activeOffset
		j.mu.Unlock()
		j.syncMirrors(hasTailCopy)
		j.mu.Lock()
	}
	j.runningSync = nil
	if next = j.promoteNextRound(); round.isPipelined {
		j.mu.Unlock()
	} else {
		j.finishRoundAndUnlock(round, err)
	}
	return next
}

// pipelineRound finishes round after the replica has confirmed it and the earlier rounds. It requires mu.
func (j *Journal) pipelineRound(round *syncRound, replicaWaits []func() error) {
	previous := j.pipelinedSync
	j.pipelinedSync = round
	round.isPipelined, round.synced = true, j.config.Runtime.NewEvent()
	j.config.Runtime.Go(func() {
		err := waitForAll(replicaWaits)
		if previous != nil {
			_ = previous.synced.Wait(context.Background()) // Its error is in j.failure.
		}
		j.mu.Lock()
		if err != nil {
			j.failure = fmt.Errorf("sync journal: %w", err)
		} else if j.failure == nil {
			j.syncedNumber = round.coveredNumber
		}
		j.mu.Unlock()
		round.synced.Set()
		j.syncMirrors(false)
		if previous != nil {
			_ = previous.done.Wait(context.Background())
		}
		j.mu.Lock()
		if j.pipelinedSync == round {
			j.pipelinedSync = nil
		}
		j.finishRoundAndUnlock(round, nil)
	})
}

// finishRoundAndUnlock counts the frames of round as durable unless it has failed, and wakes its waiters.
func (j *Journal) finishRoundAndUnlock(round *syncRound, writeErr error) {
	var collected []*segment
	if round.err = cmp.Or(j.failure, writeErr); round.err == nil {
		j.provenNumber, j.durableNumber = round.statedNumber, round.coveredNumber
		j.writeRepeat()
		collected = j.collectSegments()
	}
	isIdle := j.runningSync == nil
	j.mu.Unlock()
	round.done.Set()
	if isIdle && round.err == nil {
		_ = j.flushBuffer() // The repeat frame. The next Sync reports a lasting error.
	}
	if len(collected) > 0 {
		j.config.Runtime.Go(func() { j.deleteSegments(collected) })
	}
}

func (j *Journal) syncFiles(segments []*segment, includesDirectory bool) error {
	replicaWaits, err := j.syncFilesLocally(segments, includesDirectory)
	return cmp.Or(err, waitForAll(replicaWaits))
}

func (j *Journal) syncFilesLocally(segments []*segment, includesDirectory bool) (replicaWaits []func() error, err error) {
	for _, location := range segments {
		var wait func() error
		if replicated, ok := location.file.(ReplicatedFile); ok {
			wait, err = replicated.SyncLocally()
		} else {
			err = location.file.Sync()
		}
		if err != nil {
			return nil, err
		}
		if wait != nil {
			replicaWaits = append(replicaWaits, wait)
		}
	}
	if includesDirectory {
		err = j.config.Disk.SyncDirectory(j.config.Directory)
	}
	return replicaWaits, err
}

func waitForAll(waits []func() error) (err error) {
	for _, wait := range waits {
		err = cmp.Or(err, wait())
	}
	return err
}

// writeRepeat states on disk which frames are durable, so that damage in the last synced frames is
// not mistaken for a torn write, and gives their metadata a second copy. It needs no sync of its own.
func (j *Journal) writeRepeat() {
	j.unrepeated.kind, j.unrepeated.nextID = frameRepeat, j.nextID
	if j.writeFrame(j.active, &j.unrepeated, nil) == nil {
		// The next repeat, which is likely in another disk block, has the labels a third time.
		j.unrepeated.entries = slices.DeleteFunc(j.unrepeated.entries, func(item entry) bool { return item.isDamaged })
		for index, item := range j.unrepeated.entries {
			j.unrepeated.entries[index] = entry{id: item.id, kind: item.kind, label: item.label, isDamaged: true}
		}
		j.unrepeated.retiredIDs = j.unrepeated.retiredIDs[:0]
	}
}
