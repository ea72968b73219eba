package checker

import (
	"fmt"
	"slices"
	"sort"
	"strings"
)

// maxPredecessorCount bounds the edges into each observation. Older predecessors follow by transitivity.
const maxPredecessorCount = 8

// orderEdge states that one version comes before target. earlier and later are
// the operations of one site that show it, or nil if target is an edit of the version.
type orderEdge struct {
	target         *version
	earlier, later *Operation
}

// checkOrder checks that one order of versions explains every edit and every
// site's observations. A version that goes backwards, returns, or swaps with
// another between sites forms a cycle in that relation.
func (c *checker) checkOrder(file *fileHistory) {
	edges := map[*version][]orderEdge{}
	for _, v := range file.saves {
		if v.parent != nil {
			edges[v.parent] = append(edges[v.parent], orderEdge{target: v})
		}
	}
	observations := map[string][]*Operation{}
	for _, operation := range file.operations {
		if file.getObservedVersion(operation) != nil {
			observations[operation.Site] = append(observations[operation.Site], operation)
		}
	}
	for _, operations := range observations {
		addObservedEdges(edges, file, operations)
	}
	cycle := findCycle(file.saves, edges)
	if cycle == nil {
		return
	}
	rule := RuleOrder
	var steps []string
	for _, edge := range cycle {
		if edge.earlier == nil {
			steps = append(steps, fmt.Sprintf("edit %s", edge.target.save))
			continue
		}
		steps = append(steps, fmt.Sprintf("%s then %s", edge.earlier, edge.later))
		if edge.earlier.Kind == KindSave && isAncestor(edge.target, file.versions[edge.earlier.Version]) {
			rule = RuleOwnSave
		}
	}
	c.addViolation(rule, file.path, "cycle: %s", strings.Join(steps, "; "))
}

// addObservedEdges orders the versions that one site's non-overlapping operations observed.
func addObservedEdges(edges map[*version][]orderEdge, file *fileHistory, operations []*Operation) {
	firstEnded, lastStarted := map[uint64]*Operation{}, map[uint64]*Operation{}
	for _, operation := range operations {
		if first := firstEnded[operation.Version]; first == nil || operation.End.Before(first.End) {
			firstEnded[operation.Version] = operation
		}
		lastStarted[operation.Version] = operation
	}
	firsts := slices.DeleteFunc(slices.Clone(operations), func(operation *Operation) bool { return firstEnded[operation.Version] != operation })
	slices.SortFunc(firsts, func(a, b *Operation) int { return a.End.Compare(b.End) })
	for _, first := range firsts {
		for _, later := range slices.Compact([]*Operation{first, lastStarted[first.Version]}) {
			count := sort.Search(len(firsts), func(index int) bool { return !firsts[index].End.Before(later.Start) })
			for _, earlier := range firsts[max(0, count-maxPredecessorCount):count] {
				if earlier.Version != later.Version {
					source := file.versions[earlier.Version]
					edges[source] = append(edges[source], orderEdge{target: file.versions[later.Version], earlier: earlier, later: later})
				}
			}
		}
	}
}

// findCycle returns the edges of a cycle, or nil.
func findCycle(versions []*version, edges map[*version][]orderEdge) []orderEdge {
	const finished = -1
	stackIndexes := map[*version]int{}
	var stack []orderEdge
	var visit func(v *version) []orderEdge
	visit = func(v *version) []orderEdge {
		if index, isVisited := stackIndexes[v]; isVisited {
			if index == finished {
				return nil
			}
			return stack[index:]
		}
		stackIndexes[v] = len(stack)
		for _, edge := range edges[v] {
			stack = append(stack, edge)
			if cycle := visit(edge.target); cycle != nil {
				return cycle
			}
			stack = stack[:len(stack)-1]
		}
		stackIndexes[v] = finished
		return nil
	}
	// Starting from the newest version finds a short cycle, which is easier to read.
	for _, v := range slices.Backward(versions) {
		if cycle := visit(v); cycle != nil {
			return cycle
		}
	}
	return nil
}

func isAncestor(ancestor, v *version) bool {
	for v = v.parent; v != nil; v = v.parent {
		if v == ancestor {
			return true
		}
	}
	return false
}
