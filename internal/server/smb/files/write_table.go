package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/smb/wire"
)

// The file format is in docs/format.md.
const (
	writeTableFileName = "unflushed-writes"
	writeRecordVersion = 1
	writeRecordSize    = 64
	maxWriteSlotCount  = 1 << 16
	// initialWriteSlotCount slots are written at once, since the sync of an overwrite needs no file system commit.
	initialWriteSlotCount = 1 << 10
	// maxDiscardedCount leaves half of the slots for open files.
	maxDiscardedCount = maxWriteSlotCount / 2
	// maxUnleasedRecordCount leaves most slots to unflushed writes.
	maxUnleasedRecordCount = maxWriteSlotCount / 8
	// syncDelay keeps the syncs of the table out of every save.
	syncDelay = 50 * time.Millisecond
	// discardedWritesTimeout covers a laptop that sleeps over a weekend.
	discardedWritesTimeout = 72 * time.Hour
)

// Flags of an encoded writeRecord.
const (
	flagUncached = 1 << iota
	flagRewrite
	// dataDigestShift is the position of dataDigest in the byte of the flags.
	dataDigestShift = iota
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Values of writeRecord.state.
const (
	writesUnflushed = iota
	writesDiscarded
	writesReported   // A rename has been refused.
	writesSuperseded // The client has had an error or has begun another save, so only the open ID and isRewrite still count.
	// A record in the next three states is the marker of a process that uses the table, or of a session that may write.
	// Its cacheKey is a boot ID, and the writer of a session's marker has no path.
	markerActive
	markerOrphaned // The page cache of that process was lost, so the table may lack records.
	markerCleared
	// A record in the last states is of an open that a reopen must not continue with other data. With isUncached its cacheKey
	// has its dataTag and access. Otherwise its data is outdated already.
	openInUse
	openLost
	openReopened
)

// writeRecord describes an open that has unflushed writes, or had them when it ended.
type writeRecord struct {
	openID   uint64
	cacheKey [16]byte
	writer   writerKey
	// isUncached means that the open had no lease and no oplock.
	isUncached bool
	// isRewrite means that the unflushed writes began by emptying the file. It is cleared when the client starts again.
	isRewrite bool
	// dataDigest is that of the open. It is stored only with isRewrite.
	dataDigest byte
	file       fileKey

	state       byte
	discardedAt int64 // In Unix seconds.
	slotIndex   int
	// wasTakenTentatively belongs to takeLostOpen, and is not stored.
	wasTakenTentatively bool
}

func newOpenRecord(openID uint64, writer writerKey, tag dataTag, access uint32) *writeRecord {
	record := &writeRecord{state: openInUse, openID: openID, writer: writer, isUncached: true}
	wire.PutUint64(record.cacheKey[:], 0, uint64(tag))
	wire.PutUint32(record.cacheKey[:], 8, access)
	return record
}

func (r *writeRecord) getDataTag() dataTag { return dataTag(wire.Uint64(r.cacheKey[:], 0)) }
func (r *writeRecord) getAccess() uint32   { return wire.Uint32(r.cacheKey[:], 8) }

// isUnresolved reports whether the client may still go on with a save that has lost writes.
func (r *writeRecord) isUnresolved() bool {
	return r.state == writesDiscarded || r.state == writesReported
}

func (r *writeRecord) encode() []byte {
	data := append(make([]byte, 0, writeRecordSize), writeRecordVersion, r.state, 0, 0)
	if r.isUncached {
		data[2] |= flagUncached
	}
	if r.isRewrite {
		data[2] |= flagRewrite | r.dataDigest<<dataDigestShift
	}
	if r.state == writesReported {
		data[3] = 1
	}
	data = wire.AppendUint32(wire.AppendUint32(wire.AppendUint64(data, r.openID), uint32(r.discardedAt)), uint32(r.file))
	data = append(append(data, r.cacheKey[:]...), r.writer[:]...)
	return wire.AppendUint32(data, crc32.Checksum(data, castagnoliTable))
}

// decodeWriteRecord returns nil if data is free, damaged or of another version.
func decodeWriteRecord(data []byte) *writeRecord {
	if len(data) != writeRecordSize || data[0] != writeRecordVersion || wire.Uint32(data, 60) != crc32.Checksum(data[:60], castagnoliTable) {
		return nil
	}
	return &writeRecord{
		state: data[1], isUncached: data[2]&flagUncached != 0, isRewrite: data[2]&flagRewrite != 0, file: fileKey(wire.Uint32(data, 16)),
		openID: wire.Uint64(data, 4), discardedAt: int64(wire.Uint32(data, 12)), cacheKey: [16]byte(data[20:]), writer: writerKey(data[36:]),
		dataDigest: data[2] >> dataDigestShift,
	}
}

// writeTable mirrors each writeRecord in one slot of a file. The page cache outlives the process, and
// missing_records.go covers the rest.
type writeTable struct {
	runtime      platform.Runtime
	logger       *slog.Logger
	file         platform.File // Nil if the table is only in memory.
	logErrorOnce sync.Once
	closed       platform.Event
	bootID       [16]byte
	// marker is that of this process, and orphanedMarkers are those that load has found orphaned.
	marker          *writeRecord
	orphanedMarkers []*writeRecord

	mu              sync.Mutex
	slotCount       int
	freeSlotIndexes []int
	byOpenID        map[uint64]*writeRecord
	// discarded holds the records of ended opens and processes, oldest first. byWriter, byCache and byFile index it.
	discarded []*writeRecord
	byWriter  map[writerKey][]*writeRecord
	byCache   map[[16]byte][]*writeRecord
	byFile    map[fileKey][]*writeRecord
	// rewriteCount counts the records in discarded with isRewrite.
	rewriteCount int
	// stateCounts counts discarded by state.
	stateCounts     [256]int
	isSyncScheduled atomic.Bool
}

// load reads the records that earlier servers left on disk. Their unflushed writes have been discarded.
func (t *writeTable) load(runtime platform.Runtime, disk platform.Disk, bootSalt string, logger *slog.Logger) {
	t.logger, t.byOpenID, t.byWriter = logger, map[uint64]*writeRecord{}, map[writerKey][]*writeRecord{}
	t.runtime, t.closed, t.byCache = runtime, runtime.NewEvent(), map[[16]byte][]*writeRecord{}
	t.byFile = map[fileKey][]*writeRecord{}
	if disk == nil {
		return
	}
	var content []byte
	var err error
	if t.file, err = disk.Open(writeTableFileName); errors.Is(err, os.ErrNotExist) {
		t.file, err = disk.Create(writeTableFileName)
		err = errors.Join(err, disk.SyncDirectory("."))
	}
	if err == nil {
		content, err = io.ReadAll(io.NewSectionReader(t.file, 0, maxWriteSlotCount*writeRecordSize))
	}
	if paddingBytes := initialWriteSlotCount*writeRecordSize - len(content); err == nil && paddingBytes > 0 {
		_, _ = t.file.WriteAt(make([]byte, paddingBytes), int64(len(content))) // Without it, slots are appended.
	}
	if err == nil { // The records of a killed process become durable before its marker is dropped.
		err = t.file.Sync()
	}
	t.logError(err)
	bootID, invalidCount := readBootID(runtime, disk, bootSalt), 0
	for data := range slices.Chunk(content, writeRecordSize) {
		if record := decodeWriteRecord(data); record != nil && (record.state != markerActive || record.cacheKey != bootID) {
			record.slotIndex, t.byOpenID[record.openID] = t.slotCount, record
			if record.state == markerActive {
				t.orphanedMarkers = append(t.orphanedMarkers, record)
			}
			t.appendDiscarded(record)
		} else {
			t.freeSlotIndexes = append(t.freeSlotIndexes, t.slotCount)
			if len(bytes.TrimLeft(data, "\x00")) > 0 {
				if record == nil {
					invalidCount++
				}
				t.writeSlot(t.slotCount, make([]byte, writeRecordSize))
			}
		}
		t.slotCount++
	}
	if invalidCount > 0 {
		logger.Warn("dropped records of unflushed writes with a wrong checksum or version", "path", writeTableFileName, "count", invalidCount)
	}
	slices.SortStableFunc(t.discarded, func(a, b *writeRecord) int { return cmp.Compare(a.discardedAt, b.discardedAt) })
	t.removeExpired()
	if t.file != nil {
		t.bootID = bootID
		t.marker = t.addMarker(writerKey{})
	}
}

// close follows the end of every open.
func (t *writeTable) close() {
	if t.file == nil {
		return
	}
	t.removeMarker(t.marker)
	t.logError(t.file.Sync())
	t.logErrorOnce.Do(func() {}) // A timer that has just fired may find the file closed.
	t.closed.Set()
	_ = t.file.Close()
}

func (t *writeTable) logError(err error) {
	if err != nil {
		t.logErrorOnce.Do(func() {
			t.logger.Error("cannot record unflushed writes, so a restart may discard them without an error to the client", "error", err)
		})
	}
}

func (t *writeTable) writeSlot(slotIndex int, data []byte) {
	if t.file != nil && slotIndex < maxWriteSlotCount {
		_, err := t.file.WriteAt(data, int64(slotIndex)*writeRecordSize)
		t.logError(err)
		t.scheduleSync()
	}
}

// add stores the record of an open. Until markDiscarded, only that open uses the slot, so add and remove
// write it without holding mu.
func (t *writeTable) add(record *writeRecord) {
	t.mu.Lock()
	if lastIndex := len(t.freeSlotIndexes) - 1; lastIndex >= 0 {
		record.slotIndex, t.freeSlotIndexes = t.freeSlotIndexes[lastIndex], t.freeSlotIndexes[:lastIndex]
	} else {
		record.slotIndex, t.slotCount = t.slotCount, min(t.slotCount+1, maxWriteSlotCount)
	}
	t.byOpenID[record.openID] = record
	t.mu.Unlock()
	t.writeSlot(record.slotIndex, record.encode())
}

func (t *writeTable) remove(record *writeRecord) {
	t.writeSlot(record.slotIndex, make([]byte, writeRecordSize))
	t.mu.Lock()
	defer t.mu.Unlock()
	t.freeSlot(record)
}

// freeSlot requires mu.
func (t *writeTable) freeSlot(record *writeRecord) {
	delete(t.byOpenID, record.openID)
	if record.slotIndex < maxWriteSlotCount {
		t.freeSlotIndexes = append(t.freeSlotIndexes, record.slotIndex)
	}
}

func (t *writeTable) markDiscarded(record *writeRecord) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.appendDiscarded(record)
	t.removeExpired()
}

