package staleness

import (
	"cmp"
	"context"
	"slices"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/storage/record"
)

// This file gathers the facts about the ranges that a draft has written and read.

const (
	// cachePageBytes is the unit in which a client's cache reads around a write.
	cachePageBytes = 4096
	// maxRecordedRangeCount bounds each list of ranges in a load record.
	maxRecordedRangeCount = 32
)

// describeWrites sets the evidence of check about its handle, if it has one.
func (t *Transaction) describeWrites(check *Check) (err error) {
	draft, evidence, size := check.Draft, &check.evidence, namespace.DataSize(check.Replaced.Version)
	if draft == nil {
		return nil
	}
	if draft.IsDataModified && draft.Base != nil && check.Found.NamesCurrentVersion && check.Found.Record.RebasedSaveId == draft.Base.SaveId {
		// The handle goes on with the save whose last writes were applied to the device's view.
		if check.Rebased, err = t.rebaseWrites(check, deviceView{loaded: comparison.GetData(check.Replaced.Version)}); err != nil {
			return err
		}
	}
	followsOwnPatch := check.Found.Record.GetUnloadedDataId() == namespace.GetDataID(check.Replaced.Version) && check.Found.Record.Series != nil
	switch {
	case !t.Tracker.config.Contents.HaveSameData(draft.Base, check.Replaced.Version) && check.Rebased == nil:
		evidence.Handle = conflict.HandleOutdated
		if other := check.Found.getOtherData(); other.IsKnown() && !draft.IsNew && !t.Tracker.config.Contents.IsSameContent(other.Content, draft.Base.GetContent()) {
			evidence.HasSeveralOtherVersions = true // The save is compared with the handle's version.
		}
		return nil
	case draft.IsBaseShared && !followsOwnPatch: // A device that builds on its own write has seen nothing new.
		evidence.Handle = conflict.HandleShared
	default:
		evidence.Handle = conflict.HandleCurrent
	}
	if check.Found.State == conflict.RecordCurrent && check.Found.Record != nil {
		evidence.IsPartialLoad = evidence.IsPartialLoad && !check.isPartial() // The program reads only what it updates.
		return nil
	}
	written := byterange.Decode(draft.OverwrittenRanges)
	if err := t.extendSeries(check, written); err != nil {
		return err
	}
	undoesTruncation := size == 0 && check.Found.State == conflict.RecordOther && draft.IsDataModified
	if undoesTruncation && !draft.WasTruncated { // It may be an append.
		origin, err := t.Comparisons.GetOrigin(newComparison(check.Incoming, check.Replaced.Version, check.Found))
		if undoesTruncation = origin == conflict.OriginOlder; err != nil {
			return err
		}
	}
	evidence.KeepsOtherBytes, evidence.HasUnwrittenBytes = check.isPartial() && !undoesTruncation, draft.KeptBytes > 0
	if check.isRewrite && check.series != nil {
		evidence.HasUnwrittenBytes = draft.KeptBytes > 0 && countUnwrittenBytes(check.series) > 0
	}
	t.Tracker.describeOtherReads(check)
	evidence.Patch = conflict.PatchEvidence{
		OverwritesData: overwritesData(draft, size), IsLocked: draft.IsLocked, FollowsPatch: check.Found.Record.GetUnloadedDataId() != 0,
		IsBesideWriter:     draft.FirstBase != nil && !t.Tracker.config.Contents.HaveSameData(draft.FirstBase, check.getOriginal()),
		OverwritesMostData: coversMostData(written, check.Replaced.Version), HasRead: len(draft.ReadRanges) > 0,
		UsesJournal: draft.UsesJournal, IsIncrement: len(written) > 0 && written[0].Start == check.getView().getSize(),
		OverwritesUnloadedData: len(check.listUnloadedWrites()) > 0,
		OverwritesUnreadData:   len(listUnreadRanges(draft).Clip(size)) > 0,
		IsLocalVersion:         t.Tracker.isLocalVersion(check.Found, cmp.Or(draft.FirstBase, check.getOriginal())),
	}
	evidence.WasJudged = evidence.WasJudged || check.followsViewCopy()
	if evidence.Patch.IsLocalVersion && evidence.Patch.OverwritesUnreadData && check.isPartial() && check.Found.State == conflict.RecordOther {
		overwritesRemoteChange, err := t.overwritesRemoteChange(check)
		evidence.Patch.IsLocalVersion = !overwritesRemoteChange
		return err
	}
	return nil
}

