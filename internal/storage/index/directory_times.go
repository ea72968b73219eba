package index

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// A directory's namespace.DirectoryTimes are written together with the shared rows that they derive from,
// but are no part of the digest or of a snapshot.

// directoryTimeChange is an entry change or, if isSet, the setting of a write time.
type directoryTimeChange struct {
	fileTime int64
	isSet    bool
}

func formatDirectoryTimesKey(prefix byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, id)
}

// GetDirectoryTimes returns the times that the feed has given to a directory.
func (x *Index) GetDirectoryTimes(id uint64) (namespace.DirectoryTimes, error) {
	times, err := x.getAppliedTimes(id)
	if err != nil || !x.upgrade.isComplete.Load() {
		return times, err
	}
	earlier, err := x.getUpgradeTimes(id)
	return times.Merge(earlier), err
}

func (x *Index) getAppliedTimes(id uint64) (namespace.DirectoryTimes, error) {
	if times, isCached := x.published.Load().directoryTimes.Get(id); isCached {
		return times, nil
	}
	return readPublished(x, func(v *view) (namespace.DirectoryTimes, error) {
		row, err := v.snapshot.Get(formatDirectoryTimesKey(directoryTimesPrefix, id))
		times := namespace.DecodeDirectoryTimes(row)
		if err == nil {
			v.directoryTimes.fill(v, id, id, times, len(row))
		}
		return times, err
	})
}

func (t *transaction) addTimeChange(id uint64, fileTime int64, isSet bool) {
	if fileTime != 0 && t.timeChanges != nil {
		t.timeChanges[id] = append(t.timeChanges[id], directoryTimeChange{fileTime, isSet})
	}
}

// beginBatchTimes reads the times that the rows of batch will lack.
func (t *transaction) beginBatchTimes(batch *record.Batch) {
	t.batchTime, t.moveTimes = batch.Time, map[uint64]int64{}
	for _, submission := range batch.Submissions {
		for _, change := range submission.GetRecords() {
			if operation := change.GetDirectoryOperation(); operation.GetKind() == record.DirectoryOperation_KIND_MOVE {
				t.moveTimes[operation.OperationId] = operation.Time
			}
		}
	}
	if batch.Sequence == 1 { // The root has no record of its creation.
		t.addTimeChange(namespace.RootID, namespace.ConvertToFileTime(batch.Time), false)
	}
}

// addDirectoryTimeChanges accounts for the replacement of old, which may be nil, by directory.
func (t *transaction) addDirectoryTimeChanges(old, directory *record.Directory) {
	fileTime := namespace.ConvertToFileTime(cmp.Or(directory.RemovalTime, t.moveTimes[directory.LastMoveId], t.batchTime))
	switch {
	case old == nil:
		fileTime = cmp.Or(directory.Metadata.GetCreationTime(), fileTime)
	case old.ParentId != directory.ParentId:
		t.addTimeChange(old.ParentId, fileTime, false)
	case old.Name == directory.Name && old.IsRemoved == directory.IsRemoved:
		t.addTimeChange(directory.Id, namespace.GetWriteTimeSetTime(old, directory), true)
		return
	}
	t.addTimeChange(directory.ParentId, fileTime, false)
}

func (t *transaction) writeDirectoryTimes(writes *kv.Batch) error {
	ids := slices.Sorted(maps.Keys(t.timeChanges))
	rows := make([]cachedRow, len(ids))
	for index, id := range ids {
		rows[index].key = formatDirectoryTimesKey(directoryTimesPrefix, id)
	}
	err := runInGroups(t.runtime, rows, func(group []cachedRow) error {
		for index, row := range group {
			stored, err := t.stored.Get(row.key)
			if err != nil {
				return err
			}
			times := namespace.DecodeDirectoryTimes(stored)
			for _, change := range t.timeChanges[binary.BigEndian.Uint64(row.key[1:])] {
				if change.isSet {
					times.SetTime = change.fileTime
				} else {
					times.AddEntryChange(change.fileTime)
				}
			}
			group[index].value = times.Encode()
		}
		return nil
	})
	for _, row := range rows {
		writes.Set(row.key, row.value)
	}
	return err
}

// directoriesPerRange is the unit of parallel work in estimateDirectoryTimes, however the IDs are distributed.
const directoriesPerRange = 2048

