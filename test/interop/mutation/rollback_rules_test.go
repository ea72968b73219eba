//go:build interop

package mutation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The simulation's store never loses a write.
func TestRollbackTestsFailWithoutEachRule(t *testing.T) {
	t.Parallel()
	for testName, removal := range map[string]edit{
		"TestRolledBackBucketTakesNoSaveUntilTheIndexesAreRebuilt": {"replication/feed/gap.go", "l.guard.checkFeed(ctx, !last.isProbed)", "error(nil)"},
		"TestBusySitesStopSoonAfterRollbackWithoutOutage":          {"replication/feed/rollback.go", "failure == nil && shouldList &&", "false &&"},
		"TestSequencerThatStartsAfterRollbackIsNotUsed":            {"replication/feed/session.go", "response.Position >= s.minPosition", "true"},
	} {
		packagePath := "./internal/replication/feed"
		if removal.path == "replication/feed/gap.go" {
			packagePath = "./test/scenarios"
		}
		output, err := runGoWithEdits(t, []edit{removal}, "test", "-vet=off", "-run", testName, packagePath)
		require.Error(t, err, "%s", output)
		require.Contains(t, string(output), "--- FAIL: "+testName)
	}
}
