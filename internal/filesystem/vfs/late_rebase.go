package vfs

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A save never waits for the bucket. So if the version that a stale editor has loaded is not cached, its partial write goes
// on top of the current one, and its own document becomes a conflict copy once that version has been fetched.

// lateRebaseFetchTimeout bounds each fetch of a source of the view.
const lateRebaseFetchTimeout = 10 * time.Minute

// lateRebase makes patch the content of kept.version, and a conflict copy of key.
type lateRebase struct {
	patch    patchedView
	kept     replacement
	key      namespace.Key
	replaced *record.Version
}

// followsViewCopy reports whether check patches the result of the device's last patch, whose document went to a conflict copy.
func (check *saveCheck) followsViewCopy() bool {
	loaded := check.found.Record
	return loaded.GetViewCopyLineId() != 0 && check.found.isLocalAndOwn() && check.evidence.KeepsOtherBytes &&
		loaded.UnloadedDataId == namespace.GetDataID(check.replaced.version)
}

// continuesViewCopy reports whether the writes of check belong in that copy. After a read they may build on the shown version.
func (check *saveCheck) continuesViewCopy() bool {
	patch := check.evidence.Patch
	return check.followsViewCopy() && (patch.IsIncrement || !patch.HasRead && !patch.IsReadElsewhere && !patch.IsLocked)
}

// continueViewCopy takes the device's last patches from the save too, because the versions that they made may never be stored.
func (t *transaction) continueViewCopy(check *saveCheck) {
	patch, isKnown := check.describePatchedView(check.getView())
	last := len(patch.view.layers) - 1
	if !isKnown || last < 0 || patch.view.layers[last].Content == nil {
		return
	}
	patch.written = joinRanges(patch.written, decodeRanges(patch.view.layers[last].Ranges)).clip(patch.size)
	patch.view.layers = patch.view.layers[:last]
	t.scheduleLateRebase(check, patch)
}

// scheduleLateRebase makes patch, which is the save of check, a conflict copy in the background. That supersedes the copy of the
// device's previous patch.
func (t *transaction) scheduleLateRebase(check *saveCheck, patch patchedView) {
	v, version := t.volume, proto.CloneOf(check.incoming)
	version.SaveId, version.Site = platform.NewID(v.config.Runtime), v.config.Replica.Site()
	if version.LineId = version.SaveId; check.followsViewCopy() {
		version.LineId = check.found.Record.ViewCopyLineId + 1
	}
	check.viewCopyLineID = version.LineId
	task := lateRebase{patch: patch, key: check.key, replaced: check.replaced.version, kept: replacement{client: check.client, version: version, kind: replacesState}}
	t.onCommit(func() {
		v.config.Cache.Retain(patch.saved.content)
		v.background.Go(func() error {
			defer v.config.Cache.Release(patch.saved.content)
			err := v.runLateRebase(v.lifetime, task)
			for backoff := (platform.Backoff{Minimum: time.Second, Maximum: 10 * time.Second}); err != nil && (errors.Is(err, ErrDiskFull) || !v.config.IsStoreReachable()); {
				if err = backoff.Sleep(v.lifetime, v.config.Runtime); err != nil {
					break
				}
				err = v.runLateRebase(v.lifetime, task)
			}
			if err != nil {
				v.config.Logger.Warn("cannot keep the document of a stale partial write", "name", version.Name, "error", err)
			}
			return nil
		})
	})
}

func (v *Volume) runLateRebase(ctx context.Context, task lateRebase) (err error) {
	if !v.config.IsStoreReachable() {
		return ErrUnavailable
	}
	var own *record.LoadRecord
	if err = v.read(func(view *replica.View) (err error) {
		own, err = v.getOwnRecord(view, task.key, task.kept.client)
		return err
	}); err != nil || conflict.IsLaterInLine(own.GetViewCopyLineId(), task.kept.version.LineId) {
		return err // The task of a later patch has these writes too.
	}
	patch := task.patch
	if patch.view.loaded.content = v.config.Cache.ResolveAlias(patch.view.loaded.content); len(v.config.Cache.GetHash(patch.view.loaded.content)) > 0 {
		patch.view.loaded, _, err = v.locateOlder(ctx, task.key, patch.view.loaded, task.replaced)
	}
	patch.view.visitSources(patch.written.listGaps(0, patch.size), func(source contentPrefix, _ byteRange) {
		if err == nil && source.isKnown() && !v.config.Cache.IsCached(source.content) {
			err = v.fetchWithin(ctx, source.content, lateRebaseFetchTimeout)
		}
	})
	if err != nil {
		return err
	}
	content, err := v.sealPatchedView(ctx, patch)
	if err != nil {
		return err
	}
	defer v.config.Cache.Release(content)
	if v.findOrigin(ctx, &comparison{saved: contentPrefix{content, patch.size}, newer: patch.saved}) == conflict.OriginNewer {
		return nil // The patch has covered every change, so the name has this document.
	}
	kept := task.kept
	kept.version = proto.CloneOf(kept.version)
	kept.version.Content = content
	err = v.update(func(t *transaction) (err error) {
		if kept.directoryID, err = t.findLiveSuccessor(task.key.DirectoryID); err != nil {
			return err
		}
		return t.keepUnmerged(kept)
	})
	if err != nil {
		return err
	}
	return v.sync(ctx)
}
