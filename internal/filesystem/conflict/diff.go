package conflict

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"sitefs/internal/filesystem/byterange"
)

// This file is a patience diff over content-defined chunks. Diff libraries hold both inputs in memory,
// and these can have gigabytes. Bytes outside the hunks are equal. A hunk is not minimal: it joins
// changes that are less than about two chunks apart.

const (
	// A content has about maxChunkCount chunks, or fewer of minChunkBytes on average.
	maxChunkCount = 1 << 14
	minChunkBytes = 32
	// windowBytes is the number of bytes that decide on a chunk boundary.
	windowBytes     = 8
	readBufferBytes = 256 << 10
)

// hunk replaces a range of the source with a range of the target. At most one of them is empty.
type hunk struct{ source, target byterange.Range }

func (h hunk) getSize() int64 { return max(h.source.GetSize(), h.target.GetSize()) }

// listOverlappingHunks returns the hunks that replace bytes of sourceRange or insert between two of them.
func listOverlappingHunks(hunks []hunk, sourceRange byterange.Range) []hunk {
	hunks = hunks[sort.Search(len(hunks), func(index int) bool { return hunks[index].source.End > sourceRange.Start }):]
	return hunks[:sort.Search(len(hunks), func(index int) bool { return hunks[index].source.Start >= sourceRange.End })]
}

type chunk struct {
	byterange.Range
	hash uint64
}

type chunkedContent struct {
	reader *io.SectionReader
	chunks []chunk
	// indexes maps a hash to its element of chunks, or to -1 if several have it.
	indexes map[uint64]int
}

// selectChunkBytes grows with the square root of sizeBytes at first, so that the cost per chunk stays
// below that of reading a small file.
func selectChunkBytes(sizeBytes int64) int {
	return max(minChunkBytes, int(math.Sqrt(float64(sizeBytes)))/2, int(sizeBytes/maxChunkCount))
}

// findBoundary returns the size of the first chunk of data.
func findBoundary(data []byte, chunkBytes int) int {
	const multiplier = 0x9e3779b97f4a7c15
	limit := math.MaxUint64 / uint64(chunkBytes/2)
	for index := chunkBytes / 2; index+windowBytes <= len(data); index++ {
		if (binary.LittleEndian.Uint64(data[index:])+1)*multiplier < limit {
			return index
		}
	}
	return len(data)
}

func splitContent(reader *io.SectionReader, chunkBytes int) (chunkedContent, error) {
	maxBytes := 4 * chunkBytes
	scanner := bufio.NewScanner(io.NewSectionReader(reader, 0, reader.Size()))
	scanner.Buffer(make([]byte, maxBytes+int(min(reader.Size(), readBufferBytes))), 0)
	scanner.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
		if len(data) == 0 || len(data) < maxBytes && !isAtEnd {
			return 0, nil, nil
		}
		size := findBoundary(data[:min(len(data), maxBytes)], chunkBytes)
		return size, data[:size], nil
	})
	expectedCount := reader.Size() / int64(chunkBytes)
	content := chunkedContent{reader: reader, chunks: make([]chunk, 0, expectedCount), indexes: make(map[uint64]int, expectedCount)}
	for offset := int64(0); scanner.Scan(); offset += int64(len(scanner.Bytes())) {
		hash, index := xxhash.Sum64(scanner.Bytes()), len(content.chunks)
		if _, isRepeated := content.indexes[hash]; isRepeated {
			index = -1
		}
		content.indexes[hash] = index
		content.chunks = append(content.chunks, chunk{byterange.Range{Start: offset, End: offset + int64(len(scanner.Bytes()))}, hash})
	}
	return content, scanner.Err()
}

// anchor is a chunk that occurs once in the source and once in the target.
type anchor struct {
	source, target byterange.Range
	// previous is the index of the anchor before this one in the longest ordered sequence, or -1.
	previous int
}

