package conflict

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/unpack"
)

// The bytes of a compressed document show little, and can mislead: two saves by one user share that user's name, so they
// compress alike. So the origin that they suggest stands only if the unpacked contents do not contradict it.

const (
	// phraseBytes is the length of a phrase: any sequence of bytes at a change, by which that is recognized in a save.
	phraseBytes = 16
	// maxPhraseCount bounds the phrases of one version. Those of larger changes are sampled.
	maxPhraseCount = 1 << 16
	// maxShiftBytes bounds how far from a change an edit is taken to undo it.
	maxShiftBytes = 256
)

// CompareUnpacked revises origin, the result of CompareContents, if the contents unpack to at most maxBytes each. It never
// gives OriginOlder in place of another, and at most OriginLikelyNewer in place of that. If isOverLimit is set, a higher limit could give another result.
func CompareUnpacked(origin Origin, saved, older, newer *io.SectionReader, maxBytes int64) (_ Origin, isOverLimit bool) {
	if origin == OriginNewer {
		return origin, false
	}
	unpacked, err := unpack.Unpack([]*io.SectionReader{saved, older, newer}, maxBytes)
	if err != nil {
		return origin, errors.Is(err, unpack.ErrTooLarge)
	}
	savedBytes, olderBytes, newerBytes := unpacked.Contents[0], unpacked.Contents[1], unpacked.Contents[2]
	if bytes.Equal(olderBytes, newerBytes) {
		if unpacked.MayOmitEdits {
			return origin, false
		}
		return OriginLikelyNewer, false // The newer version has no edit to lose, but the save may come from one before both.
	}
	changes, changeGaps, changesErr := listByteHunks(olderBytes, newerBytes)
	edits, _, editsErr := listByteHunks(newerBytes, savedBytes)
	if changesErr != nil || editsErr != nil {
		return origin, false
	}
	for index, change := range changes {
		// In repetitive content, a change of length can lie anywhere between the anchors around its hunk.
		if gap := changeGaps[index]; change.source.GetSize() != change.target.GetSize() && mayUndoChange(change, edits, gap) {
			return origin, false
		}
	}
	unpackedOrigin, _ := CompareContents(openBytes(savedBytes), openBytes(olderBytes), openBytes(newerBytes))
	switch {
	case unpackedOrigin == OriginNewer && !unpacked.MayOmitEdits && origin != OriginOlder:
		return OriginUnpackedNewer, false
	case unpackedOrigin == OriginNewer || editsBesideChanges(savedBytes, olderBytes, newerBytes, changes, edits):
		return OriginLikelyNewer, false
	}
	return origin, false
}

// mayUndoChange reports whether one of edits at or near span could undo change. Inserting more, or removing more, undoes nothing.
func mayUndoChange(change hunk, edits []hunk, span byterange.Range) bool {
	return slices.ContainsFunc(listOverlappingHunks(edits, byterange.Range{Start: span.Start - maxShiftBytes - 1, End: span.End + maxShiftBytes + 1}), func(edit hunk) bool {
		isNear := max(span.Start-edit.source.End, edit.source.Start-span.End) <= max(getShiftBytes(change), getShiftBytes(edit))
		return isNear && (change.source.GetSize() > 0 || edit.source.GetSize() > 0) && (change.target.GetSize() > 0 || edit.target.GetSize() > 0)
	})
}

// getShiftBytes returns how far from h the diff of another pair of versions can place the same row. A row that is inserted,
// removed or moved can be aligned up to its own length away.
func getShiftBytes(h hunk) int64 {
	if h.source.GetSize() == h.target.GetSize() {
		return 0
	}
	return min(h.getSize(), maxShiftBytes)
}

// editsBesideChanges reports whether saved has every byte that newer has changed, and nothing that newer has removed. Unlike
// CompareContents, it accepts edits right beside those changes. It accepts none within one: two editors that rewrite a file
// alike share a large change, in which the newer version's own edit may be a single digit.
func editsBesideChanges(saved, older, newer []byte, changes, edits []hunk) bool {
	var olderRanges, newerRanges []byterange.Range
	for _, change := range changes {
		if mayUndoChange(change, edits, change.target) {
			return false
		}
		olderRanges, newerRanges = append(olderRanges, change.source), append(newerRanges, change.target)
	}
	// In repetitive content a hunk can lie at several positions, so the phrases must agree. An edit breaks those that reach it.
	addedCount, heldCount := countPhrases(newer, newerRanges, older, saved)
	removedCount, restoredCount := countPhrases(older, olderRanges, newer, saved)
	missingCount := addedCount - heldCount
	return restoredCount == 0 && missingCount < phraseBytes && heldCount+removedCount >= phraseBytes+4*missingCount
}

func openBytes(content []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
}

// listByteHunks is listHunksWithGaps for contents in memory.
func listByteHunks(source, target []byte) ([]hunk, []byterange.Range, error) {
	chunkBytes := selectChunkBytes(int64(max(len(source), len(target))))
	sourceChunks, sourceErr := splitContent(openBytes(source), chunkBytes)
	targetChunks, targetErr := splitContent(openBytes(target), chunkBytes)
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return nil, nil, err
	}
	return listHunksWithGaps(sourceChunks, targetChunks)
}

func hashPhrase(content []byte) uint64 {
	hash := (binary.LittleEndian.Uint64(content) + 1) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>32 ^ binary.LittleEndian.Uint64(content[8:])) * 0xd6e8feb86659fd93
	return hash ^ hash>>32
}

// countPhrases counts the distinct phrases at changes of content that other has nowhere, and those of them that saved has.
func countPhrases(content []byte, changes []byterange.Range, other, saved []byte) (distinctiveCount, savedCount int) {
	var changedBytes int64
	for _, change := range changes {
		changedBytes += change.GetSize() + phraseBytes
	}
	phrases := &phraseSet{hashes: map[uint64]struct{}{}}
	sampleDivisor := uint64(changedBytes/maxPhraseCount + 1)
	for _, change := range changes {
		for offset := max(0, change.Start-phraseBytes+1); offset < change.End && offset+phraseBytes <= int64(len(content)); offset++ {
			if hash := hashPhrase(content[offset:]); (hash>>32)%sampleDivisor == 0 && len(phrases.hashes) < 2*maxPhraseCount {
				phrases.add(hash)
			}
		}
	}
	phrases.removeOccurrences(other)
	distinctiveCount = len(phrases.hashes)
	phrases.removeOccurrences(saved)
	return distinctiveCount, distinctiveCount - len(phrases.hashes)
}

// phraseSet holds hashes of phrases. A bit filter spares most lookups in the map.
type phraseSet struct {
	hashes map[uint64]struct{}
	filter [1 << 14]uint64
}

func (s *phraseSet) getFilterWord(hash uint64) *uint64 {
	return &s.filter[hash>>6%uint64(len(s.filter))]
}

func (s *phraseSet) add(hash uint64) {
	s.hashes[hash] = struct{}{}
	*s.getFilterWord(hash) |= 1 << (hash % 64)
}

func (s *phraseSet) removeOccurrences(content []byte) {
	for ; len(content) >= phraseBytes && len(s.hashes) > 0; content = content[1:] {
		if hash := hashPhrase(content); *s.getFilterWord(hash)>>(hash%64)&1 != 0 {
			delete(s.hashes, hash)
		}
	}
}
