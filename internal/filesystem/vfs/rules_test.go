package vfs

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"sitefs/internal/filesystem/namespace"
)

func TestRangeSetMatchesBitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var ranges rangeSet
	var bitmap [200]bool
	for step := range 5000 {
		start := random.Int64N(180)
		end, isAdded := start+random.Int64N(20), random.IntN(2) == 0
		if isAdded {
			ranges.add(start, end)
		} else {
			ranges.remove(start, end)
		}
		for offset := start; offset < end; offset++ {
			bitmap[offset] = isAdded
		}
		var actual [len(bitmap)]bool
		for index, r := range ranges {
			if r.start >= r.end || index > 0 && ranges[index-1].end >= r.start {
				t.Fatalf("step %d: ranges %v are not disjoint and sorted", step, ranges)
			}
			for offset := r.start; offset < r.end; offset++ {
				actual[offset] = true
			}
		}
		if actual != bitmap {
			t.Fatalf("step %d: ranges %v differ from the bitmap", step, ranges)
		}
	}
}

func TestRangeSetIsBounded(t *testing.T) {
	var ranges rangeSet
	for index := range int64(2 * maxRangeCount) {
		ranges.add(10*index, 10*index+1)
	}
	if len(ranges) > maxRangeCount {
		t.Fatalf("%d ranges, expected at most %d", len(ranges), maxRangeCount)
	}
}

func TestNameRules(t *testing.T) {
	for _, test := range []struct {
		rule           func(name, document string) bool
		name, document string
		expected       bool
	}{
		{namespace.IsBackupName, "x.bak", "x.dwg", true},
		{namespace.IsBackupName, "x.3dmbak", "x.3dm", true},
		{namespace.IsBackupName, "x.0012.rvt", "x.rvt", true},
		{namespace.IsBackupName, "x.final.rvt", "x.rvt", false},
		{namespace.IsBackupName, "x", "x.new", false},
	} {
		if actual := test.rule(test.name, test.document); actual != test.expected {
			t.Errorf("%q for %q: %t, expected %t", test.name, test.document, actual, test.expected)
		}
	}
}

func TestValidatePath(t *testing.T) {
	deepest := strings.Repeat("a/", MaxPathDepth-1) + "a"
	for _, path := range []string{"", "a", "a b/ü.txt", deepest} {
		if err := validatePath(path); err != nil {
			t.Errorf("path %.20q: %v", path, err)
		}
	}
	for _, path := range []string{"/a", "a/", "a//b", "a/../b", `a\b`, "a\x00", "a/" + deepest, strings.Repeat("a", 256)} {
		if err := validatePath(path); !errors.Is(err, ErrInvalidName) {
			t.Errorf("path %.20q: %v, expected ErrInvalidName", path, err)
		}
	}
}
