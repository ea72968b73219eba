package openfile

import (
	"math"
	"slices"
	"sort"
)

// maxRangeCount bounds the sets that addBounded extends.
const maxRangeCount = 4096

// Range is the bytes from offset Start up to, and without, End.
type Range struct{ Start, End int64 }

func (r Range) isEmpty() bool { return r.Start >= r.End }

func (r Range) intersect(other Range) Range {
	return Range{max(r.Start, other.Start), min(r.End, other.End)}
}

// rangeFrom returns all bytes from offset on.
func rangeFrom(offset int64) Range { return Range{offset, math.MaxInt64} }

// rangeSet is a sorted list of disjoint, nonadjacent and nonempty ranges.
type rangeSet []Range

// findFirst returns the index of the first range that ends after offset.
func (s rangeSet) findFirst(offset int64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].End > offset })
}

func (s *rangeSet) add(r Range) {
	if r.isEmpty() {
		return
	}
	first := s.findFirst(r.Start - 1)
	last := first
	for ; last < len(*s) && (*s)[last].Start <= r.End; last++ {
		r = Range{min(r.Start, (*s)[last].Start), max(r.End, (*s)[last].End)}
	}
	*s = slices.Replace(*s, first, last, r)
}

// addBounded is add for a set that may be too large: beyond maxRangeCount it also adds the gap to a neighbor.
func (s *rangeSet) addBounded(r Range) {
	if s.add(r); len(*s) > maxRangeCount {
		index := max(1, s.findFirst(r.Start))
		s.add(Range{(*s)[index-1].End, (*s)[index].Start})
	}
}

func (s *rangeSet) remove(r Range) {
	first := s.findFirst(r.Start)
	last := first
	var remainders rangeSet
	for ; !r.isEmpty() && last < len(*s) && (*s)[last].Start < r.End; last++ {
		remainders.add(Range{(*s)[last].Start, r.Start})
		remainders.add(Range{r.End, (*s)[last].End})
	}
	*s = slices.Replace(*s, first, last, remainders...)
}

// removeBounded is remove for a set that may be too large: at maxRangeCount it splits no range.
func (s *rangeSet) removeBounded(r Range) {
	index := s.findFirst(r.Start)
	splitsRange := index < len(*s) && (*s)[index].Start < r.Start && r.End < (*s)[index].End
	if !splitsRange || len(*s) < maxRangeCount {
		s.remove(r)
	}
}

// intersect returns the parts of s that are in r.
func (s rangeSet) intersect(r Range) (parts rangeSet) {
	for index := s.findFirst(r.Start); !r.isEmpty() && index < len(s) && s[index].Start < r.End; index++ {
		parts = append(parts, s[index].intersect(r))
	}
	return parts
}

func (s rangeSet) countBytes() (count int64) {
	for _, r := range s {
		count += r.End - r.Start
	}
	return count
}

func (s rangeSet) overlaps(r Range) bool {
	index := s.findFirst(r.Start)
	return !r.isEmpty() && index < len(s) && s[index].Start < r.End
}
