package vfs

import (
	"context"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A head that takes long to fetch is read as it arrives. Its cached predecessor stays the version served
// until the fetch is complete, so an outage leaves the file readable. A user who has been given part of the
// head that it lacks does not get it, because the file would go backwards, and a resumed copy would join two versions.

// partialReadState holds the records that wait for a handle's reads. It is guarded by node.mu.
type partialReadState struct {
	// headKey is set until the user is recorded as a reader of the arriving head.
	headKey *namespace.Key
	// use is set until the handle has read more than a header.
	use *pendingUse
}

// listPartialReaders returns the users who have read part of a later version than state.Served.
func listPartialReaders(state *record.NameState) []string {
	if state.PartialReadFallbackId != state.Served.GetSaveId() {
		return nil
	}
	return state.PartialReaders
}

// checkPartialRead runs before a read of length bytes at offset returns.
func (h *fileHandle) checkPartialRead(ctx context.Context, offset, length int64) error {
	h.trackUse(length)
	h.node.mu.Lock()
	state, head := h.partialRead, h.getSnapshot().version
	h.node.mu.Unlock()
	if length == 0 || state.headKey == nil || h.volume.isRangeInFallback(*state.headKey, head, offset, offset+length) {
		return nil
	}
	return h.recordPartialReader(ctx, *state.headKey)
}

// recordFailedRead refuses the fallback to a user who has begun to read the head, and whose program may resume after the error.
// It also counts the read as a use, whatever its length: its fetch continues, and an outage would serve that version for ever.
func (h *fileHandle) recordFailedRead(ctx context.Context) error {
	if ctx.Value(internalReadKey{}) == nil {
		h.trackUse(maxBrowsedBytes + 1)
	}
	h.node.mu.Lock()
	headKey, hasRead := h.partialRead.headKey, len(h.reads.delivered) > 0
	h.node.mu.Unlock()
	if headKey == nil || !hasRead {
		return nil
	}
	return h.recordPartialReader(ctx, *headKey)
}

// isRangeInFallback reports whether the version served at key has the bytes of head from start to end, and is no longer.
// A program that has read those, and then reads as many bytes as head has, gets all of that version.
func (v *Volume) isRangeInFallback(key namespace.Key, head *record.Version, start, end int64) bool {
	state, _, err := v.getServedAndHead(key)
	served := state.GetServed()
	if err != nil || end > namespace.DataSize(served) || namespace.DataSize(served) > namespace.DataSize(head) {
		return false
	}
	isEqual := true
	v.config.Cache.VisitChangedBytes(head.Content, v.config.Cache.ResolveAlias(served.Content), start, end, func(int64, int64) { isEqual = false })
	return isEqual
}

// syncIfComplete makes the cached data durable before the read returns with which the handle has all of it.
// Of parallel reads, that need not be the one of the last byte.
func (h *fileHandle) syncIfComplete(ctx context.Context, offset, length int64) {
	h.node.mu.Lock()
	version, delivered := h.getSnapshot().version, &h.reads.delivered
	whole := rangeSet{{0, namespace.DataSize(version)}}
	isCompleted := h.stream == "" && !h.hasWritten && !slices.Equal(*delivered, whole)
	if isCompleted {
		delivered.add(offset, offset+length)
		isCompleted = slices.Equal(*delivered, whole) && offset+length < whole[0].end // readSegment syncs at the last byte.
	}
	h.node.mu.Unlock()
	if isCompleted {
		h.volume.config.Cache.SyncContent(ctx, version.Content)
	}
}

func (h *fileHandle) recordPartialReader(ctx context.Context, key namespace.Key) error {
	h.volume.updateRecordsIn(key.DirectoryID, func(t *transaction) error {
		state, err := getNameState(t.View, key)
		if readers := listPartialReaders(state); err == nil && !slices.Contains(readers, h.client.User) {
			state.PartialReaders = append(readers, h.client.User)
			state.PartialReadFallbackId = state.Served.GetSaveId()
			t.putNameState(key, state)
		}
		return err
	})
	err := h.volume.syncRecords(ctx)
	if err == nil {
		h.setPartialRead(nil)
	}
	return err
}

func (h *fileHandle) setPartialRead(headKey *namespace.Key) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.partialRead.headKey = headKey
}
