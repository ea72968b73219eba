package staleness

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file selects the contents for each conflict.Comparison.

// maxPredecessorBytes is the size up to which a save waits for a comparison that can only spare an auxiliary notice.
const maxPredecessorBytes = 1 << 20

func getLoadedData(loaded *record.LoadRecord) comparison.Prefix {
	return comparison.Prefix{Content: loaded.GetContent(), Size: loaded.GetContent().GetSize() - loaded.GetStreamBytes()}
}

func getPreviousData(loaded *record.LoadRecord) comparison.Prefix {
	return comparison.Prefix{Content: loaded.Previous, Size: loaded.Previous.GetSize() - loaded.PreviousStreamBytes}
}

// getOtherData returns the version that the device may have instead of the one that r is about.
func (r DeviceRecord) getOtherData() comparison.Prefix {
	if r.NamesCurrentVersion {
		return getPreviousData(r.Record)
	}
	return getLoadedData(r.Record)
}

// newComparison compares saved with replaced and with the other version that the device with found may have.
func newComparison(saved, replaced *record.Version, found DeviceRecord) *comparison.Request {
	return &comparison.Request{
		Key: comparison.Key{SavedID: saved.SaveId, NewerID: replaced.SaveId}, Saved: comparison.GetData(saved), Older: found.getOtherData(), Newer: comparison.GetData(replaced),
		IsNewerPatched: found.NamesCurrentVersion && found.Record.GetPartialBytes() > 0 && found.Record.UnloadedDataId == namespace.GetDataID(replaced),
	}
}

// compareSave is the conflict.Comparer of check, except that it can fail like GetOrigin.
func (t *Transaction) compareSave(check *Check, kind conflict.Comparison) (conflict.Origin, error) {
	request := newComparison(check.Incoming, check.getOriginal(), check.Found)
	request.Key.Kind = kind
	switch kind {
	case conflict.CompareSave:
		// The base of a new file is the former file of its name, which its creator has not opened.
		if check.evidence.Handle == conflict.HandleOutdated && !check.Draft.IsNew {
			request.Older = comparison.GetData(check.Draft.Base)
		}
		return t.Comparisons.GetOrigin(request)
	case conflict.CompareEqualToCurrent:
		request.Older = comparison.Prefix{}
		return t.Comparisons.GetOrigin(request)
	case conflict.ComparePredecessor:
		return t.comparePredecessor(check, request)
	case conflict.CompareSaveOrDefer:
		return t.compareOrDefer(check, request)
	case conflict.CompareWrittenRanges, conflict.CompareUnreadRanges, conflict.CompareReadRanges, conflict.CompareReadPages,
		conflict.CompareUpdatedRanges, conflict.CompareUnloadedRanges:
		return t.comparePatch(check, kind)
	case conflict.CompareEqualToLoadedCopy:
		if err := t.Tracker.selectLoadedCopies(t.View, check.Key, check.Client, request); err != nil {
			return conflict.OriginUnknown, err
		}
		return t.Comparisons.GetOrigin(request)
	case conflict.CompareLastLoad:
		request.Older = getLoadedData(check.Found.Record.Earlier)
	case conflict.CompareEarlierLoad:
		request.Older = getPreviousData(check.Found.Record.Earlier)
	case conflict.CompareEqualToLastLoad:
		request.Older, request.Newer = comparison.Prefix{}, getLoadedData(check.Found.Record.Earlier)
	}
	if request.IsQuickUnpack = true; !request.IsQuick() {
		return conflict.OriginUnknown, nil
	}
	return t.Comparisons.GetOrigin(request)
}

