package uploader

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// hashTimeout bounds how long a remote version stays hidden while equal content is ruled out.
	hashTimeout = 10 * time.Second
	// copyNameWait is the interval at which a transfer of named streams polls for the name of its target.
	copyNameWait         = 100 * time.Millisecond
	maxCopyNameWaitCount = 150
	// earlierNameTimeout bounds the wait of a copy for those with earlier names, which only avoids duplicates that
	// would be removed again. The save that caused the copy waits too.
	earlierNameTimeout = 3 * time.Second
	// outageWaitCount is the number of such intervals between two plans in an outage. Each plan locks the directory, and
	// thousands of copies can be waiting.
	outageWaitCount = 50
	// maxRebaseCount is how often a save may win a conflict without being stored. A site whose round trip is
	// longer than the interval between other sites' saves would otherwise lose every put.
	maxRebaseCount = 2
)

func (u *upload) moveToConflictName(r *replica.Reconciliation, changes []*record.Change) (step, error) {
	u.lastVerifiedID = 0
	u.mayHaveHiddenCopy = changes[0].GetFile().IsConflictCopy
	return replan, r.MoveToConflictName(changes)
}

// supersede lets the stored head keep the name against queue.
func (u *upload) supersede(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) (step, error) {
	race, _ := replica.FindRace(queue, entry)
	if next, err := u.planStreamTransfer(r, queue[0], race.Base, getLastVersion(queue), entry.Version); next != nil || err != nil {
		return next, err
	}
	end := len(queue) - 1
	saves := listSinceTombstone(queue[:end])
	if !namespace.IsBackupTombstone(getLastVersion(queue)) || !slices.ContainsFunc(saves, writesData) {
		r.Supersede(queue)
		return replan, nil
	}
	// Only a backup would hold the last of saves, and the next save discards it.
	r.Supersede(slices.Concat(queue[:end-len(saves)], queue[end:]))
	return u.moveToConflictName(r, saves)
}

func writesData(change *record.Change) bool { return isSave(change) && getVersion(change).DataId == 0 }

// listSinceTombstone returns the longest suffix of changes that has no tombstone.
func listSinceTombstone(changes []*record.Change) []*record.Change {
	start := len(changes)
	for start > 0 && !isTombstone(changes[start-1]) {
		start--
	}
	return changes[start:]
}

// planRace carries out the merge of queue with a head that another gateway stored. It does so whether or not
// queue is ready, so that the remote change becomes visible in time.
func (u *upload) planRace(r *replica.Reconciliation, queue []*record.Change, isReady bool, entry *record.Entry, race merge.Race) (next step, mayPut bool, err error) {
	head, last := namespace.LocateVersion(entry), queue[len(queue)-1].GetFile()
	if queue[0].GetFile().IsConflictCopy && !last.Version.IsTombstone {
		if head.IsTombstone {
			return nil, true, nil
		}
		// A conflict copy never merges, because the competing file may be about to go away.
		next, err = u.planConflict(r, queue, entry, race)
		return next, false, err
	}
	if isMoved, err := r.MoveToVariantName(queue, entry); isMoved || err != nil {
		u.lastVerifiedID = 0
		return replan, false, err
	}
	local, next := u.addHash(last, head)
	if next != nil {
		return next, false, nil
	}
	// Equal bytes count as one file only if no earlier change of queue has to be stored first.
	race.HasEqualContent = isReady && namespace.HaveSameContent(local, head)
	race.Local.UneditedDataIDs = replica.ListUneditedDataIDs(last, local.Content.GetHash())
	result := merge.Content(race)
	// If this save was the head before, repeating it would hide the later versions from the saves that are based on it.
	if race.HasEqualContent && r.WasReplayed(queue[0].Id) && u.isHistoryIncomplete {
		result = merge.Result{Outcome: merge.KeepRemote}
	}
	if result.Outcome != merge.KeepBoth && merge.HasStreamConflict(race) && !isTransient(local.Name) {
		if next, err = u.copyEarlierStreams(r, last.Version, entry, race); next != nil || err != nil {
			return next, false, err
		}
	}
	if result.Outcome == merge.KeepLocal {
		next, err = u.planStreamTransfer(r, queue[0], race.Base, head, local)
	}
	if next != nil || err != nil {
		return next, false, err
	}
	switch result.Outcome {
	case merge.KeepLocal:
		if head.IsTombstone {
			return nil, true, nil
		}
		r.Rebase(queue, entry, false)
		next = replan
	case merge.KeepRemote:
		next, err = u.supersede(r, queue, entry)
	case merge.Combine:
		next = u.newCombineStep(queue, head, result, func(r *replica.Reconciliation) error {
			if result.Data == merge.Local {
				r.Rebase(queue, entry, false).GetFile().RebaseCount++
			} else {
				r.Supersede(queue)
			}
			return nil
		})
	case merge.KeepBoth:
		next, err = u.planConflict(r, queue, entry, race)
	}
	return next, false, err
}

