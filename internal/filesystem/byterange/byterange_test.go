package byterange

import (
	"math/rand/v2"
	"testing"
)

func TestRangeSetMatchesBitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var ranges Set
	var bitmap [200]bool
	for step := range 5000 {
		start := random.Int64N(180)
		end, isAdded := start+random.Int64N(20), random.IntN(2) == 0
		if isAdded {
			ranges.Add(start, end)
		} else {
			ranges.Remove(Range{start, end})
		}
		for offset := start; offset < end; offset++ {
			bitmap[offset] = isAdded
		}
		var actual [len(bitmap)]bool
		for index, r := range ranges {
			if r.Start >= r.End || index > 0 && ranges[index-1].End >= r.Start {
				t.Fatalf("step %d: ranges %v are not disjoint and sorted", step, ranges)
			}
			for offset := r.Start; offset < r.End; offset++ {
				actual[offset] = true
			}
		}
		if actual != bitmap {
			t.Fatalf("step %d: ranges %v differ from the bitmap", step, ranges)
		}
	}
}

func TestRangeSetIsBounded(t *testing.T) {
	var ranges Set
	for index := range int64(2 * MaxCount) {
		ranges.Add(10*index, 10*index+1)
	}
	if len(ranges) > MaxCount {
		t.Fatalf("%d ranges, expected at most %d", len(ranges), MaxCount)
	}
}
