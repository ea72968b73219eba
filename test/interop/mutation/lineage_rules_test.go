//go:build interop

package mutation

import "testing"

// lineageMutations maps the title of a scenario in lineage.txt to the edit that must make it fail.
var lineageMutations = map[string]edit{
	"a cut-off revocation on a renamed file reaches a conflict copy at the old name": {
		"filesystem/namespace/lineage.go", "range ListNames(renamed, lineage.Members)", "range ListNames(renamed, nil)",
	},
	"a revocation on an archived file reaches a racing save that wins the reused old name": {
		"filesystem/namespace/lineage.go", "if racesRevocation(version, lineage) ||", "if",
	},
	"a file that an open handle brings back has the revocation of its last name": {
		"filesystem/namespace/lineage.go", "|| !continuesMember(state, names, version)", "",
	},
	"a revocation stays off a conflict copy that its author has seen, also when that is saved": {
		"filesystem/namespace/lineage.go", "entry.Sequence <= revocation.SeenSequence ||", "",
	},
}

func TestLineageScenarioFailsWithoutItsRule(t *testing.T) {
	for title, removal := range lineageMutations {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			requireScenarioFailure(t, "lineage", title, removal)
		})
	}
}
