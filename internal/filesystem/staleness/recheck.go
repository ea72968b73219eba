package staleness

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A recheck repeats the verdict on an acknowledged save, with the evidence that the acknowledgement did not
// wait for: the user's records from other offices, and the comparison of a large or uncached file. Its record in
// RecheckTable commits with the save, and retains the content of the replaced version.

// recheckDelay is the time before each attempt at a recheck.
const recheckDelay = 100 * time.Millisecond

// maxRecordDelay exceeds the time for which an office with 300 busy users holds back a load record.
const maxRecordDelay = 30 * time.Minute

// recheckQueues holds the IDs of the rechecks. Each queue runs one at a time, and an outage does not block comparing.
type recheckQueues struct{ fetching, comparing, delayed *platform.TimerQueue[uint64] }

func makeRecheckKey(recheck *record.SaveReview) []byte {
	if recheck.IsDelayed {
		return localstate.MakeKey(localstate.DelayedTable, recheck.SaveId)
	}
	return localstate.MakeKey(localstate.RecheckTable, recheck.SaveId)
}

func (tracker *Tracker) loadRechecks() error {
	return tracker.host.Read(func(view *replica.View) error {
		queue := func(_ []byte, recheck *record.SaveReview) { tracker.queueRecheck(recheck) }
		return errors.Join(localstate.Scan(view, []byte{localstate.RecheckTable}, queue), localstate.Scan(view, []byte{localstate.DelayedTable}, queue))
	})
}

// getRetainedContent returns nil for the delayed recheck of a first edit, which is too common to hold up a collection. What
// that has replaced is stored, and is a handoff version, which only an administrator's release deletes so soon.
func getRetainedContent(recheck *record.SaveReview) *record.Content {
	if recheck.Rebase != nil {
		return recheck.Saved.Content
	} else if isDelayedFirstEdit(recheck) {
		return nil
	}
	return recheck.Replaced.Content
}

// isDelayedFirstEdit reports whether recheck is or was delayed, and only a first read supports its save.
func isDelayedFirstEdit(recheck *record.SaveReview) bool {
	return (recheck.IsDelayed || recheck.Time != 0) && recheck.NamesReplaced && recheck.Record.GetIsFirstRead()
}

func (tracker *Tracker) queueRecheck(recheck *record.SaveReview) {
	tracker.config.Cache.Retain(getRetainedContent(recheck))
	switch {
	case recheck.IsDelayed:
		tracker.rechecks.delayed.Add(recheck.SaveId)
	case recheck.AwaitsRecords:
		tracker.rechecks.fetching.Add(recheck.SaveId)
	default:
		tracker.rechecks.comparing.Add(recheck.SaveId)
	}
}

// scheduleRecheck records a recheck of the save saveID, if further evidence could show that it has diverged.
func (t *Transaction) scheduleRecheck(check *Check, saveID uint64) {
	evidence, found := check.evidence, check.Found
	mayHaveTravelled := !found.IsSameDevice && check.decideWithRecord(conflict.RecordOther) == conflict.VerdictDiverged
	awaitsRecords := mayHaveTravelled && t.Tracker.config.Loads.RequestFetch(check.Client.User)
	if check.dependsOnLateRecord() { // Most first edits do, so they start no fetch of their own.
		mayHaveTravelled, awaitsRecords = true, t.Tracker.config.Loads.IsFetching(check.Client.User)
	}
	isDelayed := !awaitsRecords && !check.isComparisonDeferred
	if isDelayed && (!mayHaveTravelled || !needsDelayedRecheck(found, check.Replaced.Version)) {
		return
	}
	recheck := &record.SaveReview{
		SaveId: saveID, DirectoryId: check.Key.DirectoryID, Client: localstate.EncodeClient(check.Client), AwaitsRecords: awaitsRecords || isDelayed, IsDelayed: isDelayed,
		Saved: &record.Version{Content: check.Incoming.Content, Streams: check.Incoming.Streams}, Replaced: check.Replaced.Version,
		Record: found.Record, IsSameDevice: found.IsSameDevice, IsSameSite: found.IsSameSite, NamesReplaced: found.NamesCurrentVersion,
		IsLockCurrent: evidence.Lock == conflict.LockCurrent, WasCurrent: check.Verdict == conflict.VerdictCurrent || check.owesNotice,
		IsPartial: check.isPartial(),
	}
	if evidence.IsLiveElsewhere && found.State == conflict.RecordNone { // It needs no notice, only the copy for a late record.
		recheck.WasCurrent = false
	}
	recheck.PathHashes = localstate.ListPathHashes(t.View, check.Key.DirectoryID)
	t.putRecheck(recheck)
}

// needsDelayedRecheck excludes local content that the recheck retains, which would occupy the journal for maxRecordDelay.
func needsDelayedRecheck(found DeviceRecord, replaced *record.Version) bool {
	return found.State == conflict.RecordNone && replaced.Content.GetLocalId() == 0 || found.reliesOnFirstRead()
}

func (t *Transaction) putRecheck(recheck *record.SaveReview) {
	t.PutRecord(makeRecheckKey(recheck), recheck)
	t.OnCommit(func() { t.Tracker.queueRecheck(recheck) })
}

