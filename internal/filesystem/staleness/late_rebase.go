package staleness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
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
func (check *Check) followsViewCopy() bool {
	loaded := check.Found.Record
	return loaded.GetViewCopyLineId() != 0 && check.Found.isLocalAndOwn() && check.evidence.KeepsOtherBytes &&
		loaded.UnloadedDataId == namespace.GetDataID(check.Replaced.Version)
}

// continuesViewCopy reports whether the writes of check belong in that copy. After a read they may build on the shown version.
func (check *Check) continuesViewCopy() bool {
	patch := check.evidence.Patch
	return check.followsViewCopy() && (patch.IsIncrement || !patch.HasRead && !patch.IsLocked)
}

// continueViewCopy takes the device's last patches from the save too, because the versions that they made may never be stored.
func (t *Transaction) continueViewCopy(check *Check) {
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
	patch.written = byterange.Join(patch.written, byterange.Decode(earlier.Ranges)).Clip(min(patch.size, patch.saved.Size))
	patch.view.layers = patch.view.layers[:last]
	t.scheduleLateRebase(check, patch)
}

// scheduleLateRebase makes patch, which is the save of check, a conflict copy in a recheck. That supersedes the copy of the
// device's previous patch.
func (t *Transaction) scheduleLateRebase(check *Check, patch patchedView) {
	tracker, version := t.Tracker, proto.CloneOf(check.Incoming)
	version.SaveId, version.Site = platform.NewID(tracker.config.Runtime), tracker.config.Replica.Site()
	if version.LineId = version.SaveId; check.followsViewCopy() {
		version.LineId = check.Found.Record.ViewCopyLineId + 1
	}
	check.viewCopyChainID = version.LineId
	loaded := patch.view.loaded
	view := &record.LoadRecord{Content: loaded.Content, StreamBytes: loaded.Content.GetSize() - loaded.Size, Layers: patch.view.layers}
	writes := check.evidence.Patch
	mayTakeName := check.Rebases || writes.OverwritesData && !writes.IsLocked && !writes.HasRead && !writes.IsBesideWriter
	// The copy of the colleague's version, which an earlier patch has made, may have been deleted since.
	mayTakeName = mayTakeName && patch.size <= patch.saved.Size && !check.followsViewCopy()
	t.putRecheck(&record.SaveReview{
		SaveId: version.SaveId, DirectoryId: check.Key.DirectoryID, Client: localstate.EncodeClient(check.Client), Saved: version, Replaced: check.Replaced.Version,
		AwaitsRecords: true, Rebase: &record.LateRebase{View: view, WrittenRanges: byterange.Encode(patch.written), Size: patch.size, MayTakeName: mayTakeName},
	})
}

// runLateRebase is recheckSave for record.SaveReview.Rebase.
func (tracker *Tracker) runLateRebase(ctx context.Context, recheck *record.SaveReview) error {
	if !tracker.config.IsStoreReachable() {
		return ErrUnavailable
	}
	content, takesName, err := tracker.sealLateRebase(ctx, recheck)
	defer tracker.config.Cache.Release(content)
	switch {
	case ctx.Err() != nil || errors.Is(err, ErrDiskFull):
		return cmp.Or(ctx.Err(), err)
	case err != nil && !tracker.config.IsStoreReachable():
		return ErrUnavailable
	case err != nil:
		tracker.config.Logger.Warn("cannot keep the document of a stale partial write", "name", recheck.Saved.Name, "error", err)
	}
	err = tracker.host.UpdateIn(replica.AllDirectories, func(t *Transaction) (err error) {
		if t.removeRecheck(recheck); content == nil {
			return nil
		}
		kept := Replacement{Client: localstate.DecodeClient(recheck.Client), Version: proto.CloneOf(recheck.Saved), Kind: ReplacesState}
		if kept.Version.Content = content; takesName {
			if isSaved, err := t.replaceMix(recheck, kept.Version); isSaved || err != nil {
				return err
			}
		}
		if kept.DirectoryID, err = t.Executor.FindLiveSuccessor(recheck.DirectoryId); err != nil {
			return err
		}
		return t.keepUnmerged(kept)
	})
	if err != nil {
		return err
	}
	return tracker.host.Sync(ctx)
}