// release follows the end of the open of record, which may be nil.
func (t *writeTable) release(record *writeRecord, isLost bool) {
	switch {
	case record == nil:
	case isLost:
		t.markDiscarded(record)
	default:
		t.remove(record)
	}
}

// appendDiscarded requires mu.
func (t *writeTable) appendDiscarded(record *writeRecord) {
	t.stateCounts[record.state]++
	if record.state == writesUnflushed || record.state == markerActive || record.state == openInUse {
		record.discardedAt = t.runtime.Now().Unix()
		t.setState(record, record.state+1) // To writesDiscarded, markerOrphaned or openLost.
	}
	t.discarded = append(t.discarded, record)
	if record.isRewrite {
		t.rewriteCount++
	}
	if record.file != 0 {
		t.byFile[record.file] = append(t.byFile[record.file], record)
	}
	t.byWriter[record.writer] = append(t.byWriter[record.writer], record)
	if record.state <= writesSuperseded && record.cacheKey != [16]byte{} {
		t.byCache[record.cacheKey] = append(t.byCache[record.cacheKey], record)
	}
}

// unindex undoes appendDiscarded, except for the list itself. It requires mu.
func (t *writeTable) unindex(record *writeRecord) {
	t.stateCounts[record.state]--
	if record.isRewrite {
		t.rewriteCount--
	}
	removeFromIndex(t.byFile, record.file, record)
	removeFromIndex(t.byWriter, record.writer, record)
	removeFromIndex(t.byCache, record.cacheKey, record)
}

