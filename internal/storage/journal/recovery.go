package journal

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"syscall"

	"sitefs/internal/platform"
)

// scannedFrame is a frame whose header and metadata are intact.
type scannedFrame struct {
	*frame
	segment *segment
	// gapOffset is where the previous intact frame of the segment ends.
	gapOffset         int64
	hasDamagedPayload bool
}

// recovery is the state of one Open.
type recovery struct {
	*Journal
	// frames are those of the newest segments, in order. firstScanned indexes the oldest of these.
	frames       []scannedFrame
	firstScanned int
	tornFrames   []scannedFrame
	// start is the newest durable list of live IDs, or nil.
	start *frame
	// gap locates the first durable frame that is unreadable.
	gap Damage
	// found holds the newest copy of each record, live or not.
	found    map[ID]liveRecord
	foundIDs map[*segment][]ID
	// hasLostFrames marks the segments that lack frames which their mirrors have, or whose end is cut off.
	hasLostFrames map[*segment]bool
}

func (j *Journal) recoverState() error {
	if err := j.openSegments(); err != nil {
		return err
	}
	if j.isNew = len(j.segments) == 0; j.isNew {
		j.hasReserve = j.hasReserve || j.createReserve()
	}
	r := recovery{Journal: j, found: map[ID]liveRecord{}, foundIDs: map[*segment][]ID{}, hasLostFrames: map[*segment]bool{}}
	if err := r.scanNewestSegments(); err != nil {
		return err
	}
	for _, location := range j.segments[:r.firstScanned] {
		if err := r.loadOldSegment(location); err != nil {
			return err
		}
	}
	r.discardTornTail()
	if err := r.eraseTornTail(); err != nil {
		return err
	}
	rewrittenIDs := r.selectLiveRecords()
	for index, location := range j.segments {
		// A crash can leave the mirror of a segment that was deleted because it was no longer needed.
		if isNeeded := index >= r.firstScanned || location.liveBytes > 0; isNeeded && r.hasLostFrames[location] {
			j.damagedSegments = append(j.damagedSegments, j.getPath(location.name))
		}
	}
	if j.openEndMarker() > r.getLastFrameNumber() && !j.isNew && len(j.damagedSegments) == 0 {
		j.damagedSegments = []string{j.config.Directory}
	}
	return r.resumeWriting(rewrittenIDs)
}

// getLastFrameNumber returns 0 if no frame is left.
func (r *recovery) getLastFrameNumber() uint64 {
	if len(r.frames) == 0 {
		return 0
	}
	return r.frames[len(r.frames)-1].number
}

func (j *Journal) openSegments() error {
	if err := j.config.Disk.MkdirAll(j.config.Directory); err != nil {
		return err
	}
	names, err := j.config.Disk.List(j.config.Directory)
	if err != nil {
		return err
	}
	mirrorNames, err := j.listMirrors()
	if err != nil {
		return err
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append(mirrorNames, names...)))) {
		if name == reserveName {
			j.hasReserve = true
			continue
		}
		location := &segment{name: name}
		_, err := fmt.Sscanf(name, segmentNameFormat, &location.firstNumber, &location.salt)
		if err != nil || name != fmt.Sprintf(segmentNameFormat, location.firstNumber, location.salt) {
			return fmt.Errorf("file %q is not a segment of format version 1: upgrade the gateway or remove the file", name)
		}
		open := j.config.Disk.Open
		if _, exists := slices.BinarySearch(names, name); !exists { // A missing segment is one truncated to 0 bytes.
			open = j.config.Disk.Create
		}
		if location.file, err = open(j.getPath(name)); err != nil {
			return err
		}
		j.segments = append(j.segments, location)
		j.writtenNumber = max(j.writtenNumber, location.firstNumber)
	}
	return nil
}

// scanNewestSegments reads segments backwards until it has a durable list of live IDs.
func (r *recovery) scanNewestSegments() error {
	for r.firstScanned = len(r.segments); r.firstScanned > 0 && r.start == nil; {
		r.firstScanned--
		frames, err := r.scanSegment(r.segments[r.firstScanned])
		if err != nil {
			return err
		}
		for _, scanned := range frames {
			r.durableNumber = max(r.durableNumber, scanned.durableNumber)
			r.writtenNumber, r.nextID = max(r.writtenNumber, scanned.number), max(r.nextID, scanned.nextID)
		}
		// The first segment has no predecessor that could be torn.
		if len(frames) > 0 && frames[0].kind == frameStart && frames[0].segment.firstNumber <= max(r.durableNumber, 1) {
			r.start = frames[0].frame
		}
		r.frames = append(frames, r.frames...)
	}
	return nil
}

