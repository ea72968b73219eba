package staleness

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// A partial write carries the rest of the current version along, but an editor that has loaded an older version writes
// at the offsets of that one. Its view of the file is that version with its own writes since.

const (
	// maxLayerCount bounds record.LoadRecord.Layers, and maxLayerRangeCount the ranges of each. Beyond either, the view is
	// unknown in some ranges.
	maxLayerCount, maxLayerRangeCount = 8, 1024
	// comparedBlockBytes is how much findChange reads at a time.
	comparedBlockBytes = 64 << 10
)

// deviceView is the data that a device may take a file to have.
type deviceView struct {
	loaded comparison.Prefix
	layers []*record.ViewLayer
}

func (check *Check) getView() deviceView { return check.Found.getView() }

func (r DeviceRecord) getView() deviceView {
	view := deviceView{r.getOtherData(), r.Record.GetLayers()}
	if !r.NamesCurrentVersion {
		view.layers = listLayersOverContent(r.Record)
	}
	if lacksLayers(r.Record) {
		view.loaded = comparison.Prefix{}
	}
	return view
}

// listLayersOverContent returns the layers of loaded, which may be nil, for a view that starts from its Content. That version
// has the earlier writes or what has replaced them, so their layers belong only over Previous, and are empty here.
func listLayersOverContent(loaded *record.LoadRecord) []*record.ViewLayer {
	layers := slices.Clone(loaded.GetLayers())
	for index, layer := range layers {
		if precedesContent(layer, loaded) {
			layers[index] = proto.CloneOf(layer)
			layers[index].Ranges, layers[index].FollowsChanges = nil, false
		}
	}
	return layers
}

// precedesContent reports whether the writes of layer are no later than the version that loaded names.
func precedesContent(layer *record.ViewLayer, loaded *record.LoadRecord) bool {
	return layer.SaveTime != 0 && layer.SaveTime <= loaded.SaveTime
}

// lacksLayers reports whether an earlier release has recorded a partial write in loaded, which may be nil, without its ranges.
func lacksLayers(loaded *record.LoadRecord) bool {
	return loaded.GetUnloadedDataId() != 0 && !loaded.HasLayers
}

// getSize returns a negative size if it is unknown.
func (view deviceView) getSize() int64 {
	size := int64(-1)
	view.visitSources(byterange.Set{{Start: 0, End: math.MaxInt64}}, func(source comparison.Prefix, r byterange.Range) {
		if source.IsKnown() && (r.Start < source.Size || r.Start == 0) {
			size = max(size, min(r.End, source.Size))
		}
	})
	return size
}

// visitSources calls visit for each part of ranges, with the content that supplies it.
func (view deviceView) visitSources(ranges byterange.Set, visit func(source comparison.Prefix, r byterange.Range)) {
	for _, layer := range slices.Backward(view.layers) {
		uncovered := ranges.Subtract(byterange.Decode(layer.Ranges))
		for _, r := range ranges.Subtract(uncovered) {
			visit(comparison.Prefix{Content: layer.Content, Size: layer.DataSize}, r)
		}
		ranges = uncovered
	}
	for _, r := range ranges {
		visit(view.loaded, r)
	}
}

// findChange reports whether current may have a byte within ranges that neither view nor saved, which may be unknown, has at
// that offset. isCertain is false if that depends on content that is unknown or not cached, or if ctx has ended.
func (tracker *Tracker) findChange(ctx context.Context, view deviceView, current, saved comparison.Prefix, ranges byterange.Set) (hasChange, isCertain bool) {
	readBlock := func(source comparison.Prefix, start, end int64) (block []byte, isRead bool) {
		block = make([]byte, max(0, min(end, source.Size)-start))
		if !source.IsKnown() || ctx.Err() != nil || len(block) > 0 && !tracker.config.Cache.ReadCachedAt(source.Content, block, start) {
			return nil, false
		}
		return block, true
	}
	view.visitSources(ranges.Clip(current.Size), func(source comparison.Prefix, r byterange.Range) {
		for start := r.Start; start < r.End && !isCertain; start += comparedBlockBytes {
			end := min(start+comparedBlockBytes, r.End)
			currentBlock, isCurrentRead := readBlock(current, start, end)
			if !isCurrentRead {
				hasChange = true
				return
			}
			viewBlock, isViewRead := readBlock(source, start, end)
			savedBlock, _ := readBlock(saved, start, end)
			for offset, value := range currentBlock {
				isKept := offset < len(viewBlock) && viewBlock[offset] == value || offset < len(savedBlock) && savedBlock[offset] == value
				isUnused := value == 0 && start+int64(offset) >= source.Size // A hole, or preallocated space.
				if !isKept && !isUnused {
					hasChange, isCertain = true, isViewRead
					return
				}
			}
		}
	})
	return hasChange, isCertain
}