func removeFromIndex[Key comparable](index map[Key][]*writeRecord, key Key, record *writeRecord) {
	if index[key] = slices.DeleteFunc(index[key], func(other *writeRecord) bool { return other == record }); len(index[key]) == 0 {
		delete(index, key)
	}
}

// setState changes a record in discarded. It requires mu.
func (t *writeTable) setState(record *writeRecord, state byte) {
	t.stateCounts[record.state]--
	t.stateCounts[state]++
	record.state = state
	t.writeSlot(record.slotIndex, record.encode())
}

// removeExpired enforces discardedWritesTimeout and maxDiscardedCount. It requires mu.
func (t *writeTable) removeExpired() {
	for len(t.discarded) > maxDiscardedCount || len(t.discarded) > 0 && t.runtime.Now().Sub(time.Unix(t.discarded[0].discardedAt, 0)) > discardedWritesTimeout {
		record := t.discarded[0]
		t.discarded = t.discarded[1:]
		t.unindex(record)
		t.writeSlot(record.slotIndex, make([]byte, writeRecordSize))
		t.freeSlot(record)
	}
}

// lockCurrent locks mu, and removes the expired records.
func (t *writeTable) lockCurrent() {
	t.mu.Lock()
	t.removeExpired()
}

func (t *writeTable) scheduleSync() {
	if t.isSyncScheduled.CompareAndSwap(false, true) {
		t.runtime.Go(func() {
			if platform.WaitTimeout(context.Background(), t.runtime, t.closed, syncDelay) {
				return
			}
			t.isSyncScheduled.Store(false)
			t.logError(t.file.Sync())
		})
	}
}

