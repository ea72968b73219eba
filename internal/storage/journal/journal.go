// Package journal is the gateway's write-ahead log: a durable set of records with group commit.
//
// A record is live from Append until Retire. Its Data stays in memory; its Payload stays on disk and
// is not read when the journal opens. The byte layout and the recovery rules are in docs/format.md.
package journal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
)

var (
	// ErrFull means that the disk has no space left, the journal's reserve included.
	ErrFull = errors.New("journal is full")
	// ErrNotLive means that the record is retired or never existed.
	ErrNotLive = errors.New("journal record is not live")
	// ErrClosed means that the journal is closed.
	ErrClosed = errors.New("journal is closed")
)

// maxGroupBytes limits one Append, so that frame lengths and offsets fit in 32 bits.
const maxGroupBytes = 1 << 30

// DefaultDirectory is the default of Config.Directory.
const DefaultDirectory = "journal"

// ID identifies a record. IDs start at 1 and increase in Append order.
type ID uint64

// Kind says which package owns a record.
type Kind = uint8

// The record kinds. Their values are part of the format.
const (
	KindChange Kind = iota + 1
	KindLocalWrite
	KindContent
	KindContentData
	KindUploadedPack
	KindPins
	KindWriteLog
	KindHandle
	KindRun
	KindOpenFile
)

// Record is the unit of Append.
type Record struct {
	Kind Kind
	// Label is the file name that is reported if the record is damaged.
	Label string
	// Data is what Replay returns. The journal keeps the slice, so the caller must not modify it.
	Data []byte
	// Payload is bulk data for ReadPayload. Its owner detects damage in it.
	Payload []byte
}

// Damage is a live record that cannot be read. It is reported by every Open until ID is retired.
type Damage struct {
	// ID is 0 if the list of live records is what was lost, so that retired records may reappear.
	ID ID
	// Kind and Label are zero if no copy of them is intact.
	Kind  Kind
	Label string
	// Segment and Offset locate the first unreadable range that recovery found, if any.
	Segment string
	Offset  int64
}

// Config configures a Journal. Zero values select the defaults.
type Config struct {
	Runtime platform.Runtime
	Disk    platform.Disk
	Logger  *slog.Logger
	// Directory is the journal's directory on Disk. Default "journal".
	Directory string
	// SegmentBytes is the size at which a new segment starts. Default 16 MiB.
	SegmentBytes int64
	// ReserveBytes is the disk space held back for when the disk is full. Default SegmentBytes.
	ReserveBytes int64
}

// Statistics is a snapshot of a Journal's counters.
type Statistics struct {
	LiveRecordCount, SegmentCount           int
	LiveBytes                               int64
	WrittenBytes, RelocatedBytes, SyncCount int64
}

type liveRecord struct {
	entry
	segment *segment
}

func (e *entry) getDataBytes() int64 { return int64(frameHeaderBytes + len(e.label) + len(e.data)) }

// Journal is safe for concurrent use.
type Journal struct {
	config                         Config
	damages                        []Damage
	damagedSegments                []string
	isNew                          bool
	liveDataBytes, liveRecordCount atomic.Int64

	// flushMu admits one writer of the buffer. It is acquired before mu.
	flushMu        platform.Mutex
	hasFlushFailed atomic.Bool
	mirror         mirrorWriter
	// endMarker is nil if it could not be opened.
	endMarker platform.File

	mu      platform.Mutex
	records recordTable
	nextID  ID
	// segments is oldest first. Frames go to active, which is the last one or nil.
	segments, spareSegments []*segment
	active                  *segment
	// unwrittenRetirements go into the next frame.
	unwrittenRetirements []ID
	// unrepeated is the metadata written to active since its last frameRepeat.
	unrepeated frame
	// segmentsWithRemovals are those with hasUnwrittenRemoval.
	segmentsWithRemovals []*segment
	buffer, spareBuffer  writeBuffer
	unmirrored           mirrorQueue

	// Frame numbers. requiredNumber is the last frame that Sync must cover. statedNumber is the
	// durableNumber in the last written frame, and provenNumber that in the last durable frame, which
	// is what recovery can know.
	// Invariant: provenNumber <= statedNumber <= durableNumber <= writtenNumber.
	provenNumber, statedNumber, durableNumber, requiredNumber, writtenNumber uint64

	// syncedNumber is the last frame whose segment is synced. It becomes durableNumber once the mirror is synced too.
	syncedNumber uint64

	// A written frame may still be in buffer, unless its number is at most flushedNumber.
	flushedNumber uint64

	runningSync, nextSync *syncRound
	// pipelinedSync is the last round that only waits for the replica of a ReplicatedFile.
	pipelinedSync *syncRound
	// requestTimes holds the times of the last calls of Sync that needed a round, by requestCount.
	requestTimes [busyRequestCount]time.Time
	requestCount uint64
	// syncDuration is that of the last round.
	syncDuration time.Duration

	// preparations has one task while isPreparing is set.
	preparations                              *platform.Group
	isDirectoryDirty, hasReserve, isPreparing bool
	failure                                   error
	statistics                                Statistics
}

