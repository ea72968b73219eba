package checker

import (
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
)

// lockFilePrefix starts the name of an Office owner file.
const lockFilePrefix = "~$"

var conflictPattern = regexp.MustCompile(`^(.*) \(conflict ([^ ()/]+)(?: \d+)?\)(\.[^./]*)$`)

// parseConflictPath returns the original path and the site named in a conflict
// copy's path. Any other path is returned unchanged, with an empty site.
func parseConflictPath(filePath string) (originalPath, site string) {
	if match := conflictPattern.FindStringSubmatch(filePath); match != nil {
		return match[1] + match[3], match[2]
	}
	return filePath, ""
}

// checkFinalState checks that the sites agree, that every conflict copy is
// justified, and that every save survives or was edited into one that does.
func (c *checker) checkFinalState(files map[string]*fileHistory) {
	final := c.mergeFinalStates()
	isKept, isCopied := map[*version]bool{}, map[*version]bool{}
	for _, finalPath := range slices.Sorted(maps.Keys(final)) {
		originalPath, conflictSite := parseConflictPath(finalPath)
		if conflictSite != "" && strings.HasPrefix(path.Base(finalPath), lockFilePrefix) {
			c.addViolation(RuleNeedlessConflict, finalPath, "lock files never get a conflict copy")
		}
		file := files[originalPath]
		if file == nil {
			continue // A backup, lock or temporary file. Content that survives only there counts as lost.
		}
		v := file.versions[final[finalPath]]
		if v == nil {
			c.addViolation(RuleWrongContent, finalPath, "holds version %d, which was not saved to this file", final[finalPath])
			continue
		}
		isKept[v] = true
		if conflictSite == "" {
			continue
		}
		c.result.Coverage["conflict copies"]++
		if !file.mayHaveLost(v) {
			c.addViolation(RuleNeedlessConflict, finalPath, "holds %s, which lost no collision", v.save)
		} else if isCopied[v] || conflictSite != v.save.Site {
			c.addViolation(RuleConflictName, finalPath, "holds %s (already in another copy: %t)", v.save, isCopied[v])
		}
		isCopied[v] = true
	}
	for _, filePath := range slices.Sorted(maps.Keys(files)) {
		c.checkSurvivors(files[filePath], isKept, final)
	}
}

func (c *checker) checkSurvivors(file *fileHistory, isKept map[*version]bool, final map[string]uint64) {
	_, hasOriginal := final[file.path]
	hasSave := false
	for _, v := range slices.Backward(file.saves) {
		mustSurvive := v.save.Outcome == OutcomeOK || v.isObserved
		hasSave = hasSave || mustSurvive
		if len(v.children) > 1 {
			c.result.Coverage["collisions"] += len(v.children) - 1
		}
		if mustSurvive && !isKept[v] {
			rule := RuleLostSave
			if file.hasCollision(v) {
				rule = RuleLostCollision
			}
			c.addViolation(rule, file.path, "neither %s nor any edit of it is in the file or a conflict copy", v.save)
			isKept[v] = true // Report one violation for the lost branch.
		}
		if isKept[v] && v.parent != nil {
			isKept[v.parent] = true
		}
	}
	if hasSave && !hasOriginal {
		c.addViolation(RuleMissing, file.path, "the original name does not exist after settling")
	}
}

// mergeFinalStates returns the version under each path, and reports each path on which sites disagree.
func (c *checker) mergeFinalStates() map[string]uint64 {
	versions, sizes := map[string]uint64{}, map[string]int64{}
	sites := slices.Sorted(maps.Keys(c.history.Final))
	for _, site := range sites {
		for finalPath, file := range c.history.Final[site] {
			versions[finalPath], sizes[finalPath] = max(versions[finalPath], file.Version), file.SizeBytes
		}
	}
	for _, finalPath := range slices.Sorted(maps.Keys(versions)) {
		for _, site := range sites {
			file, exists := c.history.Final[site][finalPath]
			if file.Error != "" {
				c.addViolation(RuleWrongContent, finalPath, "final read at %s: %s", site, file.Error)
			} else if !exists || file.SizeBytes != sizes[finalPath] || (file.Version != 0 && file.Version != versions[finalPath]) {
				c.addViolation(RuleDiverged, finalPath, "%s has %+v (listed: %t), another site has version %d of %d bytes", site, file, exists, versions[finalPath], sizes[finalPath])
				break
			}
		}
	}
	return versions
}
