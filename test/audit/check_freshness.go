package main

import (
	"slices"
	"strings"
	"time"
)

// slowSaveTime is the duration from which other sites may see the gap in a save that removes the name.
const slowSaveTime = 12 * time.Second

// getStoredTime returns the time from which a change counts as stored, or zero: when another site read it, or the
// start of its own site's first 30 connected seconds after acknowledging it.
func (c *checker) getStoredTime(file *fileHistory, change *operation) time.Time {
	stored := file.firstRemoteRead[change.Version]
	if change.Result == resultOK && !c.mayBeLostWithDisk(file, change) {
		if start := c.faults.getStoreDeadline(change.Site, change.End, freshnessLimit).Add(-freshnessLimit); stored.IsZero() || start.Before(stored) {
			return start
		}
	}
	return stored
}

// mustShow reports whether the site of read was connected for the 30 s before it, all of them after stored.
func (c *checker) mustShow(read *operation, stored time.Time) bool {
	windowStart := read.Start.Add(-freshnessLimit)
	return !stored.IsZero() && stored.Before(windowStart) && !c.faults.wasDisconnected(read.Site, windowStart, read.End)
}

// checkFreshness checks that no read returns a version 30 s after a later one in order was stored. The later one
// can be an edit or a delete of it, or the winner of a collision.
func (c *checker) checkFreshness(file *fileHistory, order orderGraph) {
	supersededTimes, isVisited := map[uint64]time.Time{}, map[uint64]bool{}
	var getSupersededTime func(uint64) time.Time
	getSupersededTime = func(version uint64) time.Time {
		if !isVisited[version] {
			isVisited[version] = true
			for successor := range order[version] {
				keepEarliest(supersededTimes, version, c.getStoredTime(file, file.versions[successor]))
				keepEarliest(supersededTimes, version, getSupersededTime(successor))
			}
		}
		return supersededTimes[version]
	}
	for _, read := range file.operations {
		if read.Kind != kindRead || read.Result != resultOK {
			continue
		}
		if superseded := getSupersededTime(read.Version); c.mustShow(read, superseded) {
			c.addViolation(ruleStale, "%v, whose successor was stored by %s", read, superseded.UTC().Format(time.TimeOnly))
		}
		if !c.faults.wasDisconnected(read.Site, read.Start.Add(-freshnessLimit), read.End) {
			c.counts["reads under the 30 s limit"]++
		}
	}
}

// checkPresence checks that a site finds a file once it has shown a version or has to, unless a delete or
// an interrupted save can have removed the name since.
func (c *checker) checkPresence(file *fileHistory) {
	shown := map[string][]*operation{}
	for _, each := range file.operations {
		switch {
		case each.Result == resultOK && (each.Kind == kindRead || each.Kind == kindSave) && file.versions[each.Version] != nil:
			shown[each.Site] = append(shown[each.Site], each)
		case each.Result == resultNotFound && each.Kind == kindList:
			c.addViolation(ruleVanished, "%v", each)
		case each.Result == resultNotFound && each.Kind == kindRead:
			c.checkAbsence(file, each, shown[each.Site])
		}
	}
}

// checkAbsence checks a read that found no file, after its site had shown the versions of earlier.
func (c *checker) checkAbsence(file *fileHistory, read *operation, earlier []*operation) {
	var lastDeleteEnd time.Time
	for _, change := range file.changes {
		if change.Start.After(read.End) {
			continue
		}
		if change.Kind == kindDelete && change.End.After(lastDeleteEnd) {
			lastDeleteEnd = change.End
		} else if c.explainsGap(file, change, read) {
			c.counts["reads in the gap of an interrupted save"]++
			return
		}
	}
	for _, observation := range slices.Backward(earlier) {
		save := file.versions[observation.Version]
		if observation.End.Before(read.Start) && save.Start.After(lastDeleteEnd) && !c.mayBeLostWithDisk(file, save) {
			c.addViolation(ruleVanished, "%v after %v", read, observation)
			return
		}
	}
	for _, save := range file.changes {
		if save.Kind == kindSave && save.Start.After(lastDeleteEnd) && c.mustShow(read, c.getStoredTime(file, save)) {
			c.addViolation(ruleStale, "%v after %v", read, save)
			return
		}
	}
}

// explainsGap reports whether save removed the name and was then slow or interrupted, and the site of read
// did not yet have to show that save or its retry. A refused save fails before it removes the name.
func (c *checker) explainsGap(file *fileHistory, save, read *operation) bool {
	if !removesName(save.Style) || save.Result == resultDiskFull ||
		(save.Result == resultOK && save.End.Sub(save.Start) <= slowSaveTime && !c.mayBeLostWithDisk(file, save)) {
		return false
	}
	return !slices.ContainsFunc(file.changes, func(later *operation) bool {
		return (later == save || slices.Contains(later.Parents, save.Version)) && c.mustShow(read, c.getStoredTime(file, later))
	})
}

// checkRenameFreshness checks that every site lists the large directory under its new name 30 s after any site
// other than the renaming one did.
func (c *checker) checkRenameFreshness() {
	var listings []*operation
	var stored time.Time
	for index := range c.recorded.Operations {
		each := &c.recorded.Operations[index]
		if each.Kind == kindList && each.Result == resultOK && strings.HasPrefix(each.File, largeDirectory+"/") {
			listings = append(listings, each)
			if !each.HasOldPath && (stored.IsZero() || each.End.Before(stored)) {
				stored = each.End
			}
		}
	}
	for _, listing := range listings {
		if c.mustShow(listing, stored) {
			c.counts["listings under the 30 s limit of the directory rename"]++
			if listing.HasOldPath {
				c.addViolation(ruleStale, "%v found the directory only under its old name", listing)
			}
		}
	}
}