// scanSegment returns the frames that are intact in a segment or its mirror, skipping whatever is between them.
func (r *recovery) scanSegment(location *segment) ([]scannedFrame, error) {
	data, err := readAll(location.file)
	if err != nil {
		return nil, err
	}
	mirror, err := r.readMirror(location)
	if err != nil {
		return nil, err
	}
	segmentBytes := int64(len(data))
	if data, err = applyTailCopies(location, data, mirror.data, mirror.getLastNumber()); err != nil {
		return nil, err
	}
	var frames []scannedFrame
	previousEnd := int64(0)
	visitSalts(data, location.salt, 0, func(offset int64) (nextOffset int64) {
		decoded := decodeFrame(data[offset:], offset, location.salt)
		if decoded == nil {
			return offset + 1
		}
		hasDamagedPayload := decoded.kind == frameGroup && !decoded.hasIntactPayloads(data)
		frames = append(frames, scannedFrame{decoded, location, previousEnd, hasDamagedPayload})
		previousEnd = decoded.endOffset
		return previousEnd
	})
	if r.start == nil && isTruncated(data, frames) { // The list of live IDs shows what older segments lack.
		r.hasLostFrames[location] = true
	}
	return r.restoreFrames(location, segmentBytes, frames, mirror.entries)
}

// isTruncated reports whether a segment, whose intact frames are frames, ends where it may have had more. A crash
// never makes a file shorter than it was at a sync, so this needs no mirror.
func isTruncated(data []byte, frames []scannedFrame) bool {
	if len(frames) == 0 {
		return false
	}
	first, last, size := frames[0], frames[len(frames)-1], int64(len(data))
	isSynced := last.durableNumber > last.segment.firstNumber
	hasAllocation := first.kind == frameStart && first.endOffset == first.payloadOffset+8 && first.endOffset <= size
	if !isSynced || !hasAllocation || last.kind == frameSummary || uint64(size) >= binary.LittleEndian.Uint64(data[first.payloadOffset:]) {
		return false
	}
	return last.endOffset+8 > size || binary.LittleEndian.Uint64(data[last.endOffset:]) == last.segment.salt
}

func readAll(file platform.File) ([]byte, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = file.ReadAt(data, 0)
	return data, err
}

// visitSalts calls visit with each offset of salt in data, from offset on. visit returns where to continue.
func visitSalts(data []byte, salt uint64, offset int64, visit func(offset int64) (nextOffset int64)) {
	for pattern := binary.LittleEndian.AppendUint64(nil, salt); offset < int64(len(data)); {
		distance := bytes.Index(data[offset:], pattern)
		if distance < 0 {
			return
		}
		offset = visit(offset + int64(distance))
	}
}

// loadOldSegment collects the records of a segment that precedes the list of live IDs.
func (r *recovery) loadOldSegment(location *segment) error {
	summary, err := readSummary(location)
	if err != nil {
		return err
	}
	frames := []scannedFrame{{frame: summary, segment: location}}
	if summary == nil {
		if frames, err = r.scanSegment(location); err != nil {
			return err
		}
	}
	for _, scanned := range frames {
		r.collectRecords(scanned)
	}
	return nil
}

func (r *recovery) collectRecords(scanned scannedFrame) {
	for _, item := range scanned.entries {
		if previous, exists := r.found[item.id]; !item.isDamaged || !exists || previous.isDamaged {
			r.found[item.id] = liveRecord{item, scanned.segment}
		}
		r.foundIDs[scanned.segment] = append(r.foundIDs[scanned.segment], item.id)
	}
}

// readSummary returns nil if the segment has no intact summary.
func readSummary(location *segment) (*frame, error) {
	size, err := location.file.Size()
	if err != nil {
		return nil, err
	}
	readRange := func(offset, length int64) []byte {
		if err != nil || offset < 0 || offset > size-length {
			return nil
		}
		data := make([]byte, length)
		_, err = location.file.ReadAt(data, offset)
		return data
	}
	pointer := readRange(0, summaryPointerBytes)
	if pointer == nil {
		return nil, err
	}
	offset := int64(binary.LittleEndian.Uint64(pointer))
	header := readRange(offset, frameHeaderBytes)
	if header == nil || binary.LittleEndian.Uint64(header) != location.salt {
		return nil, err
	}
	if summary := decodeFrame(readRange(offset, getMetadataEnd(header)), offset, location.salt); summary != nil && summary.kind == frameSummary {
		return summary, err
	}
	return nil, err
}

