package vfs

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A read of half a file is a load. This file keeps track of the rest, which the device knows only from an earlier version.

// recordUnloadedRanges adds the handle's reads to the device's load record when it closes.
func (h *fileHandle) recordUnloadedRanges() {
	h.node.mu.Lock()
	var version *record.Version
	readerID, read := h.reads.readerID, slices.Clone(h.reads.delivered)
	if source := h.getSnapshot(); h.reads.hasStarted && source != nil && source.Version.GetSaveId() == h.reads.saveID {
		version = source.Version
	}
	h.node.mu.Unlock()
	if version == nil || len(read) == 0 {
		return
	}
	// findUpdate returns the device's next record, or nil if that is unchanged.
	findUpdate := func(view *replica.View) (*record.LoadRecord, error) {
		loaded, err := h.volume.localState.GetLoadRecord(view, h.node.getKey(view), h.client)
		if loaded == nil {
			return nil, err
		}
		size, earlier := namespace.DataSize(version), listPartialReads(loaded, version)
		isLoad, all := read.CountBytes() >= conflict.GetLoadBytes(size, 0), byterange.Join(earlier, read)
		unloaded, partial := byterange.Decode(loaded.UnloadedRanges), earlier
		switch {
		case loaded.SaveId != version.SaveId:
			if !isLoad && loaded.SaveTime < version.SaveTime && !h.volume.namesVersion(loaded, version) {
				partial = all
			}
		case isLoad && isOfOnlyLoad(loaded) && loaded.ReaderId == readerID:
			unloaded = all.ListGaps(0, size)
		case len(unloaded) == 0 && isOfOnlyLoad(loaded) && h.node.hasOpenReader(loaded.ReaderId):
			partial = all
		default:
			unloaded = unloaded.Subtract(read)
		}
		bounds, hasNewPartialRead := encodeRecordedRanges(unloaded), !slices.Equal(encodeRecordedRanges(partial), encodeRecordedRanges(earlier))
		if slices.Equal(bounds, loaded.UnloadedRanges) && !hasNewPartialRead {
			return nil, nil
		}
		loaded = proto.CloneOf(loaded)
		if loaded.UnloadedRanges = bounds; hasNewPartialRead {
			loaded.PartialReadSaveId, loaded.PartialReadRanges = version.SaveId, encodeRecordedRanges(partial)
		}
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
			t.PutRecord(localstate.MakeLoadKey(h.node.getKey(t.View), h.client), updated)
		}
		return err
	})
}

func encodeRecordedRanges(ranges byterange.Set) []int64 {
	return byterange.Encode(ranges[:min(len(ranges), maxRecordedRangeCount)])
}

// listPartialReads returns record.LoadRecord.PartialReadRanges if loaded, which may be nil, has them for version.
func listPartialReads(loaded *record.LoadRecord, version *record.Version) byterange.Set {
	if loaded.GetPartialReadSaveId() != version.SaveId {
		return nil
	}
	return byterange.Decode(loaded.GetPartialReadRanges())
}

// hasOpenReader reports whether an open handle of the file has readProgress.readerID.
func (n *node) hasOpenReader(readerID uint64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.reads.readerID == readerID })
}

// describeOtherReads sets saveCheck.otherReads and saveCheck.isLoaderOpen.
func (v *Volume) describeOtherReads(check *saveCheck) {
	version, loaded := check.replaced.Version, check.found.Record
	if check.found.isLocalAndOwn() {
		check.otherReads = listPartialReads(loaded, version)
	}
	file := v.findFile(check.key)
	if file == nil {
		return
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	for _, h := range file.handles {
		if !h.client.IsSameDevice(check.client) || !h.reads.hasStarted || h.reads.saveID != version.SaveId || h.hasWritten {
			continue
		}
		isLoad := h.reads.delivered.CountBytes() >= conflict.GetLoadBytes(namespace.DataSize(version), 0)
		if isScan := isLoad && !check.found.NamesCurrentVersion; !isScan {
			check.otherReads = byterange.Join(check.otherReads, h.reads.delivered)
			check.isLoaderOpen = check.isLoaderOpen || isLoad && h.reads.readerID == loaded.GetReaderId()
		}
	}
}

// isOfOnlyLoad reports whether loaded, which may be nil, is of a device with an earlier version and one load of a later.
func isOfOnlyLoad(loaded *record.LoadRecord) bool {
	return loaded.GetPrevious() != nil && loaded.ReaderId != 0 && !loaded.IsLoadedTwice && loaded.UnloadedDataId == 0 && loaded.ScannedDataId == 0
}

// listUnloadedRanges returns the parts of the replaced version that the device has left out of its load, and has not read
// otherwise. It returns nil if those are unknown.
func (check *saveCheck) listUnloadedRanges() byterange.Set {
	found := check.found
	if found.state != conflict.RecordBoth || !found.NamesCurrentVersion || !found.isLocalAndOwn() {
		return nil
	}
	unloaded, read := byterange.Decode(found.Record.UnloadedRanges), byterange.Decode(check.draft.ReadRanges)
	if size := namespace.DataSize(check.replaced.Version); isOfOnlyLoad(found.Record) && (check.isLoaderOpen || read.CountBytes() >= conflict.GetLoadBytes(size, 0)) {
		unloaded = byterange.Set{{Start: 0, End: size}} // No close has recorded that load yet.
	}
	return unloaded.Subtract(read).Subtract(check.otherReads)
}

// listUnloadedWrites returns what check overwrites of listUnloadedRanges.
func (check *saveCheck) listUnloadedWrites() byterange.Set {
	unloaded := check.listUnloadedRanges()
	return unloaded.Subtract(unloaded.Subtract(byterange.Decode(check.draft.OverwrittenRanges)))
}

// encodeNextUnloadedRanges returns record.LoadRecord.UnloadedRanges for after the partial write of check.
func (check *saveCheck) encodeNextUnloadedRanges() []int64 {
	if check.draft == nil || check.replaced == nil {
		return nil
	}
	return encodeRecordedRanges(check.listUnloadedRanges().Subtract(byterange.Decode(check.draft.OverwrittenRanges)))
}
