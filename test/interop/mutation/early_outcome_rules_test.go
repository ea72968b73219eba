//go:build interop

package mutation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/simulation"
)

func TestSimulationFailsWithoutJournaledEarlyOutcomes(t *testing.T) {
	checkMutations(t, map[string]mutation{"an early outcome survives a restart": {wrongOrder, []edit{
		{"replication/replica/early_outcome.go", "r.storeEarlyOutcomes(next.outcomes) != nil || r.Sync(ctx) != nil", "false"},
	}}}, simulation.Options{})
}

func TestSimulationFailsWithoutTheEarlyOutcomesOfALockFile(t *testing.T) {
	checkMutations(t, map[string]mutation{"a lock file follows the early outcomes that were shown": {needlessCopy, []edit{
		{"filesystem/staleness/lock_file.go", "taken.EarlySaveIds = t.ListEarlySaveIDs(key.DirectoryID)", ""},
	}}}, simulation.Options{Seed: 1333, HasExtendedWorkload: true}) // Seeds 1216 and 1332 have this failure with the rule too: journal/bugs/seeds-1216.md.
}

// Each rule has its own scenario, so one build removes them all.
func TestScenariosFailWithoutTheRulesOfEarlyOutcomesAndGroups(t *testing.T) {
	t.Parallel()
	const earlyOutcomes = "replication/replica/early_outcome.go"
	removals := []struct {
		testName string
		edit
	}{
		{"TestChangeOfAnEarlyOutcomeWaitsForTheFeed", edit{earlyOutcomes, "return !r.awaitsEarlyOutcome(target)", "return true"}},
		{"TestEarlyOutcomeNeedsItsIntentAndItsPredecessors", edit{earlyOutcomes, "slices.ContainsFunc(outcome.Version.Predecessors, isUndecided)", "isUndecided == nil"}},
		{"TestEarlyOutcomeKeepsItsDirectory", edit{"replication/replica/overlay.go", "occupiedIDs[outcome.DirectoryId] = true", "_ = outcome"}},
		{"TestSlowStoreKeepsTheOrderAfterALostRace", edit{"replication/feed/embedded_chains.go", "condition.Name == name", "false"}},
	}
	var edits []edit
	pattern := "^$"
	for _, removal := range removals {
		edits, pattern = append(edits, removal.edit), pattern+"|"+removal.testName
	}
	output, err := runGoWithEdits(t, edits, "test", "-vet=off", "-run", pattern, "./test/scenarios")
	require.Error(t, err, "%s", output)
	for _, removal := range removals {
		require.Contains(t, string(output), "--- FAIL: "+removal.testName)
	}
}
