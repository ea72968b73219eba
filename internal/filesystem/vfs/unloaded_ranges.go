package vfs

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A read of half a file is a load. This file keeps track of the rest, which the device knows only from an earlier version.

// recordUnloadedRanges sets or reduces record.LoadRecord.UnloadedRanges when the handle closes.
func (h *fileHandle) recordUnloadedRanges() {
	h.node.mu.Lock()
	var gaps rangeSet
	var isLoad bool
	saveID, readerID, read := h.reads.saveID, h.reads.readerID, slices.Clone(h.reads.delivered)
	if source := h.getSnapshot(); h.reads.hasStarted && source != nil && source.version.GetSaveId() == saveID {
		size := namespace.DataSize(source.version)
		gaps, isLoad = read.listGaps(0, size), read.countBytes() >= conflict.GetLoadBytes(size, 0)
	}
	h.node.mu.Unlock()
	if len(gaps) == 0 || len(read) == 0 {
		return
	}
	// findUpdate returns the device's next record, or nil if that is unchanged.
	findUpdate := func(view *replica.View) (*record.LoadRecord, error) {
		loaded, err := h.volume.getOwnRecord(view, h.node.getKey(view), h.client)
		if loaded.GetSaveId() != saveID {
			return nil, err
		}
		unloaded := decodeRanges(loaded.UnloadedRanges).subtract(read)
		if isLoad && isOfOnlyLoad(loaded) && loaded.ReaderId == readerID {
			unloaded = gaps
		}
		bounds := encodeRanges(unloaded[:min(len(unloaded), maxRecordedRangeCount)])
		if slices.Equal(bounds, loaded.UnloadedRanges) {
			return nil, nil
		}
		loaded = proto.CloneOf(loaded)
		loaded.UnloadedRanges = bounds
		return loaded, nil
	}
	var updated *record.LoadRecord
	_ = h.volume.readNode(h.node, func(view *replica.View) (err error) { // An unreadable record has no ranges.
		updated, err = findUpdate(view)
		return err
	})
	if updated == nil {
		return
	}
	h.updateRecords(func(t *transaction) error {
		updated, err := findUpdate(t.View)
		if updated != nil {
			t.putRecord(makeLoadKey(h.node.getKey(t.View), h.client), updated)
		}
		return err
	})
}

// isOfOnlyLoad reports whether loaded, which may be nil, is of a device with an earlier version and one load of a later.
func isOfOnlyLoad(loaded *record.LoadRecord) bool {
	return loaded.GetPrevious() != nil && loaded.ReaderId != 0 && !loaded.IsLoadedTwice && loaded.UnloadedDataId == 0 && loaded.ScannedDataId == 0
}

// listUnloadedRanges returns the parts of the replaced version that the device has left out of its load, and has not read
// through the handle of check. It returns nil if those are unknown.
func (check *saveCheck) listUnloadedRanges() rangeSet {
	found := check.found
	if found.state != conflict.RecordBoth || !found.NamesCurrentVersion || !found.isLocalAndOwn() {
		return nil
	}
	unloaded, read := decodeRanges(found.Record.UnloadedRanges), decodeRanges(check.draft.ReadRanges)
	if size := namespace.DataSize(check.replaced.version); isOfOnlyLoad(found.Record) && read.countBytes() >= conflict.GetLoadBytes(size, 0) {
		unloaded = rangeSet{{0, size}} // That load is the handle's own.
	}
	return unloaded.subtract(read)
}

// listUnloadedWrites returns what check overwrites of listUnloadedRanges.
func (check *saveCheck) listUnloadedWrites() rangeSet {
	unloaded := check.listUnloadedRanges()
	return unloaded.subtract(unloaded.subtract(decodeRanges(check.draft.OverwrittenRanges)))
}

// encodeNextUnloadedRanges returns record.LoadRecord.UnloadedRanges for after the partial write of check.
func (check *saveCheck) encodeNextUnloadedRanges() []int64 {
	if check.draft == nil || check.replaced == nil {
		return nil
	}
	unloaded := check.listUnloadedRanges().subtract(decodeRanges(check.draft.OverwrittenRanges))
	return encodeRanges(unloaded[:min(len(unloaded), maxRecordedRangeCount)])
}
