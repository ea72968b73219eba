package vfs

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
)

// exclusion is a share mode that denies readers, or an exclusive byte-range lock. It hides the writes
// that it guards from this site's other clients, so other sites must not see them either.
// Its fields are guarded by node.mu.
type exclusion struct {
	holder         *fileHandle
	offset, length uint64
	isShareMode    bool
	// useTime is when it was acquired or last guarded a write.
	useTime time.Time
	// guarded received that write. isFlushed means that its draft has a guarded write.
	guarded   *branch
	isFlushed bool
	// isUnclaimed is set from recovery until the file server restores the lock. It may have released it before the restart.
	isUnclaimed bool
}

// guardsWrite reports whether a write to [start, end) of the holder's stream belongs to the update
// that e protects. Databases lock bytes that they never write, so a lock guards all writes of its
// client, unless it has been held without a write for openfile.HiddenTimeout, as the lock of an open document is.
func (e *exclusion) guardsWrite(start, end uint64, isByHolder bool, now time.Time) bool {
	overlaps := end > e.offset && (start < e.offset || start-e.offset < e.length)
	return !e.isUnclaimed && (e.isShareMode || overlaps || isByHolder && e.isActive(now))
}

func (e *exclusion) isActive(now time.Time) bool {
	return now.Sub(e.useTime).Abs() < openfile.HiddenTimeout
}

// hides reports whether e hides its writes in b.
func (e *exclusion) hides(b *branch) bool { return e.guarded == b && e.isActive(b.volume.now()) }

// guardWrite needs node.mu.
func (h *fileHandle) guardWrite(c change, now time.Time) {
	if c.isResize { // It counts as a write of the last byte.
		c.Start, c.End = max(c.End, 1)-1, max(c.End, 1)
	}
	for _, e := range h.node.exclusions {
		if namespace.IsSameName(e.holder.stream, h.stream) && e.guardsWrite(uint64(c.Start), uint64(c.End), e.holder.client == h.client, now) {
			e.useTime, e.guarded = now, h.branch
		}
	}
}

// listExclusions returns the exclusions that hide writes to the named stream of b. It needs node.mu.
func (b *branch) listExclusions(stream string) (active []*exclusion) {
	for _, e := range b.node.exclusions {
		if e.hides(b) && namespace.IsSameName(e.holder.stream, stream) {
			active = append(active, e)
		}
	}
	return active
}

func (h *fileHandle) denyReaders() {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	e := &exclusion{holder: h, isShareMode: true, useTime: h.volume.now()}
	if h.hasWritten { // It has created the file or the stream.
		e.guarded = h.branch
	}
	h.restoreExclusion(e)
}

func (h *fileHandle) LockRange(offset, length uint64) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if h.hasLocked = true; h.session != nil && !h.isClosed {
		h.session.evidence.hasLocked = true
		h.session.recordLock()
	}
	h.addExclusion(&exclusion{holder: h, offset: offset, length: length, useTime: h.volume.now()})
}

// restoreLock is RecoveredHandle.RestoreLock.
func (h *fileHandle) restoreLock(offset, length uint64) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.restoreExclusion(&exclusion{holder: h, offset: offset, length: length, useTime: h.volume.now()})
}

// restoreExclusion is addExclusion, unless recovery has loaded e. It needs node.mu.
func (h *fileHandle) restoreExclusion(e *exclusion) {
	for _, loaded := range h.node.exclusions {
		if loaded.isUnclaimed && loaded.holder == h && loaded.isShareMode == e.isShareMode && loaded.offset == e.offset && loaded.length == e.length {
			loaded.isUnclaimed = false
			return
		}
	}
	h.addExclusion(e)
}

// addExclusion needs node.mu.
func (h *fileHandle) addExclusion(e *exclusion) {
	if !h.isClosed {
		h.node.exclusions = append(h.node.exclusions, e)
	}
}

func (h *fileHandle) releaseExclusions() {
	h.node.removeExclusions(func(e *exclusion) bool { return e.holder == h })
}

func (n *node) removeExclusions(isRemoved func(*exclusion) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.exclusions = slices.DeleteFunc(n.exclusions, isRemoved)
}

func (h *fileHandle) UnlockRange(ctx context.Context, offset, length uint64) {
	var released *exclusion
	var hidden *branch
	h.node.removeExclusions(func(e *exclusion) bool {
		if released != nil || e.holder != h || e.isShareMode || e.offset != offset || e.length != length {
			return false
		}
		if released = e; e.isFlushed {
			hidden = e.guarded
		}
		return hidden == nil
	})
	if hidden == nil {
		h.recordFinishedUpdate(released)
		return
	}
	// The draft holds only the start of the update if writes have followed it, so the timer must not find
	// it without the lock.
	err := h.runExclusive(context.Background(), func() error {
		h.node.removeExclusions(func(e *exclusion) bool { return e == released })
		if err := h.flushWrites(ctx, hidden); err != nil {
			return err
		}
		return hidden.publishIfDue(ctx, openfile.TriggerUpdateBoundary)
	})
	if err != nil {
		h.volume.config.Logger.Warn("cannot publish a file after its lock was released", "path", h.Path(), "error", err)
	}
}

// recordFinishedUpdate follows the removal of released, which may be nil.
func (h *fileHandle) recordFinishedUpdate(released *exclusion) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	isGuarding := func(e *exclusion) bool { return e.holder.client == h.client && e.guarded != nil }
	if released != nil && released.guarded != nil && h.session.isDirty() && !slices.ContainsFunc(h.node.exclusions, isGuarding) {
		h.session.isUpdateFinished = true
	}
}

// hasMergedUpdate reports whether the unflushed changes of s are a finished update of a shared file, on which another device
// may have acted. It needs node.mu.
func (s *session) hasMergedUpdate() bool {
	return s.isDirty() && s.isUpdateFinished && !s.hasEmptied && s.getFailure() == nil && s.state.IsMergedByLockingSession()
}