// isLocalVersion returns conflict.PatchEvidence.IsLocalVersion for a handle that the device with found has opened on version.
func (tracker *Tracker) isLocalVersion(found DeviceRecord, version *record.Version) bool {
	return namespace.GetAuthor(version).GetSite() == tracker.config.Replica.Site() && !slices.ContainsFunc(found.Record.GetLayers(), (*record.ViewLayer).GetLacksRemoteVersion)
}

// overwritesData returns conflict.PatchEvidence.OverwritesData for draft, which replaces a version of size bytes.
func overwritesData(draft *record.Draft, size int64) bool {
	written := byterange.Decode(draft.OverwrittenRanges)
	isAppend := len(written) == 1 && written[0].Start == size
	return draft.IsDataModified && !draft.IsNew && len(written) > 0 && !isAppend
}

// coversMostData reports whether writes of ranges are a whole save over version.
func coversMostData(ranges byterange.Set, version *record.Version) bool {
	size := namespace.DataSize(version)
	return !conflict.KeepsOtherBytes(size-ranges.Clip(size).CountBytes(), size)
}

// listUnreadRanges returns what draft has written without reading it.
func listUnreadRanges(draft *record.Draft) byterange.Set {
	return byterange.Decode(draft.OverwrittenRanges).Subtract(byterange.Decode(draft.ReadRanges))
}

func countUnwrittenBytes(series *record.WriteSeries) int64 {
	size := namespace.DataSize(series.Base)
	return size - byterange.Decode(series.Ranges).Clip(size).CountBytes()
}

// extendSeries sets the series of check, whose draft has the ranges written, and what follows from it. Each flush of a slow save
// can become a version, and a save may open its file again for each part. It can fail like GetOrigin.
func (t *Transaction) extendSeries(check *Check, written byterange.Set) error {
	draft, replaced := check.Draft, check.Replaced.Version
	if draft.RewrittenBase != nil { // An earlier release has recorded the draft.
		check.rewritten, check.isRewrite = t.Executor.RetainEarlierVersion(draft.RewrittenBase, replaced.Name), true
		return nil
	}
	if !draft.IsDataModified || draft.IsNew || check.evidence.Handle == conflict.HandleShared {
		return nil
	}
	var unread byterange.Set
	if draft.KeptBytes < namespace.DataSize(replaced) || !draft.IsLocked { // Under a rollback journal, every page counts as read and kept.
		// After a load, which may be a scanner's, every byte is read. Only the content can then show a stale save.
		if unread = slices.Clone(written); !check.Found.State.HasVersion() {
			unread = listUnreadRanges(draft)
		}
	}
	base := replaced
	continuesSeries, err := t.continuesSeries(check, written)
	if continuesSeries {
		earlier := check.Found.Record.Series
		base, check.rewritten = earlier.Base, t.Executor.RetainEarlierVersion(earlier.Base, replaced.Name)
		if check.rewritten == nil {
			check.evictedBase = base
		}
		for _, r := range byterange.Decode(earlier.Ranges) {
			unread.Add(r.Start, r.End)
		}
	}
	check.series = &record.WriteSeries{Base: base, Ranges: byterange.Encode(unread)}
	check.isRewrite = continuesSeries && !conflict.KeepsOtherBytes(countUnwrittenBytes(check.series), namespace.DataSize(base))
	return err
}

