package vfs

import (
	"context"
	"slices"
	"time"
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
	guarded   *workingCopy
	isFlushed bool
}

// guardsWrite reports whether a write to [start, end) of the holder's stream belongs to the update
// that e protects. Databases lock bytes that they never write, so a lock guards all writes of its
// client, unless it has been held without a write for hiddenTimeout, as the lock of an open document is.
func (e *exclusion) guardsWrite(start, end uint64, isByHolder bool, now time.Time) bool {
	overlaps := end > e.offset && (start < e.offset || start-e.offset < e.length)
	return e.isShareMode || overlaps || isByHolder && e.isActive(now)
}

func (e *exclusion) isActive(now time.Time) bool { return now.Sub(e.useTime).Abs() < hiddenTimeout }

// guardWrite needs node.mu.
func (h *fileHandle) guardWrite(working *workingCopy, start, end int64, now time.Time) {
	for _, e := range h.node.exclusions {
		if isSameName(e.holder.stream, h.stream) && e.guardsWrite(uint64(start), uint64(end), e.holder.client == h.client, now) {
			e.useTime, e.guarded = now, working
		}
	}
}

// listExclusions returns the exclusions that hide writes to the selected streams of w. It needs node.mu.
func (w *workingCopy) listExclusions(isSelected streamFilter, now time.Time) (active []*exclusion) {
	for _, e := range w.node.exclusions {
		if e.guarded == w && e.isActive(now) && isSelected(e.holder.stream) {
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
		e.guarded = h.working
	}
	h.addExclusion(e)
}

func (h *fileHandle) LockRange(offset, length uint64) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.hasLocked = true
	h.addExclusion(&exclusion{holder: h, offset: offset, length: length, useTime: h.volume.now()})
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
	var hidden *workingCopy
	h.node.removeExclusions(func(e *exclusion) bool {
		if released != nil || e.holder != h || e.isShareMode || e.offset != offset || e.length != length {
			return false
		}
		h.update.isHandedOver = h.working != nil && slices.Contains(h.working.writers, h)
		h.update.hasReleasedLock = h.update.isHandedOver
		if released = e; e.isFlushed {
			hidden = e.guarded
		}
		return hidden == nil
	})
	if hidden == nil {
		return
	}
	// The draft holds only the start of the update if writes have followed it, so the timer must not find
	// it without the lock.
	err := h.runExclusive(context.Background(), func() error {
		h.node.removeExclusions(func(e *exclusion) bool { return e == released })
		if err := h.flushWrites(ctx, hidden); err != nil {
			return err
		}
		return h.volume.publishIfDue(ctx, hidden, triggerUpdateBoundary)
	})
	if err != nil {
		h.volume.config.Logger.Warn("cannot publish a file after its lock was released", "path", h.Path(), "error", err)
	}
}