// timeEstimate is a contribution to the times of one directory.
type timeEstimate struct {
	directoryID uint64
	directoryTimeChange
	// isUnseen means that clients have not seen the change, which may be older than a time that they have seen.
	isUnseen bool
}

// estimationPass holds the parameters of estimateDirectoryTimes.
type estimationPass struct {
	reader kv.Reader
	slot   slot
	// seenPosition is that of the state in the other slot, which clients may have seen, or 0.
	seenPosition uint64
	// prefix is that of the rows to write.
	prefix      byte
	concurrency int
}

// estimateDirectoryTimes raises the times to what the rows of a slot suggest, for changes that this index
// has not applied one by one. Rows do not say when a name was created, so every save counts.
func (x *Index) estimateDirectoryTimes(ctx context.Context, pass estimationPass) error {
	if !x.config.DerivesDirectoryTimes {
		return nil
	}
	estimates, firstIDs, err := pass.listSubdirectoryEstimates()
	if err != nil {
		return err
	}
	slices.SortFunc(estimates, func(a, b timeEstimate) int { return cmp.Compare(a.directoryID, b.directoryID) })
	return platform.ForEach(ctx, x.config.Runtime, len(firstIDs), pass.concurrency, func(_ context.Context, index int) error {
		lastID := uint64(math.MaxUint64)
		if index+1 < len(firstIDs) {
			lastID = firstIDs[index+1] - 1
		}
		return x.estimateTimesInRange(pass, firstIDs[index], lastID, estimates)
	})
}

// listSubdirectoryEstimates returns what the rows of directories suggest, and the first ID of each range
// of directoriesPerRange directories.
func (p estimationPass) listSubdirectoryEstimates() (estimates []timeEstimate, firstIDs []uint64, _ error) {
	rows := &rowReader{p.slot, p.reader.Get, new(kv.Cache[uint64, []byte])}
	firstIDs, directoryCount := []uint64{0}, 0
	addEstimate := func(id uint64, fileTime int64, isSet bool) {
		estimates = append(estimates, timeEstimate{directoryID: id, directoryTimeChange: directoryTimeChange{fileTime, isSet}})
	}
	err := p.scanPrefix(p.slot.formatTableKey(tableDirectories), func(key, row []byte) error {
		directory, err := rows.decodeDirectory(binary.BigEndian.Uint64(key[2:]), row)
		metadata := directory.GetMetadata()
		if directory.GetRemovalTime() != 0 {
			addEstimate(directory.ParentId, namespace.ConvertToFileTime(directory.RemovalTime), false)
		} else {
			addEstimate(directory.GetParentId(), metadata.GetCreationTime(), false)
		}
		if directory.GetMoveTime() != 0 {
			addEstimate(directory.ParentId, namespace.ConvertToFileTime(directory.MoveTime), false)
		}
		if metadata.GetAttributesStamp() != 0 && metadata.WriteTime != metadata.CreationTime {
			addEstimate(directory.Id, namespace.ConvertToFileTime(metadata.AttributesStamp), true)
		}
		if directoryCount++; directoryCount%directoriesPerRange == 0 {
			firstIDs = append(firstIDs, directory.GetId())
		}
		return err
	})
	moveErr := p.scanPrefix(p.slot.formatTableKey(tableFormerLocations), func(key, row []byte) error {
		move, err := decodeMessage[record.FormerLocation](key, row)
		addEstimate(move.GetParentId(), namespace.ConvertToFileTime(move.GetEndTime()), false)
		return err
	})
	if p.seenPosition == 0 {
		return estimates, firstIDs, errors.Join(err, moveErr)
	}
	unseen, unseenErr := p.listUnseenSubdirectoryChanges()
	return append(estimates, unseen...), firstIDs, errors.Join(err, moveErr, unseenErr)
}

// listUnseenSubdirectoryChanges returns the parents in which slot has other subdirectories than the
// state that it replaces. Rows of directories have no feed position, so it compares them.
func (p estimationPass) listUnseenSubdirectoryChanges() (estimates []timeEstimate, _ error) {
	err := p.compareDirectories(func(seen, directory *record.Directory) {
		hasSameName := seen.GetParentId() == directory.GetParentId() && seen.GetName() == directory.GetName()
		if !hasSameName || seen.GetIsRemoved() != directory.GetIsRemoved() {
			estimates = append(estimates, timeEstimate{directoryID: directory.GetParentId(), isUnseen: true})
			if seen != nil {
				estimates = append(estimates, timeEstimate{directoryID: seen.ParentId, isUnseen: true})
			}
		}
	})
	return estimates, err
}

