package desktop

// Some saves without a collision send the same requests as a stale editor's, so the replaced version must be listed
// as possibly overwritten. The maps hold the number of such saves by the name of the behavior. Any other notice is needless.
var (
	// blindSaveCounts are saves by a device of which the gateway has no load record of the replaced version.
	blindSaveCounts = map[string]int{"saves-over-unopened": 1, "moves-file-over": 1, "plots-over-colleague": 3}
	// reloadedSaveCounts are saves by a device that has loaded two versions, which only a lock file or text tells apart.
	reloadedSaveCounts = map[string]int{
		"turns": 2, "turns-in-one-office": 2, "turns-large-file": 2, "turns-loading-80-percent": 2, "turns-with-drawing-open": 1,
		"turns-with-scanner": 1, "turns-with-disposable-files": 2, "turns-after-crash": 1, "turns-while-traveling": 4, "turns-on-two-computers": 2,
	}
	// unprovenSaveCounts are the devices that update a database under locks. Each gets one auxiliary notice, which is notices-2.
	unprovenSaveCounts = map[string]int{"turns-at-database": 2, "database-shared-in-one-office": 3}
)

// getMaxNoticeCount returns how many notices the cell may leave if it has no collision.
func (c *cell) getMaxNoticeCount() int {
	name, hasLockFile, isText := c.behavior.name, c.application.lockPattern != "", c.format.name == formatText.name
	switch {
	case name == "turns-after-gateway-replaced" && !hasLockFile: // The older content was lost with the disk.
		return 1
	case name == "sole-editor-travels-and-returns" && !isText: // The lock file was in the other office.
		return 1
	case hasLockFile || isText:
		return blindSaveCounts[name]
	}
	return blindSaveCounts[name] + reloadedSaveCounts[name]
}
