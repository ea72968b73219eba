package uploader

import (
	"math"
	"slices"
	"time"

	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Serial puts cost one store request each, so a slow store cannot take bulkNameCount of them within 30 seconds. There, the
// first put embeds its successors, as that of any group does. Once the feed has its outcome, a resolver would make their
// puts instead of fencing them, so nothing has to wait for those any more. Any number of names then costs two commits.

const (
	// minSerialGroupNames is the length from which a chain delays later changes more than a group does.
	minSerialGroupNames = 3
	// maxSlowResentPuts replaces maxResentPuts, since a put that is in flight cannot join a group.
	maxSlowResentPuts = 1
)

// attemptSerialGroup records attempts for changes, whose put waits for nothing, and for as many of their client's later
// changes as that put can embed. It reports whether there are enough of those, and the store is slow.
func (u *upload) attemptSerialGroup(r *replica.Reconciliation, changes []*record.Change) (isGrouped bool, err error) {
	own := changes[len(changes)-1]
	if !u.config.Feed.IsStoreSlow() || isTransient(getVersion(own).Name) || !hasSerialSuccessor(r, changes) {
		return false, nil
	}
	var successors []*record.Change
	r.VisitClientChanges(own, math.MaxUint64, func(other *record.Change) bool {
		successors = append(successors, other)
		return other.Id > own.Id && len(successors) < maxLaterChangeCount
	})
	for _, last := range successors {
		if isTransient(getVersion(last).Name) {
			continue
		}
		members, err := u.collectGroup(r, nil, last)
		if err != nil {
			return false, err
		}
		if !u.canEmbedSuccessors(r, changes, members) {
			continue
		}
		u.embeddedKeys = nil
		for _, member := range members {
			r.Modify(member.changes[len(member.changes)-1]).GetFile().Attempt = newIntent(member.changes, member.entry)
			if member.key != u.task.key {
				u.embeddedKeys = append(u.embeddedKeys, member.key)
			}
		}
		return true, nil
	}
	return false, nil
}

// canEmbedSuccessors reports whether members are the put of first, and later puts of its client that may be parallel.
func (u *upload) canEmbedSuccessors(r *replica.Reconciliation, first []*record.Change, members []*groupMember) bool {
	isFirst := func(member *groupMember) bool { return slices.Equal(member.changes, first) }
	hasValidSize := len(members) >= minSerialGroupNames && len(members) <= bulkNameCount && !exceedsEmbeddedBytes(members)
	if !hasValidSize || !slices.ContainsFunc(members, isFirst) || hasDeleteAfterSave(members) {
		return false
	}
	own := first[len(first)-1]
	isUnordered := func(change *record.Change) bool {
		return change.Id < own.Id || change.GetFile().ClientId != own.GetFile().ClientId || change.GetFile().IsContested
	}
	return !slices.ContainsFunc(members, func(member *groupMember) bool {
		// The put of such a member could start before the feed has the first outcome.
		mayStartEarly := !isFirst(member) && (slices.ContainsFunc(member.changes, isUnordered) || storesOnlyHistory(member.changes, member.entry))
		isDue := needsPut(member.changes, member.entry) && !u.mayHoldTombstone(r, member.changes[len(member.changes)-1])
		// Its successors would have to wait for that to win, which takes longer in a group than in a chain.
		hasPrerequisite := len(listPendingPrerequisites(r, member.changes)) > 0
		return mayStartEarly || hasPrerequisite || !isDue || !u.canAttempt(r, member, members, false)
	})
}

// hasDeleteAfterSave reports whether a delete or rename of members follows a save, which it must not overtake if that loses a race.
func hasDeleteAfterSave(members []*groupMember) bool {
	firstSaveID, lastDeleteID := uint64(math.MaxUint64), uint64(0)
	for _, member := range members {
		for _, change := range member.changes {
			if isSave(change) {
				firstSaveID = min(firstSaveID, change.Id)
			}
			if isDeleteOrRename(member.changes, change) {
				lastDeleteID = max(lastDeleteID, change.Id)
			}
		}
	}
	return lastDeleteID > firstSaveID
}

// mayHoldTombstone reports whether change is a tombstone that selectPrefix may still hold as the gap in a save.
func (u *upload) mayHoldTombstone(r *replica.Reconciliation, change *record.Change) bool {
	if !isTombstone(change) {
		return false
	}
	isRecent := u.config.Runtime.Now().Sub(time.Unix(0, change.AcceptTime)) < savestep.FastStepTimeout
	mayBeSlowSave := u.config.Replica.SaveSteps().IsNearTemporaryName(change) || r.AwaitsTemporaryFile(change)
	return isRecent || mayBeSlowSave || u.config.IsUndoPending != nil && u.config.IsUndoPending(getVersion(change))
}

// takeSerialGroup returns the puts that attemptSerialGroup has just attempted for the task to embed. It does so only
// once: after a delay their intents may be in the feed, and a resolver may be about to fence them.
func (u *upload) takeSerialGroup(r *replica.Reconciliation) (members []*groupMember) {
	keys := u.embeddedKeys
	u.embeddedKeys = nil
	for _, key := range keys {
		attempted := listAttempted(r.GetQueue(key))
		if attempted == nil {
			return nil
		}
		members = append(members, &groupMember{key: key, changes: attempted})
	}
	return members
}

// omitEmbedded removes from the predecessors of waiter those whose undecided put is embedded in the deferred outcome of
// another. Such a put is never fenced, unless it is conditional on another. It can lose a race, so this applies
// only once waiter would then overtake it anyway.
func (u *upload) omitEmbedded(r *replica.Reconciliation, waiter *record.Change, predecessors []*record.Change) []*record.Change {
	return slices.DeleteFunc(predecessors, func(change *record.Change) bool {
		key := replica.GetKey(change.GetFile())
		attempted := listAttempted(r.GetQueue(key))
		if !containsChange(attempted, change) {
			return false
		}
		entry, err := r.GetEntry(key)
		isEmbedded := err == nil && !isDecided(attempted, entry) && r.IsPutEmbedded(key, entry.GetGeneration())
		return isEmbedded && !u.isConditional(r, attempted, entry) && !u.hold(waiter, contestedOrderTimeout)
	})
}