// Open recovers the journal in config.Directory, or creates it.
func Open(config Config) (*Journal, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Directory = cmp.Or(config.Directory, DefaultDirectory)
	config.SegmentBytes = cmp.Or(config.SegmentBytes, 16<<20)
	config.ReserveBytes = cmp.Or(config.ReserveBytes, config.SegmentBytes)
	j := &Journal{config: config, records: recordTable{pages: map[ID]*recordPage{}}, nextID: 1, preparations: platform.NewGroup(config.Runtime)}
	j.mirror.lock = platform.NewSemaphore(config.Runtime, 1)
	if err := j.recoverState(); err != nil {
		j.closeFiles()
		return nil, fmt.Errorf("open journal %q: %w", config.Directory, err)
	}
	return j, nil
}

// Append adds records, all or none of which survive a crash. They are durable after the next Sync.
func (j *Journal) Append(records ...Record) ([]ID, error) {
	if len(records) == 0 {
		return nil, nil
	}
	entries, payloads, ids := make([]entry, len(records)), make([][]byte, len(records)), make([]ID, len(records))
	groupBytes, hasPayload := int64(0), false
	for index, item := range records {
		entries[index] = entry{kind: item.Kind, label: item.Label, data: item.Data,
			payloadBytes: int64(len(item.Payload)), payloadChecksum: computeChecksum(0, item.Payload)}
		payloads[index], hasPayload = item.Payload, hasPayload || len(item.Payload) > 0
		groupBytes += entries[index].getDataBytes() + entries[index].payloadBytes
	}
	if groupBytes > maxGroupBytes {
		return nil, fmt.Errorf("journal group has %d bytes, expected at most %d", groupBytes, maxGroupBytes)
	}
	if j.hasFlushFailed.Load() {
		if err := j.flushBuffer(); err != nil {
			return nil, err
		}
	}
	bufferedBytes, err := j.appendEntries(entries, payloads, groupBytes)
	if err != nil {
		return nil, err
	}
	j.flushIfLarge(bufferedBytes, hasPayload)
	for index := range entries {
		ids[index] = entries[index].id
	}
	return ids, nil
}

// appendEntries assigns the IDs of entries and writes them.
func (j *Journal) appendEntries(entries []entry, payloads [][]byte, groupBytes int64) (bufferedBytes int, err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if err := j.prepareSegment(groupBytes); err != nil {
		return 0, err
	}
	for index := range entries {
		entries[index].id = j.nextID + ID(index)
	}
	err = j.writeGroup(entries, payloads, j.nextID+ID(len(entries)))
	return len(j.buffer.data), err
}

// Retire ends the life of records, durably after the next Sync. It ignores IDs that are not live.
func (j *Journal) Retire(ids ...ID) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, id := range ids {
		if live := j.records.get(id); live != nil {
			j.removeRecord(live)
			j.unwrittenRetirements = append(j.unwrittenRetirements, id)
		}
	}
}

func (j *Journal) addRecord(item entry, location *segment) {
	if previous := j.records.get(item.id); previous != nil {
		j.removeRecord(previous)
	}
	j.records.add(&liveRecord{item, location})
	location.recordIDs = append(location.recordIDs, item.id)
	j.countRecord(&item, location, 1)
}

func (j *Journal) removeRecord(live *liveRecord) {
	j.records.remove(live.id)
	j.countRecord(&live.entry, live.segment, -1)
	if !live.segment.hasUnwrittenRemoval {
		live.segment.hasUnwrittenRemoval, j.segmentsWithRemovals = true, append(j.segmentsWithRemovals, live.segment)
	}
}

