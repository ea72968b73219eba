// Package putbatch turns a prefix of a client's pending changes into one record.PutBatch: a conditional put for each name,
// which any gateway can complete from the stored record.BatchObject. It performs no I/O. See journal/batch-commit.md.
package putbatch

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
)

// minOverlappedStepCount is the size from which a batch may leave unfinished saves behind.
const minOverlappedStepCount = 64

// Step describes one pending change. The steps of a name are a prefix of its queue, apart from changes of metadata.
type Step struct {
	// ID increases in the order of acknowledgement.
	ID  uint64
	Key namespace.Key
	// PrerequisiteIDs are the pending changes that must be stored before or with this one.
	PrerequisiteIDs []uint64
	// DestinationID is the other half of a rename whose source this step removes, or 0.
	DestinationID uint64
	// SizeBytes is what the step adds to the batch object.
	SizeBytes int64
	IsSave    bool
	// IsRemoval marks a delete or a half of a rename that is no part of a save.
	IsRemoval bool
	// IsBlocked means that the step cannot join a batch now.
	IsBlocked bool
	// IsLate means that the step has waited so long that, unless it is a removal, it goes ahead of one that cannot be stored yet.
	IsLate bool
	// OpensGap means that the name must not end with this step, because a later one finishes its save.
	OpensGap bool
	// IsSaveStep marks a step that other sites need not see before its save has finished, such as a rename to a backup.
	IsSaveStep bool
}

// Limits bounds a batch. Each is exceeded if the first change alone does so.
type Limits struct {
	NameCount int
	SizeBytes int64
}

// Cut returns the steps of the next batch, or none if the first has to wait. steps are in the order of their IDs, and
// isTruncated says that more follow. The result is a prefix that splits no rename and no save. If saves overlap so that
// no long prefix is of that kind, the steps of the unfinished ones stay behind. So do those that a late save passes. It takes linear time.
func Cut(steps []Step, isTruncated bool, limits Limits) []Step {
	count := countFitting(steps, limits)
	graph := newStepGraph(steps, count)
	cut := graph.selectSteps(gapsEndCut)
	if len(cut) < count/2 && count >= minOverlappedStepCount {
		if overlapped := graph.selectSteps(gapsStayBehind); len(overlapped) > 2*len(cut) {
			cut = overlapped
		}
	}
	isFull := isTruncated || count < len(steps)
	if len(cut) > 0 || !isFull || slices.ContainsFunc(steps[:count], func(step Step) bool { return step.IsBlocked }) {
		return cut
	}
	// No later change can shorten the gaps that exceed limits.
	if cut = graph.selectSteps(saveGapsEndCut); len(cut) > 0 {
		return cut
	}
	return graph.selectSteps(gapsAreShown)
}

// countFitting returns the length of the longest prefix of steps within limits, extended to the end of a rename.
func countFitting(steps []Step, limits Limits) int {
	names, sizeBytes := map[namespace.Key]bool{}, int64(0)
	for index, step := range steps {
		names[step.Key], sizeBytes = true, sizeBytes+step.SizeBytes
		if index > 0 && step.DestinationID == 0 && (len(names) > limits.NameCount || sizeBytes > limits.SizeBytes) {
			return index
		}
	}
	return len(steps)
}

// gapRule says what a cut does with an unfinished save.
type gapRule int

const (
	gapsEndCut gapRule = iota
	gapsStayBehind
	// saveGapsEndCut shows the gap of a delete that may be no step of a save.
	saveGapsEndCut
	gapsAreShown
)

// stepGraph holds, by index, which steps depend on each. -1 stands for no step.
type stepGraph struct {
	steps []Step
	// fittingCount is the number of first steps that a batch has room for.
	fittingCount int
	// previousOfName and nextOfName link the steps of each name.
	previousOfName, nextOfName []int
	// nextOfDatabase links those of a name and of its journal.
	nextOfDatabase []int
	destinations   []int
	dependents     [][]int
	// lacksPrerequisite marks the steps that wait for a change which is not among steps.
	lacksPrerequisite []bool
}

func newStepGraph(steps []Step, fittingCount int) *stepGraph {
	count := len(steps)
	g := &stepGraph{
		steps: steps, fittingCount: fittingCount, dependents: make([][]int, count), lacksPrerequisite: make([]bool, count),
		previousOfName: slices.Repeat([]int{-1}, count), nextOfName: slices.Repeat([]int{-1}, count), destinations: slices.Repeat([]int{-1}, count),
		nextOfDatabase: slices.Repeat([]int{-1}, count),
	}
	indexes, lastOfName, lastOfDatabase := make(map[uint64]int, count), make(map[namespace.Key]int, count), make(map[namespace.Key]int, count)
	for index, step := range steps {
		indexes[step.ID] = index
	}
	for index, step := range steps {
		if previous, exists := lastOfName[step.Key]; exists {
			g.previousOfName[index], g.nextOfName[previous] = previous, index
		}
		if previous, exists := lastOfDatabase[getDatabaseKey(step.Key)]; exists {
			g.nextOfDatabase[previous] = index
		}
		lastOfName[step.Key], lastOfDatabase[getDatabaseKey(step.Key)] = index, index
		for _, id := range step.PrerequisiteIDs {
			if prerequisite, exists := indexes[id]; exists {
				g.dependents[prerequisite] = append(g.dependents[prerequisite], index)
			} else {
				g.lacksPrerequisite[index] = true
			}
		}
		// A blocked source may be waiting for its destination, which is safe to store alone.
		if destination, exists := indexes[step.DestinationID]; exists && !step.IsBlocked {
			g.destinations[index] = destination
		}
	}
	return g
}

// selectSteps returns the largest set of steps that needs none outside itself.
func (g *stepGraph) selectSteps(rule gapRule) (selected []Step) {
	isExcluded := make([]bool, len(g.steps))
	var unvisited []int
	exclude := func(indexes ...int) {
		for _, index := range indexes {
			if index >= 0 && !isExcluded[index] {
				isExcluded[index], unvisited = true, append(unvisited, index)
			}
		}
	}
	opensGap := func(index int) bool {
		return index >= 0 && g.steps[index].OpensGap && rule != gapsAreShown && (rule != saveGapsEndCut || g.steps[index].IsSaveStep)
	}
	end := len(g.steps)
	excludeDependents := func(permitsLateSaves bool) {
		for len(unvisited) > 0 {
			index := unvisited[len(unvisited)-1]
			unvisited = unvisited[:len(unvisited)-1]
			exclude(g.nextOfDatabase[index], g.destinations[index])
			exclude(g.dependents[index]...)
			if opensGap(g.previousOfName[index]) {
				exclude(g.previousOfName[index])
			}
			for mayBeOvertaken := rule == gapsStayBehind && g.steps[index].IsSaveStep; !mayBeOvertaken && end > index; end-- {
				if later := g.steps[end-1]; !permitsLateSaves || !later.IsLate || later.IsRemoval {
					exclude(end - 1)
				}
			}
		}
	}
	for index := range g.steps { // The next batch takes these, so nothing passes them.
		if index >= g.fittingCount || g.nextOfName[index] < 0 && opensGap(index) {
			exclude(index)
		}
	}
	excludeDependents(false)
	for index, step := range g.steps {
		if step.IsBlocked || g.lacksPrerequisite[index] {
			exclude(index)
		}
	}
	excludeDependents(true)
	for index, step := range g.steps {
		if !isExcluded[index] {
			selected = append(selected, step)
		}
	}
	return selected
}
