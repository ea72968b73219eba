package vfs

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file selects the contents for each conflict.Comparison.

// maxAwaitedBytes is the size up to which an ambiguous save waits for the comparison of its content.
const maxAwaitedBytes = 8 << 20

// maxPredecessorBytes is the size up to which a save waits for a comparison that can only spare an auxiliary notice.
const maxPredecessorBytes = 1 << 20

func getLoadedData(loaded *record.LoadRecord) contentPrefix {
	return contentPrefix{loaded.GetContent(), loaded.GetContent().GetSize() - loaded.GetStreamBytes()}
}

func getPreviousData(loaded *record.LoadRecord) contentPrefix {
	return contentPrefix{loaded.Previous, loaded.Previous.GetSize() - loaded.PreviousStreamBytes}
}

// getOtherData returns the version that the device may have instead of the one that r is about.
func (r deviceRecord) getOtherData() contentPrefix {
	if r.NamesCurrentVersion {
		return getPreviousData(r.Record)
	}
	return getLoadedData(r.Record)
}

// newComparison compares saved with replaced and with the other version that the device with found may have.
func newComparison(saved, replaced *record.Version, found deviceRecord) *comparison {
	return &comparison{
		key: comparisonKey{savedID: saved.SaveId, newerID: replaced.SaveId}, saved: getData(saved), older: found.getOtherData(), newer: getData(replaced),
		isNewerPatched: found.NamesCurrentVersion && found.Record.GetPartialBytes() > 0 && found.Record.UnloadedDataId == namespace.GetDataID(replaced),
	}
}

func (c *comparison) isQuick() bool {
	return max(c.saved.size, c.older.size, c.newer.size) <= maxAwaitedBytes
}

// compareSave is the conflict.Comparer of check, except that it can fail like getOrigin.
func (t *transaction) compareSave(check *saveCheck, kind conflict.Comparison) (conflict.Origin, error) {
	request := newComparison(check.incoming, check.getOriginal(), check.found)
	request.key.kind = kind
	switch kind {
	case conflict.CompareSave:
		// The base of a new file is the former file of its name, which its creator has not opened.
		if check.evidence.Handle == conflict.HandleOutdated && !check.draft.IsNew {
			request.older = getData(check.draft.Base)
		}
		return t.getOrigin(request)
	case conflict.CompareEqualToCurrent:
		request.older = contentPrefix{}
		return t.getOrigin(request)
	case conflict.ComparePredecessor:
		return t.comparePredecessor(check, request)
	case conflict.CompareSaveOrDefer:
		return t.compareOrDefer(check, request)
	case conflict.CompareWrittenRanges, conflict.CompareUnreadRanges, conflict.CompareReadRanges, conflict.CompareReadPages,
		conflict.CompareUpdatedRanges, conflict.CompareUnloadedRanges:
		return t.comparePatch(check, kind)
	case conflict.CompareEqualToLoadedCopy:
		if err := t.volume.selectLoadedCopies(t.View, check.key, check.client, request); err != nil {
			return conflict.OriginUnknown, err
		}
		return t.getOrigin(request)
	case conflict.CompareLastLoad:
		request.older = getLoadedData(check.found.Record.Earlier)
	case conflict.CompareEarlierLoad:
		request.older = getPreviousData(check.found.Record.Earlier)
	case conflict.CompareEqualToLastLoad:
		request.older, request.newer = contentPrefix{}, getLoadedData(check.found.Record.Earlier)
	}
	if request.isQuickUnpack = true; !request.isQuick() {
		return conflict.OriginUnknown, nil
	}
	return t.getOrigin(request)
}