// listAnchors returns the longest sequence of anchors that are in order in both contents.
func listAnchors(source, target chunkedContent) (ordered []anchor) {
	var anchors []anchor
	// lastIndexes[n] is the last anchor of the best sequence of n anchors.
	lastIndexes := []int{-1}
	for _, targetChunk := range target.chunks {
		sourceIndex, exists := source.indexes[targetChunk.hash]
		if !exists || sourceIndex < 0 || target.indexes[targetChunk.hash] < 0 {
			continue
		}
		sourceRange := source.chunks[sourceIndex].Range
		length := sort.Search(len(lastIndexes)-1, func(index int) bool { return anchors[lastIndexes[index+1]].source.Start > sourceRange.Start })
		if length+1 == len(lastIndexes) {
			lastIndexes = append(lastIndexes, 0)
		}
		lastIndexes[length+1] = len(anchors)
		anchors = append(anchors, anchor{sourceRange, targetChunk.Range, lastIndexes[length]})
	}
	for index := lastIndexes[len(lastIndexes)-1]; index >= 0; index = anchors[index].previous {
		ordered = append(ordered, anchors[index])
	}
	slices.Reverse(ordered)
	return ordered
}

// listHunks returns the differences between source and target, in order.
func listHunks(source, target chunkedContent) ([]hunk, error) {
	hunks, _, err := listHunksWithGaps(source, target)
	return hunks, err
}

// listHunksWithGaps also returns, for each hunk, the range of target between the anchors around it.
func listHunksWithGaps(source, target chunkedContent) (hunks []hunk, targetGaps []byterange.Range, err error) {
	end := anchor{source: byterange.Range{Start: source.reader.Size()}, target: byterange.Range{Start: target.reader.Size()}}
	m := newMatcher(source.reader, target.reader)
	var previous anchor
	for _, next := range append(listAnchors(source, target), end) {
		gap, err := m.trimEqualBytes(hunk{byterange.Range{Start: previous.source.End, End: next.source.Start}, byterange.Range{Start: previous.target.End, End: next.target.Start}})
		if err != nil {
			return nil, nil, err
		}
		if gap.getSize() > 0 {
			hunks, targetGaps = append(hunks, gap), append(targetGaps, byterange.Range{Start: previous.target.End, End: next.target.Start})
		}
		previous = next
	}
	return hunks, targetGaps, nil
}

// matcher compares ranges of two contents byte by byte.
type matcher struct {
	source, target *io.SectionReader
	buffer         []byte
}

func newMatcher(source, target *io.SectionReader) *matcher {
	return &matcher{source: source, target: target}
}

// trimEqualBytes removes the common prefix and suffix of the two ranges of gap.
func (m *matcher) trimEqualBytes(gap hunk) (hunk, error) {
	length := min(gap.source.GetSize(), gap.target.GetSize())
	prefixBytes, prefixErr := m.countEqualBytes(gap.source.Start, gap.target.Start, length, false)
	length -= prefixBytes
	suffixBytes, suffixErr := m.countEqualBytes(gap.source.End-length, gap.target.End-length, length, true)
	trim := func(r byterange.Range) byterange.Range {
		return byterange.Range{Start: r.Start + prefixBytes, End: r.End - suffixBytes}
	}
	return hunk{trim(gap.source), trim(gap.target)}, errors.Join(prefixErr, suffixErr)
}

// countEqualBytes returns the length of the common prefix or, with isFromEnd, suffix of the two ranges
// of length bytes.
func (m *matcher) countEqualBytes(sourceOffset, targetOffset, length int64, isFromEnd bool) (count int64, err error) {
	// Most ranges differ within one chunk, so the reads start small.
	for blockBytes := int64(4 << 10); count < length; blockBytes = min(2*blockBytes, readBufferBytes) {
		size, start := min(blockBytes, length-count), count
		if isFromEnd {
			start = length - count - size
		}
		m.buffer = slices.Grow(m.buffer[:0], int(2*size))
		sourceBlock, targetBlock := m.buffer[:size], m.buffer[size:2*size]
		if err := errors.Join(readFullAt(m.source, sourceBlock, sourceOffset+start), readFullAt(m.target, targetBlock, targetOffset+start)); err != nil {
			return 0, err
		}
		if bytes.Equal(sourceBlock, targetBlock) {
			count += size
			continue
		}
		if isFromEnd {
			slices.Reverse(sourceBlock)
			slices.Reverse(targetBlock)
		}
		for index := 0; sourceBlock[index] == targetBlock[index]; index++ {
			count++
		}
		break
	}
	return count, nil
}

func readFullAt(reader io.ReaderAt, buffer []byte, offset int64) error {
	_, err := io.ReadFull(io.NewSectionReader(reader, offset, int64(len(buffer))), buffer)
	return err
}
