package journal

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"syscall"
)

// A mirror's entries must follow the sync of their segment, so they would need a second sync. A small round instead writes
// all its bytes to a slot of the mirror before that sync. If the segment then lacks them, recovery puts them back, and so
// need not tell a torn write from damage. The round's entries become durable with the next round (journal/one-sync.md).
//
// Invariant: each durable start or group frame has a durable entry or tail copy. Tail copies alternate between two slots,
// so the round that has synced one slot has also synced the entries of the other.

// A tail copy is little-endian: the inverted salt (8 bytes), the number of its last mirrored frame (8), its offset in the
// segment (4), its length (4), the CRC-32C of the rest (4), and the inverted bytes. So no scan finds a frame in it.
const (
	tailHeaderBytes    = 28
	tailChecksumOffset = 24
	// maxSlotBytes bounds a tail copy. Beyond it, writing the bytes twice costs about as much as a second sync.
	maxSlotBytes = 256 << 10
)

// tailRange is what a round adds to its only segment.
type tailRange struct {
	segment    *segment
	start, end int64
	// lastNumber is that of its last start or group frame.
	lastNumber uint64
}

// findTail returns the zero range if a round for dirtySegments cannot use a tail copy. It requires mu.
func (j *Journal) findTail(dirtySegments []*segment) tailRange {
	queued := j.unmirrored.frames
	if len(dirtySegments) != 1 || j.isDirectoryDirty || len(queued) == 0 || queued[0].segment != dirtySegments[0] {
		return tailRange{}
	}
	location := dirtySegments[0]
	return tailRange{location, location.syncedOffset, location.writeOffset, queued[len(queued)-1].number}
}

// writeTailCopy reports whether the frames of tail have a copy in the mirror. It follows their write and precedes their sync.
func (j *Journal) writeTailCopy(tail tailRange) bool {
	if tail.segment == nil {
		return false
	}
	w, copyBytes := &j.mirror, tailHeaderBytes+tail.end-tail.start
	_ = w.lock.Acquire(context.Background())
	defer w.lock.Release()
	if w.segment != tail.segment || w.file == nil || copyBytes > w.slotBytes {
		return false
	}
	w.buffer = slices.Grow(w.buffer[:0], int(copyBytes))[:copyBytes]
	if _, err := tail.segment.file.ReadAt(w.buffer[tailHeaderBytes:], tail.start); err != nil {
		return false
	}
	encodeTailCopy(w.buffer, tail)
	slot := &w.slots[w.nextSlotIndex]
	w.nextSlotIndex = 1 - w.nextSlotIndex
	err := w.writeAt(slot, w.buffer, slot.start)
	if err == nil && w.needsNoSync() {
		err = w.flushSharer.WriteOut(tail.segment.file)
	}
	j.checkMirrorError(err)
	return err == nil
}

// encodeTailCopy completes encoded, which has the bytes of tail after room for the header.
func encodeTailCopy(encoded []byte, tail tailRange) {
	invertBytes(encoded[tailHeaderBytes:])
	binary.LittleEndian.PutUint64(encoded, ^tail.segment.salt)
	binary.LittleEndian.PutUint64(encoded[8:], tail.lastNumber)
	binary.LittleEndian.PutUint32(encoded[16:], uint32(tail.start))
	binary.LittleEndian.PutUint32(encoded[20:], uint32(tail.end-tail.start))
	binary.LittleEndian.PutUint32(encoded[tailChecksumOffset:], computeTailChecksum(encoded))
}

func computeTailChecksum(encoded []byte) uint32 {
	return computeChecksum(computeChecksum(0, encoded[:tailChecksumOffset]), encoded[tailHeaderBytes:])
}

func invertBytes(data []byte) {
	for ; len(data) >= 8; data = data[8:] {
		binary.LittleEndian.PutUint64(data, ^binary.LittleEndian.Uint64(data))
	}
	for index := range data {
		data[index] = ^data[index]
	}
}

// applyTailCopies durably writes to location the tail copies in mirrorData that have frames after lastEntryNumber. It returns
// segmentData with them.
func applyTailCopies(location *segment, segmentData, mirrorData []byte, lastEntryNumber uint64) (_ []byte, err error) {
	visitSalts(mirrorData, ^location.salt, 0, func(offset int64) (nextOffset int64) {
		encoded := mirrorData[offset:]
		if err != nil || len(encoded) < tailHeaderBytes {
			return int64(len(mirrorData))
		}
		copyBytes := tailHeaderBytes + int64(binary.LittleEndian.Uint32(encoded[20:]))
		if copyBytes > min(int64(len(encoded)), maxSlotBytes) || computeTailChecksum(encoded[:copyBytes]) != binary.LittleEndian.Uint32(encoded[tailChecksumOffset:]) {
			return offset + 1
		}
		if binary.LittleEndian.Uint64(encoded[8:]) > lastEntryNumber {
			tail := slices.Clone(encoded[tailHeaderBytes:copyBytes])
			invertBytes(tail)
			segmentData, err = repairRange(location, segmentData, tail, int(binary.LittleEndian.Uint32(encoded[16:])))
		}
		return offset + copyBytes
	})
	return segmentData, err
}

func repairRange(location *segment, segmentData, expected []byte, offset int) ([]byte, error) {
	end := offset + len(expected)
	if end <= len(segmentData) && bytes.Equal(segmentData[offset:end], expected) {
		return segmentData, nil
	}
	if _, err := location.file.WriteAt(expected, int64(offset)); errors.Is(err, syscall.ENOSPC) {
		return segmentData, nil // The range was allocated, so the segment is truncated, which is reported.
	} else if err != nil {
		return nil, err
	}
	segmentData = append(segmentData, make([]byte, max(0, end-len(segmentData)))...)
	copy(segmentData[offset:], expected)
	return segmentData, location.file.Sync()
}
