package vfs

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// keepMixedSaves durably keeps the contents that the handle's session has mixed, unless another of its handles can still
// write. It needs the operationLock.
func (h *fileHandle) keepMixedSaves(ctx context.Context) error {
	h.node.mu.Lock()
	s := h.session
	var saves []openfile.Replaced
	if !slices.ContainsFunc(h.node.handles, func(other *fileHandle) bool { return other.session == s && other.canWrite }) {
		saves = s.state.ListMixedSaves()
	}
	h.node.mu.Unlock()
	if len(saves) == 0 {
		return nil
	}
	s.stream.execute(func() openfile.Effects { return nil }) // A pending effect may create one of them.
	for _, save := range saves {
		if err := (&commit{session: s}).keepReplaced(ctx, save); err != nil {
			return err
		}
	}
	return h.volume.sync(ctx)
}

// keepUnrebasedPatch covers a stale patch through a handle that has locked or read. Its bytes may depend on the current
// version, so it goes on top of that. The device's view with the same writes becomes a conflict copy, or a cut-off save if the
// handle has read only unchanged bytes. It can fail like getOrigin.
func (t *transaction) keepUnrebasedPatch(check *saveCheck) error {
	origin, isCompared := check.origins[conflict.CompareWrittenRanges]
	patch := check.evidence.Patch
	isUncachedPatch := isCompared && origin == conflict.OriginUnknown && !patch.IsLocked && (patch.IsIncrement || !patch.HasRead)
	isStalePatch := check.Verdict == conflict.VerdictDiverged && (origin == conflict.OriginOlder || isUncachedPatch)
	if !isStalePatch || check.Rebases || check.rebased != nil || patch.IsBesideWriter {
		return nil
	}
	// Writers that lock share one document, unless one adds an increment to the end that it has loaded.
	isIncrement := len(byterange.Decode(check.draft.OverwrittenRanges).Subtract(byterange.Set{{Start: 0, End: check.getView().getSize()}})) > 0
	if patch.IsLocked && !patch.IsIncrement && (!isIncrement || check.origins[conflict.CompareReadRanges] == conflict.OriginNewer) {
		return nil
	}
	content, err := t.rebaseWrites(check, check.getView())
	if content == nil || err != nil {
		return err
	}
	version := proto.CloneOf(check.incoming)
	version.Content, version.SaveId = content, platform.NewID(t.volume.config.Runtime)
	key := comparisonKey{savedID: check.incoming.SaveId, newerID: check.replaced.Version.SaveId, kind: conflict.CompareEqualToCurrent, isRebase: true}
	if origin, err := t.getOrigin(&comparison{key: key, saved: getData(version), newer: getData(check.incoming)}); err != nil || origin == conflict.OriginNewer {
		return err // The patch has covered every change, so the name has this document.
	}
	if check.origins[conflict.CompareReadPages] == conflict.OriginOlder && patch.HasRead { // The program may have no such document.
		detail := fmt.Sprintf("a partial write met a newer version; the gateway keeps the loaded version with that write, %d bytes, for recovery", namespace.DataSize(version))
		t.addCutOffSave(&record.Draft{Id: version.SaveId, DirectoryId: check.key.DirectoryID, Version: version}, version.User, detail)
		return nil
	}
	version.Site = t.volume.config.Replica.Site()
	return t.keepUnmerged(replacement{client: check.client, directoryID: check.key.DirectoryID, version: version, kind: replacesState})
}
