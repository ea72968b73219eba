package vfs

import (
	"bytes"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A pinned handle may go on to a version that begins with all of its bytes, as the reader of a log must. Whatever it has
// read is then part of that version, so no read mixes two. The check for stale saves still knows only the pinned one.

// appendedData is guarded by node.mu.
type appendedData struct {
	// version is nil, or extends that of pinned. Its content is retained.
	pinned  *snapshot
	version *record.Version
	// rejectedSaveID is the last cached version that was no extension.
	rejectedSaveID uint64
}

// getPinnedData returns the version whose bytes a pinned handle reads. It needs node.mu.
func (h *fileHandle) getPinnedData() *record.Version {
	if h.appended.pinned == h.pinned {
		return h.appended.version
	}
	return h.pinned.version
}

func (h *fileHandle) FollowAppends() {
	contents := h.volume.config.Cache
	pinned, previous, next := h.findLongerVersion()
	if next == nil {
		return
	}
	defer contents.Release(previous.Content)
	defer contents.Release(next.Content)
	isCached := contents.IsCached(next.Content)
	isExtension := isCached && h.volume.hasDataPrefix(next, previous)
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	switch {
	case !isCached, h.isClosed, h.pinned != pinned || h.getPinnedData() != previous:
	case isExtension:
		contents.Retain(next.Content)
		contents.Release(h.appended.version.GetContent())
		h.appended = appendedData{pinned: pinned, version: next}
	default:
		h.appended.rejectedSaveID = next.SaveId
	}
}

// findLongerVersion returns what the handle reads and what a new open would, both retained, or nil if the latter cannot
// be an extension with the same access rights.
func (h *fileHandle) findLongerVersion() (pinned *snapshot, previous, next *record.Version) {
	v, file := h.volume, h.node
	_ = v.readNode(file, func(view *replica.View) error { // After an error the handle keeps its version.
		shown, err := file.lookup(view)
		current := v.usePendingContent(view, file.getKey(view), shown.Version)
		file.mu.Lock()
		defer file.mu.Unlock()
		if err != nil || h.branch != nil || h.pinned == nil || !h.isDataStream() || !namespace.IsLive(current) {
			return err
		}
		if dirty := v.findCurrentBranch(file, "", current, false); dirty != nil && dirty.flushed != nil {
			current = dirty.flushed.Version
		}
		own := h.getPinnedData()
		isSameFile := merge.IsSameDocument(own.Metadata, current.Metadata) && bytes.Equal(own.Metadata.GetSecurityDescriptor(), current.Metadata.GetSecurityDescriptor())
		if isSameFile && namespace.DataSize(current) > namespace.DataSize(own) && current.SaveId != h.appended.rejectedSaveID {
			pinned, previous, next = h.pinned, own, current
			v.config.Cache.Retain(previous.Content)
			v.config.Cache.Retain(next.Content)
		}
		return nil
	})
	return pinned, previous, next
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
