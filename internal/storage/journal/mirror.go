package journal

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"path"
	"slices"

	"sitefs/internal/platform"
)

// Each segment has a mirror: a file of the same name in another directory, with the metadata of its
// start and group frames. A frame is mirrored only once its segment is synced, so a mirrored frame that its
// segment lacks was lost to damage and not to a crash. Recovery uses mirrors for nothing else (journal/damage.md).
// Journal.Sync waits for those entries or for a tail copy, since damage to an unmirrored last frame looks like a torn write.

// mirrorOffsetBytes precede each mirrored frame, and hold its offset in the segment.
const mirrorOffsetBytes = 4

// mirrorQueue holds the encoded frames that are not mirrored yet, in order.
type mirrorQueue struct {
	data   []byte
	frames []queuedFrame
}

type queuedFrame struct {
	segment *segment
	number  uint64
	length  int
}

func (q *mirrorQueue) add(target *segment, number uint64, encoded []byte) {
	metadata := encoded[:getMetadataEnd(encoded)]
	q.data = append(binary.LittleEndian.AppendUint32(q.data, uint32(target.writeOffset)), metadata...)
	q.frames = append(q.frames, queuedFrame{target, number, mirrorOffsetBytes + len(metadata)})
}

// take removes the leading frames of one segment, up to lastNumber, and appends them to buffer.
func (q *mirrorQueue) take(buffer []byte, lastNumber uint64) (source *segment, data []byte, takenNumber uint64) {
	count, length := 0, 0
	for ; count < len(q.frames) && q.frames[count].number <= lastNumber && q.frames[count].segment == q.frames[0].segment; count++ {
		source, takenNumber = q.frames[count].segment, q.frames[count].number
		length += q.frames[count].length
	}
	data = append(buffer, q.data[:length]...)
	q.frames, q.data = slices.Delete(q.frames, 0, count), slices.Delete(q.data, 0, length)
	return source, data, takenNumber
}

// mirrorWriter appends to the mirror of one segment at a time.
type mirrorWriter struct {
	// lock guards the other fields, also during a sync. It is acquired before Journal.mu.
	lock    *platform.Semaphore
	segment *segment
	// file is nil after an error, until the next segment.
	file platform.File
	// offset is that of the next entry.
	offset int64
	buffer []byte

	// The file has two slots of slotBytes for tail copies, which may be 0, and then the entries.
	slotBytes     int64
	slots         [2]mirrorRegion
	entries       mirrorRegion
	nextSlotIndex int
	// flushSharer is file if that can share the flush of the segment, and otherwise nil.
	flushSharer platform.FlushSharer
	// hasGrown says that a region has grown since the last Sync.
	hasGrown bool
}

// mirrorRegion is a part of a mirror. Its bytes up to writtenEnd have their disk blocks.
type mirrorRegion struct{ start, writtenEnd int64 }

func (w *mirrorWriter) closeFile() {
	if w.file != nil {
		_ = w.file.Close() // The file is redundant.
	}
	w.file = nil
}

// needsNoSync reports whether the segment's sync covers the writes after WriteOut.
func (w *mirrorWriter) needsNoSync() bool { return w.flushSharer != nil && !w.hasGrown }

// writeAt pads a write that makes region grow with zeros, so that most later ones overwrite.
func (w *mirrorWriter) writeAt(region *mirrorRegion, data []byte, offset int64) error {
	if end := offset + int64(len(data)); end > region.writtenEnd {
		region.writtenEnd, w.hasGrown = end, true
		if step := w.slotBytes / 2; w.flushSharer != nil {
			region.writtenEnd = (end + step - 1) / step * step
			data = append(data, make([]byte, region.writtenEnd-end)...)
		}
	}
	_, err := w.file.WriteAt(data, offset)
	return err
}

func (w *mirrorWriter) syncFile() error {
	w.hasGrown = false
	return w.file.Sync()
}

func (j *Journal) getMirrorPath(name string) string {
	return path.Join(j.config.Directory+"-mirror", name)
}

// checkMirrorError ends the current mirror after an error, which costs only redundancy. It requires mirror.lock.
func (j *Journal) checkMirrorError(err error) {
	if err != nil {
		j.config.Logger.Warn("cannot mirror journal segment", "segment", j.mirror.segment.name, "error", err)
		j.mirror.closeFile()
	}
}

