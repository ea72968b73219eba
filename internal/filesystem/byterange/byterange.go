// Package byterange has ranges of the bytes of a file, and sets of them.
package byterange

import (
	"math"
	"slices"
)

// MaxCount bounds a Set. Beyond it, add merges the new range with a neighbor.
const MaxCount = 4096

// Range is the bytes from offset Start up to, and without, End.
type Range struct{ Start, End int64 }

// Set is a sorted list of disjoint, nonadjacent ranges.
type Set []Range

// findFirst returns the index of the first range that ends at or after offset.
func (s Set) findFirst(offset int64) int {
	index, _ := slices.BinarySearchFunc(s, offset, func(r Range, offset int64) int {
		if r.End < offset {
			return -1
		}
		return 1
	})
	return index
}

func (s *Set) Add(start, end int64) {
	if start >= end {
		return
	}
	first := s.findFirst(start)
	if len(*s) >= MaxCount {
		first = min(first, len(*s)-1)
		end = max(end, (*s)[first].Start)
	}
	last := first
	for ; last < len(*s) && (*s)[last].Start <= end; last++ {
		start, end = min(start, (*s)[last].Start), max(end, (*s)[last].End)
	}
	*s = slices.Replace(*s, first, last, Range{start, end})
}

func (s *Set) Remove(start, end int64) {
	first := s.findFirst(start + 1)
	last := first
	var remainders []Range
	for ; start < end && last < len(*s) && (*s)[last].Start < end; last++ {
		if r := (*s)[last]; r.Start < start {
			remainders = append(remainders, Range{r.Start, start})
		}
		if r := (*s)[last]; r.End > end {
			remainders = append(remainders, Range{end, r.End})
		}
	}
	*s = slices.Replace(*s, first, last, remainders...)
}

func (s Set) CountBytes() (count int64) {
	for _, r := range s {
		count += r.End - r.Start
	}
	return count
}

// Clip returns a copy of the part of s below size.
func (s Set) Clip(size int64) Set {
	clipped := slices.Clone(s)
	clipped.Remove(size, math.MaxInt64)
	return clipped
}

// ListGaps returns the parts of the range from start to end that s does not cover.
func (s Set) ListGaps(start, end int64) (gaps Set) {
	for index := s.findFirst(start); index < len(s) && s[index].Start < end; index++ {
		gaps.Add(start, s[index].Start)
		start = s[index].End
	}
	gaps.Add(start, end)
	return gaps
}

// Subtract returns the parts of s that other does not cover.
func (s Set) Subtract(other Set) (parts Set) {
	for _, r := range s {
		parts = append(parts, other.ListGaps(r.Start, r.End)...)
	}
	return parts
}

func Decode(bounds []int64) (ranges Set) {
	for index := 0; index+1 < len(bounds); index += 2 {
		ranges.Add(bounds[index], bounds[index+1])
	}
	return ranges
}

func Join(a, b Set) Set {
	return Decode(slices.Concat(Encode(a), Encode(b)))
}

func Encode(ranges Set) (bounds []int64) {
	bounds = slices.Grow(bounds, 2*len(ranges))
	for _, r := range ranges {
		bounds = append(bounds, r.Start, r.End)
	}
	return bounds
}
