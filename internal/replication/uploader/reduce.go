package uploader

import (
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

const (
	// temporaryPollInterval is how often a held tombstone checks that the temporary file of its save still exists.
	temporaryPollInterval = 500 * time.Millisecond
	// blockingTemporaryHold is how long a temporary file is held while another change waits for it.
	blockingTemporaryHold = 50 * time.Millisecond
	// slowStoreNewFileHold is how long any new file may be a temporary one on a slow store, where storing that costs two commits.
	slowStoreNewFileHold = 250 * time.Millisecond
	// planDelaysPerSave is roughly how many times longer than one plan the requests of a save wait for locks and processors.
	planDelaysPerSave = 50
	// displacedHold is how long a queue may be blocked before a version that has since been renamed
	// or deleted is stored by itself. That breaks dependency cycles, such as a swap of two names.
	displacedHold = time.Second

	// maxSavesPerPut lets one put take the saves of a busy file from an outage, since the puts of a name are serial.
	maxSavesPerPut       = 256
	maxInlineBytesPerPut = 3 << 20
	// maxContentBytesPerPut bounds the manifests of several saves in one entry object to about 1 MiB.
	maxContentBytesPerPut = 64 << 30
)

// selectPrefix returns the changes of queue to store in one put now. Only the first readyCount
// may be stored. isBlockedByOrder means that the next one waits for a predecessor, not for a prerequisite.
func (u *upload) selectPrefix(view *replica.View, queue []*record.Change, readyCount int, isBlockedByOrder bool, entry *record.Entry) []*record.Change {
	count := readyCount
	isFull := false
	if limit := countFitting(queue); limit < count {
		count, isFull = limit, true
	}
	last := queue[len(queue)-1]
	if count == len(queue) {
		if !getVersion(last).IsTombstone {
			return u.holdTemporary(queue)
		}
		// A name that is absent anyway has no gap to hide.
		isAbsentTemporary := !namespace.IsLive(entry.GetVersion()) && isTransient(u.task.key.Name)
		if !needsPut(queue, entry) || isAbsentTemporary {
			return queue
		}
		if u.holdForUndo(last) { // The earlier saves may hold the space that the undo needs.
			return queue[:count-1]
		}
		if !u.hold(last, u.getTombstoneHold(last)) && !u.holdForTemporaryFile(view, last) {
			return queue
		}
		count--
	}
	if removalCount := countThroughTemporaryRemoval(queue, count, entry); removalCount > 0 {
		return queue[:removalCount]
	}
	for count > 0 && isTombstone(queue[count-1]) && !u.mustStoreAlone(queue[count-1], isBlockedByOrder && !isFull) { // A tombstone goes with its replacement.
		count--
	}
	if count == 0 || isFull || !isTombstone(queue[count]) {
		return queue[:count]
	}
	if !isTransient(getVersion(last).Name) && u.scheduler.isBlocking(queue[:count]) {
		return queue[:count]
	}
	isNeeded := slices.ContainsFunc(queue[:count], u.scheduler.hasDependents) || !isTombstone(last) || u.scheduler.isBlocking(queue[:count])
	if !isNeeded || u.hold(queue[0], displacedHold) {
		return nil
	}
	return queue[:count]
}

// countThroughTemporaryRemoval returns the length of the prefix of the first count changes of queue that removes a stored
// temporary file whose name is used and removed again, or 0. Once the name is absent, those uses need no puts.
func countThroughTemporaryRemoval(queue []*record.Change, count int, entry *record.Entry) int {
	if !namespace.IsLive(entry.GetVersion()) || !namespace.IsTemporary(entry.Version.Name) || !slices.ContainsFunc(queue[count:], isTombstone) {
		return 0
	}
	return count - len(listSinceTombstone(queue[:count]))
}

// mustStoreAlone reports whether a change between tombstone and its replacement cannot wait for that replacement.
func (u *upload) mustStoreAlone(tombstone *record.Change, isBlockedByOrder bool) bool {
	return u.scheduler.hasDependents(tombstone) || isBlockedByOrder && tombstone.GetFile().ClientId != 0 && !u.hold(tombstone, savestep.FastStepTimeout)
}

func (u *upload) getTombstoneHold(tombstone *record.Change) time.Duration {
	hasSuccessors := u.scheduler.hasSuccessorsFrom(u.task.key, tombstone.Id)
	if hasSuccessors && !savestep.IsMoveAside(tombstone) {
		return 0
	}
	if hasSuccessors || u.scheduler.hasDependents(tombstone) || isTransient(getVersion(tombstone).Name) {
		return savestep.FastStepTimeout
	}
	if u.config.Replica.SaveSteps().IsNearTemporaryName(tombstone) {
		return savestep.SlowStepTimeout
	}
	return savestep.FastStepTimeout
}

// holdForTemporaryFile reports whether tombstone is the gap in a save that has stalled before its rename, and then makes
// the task run again. A later save of its client waits only for savestep.SlowStepTimeout.
func (u *upload) holdForTemporaryFile(view *replica.View, tombstone *record.Change) bool {
	timeout := savestep.StalledStepTimeout
	if u.scheduler.hasSuccessorsFrom(u.task.key, tombstone.Id) || u.scheduler.hasDependents(tombstone) {
		timeout = savestep.SlowStepTimeout
	}
	age := u.config.Runtime.Now().Sub(time.Unix(0, tombstone.AcceptTime))
	if age < 0 || age >= timeout || !view.AwaitsTemporaryFile(tombstone) {
		return false
	}
	u.scheduler.wakeAfter(u.task.job, min(timeout-age, temporaryPollInterval))
	return true
}

// holdForUndo reports whether tombstone is the gap in an interrupted save whose recovery waits for disk space, and then
// makes the task run again. It holds up no other change, since only their uploads may free that space.
func (u *upload) holdForUndo(tombstone *record.Change) bool {
	if u.config.IsUndoPending == nil || !u.config.IsUndoPending(getVersion(tombstone)) {
		return false
	}
	if u.scheduler.hasDependents(tombstone) || u.scheduler.hasSuccessorsFrom(u.task.key, tombstone.Id) {
		return false
	}
	u.scheduler.wakeAfter(u.task.job, temporaryPollInterval)
	return true
}

// opensSaveGap reports whether the first count changes of queue end with an ordered step of a save that the next finishes.
func opensSaveGap(queue []*record.Change, count int) bool {
	return count < len(queue) && savestep.OpensGap(queue[count-1], queue[count])
}

// holdTemporary returns queue, or nil while it is a temporary file that may still go away.
func (u *upload) holdTemporary(queue []*record.Change) []*record.Change {
	if last := queue[len(queue)-1]; !savestep.IsTemporaryWrite(last) {
		isNewFile := len(queue) == 1 && !last.GetFile().BaseWasLive && !last.GetFile().IsConflictCopy && len(getVersion(last).PreviousNames) == 0
		if isNewFile && u.config.Feed.IsStoreSlow() && u.hold(last, slowStoreNewFileHold) {
			return nil
		}
		return queue
	}
	duration := savestep.FastStepTimeout
	if slices.ContainsFunc(queue, u.scheduler.hasDependents) {
		// A gateway that is short of processor time runs the steps of a save slowly too. Storing them would add to its load.
		duration = min(duration, blockingTemporaryHold+planDelaysPerSave*u.Statistics().Throttle.PlanDelay)
	}
	if u.hold(listSinceTombstone(queue)[0], duration) {
		return nil
	}
	return queue
}

// hold reports whether change is younger than duration, and then wakes its name at that age.
func (u *upload) hold(change *record.Change, duration time.Duration) bool {
	age := u.config.Runtime.Now().Sub(time.Unix(0, change.AcceptTime))
	if age < 0 || age >= duration { // A negative age means that the clock was set back.
		return false
	}
	u.scheduler.wakeAfter(newJob(change), duration-age)
	return true
}

// countFitting returns the length of the longest prefix of queue that fits one entry object.
func countFitting(queue []*record.Change) int {
	if last := getLastVersion(queue); isTransient(last.Name) && len(listHistory(queue, last)) == 0 {
		return len(queue) // Only the head is stored.
	}
	saveCount, inlineBytes, contentBytes := 0, int64(0), int64(0)
	for index, change := range queue {
		if file := change.GetFile(); !file.Version.IsTombstone && !file.IsMetadataOnly {
			saveCount++
			if size := file.Version.Content.GetSize(); size <= smallFileBytes {
				inlineBytes += size
			}
			inlineBytes += int64(len(file.Version.Metadata.GetSecurityDescriptor()))
			contentBytes += file.Version.Content.GetSize()
			if saveCount > maxSavesPerPut || inlineBytes > maxInlineBytesPerPut || saveCount > 1 && contentBytes > maxContentBytesPerPut {
				return index
			}
		}
	}
	return len(queue)
}
