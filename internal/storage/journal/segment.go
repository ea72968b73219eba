package journal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync/atomic"
	"syscall"

	"sitefs/internal/platform"
)

const (
	// segmentNameFormat holds the first frame number, the salt and the format version. The salt starts
	// every frame, so frames of the file's previous use, or inside a payload, are never accepted.
	segmentNameFormat = "%016x-%016x.v1"
	reserveName       = "reserve"
	// summaryPointerBytes at the start of a segment hold the offset of its frameSummary.
	summaryPointerBytes = 8
	// maxSpareSegments are kept for reuse, since fdatasync of an overwrite needs no file system commit.
	maxSpareSegments = 8
	// recentSegmentCount segments are exempt from relocation, because their records are about to retire.
	recentSegmentCount = 4
)

type segment struct {
	name              string
	file              platform.File
	firstNumber, salt uint64
	readerCount       atomic.Int32

	writeOffset, liveBytes int64
	// syncedOffset is the end of the last tailRange that has been synced.
	syncedOffset int64
	// A write below allocatedBytes has its disk space, so it can be buffered.
	allocatedBytes int64
	// recordIDs includes every live record of the segment.
	recordIDs []ID
	isDirty   bool
	// isEnded means that the segment takes no more groups.
	isEnded           bool
	hasRequestedSpare bool
	// isSpare means that the segment is collected, and its file is kept for another.
	isSpare bool
	// The segment is needed until frame releaseNumber is proven durable, and while a retirement or
	// relocation of one of its records is unwritten.
	releaseNumber       uint64
	hasUnwrittenRemoval bool
}

func (j *Journal) getPath(name string) string { return path.Join(j.config.Directory, name) }

// prepareSegment makes the active segment one with space for a group of groupBytes.
func (j *Journal) prepareSegment(groupBytes int64) error {
	if j.failure != nil {
		return j.failure
	}
	if j.active != nil && !j.active.isEnded && j.active.writeOffset+groupBytes <= j.config.SegmentBytes {
		j.startPreparation()
		return nil
	}
	if j.active != nil && !j.active.isEnded {
		j.writeSummary()
	}
	if err := j.startSegment(false); err != nil {
		return err
	}
	j.relocateSparseSegments()
	return nil
}

// writeSummary lets Open read the active segment's live records without scanning it. If that fails,
// Open scans.
func (j *Journal) writeSummary() {
	offset := j.active.writeOffset
	j.active.isEnded = true
	// The summary omits retired records, so their retirements must be durable whenever it is.
	summary := frame{kind: frameSummary, nextID: j.nextID, retiredIDs: j.unwrittenRetirements, entries: j.listEntries(j.active)}
	if j.writeFrame(j.active, &summary, nil) == nil {
		_, _ = j.active.file.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(offset)), 0)
	}
}

func (j *Journal) listEntries(location *segment) []entry {
	var entries []entry
	for _, id := range location.recordIDs {
		if live := j.records.get(id); live != nil && live.segment == location {
			entries = append(entries, live.entry)
		}
	}
	return entries
}

// startSegment makes a new segment active. If isSelfContained, every live record is durable already,
// so recovery may start at this segment as soon as it can read it.
func (j *Journal) startSegment(isSelfContained bool) error {
	next, err := j.createSegment()
	if err != nil {
		return classifyWriteError(err)
	}
	if j.active == nil { // Nothing waits for Open.
		j.allocateSegment(next)
	}
	start := frame{kind: frameStart, nextID: j.nextID, liveRanges: j.records.listRanges()}
	if isSelfContained {
		start.durableNumber = next.firstNumber
	}
	allocation := [][]byte{binary.LittleEndian.AppendUint64(nil, uint64(next.allocatedBytes))}
	if err := j.writeFrame(next, &start, allocation); err != nil {
		j.spareSegments = append(j.spareSegments, next)
		return err
	}
	if j.active != nil {
		j.active.releaseNumber = j.writtenNumber
	}
	j.segments, j.active = append(j.segments, next), next
	j.unrepeated.entries, j.unrepeated.retiredIDs = nil, nil
	// The second copy is in another disk block. Without it the segment is still valid.
	next.writeOffset += min(4096, j.config.SegmentBytes/16)
	_ = j.writeFrame(next, &start, allocation)
	return nil
}

