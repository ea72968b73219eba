package journal

import (
	"errors"
	"syscall"
)

const (
	// From flushBytes, Append writes the buffer unless another call is doing so, which overlaps the
	// write with the running fdatasync. From maxBufferBytes it waits for that call.
	flushBytes     = 32 << 10
	maxBufferBytes = 4 << 20
)

// writeBuffer holds frames that have their position in a segment but are not in its file yet, so that
// Append makes no system call under Journal.mu unless it starts a segment or writes beyond the allocated
// range. Append does flush a large buffer, under whatever locks its caller holds.
type writeBuffer struct {
	data []byte
	// ranges divides data.
	ranges []bufferedRange
}

type bufferedRange struct {
	segment        *segment
	offset, length int64
}

// addRange assigns the last length bytes of data to the write offset of target.
func (b *writeBuffer) addRange(target *segment, length int64) {
	if last := len(b.ranges) - 1; last >= 0 && b.ranges[last].segment == target && b.ranges[last].offset+b.ranges[last].length == target.writeOffset {
		b.ranges[last].length += length
	} else {
		b.ranges = append(b.ranges, bufferedRange{target, target.writeOffset, length})
	}
}

func (b *writeBuffer) writeRanges() error {
	data := b.data
	for _, part := range b.ranges {
		if _, err := part.segment.file.WriteAt(data[:part.length], part.offset); err != nil {
			return err
		}
		data = data[part.length:]
	}
	return nil
}

// Flush makes every earlier Append and Retire survive the end of the process, but not a power loss. Concurrent
// calls share one write.
func (j *Journal) Flush() error {
	j.mu.Lock()
	err := j.writeRetirements()
	isFlushed := j.flushedNumber >= j.requiredNumber
	j.mu.Unlock()
	if err != nil || isFlushed {
		return err
	}
	return j.flushBuffer()
}

// flushBuffer writes the buffered frames. After an error they stay buffered, and Append refuses new
// records until a flush succeeds.
func (j *Journal) flushBuffer() error {
	j.flushMu.Lock()
	defer j.flushMu.Unlock()
	return j.flushBufferLocked()
}

func (j *Journal) flushBufferLocked() error {
	j.mu.Lock()
	taken, lastNumber := j.buffer, j.writtenNumber
	j.buffer = writeBuffer{j.spareBuffer.data[:0], j.spareBuffer.ranges[:0]}
	j.mu.Unlock()
	err := taken.writeRanges()
	j.mu.Lock()
	defer j.mu.Unlock()
	// A copy-on-write file system can run out of space in an allocated range.
	if errors.Is(err, syscall.ENOSPC) && j.releaseReserve() {
		err = taken.writeRanges()
	}
	j.spareBuffer = writeBuffer{}
	if j.hasFlushFailed.Store(err != nil); err != nil {
		j.buffer = writeBuffer{append(taken.data, j.buffer.data...), append(taken.ranges, j.buffer.ranges...)}
		return classifyWriteError(err)
	}
	if j.flushedNumber = lastNumber; cap(taken.data) <= 2*maxBufferBytes {
		j.spareBuffer = taken
	}
	return nil
}

// flushIfLarge leaves an error for Sync to report.
func (j *Journal) flushIfLarge(bufferedBytes int, hasPayload bool) {
	if bufferedBytes >= maxBufferBytes {
		_ = j.flushBuffer()
	} else if hasPayload && bufferedBytes >= flushBytes && j.flushMu.TryLock() {
		defer j.flushMu.Unlock()
		_ = j.flushBufferLocked()
	}
}