// continuesSeries reports whether the draft of check, with the ranges written, can be the next part of the device's last save.
// It can fail like GetOrigin.
func (t *Transaction) continuesSeries(check *Check, written byterange.Set) (bool, error) {
	loaded, draft, replaced := check.Found.Record, check.Draft, check.Replaced.Version
	if loaded.GetSeries() == nil || !check.Found.isLocalAndOwn() || loaded.UnloadedDataId != namespace.GetDataID(replaced) {
		return false, nil
	}
	if isSameHandle := draft.FirstBase != nil; isSameHandle || t.Tracker.config.State.GetAge(loaded.Time) > savestep.GapTimeout {
		return isSameHandle, nil
	}
	if mayBeDatabase := len(draft.ReadRanges) > 0 && !check.Found.State.HasVersion(); conflict.IsPartialWrite(draft) {
		return !mayBeDatabase, nil
	}
	written = written.Clip(namespace.DataSize(check.Incoming) - 1) // A resize marks the last byte.
	if isDisjoint := written.Subtract(byterange.Decode(loaded.Series.Ranges)).CountBytes() == written.CountBytes(); isDisjoint || len(loaded.Layers) == 0 {
		return isDisjoint, nil
	}
	// A rewrite that changes the earlier parts is another save, which replaces those writes too.
	saved, earlierRanges := comparison.GetData(check.Incoming), byterange.Decode(loaded.Layers[len(loaded.Layers)-1].Ranges)
	request := &comparison.Request{Key: comparison.Key{SavedID: check.Incoming.SaveId, NewerID: replaced.SaveId, IsSeries: true}}
	request.Evaluate = func(ctx context.Context) (result comparison.Result) {
		if hasChange, _ := t.Tracker.findChange(ctx, deviceView{loaded: saved}, comparison.GetData(replaced), comparison.Prefix{}, earlierRanges); !hasChange {
			result.Origin = conflict.OriginNewer
		}
		return result
	}
	origin, err := t.Comparisons.GetOrigin(request)
	return origin == conflict.OriginNewer, err
}

// comparePatch is compareSave for the comparisons of ranges.
func (t *Transaction) comparePatch(check *Check, kind conflict.Comparison) (conflict.Origin, error) {
	tracker, view := t.Tracker, check.getView()
	current, saved := comparison.GetData(check.Replaced.Version), comparison.GetData(check.Incoming)
	written, read := byterange.Decode(check.Draft.OverwrittenRanges), byterange.Decode(check.Draft.ReadRanges)
	request := &comparison.Request{Key: comparison.Key{SavedID: check.Incoming.SaveId, NewerID: check.Replaced.Version.SaveId, Kind: kind}}
	if kind == conflict.CompareWrittenRanges || kind == conflict.CompareUnreadRanges || kind == conflict.CompareUnloadedRanges {
		switch kind {
		case conflict.CompareUnreadRanges:
			written = listUnreadRanges(check.Draft)
		case conflict.CompareUnloadedRanges:
			written = check.listUnloadedWrites()
		}
		if check.evidence.Handle == conflict.HandleShared || kind == conflict.CompareUnreadRanges && check.evidence.Patch.IsBesideWriter {
			return t.compareWithOpened(request.Key, check.Found, check.Draft.FirstBase, saved, written)
		}
		if len(written) == 0 {
			return conflict.OriginNewer, nil
		}
		if kind == conflict.CompareWrittenRanges && restoresViewSize(view, current, saved, written) {
			return conflict.OriginOlder, nil
		}
		var earlier deviceView // The device may have read its last version only in the background.
		if loaded := check.Found.Record; loaded != nil && !check.Found.NamesCurrentVersion {
			earlier = deviceView{getPreviousData(loaded), loaded.Layers}
		}
		request.Evaluate = func(ctx context.Context) comparison.Result {
			origin := tracker.findPatchOrigin(ctx, view, current, saved, written)
			if origin == conflict.OriginNewer && earlier.loaded.IsKnown() && tracker.findPatchOrigin(ctx, earlier, current, saved, written) != origin {
				origin = conflict.OriginLikelyNewer
			}
			return comparison.Result{Origin: origin}
		}
		return t.Comparisons.GetOrigin(request)
	}
	if kind == conflict.CompareUpdatedRanges {
		read = written.Subtract(listUnreadRanges(check.Draft))
	}
	if len(read) > 0 && read.CountBytes() >= conflict.GetLoadBytes(current.Size, 0) {
		return conflict.OriginNewer, nil
	}
	if kind == conflict.CompareReadRanges {
		read = omitPageFills(read, written, current.Size)
	}
	if len(read) == 0 {
		return conflict.OriginOlder, nil
	}
	request.Evaluate = func(ctx context.Context) (result comparison.Result) {
		if hasChange, isCertain := tracker.findChange(ctx, view, current, comparison.Prefix{}, read); !hasChange {
			result.Origin = conflict.OriginOlder
		} else if isCertain || !view.loaded.IsKnown() {
			result.Origin = conflict.OriginNewer
		}
		return result
	}
	return t.Comparisons.GetOrigin(request)
}