// syncMirrors durably mirrors the frames up to syncedNumber. hasTailCopy is the result of writeTailCopy for them.
func (j *Journal) syncMirrors(hasTailCopy bool) {
	w := &j.mirror
	_ = w.lock.Acquire(context.Background())
	defer w.lock.Release()
	needsSync := !hasTailCopy || !w.needsNoSync()
	j.mu.Lock()
	lastNumber := j.syncedNumber
	j.mu.Unlock()
	for {
		j.mu.Lock()
		source, data, takenNumber := j.unmirrored.take(w.buffer[:0], lastNumber)
		j.mu.Unlock()
		if w.buffer = data; len(data) == 0 {
			return
		}
		j.writeEndMarker(takenNumber)
		if source != w.segment {
			j.checkMirrorError(j.createMirror(source))
		}
		if w.file == nil {
			continue
		}
		err := w.writeAt(&w.entries, data, w.offset)
		if w.offset += int64(len(data)); err == nil && needsSync {
			err = w.syncFile()
		}
		j.checkMirrorError(err)
	}
}

func (j *Journal) createMirror(source *segment) error {
	w := &j.mirror
	w.closeFile()
	w.segment = source
	file, err := j.config.Disk.Create(j.getMirrorPath(source.name))
	if err != nil {
		return err
	}
	w.file, w.slotBytes, w.flushSharer = file, 0, nil
	// A replica syncs the rounds in any order, and a segment without its space is on a nearly full disk.
	if _, isReplicated := file.(ReplicatedFile); !isReplicated && source.isAllocated() {
		w.slotBytes = min(maxSlotBytes, j.config.SegmentBytes/32*2)
		if sharer, isSharer := file.(platform.FlushSharer); isSharer && sharer.CanShareFlush(source.file) {
			w.flushSharer = sharer
		}
	}
	w.offset = 2 * w.slotBytes
	w.slots, w.entries = [2]mirrorRegion{{}, {w.slotBytes, w.slotBytes}}, mirrorRegion{w.offset, w.offset}
	return j.config.Disk.SyncDirectory(j.getMirrorPath(""))
}

func (j *Journal) removeMirror(segmentName string) {
	if err := j.config.Disk.Remove(j.getMirrorPath(segmentName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		j.config.Logger.Warn("cannot delete journal mirror", "segment", segmentName, "error", err)
	}
}

// listMirrors returns the names of the segments that have a mirror.
func (j *Journal) listMirrors() ([]string, error) {
	if err := j.config.Disk.MkdirAll(j.getMirrorPath("")); err != nil {
		return nil, err
	}
	return j.config.Disk.List(j.getMirrorPath(""))
}

// mirrorContent is what recovery has read of a mirror.
type mirrorContent struct {
	data    []byte
	entries []scannedFrame
}

func (m mirrorContent) getLastNumber() uint64 {
	if len(m.entries) == 0 {
		return 0
	}
	return m.entries[len(m.entries)-1].number
}

// readMirror returns the zero value if location has no mirror.
func (r *recovery) readMirror(location *segment) (mirror mirrorContent, err error) {
	file, err := r.config.Disk.Open(r.getMirrorPath(location.name))
	if errors.Is(err, fs.ErrNotExist) {
		return mirror, nil
	} else if err != nil {
		return mirror, err
	}
	defer file.Close()
	if mirror.data, err = readAll(file); err != nil {
		return mirror, err
	}
	visitSalts(mirror.data, location.salt, mirrorOffsetBytes, func(offset int64) (nextOffset int64) {
		segmentOffset := int64(binary.LittleEndian.Uint32(mirror.data[offset-mirrorOffsetBytes:]))
		decoded := decodeFrame(mirror.data[offset:], segmentOffset, location.salt)
		if decoded == nil {
			return offset + 1
		}
		mirror.entries = append(mirror.entries, scannedFrame{frame: decoded, segment: location, gapOffset: segmentOffset})
		return offset + getMetadataEnd(mirror.data[offset:])
	})
	return mirror, nil
}

// restoreFrames adds to frames, the intact ones of location, those that only entries has.
func (r *recovery) restoreFrames(location *segment, segmentBytes int64, frames, entries []scannedFrame) ([]scannedFrame, error) {
	compareNumbers := func(a, b scannedFrame) int { return cmp.Compare(a.number, b.number) }
	var restored []scannedFrame
	for _, mirrored := range entries {
		if index, isIntact := slices.BinarySearchFunc(frames, mirrored, compareNumbers); !isIntact || frames[index].hasDamagedPayload {
			mirrored.durableNumber = mirrored.number
			restored = append(restored, mirrored)
			if !isIntact || mirrored.endOffset > segmentBytes { // A payload with wrong bytes is left to its owner.
				r.hasLostFrames[location] = true
			}
		}
	}
	if len(restored) == 0 {
		return frames, nil
	}
	frames = append(restored, frames...)
	slices.SortStableFunc(frames, compareNumbers)
	frames = slices.CompactFunc(frames, func(a, b scannedFrame) bool { return a.number == b.number })
	// The next recovery must reach the same result.
	file, err := r.config.Disk.Open(r.getMirrorPath(location.name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return frames, errors.Join(file.Sync(), r.config.Disk.SyncDirectory(r.getMirrorPath("")))
}
