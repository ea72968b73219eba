package uploader

import (
	"slices"

	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// An attempt is the journaled decision to store a prefix of a name's queue on top of one generation. It
// is recorded in the last change of that prefix. Until the entry has a later generation the put can still
// succeed, also after a restart, so it is only ever repeated with the same changes.

func hasAttempt(change *record.Change) bool { return change.GetFile().Attempt != nil }

// listAttempted returns the prefix of queue that has an attempt, or nil.
func listAttempted(queue []*record.Change) []*record.Change {
	if index := slices.IndexFunc(queue, hasAttempt); index >= 0 {
		return queue[:index+1]
	}
	return nil
}

func getAttempt(attempted []*record.Change) *record.Intent {
	return attempted[len(attempted)-1].GetFile().Attempt
}

func isDecided(attempted []*record.Change, entry *record.Entry) bool {
	return entry.GetGeneration() > getAttempt(attempted).BaseGeneration || followsRestoredBucket(attempted, entry)
}

// followsRestoredBucket reports whether entry races attempted, and cannot precede the object that its put expects. Without a
// later generation, it is in a restored backup, which has issued the generation of the attempt again.
func followsRestoredBucket(attempted []*record.Change, entry *record.Entry) bool {
	attempt := getAttempt(attempted)
	mayPrecede := entry.GetGeneration() < attempt.BaseGeneration && entry.GetVersion().GetSaveTime() <= getLastVersion(attempted).SaveTime
	if entry.GetGeneration() == 0 || mayPrecede || entry.Etag == attempt.ExpectedEtag {
		return false
	}
	_, isRacing := replica.FindRace(attempted, entry)
	return isRacing
}

// getCurrentAttempt returns the attempt of attempted, or the one that will follow it if its put has lost, or nil.
func getCurrentAttempt(attempted []*record.Change, entry *record.Entry) *record.Intent {
	if isDecided(attempted, entry) && entry.Version.SaveId != getLastVersion(attempted).SaveId {
		return renewAttempt(attempted, entry)
	}
	return getAttempt(attempted)
}

func newIntent(changes []*record.Change, entry *record.Entry) *record.Intent {
	return &record.Intent{
		DirectoryId: changes[0].GetFile().DirectoryId, Name: getLastVersion(changes).Name,
		ExpectedEtag: entry.GetEtag(), BaseGeneration: entry.GetGeneration(),
	}
}

// renewAttempt returns the attempt that follows the lost one of attempted, or nil unless entry is only a fence.
// A put of other changes could belong before and after the puts that were attempted behind the lost one.
func renewAttempt(attempted []*record.Change, entry *record.Entry) *record.Intent {
	_, isRacing := replica.FindRace(attempted, entry)
	if isRacing || attempted[0].GetFile().IsConflictCopy || replica.IsMetadataOnly(attempted) || isLateRenameSource(attempted, entry) {
		return nil
	}
	return newIntent(attempted, entry)
}

// isDeferred reports whether the put of change has succeeded, and its outcome waits for its predecessors.
func isDeferred(r *replica.Reconciliation, change *record.Change) bool {
	key := replica.GetKey(change.GetFile())
	outcome := r.GetDeferredOutcome(key)
	if outcome == nil {
		return false
	}
	attempted := listAttempted(r.GetQueue(key))
	return slices.Contains(attempted, change) && outcome.Version.SaveId == getLastVersion(attempted).SaveId
}

// getPendingPrerequisite returns the change prerequisiteID, or nil if dependent need not wait for it.
func getPendingPrerequisite(r *replica.Reconciliation, dependent *record.Change, prerequisiteID uint64) *record.Change {
	prerequisite := r.GetChange(prerequisiteID)
	file, dependentFile := prerequisite.GetFile(), dependent.GetFile()
	// A deferred outcome may be waiting for dependent, which cannot appear before it anyway.
	isOrdered := file.GetClientId() != 0 && file.ClientId == dependentFile.GetClientId() && file.DirectoryId == dependentFile.DirectoryId
	if isOrdered && !file.IsContested && isDeferred(r, prerequisite) {
		return nil
	}
	return prerequisite
}

// listPendingPrerequisites returns the other changes that must be stored before changes.
func listPendingPrerequisites(r *replica.Reconciliation, changes []*record.Change) (prerequisites []*record.Change) {
	for _, change := range changes {
		for _, id := range change.PrerequisiteIds {
			if prerequisite := getPendingPrerequisite(r, change, id); prerequisite != nil && !slices.Contains(changes, prerequisite) {
				prerequisites = append(prerequisites, prerequisite)
			}
		}
	}
	return prerequisites
}