// copyEarlierStreams makes a conflict copy of the earlier of local and the head of entry, since the merge discards one of
// its streams. It returns the step that must come first, if any. A repeated call makes no second copy.
func (u *upload) copyEarlierStreams(r *replica.Reconciliation, local *record.Version, entry *record.Entry, race merge.Race) (step, error) {
	if !u.isHeadConfirmed {
		return u.newConfirmStep(entry), nil
	}
	u.isHeadConfirmed = false
	earlier := local
	if race.IsLocalLater {
		earlier = namespace.LocateVersion(entry)
	}
	_, err := r.AddStreamConflictCopy(entry.DirectoryId, earlier)
	return nil, err
}

// planConflict gives the name to the later of two edits, the last of queue and the head of entry, and makes
// the other a conflict copy.
func (u *upload) planConflict(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry, race merge.Race) (step, error) {
	first, local, head := queue[0].GetFile(), getLastVersion(queue), namespace.LocateVersion(entry)
	// Only an old copy of the disk can lack a save that the same device made at this site, and its own saves may
	// have been stored, replaced and collected.
	hasSameAuthor := namespace.IsSameAuthor(namespace.GetAuthor(local), namespace.GetAuthor(head))
	mayBeOutdated := r.WasReplayed(queue[0].Id) && (hasSameAuthor || u.isHistoryIncomplete)
	mayWin := !mayBeOutdated && !race.Local.KeepsRenameSource && !first.IsConflictCopy && first.RebaseCount < maxRebaseCount
	winningSide, winner, loser := merge.Remote, head, local
	isLocalPreferred := race.IsLocalLater
	// An undo may be a viewer's that restores its header, so the other edit keeps the name.
	if isRemoteUndo := len(race.Remote.UneditedDataIDs) > 0; isRemoteUndo != (len(race.Local.UneditedDataIDs) > 0) {
		isLocalPreferred = isRemoteUndo
	}
	if head.IsTombstone || mayWin && isLocalPreferred {
		winningSide, winner, loser = merge.Local, local, head
	}
	evidence := conflict.Evidence{Operation: conflict.OperationCollision, Name: r.ClassifyName(namespace.NewKey(entry.DirectoryId, local.Name), loser)}
	if savestep.GetRenameSource(entry.DirectoryId, loser).DirectoryID == entry.DirectoryId {
		isBackup, isRedundant, err := classifyBackup(r, entry.DirectoryId, loser, winner, winningSide == merge.Remote)
		// An application uses its backup name at each save. A name that neither site has used twice may be a user's archive.
		if isBackup && loser.RenamedFrom == "" && !reusesName(entry.DirectoryId, queue) {
			if !u.isHeadConfirmed {
				return u.newConfirmStep(entry), err
			}
			isBackup, isRedundant = u.headReusesName, isRedundant && u.headReusesName
		}
		if err != nil || isBackup && !isRedundant && u.hold(queue[len(queue)-1], savestep.FastStepTimeout) { // Its save may be about to finish.
			return nil, err
		}
		if isRedundant {
			evidence.Name = max(evidence.Name, conflict.ClassifyBackupName(loser))
		}
	}
	decision := conflict.Decide(evidence, conflict.CompareNothing)
	needsCopy := decision.Verdict == conflict.VerdictDiverged
	if needsCopy && !u.isHeadConfirmed {
		return u.newConfirmStep(entry), nil
	}
	u.isHeadConfirmed = false
	resolve := func(r *replica.Reconciliation) error {
		if needsCopy && !first.IsConflictCopy {
			u.conflictCount.Add(1)
			u.config.Logger.Info("conflict", "name", local.Name, "winning_site", winner.Site, "losing_site", loser.Site, "losing_size", loser.Content.GetSize())
		}
		if decision.Verdict == conflict.VerdictAmbiguous && namespace.IsLive(loser) {
			r.AddNotice(decision.Notice, namespace.GetAuthor(winner), entry.DirectoryId, loser)
		}
		return u.assignName(r, queue, entry, winningSide, needsCopy)
	}
	if winningSide == merge.Remote && merge.HasStreamConflict(race) { // The copy has the local stream.
		race.IsLocalLater = false
	}
	isSameFile := !head.IsTombstone && !first.IsConflictCopy // Two copies that claim one name have no streams in common.
	if result := merge.Streams(race, winningSide); isSameFile && result.Outcome == merge.Combine {
		return u.newCombineStep(queue, head, result, resolve), nil
	}
	return replan, resolve(r)
}