func (t *Transaction) removeRecheck(recheck *record.SaveReview) {
	t.PutLocal(makeRecheckKey(recheck), nil)
	t.OnCommit(func() { t.Tracker.config.Cache.Release(getRetainedContent(recheck)) })
}

func makeSuspendedPrefix(key namespace.Key, user string) []byte {
	return localstate.MakeKey(localstate.SuspendedTable, key.DirectoryID, key.Name, user)
}

// suspendRecheck keeps recheck for resumeRechecks. The save's mark, or else the handoff period, retains the replaced version.
func (t *Transaction) suspendRecheck(recheck *record.SaveReview) {
	suspended := proto.CloneOf(recheck)
	suspended.Time = t.Tracker.now().UnixNano()
	key := namespace.NewKey(t.ResolveDirectoryID(recheck.DirectoryId), recheck.Replaced.Name)
	t.PutRecord(binary.BigEndian.AppendUint64(makeSuspendedPrefix(key, recheck.Client.User), recheck.SaveId), suspended)
	t.OnCommit(func() { t.Tracker.config.Loads.ResetFetchTime(recheck.Client.User) }) // Only the user's own requests fetch from now on.
}

// resumeRechecks repeats the suspended rechecks of the saves by user at key, of which a load record has arrived.
func (t *Transaction) resumeRechecks(key namespace.Key, user string) error {
	var localKeys [][]byte
	var rechecks []*record.SaveReview
	err := localstate.Scan(t.View, makeSuspendedPrefix(key, user), func(localKey []byte, recheck *record.SaveReview) {
		localKeys, rechecks = append(localKeys, slices.Clone(localKey)), append(rechecks, recheck)
	})
	if err != nil || len(rechecks) == 0 {
		return err
	}
	shown, err := t.Lookup(key)
	for index, recheck := range rechecks {
		if t.PutLocal(localKeys[index], nil); shown.IsLive() || isDelayedFirstEdit(recheck) { // That one has made no notice.
			recheck.IsDelayed = false
			t.putRecheck(recheck)
		}
	}
	return err
}

func (tracker *Tracker) runRecheck(ctx context.Context, saveID uint64) (isDone bool) {
	var recheck *record.SaveReview
	err := tracker.host.Read(func(view *replica.View) (err error) {
		if recheck, err = localstate.Get[record.SaveReview](view, localstate.MakeKey(localstate.RecheckTable, saveID)); recheck == nil && err == nil {
			recheck, err = localstate.Get[record.SaveReview](view, localstate.MakeKey(localstate.DelayedTable, saveID))
		}
		return err
	})
	if recheck != nil {
		err = tracker.recheckSave(ctx, recheck)
	}
	if errors.Is(err, ErrDiskFull) || errors.Is(err, ErrUnavailable) {
		return false
	}
	if err != nil && ctx.Err() == nil {
		tracker.config.Logger.Warn("the review of a save waits for the next start", "name", recheck.GetReplaced().GetName(), "error", err)
	}
	return true
}

func (tracker *Tracker) recheckSave(ctx context.Context, recheck *record.SaveReview) error {
	if recheck.IsUnproven {
		return tracker.recheckUnprovenSave(ctx, recheck)
	}
	if recheck.Rebase != nil {
		return tracker.runLateRebase(ctx, recheck)
	}
	if recheck.CopiesStoredVersion {
		return tracker.copyStoredVersion(ctx, recheck)
	}
	found, err := tracker.selectRecheckedRecord(ctx, recheck)
	if err != nil {
		return err
	}
	hasLateRecord := found.State == conflict.RecordBoth && recheck.Record.GetIsFirstRead() && recheck.Record.Previous == nil
	compared, isReplacedLost := recheck, false
	if hasLateRecord {
		if compared, isReplacedLost, err = tracker.resolveLateRecheck(ctx, recheck); err != nil {
			return err
		}
	}
	var unrecorded *record.Version
	if found.State == conflict.RecordCurrent && found.Record.GetMayFollowLostRecord() {
		if unrecorded, err = tracker.findVersionBeforeRestart(ctx, recheck); err != nil {
			return err
		} else if unrecorded != nil {
			found.State, found.Record = conflict.RecordBoth, proto.CloneOf(found.Record)
			setPrevious(found.Record, newLoadRecord(unrecorded))
		}
	}
	// A save with any other evidence for or against it has no recheck.
	client := localstate.DecodeClient(recheck.Client)
	evidence := conflict.Evidence{BaseEvidence: found.describeBase(recheck.Replaced), IsOwnSave: tracker.isOwnLocalSave(recheck.Replaced, client, found.Record)}
	_ = tracker.host.Read(func(view *replica.View) error { // The callback returns no error.
		key := namespace.NewKey(recheck.DirectoryId, recheck.Replaced.Name)
		evidence.Name, evidence.CopiesAmbiguous = view.ClassifyName(key, recheck.Replaced), tracker.copiesAmbiguous(view, key)
		return nil
	})
	if recheck.IsLockCurrent {
		evidence.Lock = conflict.LockCurrent
	}
	decision, rule := conflict.DecideWithRule(evidence, func(kind conflict.Comparison) (origin conflict.Origin) {
		if err == nil {
			origin, err = tracker.compareRechecked(ctx, compared, found, kind)
		}
		return origin
	})
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	if isReplacedLost {
		decision.Verdict = min(decision.Verdict, conflict.VerdictAmbiguous)
	}
	// No sync is needed, because a crash repeats the recheck.
	return tracker.host.UpdateIn(recheck.DirectoryId, func(t *Transaction) error {
		t.removeRecheck(recheck)
		t.countRule(rule)
		if decision.Verdict != conflict.VerdictDiverged && !recheck.IsDelayed && recheck.AwaitsRecords && needsDelayedRecheck(found, recheck.Replaced) {
			delayed := proto.CloneOf(recheck)
			delayed.IsDelayed, delayed.WasCurrent = true, recheck.WasCurrent && decision.Verdict == conflict.VerdictCurrent
			t.putRecheck(delayed)
		} else if lacksRecord := !recheck.WasCurrent && found.State == conflict.RecordNone || found.reliesOnFirstRead(); recheck.IsDelayed && lacksRecord && decision.Verdict != conflict.VerdictDiverged {
			t.suspendRecheck(recheck)
		}
		if hasLateRecord && recheck.IsPartial && decision.Verdict == conflict.VerdictCurrent {
			if err := t.amendPartialSave(recheck, found.Record); err != nil {
				return err
			}
		}
		if hasNotice := !recheck.WasCurrent && unrecorded == nil; hasNotice && decision.Verdict == conflict.VerdictAmbiguous {
			return nil
		}
		directoryID, err := t.Executor.FindLiveSuccessor(recheck.DirectoryId)
		if err != nil {
			return err
		}
		return t.Executor.ApplyDecision(decision, Replacement{Client: client, DirectoryID: directoryID, Version: compared.Replaced})
	})
}

