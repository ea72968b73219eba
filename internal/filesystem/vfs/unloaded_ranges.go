package vfs

import (
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A read of half a file is a load. This file keeps track of the rest, which the device knows only from an earlier version.

// recordUnloadedRanges sets record.LoadRecord.UnloadedRanges when the handle closes.
func (h *fileHandle) recordUnloadedRanges() {
	h.node.mu.Lock()
	var unloaded rangeSet
	saveID, readerID := h.reads.saveID, h.reads.readerID
	if source := h.getSnapshot(); h.reads.hasStarted && source != nil && source.version.GetSaveId() == saveID {
		size := namespace.DataSize(source.version)
		if h.reads.delivered.countBytes() >= conflict.GetLoadBytes(size, 0) {
			unloaded = h.reads.delivered.listGaps(0, size)
		}
	}
	h.node.mu.Unlock()
	if len(unloaded) == 0 || len(unloaded) > maxRecordedRangeCount {
		return
	}
	h.updateRecords(func(t *transaction) error {
		localKey := makeLoadKey(h.node.getKey(t.View), h.client)
		loaded, err := getRecord[record.LoadRecord](t.View, localKey)
		if isOfOnlyLoad(loaded) && loaded.SaveId == saveID && loaded.ReaderId == readerID {
			loaded.UnloadedRanges = encodeRanges(unloaded)
			t.putRecord(localKey, loaded)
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