// reusesName is savestep.ReplacesBackup for the last change of queue.
func reusesName(directoryID uint64, queue []*record.Change) bool {
	earlier := make([]*record.Version, len(queue))
	for index, change := range queue {
		earlier[index] = getVersion(change)
	}
	return savestep.ReplacesBackup(directoryID, getLastVersion(queue), earlier)
}

// assignName lets the data of winningSide, queue or entry, have the name. With needsCopy, the other becomes a conflict copy.
func (u *upload) assignName(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry, winningSide merge.Side, needsCopy bool) error {
	switch {
	case winningSide == merge.Local && needsCopy:
		return r.RebaseAfterCopy(queue, entry)
	case winningSide == merge.Local:
		r.Rebase(queue, entry, true).GetFile().RebaseCount++
	case needsCopy:
		_, err := u.moveToConflictName(r, queue)
		return err
	default:
		r.Supersede(queue)
	}
	return nil
}

// classifyBackup reports whether loser and winner are backups of one file, and whether loser is then old
// content that the file's history holds or, with isLocal, will hold.
func classifyBackup(r *replica.Reconciliation, directoryID uint64, loser, winner *record.Version, isLocal bool) (isBackup, isRedundant bool, err error) {
	source := savestep.GetRenameSource(directoryID, loser)
	successor, err := r.Lookup(source)
	isBackup = err == nil && savestep.AreRacingBackups(directoryID, loser, winner, successor.Version)
	if !isBackup || !savestep.IsRedundantBackup(loser, successor.Version) {
		return isBackup, false, err
	}
	if loser.WasStoredWhenRenamed || isLocal && loser.RenamedFrom != "" { // Its tombstone makes racing saves keep its edit.
		return true, true, nil
	}
	entry, err := r.GetEntry(source)
	if err != nil {
		return true, false, err
	}
	candidates := []*record.Version{entry.GetVersion()}
	if isLocal {
		copies, err := r.ListPendingCopies(source)
		if err != nil {
			return true, false, err
		}
		candidates = append(copies, successor.Version)
	}
	return true, slices.ContainsFunc(candidates, func(candidate *record.Version) bool { return savestep.FollowsBackup(loser, candidate) }), nil
}

// planCopyName reports whether queue may be stored at its name. A conflict copy may not if its save
// has a copy already, nor for a while if an earlier name could still turn out to hold one.
func (u *upload) planCopyName(r *replica.Reconciliation, queue []*record.Change, readyCount int, entry *record.Entry) (next step, mayClaim bool, err error) {
	last := queue[len(queue)-1]
	if isUnrelated, err := r.ReplacesUnrelatedCopy(queue, entry.GetVersion()); err != nil {
		return nil, false, err
	} else if isUnrelated {
		r.RestartCopy(queue)
		return replan, false, nil
	}
	if !queue[0].GetFile().IsConflictCopy || getVersion(last).ConflictOf == "" || getVersion(last).IsTombstone || last.GetFile().IsMetadataOnly {
		return nil, true, nil
	}
	competing, err := r.FindCompetingCopies(u.task.key, getVersion(last))
	switch {
	case err != nil:
		return nil, false, err
	case (competing.IsRedundant || replica.CoversCopy(entry.GetVersion(), getVersion(last))) && readyCount == len(queue):
		u.mayHaveHiddenCopy = true
		r.RetireRedundantCopy(queue)
		return replan, false, nil
	case replica.CoversCopy(entry.GetVersion(), getVersion(last)):
		next, err = u.releaseCopyPrefix(r, queue, readyCount)
		return next, false, err
	case queue[0].GetFile().BaseWasLive: // It supersedes the copy at its name.
	case competing.HasEarlierFree:
		next, err = u.moveToConflictName(r, queue)
		return next, false, err
	case competing.EarlierPending != nil && r.MayBeCopiedElsewhere(last.GetFile()):
		next, mayClaim = u.awaitEarlierName(queue[0], competing.EarlierPending)
		return next, mayClaim, nil
	}
	return nil, true, nil
}

