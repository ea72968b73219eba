package uploader

import (
	"errors"
	"slices"
	"time"

	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// An error is permanent if it concerns the stored content of one file and lasts until an administrator acts. Any other
// error is an outage, in which all changes keep their order.
//
// Invariant: no save waits for a permanent error, unless it needs the unreadable content itself.

const (
	// permanentErrorDelay is the retry interval after a permanent error.
	permanentErrorDelay = 30 * time.Second
	probeTimeout        = 5 * time.Second
	// minIsolatedDenialCount is the number of consecutive denied reads, each followed by a successful probe, that make
	// a denial permanent. After the first, the store may just have accepted the credentials again.
	minIsolatedDenialCount = 2
)

// isPermanent classifies err, the error of a step.
func (u *upload) isPermanent(err error) bool {
	if errors.Is(err, objectstore.ErrAccessDenied) && errors.Is(err, cache.ErrUnavailable) && u.canReadVolume() {
		u.isolatedDenialCount++
	} else {
		u.isolatedDenialCount = 0
	}
	return cache.IsStoredDamage(err) || errors.Is(err, objectstore.ErrArchived) || u.isolatedDenialCount >= minIsolatedDenialCount
}

func (u *upload) canReadVolume() bool {
	ctx, cancel := u.config.Runtime.WithTimeout(u.runContext, probeTimeout)
	defer cancel()
	_, err := feed.ReadVolume(ctx, u.config.Runtime, u.config.Store)
	return err == nil
}

// handlePermanentError lets other changes go ahead of the save that cause stops, and schedules its retry.
func (u *upload) handlePermanentError(cause error) {
	key := u.task.key
	u.errorCount.Add(1)
	u.scheduler.markFailed(key, u.failedSaveID)
	u.scheduler.wakeAfter(u.task.job, permanentErrorDelay)
	err := u.reconcile(func(r *replica.Reconciliation) error {
		queue := r.GetQueue(key)
		if changes := slices.Concat(queue, r.GetSuperseded(key)); len(changes) > 0 {
			u.scheduler.wakeDependents(changes)
		}
		if blocksReplacement(queue, u.failedSaveID) {
			supersedeSave(r, queue, u.failedSaveID)
		}
		return nil
	})
	u.config.Logger.Error("upload failed", "name", key.Name, "retry_after", permanentErrorDelay, "error", errors.Join(cause, err))
}

// blocksReplacement reports whether queue has a save, or a delete that is no rename, behind the save saveID.
func blocksReplacement(queue []*record.Change, saveID uint64) bool {
	count := countThroughSave(queue, saveID)
	return count > 0 && slices.ContainsFunc(queue[count:], func(change *record.Change) bool {
		return !change.GetFile().IsMetadataOnly && !change.GetFile().IsRenameSource
	})
}

// supersedeSave takes the save saveID out of queue, so that the rest can be stored. It reaches the history later.
func supersedeSave(r *replica.Reconciliation, queue []*record.Change, saveID uint64) {
	removeSave(r, queue, saveID, func(change *record.Change) { r.Supersede([]*record.Change{change}) })
}

// hasFailed reports whether change waits for a permanent error.
func (u *upload) hasFailed(r *replica.Reconciliation, change *record.Change) bool {
	file := change.GetFile()
	if file == nil {
		return false
	}
	key := replica.GetKey(file)
	saveID, hasFailed := u.scheduler.getFailedSaveID(key)
	return hasFailed && (saveID == 0 || file.IsSuperseded || countThroughSave(r.GetQueue(key), saveID) > 0)
}

// bypassFailedPrerequisite removes the first failed prerequisite of queue if a save waits for it, and reports whether
// it did. The content of the prerequisite stays in the journal. A removal by itself goes on waiting, and counts as failed.
func (u *upload) bypassFailedPrerequisite(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) (isBypassed bool, err error) {
	for index, change := range queue {
		for _, id := range change.PrerequisiteIds {
			if !u.hasFailed(r, r.GetChange(id)) {
				continue
			}
			if slices.ContainsFunc(queue[index:], isSave) {
				return true, r.ReplacePrerequisiteWithCopy(change, id, entry)
			}
			if u.scheduler.markFailed(u.task.key, getVersion(change).SaveId) {
				u.scheduler.wakeDependents(queue)
			}
			return false, nil
		}
	}
	return false, nil
}
