package conflict

import (
	"bytes"
	"errors"
	"io"

	"sitefs/internal/filesystem/byterange"
)

const (
	// contextBytes is how much content on each side of a change must be intact to identify its position.
	contextBytes = 8
	// distinctiveBytes is the size from which a change needs no context.
	distinctiveBytes = 32
	// decisiveBytes is more than the fields that an application fills in by itself, such as the user's name.
	decisiveBytes = 256
	// minRowBytes is the size from which a range may be a row that an editor has inserted, removed or moved.
	minRowBytes = 6
)

// Origin is what the content of a save shows about the version that it was edited from.
type Origin int

const (
	// OriginUnknown means that the content shows nothing, or was not compared.
	OriginUnknown Origin = iota
	// OriginOlder means that the save has more of what only the older version has than of what only the
	// newer one has.
	OriginOlder
	// OriginNewer means that the save holds every difference between the two versions.
	OriginNewer
	// OriginLikelyNewer means that it holds every difference that was recognized, which may not be all. It proves nothing.
	OriginLikelyNewer
	// OriginUnpackedNewer is OriginNewer for the unpacked contents. It reduces a copy only to a notice.
	OriginUnpackedNewer
)

// HoldsChanges reports whether the save holds every difference between the two versions, packed or unpacked.
func (o Origin) HoldsChanges() bool { return o == OriginNewer || o == OriginUnpackedNewer }

// AreEqual reports whether a and b have the same bytes.
func AreEqual(a, b *io.SectionReader) (bool, error) {
	if a.Size() != b.Size() {
		return false, nil
	}
	count, err := newMatcher(a, b).countEqualBytes(0, 0, a.Size(), false)
	return count == a.Size(), err
}

// CompareContents finds the origin of saved. It reads the whole of each content, in bounded memory.
func CompareContents(saved, older, newer *io.SectionReader) (Origin, error) {
	return compareContents(saved, older, newer, false)
}

// ComparePatchedContents is CompareContents for a newer version that includes partial writes by the author of saved. What saved
// has of that version may then be the author's own, so it does not outweigh what saved has only of older.
func ComparePatchedContents(saved, older, newer *io.SectionReader) (Origin, error) {
	return compareContents(saved, older, newer, true)
}

func compareContents(saved, older, newer *io.SectionReader, isNewerPatched bool) (Origin, error) {
	chunkBytes := selectChunkBytes(max(saved.Size(), older.Size(), newer.Size()))
	savedChunks, savedErr := splitContent(saved, chunkBytes)
	olderChunks, olderErr := splitContent(older, chunkBytes)
	newerChunks, newerErr := splitContent(newer, chunkBytes)
	if err := errors.Join(savedErr, olderErr, newerErr); err != nil {
		return OriginUnknown, err
	}
	changes, changeGaps, changesErr := listHunksWithGaps(olderChunks, newerChunks)
	editsOfOlder, olderErr := listHunks(olderChunks, savedChunks)
	editsOfNewer, newerErr := listHunks(newerChunks, savedChunks)
	if err := errors.Join(changesErr, olderErr, newerErr); err != nil {
		return OriginUnknown, err
	}
	if len(editsOfNewer) == 0 {
		return OriginNewer, nil
	}

	holdsEveryChange := !mayUndoShiftedChange(older, newer, changes, changeGaps, editsOfNewer)
	var changedBytes, olderBytes, newerBytes int64
	for _, change := range changes {
		hasOlder, keptOfOlder := measureKeptSource(change, older.Size(), editsOfOlder)
		hasNewer, keptOfNewer := measureKeptSource(hunk{source: change.target, target: change.source}, newer.Size(), editsOfNewer)
		// In repetitive content both can seem intact, at different repetitions.
		holdsEveryChange = holdsEveryChange && hasNewer && !hasOlder && keptOfOlder == 0
		if holdsEveryChange {
			span, err := findEquivalentSpan(change, older, newer)
			if err != nil {
				return OriginUnknown, err
			}
			holdsEveryChange = len(listOverlappingHunks(editsOfNewer, span)) == 0
		}
		changedBytes += change.getSize()
		olderBytes += keptOfOlder
		newerBytes += keptOfNewer
	}
	if holdsEveryChange {
		isRestored, err := restoresRemovedBytes(saved, older, changes, editsOfNewer)
		if err != nil {
			return OriginUnknown, err
		}
		holdsEveryChange = !isRestored
	}
	switch excessBytes := olderBytes - newerBytes; {
	case holdsEveryChange:
		return OriginNewer, nil
	case excessBytes >= decisiveBytes || 2*excessBytes > changedBytes || isNewerPatched && olderBytes >= decisiveBytes:
		return OriginOlder, nil
	}
	return OriginUnknown, nil
}

// mayUndoShiftedChange reports whether one of edits could undo one of changes, which lie in gaps of the newer version. A hunk
// can lie anywhere between the anchors around it, unless it keeps the size of content that is not repetitive.
func mayUndoShiftedChange(older, newer *io.SectionReader, changes []hunk, gaps []byterange.Range, edits []hunk) bool {
	isRepetitive := newRepetitionCheck(older, newer)
	for index, change := range changes {
		gap := hunk{target: gaps[index]}
		gap.source = byterange.Range{Start: change.source.Start - (change.target.Start - gap.target.Start), End: change.source.End + gap.target.End - change.target.End}
		if mayUndoChange(change, edits, gap.target) && (change.source.GetSize() != change.target.GetSize() || isRepetitive(gap)) {
			return true
		}
	}
	return false
}

