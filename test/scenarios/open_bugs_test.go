package scenarios

import (
	"os"
	"strconv"
	"testing"
	"time"
)

// The tests in this file are expected failures. Scripts in test/regression run them; see journal/strict-checks.md.

// selectOpenBugCase skips the test unless its script runs it.
func selectOpenBugCase(t *testing.T) (isControl bool) {
	selected := os.Getenv("SITEFS_OPEN_BUG_CASE")
	if selected == "" {
		t.Skip(`expected failure: SITEFS_OPEN_BUG_CASE is empty, expected "bug" or "control"`)
	}
	return selected == "control"
}

// runOpenScenarios runs testdata/open/NAME.txt, or NAME_control.txt for the control case.
func runOpenScenarios(t *testing.T, name string) {
	if selectOpenBugCase(t) {
		name += "_control"
	}
	runScenarios(t, "testdata/open/"+name+".txt", startCluster)
}

func TestPausedSaveCopiesOnlyTheEdits(t *testing.T) { runOpenScenarios(t, "paused_save") }

func TestNameStaysFreeForAStalledSave(t *testing.T) { runOpenScenarios(t, "stalled_save") }

// Goroutine order varies within a seed, so the bug shows in only some runs. The control case has a near bucket.
func TestContestedFilesOfABusyDirectoryStayFresh(t *testing.T) {
	latency := *busyLatency
	if selectOpenBugCase(t) {
		latency = time.Millisecond
	}
	for seed := 0; seed < 16 && !t.Failed(); seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			if age := runBusyDirectory(t, seed, latency)["contested"]; age >= 30*time.Second {
				t.Errorf("a contested save was pending for %s, expected under 30s", age)
			}
		})
	}
}

// The control case keeps no backup.
func TestSavesWithBackupsStayFreshOnASlowStore(t *testing.T) {
	if selectOpenBugCase(t) {
		checkSlowStoreFreshness(t, "delete first")
	} else {
		checkSlowStoreFreshness(t, "backup", "replaced backup", "dated backup", "deleted backup")
	}
}

func TestStalePatchOfAReadPageMakesOneCopy(t *testing.T) { runOpenScenarios(t, "page_read") }

func TestStalePatchWithAHeaderInOneOfficeMakesACopy(t *testing.T) {
	runOpenScenarios(t, "local_stale_patch")
}

func TestOldPathTakesNoNewFile(t *testing.T) { runOpenScenarios(t, "old_path_create") }

func TestOpenNewFileHidesNoRemoteSave(t *testing.T) { runOpenScenarios(t, "open_new_file") }

func TestCopyGetsLaterLockedIncrements(t *testing.T) { runOpenScenarios(t, "locked_increments") }
