package main

import "slices"

// findPredecessors maps each change to its parents. For a create, these are the earlier deletes of versions that
// its site had shown: the create follows those versions and does not collide with them.
func (f *fileHistory) findPredecessors() map[uint64][]uint64 {
	predecessors := map[uint64][]uint64{}
	for index, change := range f.changes {
		predecessors[change.Version] = slices.Clone(change.Parents)
		if change.Style != styleCreate {
			continue
		}
		wasShown := map[uint64]bool{}
		for _, each := range f.getObservationsBefore(change) {
			wasShown[each.Version] = true
		}
		for _, earlier := range f.changes[:index] {
			if earlier.mayHaveDeleted() && slices.ContainsFunc(earlier.Parents, func(parent uint64) bool { return wasShown[parent] }) {
				predecessors[change.Version] = append(predecessors[change.Version], earlier.Version)
			}
		}
	}
	return predecessors
}

func (o *operation) mayHaveDeleted() bool {
	return o.Kind == kindDelete && (o.Result == resultOK || o.Result == resultDisconnected)
}

// getObservationsBefore returns the successful reads and saves at the site of change that ended before it, by end time.
func (f *fileHistory) getObservationsBefore(change *operation) []*operation {
	return slices.DeleteFunc(slices.Clone(f.operations), func(each *operation) bool {
		return each.Site != change.Site || each.Result != resultOK || each.Kind == kindDelete || !each.End.Before(change.Start)
	})
}

// getCausalHistory returns version and its transitive predecessors. Unlike a lineage, it continues through creates.
func (f *fileHistory) getCausalHistory(version uint64) map[uint64]bool {
	versions := map[uint64]bool{version: true}
	for _, change := range slices.Backward(f.changes) {
		if versions[change.Version] {
			for _, predecessor := range f.predecessors[change.Version] {
				versions[predecessor] = true
			}
		}
	}
	return versions
}
