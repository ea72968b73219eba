package files

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

// The control case sends its write.
func TestWritableHandleLosesWriteOrHandleCaching(t *testing.T) {
	isControl := selectOpenBugCase(t)
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		file := alice.open("plan.dwg", forEditing.withLease(1))
		if isControl {
			file.write("v2")
		}
		if file.caching == cachingAll {
			require.NotEqual(t, cachingAll, alice.receiveBreak(10*time.Second+time.Millisecond))
		}
	})
}