// replaceMix saves document at the name of recheck, if that still shows the result of its patch and is not open.
func (t *Transaction) replaceMix(recheck *record.SaveReview, document *record.Version) (isSaved bool, err error) {
	tracker, client, key := t.Tracker, localstate.DecodeClient(recheck.Client), namespace.NewKey(t.ResolveDirectoryID(recheck.DirectoryId), recheck.Replaced.Name)
	shown, lookupErr := t.Lookup(key)
	own, recordErr := tracker.config.State.GetLoadRecord(t.View, key, client)
	isMixShown := namespace.IsLive(shown.Version) && own.GetViewCopyLineId() == document.LineId && own.UnloadedDataId == shown.Version.SaveId
	if err = errors.Join(lookupErr, recordErr); err != nil || !isMixShown {
		return false, err
	}
	saved, err := t.Executor.SaveUnlessOpen(client, key, document, shown.Version)
	if saved == nil {
		return false, err
	}
	loaded := newLoadRecord(saved)
	loaded.PartialBytes, loaded.ViewCopyLineId = own.PartialBytes, own.ViewCopyLineId // The rechecks of earlier patches may follow.
	return true, t.putLoadRecord(key, client, loaded)
}

// sealLateRebase returns the retained content of the document that recheck asks for, or nil if none is needed. takesName is set if
// the patch would have been applied to the device's view, had that been cached.
func (tracker *Tracker) sealLateRebase(ctx context.Context, recheck *record.SaveReview) (content *record.Content, takesName bool, err error) {
	var key namespace.Key
	var own *record.LoadRecord
	if err = tracker.host.Read(func(view *replica.View) (err error) {
		key = namespace.NewKey(view.ResolveDirectoryID(recheck.DirectoryId), recheck.Replaced.Name)
		own, err = tracker.config.State.GetLoadRecord(view, key, localstate.DecodeClient(recheck.Client))
		return err
	}); err != nil || conflict.IsLaterInLine(own.GetViewCopyLineId(), recheck.Saved.LineId) {
		return nil, false, err // The recheck of a later patch has these writes too.
	}
	rebase := recheck.Rebase
	patch := patchedView{deviceView{getLoadedData(rebase.View), rebase.View.GetLayers()}, comparison.GetData(recheck.Saved), byterange.Decode(rebase.WrittenRanges), rebase.Size}
	var isGuess bool
	patch.view.loaded.Content = tracker.config.Cache.ResolveAlias(patch.view.loaded.Content)
	if patch.view.loaded, isGuess, err = tracker.locateOlder(ctx, key, patch.view.loaded, recheck.Replaced); err == nil && isGuess {
		err = errors.New("several stored versions fit the load record")
	}
	patch.view.visitSources(patch.written.ListGaps(0, patch.size), func(source comparison.Prefix, _ byterange.Range) {
		if err == nil && source.IsKnown() {
			err = tracker.fetchRebaseSource(ctx, source.Content)
		}
	})
	if err == nil {
		content, err = tracker.sealPatchedView(ctx, patch)
	}
	if err != nil {
		return nil, false, err
	}
	if tracker.config.Contents.FindOrigin(ctx, &comparison.Request{Saved: comparison.Prefix{Content: content, Size: patch.size}, Newer: patch.saved}) == conflict.OriginNewer {
		tracker.config.Cache.Release(content) // The patch has covered every change, so the name has this document.
		return nil, false, nil
	}
	takesName = rebase.MayTakeName && tracker.fetchRebaseSource(ctx, recheck.Replaced.Content) == nil &&
		tracker.findPatchOrigin(ctx, patch.view, comparison.GetData(recheck.Replaced), patch.saved, patch.written) == conflict.OriginOlder
	return content, takesName, nil
}

// fetchRebaseSource caches content. It fails at once for local content that has left the journal unstored.
func (tracker *Tracker) fetchRebaseSource(ctx context.Context, content *record.Content) error {
	if content = tracker.config.Cache.ResolveAlias(content); tracker.config.Cache.IsCached(content) {
		return nil
	} else if content.GetLocalId() != 0 {
		return fmt.Errorf("local content %x is neither in the journal nor stored", content.LocalId)
	}
	return tracker.host.FetchWithin(ctx, content, lateRebaseFetchTimeout)
}