// listNextLayers returns record.LoadRecord.Layers for after the partial write of check has made version.
func (check *Check) listNextLayers(version *record.Version) []*record.ViewLayer {
	loaded, draft := check.Found.Record, check.Draft
	size := namespace.DataSize(version)
	written := byterange.Decode(draft.OverwrittenRanges)
	if size < namespace.DataSize(draft.Base) {
		written.Add(size, math.MaxInt64)
	}
	last := &record.ViewLayer{Content: version.Content, DataSize: size, DataId: namespace.GetDataID(version), FollowsChanges: check.followsChanges()}
	areChangesKept := check.Verdict != conflict.VerdictCurrent && !check.isOnlyDoubtedForEarlierView() || check.followsViewCopy()
	if areChangesKept && check.viewCopyChainID == 0 { // Otherwise the next patch needs the view.
		written.Add(0, math.MaxInt64)
	}
	var layers []*record.ViewLayer
	for _, layer := range loaded.GetLayers() {
		isInView := check.Found.NamesCurrentVersion || !precedesContent(layer, loaded)
		last.FollowsChanges = last.FollowsChanges || layer.FollowsChanges && isInView
		if layer.DataId == namespace.GetDataID(draft.Base) && layer.Content != nil { // No other device has written since.
			written = byterange.Decode(slices.Concat(byterange.Encode(written), layer.Ranges))
		} else if len(byterange.Decode(layer.Ranges).Subtract(written)) > 0 {
			layers = append(layers, layer)
		}
	}
	if len(layers) >= maxLayerCount {
		layers = append([]*record.ViewLayer{newUnknownLayer(byterange.Decode(slices.Concat(layers[0].Ranges, layers[1].Ranges)))}, layers[2:]...)
	}
	if last.Ranges = byterange.Encode(written); len(written) > maxLayerRangeCount {
		last = newUnknownLayer(written)
	}
	last.SaveTime, last.LacksRemoteVersion = version.SaveTime, !areChangesKept && !check.evidence.Patch.IsLocalVersion
	return append(layers, last)
}

// isOnlyDoubtedForEarlierView reports whether check has a notice although it overwrites no change since the device's last load.
// Those changes are then neither in a copy nor in the device's view, so its next patch can still overwrite them.
func (check *Check) isOnlyDoubtedForEarlierView() bool {
	isLikelyCurrent := check.origins[conflict.CompareWrittenRanges] == conflict.OriginLikelyNewer
	return check.Verdict == conflict.VerdictAmbiguous && isLikelyCurrent && !check.Found.NamesCurrentVersion && !check.followsChanges()
}

// newUnknownLayer returns a layer without content that covers at least ranges, which is not empty.
func newUnknownLayer(ranges byterange.Set) *record.ViewLayer {
	if len(ranges) > maxLayerRangeCount {
		ranges = byterange.Set{{Start: ranges[0].Start, End: ranges[len(ranges)-1].End}}
	}
	return &record.ViewLayer{Ranges: byterange.Encode(ranges), FollowsChanges: true}
}

// followsChanges returns record.ViewLayer.FollowsChanges for the partial write of check.
func (check *Check) followsChanges() bool {
	return check.Draft.IsLocked || check.evidence.Handle == conflict.HandleShared || check.origins[conflict.CompareReadRanges] == conflict.OriginNewer
}

// describePatchedView applies the writes of check to view. IsKnown is false if the result is not the device's document.
func (check *Check) describePatchedView(view deviceView) (patch patchedView, isKnown bool) {
	if slices.ContainsFunc(view.layers, (*record.ViewLayer).GetFollowsChanges) { // The view is no version of the document.
		return patch, false
	}
	saved := comparison.GetData(check.Incoming)
	written := byterange.Decode(check.Draft.OverwrittenRanges).Clip(saved.Size)
	if !view.loaded.IsKnown() {
		return patch, false
	}
	size := view.getSize()
	if !check.mayHaveCutView(view) {
		size = min(size, saved.Size)
	}
	if len(written) > 0 {
		size = max(size, written[len(written)-1].End)
	}
	return patchedView{view, saved, written, size}, true
}

// mayHaveCutView reports whether check may have set a size that changed nothing in the current version, but would cut view.
func (check *Check) mayHaveCutView(view deviceView) bool {
	size := namespace.DataSize(check.Incoming)
	return size < view.getSize() && size >= namespace.DataSize(check.Draft.Base)
}

