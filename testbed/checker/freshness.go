package checker

import (
	"slices"
	"time"
)

// visibilityDeadlines maps a version to the time from which one site must show it or an edit of it. Zero means never.
type visibilityDeadlines map[*version]time.Time

// computeVisibilityDeadlines returns the deadlines of every site that used the file.
//
// Clients cannot see when a save is stored, so the 30 seconds run from its acknowledgement while both
// sites are connected, or from its first read at another site while the reading site is connected.
func (c *checker) computeVisibilityDeadlines(file *fileHistory) map[string]visibilityDeadlines {
	firstRemoteReads := map[*version]time.Time{}
	bySite := map[string]visibilityDeadlines{}
	for _, operation := range file.operations {
		bySite[operation.Site] = visibilityDeadlines{}
		if v := file.getObservedVersion(operation); v != nil && operation.Site != v.save.Site {
			firstRemoteReads[v] = getEarlier(firstRemoteReads[v], operation.End)
		}
	}
	for site, deadlines := range bySite {
		for _, v := range slices.Backward(file.saves) {
			if v.save.Outcome == OutcomeOK {
				deadlines[v] = getEarlier(deadlines[v], c.timeline.computeDeadline(v.save.End, site, v.save.Site))
			}
			if readTime, isRead := firstRemoteReads[v]; isRead {
				deadlines[v] = getEarlier(deadlines[v], c.timeline.computeDeadline(readTime, site))
			}
			if v.parent != nil {
				deadlines[v.parent] = getEarlier(deadlines[v.parent], deadlines[v])
			}
		}
	}
	return bySite
}

// isDue reports whether the site of operation had to show v, or an edit of it, when operation started.
func (f *fileHistory) isDue(v *version, operation *Operation) bool {
	deadline := f.deadlines[operation.Site][v]
	return !deadline.IsZero() && operation.Start.After(deadline)
}

// checkFreshness checks that no read returns a version, or no file, once a later edit is due at its site.
func (c *checker) checkFreshness(file *fileHistory) {
	firstUses := file.findFirstUses()
	for _, read := range file.operations {
		v := file.getObservedVersion(read)
		// checkRead reports the absence of a file that the site has used.
		isAbsent := read.Outcome == OutcomeNotFound && !firstUses.isBefore(read) && !file.mayBeMissing(read)
		if read.Kind != KindRead || (v == nil && !isAbsent) {
			continue
		}
		successors := file.saves
		if v != nil {
			successors = v.children
		}
		if index := slices.IndexFunc(successors, func(successor *version) bool { return file.isDue(successor, read) }); index >= 0 {
			c.addViolation(RuleStale, file.path, "%s, but %s was due at %s", read, successors[index].save, formatTime(file.deadlines[read.Site][successors[index]]))
		}
		if v != nil && v.save.Site != read.Site && file.isDue(v, read) {
			c.result.Coverage["read: of a remote save whose 30 s had passed"]++
		}
	}
}
