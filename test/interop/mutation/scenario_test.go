//go:build interop

package mutation

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireScenarioFailure runs one scenario of the file fileStem.txt with removal applied.
func requireScenarioFailure(t *testing.T, fileStem, title string, removal edit) {
	testName := "TestScenarios/" + fileStem + "/" + strings.ReplaceAll(title, " ", "_")
	output, err := runGoWithEdits(t, []edit{removal}, "test", "-vet=off", "-run", testName, "./test/scenarios")
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), "--- FAIL: "+testName)
}

// Such a cycle is too rare for the simulation's seeds.
func TestUploadsDeadlockWithoutTheSearchForCycles(t *testing.T) {
	requireScenarioFailure(t, "upload_cycles", "changes that wait for each other after several lost races are stored",
		edit{"replication/uploader/cycle.go", "if len(candidates) == 0 ||", "if true ||"})
}

// Seeds found these bugs, but a change of the product can shift a seed so that it passes without the fix. One build removes all fixes.
func TestScenariosFailWithoutTheFixesOfOldSeeds(t *testing.T) {
	t.Parallel()
	removals := map[string]edit{
		"stream_conflicts/a stream reaches a conflict copy that has been renamed": {
			"replication/uploader/combine.go", "key, target, err = r.FindDocumentCopy(u.task.key.DirectoryID, written, seenSequence)", "_ = seenSequence",
		},
		"upload_cycles/an edit that is renamed three times keeps a name although its first name loses two races": {
			"replication/uploader/superseded.go", "findDetachedTombstone(r, superseded); tombstone != nil", "findDetachedTombstone(r, superseded); false",
		},
	}
	edits := []edit{{"replication/loads/store.go", "e.syncJournal(ctx)\n", ""}}
	testNames := []string{"TestJournalIsSyncedBeforeABatchIsStored"}
	for title, removal := range removals {
		edits, testNames = append(edits, removal), append(testNames, "TestScenarios/"+strings.ReplaceAll(title, " ", "_"))
	}
	output, err := runGoWithEdits(t, edits, "test", "-vet=off", "-run", strings.Join(testNames, "|"), "./test/scenarios", "./internal/replication/loads")
	require.Error(t, err, "%s", output)
	for _, testName := range testNames {
		require.Contains(t, string(output), "--- FAIL: "+testName)
	}
}
