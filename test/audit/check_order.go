package main

import (
	"maps"
	"slices"
	"sort"
)

// orderWindow is how many preceding observations each one is ordered after. Transitivity gives the rest.
const orderWindow = 8

func (c *checker) checkContent(file *fileHistory) {
	for _, read := range file.operations {
		if read.Kind != kindRead {
			continue
		}
		save := file.versions[read.Version]
		switch {
		case read.Result == resultCorrupt, read.Result == resultEmpty && !file.hasFailedCreate(),
			read.Result == resultOK && (save == nil || save.Size != read.Size || save.Start.After(read.End)):
			c.addViolation(ruleWrongContent, "%v", read)
		case read.Result == resultOK && save.Result == resultDiskFull:
			c.addViolation(ruleFullJournal, "%v returned %v", read, save)
		}
	}
}

// orderGraph maps a version to its successors, each with the two operations that show the order.
type orderGraph map[uint64]map[uint64][2]*operation

func (g orderGraph) addEdge(earlier, later *operation) {
	if earlier.Version != later.Version {
		if g[earlier.Version] == nil {
			g[earlier.Version] = map[uint64][2]*operation{}
		}
		g[earlier.Version][later.Version] = [2]*operation{earlier, later}
	}
}

// findCycle returns the edges of one cycle, or nil.
func (g orderGraph) findCycle() [][2]*operation {
	var trail [][2]*operation
	depths, finished := map[uint64]int{}, map[uint64]bool{}
	var visit func(uint64) [][2]*operation
	visit = func(version uint64) [][2]*operation {
		if finished[version] {
			return nil
		}
		if depth, isOnTrail := depths[version]; isOnTrail {
			return trail[depth:]
		}
		depths[version] = len(trail)
		for _, successor := range slices.Sorted(maps.Keys(g[version])) {
			trail = append(trail, g[version][successor])
			if cycle := visit(successor); cycle != nil {
				return cycle
			}
			trail = trail[:len(trail)-1]
		}
		finished[version] = true
		return nil
	}
	for _, version := range slices.Sorted(maps.Keys(g)) {
		if cycle := visit(version); cycle != nil {
			return cycle
		}
	}
	return nil
}

// checkOrder checks that one order of the versions explains every edit and what every site showed,
// and returns that order.
func (c *checker) checkOrder(file *fileHistory) orderGraph {
	graph := orderGraph{}
	isExempt := map[uint64]bool{}
	for _, change := range file.changes {
		isExempt[change.Version] = c.mayBeLostWithDisk(file, change)
		for _, parent := range change.Parents {
			if file.versions[parent] != nil {
				graph.addEdge(file.versions[parent], change)
			}
		}
	}
	observations := map[string][]*operation{}
	for _, each := range file.operations {
		if each.Result != resultOK || file.versions[each.Version] == nil {
			continue
		}
		known := observations[each.Site]
		endedCount := sort.Search(len(known), func(index int) bool { return !known[index].End.Before(each.Start) })
		for _, earlier := range known[max(0, endedCount-orderWindow):endedCount] {
			switch {
			case isExempt[earlier.Version] && c.faults.lostDisk(each.Site, earlier.End, each.End):
			case earlier.Kind != kindRead && each.Version < earlier.Version && file.getLineage(earlier.Version)[each.Version]:
				c.addViolation(ruleOwnSave, "%v after %v", each, earlier)
			case earlier.Kind != kindDelete && each.Kind != kindDelete: // A delete yields to a concurrent save.
				graph.addEdge(earlier, each)
			}
		}
		observations[each.Site] = append(known, each)
	}
	if cycle := graph.findCycle(); cycle != nil {
		c.addViolation(ruleOrder, "cycle of %d edges: %v", len(cycle), cycle[max(0, len(cycle)-6):])
		return nil
	}
	return graph
}
