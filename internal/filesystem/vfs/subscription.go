package vfs

import (
	"slices"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
)

// maxBrowsedBytes bounds the reads that fallback.Selector.RecordUse needs, which are otherwise half of the file.
const maxBrowsedBytes = 1 << 20

// pendingUse is the use that a handle makes once it has read remainingBytes more.
type pendingUse struct {
	key            namespace.Key
	remainingBytes int64
}

// expectUse follows the OpenData of the unnamed stream.
func (h *fileHandle) expectUse(s *selection) {
	h.node.mu.Lock()
	if source := h.getSnapshot(); source != nil {
		h.partialRead.use = &pendingUse{
			key:            s.Key,
			remainingBytes: min(conflict.GetLoadBytes(namespace.DataSize(source.Version), 0), maxBrowsedBytes+1),
		}
	}
	h.node.mu.Unlock()
	if s.options.Write {
		h.trackUse(maxBrowsedBytes + 1)
	}
}

// trackUse counts a read of length bytes.
func (h *fileHandle) trackUse(length int64) {
	h.node.mu.Lock()
	use := h.partialRead.use
	isComplete := use != nil && length >= use.remainingBytes
	if isComplete {
		h.partialRead.use = nil
	} else if use != nil {
		use.remainingBytes -= length
	}
	h.node.mu.Unlock()
	if isComplete {
		h.volume.versions.RecordUse(use.key, h.reader.IsScanning())
	}
}

// mayFollowAppends reports whether a handle of the file at key may go on to a longer version.
func (v *Volume) mayFollowAppends(key namespace.Key) bool {
	return slices.ContainsFunc(v.listFiles(key), func(file *node) bool {
		file.mu.Lock()
		defer file.mu.Unlock()
		return slices.ContainsFunc(file.handles, func(h *fileHandle) bool {
			return h.pinned != nil && h.isDataStream() && h.appended.rejectedSaveID == 0
		})
	})
}