func (j *Journal) createSegment() (*segment, error) {
	next := &segment{firstNumber: j.writtenNumber + 1, salt: platform.NewID(j.config.Runtime), writeOffset: summaryPointerBytes}
	next.name = fmt.Sprintf(segmentNameFormat, next.firstNumber, next.salt)
	j.isDirectoryDirty = true
	spare := j.takeSpareSegment()
	if spare == nil {
		var err error
		next.file, err = j.config.Disk.Create(j.getPath(next.name))
		return next, err
	}
	if err := j.config.Disk.Rename(j.getPath(spare.name), j.getPath(next.name)); err != nil {
		j.spareSegments = append(j.spareSegments, spare)
		return nil, err
	}
	next.file, next.allocatedBytes = spare.file, spare.allocatedBytes
	return next, nil
}

// allocateSegment leaves the space to other files if the disk is nearly full. Frames are then written at once.
func (j *Journal) allocateSegment(location *segment) {
	if location.allocatedBytes == 0 && j.hasFreeBytes(4*j.config.SegmentBytes) && location.file.Allocate(j.config.SegmentBytes) == nil {
		location.allocatedBytes = j.config.SegmentBytes
	}
}

func (j *Journal) hasFreeBytes(requiredBytes int64) bool {
	freeBytes, err := j.config.Disk.FreeBytes()
	return err == nil && freeBytes >= requiredBytes
}

// writeGroup writes entries and the unwritten retirements as one frame, and makes the entries live.
func (j *Journal) writeGroup(entries []entry, payloads [][]byte, nextID ID) error {
	payloadBytes := int64(0)
	for index := range entries {
		entries[index].payloadOffset = payloadBytes
		payloadBytes += entries[index].payloadBytes
	}
	group := frame{kind: frameGroup, nextID: nextID, retiredIDs: j.unwrittenRetirements, entries: entries}
	if err := j.writeFrame(j.active, &group, payloads); err != nil {
		return err
	}
	for _, item := range entries {
		item.payloadOffset, item.frameNumber = item.payloadOffset+j.active.writeOffset-payloadBytes, j.writtenNumber
		j.addRecord(item, j.active)
		j.unrepeated.entries = append(j.unrepeated.entries, item)
	}
	j.unrepeated.retiredIDs = append(j.unrepeated.retiredIDs, j.unwrittenRetirements...)
	j.nextID, j.requiredNumber, j.unwrittenRetirements = nextID, j.writtenNumber, j.unwrittenRetirements[:0]
	for _, location := range j.segmentsWithRemovals {
		location.releaseNumber, location.hasUnwrittenRemoval = j.writtenNumber, false
	}
	j.segmentsWithRemovals = j.segmentsWithRemovals[:0]
	return nil
}

// writeFrame numbers a frame, and buffers or writes it. After an error the next frame overwrites it.
func (j *Journal) writeFrame(target *segment, next *frame, payloads [][]byte) error {
	next.number, next.durableNumber = j.writtenNumber+1, max(next.durableNumber, j.durableNumber)
	start := len(j.buffer.data)
	j.buffer.data = next.encode(j.buffer.data, target.salt, payloads)
	encoded := j.buffer.data[start:]
	if target.writeOffset+int64(len(encoded)) <= target.allocatedBytes {
		j.buffer.addRange(target, int64(len(encoded)))
	} else {
		j.buffer.data = j.buffer.data[:start]
		_, err := target.file.WriteAt(encoded, target.writeOffset)
		if errors.Is(err, syscall.ENOSPC) && j.releaseReserve() {
			_, err = target.file.WriteAt(encoded, target.writeOffset)
		}
		if err != nil {
			return classifyWriteError(err)
		}
	}
	if next.kind == frameStart || next.kind == frameGroup {
		j.unmirrored.add(target, next.number, encoded)
	}
	j.writtenNumber, j.statedNumber = next.number, j.durableNumber
	j.statistics.WrittenBytes += int64(len(encoded))
	target.writeOffset, target.isDirty = target.writeOffset+int64(len(encoded)), true
	return nil
}