// awaitEarlierName reports whether the copy that starts with first has waited for earlierNameTimeout, not counting an
// outage. Otherwise the task runs again when the name of earlier changes, or after the returned step.
func (u *upload) awaitEarlierName(first, earlier *record.Change) (next step, hasTimedOut bool) {
	now, isOutage := u.config.Runtime.Now(), !u.config.Feed.IsCurrent()
	if isOutage {
		u.scheduler.clearBlocked(first)
		return u.newWaitStep(new(int)), false
	}
	waitDuration := now.Sub(u.scheduler.recordBlocked(first, now, false)).Abs()
	if waitDuration >= earlierNameTimeout {
		return nil, true
	}
	u.scheduler.wakeAfter(u.task.job, earlierNameTimeout-waitDuration)
	u.scheduler.wakeAfterName(successor{job: newJob(first), blockerID: math.MaxUint64}, earlier)
	return nil, false
}

// releaseCopyPrefix handles a redundant conflict copy of which only readyCount changes are ready. The prerequisites of the
// rest can wait for those: a directory for a tombstone, or the other half of a swap for a rename.
func (u *upload) releaseCopyPrefix(r *replica.Reconciliation, queue []*record.Change, readyCount int) (step, error) {
	prefix := queue[:readyCount]
	if count := readyCount - len(listSinceTombstone(prefix)); count > 0 {
		r.RetireRedundantPrefix(queue, count)
		return replan, nil
	}
	isInPrefix := func(change *record.Change) bool { return slices.Contains(prefix, change) }
	awaitsPrefix := func(prerequisite *record.Change) bool {
		return !isInPrefix(prerequisite) && u.awaits(r, prerequisite, isInPrefix)
	}
	if readyCount == 0 || !slices.ContainsFunc(listPendingPrerequisites(r, queue[readyCount:]), awaitsPrefix) {
		return nil, nil
	}
	r.DetachCopyPrefix(queue, readyCount)
	return u.moveToConflictName(r, prefix) // What waits for it counts on its data being under a name.
}

// newWaitStep returns the step that waits for copyNameWait, and increments count. An outage resets it.
func (u *upload) newWaitStep(count *int) step {
	if *count++; !u.config.Feed.IsCurrent() {
		*count = 0
	}
	return func(ctx context.Context) (err error) {
		for range outageWaitCount {
			if err = platform.Sleep(ctx, u.config.Runtime, copyNameWait); err != nil || u.config.Feed.IsCurrent() {
				break
			}
		}
		return err
	}
}

// newConfirmStep returns the step that brings the index up to the bucket's head of the key. A site that is
// catching up passes through versions that have been replaced since, and those need no conflict copy.
func (u *upload) newConfirmStep(entry *record.Entry) step {
	return func(context.Context) error {
		stored, err := history.ReadEntry(u.runContext, u.config.Store, u.task.key.ObjectKey(), "")
		u.headReusesName = err == nil && savestep.ReplacesBackup(entry.DirectoryId, stored.Header.Head, slices.Concat(stored.Header.History, stored.Header.Tombstones, []*record.Version{stored.Header.Parent}))
		if err == nil && stored.Header.Generation > entry.Generation {
			err = u.publish(&record.Record{Kind: &record.Record_Outcome{Outcome: namespace.NewEntry(stored.Header, stored.ETag, stored.VersionID)}})
		}
		if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, record.ErrCorrupt) {
			err = nil // An adopted file has no entry object, and a damaged one has no better head to offer.
		}
		u.isHeadConfirmed = err == nil
		return err
	}
}

// addHash returns the version of file, with its content hash if it could equal head or the version that
// its writer opened. Otherwise it returns the step that computes the hash.
func (u *upload) addHash(file *record.FileChange, head *record.Version) (*record.Version, step) {
	local, content := file.Version, file.Version.Content
	mayBeEqual := len(file.OpenedHash) > 0 || namespace.IsLive(head) && content.GetSize() == head.Content.GetSize()
	if local.IsTombstone || len(content.GetHash()) > 0 || !mayBeEqual {
		return local, nil
	}
	if manifest, ok := u.manifests[content.LocalId]; ok {
		local = proto.CloneOf(local)
		local.Content.Hash = manifest.GetHash()
		return local, nil
	}
	return nil, func(context.Context) error {
		ctx, cancel := u.config.Runtime.WithTimeout(u.runContext, hashTimeout)
		defer cancel()
		// Equal content shares every chunk with head, so this uploads nothing. Content that fails here
		// counts as different, which keeps both.
		if _, _, err := u.prepare(ctx, content, namespace.GetLastLive(head).GetContent(), nil); err != nil {
			u.recordManifest(content, nil)
		}
		return nil
	}
}
