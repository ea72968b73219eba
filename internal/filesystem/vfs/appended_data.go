package vfs

import (
	"bytes"
	"cmp"

	"sitefs/internal/filesystem/fallback"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A pinned handle may go on to a version that begins with all of its bytes, as the reader of a log must. Whatever it has
// read is then part of that version, so no read mixes two. The check for stale saves still knows only the pinned one.

// maxComparedBytes bounds what is read of two versions to find whether one extends the other.
const maxComparedBytes = 256 << 20

// maxFetchedTailBytes bounds what is fetched of them, after their last common chunk.
const maxFetchedTailBytes = 16 << 20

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
	return cmp.Or(h.appended.version, h.pinned.Version)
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
	isExtension, isKnown := h.checkExtension(previous, next)
	if !isKnown {
		return
	}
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

// checkExtension reports whether next begins with the data of previous, which h reads, and whether that is known yet.
func (h *fileHandle) checkExtension(previous, next *record.Version) (isExtension, isKnown bool) {
	v, size := h.volume, namespace.DataSize(previous)
	isNextCached, isPreviousCached := v.config.Cache.IsCached(next.Content), v.config.Cache.IsCached(previous.Content)
	if isNextCached && v.hasDataPrefix(next, previous) {
		return true, true
	} else if isNextCached && isPreviousCached && size <= maxComparedBytes {
		return false, true
	} else if !isNextCached && isPreviousCached { // An outage must leave the handle a whole version.
		return false, false
	}
	h.node.mu.Lock()
	isAtEnd := size > 0 && h.pass.lastEnd == size
	h.node.mu.Unlock()
	if !isAtEnd || !v.config.IsStoreReachable() { // Only the reader of a log waits for the store.
		return false, isNextCached && !isAtEnd
	}
	isExtension, err := v.hasStoredDataPrefix(next, previous)
	return isExtension, err == nil
}

// hasStoredDataPrefix is hasDataPrefix for versions of any size. It compares their manifests, and fetches the chunks that differ.
func (v *Volume) hasStoredDataPrefix(version, prefix *record.Version) (bool, error) {
	ctx, cancel := v.config.Runtime.WithTimeout(v.lifetime, fallback.GraceFetchTimeout)
	defer cancel()
	start, err := v.config.Cache.CountCommonPrefixBytes(ctx, version.Content, prefix.Content)
	length := max(namespace.DataSize(prefix)-start, 0)
	if err != nil || length > maxFetchedTailBytes {
		return false, err
	}
	tail, prefixTail := make([]byte, length), make([]byte, length)
	if _, err = v.readVersion(ctx, version, "", tail, start); err == nil {
		_, err = v.readVersion(ctx, prefix, "", prefixTail, start)
	}
	return err == nil && bytes.Equal(tail, prefixTail), err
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
			current, baseID = dirty.flushed.Version, dirty.base.Version.GetSaveId()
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
