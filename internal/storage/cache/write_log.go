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

// AppendToLog makes the current state the one that TakeRecoveredCopies returns to the next process, with changeTime and description,
// which must not be empty or be modified later. The state survives the end of the process after the journal's next
// Flush, and Run syncs it within about a second. hasFileBytes says that it also depends on unsynced writes to blob files.
func (w *WorkingCopy) AppendToLog(ctx context.Context, description []byte, changeTime time.Time) (hasFileBytes bool, err error) {
	err = w.modify(ctx, 0, 0, func() (err error) {
		if w.log == nil {
			w.log = &writeLog{id: platform.NewID(w.cache.config.Runtime)}
		}
		w.log.time = changeTime.UnixNano()
		hasFileBytes, err = w.appendLogEntry(description, len(w.log.generations) == 0 || len(w.extents) == 0)
		return err
	})
	return hasFileBytes, err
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
	c, l := w.cache, w.log
	entry := &record.WriteLogEntry{LogId: l.id, Number: l.lastNumber + 1, IsCheckpoint: isCheckpoint, Size: w.extents.getSize(), Time: l.time}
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
	ids, err := w.appendWithPayloads(journal.Record{Kind: journal.KindWriteLog, Data: record.Encode(entry)})
	if err != nil {
		return false, err
	}
	generation.recordIDs = append(generation.recordIDs, ids[0])
	for index, b := range blobs {
		c.addLoggedBlob(generation, b, sizes[index])
	}
	l.lastNumber, l.description, l.changed = entry.Number, description, l.changed[:0]
	hasFileBytes = len(entry.UnsyncedParts) > 0
	if isCheckpoint {
		if l.generations = append(l.generations, generation); !hasFileBytes {
			c.retireGenerations(l, len(l.generations)-1)
		}
	}
	c.scheduleLogSync(w)
	return hasFileBytes, nil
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
