package main

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// checkFinalTrees compares the sites, checks the conflict copies, and returns the surviving versions of each name.
// Backup and temporary files are not survivors.
func (c *checker) checkFinalTrees(files map[string]*fileHistory) map[string][]uint64 {
	merged := map[string]finalFile{}
	for _, tree := range c.recorded.FinalTrees {
		for name, found := range tree {
			if merged[name].Result == "" {
				merged[name] = found
			}
		}
	}
	survivors := map[string][]uint64{}
	copies := map[uint64]string{}
	for _, name := range slices.Sorted(maps.Keys(merged)) {
		expected := merged[name]
		for site, tree := range c.recorded.FinalTrees {
			if found, exists := tree[name]; !exists || found.Size != expected.Size || (found.Result != "" && found != expected) {
				c.addViolation(ruleDiverged, "%s has %q as %+v (listed: %t), another site as %+v", site, name, found, exists, expected)
			}
		}
		if strings.HasPrefix(name, largeDirectoryOld+"/") {
			c.addViolation(ruleRename, "%q", name)
		}
		original, copySite := parseConflictCopy(name)
		if !strings.HasSuffix(name, documentExtension) {
			if copySite != "" {
				c.counts["conflict copies of backup and temporary files"]++
			}
			continue
		}
		file := files[original]
		switch {
		case file != nil && expected.Result == resultEmpty && file.hasFailedCreate():
			c.counts["empty files left by a failed create"]++
		case expected.Result != resultOK && expected.Result != resultCorrupt && expected.Result != resultEmpty:
			c.addViolation(ruleDiverged, "%q: result %q", name, expected.Result)
		case expected.Result != resultOK || file == nil || file.versions[expected.Version] == nil:
			c.addViolation(ruleWrongContent, "%q ends as %+v", name, expected)
		default:
			survivors[original] = append(survivors[original], expected.Version)
			if copySite == "" {
				c.checkFinalVersion(file, expected.Version)
				continue
			}
			save := file.versions[expected.Version]
			if other, isRepeated := copies[save.Version]; isRepeated || save.Site != copySite {
				c.addViolation(ruleCopyName, "%q holds %v; other copy: %q", name, save, other)
			}
			copies[save.Version] = name
			c.checkConflictCopy(file, name, save)
		}
	}
	c.counts["final files"] = len(merged)
	return survivors
}

func (f *fileHistory) hasFailedCreate() bool {
	return slices.ContainsFunc(f.changes, func(change *operation) bool {
		return change.Style == styleCreate && change.Result != resultOK && change.Result != resultExists
	})
}

// checkFinalVersion checks that the name does not end with a refused version, or one that a later change replaced.
func (c *checker) checkFinalVersion(file *fileHistory, version uint64) {
	if save := file.versions[version]; save.Result == resultDiskFull {
		c.addViolation(ruleFullJournal, "the file ends as %v", save)
	}
	for _, change := range file.changes {
		if change.Result == resultOK && slices.Contains(change.Parents, version) && !c.mayBeLostWithDisk(file, change) {
			c.addViolation(ruleOrder, "the file ends as version %d despite %v", version, change)
		}
	}
}

// checkConflictCopy looks for another client's change that is neither an ancestor nor a descendant of the copied save.
// Without one, only the loss of a gateway's disk can explain the copy.
func (c *checker) checkConflictCopy(file *fileHistory, name string, copied *operation) {
	c.counts["conflict copies"]++
	ancestors := file.getCausalHistory(copied.Version)
	descendants := map[uint64]bool{copied.Version: true}
	isBaseLost := false
	for _, change := range file.changes {
		descendants[change.Version] = descendants[change.Version] ||
			slices.ContainsFunc(file.predecessors[change.Version], func(parent uint64) bool { return descendants[parent] })
		isSameClient := change.Site == copied.Site && change.Session == copied.Session
		if !isSameClient && change.Result != resultExists && !ancestors[change.Version] && !descendants[change.Version] {
			return
		}
		isBaseLost = isBaseLost || (change != copied && descendants[change.Version] && c.spansDiskLoss(change)) ||
			(change.Version > copied.Version && change.Style == styleCreate && c.faults.lostDisk(change.Site, time.Time{}, change.End))
	}
	switch {
	case isBaseLost:
		c.counts["stated limit: extra copy by a client whose base may have been lost with a disk"]++
	case c.mayBeRestoredAsPending(copied):
		c.counts["stated limit: extra copy of a save that was pending on a restored disk"]++
	default:
		c.addViolation(ruleFalseConflict, "%q holds %v", name, copied)
	}
}

// mayBeRestoredAsPending reports whether save can have been unstored in a copy of its gateway's disk that was
// restored later. Once its stored version has been collected, nothing shows that it was stored.
func (c *checker) mayBeRestoredAsPending(save *operation) bool {
	return c.faults.hasFault(save.Start, c.faults.getStoreDeadline(save.Site, save.End, storeDelay), func(snapshot fault) bool {
		return snapshot.Node == save.Site && snapshot.Action == actionSnapshot && slices.ContainsFunc(c.faults, func(restore fault) bool {
			return restore.Node == save.Site && restore.Action == actionOldDisk && restore.Start.After(snapshot.Start)
		})
	})
}

// spansDiskLoss reports whether the gateway lost its disk between an editor's load and its save.
func (c *checker) spansDiskLoss(change *operation) bool {
	return !change.Loaded.IsZero() && c.faults.lostDisk(change.Site, change.Loaded, change.End)
}

// checkSurvival checks that each acknowledged or read version survives, or that a client that had loaded it
// saved a survivor or deleted it.
func (c *checker) checkSurvival(file *fileHistory, survivors []uint64) {
	for _, change := range file.changes {
		if change.mayHaveDeleted() {
			survivors = append(survivors, change.Version)
		}
		if change.Result == resultOK && !change.Loaded.IsZero() && change.Start.Sub(change.Loaded) > freshnessLimit {
			c.counts["saves over 30 s after their load"]++
		}
	}
	kept := file.getLineage(survivors...)
	for _, save := range slices.Backward(file.changes) {
		_, wasRead := file.firstRead[save.Version]
		if kept[save.Version] || save.Kind != kindSave || (save.Result != resultOK && !wasRead) {
			continue
		}
		if c.mayBeLostWithDisk(file, save) {
			c.counts["stated limit: unstored save lost with its gateway's disk"]++
			continue
		}
		// The ancestors share this version's fate, and are not reported again.
		maps.Copy(kept, file.getLineage(save.Version))
		c.addViolation(ruleLostEdit, "%v", save)
	}
}
