package main

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// The rules. Each is one way to break a promise.
const (
	ruleLostEdit      = "P1, P2: an acknowledged or read version is lost"
	ruleFalseConflict = "P2: a conflict copy has no collision"
	ruleCopyName      = "P2: a conflict copy is repeated or names the wrong site"
	ruleWrongContent  = "P3: a read returned bytes that are not one saved version"
	ruleOrder         = "P3: versions appeared out of order"
	ruleStale         = "P3: a change took over 30 s to appear"
	ruleVanished      = "P3: a file that nobody deleted is absent"
	ruleDiverged      = "P3: the sites' final trees differ or are unreadable"
	ruleOwnSave       = "P4: a site does not show its own save"
	ruleCachedRead    = "P5: a cached file was unreadable"
	ruleSlowOperation = "P5: an operation waited over 5 s in an outage"
	ruleUnavailable   = "P5: an operation failed without a fault that explains it"
	ruleFullJournal   = "P5: the journal's limit is not kept, or a refused save is visible"
	ruleRename        = "directory rename: a file stayed under the old name"
)

const freshnessLimit = 30 * time.Second

// fileHistory is everything that happened to one name.
type fileHistory struct {
	name       string
	operations []*operation // By end time.
	changes    []*operation // Saves and deletes, by version.
	versions   map[uint64]*operation
	// predecessors is the result of findPredecessors.
	predecessors map[uint64][]uint64
	// firstRead and firstRemoteRead hold when a version was first read anywhere, and at a site other than its own.
	firstRead, firstRemoteRead map[uint64]time.Time
}

type checker struct {
	*report
	recorded *history
	faults   faultLog
}

// checkHistory checks every rule.
func checkHistory(recorded *history, faults []fault) *report {
	c := &checker{report: &report{violations: map[string][]string{}, counts: map[string]int{}}, recorded: recorded, faults: faults}
	for _, each := range faults {
		c.counts["fault: "+each.Action]++
	}
	c.counts["arrivals without a free session"] = int(recorded.SkippedArrivals)
	files := c.groupByFile()
	survivors := c.checkFinalTrees(files)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		file := files[name]
		c.checkContent(file)
		c.checkSurvival(file, survivors[name])
		c.checkFreshness(file, c.checkOrder(file))
		c.checkPresence(file)
		c.checkAvailability(file)
	}
	c.checkFullJournal()
	c.checkRenameFreshness()
	return c.report
}

func (c *checker) groupByFile() map[string]*fileHistory {
	files := map[string]*fileHistory{}
	for index := range c.recorded.Operations {
		each := &c.recorded.Operations[index]
		c.counts[each.Kind+": "+each.Result]++
		if files[each.File] == nil {
			files[each.File] = &fileHistory{name: each.File, versions: map[uint64]*operation{},
				firstRead: map[uint64]time.Time{}, firstRemoteRead: map[uint64]time.Time{}}
		}
		file := files[each.File]
		file.operations = append(file.operations, each)
		if each.Kind == kindSave || each.Kind == kindDelete {
			file.changes, file.versions[each.Version] = append(file.changes, each), each
		}
	}
	for _, file := range files {
		slices.SortFunc(file.changes, func(a, b *operation) int { return cmp.Compare(a.Version, b.Version) })
		slices.SortFunc(file.operations, func(a, b *operation) int { return a.End.Compare(b.End) })
		file.predecessors = file.findPredecessors()
		for _, read := range file.operations {
			if save := file.versions[read.Version]; read.Kind == kindRead && read.Result == resultOK && save != nil {
				keepEarliest(file.firstRead, read.Version, read.End)
				if read.Site != save.Site {
					keepEarliest(file.firstRemoteRead, read.Version, read.End)
				}
			}
		}
	}
	return files
}

func keepEarliest[K comparable](times map[K]time.Time, key K, candidate time.Time) {
	if known, exists := times[key]; !candidate.IsZero() && (!exists || candidate.Before(known)) {
		times[key] = candidate
	}
}

// getLineage returns versions and all their ancestors.
func (f *fileHistory) getLineage(versions ...uint64) map[uint64]bool {
	lineage := map[uint64]bool{}
	for pending := slices.Clone(versions); len(pending) > 0; pending = pending[1:] {
		if change := f.versions[pending[0]]; change != nil && !lineage[change.Version] {
			lineage[change.Version] = true
			pending = append(pending, change.Parents...)
		}
	}
	return lineage
}

// mayBeLostWithDisk reports whether a change can have been unstored when its gateway lost its disk.
func (c *checker) mayBeLostWithDisk(file *fileHistory, change *operation) bool {
	return slices.ContainsFunc(c.faults.getDiskLosses(change.Site), func(loss fault) bool {
		storedBy := c.faults.getStoreDeadline(change.Site, change.End, storeDelay)
		if remoteRead, exists := file.firstRemoteRead[change.Version]; exists && remoteRead.Before(storedBy) {
			storedBy = remoteRead
		}
		return change.Start.Before(loss.Start.Add(faultMargin)) && storedBy.After(loss.Start)
	})
}
