package presence

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The tests in this file are expected failures. Scripts in test/regression run them.

// selectOpenBugCase skips the test unless its script runs it.
func selectOpenBugCase(t *testing.T) (isControl bool) {
	selected := os.Getenv("SITEFS_OPEN_BUG_CASE")
	if selected == "" {
		t.Skip(`expected failure: SITEFS_OPEN_BUG_CASE is empty, expected "bug" or "control"`)
	}
	return selected == "control"
}

func TestDocumentsStayListedWhenTheSequencersFail(t *testing.T) {
	isControl := selectOpenBugCase(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		london, paris := f.startOffice("london", true), f.startOffice("paris", true)
		london.setWriters("plan.dwg")
		time.Sleep(5 * time.Minute)
		require.Len(t, paris.listPaths(""), 1)
		london.sequencer.isDown.Store(!isControl)
		paris.sequencer.isDown.Store(!isControl)
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			require.Len(t, paris.listPaths(""), 1, "the open document is not listed")
		}
	})
}
