package vfs

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A review repeats the verdict on an acknowledged save, with the evidence that the acknowledgement did not
// wait for: the user's records from other offices, and the comparison of a large or uncached file. Its record in
// ReviewTable commits with the save, and retains the content of the replaced version.

// reviewDelay is the time before each attempt at a review.
const reviewDelay = 100 * time.Millisecond

// maxRecordDelay exceeds the time for which an office with 300 busy users holds back a load record.
const maxRecordDelay = 30 * time.Minute

// reviewQueues holds the IDs of the reviews. Each queue runs one at a time, and an outage does not block comparing.
type reviewQueues struct{ fetching, comparing, delayed *platform.TimerQueue[uint64] }

func makeReviewKey(review *record.SaveReview) []byte {
	if review.IsDelayed {
		return localstate.MakeKey(localstate.DelayedTable, review.SaveId)
	}
	return localstate.MakeKey(localstate.ReviewTable, review.SaveId)
}

func (v *Volume) loadReviews() error {
	return v.read(func(view *replica.View) error {
		queue := func(_ []byte, review *record.SaveReview) { v.queueReview(review) }
		return errors.Join(localstate.Scan(view, []byte{localstate.ReviewTable}, queue), localstate.Scan(view, []byte{localstate.DelayedTable}, queue))
	})
}

// getRetainedContent returns nil for the delayed review of a first edit, which is too common to hold up a collection. What
// that has replaced is stored, and is a handoff version, which only an administrator's release deletes so soon.
func getRetainedContent(review *record.SaveReview) *record.Content {
	if review.Rebase != nil {
		return review.Saved.Content
	} else if isDelayedFirstEdit(review) {
		return nil
	}
	return review.Replaced.Content
}

// isDelayedFirstEdit reports whether review is or was delayed, and only a first read supports its save.
func isDelayedFirstEdit(review *record.SaveReview) bool {
	return (review.IsDelayed || review.Time != 0) && review.NamesReplaced && review.Record.GetIsFirstRead()
}

func (v *Volume) queueReview(review *record.SaveReview) {
	v.config.Cache.Retain(getRetainedContent(review))
	switch {
	case review.IsDelayed:
		v.reviews.delayed.Add(review.SaveId)
	case review.AwaitsRecords:
		v.reviews.fetching.Add(review.SaveId)
	default:
		v.reviews.comparing.Add(review.SaveId)
	}
}

// scheduleReview records a review of the save saveID, if further evidence could show that it has diverged.
func (t *transaction) scheduleReview(check *saveCheck, saveID uint64) {
	evidence, found := check.evidence, check.found
	mayHaveTravelled := !found.IsSameDevice && check.decideWithRecord(conflict.RecordOther) == conflict.VerdictDiverged
	awaitsRecords := mayHaveTravelled && t.volume.config.Loads.RequestFetch(check.client.User)
	if check.dependsOnLateRecord() { // Most first edits do, so they start no fetch of their own.
		mayHaveTravelled, awaitsRecords = true, t.volume.config.Loads.IsFetching(check.client.User)
	}
	isDelayed := !awaitsRecords && !check.isComparisonDeferred
	if isDelayed && (!mayHaveTravelled || !needsDelayedReview(found, check.replaced.Version)) {
		return
	}
	review := &record.SaveReview{
		SaveId: saveID, DirectoryId: check.key.DirectoryID, Client: localstate.EncodeClient(check.client), AwaitsRecords: awaitsRecords || isDelayed, IsDelayed: isDelayed,
		Saved: &record.Version{Content: check.incoming.Content, Streams: check.incoming.Streams}, Replaced: check.replaced.Version,
		Record: found.Record, IsSameDevice: found.IsSameDevice, IsSameSite: found.IsSameSite, NamesReplaced: found.NamesCurrentVersion,
		IsLockCurrent: evidence.Lock == conflict.LockCurrent, WasCurrent: check.Verdict == conflict.VerdictCurrent || check.owesNotice,
		IsPartial: check.isPartial(),
	}
	if evidence.IsLiveElsewhere && found.state == conflict.RecordNone { // It needs no notice, only the copy for a late record.
		review.WasCurrent = false
	}
	review.PathHashes = localstate.ListPathHashes(t.View, check.key.DirectoryID)
	t.putReview(review)
}

// needsDelayedReview excludes local content that the review retains, which would occupy the journal for maxRecordDelay.
func needsDelayedReview(found deviceRecord, replaced *record.Version) bool {
	return found.state == conflict.RecordNone && replaced.Content.GetLocalId() == 0 || found.reliesOnFirstRead()
}

func (t *transaction) putReview(review *record.SaveReview) {
	t.PutRecord(makeReviewKey(review), review)
	t.onCommit(func() { t.volume.queueReview(review) })
}

