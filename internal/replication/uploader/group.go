package uploader

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// maxGroupNames bounds the names whose puts appear together.
	maxGroupNames = 64
	// groupTimeout bounds how long the tombstone in a save waits for a group, not counting an outage.
	groupTimeout = 20 * time.Second
	// maxEmbeddedBytes bounds the inline content of a group whose first put embeds the others.
	maxEmbeddedBytes = bulkNameCount * smallFileBytes
)

// groupMember is the prefix of one name's queue that a group stores.
type groupMember struct {
	key     namespace.Key
	entry   *record.Entry
	changes []*record.Change
	// maxChangeCount is the length of the longest prefix that fits its put. Only collectGroup sets it.
	maxChangeCount int
}

// attemptGroup handles a client that alternates between names. Storing its changes one at a time would
// cost a round trip for each repetition of a name. So this records an attempt for more than the first
// inOrderCount changes of queue, and for those of other names between them, which then appear together.
func (u *upload) attemptGroup(r *replica.Reconciliation, queue []*record.Change, inOrderCount int, entry *record.Entry) (next step, isGrouped bool, err error) {
	if spansTooManyNames(r, queue[inOrderCount-1], queue[inOrderCount]) {
		return nil, false, nil
	}
	maxCount := len(u.selectPrefix(r.View, queue, len(queue), false, entry))
	if isHeld, err := u.holdForLateGroup(r, queue[:maxCount], inOrderCount); isHeld || err != nil {
		return nil, true, err
	}
	for _, count := range listPrefixLengths(inOrderCount, maxCount) {
		members, err := u.collectGroup(r, nil, queue[count-1])
		if err != nil {
			return nil, false, err
		}
		// Names that each stored one change while the other's put is in flight would never form a group.
		for _, member := range members {
			if attempted := listAttempted(r.GetQueue(member.key)); attempted != nil && precedes(r, attempted, queue[0]) {
				u.awaitPredecessor(r, queue, attempted[0])
				return nil, true, nil
			}
		}
		if members == nil || exceedsEmbeddedBytes(members) {
			continue
		}
		hidesGap := count == inOrderCount+1 && isTombstone(queue[inOrderCount-1])
		if blocked := u.findBlockedMember(r, members, hidesGap); blocked != nil {
			if u.overtakeMember(r, queue[count-1], blocked) {
				return replan, true, nil
			}
			u.awaitMember(r, blocked)
			if next := u.newGroupPrefetchStep(members); hidesGap && next != nil {
				return next, true, nil
			}
			if hidesGap && (u.isSaveInProgress(r, blocked) || u.willAdvance(r, blocked, members)) && u.holdForGroup(queue[inOrderCount-1]) {
				return nil, true, nil
			}
			continue
		}
		members, isHeld, err := u.extendGroup(r, members)
		if isHeld {
			return nil, true, nil
		}
		for _, member := range members {
			last := member.changes[len(member.changes)-1]
			r.Modify(last).GetFile().Attempt = newIntent(member.changes, member.entry)
		}
		return replan, true, err
	}
	return nil, false, nil
}

// newGroupPrefetchStep returns the step that transfers a content that keeps members from being attempted, or nil.
func (u *upload) newGroupPrefetchStep(members []*groupMember) step {
	for _, member := range members {
		for _, change := range member.changes {
			if u.hasGroupPrefetchFailed || u.isGroupContentReady(change) {
				continue
			}
			return func(ctx context.Context) error {
				err := u.prefetchContent(ctx, change, member.entry)
				u.hasGroupPrefetchFailed = errors.Is(err, cache.ErrDamaged) || err != nil && u.isPermanent(err)
				if u.hasGroupPrefetchFailed { // The put of change handles that.
					return nil
				}
				return err
			}
		}
	}
	return nil
}

