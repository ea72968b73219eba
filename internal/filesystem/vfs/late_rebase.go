package vfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A save never waits for the bucket. So if the version that a stale editor has loaded is not cached, its partial write goes
// on top of the current one, and its own document is built once that version has been fetched. The document
// replaces that mix if nobody has used the file since, and is a conflict copy otherwise.

// lateRebaseFetchTimeout bounds each fetch of a source of the view.
const lateRebaseFetchTimeout = 10 * time.Minute

// followsViewCopy reports whether check patches the result of the device's last patch, whose document went to a conflict copy.
func (check *saveCheck) followsViewCopy() bool {
	loaded := check.found.Record
	return loaded.GetViewCopyLineId() != 0 && check.found.isLocalAndOwn() && check.evidence.KeepsOtherBytes &&
		loaded.UnloadedDataId == namespace.GetDataID(check.replaced.Version)
}

// continuesViewCopy reports whether the writes of check belong in that copy. After a read they may build on the shown version.
func (check *saveCheck) continuesViewCopy() bool {
	patch := check.evidence.Patch
	return check.followsViewCopy() && (patch.IsIncrement || !patch.HasRead && !patch.IsLocked)
}

// continueViewCopy takes the device's last patches from the save too, because the versions that they made may never be stored.
func (t *transaction) continueViewCopy(check *saveCheck) {
	view := check.getView()
	last := len(view.layers) - 1
	if last < 0 || view.layers[last].Content == nil {
		return
	}
	earlier := proto.CloneOf(view.layers[last])
	earlier.FollowsChanges = false // The copy has these writes already.
	patch, isKnown := check.describePatchedView(deviceView{view.loaded, append(slices.Clone(view.layers[:last]), earlier)})
	if !isKnown {
		return
	}
	patch.written = byterange.Join(patch.written, byterange.Decode(earlier.Ranges)).Clip(min(patch.size, patch.saved.size))
	patch.view.layers = patch.view.layers[:last]
	t.scheduleLateRebase(check, patch)
}

// scheduleLateRebase makes patch, which is the save of check, a conflict copy in a review. That supersedes the copy of the
// device's previous patch.
func (t *transaction) scheduleLateRebase(check *saveCheck, patch patchedView) {
	v, version := t.volume, proto.CloneOf(check.incoming)
	version.SaveId, version.Site = platform.NewID(v.config.Runtime), v.config.Replica.Site()
	if version.LineId = version.SaveId; check.followsViewCopy() {
		version.LineId = check.found.Record.ViewCopyLineId + 1
	}
	check.viewCopyLineID = version.LineId
	loaded := patch.view.loaded
	view := &record.LoadRecord{Content: loaded.content, StreamBytes: loaded.content.GetSize() - loaded.size, Layers: patch.view.layers}
	writes := check.evidence.Patch
	mayTakeName := check.Rebases || writes.OverwritesData && !writes.IsLocked && !writes.HasRead && !writes.IsBesideWriter
	// The copy of the colleague's version, which an earlier patch has made, may have been deleted since.
	mayTakeName = mayTakeName && patch.size <= patch.saved.size && !check.followsViewCopy()
	t.putReview(&record.SaveReview{
		SaveId: version.SaveId, DirectoryId: check.key.DirectoryID, Client: localstate.EncodeClient(check.client), Saved: version, Replaced: check.replaced.Version,
		AwaitsRecords: true, Rebase: &record.LateRebase{View: view, WrittenRanges: byterange.Encode(patch.written), Size: patch.size, MayTakeName: mayTakeName},
	})
}

// runLateRebase is reviewSave for record.SaveReview.Rebase.
func (v *Volume) runLateRebase(ctx context.Context, review *record.SaveReview) error {
	if !v.config.IsStoreReachable() {
		return ErrUnavailable
	}
	content, takesName, err := v.sealLateRebase(ctx, review)
	defer v.config.Cache.Release(content)
	switch {
	case ctx.Err() != nil || errors.Is(err, ErrDiskFull):
		return cmp.Or(ctx.Err(), err)
	case err != nil && !v.config.IsStoreReachable():
		return ErrUnavailable
	case err != nil:
		v.config.Logger.Warn("cannot keep the document of a stale partial write", "name", review.Saved.Name, "error", err)
	}
	return v.updateDurably(ctx, func(t *transaction) (err error) {
		if t.removeReview(review); content == nil {
			return nil
		}
		kept := replacement{client: localstate.DecodeClient(review.Client), version: proto.CloneOf(review.Saved), kind: replacesState}
		if kept.version.Content = content; takesName {
			if isSaved, err := t.replaceMix(review, kept.version); isSaved || err != nil {
				return err
			}
		}
		if kept.directoryID, err = t.findLiveSuccessor(review.DirectoryId); err != nil {
			return err
		}
		return t.keepUnmerged(kept)
	})
}