// comparePredecessor compares nothing while the file has the notice that the comparison could spare.
func (t *transaction) comparePredecessor(check *saveCheck, request *comparison) (conflict.Origin, error) {
	request.older, request.isQuickUnpack = getLoadedData(check.found.Record.GetPredecessor()), true
	size := max(request.saved.size, request.older.size, request.newer.size)
	if !request.older.isKnown() || size > maxReviewedPredecessorBytes || check.isProvisional {
		return conflict.OriginUnknown, nil
	}
	isNeeded, err := t.NeedsUnprovenSaveReport(t.NewAuthor(check.client.User, check.client.GUID), t.ResolveDirectoryID(check.key.DirectoryID), check.key.Name)
	if check.defersPredecessor = isNeeded && size > maxPredecessorBytes; err != nil || !isNeeded || check.defersPredecessor {
		return conflict.OriginUnknown, err
	}
	return t.getOrigin(request)
}

// compareOrDefer leaves request to a review if its contents are large or not cached.
func (t *transaction) compareOrDefer(check *saveCheck, request *comparison) (origin conflict.Origin, err error) {
	needsFetch := false
	if check.found.state == conflict.RecordBoth {
		if needsFetch, err = t.volume.needsFetch(t.View, request); err != nil {
			return origin, err
		}
	}
	if !request.isQuick() {
		check.isComparisonDeferred = needsFetch || request.older.isKnown()
		check.mayReviewSpareNotice = request.older.isKnown() && (!needsFetch || t.volume.config.IsStoreReachable())
		return origin, nil
	}
	request.isQuickUnpack = true
	origin, err = t.getOrigin(request)
	isUnfinished, awaitsFetch := t.comparisons[request.key].isUnfinished, needsFetch && origin == conflict.OriginUnknown
	check.isComparisonDeferred = awaitsFetch || isUnfinished
	check.mayReviewSpareNotice = isUnfinished || awaitsFetch && request.older.isKnown() && t.volume.config.IsStoreReachable()
	return origin, err
}

// leavesNoticeToReview reports whether the notice for the save can wait for a review that may spare it. That commits with the
// save, and has the same evidence.
func (check *saveCheck) leavesNoticeToReview() bool {
	hasOwnRecord := check.found.isLocalAndOwn() && check.found.state == conflict.RecordBoth
	return check.mayReviewSpareNotice && hasOwnRecord && check.Marks && check.Notice == conflict.NoticeVersion && check.rewritten == nil &&
		!namespace.IsDisposable(check.key.Name, check.incoming)
}

// includesReplaced reports whether a comparison has shown that the save holds the changes of the replaced version.
func (check *saveCheck) includesReplaced() bool {
	return check.origins[conflict.CompareSave].HoldsChanges() || check.origins[conflict.CompareSaveOrDefer].HoldsChanges()
}

// selectLoadedCopies makes request, which is about a save by client at key, evaluate conflict.CompareEqualToLoadedCopy.
func (v *Volume) selectLoadedCopies(view *replica.View, key namespace.Key, client Client, request *comparison) error {
	var copies []contentPrefix
	request.evaluate = func(ctx context.Context) (result comparisonResult) {
		isEqual := func(data contentPrefix) bool {
			return v.findOrigin(ctx, &comparison{saved: request.saved, newer: data}) == conflict.OriginNewer
		}
		if slices.ContainsFunc(copies, isEqual) {
			result.origin = conflict.OriginNewer
		}
		return result
	}
	copyName := namespace.ConflictName(key.Name, "", 1)
	namePrefix := copyName[:strings.LastIndex(copyName, namespace.ConflictMarker)+len(namespace.ConflictMarker)]
	deviceSuffix := localstate.MakeDeviceSuffix(client)
	isOwn := func(localKey, _ []byte) bool { return bytes.HasSuffix(localKey, deviceSuffix) }
	return localstate.ScanIf(view, append(localstate.MakeKey(localstate.LoadTable, key.DirectoryID), namePrefix...), isOwn, func(_ []byte, loaded *record.LoadRecord) {
		if data := getLoadedData(loaded); data.size == request.saved.size && !loaded.IsPossibleLoad {
			copies = append(copies, data)
		}
	})
}
