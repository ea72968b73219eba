package packdelta

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"sync"

	"sitefs/internal/storage/record"
)

// Zstandard with a dictionary does the same job, but takes three to seven times as long for a delta of the same size
// (journal/large-deltas.md).

const (
	// The source is indexed at every indexStride bytes, by a hash of keyBytes.
	indexStride, keyBytes = 8, 16
	// A match needs minMatchBytes, or minAlignedMatchBytes if it has the shift of the previous one.
	minMatchBytes, minAlignedMatchBytes = 32, 8
	// The search takes longer steps after each accelerationBytes without a match.
	accelerationBytes = 512
)

// match says that the target has length bytes at targetOffset that the source has at sourceOffset.
type match struct{ targetOffset, sourceOffset, length int }

var indexPool = sync.Pool{New: func() any { return new([]uint32) }}

func hashKey(data []byte, bitCount int) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	return (bits.RotateLeft64(binary.LittleEndian.Uint64(data)*multiplier, 31) ^ binary.LittleEndian.Uint64(data[8:])) * multiplier >> (64 - bitCount)
}

func countCommonPrefix(first, second []byte) (count int) {
	limit := min(len(first), len(second))
	for ; count+8 <= limit; count += 8 {
		if difference := binary.LittleEndian.Uint64(first[count:]) ^ binary.LittleEndian.Uint64(second[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && first[count] == second[count] {
		count++
	}
	return count
}

// findMatches returns matches that are ordered and disjoint in target. shift is the expected sourceOffset - targetOffset.
func findMatches(target, source []byte, shift int) (matches []match) {
	bitCount := bits.Len(uint(len(source)/indexStride) | 1)
	pooled := indexPool.Get().(*[]uint32)
	defer indexPool.Put(pooled)
	*pooled = append((*pooled)[:0], make([]uint32, 1<<bitCount)...)
	index := *pooled
	for offset := 0; offset+keyBytes <= len(source); offset += indexStride {
		index[hashKey(source[offset:], bitCount)] = uint32(offset)
	}
	literalOffset := 0
	extendMatch := func(targetOffset, sourceOffset int) match {
		if sourceOffset < 0 || sourceOffset >= len(source) {
			return match{}
		}
		length := countCommonPrefix(target[targetOffset:], source[sourceOffset:])
		for length > 0 && targetOffset > literalOffset && sourceOffset > 0 && target[targetOffset-1] == source[sourceOffset-1] {
			targetOffset, sourceOffset, length = targetOffset-1, sourceOffset-1, length+1
		}
		return match{targetOffset, sourceOffset, length}
	}
	for offset := 0; offset+keyBytes <= len(target); {
		best := extendMatch(offset, offset+shift)
		if best.length < minMatchBytes {
			if indexed := extendMatch(offset, int(index[hashKey(target[offset:], bitCount)])); indexed.length >= minMatchBytes {
				best = indexed
			}
		}
		if best.length < minAlignedMatchBytes {
			// An odd step meets every remainder of indexStride.
			offset += 1 + 2*((offset-literalOffset)/accelerationBytes)
			continue
		}
		matches, shift = append(matches, best), best.sourceOffset-best.targetOffset
		offset = best.targetOffset + best.length
		literalOffset = offset
	}
	return matches
}

// Instructions are runs of: the count of literal bytes, those bytes and, unless the target ends there, the length of a
// match and the change of shift since the previous one. The numbers are varints, and only the last is signed.

func appendInstructions(output, target []byte, matches []match) []byte {
	offset, shift := 0, 0
	appendLiteral := func(end int) {
		output = append(binary.AppendUvarint(output, uint64(end-offset)), target[offset:end]...)
	}
	for _, next := range matches {
		appendLiteral(next.targetOffset)
		output = binary.AppendVarint(binary.AppendUvarint(output, uint64(next.length)), int64(next.sourceOffset-next.targetOffset-shift))
		offset, shift = next.targetOffset+next.length, next.sourceOffset-next.targetOffset
	}
	appendLiteral(len(target))
	return output
}

// applyInstructions returns the target, which has size bytes.
func applyInstructions(instructions, source []byte, size int64) ([]byte, error) {
	target, shift := make([]byte, 0, size), int64(0)
	for {
		literalBytes, width := binary.Uvarint(instructions)
		if width <= 0 || literalBytes > uint64(min(len(instructions)-width, cap(target)-len(target))) {
			break
		}
		target, instructions = append(target, instructions[width:][:literalBytes]...), instructions[width:][literalBytes:]
		if len(instructions) == 0 && int64(len(target)) == size {
			return target, nil
		}
		length, lengthWidth := binary.Uvarint(instructions)
		change, changeWidth := binary.Varint(instructions[max(lengthWidth, 0):])
		shift += change
		start := uint64(int64(len(target)) + shift)
		if lengthWidth <= 0 || changeWidth <= 0 || start > uint64(len(source)) || length > min(uint64(len(source))-start, uint64(cap(target)-len(target))) {
			break
		}
		target, instructions = append(target, source[start:][:length]...), instructions[lengthWidth+changeWidth:]
	}
	return nil, fmt.Errorf("the instruction at offset %d of %d bytes is invalid: %w", len(target), size, record.ErrCorrupt)
}