// reinstate returns the record of a restored open, whose unflushed writes are not lost after all, or nil if it had none
// in loadedState.
func (t *writeTable) reinstate(openID uint64, loadedState byte) *writeRecord {
	t.mu.Lock()
	defer t.mu.Unlock()
	record := t.byOpenID[openID]
	if record == nil || record.state != loadedState {
		return nil
	}
	if loadedState == writesDiscarded {
		record.discardedAt = 0
		t.setState(record, writesUnflushed)
	}
	t.unindex(record)
	t.discarded = slices.DeleteFunc(t.discarded, func(other *writeRecord) bool { return other == record })
	return record
}

func (t *writeTable) hasLostWrites() bool {
	t.lockCurrent()
	defer t.mu.Unlock()
	return t.stateCounts[writesDiscarded]+t.stateCounts[writesReported]+t.rewriteCount > 0
}

// hasCacheLostWrites reports whether an open with cacheKey has lost writes, even if its client has been told.
func (t *writeTable) hasCacheLostWrites(cacheKey [16]byte) bool {
	t.lockCurrent()
	defer t.mu.Unlock()
	return len(t.byCache[cacheKey]) > 0
}

// isReconnectRefused reports whether openID has a record, or its client cache has unresolved lost writes.
func (t *writeTable) isReconnectRefused(openID uint64, cacheKey [16]byte) bool {
	t.lockCurrent()
	defer t.mu.Unlock()
	return t.byOpenID[openID] != nil || slices.ContainsFunc(t.byCache[cacheKey], (*writeRecord).isUnresolved)
}

// lostWrites is what a client has lost of one file.
type lostWrites struct {
	records []*writeRecord
	// isUnresolved says that the client has had no error for one of them, and isOwnCache that the cache of the open in
	// question may have more writes of that handle.
	isUnresolved, isOwnCache bool
	// rewriteDigests has the dataDigest of each rewrite.
	rewriteDigests []byte
	// rewriteLossTime is the greatest discardedAt of those.
	rewriteLossTime int64
}

