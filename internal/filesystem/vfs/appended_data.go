package vfs

import (
	"bytes"
	"cmp"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A pinned handle may go on to a version that begins with all of its bytes, as the reader of a log must. Whatever it has
// read is then part of that version, so no read mixes two. The check for stale saves still knows only the pinned one.

// maxComparedBytes bounds what is read of two versions to find whether one extends the other.
const maxComparedBytes = 256 << 20

// appendedData is guarded by node.mu.
type appendedData struct {
	// version is nil, or extends that of fileHandle.pinned. Its content is retained.
	version *record.Version
	// next is nil, or the extension that the handle's record names while FollowAppends confirms that record.
	next *record.Version
	// rejectedSaveID is the last cached version that was no extension.
	rejectedSaveID uint64
}

// getPinnedData returns the version whose bytes a pinned handle reads. It needs node.mu.
func (h *fileHandle) getPinnedData() *record.Version {
	return cmp.Or(h.appended.version, h.pinned.version)
}

// getRecordedData returns the version that h would read after a restart, or nil unless it is pinned. It needs node.mu.
func (h *fileHandle) getRecordedData() *record.Version {
	if h.pinned == nil {
		return nil
	}
	return cmp.Or(h.appended.next, h.getPinnedData())
}

// FollowAppends records the longer version before any read returns its bytes. After an error the handle keeps its version.
func (h *fileHandle) FollowAppends() {
	contents, file := h.volume.config.Cache, h.node
	previous, next, baseID := h.findLongerVersion()
	if next == nil {
		return
	}
	defer contents.Release(previous.Content)
	defer contents.Release(next.Content)
	if !contents.IsCached(next.Content) {
		return
	}
	isExtension := h.volume.hasDataPrefix(next, previous)
	file.mu.Lock()
	defer file.mu.Unlock()
	readsPrevious := func() bool { return !h.isClosed && h.branch == nil && h.getPinnedData() == previous }
	if !readsPrevious() {
		return
	} else if !isExtension {
		h.appended.rejectedSaveID = next.SaveId
		return
	}
	defer file.refreshRecords()
	if h.record.epoch != 0 && !h.confirmExtension(next) || !readsPrevious() {
		return
	}
	contents.Retain(next.Content)
	contents.Release(h.appended.version.GetContent())
	h.appended, h.joinedSaveID = appendedData{version: next}, baseID
}

// confirmExtension reports whether a restart or takeover would give h the version next. It needs node.mu, and releases
// it meanwhile.
func (h *fileHandle) confirmExtension(next *record.Version) bool {
	h.appended.next = next
	h.node.refreshRecords()
	h.node.mu.Unlock()
	err := h.volume.confirmRecords(true)
	h.node.mu.Lock()
	if h.appended.next.GetSaveId() != next.SaveId { // A parallel call has recorded another version.
		return false
	}
	h.appended.next = nil
	return err == nil
}

// findLongerVersion returns what the handle reads and what a new open would, both retained, or nil if the latter cannot
// be an extension with the same access rights. baseID names next, or the base of its branch if it is a draft.
func (h *fileHandle) findLongerVersion() (previous, next *record.Version, baseID uint64) {
	v, file := h.volume, h.node
	_ = v.readNode(file, func(view *replica.View) error { // After an error the handle keeps its version.
		shown, err := file.lookup(view)
		current := v.usePendingContent(view, file.getKey(view), shown.Version)
		file.mu.Lock()
		defer file.mu.Unlock()
		if err != nil || h.branch != nil || h.pinned == nil || !h.isDataStream() || !namespace.IsLive(current) {
			return err
		}
		baseID = current.SaveId
		if dirty := v.findCurrentBranch(file, "", current, false); dirty != nil && dirty.flushed != nil {
			current, baseID = dirty.flushed.Version, dirty.base.version.GetSaveId()
		}
		own := h.getPinnedData()
		isSameFile := merge.IsSameDocument(own.Metadata, current.Metadata) && bytes.Equal(own.Metadata.GetSecurityDescriptor(), current.Metadata.GetSecurityDescriptor())
		if isSameFile && namespace.DataSize(current) > namespace.DataSize(own) && current.SaveId != h.appended.rejectedSaveID {
			previous, next = own, current
			v.config.Cache.Retain(previous.Content)
			v.config.Cache.Retain(next.Content)
		}
		return nil
	})
	return previous, next, baseID
}

// hasDataPrefix reads at most maxComparedBytes of each version, and only cached ones. It reports false if that is not enough.
func (v *Volume) hasDataPrefix(version, prefix *record.Version) bool {
	contents, isEqual, comparedBytes := v.config.Cache, true, int64(0)
	contents.VisitDifferences(version.Content, prefix.Content, namespace.DataSize(prefix), func(start, end int64) {
		comparedBytes += end - start
		if isEqual = isEqual && comparedBytes <= maxComparedBytes; isEqual {
			contents.VisitChangedBytes(version.Content, prefix.Content, start, end, func(int64, int64) { isEqual = false })
		}
	})
	return isEqual
}
