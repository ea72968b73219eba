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

// subscribedVersionCount is how many versions of a file a site fetches after each use.
const subscribedVersionCount = 3

// findLastUse returns the last successful operation on file at the site of read, or nil. A read in an outage can
// fetch nothing, so it counts only once the site has been connected for 30 seconds.
func (c *checker) findLastUse(file *fileHistory, read *Operation) *Operation {
	for _, use := range slices.Backward(file.operations) {
		if use.Site != read.Site || !use.End.Before(read.Start) || file.getObservedVersion(use) == nil {
			continue
		}
		if use.Kind == KindSave || !c.timeline.isCutOff(use) || c.timeline.computeDeadline(use.End, use.Site).Before(read.Start) {
			return use
		}
	}
	return nil
}

// mayEndSubscription reports whether v, which read returned, can be at least subscribedVersionCount versions after
// lastUse, which may be nil. The site need not have fetched its successors.
func (f *fileHistory) mayEndSubscription(v *version, lastUse, read *Operation) bool {
	if lastUse == nil {
		return false
	}
	used, count := f.getObservedVersion(lastUse), 0
	for _, other := range f.saves {
		mayFollowUse := other != used && !isAncestor(other, used) && !f.isDue(other, lastUse)
		mayPrecedeRead := !isAncestor(v, other) && other.save.Start.Before(read.Start)
		// A save that never had a connection made no version.
		mayExist := other.save.Outcome != OutcomeDisconnected || !other.save.LastResponse.IsZero()
		if mayFollowUse && mayPrecedeRead && mayExist && other.save.Site != read.Site {
			count++
		} else if other == v {
			return false
		}
	}
	return count >= subscribedVersionCount
}

// checkFreshness checks that no read returns a version, or no file, once a later edit is due at its site. A site that
// is cut off must have only the versions that it fetches without a read.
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
		index := slices.IndexFunc(successors, func(successor *version) bool { return file.isDue(successor, read) })
		if index >= 0 && v != nil && c.timeline.isCutOff(read) && file.mayEndSubscription(v, c.findLastUse(file, read), read) {
			c.result.Coverage["read: in an outage, of the last version that a subscription fetched"]++
		} else if index >= 0 {
			c.addViolation(RuleStale, file.path, "%s, but %s was due at %s", read, successors[index].save, formatTime(file.deadlines[read.Site][successors[index]]))
		}
		if v != nil && v.save.Site != read.Site && file.isDue(v, read) {
			c.result.Coverage["read: of a remote save whose 30 s had passed"]++
		}
	}
}
