package vfs

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
)

// A new file or a draft keeps its name at this site until it is published, which a lock or a slow save can delay without
// end. Another site's save to that name must appear in time, so it gets the conflict copy that the publication would make.

// maxHiddenVersionTime is how long a local save in progress may hide such a version.
const maxHiddenVersionTime = 15 * time.Second

// scheduleHiddenVersionCopy follows a remote change of the name of n. It does not block.
func (v *Volume) scheduleHiddenVersionCopy(n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	index := slices.IndexFunc(n.branches, (*branch).hasVisibleData)
	if index < 0 || v.lifetime.Err() != nil {
		return
	}
	b := n.branches[index]
	baseSaveID := b.base.version.GetSaveId()
	v.background.Go(func() error {
		if platform.Sleep(v.lifetime, v.config.Runtime, maxHiddenVersionTime) != nil {
			return nil
		}
		if err := b.copyHiddenVersion(v.lifetime, baseSaveID); err != nil && v.lifetime.Err() == nil {
			v.config.Logger.Warn("cannot copy a version that a save in progress hides", "path", v.getNodePath(n), "error", err)
		}
		return nil
	})
}

// copyHiddenVersion makes a conflict copy of the stored version of the name of b, if b still hides it and has made no version
// since baseSaveID. The caller holds no lock, and b may have ended.
func (b *branch) copyHiddenVersion(ctx context.Context, baseSaveID uint64) error {
	v, file := b.volume, b.node
	if err := file.operationLock.Acquire(ctx); err != nil {
		return err
	}
	defer file.operationLock.Release()
	file.mu.Lock()
	base := b.base.version
	isHiding := b.referenceCount > 0 && b.hasVisibleData() && base.GetSaveId() == baseSaveID
	file.mu.Unlock()
	if !isHiding {
		return nil
	}
	return b.updateAttached(func(t *transaction, _ uint64) error {
		key := file.getKey(t.View)
		shown, err := t.Lookup(key)
		if err != nil || !shown.IsLive() || shown.IsPending || namespace.IsTemporary(key.Name) || !b.isNew && v.haveSameData(base, shown.Version) {
			return err
		}
		if decision := decideCollision(shown.Version, false); decision.Verdict == conflict.VerdictDiverged {
			return t.applyDecision(decision, replacement{directoryID: key.DirectoryID, version: shown.Version, kind: replacesState})
		}
		return nil
	})
}