// newRepetitionCheck returns a function that reports whether either side of a gap between source and target has a sequence of
// minRowBytes twice, within it or near it. After a failed read, or beyond maxCheckedBytes in all calls, it reports true.
func newRepetitionCheck(source, target *io.SectionReader) func(gap hunk) bool {
	const maxCheckedBytes = 1 << 20
	var checkedBytes int64
	hasRepetition := func(content *io.SectionReader, r byterange.Range) bool {
		r = byterange.Range{Start: max(0, r.Start-maxShiftBytes), End: min(content.Size(), r.End+maxShiftBytes)}
		if checkedBytes += r.GetSize(); checkedBytes > maxCheckedBytes {
			return true
		}
		data, sequences := make([]byte, r.GetSize()), map[[minRowBytes]byte]bool{}
		if readFullAt(content, data, r.Start) != nil {
			return true
		}
		for ; len(data) >= minRowBytes; data = data[1:] {
			if sequences[[minRowBytes]byte(data)] {
				return true
			}
			sequences[[minRowBytes]byte(data)] = true
		}
		return false
	}
	return func(gap hunk) bool { return hasRepetition(source, gap.source) || hasRepetition(target, gap.target) }
}

// restoresRemovedBytes reports whether edits put the start of a range that changes removed from older into saved,
// as a stale editor does that moves a row. A search beyond maxSearchBytes counts as a match.
func restoresRemovedBytes(saved, older *io.SectionReader, changes, edits []hunk) (bool, error) {
	const maxSearchBytes = 64 << 20
	var searchedBytes int64
	for _, change := range changes {
		removedBytes := change.source.GetSize()
		if addedBytes := change.target.GetSize(); removedBytes < minRowBytes || addedBytes > 0 && removedBytes < addedBytes+distinctiveBytes {
			continue
		}
		removed := make([]byte, min(removedBytes/2+1, distinctiveBytes))
		if err := readFullAt(older, removed, change.source.Start); err != nil {
			return false, err
		}
		for _, edit := range edits {
			if searchedBytes++; edit.target.GetSize() == 0 {
				continue
			}
			// An insertion can be aligned up to its own length away, or be split into several hunks.
			marginBytes := min(removedBytes, max(edit.target.GetSize(), distinctiveBytes))
			end := min(saved.Size(), edit.target.End+marginBytes)
			for start := max(0, edit.target.Start-marginBytes); start < end; start += readBufferBytes {
				block := make([]byte, min(end-start, readBufferBytes+distinctiveBytes))
				searchedBytes += int64(len(block))
				if err := readFullAt(saved, block, start); err != nil || searchedBytes > maxSearchBytes || bytes.Contains(block, removed) {
					return true, err
				}
			}
		}
	}
	return false, nil
}

// findEquivalentSpan returns the range of target in which change could equally lie, with the context that
// identifies it. A row that is inserted or removed among similar ones can be shifted as far as they are equal.
func findEquivalentSpan(change hunk, source, target *io.SectionReader) (byterange.Range, error) {
	span := change.target
	if change.source.GetSize() > 0 && change.target.GetSize() > 0 {
		return span, nil
	}
	m := newMatcher(source, target)
	length := min(change.source.Start, change.target.Start)
	leftBytes, leftErr := m.countEqualBytes(change.source.End-length, change.target.End-length, length, true)
	length = min(source.Size()-change.source.End, target.Size()-change.target.End)
	rightBytes, rightErr := m.countEqualBytes(change.source.Start, change.target.Start, length, false)
	if leftBytes+rightBytes > 0 {
		span = byterange.Range{Start: span.Start - leftBytes - contextBytes, End: min(span.End+rightBytes+contextBytes, target.Size())}
	}
	return span, errors.Join(leftErr, rightErr)
}

// measureKeptSource reports whether edits leave the source side of change and its context intact, and
// how many of its bytes they keep. All have the same source, of sizeBytes.
func measureKeptSource(change hunk, sizeBytes int64, edits []hunk) (isIntact bool, keptBytes int64) {
	required := byterange.Range{Start: change.source.Start - contextBytes, End: change.source.End + contextBytes}
	switch size := change.source.GetSize(); {
	case size < change.target.GetSize(): // Added bytes, even at an end, could be those that this side lacks.
	case size >= distinctiveBytes:
		required = change.source
	default:
		required = byterange.Range{Start: max(required.Start, 0), End: min(required.End, sizeBytes)}
	}
	overlapping := listOverlappingHunks(edits, required)
	if len(overlapping) == 0 {
		return true, change.getSize()
	}
	keptBytes = change.source.GetSize()
	for _, edit := range overlapping {
		keptBytes -= max(0, min(edit.source.End, change.source.End)-max(edit.source.Start, change.source.Start))
	}
	if keptBytes < contextBytes { // So few bytes match by chance.
		return false, 0
	}
	return false, keptBytes
}