// spansTooManyNames reports whether one client has changed more names between first and last than a group can have.
// It costs far less than collectGroup.
func spansTooManyNames(r *replica.Reconciliation, first, last *record.Change) bool {
	names := map[string]bool{}
	r.VisitPredecessors(last, func(earlier *record.Change) bool {
		if name := getVersion(earlier).Name; !isTransient(name) {
			names[name] = true
		}
		return earlier.Id > first.Id && len(names) <= maxGroupNames
	})
	return len(names) > maxGroupNames
}

// precedes reports whether the put of attempted completes without change.
func precedes(r *replica.Reconciliation, attempted []*record.Change, change *record.Change) bool {
	return attempted[len(attempted)-1].Id < change.Id && len(listPendingPrerequisites(r, attempted)) == 0
}

// willAdvance reports whether member waits for something that does not need the group of members: its own
// put, a prerequisite outside the group, or the decision of a conflict.
func (u *upload) willAdvance(r *replica.Reconciliation, member *groupMember, members []*groupMember) bool {
	queue := r.GetQueue(member.key)
	if _, isRacing := replica.FindRace(queue, member.entry); isRacing && namespace.IsLive(member.entry.Version) {
		return true
	}
	isInGroup := func(change *record.Change) bool {
		return slices.ContainsFunc(members, func(other *groupMember) bool { return slices.Contains(other.changes, change) })
	}
	isOwnChange := func(change *record.Change) bool { return slices.Contains(r.GetQueue(u.task.key), change) }
	awaited := slices.Concat(listAttempted(queue), slices.DeleteFunc(listPendingPrerequisites(r, member.changes), isInGroup))
	return len(awaited) > 0 && !canAnyReach(awaited, isOwnChange, func(change *record.Change) []*record.Change { return u.listAwaited(r, change) })
}

// holdForGroup reports whether tombstone may go on waiting for a group, and then makes the task run again.
func (u *upload) holdForGroup(tombstone *record.Change) bool {
	now := u.config.Runtime.Now()
	if now.Sub(u.scheduler.recordBlocked(tombstone, now, !u.config.Feed.IsCurrent())).Abs() >= groupTimeout {
		return false
	}
	u.scheduler.wakeAfter(u.task.job, cycleSearchInterval)
	return true
}

// awaitMember makes the task run again when member, which keeps its group from being attempted, may be ready.
// Only the name with the group's first change forms it, and that need not be a direct successor of member.
func (u *upload) awaitMember(r *replica.Reconciliation, member *groupMember) {
	if member.key == u.task.key {
		return
	}
	u.scheduler.wakeAfterName(successor{job: u.task.job, blockerID: math.MaxUint64}, member.changes[0])
	for _, prerequisite := range listPendingPrerequisites(r, member.changes) {
		u.scheduler.wakeAfterChange(u.task.job, prerequisite)
	}
}

// collectGroup returns a copy of base with the unattempted changes that must not appear after last, or nil if they have
// too many names.
func (u *upload) collectGroup(r *replica.Reconciliation, base []*groupMember, last *record.Change) (members []*groupMember, err error) {
	for _, member := range base {
		copied := *member
		members = append(members, &copied)
	}
	for required := []*record.Change{last}; len(required) > 0; required = required[1:] {
		key := replica.GetKey(required[0].GetFile())
		index := slices.IndexFunc(members, func(member *groupMember) bool { return member.key == key })
		if index < 0 {
			entry, err := r.GetEntry(key)
			if err != nil || len(members) == maxGroupNames {
				return nil, err
			}
			index = len(members)
			members = append(members, &groupMember{key: key, entry: entry, maxChangeCount: countFitting(r.GetQueue(key))})
		}
		member, queue := members[index], r.GetQueue(key)
		count := slices.Index(queue, required[0]) + 1
		if isTombstone(required[0]) { // A tombstone goes with its replacement.
			count = min(count+1, len(queue))
		}
		if count > member.maxChangeCount {
			return nil, nil
		}
		for len(member.changes) < count {
			member.changes = queue[:len(member.changes)+1]
			earlier, err := u.findPredecessor(r, member.changes[len(member.changes)-1])
			if err != nil {
				return nil, err
			}
			if earlier.mustBeStored { // Its put may lose, which would release the others.
				return nil, nil
			}
			if earlier.isBlocking() {
				required = append(required, earlier.change)
			}
		}
	}
	return members, nil
}