// findLostWrites returns the records with one of the keys that are unresolved or of a rewrite. cacheKey and file may be zero.
func (t *writeTable) findLostWrites(writer writerKey, cacheKey [16]byte, file fileKey) (lost lostWrites) {
	t.lockCurrent()
	defer t.mu.Unlock()
	for _, record := range slices.Concat(t.byWriter[writer], t.byCache[cacheKey], t.byFile[file]) {
		if record.isUnresolved() {
			// A client that knew the file by another name has chosen its lease key before it could recognize the file.
			isRenamed := record.writer != writer
			lost.isUnresolved, lost.isOwnCache = true, lost.isOwnCache || isRenamed || cacheKey != [16]byte{} && record.cacheKey == cacheKey
		}
		if record.isUnresolved() || record.isRewrite {
			lost.records = append(lost.records, record)
		}
		if record.isRewrite {
			lost.rewriteDigests = append(lost.rewriteDigests, record.dataDigest)
			lost.rewriteLossTime = max(lost.rewriteLossTime, record.discardedAt)
		}
	}
	return lost
}

// resolveLostWrites follows an error for records, or an open that cannot be a reopen. hasRestarted says that the client
// has also given up resuming a rewrite.
func (t *writeTable) resolveLostWrites(records []*writeRecord, hasRestarted bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, record := range records {
		endsRewrite := hasRestarted && record.isRewrite
		if t.byOpenID[record.openID] != record || !record.isUnresolved() && !endsRewrite {
			continue
		}
		if endsRewrite {
			record.isRewrite = false
			t.rewriteCount--
		}
		t.setState(record, writesSuperseded)
	}
}

// markRewrite sets isRewrite in the record of an open that has not ended.
func (t *writeTable) markRewrite(record *writeRecord) {
	if !record.isRewrite {
		record.isRewrite = true
		t.writeSlot(record.slotIndex, record.encode())
	}
}

// reportLostWrites reports whether writer has lost writes for which no rename has failed, which the caller then does.
func (t *writeTable) reportLostWrites(writer writerKey) (isUnreported bool) {
	t.lockCurrent()
	defer t.mu.Unlock()
	for _, record := range t.byWriter[writer] {
		if record.state == writesDiscarded {
			isUnreported = true
			t.setState(record, writesReported)
		}
	}
	return isUnreported
}

// takeLostOpen returns a lost open of writer with access, preferably an outdated one, or nil. Each is returned once,
// and before that once with isTentative.
func (t *writeTable) takeLostOpen(writer writerKey, access uint32, isTentative bool, isOutdated func(*writeRecord) bool) (taken *writeRecord) {
	t.lockCurrent()
	defer t.mu.Unlock()
	for _, record := range t.byWriter[writer] {
		isCandidate := record.state == openLost && record.getAccess() == access && (!isTentative || !record.wasTakenTentatively)
		if isCandidate && (taken == nil || isOutdated(record)) {
			taken = record
		}
	}
	if taken != nil && isTentative {
		taken.wasTakenTentatively = isOutdated(taken) // Otherwise the open gets no error.
	} else if taken != nil {
		t.setState(taken, openReopened)
	}
	return taken
}

// addLost adds the record of an open of another process, unless the table has one for its openID.
func (t *writeTable) addLost(record *writeRecord) {
	t.mu.Lock()
	isKnown := t.byOpenID[record.openID] != nil
	t.mu.Unlock()
	if !isKnown {
		t.add(record)
		t.markDiscarded(record)
	}
}

// merge adds the records in content. isResolved accepts the writers that need no further error.
func (t *writeTable) merge(content []byte, isResolved func(writerKey) bool) error {
	for data := range slices.Chunk(content, writeRecordSize) {
		record := decodeWriteRecord(data)
		if record == nil || record.state == markerActive {
			continue
		}
		if record.state < writesSuperseded && isResolved(record.writer) {
			record.state, record.discardedAt = writesSuperseded, t.runtime.Now().Unix()
		}
		t.addLost(record)
	}
	if t.file == nil {
		return nil
	}
	return t.file.Sync()
}
