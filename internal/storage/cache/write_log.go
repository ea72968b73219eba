package cache

import (
	"bytes"
	"context"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// A write log lets the next process rebuild a working copy that was not sealed. Its entries name extents, and the
// bytes stay where Seal needs them: in journal payloads and blob files. See journal/recoverable-writes.md.

// minCheckpointEntryCount entries are not worth a checkpoint, nor are fewer than the checkpoint has extents.
const minCheckpointEntryCount = 64

// writeLog is guarded by the modifying semaphore of its working copy.
type writeLog struct {
	id, lastNumber uint64
	description    []byte
	time           int64
	tag            uint64
	isRecovered    bool
	// changed has the ranges that differ from the state of the last entry.
	changed []byteRange
	// generations is oldest first. A checkpoint replaces the earlier ones only once its blob files are synced, so
	// that a power loss leaves an older state and not none.
	generations []*logGeneration
}

// logGeneration is a checkpoint and the entries that follow it.
type logGeneration struct {
	recordIDs []journal.ID
	// blobs are those that the entries name. They are retained. checksummedSizes has how many bytes of each the
	// entries and the blob's own records cover.
	blobs            []*blob
	checksummedSizes map[*blob]int64
}

func (l *writeLog) recordChange(start, end int64) {
	if len(l.changed) == cap(l.changed) { // This bounds the list of a copy that is modified without being logged.
		l.changed = slices.Grow(mergeRanges(l.changed), len(l.changed)/2+1)
	}
	l.changed = append(l.changed, byteRange{start, end})
}

// LogUpdate makes the current state of Copy the one that TakeRecoveredCopies returns to the next process, with the other fields.
type LogUpdate struct {
	Copy *WorkingCopy
	// Description must not be empty or be modified later.
	Description []byte
	Time        time.Time
	Tag         uint64
}

// AppendToLog is AppendToLogs for one copy.
func (w *WorkingCopy) AppendToLog(ctx context.Context, description []byte, changeTime time.Time) (hasFileBytes bool, err error) {
	_, hasFileBytes, err = w.cache.AppendToLogs(ctx, []LogUpdate{{Copy: w, Description: description, Time: changeTime}}, nil)
	return hasFileBytes, err
}

// AppendToLogs journals updates, which have distinct copies, and records as one atomic group, and returns the IDs of records.
// The group survives the end of the process after the journal's next Flush, and Run syncs it within about a second.
// hasFileBytes says that it also depends on unsynced writes to blob files. Concurrent calls must have no copy in common.
func (c *Cache) AppendToLogs(ctx context.Context, updates []LogUpdate, records []journal.Record) (ids []journal.ID, hasFileBytes bool, err error) {
	var planned []*plannedLogEntry
	var planRemaining func() error
	planRemaining = func() (err error) {
		if len(planned) == len(updates) {
			ids, hasFileBytes, err = c.appendLogEntries(planned, records)
			return err
		}
		update := updates[len(planned)]
		w := update.Copy
		return w.modify(ctx, 0, 0, func() error {
			if w.log == nil {
				w.log = &writeLog{id: platform.NewID(c.config.Runtime)}
			}
			next := w.planLogEntry(update.Description, len(w.log.generations) == 0 || len(w.extents) == 0)
			next.entry.Time, next.entry.Tag, planned = update.Time.UnixNano(), update.Tag, append(planned, next)
			return planRemaining()
		})
	}
	err = planRemaining()
	return ids, hasFileBytes, err
}

// SuspendLog records that the copy needs no recovery until the next AppendToLog, durably after the journal's next Sync.
func (w *WorkingCopy) SuspendLog() {
	_ = w.modify(context.Background(), 0, 0, func() error { // It fails only if the copy is closed.
		if w.log == nil || len(w.log.description) == 0 {
			return nil
		}
		// A new log would begin by listing every extent, which a database cannot afford for each transaction.
		if len(w.extents) < minCheckpointEntryCount {
			w.discardLog()
		} else if _, err := w.appendLogEntry([]byte{}, false); err != nil {
			w.discardLog()
		}
		return nil
	})
}

func (w *WorkingCopy) appendLogEntry(description []byte, isCheckpoint bool) (hasFileBytes bool, err error) {
	_, hasFileBytes, err = w.cache.appendLogEntries([]*plannedLogEntry{w.planLogEntry(description, isCheckpoint)}, nil)
	return hasFileBytes, err
}

// plannedLogEntry is valid while the modifying semaphore of its working copy is held.
type plannedLogEntry struct {
	working     *WorkingCopy
	entry       *record.WriteLogEntry
	description []byte
	generation  *logGeneration
	// sizes has the checksummed size of each of blobs.
	blobs []*blob
	sizes []int64
}

func (w *WorkingCopy) planLogEntry(description []byte, isCheckpoint bool) *plannedLogEntry {
	c, l := w.cache, w.log
	entry := &record.WriteLogEntry{LogId: l.id, Number: l.lastNumber + 1, IsCheckpoint: isCheckpoint, Size: w.extents.getSize(), Time: l.time, Tag: l.tag}
	if isCheckpoint || !bytes.Equal(description, l.description) {
		entry.Description = description
	}
	var generation *logGeneration
	changed := []byteRange{{0, entry.Size}}
	if isCheckpoint {
		generation = &logGeneration{checksummedSizes: map[*blob]int64{}}
	} else {
		l.changed = mergeRanges(l.changed)
		generation, changed = l.generations[len(l.generations)-1], l.changed
	}
	var encoder extentEncoder
	var parts []extent
	for _, span := range changed {
		if spanParts := w.extents.getRange(span.start, span.end); len(spanParts) > 0 {
			entry.Ranges = append(entry.Ranges, &record.ChangedRange{Offset: span.start, Extents: encoder.appendExtents(nil, spanParts)})
			parts = append(parts, spanParts...)
		}
	}
	blobs := listBlobs(parts)
	entry.Bases = encoder.bases
	sizes := make([]int64, len(blobs))
	for index, b := range blobs {
		state := b.getState()
		sizes[index] = state.checksums.Size
		if !state.isFile {
			continue
		}
		if knownSize := max(generation.checksummedSizes[b], c.getRecordedSize(b)); knownSize < sizes[index] {
			entry.UnsyncedParts = append(entry.UnsyncedParts, b.describePart(state, knownSize/blockfile.BlockBytes))
		}
	}
	return &plannedLogEntry{w, entry, description, generation, blobs, sizes}
}

func (c *Cache) appendLogEntries(planned []*plannedLogEntry, records []journal.Record) (recordIDs []journal.ID, hasFileBytes bool, err error) {
	var copies []*WorkingCopy
	var entries []journal.Record
	for _, next := range planned {
		copies, entries = append(copies, next.working), append(entries, journal.Record{Kind: journal.KindWriteLog, Data: record.Encode(next.entry)})
	}
	ids, err := c.appendWithPayloads(copies, append(entries, records...)...)
	if err != nil {
		return nil, false, err
	}
	for index, next := range planned {
		next.confirm(ids[index])
		hasFileBytes = hasFileBytes || len(next.entry.UnsyncedParts) > 0
	}
	return ids[len(planned):], hasFileBytes, nil
}

// confirm follows the append of p as the record id.
func (p *plannedLogEntry) confirm(id journal.ID) {
	c, l, entry := p.working.cache, p.working.log, p.entry
	p.generation.recordIDs = append(p.generation.recordIDs, id)
	for index, b := range p.blobs {
		c.addLoggedBlob(p.generation, b, p.sizes[index])
	}
	l.lastNumber, l.time, l.tag, l.description, l.changed = entry.Number, entry.Time, entry.Tag, p.description, l.changed[:0]
	if entry.IsCheckpoint {
		if l.generations = append(l.generations, p.generation); len(entry.UnsyncedParts) == 0 {
			c.retireGenerations(l, len(l.generations)-1)
		}
	}
	c.scheduleLogSync(p.working)
}

// addLoggedBlob makes generation retain b, which the caller keeps alive meanwhile.
func (c *Cache) addLoggedBlob(generation *logGeneration, b *blob, checksummedSize int64) {
	if _, isRetained := generation.checksummedSizes[b]; !isRetained {
		c.addBlobReferences(b)
		b.isLogged.Store(true)
		generation.blobs = append(generation.blobs, b)
	}
	generation.checksummedSizes[b] = checksummedSize
}

// retireGenerations removes the oldest count generations of l.
func (c *Cache) retireGenerations(l *writeLog, count int) {
	var recordIDs []journal.ID
	var blobs []*blob
	for _, generation := range l.generations[:count] {
		recordIDs, blobs = append(recordIDs, generation.recordIDs...), append(blobs, generation.blobs...)
	}
	l.generations = slices.Delete(l.generations, 0, count)
	c.config.Journal.Retire(recordIDs...)
	c.releaseBlobs(blobs...)
}

func (w *WorkingCopy) discardLog() {
	if w.log != nil {
		w.cache.retireGenerations(w.log, len(w.log.generations))
		w.log = nil
	}
}
