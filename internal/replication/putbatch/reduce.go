package putbatch

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"

	"sitefs/internal/filesystem/namespace"
)

// Name is the net effect of a cut on one name: its queue through LastID, which one put stores.
type Name struct {
	Key    namespace.Key
	LastID uint64
	// Component, HasSave and AwaitedCount are those of its record.BatchMember.
	Component    uint32
	HasSave      bool
	AwaitedCount uint32
}

// nameSummary is a Name while Reduce collects its steps.
type nameSummary struct {
	Name
	// firstSaveID is math.MaxUint64 without a save, and lastRemovalID 0 without a removal.
	firstSaveID, lastRemovalID uint64
}

// Reduce returns the members of the batch that stores cut. A name for which needsPut is false is in skipped instead, as
// a temporary one is that ends up absent. It still connects the renames that have passed through it.
func Reduce(cut []Step, needsPut func(key namespace.Key, lastID uint64) bool) (members, skipped []Name) {
	summaries := summarizeNames(cut)
	slices.SortStableFunc(summaries, func(a, b nameSummary) int { return cmp.Compare(a.firstSaveID, b.firstSaveID) })
	var stored []nameSummary
	for _, summary := range summaries {
		if needsPut(summary.Key, summary.LastID) {
			stored = append(stored, summary)
		} else {
			skipped = append(skipped, summary.Name)
		}
	}
	for _, summary := range stored {
		awaitedCount := sort.Search(len(stored), func(index int) bool { return stored[index].firstSaveID >= summary.lastRemovalID })
		summary.AwaitedCount = uint32(awaitedCount)
		members = append(members, summary.Name)
	}
	return members, skipped
}

func summarizeNames(cut []Step) (summaries []nameSummary) {
	indexesByKey, indexesByID := map[namespace.Key]int{}, make(map[uint64]int, len(cut))
	for _, step := range cut {
		index, exists := indexesByKey[step.Key]
		if !exists {
			index, indexesByKey[step.Key] = len(summaries), len(summaries)
			summaries = append(summaries, nameSummary{Name: Name{Key: step.Key}, firstSaveID: math.MaxUint64})
		}
		summary := &summaries[index]
		summary.LastID, indexesByID[step.ID] = step.ID, index
		if step.IsSave {
			summary.HasSave, summary.firstSaveID = true, min(summary.firstSaveID, step.ID)
		}
		if step.IsRemoval {
			summary.lastRemovalID = step.ID
		}
	}
	components := newDisjointSets(len(summaries))
	for _, step := range cut {
		for _, id := range step.PrerequisiteIDs {
			components.join(indexesByID[step.ID], indexesByID[id])
		}
	}
	for index, summary := range summaries {
		if database, exists := indexesByKey[getDatabaseKey(summary.Key)]; exists {
			components.join(index, database)
		}
	}
	for index := range summaries {
		summaries[index].Component = uint32(components.findRoot(index))
	}
	return summaries
}

// getDatabaseKey returns the database whose journal key may be, or else key.
func getDatabaseKey(key namespace.Key) namespace.Key {
	key.Name = strings.TrimSuffix(strings.TrimSuffix(key.Name, "-journal"), "-wal")
	return key
}

// disjointSets holds the parent of each element. A root is its own.
type disjointSets []int

func newDisjointSets(count int) disjointSets {
	parents := make(disjointSets, count)
	for index := range parents {
		parents[index] = index
	}
	return parents
}

func (s disjointSets) findRoot(element int) int {
	for s[element] != element {
		s[element] = s[s[element]]
		element = s[element]
	}
	return element
}

func (s disjointSets) join(a, b int) { s[s.findRoot(a)] = s.findRoot(b) }
