package statecodec

import (
	"bytes"
	"fmt"
	"slices"

	"sitefs/internal/storage/record"
)

// comparedBlockBytes are compared at once while sections are equal.
const comparedBlockBytes = 128

// ListChanges returns what makes next of previous.
func ListChanges(previous, next [][]byte) (changes []*record.SectionChange) {
	for index, section := range next {
		var earlier []byte
		if index < len(previous) {
			earlier = previous[index]
		}
		if bytes.Equal(earlier, section) {
			continue
		}
		prefixBytes, suffixBytes, limit := 0, 0, min(len(earlier), len(section))
		for _, step := range [...]int{comparedBlockBytes, 1} {
			for prefixBytes+step <= limit && bytes.Equal(earlier[prefixBytes:][:step], section[prefixBytes:][:step]) {
				prefixBytes += step
			}
		}
		for _, step := range [...]int{comparedBlockBytes, 1} {
			for end := suffixBytes + step; prefixBytes+end <= limit && bytes.Equal(earlier[len(earlier)-end:][:step], section[len(section)-end:][:step]); end += step {
				suffixBytes = end
			}
		}
		changes = append(changes, &record.SectionChange{
			Index: uint32(index), PrefixBytes: uint32(prefixBytes), SuffixBytes: uint32(suffixBytes), Data: section[prefixBytes : len(section)-suffixBytes],
		})
	}
	return changes
}

// ApplyChanges is the inverse of ListChanges, for a result of sectionCount sections. It does not modify previous.
func ApplyChanges(previous [][]byte, sectionCount int, changes []*record.SectionChange) ([][]byte, error) {
	next := make([][]byte, sectionCount)
	copy(next, previous)
	for _, change := range changes {
		if int(change.Index) >= sectionCount || int(change.PrefixBytes)+int(change.SuffixBytes) > len(next[change.Index]) {
			return nil, fmt.Errorf("the change of section %d keeps bytes that the previous state lacks", change.Index)
		}
		earlier := next[change.Index]
		next[change.Index] = slices.Concat(earlier[:change.PrefixBytes], change.Data, earlier[len(earlier)-int(change.SuffixBytes):])
	}
	return next, nil
}