// canAttempt reports whether the put of member needs no decision and waits for nothing outside members. Only with
// hidesGap may it end with a step of an abandoned save.
func (u *upload) canAttempt(r *replica.Reconciliation, member *groupMember, members []*groupMember, hidesGap bool) bool {
	queue, last := r.GetQueue(member.key), member.changes[len(member.changes)-1]
	isRacing := member.entry.GetVersion().GetSaveId() != queue[0].GetFile().BaseSaveId || queue[0].GetFile().IsConflictCopy ||
		!replica.CanBeHead(queue, len(member.changes), member.entry)
	isUnfinishedSave := u.isSaveInProgress(r, member) || !hidesGap && (savestep.IsMoveAside(last) || savestep.IsTemporaryWrite(last))
	needsTransfer := slices.ContainsFunc(member.changes, func(change *record.Change) bool { return !u.isGroupContentReady(change) })
	if isRacing || isUnfinishedSave || listAttempted(queue) != nil || needsTransfer || u.findInterleavedSave(r, member.changes, member.entry) != nil {
		return false
	}
	prerequisites := listPendingPrerequisites(r, member.changes)
	for _, other := range members {
		isInOther := func(prerequisite *record.Change) bool { return slices.Contains(other.changes, prerequisite) }
		// A member that others wait for waits for none itself, which rules out cycles.
		if slices.ContainsFunc(prerequisites, isInOther) && len(listPendingPrerequisites(r, other.changes)) == 0 {
			prerequisites = slices.DeleteFunc(prerequisites, isInOther)
		}
	}
	return len(prerequisites) == 0
}

// isSaveInProgress reports whether member ends with a step of a save that is young enough to be held for the next one.
func (u *upload) isSaveInProgress(r *replica.Reconciliation, member *groupMember) bool {
	last := member.changes[len(member.changes)-1]
	var timeout time.Duration
	switch {
	case r.AwaitsTemporaryFile(last):
		timeout = savestep.SlowStepTimeout
	case savestep.IsMoveAside(last):
		timeout = savestep.FastStepTimeout
	case savestep.IsTemporaryWrite(last):
		timeout = savestep.FastStepTimeout
	}
	age := u.config.Runtime.Now().Sub(time.Unix(0, last.AcceptTime))
	return age >= 0 && age < timeout
}

// exceedsEmbeddedBytes reports whether members are few enough for one object to embed them, but too large.
func exceedsEmbeddedBytes(members []*groupMember) bool {
	var inlineBytes int64
	for _, member := range members {
		for _, change := range member.changes {
			if size := getVersion(change).Content.GetSize(); isSave(change) && size <= smallFileBytes {
				inlineBytes += size
			}
		}
	}
	return len(members) <= bulkNameCount && inlineBytes > maxEmbeddedBytes
}

// No order of a group's puts shows only states that the client has had. So the first one embeds the entry objects
// of the others, and whoever would fence one of those makes their puts instead.
//
// Invariant: the other puts start only once the feed has the outcome of the first, so that no gateway sees one of
// their intents without it.

