//go:build interop

package mutation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The simulation's store never loses a write.
func TestRollbackTestsFailWithoutEachRule(t *testing.T) {
	t.Parallel()
	for testName, test := range map[string]struct {
		packagePath string
		removal     edit
	}{
		"TestRolledBackBucketTakesNoSaveUntilTheIndexesAreRebuilt": {"./test/scenarios", edit{"replication/feed/rollback.go", "if g == nil {\n\t\treturn task()", "if true {\n\t\treturn task()"}},
		"TestBusySitesStopSoonAfterRollbackWithoutOutage":          {"./internal/replication/feed", edit{"replication/feed/rollback.go", "var unlisted Cursor", "shouldList = false\nvar unlisted Cursor"}},
		"TestGapAfterLastCheckedBatchIsNoticed":                    {"./internal/replication/feed", edit{"replication/feed/rollback.go", "cursor.Position > listedPosition", "false"}},
		"TestGapThatEndsAtLastCheckedBatchIsNoticed":               {"./internal/replication/feed", edit{"replication/feed/rollback.go", "cursor.Position > checkedCursor.Position", "false"}},
		"TestSequencerThatStartsAfterRollbackIsNotUsed":            {"./internal/replication/feed", edit{"replication/feed/session.go", "response.Position >= s.minPosition", "true"}},
	} {
		output, err := runGoWithEdits(t, []edit{test.removal}, "test", "-vet=off", "-run", testName, test.packagePath)
		require.Error(t, err, "%s", output)
		require.Contains(t, string(output), "--- FAIL: "+testName)
	}
}
