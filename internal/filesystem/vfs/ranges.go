package vfs

import (
	"math"
	"slices"
)

// maxRangeCount bounds a rangeSet. Beyond it, add merges the new range with a neighbor.
const maxRangeCount = 4096

type byteRange struct{ start, end int64 }

// rangeSet is a sorted list of disjoint, nonadjacent ranges.
type rangeSet []byteRange

// findFirst returns the index of the first range that ends at or after offset.
func (s rangeSet) findFirst(offset int64) int {
	index, _ := slices.BinarySearchFunc(s, offset, func(r byteRange, offset int64) int {
		if r.end < offset {
			return -1
		}
		return 1
	})
	return index
}

func (s *rangeSet) add(start, end int64) {
	if start >= end {
		return
	}
	first := s.findFirst(start)
	if len(*s) >= maxRangeCount {
		first = min(first, len(*s)-1)
		end = max(end, (*s)[first].start)
	}
	last := first
	for ; last < len(*s) && (*s)[last].start <= end; last++ {
		start, end = min(start, (*s)[last].start), max(end, (*s)[last].end)
	}
	*s = slices.Replace(*s, first, last, byteRange{start, end})
}

func (s *rangeSet) remove(start, end int64) {
	first := s.findFirst(start + 1)
	last := first
	var remainders []byteRange
	for ; start < end && last < len(*s) && (*s)[last].start < end; last++ {
		if r := (*s)[last]; r.start < start {
			remainders = append(remainders, byteRange{r.start, start})
		}
		if r := (*s)[last]; r.end > end {
			remainders = append(remainders, byteRange{end, r.end})
		}
	}
	*s = slices.Replace(*s, first, last, remainders...)
}

func (s rangeSet) countBytes() (count int64) {
	for _, r := range s {
		count += r.end - r.start
	}
	return count
}

// clip returns a copy of the part of s below size.
func (s rangeSet) clip(size int64) rangeSet {
	clipped := slices.Clone(s)
	clipped.remove(size, math.MaxInt64)
	return clipped
}

// listGaps returns the parts of the range from start to end that s does not cover.
func (s rangeSet) listGaps(start, end int64) (gaps rangeSet) {
	for index := s.findFirst(start); index < len(s) && s[index].start < end; index++ {
		gaps.add(start, s[index].start)
		start = s[index].end
	}
	gaps.add(start, end)
	return gaps
}

// subtract returns the parts of s that other does not cover.
func (s rangeSet) subtract(other rangeSet) (parts rangeSet) {
	for _, r := range s {
		parts = append(parts, other.listGaps(r.start, r.end)...)
	}
	return parts
}
