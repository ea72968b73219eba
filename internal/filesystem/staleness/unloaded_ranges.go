package staleness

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
func (reader Reader) recordUnloadedRanges(version *record.Version, readerID uint64, read byterange.Set) {
	// findUpdate returns the device's next record, or nil if that is unchanged.
	findUpdate := func(view *replica.View) (*record.LoadRecord, error) {
		loaded, err := reader.Tracker.config.State.GetLoadRecord(view, reader.File.GetKey(view), reader.Client)
		if loaded == nil {
			return nil, err
		}
		size, earlier := namespace.DataSize(version), listPartialReads(loaded, version)
		isLoad, all := read.CountBytes() >= conflict.GetLoadBytes(size, 0), byterange.Join(earlier, read)
		unloaded, partial := byterange.Decode(loaded.UnloadedRanges), earlier
		switch {
		case loaded.SaveId != version.SaveId:
			if !isLoad && loaded.SaveTime < version.SaveTime && !reader.Tracker.namesVersion(loaded, version) {
				partial = all
			}
		case isLoad && isOfOnlyLoad(loaded) && loaded.ReaderId == readerID:
			unloaded = all.ListGaps(0, size)
		case len(unloaded) == 0 && isOfOnlyLoad(loaded) && reader.File.HasOpenReader(loaded.ReaderId):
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
	_ = reader.File.Read(func(view *replica.View) (err error) { // An unreadable record has no ranges.
		updated, err = findUpdate(view)
		return err
	})
	if updated == nil {
		return
	}
	reader.File.UpdateRecords(func(t *Transaction) error {
		updated, err := findUpdate(t.View)
		if updated != nil {
			t.PutRecord(localstate.MakeLoadKey(reader.File.GetKey(t.View), reader.Client), updated)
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

// describeOtherReads sets Check.otherReads and Check.isLoaderOpen.
func (tracker *Tracker) describeOtherReads(check *Check) {
	version, loaded := check.Replaced.Version, check.Found.Record
	if check.Found.isLocalAndOwn() {
		check.otherReads = listPartialReads(loaded, version)
	}
	for _, reads := range tracker.config.OpenFiles.ListReads(check.Key, check.Client, version.SaveId) {
		isLoad := reads.Ranges.CountBytes() >= conflict.GetLoadBytes(namespace.DataSize(version), 0)
		if isScan := isLoad && !check.Found.NamesCurrentVersion; !isScan {
			check.otherReads = byterange.Join(check.otherReads, reads.Ranges)
			check.isLoaderOpen = check.isLoaderOpen || isLoad && reads.ReaderID == loaded.GetReaderId()
		}
	}
}

// isOfOnlyLoad reports whether loaded, which may be nil, is of a device with an earlier version and one load of a later.
func isOfOnlyLoad(loaded *record.LoadRecord) bool {
	return loaded.GetPrevious() != nil && loaded.ReaderId != 0 && !loaded.IsLoadedTwice && loaded.UnloadedDataId == 0 && loaded.ScannedDataId == 0
}

// listUnloadedRanges returns the parts of the replaced version that the device has left out of its load, and has not read
// otherwise. It returns nil if those are unknown.
func (check *Check) listUnloadedRanges() byterange.Set {
	found := check.Found
	if found.State != conflict.RecordBoth || !found.NamesCurrentVersion || !found.isLocalAndOwn() {
		return nil
	}
	unloaded, read := byterange.Decode(found.Record.UnloadedRanges), byterange.Decode(check.Draft.ReadRanges)
	if size := namespace.DataSize(check.Replaced.Version); isOfOnlyLoad(found.Record) && (check.isLoaderOpen || read.CountBytes() >= conflict.GetLoadBytes(size, 0)) {
		unloaded = byterange.Set{{Start: 0, End: size}} // No close has recorded that load yet.
	}
	return unloaded.Subtract(read).Subtract(check.otherReads)
}

// listUnloadedWrites returns what check overwrites of listUnloadedRanges.
func (check *Check) listUnloadedWrites() byterange.Set {
	unloaded := check.listUnloadedRanges()
	return unloaded.Subtract(unloaded.Subtract(byterange.Decode(check.Draft.OverwrittenRanges)))
}

// encodeNextUnloadedRanges returns record.LoadRecord.UnloadedRanges for after the partial write of check.
func (check *Check) encodeNextUnloadedRanges() []int64 {
	if check.Draft == nil || check.Replaced == nil {
		return nil
	}
	return encodeRecordedRanges(check.listUnloadedRanges().Subtract(byterange.Decode(check.Draft.OverwrittenRanges)))
}
