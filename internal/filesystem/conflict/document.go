package conflict

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"sitefs/internal/filesystem/unpack"
)

// The bytes of a compressed document show little, and can mislead: two saves by one user share that user's name, so they
// compress alike. So the origin that they suggest stands only if the unpacked contents do not contradict it.

const (
	// phraseBytes is the length of a phrase: any sequence of bytes at a change, by which that is recognized in a save.
	phraseBytes = 16
	// maxPhraseCount bounds the phrases of one version. Larger changes are sampled.
	maxPhraseCount = 1 << 16
)

// CompareUnpacked revises origin, the result of CompareContents, if the contents unpack to at most maxBytes each. It never
// gives OriginOlder in place of another. If isOverLimit is set, a higher limit could give another result.
func CompareUnpacked(origin Origin, saved, older, newer *io.SectionReader, maxBytes int64) (_ Origin, isOverLimit bool) {
	if origin == OriginNewer {
		return origin, false
	}
	unpacked, err := unpack.Unpack([]*io.SectionReader{saved, older, newer}, maxBytes)
	if err != nil {
		return origin, errors.Is(err, unpack.ErrTooLarge)
	}
	savedBytes, olderBytes, newerBytes := unpacked.Contents[0], unpacked.Contents[1], unpacked.Contents[2]
	if bytes.Equal(olderBytes, newerBytes) { // The newer version has no edit to lose, but the save may come from one before both.
		return OriginLikelyNewer, false
	}
	if !unpacked.MayOmitEdits {
		if unpackedOrigin, _ := CompareContents(openBytes(savedBytes), openBytes(olderBytes), openBytes(newerBytes)); unpackedOrigin == OriginNewer {
			return OriginNewer, false
		}
	}
	olderChanges, newerChanges, err := listChangedRanges(olderBytes, newerBytes)
	if err != nil {
		return origin, false
	}
	var counts phraseCounts
	counts.added, counts.held = countPhrases(newerBytes, newerChanges, olderBytes, savedBytes)
	counts.removed, counts.restored = countPhrases(olderBytes, olderChanges, newerBytes, savedBytes)
	return counts.reviseOrigin(origin), false
}

// phraseCounts has the numbers of phrases that only the newer version has and that only the older has, and how many of
// each a save has. A change of one byte adds and removes phraseBytes of them.
type phraseCounts struct{ added, held, removed, restored int }

// reviseOrigin returns origin unless the save has the newer version's changes. journal/unpacked-content.md has the measurements.
func (c phraseCounts) reviseOrigin(origin Origin) Origin {
	missingCount := c.added - c.held
	// A phrase is also gone if both authors have replaced it, and then the newer version's replacement is missing.
	supportCount := c.held + max(0, c.removed-c.restored-2*missingCount)
	switch {
	// A byte that the save lacks may be the newer version's edit. An edit next to a change breaks fewer of its phrases.
	case supportCount < phraseBytes || max(missingCount, c.restored) >= phraseBytes:
		return origin
	case 4*(missingCount+c.restored) <= supportCount:
		return OriginLikelyNewer
	}
	return OriginUnknown
}

func openBytes(content []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
}

// listChangedRanges returns the ranges of each content that differ from the other, in order.
func listChangedRanges(source, target []byte) (sourceRanges, targetRanges []byteRange, err error) {
	chunkBytes := selectChunkBytes(int64(max(len(source), len(target))))
	sourceChunks, sourceErr := splitContent(openBytes(source), chunkBytes)
	targetChunks, targetErr := splitContent(openBytes(target), chunkBytes)
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return nil, nil, err
	}
	hunks, err := listHunks(sourceChunks, targetChunks)
	for _, change := range hunks {
		sourceRanges, targetRanges = append(sourceRanges, change.source), append(targetRanges, change.target)
	}
	return sourceRanges, targetRanges, err
}

func hashPhrase(content []byte) uint64 {
	hash := (binary.LittleEndian.Uint64(content) + 1) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>32 ^ binary.LittleEndian.Uint64(content[8:])) * 0xd6e8feb86659fd93
	return hash ^ hash>>32
}

// countPhrases counts the distinct phrases at changes of content that other has nowhere, and those of them that saved has.
func countPhrases(content []byte, changes []byteRange, other, saved []byte) (distinctiveCount, savedCount int) {
	var changedBytes int64
	for _, change := range changes {
		changedBytes += change.getSize() + phraseBytes
	}
	phrases := &phraseSet{hashes: map[uint64]struct{}{}}
	sampleDivisor := uint64(changedBytes/maxPhraseCount + 1)
	for _, change := range changes {
		for offset := max(0, change.start-phraseBytes+1); offset < change.end && offset+phraseBytes <= int64(len(content)); offset++ {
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