func (j *Journal) countRecord(item *entry, location *segment, sign int64) {
	location.liveBytes += sign * (item.getDataBytes() + item.payloadBytes)
	j.statistics.LiveBytes += sign * (item.getDataBytes() + item.payloadBytes)
	if item.kind != KindRun { // Every journal has that record, so it is no part of the backlog.
		j.liveDataBytes.Add(sign * item.getDataBytes())
		j.liveRecordCount.Add(sign)
	}
}

// Replay visits the live, undamaged records of kind in ID order. visit must not modify data.
func (j *Journal) Replay(kind Kind, visit func(id ID, data []byte) error) error {
	var matches []*liveRecord
	j.mu.Lock()
	for _, ids := range j.records.listRanges() {
		for id := ids.first; id < ids.end; id++ {
			if live := j.records.get(id); live.kind == kind && !live.isDamaged {
				matches = append(matches, live)
			}
		}
	}
	j.mu.Unlock()
	for _, live := range matches {
		if err := visit(live.id, live.data); err != nil {
			return err
		}
	}
	return nil
}

// ReadPayload fills buffer from the payload of a live record, starting at offset.
func (j *Journal) ReadPayload(id ID, buffer []byte, offset int64) error {
	return j.accessPayload(id, buffer, offset, platform.File.ReadAt)
}

// RepairPayload writes the original bytes data over a damaged range of the payload of a live record, without a sync.
func (j *Journal) RepairPayload(id ID, data []byte, offset int64) error {
	return j.accessPayload(id, data, offset, platform.File.WriteAt)
}

func (j *Journal) accessPayload(id ID, buffer []byte, offset int64, access func(platform.File, []byte, int64) (int, error)) error {
	j.mu.Lock()
	live := j.records.get(id)
	if live == nil || offset < 0 || offset+int64(len(buffer)) > live.payloadBytes {
		j.mu.Unlock()
		return fmt.Errorf("access %d bytes at offset %d of record %d: %w", len(buffer), offset, id, ErrNotLive)
	}
	location, payloadOffset := live.segment, live.payloadOffset
	location.readerCount.Add(1)
	isBuffered := live.frameNumber > j.flushedNumber
	j.mu.Unlock()
	defer location.readerCount.Add(-1)
	if isBuffered {
		if err := j.flushBuffer(); err != nil {
			return err
		}
	}
	_, err := access(location.file, buffer, payloadOffset+offset)
	return err
}

// LocatePayload returns the path of the file that has the payload of record id, and its offset there. The path is
// empty unless the record is live.
func (j *Journal) LocatePayload(id ID) (path string, offset int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if live := j.records.get(id); live != nil {
		return j.getPath(live.segment.name), live.payloadOffset
	}
	return "", 0
}

// Damaged returns the damage that Open found, in ID order.
func (j *Journal) Damaged() []Damage { return j.damages }

// DamagedSegments returns the paths of the segments that Open found damaged or missing. Their records
// were restored from a mirror, without their payloads, unless the mirror is damaged too. If only the end marker shows a
// loss, it returns the journal's directory.
func (j *Journal) DamagedSegments() []string { return j.damagedSegments }

// IsNew reports whether Open found no trace of an earlier journal.
func (j *Journal) IsNew() bool { return j.isNew }

// GetLiveDataBytes returns the size of the live records without their payloads. It takes no lock.
func (j *Journal) GetLiveDataBytes() int64 { return j.liveDataBytes.Load() }

// GetLiveRecordCount takes no lock.
func (j *Journal) GetLiveRecordCount() int64 { return j.liveRecordCount.Load() }

// Statistics returns the current counters.
func (j *Journal) Statistics() Statistics {
	j.mu.Lock()
	defer j.mu.Unlock()
	statistics := j.statistics
	statistics.LiveRecordCount, statistics.SegmentCount = int(j.liveRecordCount.Load()), len(j.segments)+len(j.spareSegments)
	return statistics
}

// Close syncs the journal and closes its files.
func (j *Journal) Close() error {
	err := j.Sync(context.Background())
	j.WaitForSyncs()
	_ = j.preparations.Wait()
	_ = j.mirror.lock.Acquire(context.Background())
	defer j.mirror.lock.Release()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.failure = ErrClosed
	j.closeFiles()
	return err
}

func (j *Journal) closeFiles() {
	j.mirror.closeFile()
	if j.endMarker != nil {
		_ = j.endMarker.Close()
	}
	for _, opened := range slices.Concat(j.segments, j.spareSegments) {
		_ = opened.file.Close() // Sync has reported write errors.
	}
}