func classifyWriteError(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return fmt.Errorf("write journal: %w", err)
}

// createReserve creates the reserve file if the disk has space for it. Failure only means that
// there is no reserve until the next attempt.
func (j *Journal) createReserve() (isCreated bool) {
	if !j.hasFreeBytes(2 * j.config.ReserveBytes) {
		return false
	}
	file, err := j.config.Disk.Create(j.getPath(reserveName))
	return err == nil && errors.Join(file.Allocate(j.config.ReserveBytes), file.Close()) == nil
}

func (j *Journal) releaseReserve() bool {
	if !j.hasReserve || j.config.Disk.Remove(j.getPath(reserveName)) != nil {
		return false
	}
	j.config.Logger.Warn("disk is full, released the journal's reserve", "reserve_bytes", j.config.ReserveBytes)
	j.hasReserve = false
	return true
}

// relocateSparseSegments copies the live records of old, mostly dead segments to the active one, so
// that a few long-lived records do not keep many segments.
func (j *Journal) relocateSparseSegments() {
	budgetBytes := j.config.SegmentBytes / 2
	for _, location := range j.segments[:max(0, len(j.segments)-recentSegmentCount)] {
		if location.liveBytes == 0 || location.liveBytes > min(budgetBytes, j.config.SegmentBytes/4) {
			continue
		}
		entries := j.listEntries(location)
		if slices.ContainsFunc(entries, func(item entry) bool { return item.frameNumber > j.flushedNumber }) {
			return
		}
		budgetBytes -= location.liveBytes
		if err := j.relocateRecords(location, entries); err != nil {
			j.config.Logger.Warn("cannot relocate journal records", "segment", location.name, "error", err)
		}
	}
}

func (j *Journal) relocateRecords(source *segment, entries []entry) error {
	payloads := make([][]byte, len(entries))
	for index := range entries {
		item := &entries[index]
		if item.payloadBytes == 0 {
			continue
		}
		payloads[index] = make([]byte, item.payloadBytes)
		if _, err := source.file.ReadAt(payloads[index], item.payloadOffset); err != nil {
			return err
		}
		// A damaged payload must not make its new frame look torn. Its owner has checksums of its own.
		item.payloadChecksum = computeChecksum(0, payloads[index])
		j.statistics.RelocatedBytes += item.payloadBytes
	}
	return j.writeGroup(entries, payloads, j.nextID)
}

// collectSegments removes and returns the unneeded segments. Some become spares.
func (j *Journal) collectSegments() (collected []*segment) {
	j.segments = slices.DeleteFunc(j.segments, func(location *segment) bool {
		if location == j.active || location.liveBytes > 0 || location.hasUnwrittenRemoval ||
			location.releaseNumber > j.provenNumber || location.readerCount.Load() > 0 {
			return false
		}
		location.recordIDs = nil
		if location.isSpare = len(j.spareSegments) < maxSpareSegments; location.isSpare {
			j.spareSegments = append(j.spareSegments, location)
		}
		collected = append(collected, location)
		return true
	})
	return collected
}

// deleteSegments deletes the mirrors of collected segments, and the files of those that are not spares.
func (j *Journal) deleteSegments(collected []*segment) {
	for _, location := range collected {
		if j.removeMirror(location.name); location.isSpare {
			continue
		}
		if err := errors.Join(j.config.Disk.Remove(j.getPath(location.name)), location.file.Close()); err != nil {
			j.config.Logger.Warn("cannot delete journal segment", "segment", location.name, "error", err)
		}
	}
}
