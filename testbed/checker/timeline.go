package checker

import (
	"slices"
	"time"

	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

// timeline holds each node's faults, ordered by start time.
type timeline map[string][]Fault

func newTimeline(faults []Fault) timeline {
	byNode := timeline{}
	for _, fault := range faults {
		if !fault.hasAction(cluster.SlowStore, cluster.SlowDisk) { // Slowness excuses nothing.
			byNode[fault.Node] = append(byNode[fault.Node], fault)
		}
	}
	for node := range byNode {
		// A site is also cut off by an outage of the whole store. The failure of
		// one store node or of the sequencers excuses nothing.
		if node != WholeStore {
			byNode[node] = append(byNode[node], byNode[WholeStore]...)
		}
	}
	for _, faults := range byNode {
		slices.SortFunc(faults, func(a, b Fault) int { return a.Start.Compare(b.Start) })
	}
	return byNode
}

func (t timeline) getFaults(site string) []Fault {
	if faults, exists := t[site]; exists {
		return faults
	}
	return t[WholeStore]
}

// computeDeadline returns the end of the first 30 seconds after start in which all of sites were connected.
func (t timeline) computeDeadline(start time.Time, sites ...string) time.Time {
	for previousStart := (time.Time{}); !start.Equal(previousStart); {
		previousStart = start
		for _, site := range sites {
			for _, fault := range t.getFaults(site) {
				if fault.End.After(start) && !fault.Start.After(start.Add(workload.VisibilityTimeout)) {
					start = fault.End
				}
			}
		}
	}
	return start.Add(workload.VisibilityTimeout)
}

// computeDisconnectedTime returns the longest part of the operation for which one fault cut its site off.
func (t timeline) computeDisconnectedTime(operation *Operation) (longest time.Duration) {
	for _, fault := range t.getFaults(operation.Site) {
		// These two let some requests through, so a read may make progress.
		if overlaps(fault, operation) && !fault.hasAction(cluster.ThrottleStore, cluster.FlapLink) {
			end := getEarlier(fault.End, operation.End)
			longest = max(longest, min(end.Sub(fault.Start), end.Sub(operation.Start)))
		}
	}
	return longest
}

// isGatewayStopped reports whether the site's gateway was down or paused while the operation ran.
func (t timeline) isGatewayStopped(operation *Operation) bool {
	return slices.ContainsFunc(t[operation.Site], func(fault Fault) bool {
		return fault.Node == operation.Site && !fault.hasAction(cluster.Partition, cluster.FlapLink) && overlaps(fault, operation)
	})
}

// hasFault reports whether one of sites was stopped or cut off between start and end.
func (t timeline) hasFault(sites []string, start, end time.Time) bool {
	return slices.ContainsFunc(sites, func(site string) bool {
		return slices.ContainsFunc(t.getFaults(site), func(fault Fault) bool { return overlaps(fault, &Operation{Start: start, End: end}) })
	})
}

// isResetByPowerLoss reports whether the operation failed promptly on a connection that had received
// nothing since its gateway returned from a power loss. Such a session can only be reset, and only once.
func (t timeline) isResetByPowerLoss(operation *Operation) bool {
	if operation.LastResponse.IsZero() || operation.End.Sub(operation.Start) > readFailureTimeout {
		return false
	}
	return slices.ContainsFunc(t[operation.Site], func(fault Fault) bool {
		return fault.Node == operation.Site && fault.Action == ActionPowerLoss && operation.LastResponse.Before(fault.End) && fault.End.Before(operation.Start)
	})
}

func (f Fault) hasAction(actions ...cluster.Action) bool {
	return slices.Contains(actions, cluster.Action(f.Action))
}

func overlaps(fault Fault, operation *Operation) bool {
	return !fault.Start.After(operation.End) && !fault.End.Before(operation.Start)
}
