package vfs

import (
	"context"
	"slices"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// partialReadState holds the records that wait for a handle's reads. It is guarded by node.mu.
type partialReadState struct {
	// streamed is set if the handle reads a version as it arrives, and isUnrecorded until the user is recorded as a reader of that.
	streamed     *streamedVersion
	isUnrecorded bool
	// use is set until the handle has read more than a header.
	use *pendingUse
}

type streamedVersion struct {
	key     namespace.Key
	version *record.Version
}

// checkPartialRead runs before a read of length bytes at offset returns.
func (h *fileHandle) checkPartialRead(ctx context.Context, offset, length int64) error {
	h.trackUse(length)
	h.node.mu.Lock()
	state, head := h.partialRead, h.getSnapshot().Version
	h.node.mu.Unlock()
	if length == 0 || !state.isUnrecorded || h.volume.versions.IsRangeInFallback(state.streamed.key, head, offset, offset+length) {
		return nil
	}
	return h.recordPartialReader(ctx, state.streamed)
}

// recordFailedRead refuses the fallback to a user who has begun to read the head, and whose program may resume after the error.
// It also counts the read as a use, whatever its length: its fetch continues, and an outage would serve that version for ever.
func (h *fileHandle) recordFailedRead(ctx context.Context) error {
	if ctx.Value(internalReadKey{}) == nil {
		h.trackUse(maxBrowsedBytes + 1)
	}
	h.node.mu.Lock()
	state, hasRead := h.partialRead, len(h.reads.delivered) > 0
	h.node.mu.Unlock()
	if !state.isUnrecorded || !hasRead {
		return nil
	}
	return h.recordPartialReader(ctx, state.streamed)
}

// syncIfComplete makes the cached data durable before the read returns with which the handle has all of it.
// Of parallel reads, that need not be the one of the last byte. A streamed version is then served, even if the cache had no room for it.
func (h *fileHandle) syncIfComplete(ctx context.Context, offset, length int64) error {
	h.node.mu.Lock()
	version, delivered, streamed := h.getSnapshot().Version, &h.reads.delivered, h.partialRead.streamed
	whole := byterange.Set{{Start: 0, End: namespace.DataSize(version)}}
	isCompleted := h.stream == "" && !h.hasWritten && !slices.Equal(*delivered, whole)
	if isCompleted {
		delivered.Add(offset, offset+length)
		isCompleted = slices.Equal(*delivered, whole)
	}
	h.node.mu.Unlock()
	if isCompleted && streamed != nil {
		h.volume.versions.RecordServed(ctx, streamed.key, streamed.version)
		return h.volume.syncRecords(ctx)
	}
	if isCompleted && offset+length < whole[0].End { // readSegment syncs at the last byte.
		h.volume.config.Cache.SyncContent(ctx, version.Content)
	}
	return nil
}

func (h *fileHandle) recordPartialReader(ctx context.Context, streamed *streamedVersion) error {
	err := h.volume.versions.RecordPartialReader(ctx, streamed.key, streamed.version, h.client.User)
	if err == nil {
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		h.partialRead.isUnrecorded = false
	}
	return err
}

func (h *fileHandle) setStreamed(key namespace.Key, version *record.Version) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.partialRead.streamed, h.partialRead.isUnrecorded = &streamedVersion{key, version}, true
}