// compareDirectories visits each directory of slot, with its state in the other slot or nil.
func (p estimationPass) compareDirectories(visit func(seen, directory *record.Directory)) error {
	rows := &rowReader{p.slot, p.reader.Get, new(kv.Cache[uint64, []byte])}
	seenRows := &rowReader{p.slot.getOther(), p.reader.Get, new(kv.Cache[uint64, []byte])}
	return p.scanPrefix(p.slot.formatTableKey(tableDirectories), func(key, row []byte) error {
		id := binary.BigEndian.Uint64(key[2:])
		directory, err := rows.decodeDirectory(id, row)
		seen, seenErr := seenRows.getDirectory(id)
		visit(seen, directory)
		return errors.Join(err, seenErr)
	})
}

// estimateTimesInRange writes the times of the directories from firstID to lastID. estimates are sorted by ID.
func (x *Index) estimateTimesInRange(pass estimationPass, firstID, lastID uint64, estimates []timeEstimate) error {
	timesByID := map[uint64]namespace.DirectoryTimes{}
	addChange := func(id uint64, change directoryTimeChange) {
		added := namespace.DirectoryTimes{FirstEntryTime: change.fileTime, LastEntryTime: change.fileTime}
		if change.isSet {
			added = namespace.DirectoryTimes{SetTime: change.fileTime}
		}
		timesByID[id] = timesByID[id].Merge(added)
	}
	arrival := namespace.DirectoryTimes{LateArrivalTime: namespace.ConvertToFileTime(x.config.Runtime.Now().UnixNano())}
	start, _ := slices.BinarySearchFunc(estimates, firstID, func(estimate timeEstimate, id uint64) int { return cmp.Compare(estimate.directoryID, id) })
	for _, estimate := range estimates[start:] {
		if estimate.directoryID > lastID {
			break
		}
		addChange(estimate.directoryID, estimate.directoryTimeChange)
		if estimate.isUnseen {
			timesByID[estimate.directoryID] = timesByID[estimate.directoryID].Merge(arrival)
		}
	}
	addEntry := func(rowKey, row []byte) error {
		if parseSubdirectory(row) != 0 {
			return nil
		}
		key := parseNameKey(rowKey)
		sequence, saveTime, err := parseLastSave(key, row)
		if pass.seenPosition > 0 && sequence > pass.seenPosition { // The save may be older than a time that clients have seen.
			timesByID[key.DirectoryID] = timesByID[key.DirectoryID].Merge(arrival)
		}
		addChange(key.DirectoryID, directoryTimeChange{fileTime: namespace.ConvertToFileTime(saveTime)})
		return err
	}
	scanTable := func(table []byte, visit func(key, row []byte) error) error {
		formatKey := func(id uint64) []byte { return binary.BigEndian.AppendUint64(slices.Clip(table), id) }
		return pass.scanRange(formatKey(firstID), kv.PrefixEnd(formatKey(lastID)), visit)
	}
	err := errors.Join(
		scanTable(pass.slot.formatTableKey(tableChildren), addEntry),
		scanTable(pass.slot.formatTableKey(tableTombstones), addEntry),
		scanTable([]byte{pass.prefix}, func(key, row []byte) error {
			id := binary.BigEndian.Uint64(key[1:])
			timesByID[id] = timesByID[id].Merge(namespace.DecodeDirectoryTimes(row))
			return nil
		}))
	if err != nil || len(timesByID) == 0 {
		return err
	}
	var writes kv.Batch
	for _, id := range slices.Sorted(maps.Keys(timesByID)) {
		writes.Set(formatDirectoryTimesKey(pass.prefix, id), timesByID[id].Encode())
	}
	return x.config.KV.Write(&writes)
}

func (p estimationPass) scanPrefix(prefix []byte, visit func(key, row []byte) error) error {
	return p.scanRange(prefix, kv.PrefixEnd(prefix), visit)
}

// scanRange visits the keys from start to before end until the first error.
func (p estimationPass) scanRange(start, end []byte, visit func(key, row []byte) error) (err error) {
	scanErr := p.reader.Scan(start, end, func(key, row []byte) bool {
		err = visit(key, row)
		return err == nil
	})
	return errors.Join(err, scanErr)
}