// comparePredecessor compares nothing while the file has the notice that the comparison could spare.
func (t *Transaction) comparePredecessor(check *Check, request *comparison.Request) (conflict.Origin, error) {
	request.Older, request.IsQuickUnpack = getLoadedData(check.Found.Record.GetPredecessor()), true
	size := max(request.Saved.Size, request.Older.Size, request.Newer.Size)
	if !request.Older.IsKnown() || size > maxRecheckedPredecessorBytes || check.isProvisional {
		return conflict.OriginUnknown, nil
	}
	isNeeded, err := t.NeedsUnprovenSaveReport(t.NewAuthor(check.Client.User, check.Client.GUID), t.ResolveDirectoryID(check.Key.DirectoryID), check.Key.Name)
	if check.defersPredecessor = isNeeded && size > maxPredecessorBytes; err != nil || !isNeeded || check.defersPredecessor {
		return conflict.OriginUnknown, err
	}
	return t.Comparisons.GetOrigin(request)
}

// compareOrDefer leaves request to a recheck if its contents are large or not cached.
func (t *Transaction) compareOrDefer(check *Check, request *comparison.Request) (origin conflict.Origin, err error) {
	needsFetch := false
	if check.Found.State == conflict.RecordBoth {
		if needsFetch, err = t.Tracker.needsFetch(t.View, request); err != nil {
			return origin, err
		}
	}
	if !request.IsQuick() {
		check.isComparisonDeferred = needsFetch || request.Older.IsKnown()
		check.mayRecheckSpareNotice = request.Older.IsKnown() && (!needsFetch || t.Tracker.config.IsStoreReachable())
		return origin, nil
	}
	request.IsQuickUnpack = true
	origin, err = t.Comparisons.GetOrigin(request)
	isUnfinished, awaitsFetch := t.Comparisons.ByKey[request.Key].IsUnfinished, needsFetch && origin == conflict.OriginUnknown
	check.isComparisonDeferred = awaitsFetch || isUnfinished
	check.mayRecheckSpareNotice = isUnfinished || awaitsFetch && request.Older.IsKnown() && t.Tracker.config.IsStoreReachable()
	return origin, err
}

// leavesNoticeToRecheck reports whether the notice for the save can wait for a recheck that may spare it. That commits with the
// save, and has the same evidence.
func (check *Check) leavesNoticeToRecheck() bool {
	hasOwnRecord := check.Found.isLocalAndOwn() && check.Found.State == conflict.RecordBoth
	return check.mayRecheckSpareNotice && hasOwnRecord && check.Marks && check.Notice == conflict.NoticeVersion && check.rewritten == nil &&
		!namespace.IsDisposable(check.Key.Name, check.Incoming)
}

// includesReplaced reports whether a comparison has shown that the save holds the changes of the replaced version.
func (check *Check) includesReplaced() bool {
	return check.origins[conflict.CompareSave].HoldsChanges() || check.origins[conflict.CompareSaveOrDefer].HoldsChanges()
}

// selectLoadedCopies makes request, which is about a save by client at key, evaluate conflict.CompareEqualToLoadedCopy.
func (tracker *Tracker) selectLoadedCopies(view *replica.View, key namespace.Key, client localstate.Client, request *comparison.Request) error {
	var copies []comparison.Prefix
	request.Evaluate = func(ctx context.Context) (result comparison.Result) {
		isEqual := func(data comparison.Prefix) bool {
			return tracker.config.Contents.FindOrigin(ctx, &comparison.Request{Saved: request.Saved, Newer: data}) == conflict.OriginNewer
		}
		if slices.ContainsFunc(copies, isEqual) {
			result.Origin = conflict.OriginNewer
		}
		return result
	}
	copyName := namespace.ConflictName(key.Name, "", 1)
	namePrefix := copyName[:strings.LastIndex(copyName, namespace.ConflictMarker)+len(namespace.ConflictMarker)]
	deviceSuffix := localstate.MakeDeviceSuffix(client)
	isOwn := func(localKey, _ []byte) bool { return bytes.HasSuffix(localKey, deviceSuffix) }
	return localstate.ScanIf(view, append(localstate.MakeKey(localstate.LoadTable, key.DirectoryID), namePrefix...), isOwn, func(_ []byte, loaded *record.LoadRecord) {
		if data := getLoadedData(loaded); data.Size == request.Saved.Size && !loaded.IsPossibleLoad {
			copies = append(copies, data)
		}
	})
}