func (t *transaction) removeReview(review *record.SaveReview) {
	t.PutLocal(makeReviewKey(review), nil)
	t.onCommit(func() { t.volume.config.Cache.Release(getRetainedContent(review)) })
}

func makeSuspendedPrefix(key namespace.Key, user string) []byte {
	return localstate.MakeKey(localstate.SuspendedTable, key.DirectoryID, key.Name, user)
}

// suspendReview keeps review for resumeReviews. The save's mark, or else the handoff period, retains the replaced version.
func (t *transaction) suspendReview(review *record.SaveReview) {
	suspended := proto.CloneOf(review)
	suspended.Time = t.volume.now().UnixNano()
	key := namespace.NewKey(t.ResolveDirectoryID(review.DirectoryId), review.Replaced.Name)
	t.PutRecord(binary.BigEndian.AppendUint64(makeSuspendedPrefix(key, review.Client.User), review.SaveId), suspended)
	t.onCommit(func() { t.volume.config.Loads.ResetFetchTime(review.Client.User) }) // Only the user's own requests fetch from now on.
}

// resumeReviews repeats the suspended reviews of the saves by user at key, of which a load record has arrived.
func (t *transaction) resumeReviews(key namespace.Key, user string) error {
	var localKeys [][]byte
	var reviews []*record.SaveReview
	err := localstate.Scan(t.View, makeSuspendedPrefix(key, user), func(localKey []byte, review *record.SaveReview) {
		localKeys, reviews = append(localKeys, slices.Clone(localKey)), append(reviews, review)
	})
	if err != nil || len(reviews) == 0 {
		return err
	}
	shown, err := t.Lookup(key)
	for index, review := range reviews {
		if t.PutLocal(localKeys[index], nil); shown.IsLive() || isDelayedFirstEdit(review) { // That one has made no notice.
			review.IsDelayed = false
			t.putReview(review)
		}
	}
	return err
}

func (v *Volume) runReview(ctx context.Context, saveID uint64) (isDone bool) {
	var review *record.SaveReview
	err := v.read(func(view *replica.View) (err error) {
		if review, err = localstate.Get[record.SaveReview](view, localstate.MakeKey(localstate.ReviewTable, saveID)); review == nil && err == nil {
			review, err = localstate.Get[record.SaveReview](view, localstate.MakeKey(localstate.DelayedTable, saveID))
		}
		return err
	})
	if review != nil {
		err = v.reviewSave(ctx, review)
	}
	if errors.Is(err, ErrDiskFull) || errors.Is(err, ErrUnavailable) {
		return false
	}
	if err != nil && ctx.Err() == nil {
		v.config.Logger.Warn("the review of a save waits for the next start", "name", review.GetReplaced().GetName(), "error", err)
	}
	return true
}

func (v *Volume) reviewSave(ctx context.Context, review *record.SaveReview) error {
	if review.IsUnproven {
		return v.reviewUnprovenSave(ctx, review)
	}
	if review.Rebase != nil {
		return v.runLateRebase(ctx, review)
	}
	if review.CopiesStoredVersion {
		return v.copyStoredVersion(ctx, review)
	}
	found, err := v.selectReviewedRecord(ctx, review)
	if err != nil {
		return err
	}
	hasLateRecord := found.state == conflict.RecordBoth && review.Record.GetIsFirstRead() && review.Record.Previous == nil
	compared, isReplacedLost := review, false
	if hasLateRecord {
		if compared, isReplacedLost, err = v.resolveLateReview(ctx, review); err != nil {
			return err
		}
	}
	var unrecorded *record.Version
	if found.state == conflict.RecordCurrent && found.Record.GetMayFollowLostRecord() {
		if unrecorded, err = v.findVersionBeforeRestart(ctx, review); err != nil {
			return err
		} else if unrecorded != nil {
			found.state, found.Record = conflict.RecordBoth, proto.CloneOf(found.Record)
			setPrevious(found.Record, newLoadRecord(unrecorded))
		}
	}
	// A save with any other evidence for or against it has no review.
	client := localstate.DecodeClient(review.Client)
	evidence := conflict.Evidence{BaseEvidence: found.describeBase(review.Replaced), IsOwnSave: v.isOwnLocalSave(review.Replaced, client, found.Record)}
	_ = v.read(func(view *replica.View) error { // The callback returns no error.
		key := namespace.NewKey(review.DirectoryId, review.Replaced.Name)
		evidence.Name, evidence.CopiesAmbiguous = view.ClassifyName(key, review.Replaced), v.copiesAmbiguous(view, key)
		return nil
	})
	if review.IsLockCurrent {
		evidence.Lock = conflict.LockCurrent
	}
	decision := conflict.Decide(evidence, func(kind conflict.Comparison) (origin conflict.Origin) {
		if err == nil {
			origin, err = v.compareReviewed(ctx, compared, found, kind)
		}
		return origin
	})
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	if isReplacedLost {
		decision.Verdict = min(decision.Verdict, conflict.VerdictAmbiguous)
	}
	// No sync is needed, because a crash repeats the review.
	return v.updateIn(review.DirectoryId, func(t *transaction) error {
		t.removeReview(review)
		if decision.Verdict != conflict.VerdictDiverged && !review.IsDelayed && review.AwaitsRecords && needsDelayedReview(found, review.Replaced) {
			delayed := proto.CloneOf(review)
			delayed.IsDelayed, delayed.WasCurrent = true, review.WasCurrent && decision.Verdict == conflict.VerdictCurrent
			t.putReview(delayed)
		} else if lacksRecord := !review.WasCurrent && found.state == conflict.RecordNone || found.reliesOnFirstRead(); review.IsDelayed && lacksRecord && decision.Verdict != conflict.VerdictDiverged {
			t.suspendReview(review)
		}
		if hasLateRecord && review.IsPartial && decision.Verdict == conflict.VerdictCurrent {
			if err := t.amendPartialSave(review, found.Record); err != nil {
				return err
			}
		}
		if hasNotice := !review.WasCurrent && unrecorded == nil; hasNotice && decision.Verdict == conflict.VerdictAmbiguous {
			return nil
		}
		directoryID, err := t.findLiveSuccessor(review.DirectoryId)
		if err != nil {
			return err
		}
		return t.applyDecision(decision, replacement{client: client, directoryID: directoryID, version: compared.Replaced})
	})
}

