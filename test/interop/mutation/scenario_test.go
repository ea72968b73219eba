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