// compareRechecked is compareSave for a recheck, which may wait for the store.
func (tracker *Tracker) compareRechecked(ctx context.Context, recheck *record.SaveReview, found DeviceRecord, kind conflict.Comparison) (conflict.Origin, error) {
	request := newComparison(recheck.Saved, recheck.Replaced, found)
	if kind == conflict.CompareEqualToLoadedCopy {
		err := tracker.host.Read(func(view *replica.View) error {
			key := namespace.NewKey(view.ResolveDirectoryID(recheck.DirectoryId), recheck.Replaced.Name)
			return tracker.selectLoadedCopies(view, key, localstate.DecodeClient(recheck.Client), request)
		})
		return tracker.config.Contents.Evaluate(ctx, request).Origin, err
	}
	var isGuess bool
	if kind == conflict.CompareEqualToCurrent {
		request.Older = comparison.Prefix{}
	} else if found.State == conflict.RecordBoth {
		var err error
		if isGuess, err = tracker.fetchCompared(ctx, recheck, request); err != nil {
			return conflict.OriginUnknown, err
		}
	}
	origin := tracker.config.Contents.FindOrigin(ctx, request)
	if isGuess && origin.HoldsChanges() { // The changes since one version say nothing about those since another.
		return conflict.OriginLikelyNewer, nil
	}
	return origin, nil
}

// selectRecheckedRecord selects the device's record again. The save has changed the local records, so of
// those only the one that it was judged by counts.
func (tracker *Tracker) selectRecheckedRecord(ctx context.Context, recheck *record.SaveReview) (found DeviceRecord, err error) {
	client, replaced := localstate.DecodeClient(recheck.Client), recheck.Replaced
	var candidates []conflict.Candidate
	if recheck.AwaitsRecords {
		tracker.config.Loads.RequestFetch(client.User)
		if err := tracker.config.Loads.WaitFetched(ctx, client.User); err != nil {
			return found, err
		}
		err = tracker.host.Read(func(view *replica.View) (err error) {
			key := namespace.NewKey(view.ResolveDirectoryID(recheck.DirectoryId), replaced.Name)
			candidates, err = tracker.listPathCandidates(view, key, append(localstate.ListPathHashes(view, key.DirectoryID), recheck.PathHashes...), client, replaced)
			return err
		})
		candidates = slices.DeleteFunc(candidates, func(candidate conflict.Candidate) bool {
			return candidate.IsSameSite || candidate.Record.SaveTime > replaced.SaveTime
		})
	}
	if judged := recheck.Record; judged != nil {
		for _, late := range candidates {
			if late.IsSameDevice && recheck.IsSameDevice && recheck.IsSameSite && recheck.NamesReplaced {
				judged = cmp.Or(tracker.addLateRecord(judged, late.Record), judged)
			}
		}
		candidates = append(candidates, conflict.Candidate{
			Record: judged, NamesCurrentVersion: recheck.NamesReplaced,
			IsSameDevice: recheck.IsSameDevice, IsSameSite: recheck.IsSameSite, IsSameAddress: recheck.Record.Address == client.Address,
		})
	}
	return describeRecord(conflict.SelectRecord(candidates), client, replaced), err
}
