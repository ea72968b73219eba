package files

import (
	"os"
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

// The control case has a name that does not look temporary.
func TestNewDocumentWithTemporaryNameShowsTheLaterSave(t *testing.T) {
	name := "E2024001"
	if selectOpenBugCase(t) {
		name = "estimate"
	}
	runTwoSites(t, func(_ *testing.T, alice, _, remote *testClient) {
		alice.save(name, "own")
		time.Sleep(500 * time.Millisecond)
		remote.save(name, "other")
		time.Sleep(time.Minute)
		alice.requireContent(name, "other")
		alice.requireContent(name+" (conflict site0)", "own")
	})
}