// compareWithOpened is findPatchOrigin for the version that a handle of the device with found was opened on, which is nil for
// a new file. It omits what a later save of the device has replaced, and can fail like GetOrigin.
func (t *Transaction) compareWithOpened(key comparison.Key, found DeviceRecord, opened *record.Version, saved comparison.Prefix, written byterange.Set) (conflict.Origin, error) {
	if opened == nil {
		return conflict.OriginNewer, nil
	}
	tracker := t.Tracker
	namesOpened := found.Record != nil && tracker.namesVersion(found.Record, opened)
	// The view then starts from the previous version.
	found.NamesCurrentVersion = namesOpened || found.Record.GetSaveTime() >= opened.SaveTime
	if found.NamesCurrentVersion && (found.Record.GetPrevious() == nil || !namesOpened && found.Record.UnloadedDataId == 0) {
		return conflict.OriginNewer, nil
	}
	view := found.getView()
	written = written.Clip(namespace.DataSize(opened))
	for _, layer := range view.layers {
		if layer.SaveTime >= opened.SaveTime {
			written = written.Subtract(byterange.Decode(layer.Ranges))
		}
	}
	return t.Comparisons.GetOrigin(&comparison.Request{Key: key, Evaluate: func(ctx context.Context) comparison.Result {
		origin := tracker.findPatchOrigin(ctx, view, comparison.GetData(opened), saved, written)
		if origin == conflict.OriginOlder && found.NamesCurrentVersion { // The editor may have loaded that version too.
			origin = conflict.OriginUnknown
		}
		return comparison.Result{Origin: origin}
	}})
}

// omitPageFills returns read without the pages at the ends of a single write, which a client's cache reads unseen by the
// application. A database writes its header and more.
func omitPageFills(read, written byterange.Set, size int64) byterange.Set {
	if len(written) != 1 || written[0].Start == 0 && written[0].End > cachePageBytes {
		return read
	}
	return slices.DeleteFunc(read, func(r byterange.Range) bool {
		isAligned := r.Start%cachePageBytes == 0 && (r.End%cachePageBytes == 0 || r.End >= size)
		return isAligned && r.End-r.Start <= 2*cachePageBytes && r.Start < written[0].End && written[0].Start < r.End
	})
}

// restoresViewSize reports whether a resize has extended current to the size of view, which undoes a truncation with zeros.
func restoresViewSize(view deviceView, current, saved comparison.Prefix, written byterange.Set) bool {
	return current.Size < saved.Size && saved.Size == view.getSize() && len(written.ListGaps(current.Size, saved.Size)) > 0
}

// findPatchOrigin evaluates conflict.CompareWrittenRanges.
func (tracker *Tracker) findPatchOrigin(ctx context.Context, view deviceView, current, saved comparison.Prefix, written byterange.Set) conflict.Origin {
	continuesRemovedData := func(r byterange.Range) bool { return current.Size < r.Start && r.Start <= view.getSize() }
	if slices.ContainsFunc(written, continuesRemovedData) {
		return conflict.OriginOlder
	}
	switch hasChange, isCertain := tracker.findChange(ctx, view, current, saved, written); {
	case !hasChange:
		appended := written.Subtract(byterange.Set{{Start: 0, End: max(0, view.getSize())}})
		if repeatsAppend, _ := tracker.findChange(ctx, view, current, comparison.Prefix{}, appended); repeatsAppend && view.loaded.IsKnown() {
			return conflict.OriginLikelyNewer
		}
		return conflict.OriginNewer
	case isCertain:
		return conflict.OriginOlder
	}
	return conflict.OriginUnknown
}