// compareReviewed is compareSave for a review, which may wait for the store.
func (v *Volume) compareReviewed(ctx context.Context, review *record.SaveReview, found deviceRecord, kind conflict.Comparison) (conflict.Origin, error) {
	request := newComparison(review.Saved, review.Replaced, found)
	if kind == conflict.CompareEqualToLoadedCopy {
		err := v.read(func(view *replica.View) error {
			key := namespace.NewKey(view.ResolveDirectoryID(review.DirectoryId), review.Replaced.Name)
			return v.selectLoadedCopies(view, key, localstate.DecodeClient(review.Client), request)
		})
		return v.evaluateComparison(ctx, request).origin, err
	}
	var isGuess bool
	if kind == conflict.CompareEqualToCurrent {
		request.older = contentPrefix{}
	} else if found.state == conflict.RecordBoth {
		var err error
		if isGuess, err = v.fetchCompared(ctx, review, request); err != nil {
			return conflict.OriginUnknown, err
		}
	}
	origin := v.findOrigin(ctx, request)
	if isGuess && origin.HoldsChanges() { // The changes since one version say nothing about those since another.
		return conflict.OriginLikelyNewer, nil
	}
	return origin, nil
}

// selectReviewedRecord selects the device's record again. The save has changed the local records, so of
// those only the one that it was judged by counts.
func (v *Volume) selectReviewedRecord(ctx context.Context, review *record.SaveReview) (found deviceRecord, err error) {
	client, replaced := localstate.DecodeClient(review.Client), review.Replaced
	var candidates []conflict.Candidate
	if review.AwaitsRecords {
		v.config.Loads.RequestFetch(client.User)
		if err := v.config.Loads.WaitFetched(ctx, client.User); err != nil {
			return found, err
		}
		err = v.read(func(view *replica.View) (err error) {
			key := namespace.NewKey(view.ResolveDirectoryID(review.DirectoryId), replaced.Name)
			candidates, err = v.listPathCandidates(view, key, append(localstate.ListPathHashes(view, key.DirectoryID), review.PathHashes...), client, replaced)
			return err
		})
		candidates = slices.DeleteFunc(candidates, func(candidate conflict.Candidate) bool {
			return candidate.IsSameSite || candidate.Record.SaveTime > replaced.SaveTime
		})
	}
	if judged := review.Record; judged != nil {
		for _, late := range candidates {
			if late.IsSameDevice && review.IsSameDevice && review.IsSameSite && review.NamesReplaced {
				judged = cmp.Or(v.addLateRecord(judged, late.Record), judged)
			}
		}
		candidates = append(candidates, conflict.Candidate{
			Record: judged, NamesCurrentVersion: review.NamesReplaced,
			IsSameDevice: review.IsSameDevice, IsSameSite: review.IsSameSite, IsSameAddress: review.Record.Address == client.Address,
		})
	}
	return describeRecord(conflict.SelectRecord(candidates), client, replaced), err
}
