package files

import (
	"bytes"
	"cmp"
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
	"sitefs/internal/smb/wire"
	"sitefs/internal/vfs"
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
	// discardedWritesTimeout covers a laptop that sleeps over a weekend.
	discardedWritesTimeout = 72 * time.Hour
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Values of writeRecord.state.
const (
	writesUnflushed = iota
	writesDiscarded
	writesReported   // A reconnect has been refused.
	writesSuperseded // The client has opened the name for writing or replaced it, so only the open ID still matches.
	// A record in the next three states is a client's marker. Its writer has no path, and its leaseKey is a boot ID.
	clientWriting
	clientSuspected // The machine has restarted.
	clientCleared   // The client's reopenWindow has ended.
	// A record in the last states is of an open that a reopen must not continue with other data. With isUncached its leaseKey
	// has its dataTag and access. Otherwise its data is outdated already.
	openInUse
	openLost
	openReopened
)

// writeRecord describes an open that has unflushed writes, or had them when it ended.
type writeRecord struct {
	openID   uint64
	leaseKey [16]byte
	writer   writerKey
	// isUncached means that the open had no lease and no oplock.
	isUncached bool
	// isReportedByRename means that only a rename has failed, so the writing program may have had no error.
	isReportedByRename bool

	state       byte
	discardedAt int64 // In Unix seconds.
	slotIndex   int
}

// mayHaveCachedWrites reports, for a record in byWriter, that no request of a writable handle has failed for it.
func (r *writeRecord) mayHaveCachedWrites() bool {
	return r.state == writesDiscarded || r.isReportedByRename
}

func (r *writeRecord) encode() []byte {
	data := append(make([]byte, 0, writeRecordSize), writeRecordVersion, r.state, 0, 0)
	if r.isUncached {
		data[2] = 1
	}
	if r.isReportedByRename {
		data[3] = 1
	}
	data = wire.AppendUint64(wire.AppendUint64(data, r.openID), uint64(r.discardedAt))
	data = append(append(data, r.leaseKey[:]...), r.writer[:]...)
	return wire.AppendUint32(data, crc32.Checksum(data, castagnoliTable))
}

// decodeWriteRecord returns nil if data is free, damaged or of another version.
func decodeWriteRecord(data []byte) *writeRecord {
	if len(data) != writeRecordSize || data[0] != writeRecordVersion || wire.Uint32(data, 60) != crc32.Checksum(data[:60], castagnoliTable) {
		return nil
	}
	return &writeRecord{
		state: data[1], isUncached: data[2] != 0, isReportedByRename: data[3] != 0,
		openID: wire.Uint64(data, 4), discardedAt: int64(wire.Uint64(data, 12)), leaseKey: [16]byte(data[20:]), writer: writerKey(data[36:]),
	}
}

// writeTable mirrors each writeRecord in one slot of a file. The page cache outlives the process, and
// power_loss.go covers the rest.
type writeTable struct {
	logger       *slog.Logger
	file         platform.File // Nil if the table is only in memory.
	logErrorOnce sync.Once
	bootID       [16]byte

	mu              sync.Mutex
	slotCount       int
	freeSlotIndexes []int
	byOpenID        map[uint64]*writeRecord
	// byWriter holds the records in the states writesDiscarded and writesReported.
	byWriter map[writerKey][]*writeRecord
	// discarded holds the records of ended opens, oldest first.
	discarded []*writeRecord
	// discardedCounts counts those by lease key.
	discardedCounts map[[16]byte]int
	markers         map[vfs.Client]*clientMarker
	suspects        map[writerKey]*suspectedClient
	// lostOpens holds the records in the state openLost that have isUncached.
	lostOpens       map[writerKey][]*writeRecord
	openRecordCount atomic.Int32
	peerWriters     peerWriters
	isSyncScheduled atomic.Bool
}

// load reads the records that earlier servers left on disk. Their unflushed writes have been discarded.
func (t *writeTable) load(disk platform.Disk, bootID [16]byte, logger *slog.Logger) {
	t.logger, t.byOpenID, t.byWriter = logger, map[uint64]*writeRecord{}, map[writerKey][]*writeRecord{}
	t.bootID, t.markers, t.suspects = bootID, map[vfs.Client]*clientMarker{}, map[writerKey]*suspectedClient{}
	t.discardedCounts, t.lostOpens = map[[16]byte]int{}, map[writerKey][]*writeRecord{}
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
	if err == nil { // The records of a killed process become durable before its markers are dropped.
		err = t.file.Sync()
	}
	t.logError(err)
	invalidCount := 0
	for data := range slices.Chunk(content, writeRecordSize) {
		if record := decodeWriteRecord(data); record != nil && (record.state != clientWriting || record.leaseKey != bootID) {
			record.slotIndex, t.byOpenID[record.openID] = t.slotCount, record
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
}

// close follows the end of every open.
func (t *writeTable) close() {
	if t.file == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, record := range t.byOpenID {
		if record.state == clientWriting {
			t.writeSlot(record.slotIndex, make([]byte, writeRecordSize))
		}
	}
	t.logError(t.file.Sync())
	t.logErrorOnce.Do(func() {}) // Timers outlive the table, and then find the file closed.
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

// appendDiscarded requires mu.
func (t *writeTable) appendDiscarded(record *writeRecord) {
	if record.state == writesUnflushed || record.state == clientWriting || record.state == openInUse {
		record.discardedAt = time.Now().Unix()
		t.advanceState(record, record.state+1) // To writesDiscarded, clientSuspected or openLost.
	}
	if record.state == openLost && record.isUncached {
		t.lostOpens[record.writer] = append(t.lostOpens[record.writer], record)
	}
	if record.state == clientSuspected {
		t.suspects[record.writer] = &suspectedClient{marker: record}
	}
	t.discarded = append(t.discarded, record)
	t.discardedCounts[record.leaseKey]++
	if record.state < writesSuperseded {
		t.byWriter[record.writer] = append(t.byWriter[record.writer], record)
	}
}

// advanceState requires mu.
func (t *writeTable) advanceState(record *writeRecord, state byte) {
	if record.state < state {
		record.state = state
		t.writeSlot(record.slotIndex, record.encode())
	}
}

// removeExpired enforces discardedWritesTimeout and maxDiscardedCount. It requires mu.
func (t *writeTable) removeExpired() {
	for len(t.discarded) > maxDiscardedCount || len(t.discarded) > 0 && time.Since(time.Unix(t.discarded[0].discardedAt, 0)) > discardedWritesTimeout {
		record := t.discarded[0]
		t.discarded = t.discarded[1:]
		if t.discardedCounts[record.leaseKey]--; t.discardedCounts[record.leaseKey] == 0 {
			delete(t.discardedCounts, record.leaseKey)
		}
		if suspect := t.suspects[record.writer]; suspect != nil && suspect.marker == record {
			delete(t.suspects, record.writer)
		}
		t.forgetLostOpen(record)
		t.removeFromWriterIndex(record)
		t.writeSlot(record.slotIndex, make([]byte, writeRecordSize))
		t.freeSlot(record)
	}
}

func (t *writeTable) hasDiscardedWrites() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.removeExpired()
	return len(t.byWriter) > 0 || len(t.suspects) > 0 || t.peerWriters.areUnknown()
}

// refuseReconnect reports whether openID has a record, or another ended open of the same client cache has one.
// With reportsLoss, the refusal counts as the client's error for those records.
func (t *writeTable) refuseReconnect(openID uint64, writer writerKey, leaseKey [16]byte, reportsLoss bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.removeExpired()
	isRefused := t.byOpenID[openID] != nil
	for _, record := range t.byWriter[writer] {
		if record.leaseKey == leaseKey {
			if isRefused = true; reportsLoss && record.mayHaveCachedWrites() {
				record.state, record.isReportedByRename = writesReported, false
				t.writeSlot(record.slotIndex, record.encode())
			}
		}
	}
	return isRefused
}

// reportDiscardedWrites reports whether writer has lost writes without an error, which the caller then returns.
func (t *writeTable) reportDiscardedWrites(writer writerKey) (isUnreported bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.removeExpired()
	for _, record := range t.byWriter[writer] {
		if record.state == writesDiscarded {
			isUnreported, record.isReportedByRename = true, true
		}
		t.advanceState(record, writesReported)
	}
	return isUnreported
}

// supersedeRecords stops the records of writer from matching by name, and returns them as they were.
func (t *writeTable) supersedeRecords(writer writerKey) (previous []writeRecord) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, record := range t.byWriter[writer] {
		previous = append(previous, *record)
		t.advanceState(record, writesSuperseded)
	}
	delete(t.byWriter, writer)
	return previous
}

// hasRecord reports whether an open of writer whose record matches has lost writes.
func (t *writeTable) hasRecord(writer writerKey, matches func(*writeRecord) bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.byWriter[writer], matches)
}

// hasDiscardedLease reports whether an open with leaseKey has lost writes, even if its client has been told.
func (t *writeTable) hasDiscardedLease(leaseKey [16]byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.discardedCounts[leaseKey] > 0
}

// reassignRecords makes writer the key of the records in byWriter that have leaseKey.
func (t *writeTable) reassignRecords(leaseKey [16]byte, writer writerKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if leaseKey == ([16]byte{}) || t.discardedCounts[leaseKey] == 0 {
		return
	}
	for _, record := range t.discarded {
		if record.state < writesSuperseded && record.leaseKey == leaseKey && record.writer != writer {
			t.removeFromWriterIndex(record)
			record.writer, t.byWriter[writer] = writer, append(t.byWriter[writer], record)
			t.writeSlot(record.slotIndex, record.encode())
		}
	}
}

// removeFromWriterIndex requires mu.
func (t *writeTable) removeFromWriterIndex(record *writeRecord) {
	t.byWriter[record.writer] = slices.DeleteFunc(t.byWriter[record.writer], func(other *writeRecord) bool { return other == record })
	if len(t.byWriter[record.writer]) == 0 {
		delete(t.byWriter, record.writer)
	}
}