// listEmbeddedMembers returns the puts that the put of changes has to embed, in an order that their prerequisites
// permit. It returns nil unless that is the first put of a group, and its client is not in bulk.
func (u *upload) listEmbeddedMembers(r *replica.Reconciliation, changes []*record.Change) ([]*groupMember, error) {
	successors := u.takeSerialGroup(r)
	if !hasAttempt(changes[len(changes)-1]) || nameSet(nil).isBulk(r, changes[0]) {
		return nil, nil
	}
	if successors != nil {
		return sortUnstoredMembers(r, successors, changes)
	}
	members, isGroup := []*groupMember{{key: u.task.key, changes: changes}}, false
	for index := 0; index < len(members); index++ {
		for _, change := range members[index].changes {
			earlier, err := u.findPredecessor(r, change)
			if err != nil || len(members) > bulkNameCount {
				return nil, err
			}
			if earlier.attempt == nil {
				continue
			}
			key := replica.GetKey(earlier.change.GetFile())
			isGroup = isGroup || key == u.task.key
			if !slices.ContainsFunc(members, func(member *groupMember) bool { return member.key == key }) {
				members = append(members, &groupMember{key: key, changes: listAttempted(r.GetQueue(key))})
			}
		}
	}
	embedsOwnPut := func(member *groupMember) bool {
		return namespace.EmbedsPut(r.GetDeferredOutcome(member.key), u.task.key)
	}
	if !isGroup || slices.ContainsFunc(members, embedsOwnPut) {
		return nil, nil
	}
	return sortUnstoredMembers(r, members[1:], changes)
}

// sortUnstoredMembers returns those of members that can be put after first, each after its prerequisites and otherwise
// in the order of their first changes.
func sortUnstoredMembers(r *replica.Reconciliation, members []*groupMember, first []*record.Change) (sorted []*groupMember, err error) {
	slices.SortFunc(members, func(a, b *groupMember) int { return cmp.Compare(a.changes[0].Id, b.changes[0].Id) })
	stored := slices.Clone(first)
	isUnstored := func(change *record.Change) bool { return !slices.Contains(stored, change) }
	isReady := func(member *groupMember) bool {
		return !slices.ContainsFunc(listPendingPrerequisites(r, member.changes), isUnstored)
	}
	for index := slices.IndexFunc(members, isReady); index >= 0; index = slices.IndexFunc(members, isReady) {
		member := members[index]
		if member.entry, err = r.GetEntry(member.key); err != nil {
			return nil, err
		}
		isHead := member.entry.GetVersion().GetSaveId() == getLastVersion(member.changes).SaveId
		if r.GetDeferredOutcome(member.key) == nil && !isHead {
			sorted = append(sorted, member)
			stored = append(stored, member.changes...)
		}
		members = slices.Delete(members, index, index+1)
	}
	return sorted, nil
}

// putBuilder builds a put that has been planned.
type putBuilder func(context.Context) (feed.EmbeddedPut, error)

// planEmbeddedPuts returns a builder for each of listEmbeddedMembers.
func (u *upload) planEmbeddedPuts(r *replica.Reconciliation, changes []*record.Change) (builders []putBuilder, err error) {
	members, err := u.listEmbeddedMembers(r, changes)
	requiredNames := listRequiredNames(r, members)
	for index, member := range members {
		// The task counts as backlog, so it stores its packs first.
		other := &upload{Uploader: u.Uploader, task: &task{job: newJob(member.changes[0])}, runContext: u.runContext, isEmbedded: true}
		intent := newIntent(member.changes, member.entry)
		header, err := other.newHeader(r, intent.Name, member.entry)
		if err != nil {
			return nil, err
		}
		head, err := other.newHead(r, member.changes, member.entry)
		if err != nil {
			return nil, err
		}
		builders = append(builders, func(ctx context.Context) (feed.EmbeddedPut, error) {
			builder := &entryBuilder{upload: other, header: header}
			object, err := builder.encodeObject(func() error { return builder.build(ctx, head, member.changes, member.entry) })
			return feed.EmbeddedPut{EntryPut: feed.EntryPut{Intent: intent, Object: object}, RequiredNames: requiredNames[index]}, err
		})
	}
	return builders, err
}

// embedPuts returns object with the puts of builders.
func embedPuts(ctx context.Context, object []byte, builders []putBuilder) ([]byte, error) {
	var puts []feed.EmbeddedPut
	for _, build := range builders {
		put, err := build(ctx)
		if cache.IsStoredDamage(err) || errors.Is(err, cache.ErrDamaged) || errors.Is(err, objectstore.ErrArchived) { // Its own task handles that.
			break
		}
		if err != nil {
			return nil, err
		}
		puts = append(puts, put)
	}
	return feed.EmbedPuts(object, puts)
}
