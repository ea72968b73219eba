package uploader

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/putbatch"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Pending changes never change in place, so a batch is cut from pointers to them, outside the replica's locks. The
// transaction that journals its attempts checks that they are still current.

const (
	maxWindowChanges = 4 * maxBatchNames
	maxWindowScopes  = 64
	// lockedChangeCount bounds the changes or names that are handled in one turn at a directory's lock.
	lockedChangeCount = 64
	// stepOverheadBytes covers a version in an entry header and its part of the intent.
	stepOverheadBytes = 512
	// copiedSizeDivisor discounts content that a sequencer copies, which only takes its memory.
	copiedSizeDivisor = 16
	// lateSaveAge is how long a save waits for an earlier large upload or contested file, not counting an outage.
	lateSaveAge = 10 * time.Second
	// maxSavesPerMember exceeds maxSavesPerPut, since a name that fills its put ends the batch for all others.
	maxSavesPerMember = 1024
	// lastRenameHold is how long a stream's last rename waits for a file that may take its old name.
	lastRenameHold = 250 * time.Millisecond
)

// changeWindow holds the first changes of a stream, and of those that its renames and shared names connect it with.
type changeWindow struct {
	scopes      []savestep.Scope
	changes     []*record.Change
	isTruncated bool
	// steps describes a prefix of changes, and names holds their names.
	steps []putbatch.Step
	names map[namespace.Key]*windowName
	// willAdvance is set if a step waits for a put in flight, a race, a transfer, a timer or a change of no stream.
	willAdvance bool
}

type windowName struct {
	queue []*record.Change
	entry *record.Entry
	// fittingCount is the length of the longest prefix of queue that a batch can take, and describedCount of that with steps.
	fittingCount, describedCount int
}

func (b *batcher) readDirectory(id uint64, read func(*replica.View) error) error {
	return b.config.Replica.ReadIn(id, func(view *replica.View) error {
		if err := view.LockDirectory(id); err != nil {
			return err
		}
		return read(view)
	})
}

func (b *batcher) gatherChanges(first savestep.Scope) (*changeWindow, error) {
	window, lastID := &changeWindow{scopes: []savestep.Scope{first}}, uint64(math.MaxUint64)
	for index := 0; index < len(window.scopes); index++ {
		scope := window.scopes[index]
		var changes []*record.Change
		var others []savestep.Scope
		err := b.readDirectory(scope.DirectoryID, func(view *replica.View) error {
			changes = view.ListFirstChanges(scope.DirectoryID, scope.ClientID, maxWindowChanges)
			return nil
		})
		if err == nil {
			others, err = b.listConnectedScopes(scope, changes)
		}
		if err != nil {
			return nil, err
		}
		if len(changes) == maxWindowChanges { // The last may be the first half of a rename.
			window.isTruncated, lastID = true, min(lastID, changes[len(changes)-1].Id-1)
		}
		for _, other := range others {
			if len(window.scopes) < maxWindowScopes && !slices.Contains(window.scopes, other) {
				window.scopes = append(window.scopes, other)
			}
		}
		window.changes = append(window.changes, changes...)
		if len(changes) == 0 && index == 0 {
			break
		}
	}
	window.changes = slices.DeleteFunc(window.changes, func(change *record.Change) bool { return change.Id > lastID })
	slices.SortFunc(window.changes, func(a, b *record.Change) int { return cmp.Compare(a.Id, b.Id) })
	return window, nil
}

// listConnectedScopes returns the streams with the other halves of the renames of changes, and with the changes that directly
// precede them at their names.
func (b *batcher) listConnectedScopes(scope savestep.Scope, changes []*record.Change) (scopes []savestep.Scope, err error) {
	add := func(other savestep.Scope) {
		if other != scope && other.DirectoryID != 0 && len(scopes) < maxWindowScopes && !slices.Contains(scopes, other) {
			scopes = append(scopes, other)
		}
	}
	for chunk := range slices.Chunk(changes, 16*lockedChangeCount) {
		err = cmp.Or(err, b.readDirectory(scope.DirectoryID, func(view *replica.View) error {
			for _, change := range chunk {
				version := getVersion(change)
				add(savestep.Scope{ClientID: scope.ClientID, DirectoryID: view.ResolveDirectoryID(version.MovedTo.GetDirectoryId())})
				if names := version.PreviousNames; len(names) > 0 {
					add(savestep.Scope{ClientID: scope.ClientID, DirectoryID: view.ResolveDirectoryID(names[len(names)-1].DirectoryId)})
				}
				queue := view.GetQueue(replica.GetKey(change.GetFile()))
				if index, isFound := findChangeIndex(queue, change); isFound && index > 0 && isOrdered(queue[index-1]) {
					add(getScope(queue[index-1]))
				}
			}
			return nil
		}))
	}
	return scopes, err
}