// replaceMix saves document at the name of review, if that still shows the result of its patch and is not open.
func (t *transaction) replaceMix(review *record.SaveReview, document *record.Version) (isSaved bool, err error) {
	v, client, key := t.volume, localstate.DecodeClient(review.Client), namespace.NewKey(t.ResolveDirectoryID(review.DirectoryId), review.Replaced.Name)
	shown, lookupErr := t.Lookup(key)
	own, recordErr := v.localState.GetLoadRecord(t.View, key, client)
	isMixShown := namespace.IsLive(shown.Version) && own.GetViewCopyLineId() == document.LineId && own.UnloadedDataId == shown.Version.SaveId
	if err = errors.Join(lookupErr, recordErr); err != nil || !isMixShown || len(v.listFiles(key)) > 0 {
		return false, err
	}
	state, err := localstate.GetNameState(t.View, key)
	if err != nil {
		return false, err
	}
	document.Name, document.Metadata, document.SaveTime = shown.Version.Name, merge.CopyMetadata(shown.Version.Metadata), v.now().UnixNano()
	if state.Served, err = t.SaveEdit(key.DirectoryID, document, shown.Version, t.NewAuthor(client.User, client.GUID)); err != nil {
		return false, err
	}
	state.LocalSaveId, state.LocalSaveTime = document.SaveId, document.SaveTime
	t.PutNameState(key, state)
	t.onCommit(func() { v.config.Pins.RecordChange(key) })
	t.emit(Event{Kind: EventModified, Path: t.GetChildPath(key.DirectoryID, document.Name), HasNewData: true})
	loaded := newLoadRecord(state.Served)
	loaded.PartialBytes, loaded.ViewCopyLineId = own.PartialBytes, own.ViewCopyLineId // The reviews of earlier patches may follow.
	return true, t.putLoadRecord(key, client, loaded)
}

// sealLateRebase returns the retained content of the document that review asks for, or nil if none is needed. takesName is set if
// the patch would have been applied to the device's view, had that been cached.
func (v *Volume) sealLateRebase(ctx context.Context, review *record.SaveReview) (content *record.Content, takesName bool, err error) {
	var key namespace.Key
	var own *record.LoadRecord
	if err = v.read(func(view *replica.View) (err error) {
		key = namespace.NewKey(view.ResolveDirectoryID(review.DirectoryId), review.Replaced.Name)
		own, err = v.localState.GetLoadRecord(view, key, localstate.DecodeClient(review.Client))
		return err
	}); err != nil || conflict.IsLaterInLine(own.GetViewCopyLineId(), review.Saved.LineId) {
		return nil, false, err // The review of a later patch has these writes too.
	}
	rebase := review.Rebase
	patch := patchedView{deviceView{getLoadedData(rebase.View), rebase.View.GetLayers()}, getData(review.Saved), byterange.Decode(rebase.WrittenRanges), rebase.Size}
	var isGuess bool
	patch.view.loaded.content = v.config.Cache.ResolveAlias(patch.view.loaded.content)
	if patch.view.loaded, isGuess, err = v.locateOlder(ctx, key, patch.view.loaded, review.Replaced); err == nil && isGuess {
		err = errors.New("several stored versions fit the load record")
	}
	patch.view.visitSources(patch.written.ListGaps(0, patch.size), func(source contentPrefix, _ byterange.Range) {
		if err == nil && source.isKnown() {
			err = v.fetchRebaseSource(ctx, source.content)
		}
	})
	if err == nil {
		content, err = v.sealPatchedView(ctx, patch)
	}
	if err != nil {
		return nil, false, err
	}
	if v.findOrigin(ctx, &comparison{saved: contentPrefix{content, patch.size}, newer: patch.saved}) == conflict.OriginNewer {
		v.config.Cache.Release(content) // The patch has covered every change, so the name has this document.
		return nil, false, nil
	}
	takesName = rebase.MayTakeName && v.fetchRebaseSource(ctx, review.Replaced.Content) == nil &&
		v.findPatchOrigin(ctx, patch.view, getData(review.Replaced), patch.saved, patch.written) == conflict.OriginOlder
	return content, takesName, nil
}

// fetchRebaseSource caches content. It fails at once for local content that has left the journal unstored.
func (v *Volume) fetchRebaseSource(ctx context.Context, content *record.Content) error {
	if content = v.config.Cache.ResolveAlias(content); v.config.Cache.IsCached(content) {
		return nil
	} else if content.GetLocalId() != 0 {
		return fmt.Errorf("local content %x is neither in the journal nor stored", content.LocalId)
	}
	return v.versions.FetchWithin(ctx, content, lateRebaseFetchTimeout)
}