// discardTornTail drops the first incomplete frame that was never reported durable, and all frames
// after it. An incomplete frame that was durable is damage, and the frames after it are kept.
func (r *recovery) discardTornTail() {
	previousNumber := uint64(0)
	for index, scanned := range r.frames {
		lastMissing := scanned.number - 1
		hasGap := lastMissing > previousNumber
		if hasGap && lastMissing > r.durableNumber || scanned.hasDamagedPayload && scanned.number > r.durableNumber {
			r.frames, r.tornFrames = r.frames[:index], r.frames[index:]
			return
		}
		if hasGap && index > 0 && r.gap.Segment == "" {
			r.gap = Damage{Segment: scanned.segment.name, Offset: scanned.gapOffset}
			r.config.Logger.Warn("journal segment has an unreadable range", "segment", r.gap.Segment, "offset", r.gap.Offset)
		}
		previousNumber = scanned.number
	}
}

// eraseTornTail keeps a later Open from finding records in the discarded frames. It overwrites them, since that
// Open would report a truncation.
func (r *recovery) eraseTornTail() error {
	for _, torn := range slices.Backward(r.tornFrames) {
		_, err := torn.segment.file.WriteAt(make([]byte, torn.payloadOffset-torn.gapOffset), torn.gapOffset)
		if errors.Is(err, syscall.ENOSPC) {
			err = torn.segment.file.Truncate(torn.gapOffset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// selectLiveRecords fills the journal's records and returns those that must be written again: the
// damaged ones, and those not known to be durable, which after a failed fdatasync may exist only in
// the page cache.
func (r *recovery) selectLiveRecords() (rewrittenIDs []ID) {
	isRetired, isUnproven, endID := map[ID]bool{}, map[ID]bool{}, ID(0)
	for _, scanned := range r.frames {
		r.collectRecords(scanned)
		endID = scanned.nextID
		for _, id := range scanned.retiredIDs {
			isRetired[id] = true
		}
		if scanned.kind == frameGroup && scanned.number > r.durableNumber {
			for _, item := range scanned.entries {
				isUnproven[item.id] = true
			}
		}
	}
	for _, id := range r.listCandidateIDs(endID) {
		if isRetired[id] {
			continue
		}
		live, exists := r.found[id]
		if !exists {
			live = liveRecord{entry{id: id, isDamaged: true}, r.segments[len(r.segments)-1]}
		}
		r.addRecord(live.entry, live.segment)
		if live.isDamaged {
			r.damages = append(r.damages, Damage{id, live.kind, live.label, r.gap.Segment, r.gap.Offset})
		}
		if !exists || isUnproven[id] {
			rewrittenIDs = append(rewrittenIDs, id)
		}
	}
	return rewrittenIDs
}

// listCandidateIDs returns, in order, the IDs that are live unless a scanned frame retires them.
func (r *recovery) listCandidateIDs(endID ID) []ID {
	if r.start == nil {
		if r.durableNumber > 0 {
			r.damages = append(r.damages, r.gap)
		}
		return slices.Sorted(maps.Keys(r.found))
	}
	var ids []ID
	for _, live := range append(r.start.liveRanges, idRange{r.start.nextID, endID}) {
		for id := live.first; id < live.end; id++ {
			ids = append(ids, id)
		}
	}
	return ids
}

// rewriteUnprovenFrames writes the frames that are not known to be durable again, in place. After a failed fdatasync
// their pages count as clean, and the next segment's start makes their retirements final.
func (r *recovery) rewriteUnprovenFrames() error {
	for _, scanned := range r.frames {
		if scanned.kind != frameGroup || scanned.number <= r.durableNumber {
			continue
		}
		data := make([]byte, scanned.endOffset-scanned.gapOffset)
		_, err := scanned.segment.file.ReadAt(data, scanned.gapOffset)
		if err == nil {
			_, err = scanned.segment.file.WriteAt(data, scanned.gapOffset)
		}
		if err != nil && !errors.Is(classifyWriteError(err), ErrFull) && !errors.Is(err, io.EOF) {
			return err
		}
	}
	return nil
}

// resumeWriting makes the recovered state durable and starts a new segment.
func (r *recovery) resumeWriting(rewrittenIDs []ID) error {
	if err := r.rewriteUnprovenFrames(); err != nil {
		return err
	}
	if err := r.syncFiles(r.segments[r.firstScanned:], true); err != nil {
		return err
	}
	for index, location := range r.segments {
		if index >= r.firstScanned || slices.ContainsFunc(r.foundIDs[location], func(id ID) bool { return r.records.get(id) != nil }) {
			location.releaseNumber = r.writtenNumber + 1
		}
	}
	r.deleteSegments(r.collectSegments())
	if err := r.startSegment(true); err != nil {
		return err
	}
	r.requiredNumber = r.writtenNumber
	for _, id := range rewrittenIDs {
		live := r.records.get(id)
		if err := r.relocateRecords(live.segment, []entry{live.entry}); err != nil && !errors.Is(err, ErrFull) && !errors.Is(err, io.EOF) {
			return err
		}
	}
	return r.Sync(context.Background())
}