// describeSteps sets the steps of window, up to the first that no batch of s can pass.
func (b *batcher) describeSteps(s *stream, window *changeWindow) error {
	window.names = map[namespace.Key]*windowName{}
	var lastDocumentID uint64
	for _, change := range slices.Backward(window.changes) {
		if lastDocumentID = change.Id; !isTransient(getVersion(change).Name) {
			break
		}
	}
	sizeBytes, now := int64(0), b.config.Runtime.Now()
	for hasEnded := false; !hasEnded && len(window.steps) < len(window.changes); {
		directoryID := window.changes[len(window.steps)].GetFile().DirectoryId
		err := b.readDirectory(directoryID, func(view *replica.View) error {
			for _, change := range window.changes[len(window.steps):min(len(window.steps)+lockedChangeCount, len(window.changes))] {
				if change.GetFile().DirectoryId != directoryID {
					break
				}
				step, err := b.describeStep(view, s, window, change, change.Id >= lastDocumentID && !window.isTruncated)
				if err != nil {
					return err
				}
				step.IsLate = min(now.Sub(time.Unix(0, change.AcceptTime)), now.Sub(s.connectedTime)) >= lateSaveAge
				window.steps, sizeBytes = append(window.steps, step), sizeBytes+step.SizeBytes
				isFull := len(window.steps) > 1 && step.DestinationID == 0 && (len(window.names) > s.limits.NameCount || sizeBytes > s.limits.SizeBytes)
				if hasEnded = isFull || step.IsBlocked && !step.IsSaveStep && !step.IsLate; hasEnded {
					break
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// describeStep describes change, the next of window. isLast means that only changes of transient names follow it.
func (b *batcher) describeStep(view *replica.View, s *stream, window *changeWindow, change *record.Change, isLast bool) (putbatch.Step, error) {
	key := replica.GetKey(change.GetFile())
	name := window.names[key]
	if name == nil {
		entry, err := view.GetEntry(key)
		if err != nil {
			return putbatch.Step{}, err
		}
		name = &windowName{queue: view.GetQueue(key), entry: entry}
		if len(name.queue) > 0 && b.canJoinBatch(view, name.queue, entry) {
			name.fittingCount = countFittingSaves(name.queue, maxSavesPerMember)
		}
		window.names[key], window.willAdvance = name, window.willAdvance || listAttempted(name.queue) != nil || view.HasRace(name.queue)
	}
	step := putbatch.Step{ID: change.Id, Key: key, IsSave: isSave(change) && !isTransient(key.Name), IsBlocked: true}
	index, isFound := findChangeIndex(name.queue, change)
	if !isFound || index >= name.fittingCount || name.queue[index] != change || !replica.IsMetadataOnly(name.queue[name.describedCount:index]) {
		return step, nil
	}
	for _, stored := range name.queue[name.describedCount : index+1] {
		for _, id := range stored.PrerequisiteIds {
			if prerequisite := view.GetChange(id); prerequisite != nil {
				step.PrerequisiteIDs = append(step.PrerequisiteIDs, id)
				window.willAdvance = window.willAdvance || !isOrdered(prerequisite)
			}
		}
	}
	name.describedCount = index + 1
	step.IsBlocked, step.IsRemoval = !b.isContentReady(change), isDeleteOrRename(name.queue, change)
	step.DestinationID, step.SizeBytes = view.GetPendingDestination(change).GetId(), b.estimateSize(s, change)
	var isHeld bool
	step.OpensGap, step.IsSaveStep, isHeld = b.classifySaveStep(view, name, index, isLast)
	window.willAdvance = window.willAdvance || step.IsBlocked || isHeld
	return step, nil
}

// classifySaveStep returns the fields of putbatch.Step for the change at index of name. isHeld means that its gap lasts only until a timeout.
func (b *batcher) classifySaveStep(view *replica.View, name *windowName, index int, isLast bool) (opensGap, isSaveStep, isHeld bool) {
	change, version := name.queue[index], getVersion(name.queue[index])
	age := b.config.Runtime.Now().Sub(time.Unix(0, change.AcceptTime))
	isYounger := func(timeout time.Duration) bool { return age >= 0 && age < timeout }
	var next *record.Change
	if offset := slices.IndexFunc(name.queue[index+1:], func(later *record.Change) bool { return !later.GetFile().IsMetadataOnly }); offset >= 0 {
		next = name.queue[index+1+offset]
	}
	isMovedAside := savestep.IsMoveAside(change) || version.MovedTo != nil && !savestep.IsRenameAway(view, replica.GetKey(change.GetFile()), namespace.GetNameKey(version.MovedTo))
	switch {
	case change.GetFile().CannotBeHead:
		return true, false, false
	case savestep.IsTemporaryWrite(change):
		isHeld = next == nil && isYounger(savestep.FastStepTimeout)
		return isHeld || next != nil && time.Duration(next.AcceptTime-change.AcceptTime) < savestep.SlowStepTimeout, true, isHeld
	case !version.IsTombstone:
		return false, version.RenamedFrom != "" || len(version.PreviousNames) > 0 && namespace.IsTemporary(version.PreviousNames[len(version.PreviousNames)-1].Name), false
	case isTransient(version.Name):
		return false, true, false
	case next != nil:
		// The temporary directory of a save may be gone already.
		previousNames := getVersion(next).PreviousNames
		directoryID := version.MovedTo.GetDirectoryId()
		isSwapped := len(previousNames) > 0 && directoryID != change.GetFile().DirectoryId && directoryID == previousNames[len(previousNames)-1].DirectoryId
		isRecent := time.Duration(next.AcceptTime-change.AcceptTime) < savestep.SlowStepTimeout
		isSaveStep = savestep.OpensGap(change, next) || getVersion(next).RenamedFrom != "" || isRecent && (isMovedAside || isSwapped)
		return isSaveStep || savestep.MayBeGap(change, next), isSaveStep, false
	case b.config.IsUndoPending != nil && b.config.IsUndoPending(version):
		return true, false, false
	case isMovedAside || isLast:
		timeout := savestep.FastStepTimeout
		if view.AwaitsTemporaryFile(change) {
			timeout = savestep.SlowStepTimeout
		} else if version.IsRenamed && !isMovedAside {
			timeout = lastRenameHold
		}
		return isYounger(timeout), isMovedAside, isYounger(timeout)
	}
	return false, false, false
}

// canJoinBatch reports whether queue follows entry, and needs no decision of its name's task first.
func (b *batcher) canJoinBatch(view *replica.View, queue []*record.Change, entry *record.Entry) bool {
	first, key := queue[0].GetFile(), replica.GetKey(queue[0].GetFile())
	_, isRacing := replica.FindRace(queue, entry)
	mayBeStored := (view.WasReplayed(queue[0].Id) || first.IsConflictCopy) && entry.GetGeneration() > first.SeenGeneration && entry.Version.SaveId != first.BaseSaveId && entry.Version.SaveTime != 0
	isTaken := func(change *record.Change) bool { return hasAttempt(change) || change.GetFile().HasLostBatchPut }
	if isRacing || mayBeStored || slices.ContainsFunc(queue, isTaken) || replica.IsBehindRemoval(queue) || b.isYielded(queue) {
		return false
	}
	_, hasFailed := b.scheduler.getFailedSaveID(key)
	isInherited := b.config.GetInheritedChangeID != nil && queue[0].Id <= b.config.GetInheritedChangeID()
	if hasFailed || isInherited || countThroughSave(queue, entry.GetVersion().GetSaveId()) > 0 || view.GetDeferredOutcome(key) != nil {
		return false
	}
	if b.config.IsNameHeld != nil && b.config.IsNameHeld(view, key) || !mayClaimCopyName(view, queue, entry) || !view.IsDirectoryKnown(key.DirectoryID) {
		return false
	}
	return !namespace.IsLive(entry.GetVersion()) || !slices.ContainsFunc(listUnpairedSources(view, queue), func(tombstone *record.Change) bool {
		mustRestore, err := view.MustRestoreRenameSource(tombstone, entry)
		return mustRestore || err != nil || !b.hasReachedFeedEnd()
	})
}

// mayClaimCopyName reports whether planCopyName would leave queue at its name. A batch does not wait for the earlier names of a copy.
func mayClaimCopyName(view *replica.View, queue []*record.Change, entry *record.Entry) bool {
	first, last := queue[0].GetFile(), getLastVersion(queue)
	if isUnrelated, err := view.ReplacesUnrelatedCopy(queue, entry.GetVersion()); isUnrelated || err != nil {
		return false
	}
	if !first.IsConflictCopy || last.ConflictOf == "" || last.IsTombstone {
		return true
	}
	competing, err := view.FindCompetingCopies(replica.GetKey(first), last)
	return err == nil && !competing.IsRedundant && !replica.CoversCopy(entry.GetVersion(), last) && (first.BaseWasLive || !competing.HasEarlierFree)
}

// isContentReady reports whether the packs of change, if it has new ones, have been sent.
func (b *batcher) isContentReady(change *record.Change) bool {
	content := getVersion(change).Content
	isLarge := isSave(change) && content.GetSize() > smallFileBytes && content.LocalId != 0
	return !isLarge || isTransient(getVersion(change).Name) || b.scheduler.isPrepared(change)
}

func (b *batcher) estimateSize(s *stream, change *record.Change) int64 {
	version := getVersion(change)
	sizeBytes := int64(stepOverheadBytes + 2*len(namespace.GetLastLive(version).GetMetadata().GetSecurityDescriptor()))
	content := version.Content
	switch {
	case content.GetSize() > smallFileBytes: // Its manifest.
		return sizeBytes + content.Size>>10
	case content != nil && (&upload{Uploader: b.Uploader, hasCopyFailed: s.hasCopyFailed}).shouldCopy(content):
		return sizeBytes + content.Size/copiedSizeDivisor
	}
	return sizeBytes + content.GetSize()
}
