// Package byterange has ranges of the bytes of a file, and sets of them.
package byterange

import (
	"math"
	"slices"
	"sort"
)

// MaxCount bounds the sets that Add and InsertBounded extend.
const MaxCount = 4096

// Range is the bytes from offset Start up to, and without, End.
type Range struct{ Start, End int64 }

func (r Range) GetSize() int64 { return r.End - r.Start }

func (r Range) IsEmpty() bool { return r.Start >= r.End }

func (r Range) Intersect(other Range) Range {
	return Range{max(r.Start, other.Start), min(r.End, other.End)}
}

// From returns all bytes from offset on.
func From(offset int64) Range { return Range{offset, math.MaxInt64} }

// Set is a sorted list of disjoint, nonadjacent and nonempty ranges.
type Set []Range

// findFirst returns the index of the first range that ends after offset.
func (s Set) findFirst(offset int64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].End > offset })
}

// Insert adds exactly r.
func (s *Set) Insert(r Range) {
	if r.IsEmpty() {
		return
	}
	first := s.findFirst(r.Start - 1)
	last := first
	for ; last < len(*s) && (*s)[last].Start <= r.End; last++ {
		r = Range{min(r.Start, (*s)[last].Start), max(r.End, (*s)[last].End)}
	}
	*s = slices.Replace(*s, first, last, r)
}

// Add is Insert for a set that may be too large: from MaxCount on it also adds the gap to the next range, or else to the last.
func (s *Set) Add(start, end int64) {
	if start < end && len(*s) >= MaxCount {
		neighbor := (*s)[min(s.findFirst(start-1), len(*s)-1)]
		start, end = min(start, neighbor.End), max(end, neighbor.Start)
	}
	s.Insert(Range{start, end})
}

// InsertBounded is like Add, but exceeds MaxCount before it adds a gap, and prefers that to the previous range.
func (s *Set) InsertBounded(r Range) {
	if s.Insert(r); len(*s) > MaxCount {
		index := max(1, s.findFirst(r.Start))
		s.Insert(Range{(*s)[index-1].End, (*s)[index].Start})
	}
}

func (s *Set) Remove(r Range) {
	first := s.findFirst(r.Start)
	last := first
	var remainders Set
	for ; !r.IsEmpty() && last < len(*s) && (*s)[last].Start < r.End; last++ {
		remainders.Insert(Range{(*s)[last].Start, r.Start})
		remainders.Insert(Range{r.End, (*s)[last].End})
	}
	*s = slices.Replace(*s, first, last, remainders...)
}

// RemoveBounded is Remove for a set that may be too large: at MaxCount it splits no range.
func (s *Set) RemoveBounded(r Range) {
	index := s.findFirst(r.Start)
	splitsRange := index < len(*s) && (*s)[index].Start < r.Start && r.End < (*s)[index].End
	if !splitsRange || len(*s) < MaxCount {
		s.Remove(r)
	}
}

// Intersect returns the parts of s that are in r.
func (s Set) Intersect(r Range) (parts Set) {
	for index := s.findFirst(r.Start); !r.IsEmpty() && index < len(s) && s[index].Start < r.End; index++ {
		parts = append(parts, s[index].Intersect(r))
	}
	return parts
}

func (s Set) CountBytes() (count int64) {
	for _, r := range s {
		count += r.End - r.Start
	}
	return count
}

func (s Set) Overlaps(r Range) bool {
	index := s.findFirst(r.Start)
	return !r.IsEmpty() && index < len(s) && s[index].Start < r.End
}

// Clip returns a copy of the part of s below size.
func (s Set) Clip(size int64) Set {
	clipped := slices.Clone(s)
	clipped.Remove(From(size))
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

// Encode returns the start and the end of each of ranges.
func Encode(ranges Set) (bounds []int64) {
	bounds = slices.Grow(bounds, 2*len(ranges))
	for _, r := range ranges {
		bounds = append(bounds, r.Start, r.End)
	}
	return bounds
}

// Decode is the inverse of Encode. The ranges in bounds may overlap, and be in any order.
func Decode(bounds []int64) (ranges Set) {
	for index := 0; index+1 < len(bounds); index += 2 {
		ranges.Add(bounds[index], bounds[index+1])
	}
	return ranges
}

// Join returns the union of a and b.
func Join(a, b Set) Set {
	return Decode(slices.Concat(Encode(a), Encode(b)))
}