// rebaseWrites returns the content of the save of check with its writes applied to view, or nil if that cannot be built from
// the cache. It can fail like GetOrigin.
func (t *Transaction) rebaseWrites(check *Check, view deviceView) (*record.Content, error) {
	patch, isKnown := check.describePatchedView(view)
	if !isKnown {
		return nil, nil
	}
	request := &comparison.Request{Key: comparison.Key{SavedID: check.Incoming.SaveId, NewerID: check.Replaced.Version.SaveId, IsRebase: true}}
	request.Evaluate = func(ctx context.Context) comparison.Result {
		content, err := t.Tracker.sealPatchedView(ctx, patch)
		if err != nil {
			t.Tracker.config.Logger.Warn("cannot apply a stale partial write to the loaded version", "name", check.Key.Name, "error", err)
		}
		return comparison.Result{Content: content}
	}
	_, err := t.Comparisons.GetOrigin(request)
	content := t.Comparisons.ByKey[request.Key].Content
	if content == nil && err == nil {
		t.scheduleLateRebase(check, patch)
	}
	return content, err
}

// patchedView is size bytes of view, with the ranges written and the named streams from saved.
type patchedView struct {
	view    deviceView
	saved   comparison.Prefix
	written byterange.Set
	size    int64
}

// sealPatchedView returns retained content. It fails with ErrUnavailable unless the view is cached.
func (tracker *Tracker) sealPatchedView(ctx context.Context, patch patchedView) (*record.Content, error) {
	contents := tracker.config.Cache
	rebased := contents.NewWorkingCopy(patch.saved.Content)
	defer rebased.Close()
	err := rebased.MoveTail(ctx, patch.saved.Size, patch.size) // The named streams follow the data.
	patch.view.visitSources(patch.written.ListGaps(0, patch.size), func(source comparison.Prefix, r byterange.Range) {
		if !source.IsKnown() || !contents.IsCached(source.Content) {
			err = ErrUnavailable
			return
		}
		end := min(r.End, max(source.Size, r.Start))
		if r.Start < end {
			err = errors.Join(err, rebased.CopyFrom(ctx, contents.ResolveAlias(source.Content), r.Start, r.Start, end-r.Start))
		}
		if end < r.End {
			err = errors.Join(err, rebased.ZeroRange(ctx, end, r.End-end))
		}
	})
	if err != nil {
		return nil, err
	}
	return rebased.Seal(ctx)
}

// keepUnrebasedPatch covers a stale patch through a handle that has locked or read. Its bytes may depend on the current
// version, so it goes on top of that. The device's view with the same writes becomes a conflict copy, or a cut-off save if the
// handle has read only unchanged bytes. It can fail like GetOrigin.
func (t *Transaction) keepUnrebasedPatch(check *Check) error {
	origin, isCompared := check.origins[conflict.CompareWrittenRanges]
	patch := check.evidence.Patch
	isUncachedPatch := isCompared && origin == conflict.OriginUnknown && !patch.IsLocked && (patch.IsIncrement || !patch.HasRead)
	isStalePatch := check.Verdict == conflict.VerdictDiverged && (origin == conflict.OriginOlder || isUncachedPatch)
	if !isStalePatch || check.Rebases || check.Rebased != nil || patch.IsBesideWriter {
		return nil
	}
	// Writers that lock share one document, unless one adds an increment to the end that it has loaded.
	isIncrement := len(byterange.Decode(check.Draft.OverwrittenRanges).Subtract(byterange.Set{{Start: 0, End: check.getView().getSize()}})) > 0
	if patch.IsLocked && !patch.IsIncrement && (!isIncrement || check.origins[conflict.CompareReadRanges] == conflict.OriginNewer) {
		return nil
	}
	content, err := t.rebaseWrites(check, check.getView())
	if content == nil || err != nil {
		return err
	}
	version := proto.CloneOf(check.Incoming)
	version.Content, version.SaveId = content, platform.NewID(t.Tracker.config.Runtime)
	key := comparison.Key{SavedID: check.Incoming.SaveId, NewerID: check.Replaced.Version.SaveId, Kind: conflict.CompareEqualToCurrent, IsRebase: true}
	if origin, err := t.Comparisons.GetOrigin(&comparison.Request{Key: key, Saved: comparison.GetData(version), Newer: comparison.GetData(check.Incoming)}); err != nil || origin == conflict.OriginNewer {
		return err // The patch has covered every change, so the name has this document.
	}
	if check.origins[conflict.CompareReadPages] == conflict.OriginOlder && patch.HasRead { // The program may have no such document.
		detail := fmt.Sprintf("a partial write met a newer version; the gateway keeps the loaded version with that write, %d bytes, for recovery", namespace.DataSize(version))
		t.Executor.AddCutOffSave(&record.Draft{Id: version.SaveId, DirectoryId: check.Key.DirectoryID, Version: version}, version.User, detail)
		return nil
	}
	version.Site = t.Tracker.config.Replica.Site()
	return t.keepUnmerged(Replacement{Client: check.Client, DirectoryID: check.Key.DirectoryID, Version: version, Kind: ReplacesState})
}
