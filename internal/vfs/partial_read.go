package vfs

import (
	"context"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/record"
)

// A head that takes long to fetch is read as it arrives. Its cached predecessor stays the version served
// until the fetch is complete, so an outage leaves the file readable. A user who has been given part of the
// head must then read from the start, because a resumed copy would join the halves of two versions.

// startReadTimeout is how long a read waits for the one at offset 0, which it may have overtaken.
const startReadTimeout = time.Second

// partialReadState belongs to a handle that was opened while the head of its name was arriving. It is
// guarded by node.mu.
type partialReadState struct {
	// headKey is set until the user is recorded as a reader of the arriving head.
	headKey *namespace.Key
	// hasReadStart is not nil if the handle has the predecessor, and its user has read part of the head.
	hasReadStart platform.Event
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
	h.node.mu.Lock()
	state := h.partialRead
	h.node.mu.Unlock()
	switch {
	case length == 0:
	case state.headKey != nil:
		return h.recordPartialReader(ctx, *state.headKey)
	case state.hasReadStart == nil:
	case offset == 0:
		state.hasReadStart.Set()
		h.setPartialRead(partialReadState{})
	case !platform.WaitTimeout(ctx, h.volume.config.Runtime, state.hasReadStart, startReadTimeout):
		return fmt.Errorf("%w: a read at offset %d may continue that of a later version", ErrUnavailable, offset)
	}
	return nil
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
		h.setPartialRead(partialReadState{})
	}
	return err
}

func (h *fileHandle) setPartialRead(state partialReadState) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.partialRead = state
}
