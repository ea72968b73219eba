package uploader

import (
	"cmp"
	"context"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// upload is the state of one task.
type upload struct {
	*Uploader
	task *task
	// runContext outlives a change of the head, which a commit itself causes.
	runContext context.Context
	// lastVerifiedID is the last change of a queue whose saves the key's stored versions are known not to hold, or 0.
	lastVerifiedID uint64
	// isHistoryIncomplete is set if that search ended before the queue's base, as when the collector has deleted versions.
	isHistoryIncomplete bool
	// hasCopyFailed is set once the source of a copy was missing, after which the cache supplies it.
	hasCopyFailed bool
	// hasGroupPrefetchFailed is set once the content of a group member has had a permanent error.
	hasGroupPrefetchFailed bool
	// isEmbedded is set if the task of another name only builds the put. Its changes can be retired meanwhile.
	isEmbedded bool
	// embeddedKeys are the other names of the group that attemptSerialGroup has formed, until its first put is planned.
	embeddedKeys []namespace.Key
	// isHeadConfirmed is set once the bucket's head has been compared with the index in this conflict.
	isHeadConfirmed bool
	// headReusesName is set, with isHeadConfirmed, if that head is known to have replaced other data of its own site.
	headReusesName bool
	// racingRename is the stored version at racingRenameKey that awaits this name's streams, but was hidden by a race.
	racingRename          *record.Version
	racingRenameKey       namespace.Key
	streamTargetWaitCount int
	// mayHaveHiddenCopy is set once a pending conflict copy has left the name, until its head has been checked for duplicates.
	mayHaveHiddenCopy bool
	// shownCopySaveID is the save of the pending conflict copy that the name showed at the last plan, or 0.
	shownCopySaveID uint64
	cycleSearch     cycleSearch
	// lastPrerequisiteIDs caches the results of findLastPrerequisiteID during one plan.
	lastPrerequisiteIDs map[*record.Change]uint64
	// failedSaveID is the save whose content the current step could not prepare, or 0.
	failedSaveID uint64
	// isolatedDenialCount is the count that minIsolatedDenialCount describes.
	isolatedDenialCount int
	// manifests holds the manifest of each local content that this task has prepared. It is nil for
	// content that could not be hashed in time.
	manifests map[uint64]*record.Manifest
}

// plan returns the next step for the task's target, or nil if it is done or has to wait.
func (u *upload) plan(r *replica.Reconciliation) (step, error) {
	u.lastPrerequisiteIDs = nil
	defer u.endCycleSearch()
	if u.task.changeID != 0 {
		return u.planFeedRecord(r)
	}
	if next := u.planSupersededMetadata(r); next != nil {
		return next, nil
	}
	queue := r.GetQueue(u.task.key)
	entry, err := r.GetEntry(u.task.key)
	if err != nil {
		return nil, err
	}
	u.trackHiddenCopy(queue, entry)
	if u.mayHaveHiddenCopy && namespace.IsLive(entry.GetVersion()) && entry.Version.ConflictOf != "" {
		return func(context.Context) error {
			u.mayHaveHiddenCopy = false
			return nil
		}, r.RemoveDuplicateCopies(entry.DirectoryId, entry.Version)
	}
	var next step
	if len(queue) > 0 && listAttempted(queue) == nil && u.isHistoryOverdue(r) {
		next, err = u.planSupersededSaves(r, entry, true)
	}
	if next == nil && err == nil && len(queue) > 0 {
		next, err = u.planQueue(r, queue, entry)
	}
	if next == nil && err == nil && listAttempted(queue) == nil {
		next, err = u.planSupersededSaves(r, entry, false)
	}
	if next == nil && err == nil {
		next = u.breakCycles(r)
	}
	return next, err
}

// trackHiddenCopy sets mayHaveHiddenCopy if a pending conflict copy has left the name since the last plan, for whatever reason, and entry
// is another save. The searches for duplicates of that save could not see it.
func (u *upload) trackHiddenCopy(queue []*record.Change, entry *record.Entry) {
	if len(queue) == 0 {
		hasHiddenHead := u.shownCopySaveID != 0 && u.shownCopySaveID != entry.GetVersion().GetSaveId()
		u.mayHaveHiddenCopy, u.shownCopySaveID = u.mayHaveHiddenCopy || hasHiddenHead, 0
	} else if last := getLastVersion(queue); last.ConflictOf != "" {
		u.shownCopySaveID = last.SaveId
	}
}

func (u *upload) planQueue(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) (step, error) {
	if u.markInheritedRemoval(r, queue, entry) {
		return replan, nil
	}
	if isMarked, err := markPreventedRestore(r, queue, entry); isMarked || err != nil {
		return replan, err
	}
	if hasNoEffect(r, queue, entry) {
		r.Retire(queue...)
		return nil, nil
	}
	if u.config.IsNameHeld != nil && u.config.IsNameHeld(r.View, u.task.key) {
		u.scheduler.wakeAfter(u.task.job, temporaryTimerResolution)
		return nil, nil
	}
	if isBypassed, err := u.bypassFailedPrerequisite(r, queue, entry); isBypassed {
		return replan, err
	}
	if u.awaitDestinationOnly(r, queue, entry) || u.skipIntermediateName(r, queue, entry) {
		return nil, nil
	}
	if count := countRenamedNewFile(r, queue, entry); count > 0 {
		retireRenamedNewFile(r, queue, count)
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
	if next, mayPut, err := u.planRenameSource(r, queue, entry); !mayPut {
		return next, err
	}
	if attempted := listAttempted(queue); attempted != nil && !isDecided(attempted, entry) {
		// An adoption decides no put. If it arrived after the attempt, the put must not name it as its parent.
		if entry.GetGeneration() == 0 && entry.GetVersion().GetSaveId() != attempted[0].GetFile().BaseSaveId {
			entry = nil
		}
		if u.overtakeContested(r, attempted[0], u.listUnstoredPredecessors(r, attempted)...) {
			return replan, nil
		}
		if isReady := u.countReady(r, attempted) == len(attempted); !u.awaitUnstoredPredecessors(r, attempted) && isReady {
			return u.newPutStep(r, attempted, entry)
		}
		return u.planChainedPut(r, attempted, entry)
	}
	if next, err := u.planUncertain(r, queue, entry); next != nil || err != nil {
		return next, err
	}
	if replica.IsOverridden(queue, entry) {
		return u.supersede(r, queue, entry)
	}
	if isLateRenameSource(queue, entry) {
		return u.moveToConflictName(r, queue)
	}
	readyCount := u.countReady(r, queue)
	if next, mayClaim, err := u.planCopyName(r, queue, readyCount, entry); !mayClaim {
		return next, err
	}
	if race, exists := replica.FindRace(queue, entry); exists {
		if next, mayPut, err := u.planRace(r, queue, readyCount == len(queue), entry, race); !mayPut {
			return next, err
		}
		if r.WasReplayed(queue[0].Id) {
			u.decidedRaces.addKey(u.task.key)
		}
	}
	if precedesRenamedNewFile(r, queue, entry) { // Once the name is absent, its later uses need no puts.
		queue, readyCount = queue[:1], min(readyCount, 1)
	}
	return u.planPut(r, queue, readyCount, entry)
}

// planPut stores as much of queue as is due. Only the first readyCount changes have their prerequisites stored.
func (u *upload) planPut(r *replica.Reconciliation, queue []*record.Change, readyCount int, entry *record.Entry) (step, error) {
	if replica.IsBehindRemoval(queue) && needsPut(queue, entry) {
		return u.newPutStep(r, queue, entry)
	}
	inOrderCount, blocker, err := u.countInOrder(r, queue, entry)
	if err != nil {
		return nil, err
	}
	if readyCount == len(queue) && (!needsPut(queue, entry) || storesOnlyHistory(queue, entry)) {
		inOrderCount, blocker = len(queue), nil
	}
	if blocker != nil && u.overtakeContested(r, queue[inOrderCount], blocker) {
		return replan, nil
	}
	if blocker != nil && inOrderCount > 0 && !isTransient(u.task.key.Name) {
		if next, isGrouped, err := u.attemptGroup(r, queue, inOrderCount, entry); isGrouped || err != nil {
			return next, err
		}
	}
	if blocker != nil {
		u.awaitPredecessor(r, queue[inOrderCount:], blocker)
	}
	changes := u.omitAwaitingDelete(r, queue, u.selectPrefix(r.View, queue, inOrderCount, blocker != nil, entry), entry)
	if len(changes) > 0 && u.overtakeContested(r, changes[0], u.listUnstoredPredecessors(r, changes)...) {
		return replan, nil
	}
	if len(changes) > readyCount {
		u.awaitUnstoredPredecessors(r, changes)
		if replica.CanBeHead(queue, len(changes), entry) && !opensSaveGap(queue, len(changes)) {
			if next, err := u.planChainedPut(r, changes, entry); next != nil || err != nil {
				return next, err
			}
		}
		changes = u.selectPrefix(r.View, queue, readyCount, u.awaitsOwnTombstone(r, queue, readyCount), entry)
	}
	switch {
	case len(changes) == 0 && blocker != nil:
		return u.newPrefetchStep(queue, entry), nil
	case len(changes) == 0:
		return nil, nil
	case opensSaveGap(queue, len(changes)):
		// No group can hide the gap, so later changes overtake the tombstone, which goes with its replacement.
		r.Modify(queue[len(changes)-1]).GetFile().ClientId = 0
		return replan, nil
	case blocker != nil && changes[len(changes)-1].GetFile().CannotBeHead && !queue[inOrderCount].GetFile().IsContested:
		markContested(r, queue) // See completesContestedSave.
		return replan, nil
	case !replica.CanBeHead(queue, len(changes), entry):
		r.SupersedePrefix(queue, len(changes))
		return replan, nil
	case replica.IsMetadataOnly(changes):
		return u.newMetadataStep(r, changes, false), nil
	case !needsPut(changes, entry):
		r.RetirePrefix(queue, len(changes))
		return replan, nil
	}
	if u.awaitUnstoredPredecessors(r, changes) {
		if next, err := u.planChainedPut(r, changes, entry); next != nil || err != nil {
			return next, err
		}
		return u.newPrefetchStep(changes, entry), nil
	}
	if isGrouped, err := u.attemptSerialGroup(r, changes); isGrouped || err != nil {
		return replan, err
	}
	return u.newPutStep(r, changes, entry)
}

// planUncertain settles whether earlier puts stored some of queue. It returns nil once none did.
func (u *upload) planUncertain(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) (step, error) {
	attemptIndex := slices.IndexFunc(queue, hasAttempt)
	first := queue[0].GetFile()
	isUncertain := attemptIndex >= 0 || r.WasReplayed(queue[0].Id) || first.IsConflictCopy
	hasUnseenVersions := entry.GetGeneration() > first.SeenGeneration && entry.Version.SaveId != first.BaseSaveId
	if isUncertain && hasUnseenVersions && queue[0].Id > u.lastVerifiedID && !replica.IsMetadataOnly(queue) {
		return func(context.Context) error { return u.verifyNotStored(queue, entry) }, nil
	}
	if attemptIndex >= 0 {
		r.Modify(queue[attemptIndex]).GetFile().Attempt = renewAttempt(queue[:attemptIndex+1], entry)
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
// in that prefix, and waits for those of the other changes.
func (u *upload) countReady(r *replica.Reconciliation, changes []*record.Change) int {
	count := len(changes)
	for index, change := range changes {
		for _, id := range slices.Backward(change.PrerequisiteIds) {
			if prerequisite := getPendingPrerequisite(r, change, id); prerequisite != nil && !containsChange(changes[:index], prerequisite) {
				u.scheduler.wakeAfterChange(newJob(changes[len(changes)-1]), prerequisite)
				if count = min(count, index); change.GetFile() == nil { // A removal waits for every file of its directory.
					break
				}
			}
		}
	}
	return count
}

// findChangeIndex returns the index that change has, or would have, in changes, which are in ID order.
func findChangeIndex(changes []*record.Change, change *record.Change) (index int, isFound bool) {
	return slices.BinarySearchFunc(changes, change, func(a, b *record.Change) int { return cmp.Compare(a.Id, b.Id) })
}

func containsChange(changes []*record.Change, change *record.Change) bool {
	_, isFound := findChangeIndex(changes, change)
	return isFound
}

// countThroughSave returns the length of the prefix of queue that ends with saveID, or 0.
func countThroughSave(queue []*record.Change, saveID uint64) int {
	return 1 + slices.IndexFunc(queue, func(change *record.Change) bool {
		return !change.GetFile().IsMetadataOnly && getVersion(change).SaveId == saveID
	})
}

// needsPut reports whether changes have any effect on entry or its history.
func needsPut(changes []*record.Change, entry *record.Entry) bool {
	// Another site has deleted the base too, and may undo that. Clients here have seen a later save.
	outdatesBase := changes[0].GetFile().BaseWasLive && slices.ContainsFunc(changes, isSave)
	last := changes[len(changes)-1].GetFile()
	return outdatesBase || last.RemovesInheritedSave || last.PreventsRestore || !getLastVersion(changes).IsTombstone || namespace.IsLive(entry.GetVersion()) || len(listHistory(changes, getLastVersion(changes))) > 0
}

// markInheritedRemoval reports whether it has made the last change of queue need a put. Without that tombstone, a late put
// by a pair's former primary would bring the file back.
func (u *upload) markInheritedRemoval(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) bool {
	if u.config.GetInheritedChangeID == nil || needsPut(queue, entry) || !isSave(queue[0]) {
		return false
	}
	last, inheritedID := queue[len(queue)-1], u.config.GetInheritedChangeID()
	if queue[0].Id > inheritedID || last.Id <= inheritedID {
		return false
	}
	r.Modify(last).GetFile().RemovesInheritedSave = true
	return true
}

// markPreventedRestore reports whether it has made the last change of queue need a put, although entry is a delete of its file too.
// The site of that delete restores its files if it has raced this site's move of their directory, unless their tombstones are another's.
func markPreventedRestore(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) (isMarked bool, err error) {
	if !queue[0].GetFile().BaseWasLive || needsPut(queue, entry) || isTransient(getLastVersion(queue).Name) {
		return false, nil
	}
	if !r.HasRace(queue) || entry.Version.Replaced == nil || entry.Version.IsRenamed || replica.IsOverridden(queue, entry) {
		return false, nil
	}
	if isMarked, err = r.IsInTreeMovedBefore(entry.DirectoryId, entry.Sequence); isMarked {
		r.Modify(queue[len(queue)-1]).GetFile().PreventsRestore = true
	}
	return isMarked, err
}

// storesOnlyHistory reports whether one put stores queue, and leaves a transient name absent. No client sees
// that put, so it has no order.
func storesOnlyHistory(queue []*record.Change, entry *record.Entry) bool {
	last := getLastVersion(queue)
	return last.IsTombstone && isTransient(last.Name) && !namespace.IsLive(entry.GetVersion()) && countFitting(queue) == len(queue)
}

// hasNoEffect reports whether queue creates and removes a name that was never stored, and waits for nothing
// but the creation of its directory. Office for Mac moves the original through a temporary directory,
// and the new content must not wait a round trip for that.
func hasNoEffect(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) bool {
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

func isTransient(name string) bool { return namespace.IsTemporary(name) || namespace.IsEphemeral(name) }

func getVersion(change *record.Change) *record.Version { return change.GetFile().Version }

func getLastVersion(changes []*record.Change) *record.Version {
	return getVersion(changes[len(changes)-1])
}

func isTombstone(change *record.Change) bool { return getVersion(change).IsTombstone }

func isSave(change *record.Change) bool {
	return !isTombstone(change) && !change.GetFile().IsMetadataOnly
}
