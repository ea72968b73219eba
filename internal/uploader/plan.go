package uploader

import (
	"context"
	"slices"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// upload is the state of one task.
type upload struct {
	*Uploader
	task *task
	// runContext outlives a change of the head, which a commit itself causes.
	runContext context.Context
	// lastVerifiedID is the last change of a lineage whose saves the key's stored versions are known not to hold, or 0.
	lastVerifiedID uint64
	// hasCopyFailed is set once the source of a copy was missing, after which the cache supplies it.
	hasCopyFailed bool
	// isHeadConfirmed is set once the bucket's head has been compared with the index in this conflict.
	isHeadConfirmed   bool
	copyNameWaitCount int
	// manifests holds the manifest of each local content that this task has prepared. It is nil for
	// content that could not be hashed in time.
	manifests map[uint64]*record.Manifest
}

// plan returns the next step for the task's target, or nil if it is done or has to wait.
func (u *upload) plan(r *replica.Reconciliation) (step, error) {
	if u.task.changeID != 0 {
		return u.planFeedRecord(r)
	}
	pending := r.GetQueue(u.task.key)
	if len(pending) == 0 {
		return nil, nil
	}
	entry, err := r.GetEntry(u.task.key)
	if err != nil {
		return nil, err
	}
	queue, laterChanges := replica.SplitLineage(pending, entry)
	if isVoid(r, queue, entry) {
		if r.Retire(queue...); len(laterChanges) == 0 {
			return nil, nil
		}
		return replan, nil
	}
	if isPresent, err := u.awaitDirectory(r, u.task.key.DirectoryID); !isPresent {
		return nil, err
	}
	if count := countThroughSave(queue, entry.GetVersion().GetSaveId()); count > 0 {
		return u.newFinishStep(queue[:count], entry), nil
	}
	if r.GetDeferredOutcome(u.task.key) != nil { // OnHeadChanged follows.
		return nil, nil
	}
	if attempted := listAttempted(queue); attempted != nil && !isDecided(attempted, entry) {
		if u.countReady(r, attempted) == len(attempted) {
			return u.newPutStep(r, attempted, entry)
		}
		return u.planChainedPut(r, attempted, entry)
	}
	if next, err := u.planUncertain(r, queue, entry); next != nil || err != nil {
		return next, err
	}
	if replica.IsVoidDelete(queue, entry) {
		return u.planVoidDelete(r, queue, laterChanges)
	}
	readyCount := u.countReady(r, queue)
	if next, mayClaim, err := u.planCopyName(r, queue, readyCount); !mayClaim {
		return next, err
	}
	if !isMetadataOnly(queue) && replica.IsConflictingHead(entry.GetVersion(), queue) {
		return u.planConflict(r, queue, readyCount == len(queue), entry)
	}
	if hidesBackup(entry.GetVersion(), queue) {
		return u.planBackupConflict(r, queue[0], entry)
	}
	return u.planPut(r, queue, readyCount, entry)
}

// planPut stores as much of queue as is due. Only the first readyCount changes have their prerequisites stored.
func (u *upload) planPut(r *replica.Reconciliation, queue []*record.Change, readyCount int, entry *record.Entry) (step, error) {
	inOrderCount, blocker, err := u.countInOrder(r, queue)
	if err != nil {
		return nil, err
	}
	if readyCount == len(queue) && !needsPut(queue, entry) {
		inOrderCount, blocker = len(queue), nil
	}
	if blocker != nil && inOrderCount > 0 && !isTransient(u.task.key.Name) {
		if isAttempted, err := u.attemptGroup(r, queue, inOrderCount, entry); isAttempted || err != nil {
			return replan, err
		}
	}
	if blocker != nil {
		u.awaitPredecessor(queue[inOrderCount:], blocker)
	}
	changes := u.selectPrefix(queue, inOrderCount, blocker != nil, entry)
	if len(changes) > readyCount {
		if next, err := u.planChainedPut(r, changes, entry); next != nil || err != nil {
			return next, err
		}
		changes = u.selectPrefix(queue, readyCount, false, entry)
	}
	switch {
	case len(changes) == 0 && blocker != nil:
		return u.newPrefetchStep(queue, entry), nil
	case len(changes) == 0:
		return nil, nil
	case len(changes) < len(queue) && isDestinationAttempted(r, queue[len(changes)]):
		// Later changes may already count on the name's absence. The attempt can still lose, which wakes nobody here.
		u.scheduler.wakeAfter(u.task.job, displacedHold)
		return nil, nil
	case isMetadataOnly(changes):
		return u.newMetadataStep(changes), nil
	case !needsPut(changes, entry):
		r.Retire(changes...)
		return replan, nil
	}
	return u.newPutStep(r, changes, entry)
}

// planUncertain settles whether earlier puts stored some of queue. It returns nil once none did.
func (u *upload) planUncertain(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) (step, error) {
	attemptIndex := slices.IndexFunc(queue, hasAttempt)
	first := queue[0].GetFile()
	isUncertain := attemptIndex >= 0 || r.WasReplayed(queue[0].Id) || first.IsConflictCopy
	hasUnseenVersions := entry.GetGeneration() > first.SeenGeneration && entry.Version.SaveId != first.BaseSaveId
	if isUncertain && hasUnseenVersions && queue[0].Id > u.lastVerifiedID && !isMetadataOnly(queue) {
		return func(context.Context) error { return u.verifyNotStored(queue, entry) }, nil
	}
	if attemptIndex >= 0 {
		r.Modify(queue[attemptIndex]).GetFile().Attempt = nil
		return replan, nil
	}
	return nil, nil
}

// awaitDirectory reports whether the feed has the directory, and otherwise waits for its creation.
func (u *upload) awaitDirectory(r *replica.Reconciliation, id uint64) (bool, error) {
	makeChange, err := r.RecoverDirectory(id)
	if makeChange != nil {
		u.scheduler.wakeAfterChange(u.task.job, makeChange)
	}
	return makeChange == nil && err == nil, err
}

// countReady returns the length of the longest prefix of changes whose prerequisites are stored or
// in that prefix, and waits for a prerequisite of the next change.
func (u *upload) countReady(r *replica.Reconciliation, changes []*record.Change) int {
	for index, change := range changes {
		for _, id := range slices.Backward(change.PrerequisiteIds) {
			if prerequisite := getPendingPrerequisite(r, change, id); prerequisite != nil && !slices.Contains(changes[:index], prerequisite) {
				u.scheduler.wakeAfterChange(newJob(changes[len(changes)-1]), prerequisite)
				return index
			}
		}
	}
	return len(changes)
}

// countThroughSave returns the length of the prefix of queue that ends with saveID, or 0.
func countThroughSave(queue []*record.Change, saveID uint64) int {
	return 1 + slices.IndexFunc(queue, func(change *record.Change) bool {
		return !change.GetFile().IsMetadataOnly && getVersion(change).SaveId == saveID
	})
}

func isMetadataOnly(changes []*record.Change) bool {
	return !slices.ContainsFunc(changes, func(change *record.Change) bool { return !change.GetFile().IsMetadataOnly })
}

// needsPut reports whether changes have any effect on entry or its history.
func needsPut(changes []*record.Change, entry *record.Entry) bool {
	return !getLastVersion(changes).IsTombstone || namespace.IsLive(entry.GetVersion()) || len(listHistory(changes)) > 0
}

// isVoid reports whether queue creates and removes a name that was never stored, and waits for nothing
// but the creation of its directory. Office for Mac moves the original through a temporary directory,
// and the new content must not wait a round trip for that.
func isVoid(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) bool {
	if entry != nil || needsPut(queue, entry) || slices.ContainsFunc(queue, hasAttempt) {
		return false
	}
	for _, change := range queue {
		for _, id := range change.PrerequisiteIds {
			prerequisite := r.GetChange(id)
			operation := prerequisite.GetDirectoryOperation()
			isOwnMake := operation.GetKind() == record.DirectoryOperation_KIND_MAKE && operation.DirectoryId == change.GetFile().DirectoryId
			if prerequisite != nil && !isOwnMake && !slices.Contains(queue, prerequisite) {
				return false
			}
		}
	}
	return true
}

// listHistory returns the saves before the head of changes that are worth keeping. Those of
// temporary and lock files are not, nor is content that a rename took to another name for good.
func listHistory(changes []*record.Change) []*record.Version {
	head := getLastVersion(changes)
	if isTransient(head.Name) {
		return nil
	}
	var history []*record.Version
	for _, change := range changes {
		file := change.GetFile()
		switch {
		case file.IsRenameSource && head.IsTombstone && !namespace.IsBackupTombstone(file.Version):
			if last := len(history) - 1; last >= 0 && history[last].SaveId == file.BaseSaveId {
				history = history[:last]
			}
		case !file.Version.IsTombstone && !file.IsMetadataOnly && file.Version.SaveId != head.SaveId:
			history = append(history, file.Version)
		}
	}
	return history
}

func isTransient(name string) bool { return namespace.IsTemporary(name) || namespace.IsEphemeral(name) }

func getVersion(change *record.Change) *record.Version { return change.GetFile().Version }

func getLastVersion(changes []*record.Change) *record.Version {
	return getVersion(changes[len(changes)-1])
}

func isTombstone(change *record.Change) bool { return getVersion(change).IsTombstone }

func isSave(change *record.Change) bool {
	return !isTombstone(change) && !change.GetFile().IsMetadataOnly
}
