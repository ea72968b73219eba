package main

import (
	"strings"
	"time"
)

const (
	// outageTimeLimit is the documented 5 s, including the other requests of the operation.
	outageTimeLimit = 5 * time.Second
	// recoveryTime is how long after an outage a gateway may still treat the store as unreachable.
	recoveryTime = 5 * time.Second
)

// checkAvailability checks that a running gateway fails only uncached reads in an outage, and saves to a full journal.
func (c *checker) checkAvailability(file *fileHistory) {
	lastUse := map[string]*operation{}
	for _, each := range file.operations {
		used := lastUse[each.Site]
		if each.Result == resultOK && (each.Kind == kindRead || each.Kind == kindSave) {
			lastUse[each.Site] = each
		} else if isDeletable(file.name) && (each.Kind == kindDelete || each.Result == resultNotFound) {
			delete(lastUse, each.Site) // The site has shown the name absent, so the next file under it need not be cached.
		}
		if c.faults.wasStopped(each.Site, each.Start, each.End) {
			continue
		}
		isOutage := c.faults.wasDisconnected(each.Site, each.Start.Add(-recoveryTime), each.End)
		if isOutage {
			c.counts["in an outage: "+each.Kind+": "+each.Result]++
		}
		c.checkDuration(each)
		switch {
		case each.Result == resultDiskFull:
			if !c.mayMeetFullJournal(each) {
				c.addViolation(ruleUnavailable, "%v", each)
			}
		case each.Result == resultError && each.Kind == kindRead && isOutage:
			if used != nil && used.End.Before(each.Start) && !c.faults.lostDisk(each.Site, used.Start, each.End) {
				c.addViolation(ruleCachedRead, "%v after %v", each, used)
			}
		case each.Result == resultError, each.Result == resultDisconnected, each.Result == resultNotFound && each.Kind == kindSave:
			c.addViolation(ruleUnavailable, "%v", each)
		}
	}
}

// mayMeetFullJournal reports whether candidate is a save at the site whose journal was filled, during its outage or
// the 30 s after it. Deletes and renames have reserved room.
func (c *checker) mayMeetFullJournal(candidate *operation) bool {
	return candidate.Kind == kindSave && candidate.Site == c.recorded.FillSite &&
		c.faults.wasDisconnected(candidate.Site, candidate.Start.Add(-freshnessLimit), candidate.End)
}

// checkDuration checks that an operation which overlaps an outage ends in time. Once the store is back,
// a full journal delays saves by design, for at most the 30 s that it may take to drain.
func (c *checker) checkDuration(checked *operation) {
	duration := checked.End.Sub(checked.Start) - checked.IdleTime
	switch {
	case duration <= outageTimeLimit:
	case !c.faults.wasDisconnected(checked.Site, checked.Start, checked.End):
		c.counts["operations over 5 s outside an outage"]++
	case c.mayMeetFullJournal(checked) && duration <= freshnessLimit &&
		!c.faults.wasDisconnected(checked.Site, checked.Start.Add(outageTimeLimit), checked.End):
		c.counts["saves delayed by a full journal after its outage"]++
	default:
		c.addViolation(ruleSlowOperation, "%v", checked)
	}
}

// checkFullJournal checks that the cut-off site accepted at most a journal of fill files, and refused one only
// after at least half a journal.
func (c *checker) checkFullJournal() {
	if c.recorded.FillSite == "" {
		return
	}
	acceptedBytes, refusedCount := 0, 0
	for _, each := range c.recorded.Operations {
		if each.Kind != kindSave || !strings.HasPrefix(each.File, fillDirectory+"/") {
			continue
		}
		if each.Result == resultOK && refusedCount == 0 {
			acceptedBytes += each.Size
		} else if each.Result == resultDiskFull {
			refusedCount++
		}
	}
	c.counts["MiB accepted before the journal was full"] = acceptedBytes >> 20
	if refusedCount == 0 || acceptedBytes > c.recorded.JournalBytes || acceptedBytes < c.recorded.JournalBytes/2 {
		c.addViolation(ruleFullJournal, "%s accepted %d bytes for a journal of %d, and refused %d saves",
			c.recorded.FillSite, acceptedBytes, c.recorded.JournalBytes, refusedCount)
	}
}
