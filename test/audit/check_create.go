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

// findBase returns the version that the session of create last loaded or saved, or else the latest base at its site,
// which the session inherits. It returns 0 if the history shows neither, or does not identify the session.
func (f *fileHistory) findBase(create *operation) uint64 {
	observations := f.getObservationsBefore(create)
	if create.Session == 0 || len(observations) == 0 {
		return 0
	}
	for _, each := range slices.Backward(observations) {
		if each.Session == create.Session {
			return each.Version
		}
	}
	return observations[len(observations)-1].Version
}

// findChangesSinceBase returns the base of change and the later changes up to the save deleted, if change created
// the name after a delete of that save. Otherwise it returns nil.
func (f *fileHistory) findChangesSinceBase(change, deleted *operation) (base *operation, changes []*operation) {
	if change.Style != styleCreate || (change.Result != resultOK && change.Result != resultDisconnected) ||
		!slices.ContainsFunc(f.predecessors[change.Version], func(deletion uint64) bool {
			return slices.Contains(f.predecessors[deletion], deleted.Version)
		}) {
		return nil, nil
	}
	if base = f.versions[f.findBase(change)]; base == nil {
		return nil, nil
	}
	baseHistory, deletedHistory := f.getCausalHistory(base.Version), f.getCausalHistory(deleted.Version)
	return base, slices.DeleteFunc(slices.Clone(f.changes), func(each *operation) bool {
		return !deletedHistory[each.Version] || baseHistory[each.Version]
	})
}

// isStaleCreate reports whether change created the name after a delete of the save deleted, with a base from before
// another site's save. The rule for stale editors then keeps deleted as a conflict copy.
func (f *fileHistory) isStaleCreate(change, deleted *operation) bool {
	_, changes := f.findChangesSinceBase(change, deleted)
	return slices.ContainsFunc(changes, func(save *operation) bool { return save.Kind == kindSave && save.Site != change.Site })
}

// hasBaseBeforeCollectedTombstone is like isStaleCreate, for a base that is another site's save and precedes
// an interval in which the name was deleted and a garbage collection ran.
func (c *checker) hasBaseBeforeCollectedTombstone(file *fileHistory, change, deleted *operation) bool {
	base, changes := file.findChangesSinceBase(change, deleted)
	for index := 1; index < len(changes); index++ {
		deletion, create := changes[index-1], changes[index]
		if base.Site != change.Site && deletion.Kind == kindDelete &&
			c.faults.hasFault(deletion.End, create.Start, func(each fault) bool { return each.Action == actionGC }) {
			return true
		}
	}
	return false
}
