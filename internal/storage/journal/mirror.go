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
// Journal.Sync waits for the mirror too, since damage to an unmirrored last frame looks like a torn write.

// mirrorOffsetBytes precede each mirrored frame, and hold its offset in the segment.
const mirrorOffsetBytes = 4

// mirrorQueue holds the encoded frames that are not mirrored yet, in order.
type mirrorQueue struct {
	data   []byte
	frames []queuedFrame
}

type queuedFrame struct {
	segmentName string
	number      uint64
	length      int
}

func (q *mirrorQueue) add(target *segment, number uint64, encoded []byte) {
	metadata := encoded[:getMetadataEnd(encoded)]
	q.data = append(binary.LittleEndian.AppendUint32(q.data, uint32(target.writeOffset)), metadata...)
	q.frames = append(q.frames, queuedFrame{target.name, number, mirrorOffsetBytes + len(metadata)})
}

// take removes the leading frames of one segment, up to lastNumber, and appends them to buffer.
func (q *mirrorQueue) take(buffer []byte, lastNumber uint64) (segmentName string, data []byte) {
	count, length := 0, 0
	for ; count < len(q.frames) && q.frames[count].number <= lastNumber && q.frames[count].segmentName == q.frames[0].segmentName; count++ {
		segmentName = q.frames[count].segmentName
		length += q.frames[count].length
	}
	data = append(buffer, q.data[:length]...)
	q.frames, q.data = slices.Delete(q.frames, 0, count), slices.Delete(q.data, 0, length)
	return segmentName, data
}

// mirrorWriter appends to the mirror of one segment at a time.
type mirrorWriter struct {
	// lock guards the other fields, also during a sync. It is acquired before Journal.mu.
	lock        *platform.Semaphore
	segmentName string
	// file is nil after an error, until the next segment.
	file   platform.File
	offset int64
	buffer []byte
}

func (w *mirrorWriter) closeFile() {
	if w.file != nil {
		_ = w.file.Close() // The file is redundant.
	}
	w.file, w.offset = nil, 0
}

func (j *Journal) getMirrorPath(name string) string {
	return path.Join(j.config.Directory+"-mirror", name)
}

// syncMirrors durably mirrors the frames up to syncedNumber. An error costs only redundancy.
func (j *Journal) syncMirrors() {
	w := &j.mirror
	_ = w.lock.Acquire(context.Background())
	defer w.lock.Release()
	j.mu.Lock()
	lastNumber := j.syncedNumber
	j.mu.Unlock()
	for {
		j.mu.Lock()
		segmentName, data := j.unmirrored.take(w.buffer[:0], lastNumber)
		j.mu.Unlock()
		if w.buffer = data; len(data) == 0 {
			return
		}
		if err := j.appendToMirror(segmentName, data); err != nil {
			j.config.Logger.Warn("cannot mirror journal segment", "segment", segmentName, "error", err)
			w.closeFile()
		}
	}
}

func (j *Journal) appendToMirror(segmentName string, data []byte) error {
	w := &j.mirror
	if segmentName != w.segmentName {
		w.closeFile()
		w.segmentName = segmentName
		file, err := j.config.Disk.Create(j.getMirrorPath(segmentName))
		if err != nil {
			return err
		}
		w.file = file
		if err := j.config.Disk.SyncDirectory(j.getMirrorPath("")); err != nil {
			return err
		}
	}
	if w.file == nil {
		return nil
	}
	if _, err := w.file.WriteAt(data, w.offset); err != nil {
		return err
	}
	w.offset += int64(len(data))
	return w.file.Sync()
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

// restoreFrames adds to frames, the intact ones of location, those that only its mirror has.
func (r *recovery) restoreFrames(location *segment, segmentBytes int64, frames []scannedFrame) ([]scannedFrame, error) {
	file, err := r.config.Disk.Open(r.getMirrorPath(location.name))
	if errors.Is(err, fs.ErrNotExist) {
		return frames, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := readAll(file)
	if err != nil {
		return nil, err
	}
	compareNumbers := func(a, b scannedFrame) int { return cmp.Compare(a.number, b.number) }
	var restored []scannedFrame
	visitSalts(data, location.salt, mirrorOffsetBytes, func(offset int64) (nextOffset int64) {
		segmentOffset := int64(binary.LittleEndian.Uint32(data[offset-mirrorOffsetBytes:]))
		mirrored := scannedFrame{frame: decodeFrame(data[offset:], segmentOffset, location.salt), segment: location, gapOffset: segmentOffset}
		if mirrored.frame == nil {
			return offset + 1
		}
		if index, isIntact := slices.BinarySearchFunc(frames, mirrored, compareNumbers); !isIntact || frames[index].hasDamagedPayload {
			mirrored.durableNumber = mirrored.number
			restored = append(restored, mirrored)
			if !isIntact || mirrored.endOffset > segmentBytes { // A payload with wrong bytes is left to its owner.
				r.hasLostFrames[location] = true
			}
		}
		return offset + getMetadataEnd(data[offset:])
	})
	if len(restored) == 0 {
		return frames, nil
	}
	frames = append(restored, frames...)
	slices.SortStableFunc(frames, compareNumbers)
	frames = slices.CompactFunc(frames, func(a, b scannedFrame) bool { return a.number == b.number })
	// The next recovery must reach the same result.
	return frames, errors.Join(file.Sync(), r.config.Disk.SyncDirectory(r.getMirrorPath("")))
}
