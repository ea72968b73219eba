package cache

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// RecoveredCopy is a working copy that an earlier process logged. Its log lasts until it is closed, and must
// not be appended to.
type RecoveredCopy struct {
	*WorkingCopy
	// Description, Time and Tag belong to the LogUpdate whose state the copy has.
	Description []byte
	Time        time.Time
	Tag         uint64
	// IsTruncated says that the journal has later entries, which lack their bytes or a predecessor.
	IsTruncated bool
	// isSuspended says that the last entry is from SuspendLog, so that even a truncated log needs no recovery.
	isSuspended bool
}

// TakeRecoveredCopies returns the copies that Open has rebuilt, oldest log first. The caller closes them.
func (c *Cache) TakeRecoveredCopies() []RecoveredCopy {
	c.mu.Lock()
	defer c.mu.Unlock()
	copies := c.recoveredCopies
	c.recoveredCopies = nil
	return copies
}

// recoverWriteLogs replays each log up to its first entry that is not intact.
func (c *Cache) recoverWriteLogs(getBlob func(id uint64) *blob) error {
	var copies []*RecoveredCopy
	copiesByLogID := map[uint64]*RecoveredCopy{}
	err := c.config.Journal.Replay(journal.KindWriteLog, func(id journal.ID, data []byte) error {
		var entry record.WriteLogEntry
		if err := record.Decode(data, &entry); err != nil {
			return fmt.Errorf("decode write log record %d: %w", id, err)
		}
		recovered := copiesByLogID[entry.LogId]
		if recovered == nil {
			recovered = &RecoveredCopy{WorkingCopy: c.NewWorkingCopy(nil)}
			recovered.log = &writeLog{id: entry.LogId, isRecovered: true, generations: []*logGeneration{{checksummedSizes: map[*blob]int64{}}}}
			copies, copiesByLogID[entry.LogId] = append(copies, recovered), recovered
		}
		return recovered.replayEntry(id, &entry, getBlob)
	})
	for _, recovered := range copies {
		if recovered.countExtents(); len(recovered.Description) > 0 && !recovered.isSuspended {
			c.recoveredCopies = append(c.recoveredCopies, *recovered)
		} else {
			recovered.Close()
		}
	}
	return err
}

func (r *RecoveredCopy) replayEntry(id journal.ID, entry *record.WriteLogEntry, getBlob func(id uint64) *blob) error {
	c, generation := r.cache, r.log.generations[0]
	generation.recordIDs = append(generation.recordIDs, id)
	r.isSuspended = entry.Description != nil && len(entry.Description) == 0
	isIntact := entry.IsCheckpoint || r.log.lastNumber != 0 && entry.Number == r.log.lastNumber+1
	for index := 0; isIntact && index < len(entry.UnsyncedParts); index++ {
		var err error
		if isIntact, err = c.recoverUnsyncedPart(getBlob(entry.UnsyncedParts[index].BlobId), entry.UnsyncedParts[index]); err != nil {
			return fmt.Errorf("write log record %d: %w", id, err)
		}
	}
	if r.IsTruncated = !isIntact; r.IsTruncated {
		if len(r.Description) == 0 { // The owner must learn of the loss, even if no unsaved write has survived.
			r.resize(0)
			r.Description, r.Time, r.Tag = entry.Description, time.Unix(0, entry.Time), 0
		}
		return nil
	}
	r.resize(entry.Size)
	for _, changed := range entry.Ranges {
		var parts []extent
		offset := changed.Offset
		for _, encoded := range changed.Extents {
			part, err := decodeExtent(encoded, offset, entry.Bases, getBlob)
			if err != nil {
				return fmt.Errorf("write log record %d: %w", id, err)
			}
			parts, offset = append(parts, part), part.getEnd()
		}
		r.shareExtents(parts)
		for _, b := range listBlobs(parts) { // The next recovery must reach the same state.
			c.addLoggedBlob(generation, b, 0)
		}
	}
	if entry.Description != nil {
		r.Description = entry.Description
	}
	r.log.lastNumber, r.Time, r.Tag = entry.Number, time.Unix(0, entry.Time), entry.Tag
	return nil
}

// recoverUnsyncedPart extends b by part, and reports whether its file has those bytes.
func (c *Cache) recoverUnsyncedPart(b *blob, part *record.BlobPart) (isIntact bool, err error) {
	knownSize := b.checksums.Size
	if part.Size <= knownSize {
		return true, nil
	}
	checksums, isContiguous := extendChecksums(b.checksums, part)
	if !isContiguous {
		return false, nil
	}
	if b.writer == nil {
		if b.writer, err = c.config.Disk.Open(c.blobFiles.GetPath(b.id)); errors.Is(err, fs.ErrNotExist) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		b.isFile, b.syncing = true, platform.NewSemaphore(c.config.Runtime, 1)
	}
	buffer := c.buffers.get(min(part.Size-knownSize, c.config.InlineBytes))
	defer c.buffers.put(buffer)
	for offset := knownSize; offset < part.Size; offset += int64(len(buffer)) {
		data := buffer[:min(int64(len(buffer)), part.Size-offset)]
		if err := checksums.Read(b.writer, 0, data, offset); errors.Is(err, blockfile.ErrChecksum) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		// After a failed sync the pages count as clean, and the next sync would skip them.
		if _, err := b.writer.WriteAt(data, offset); err != nil {
			c.config.Logger.Warn("cannot rewrite the unsynced bytes of an open file", "error", err)
			return false, nil
		}
	}
	b.checksums = checksums
	c.reservedBytes += part.Size - knownSize
	return true, nil
}
