//go:build interop

package mutation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/simulation"
)

func TestSimulationFailsWithoutTheCheckOfASource(t *testing.T) {
	checkMutations(t, map[string]mutation{
		"the packs of another file are checked before they are named": {"names the deleted pack", []edit{
			{"storage/cache/sources.go", "s.checked.Wait(ctx) == nil && s.err == nil", "true"},
		}},
	}, simulation.Options{})
}

// The simulation damages no pack, and its saves do not outlive the acknowledgement of a collection that followed them.
func TestCacheTestsFailWithoutEachRuleOfReuse(t *testing.T) {
	removals := map[string]edit{
		"TestPacksOfASourceAreHeldBeforeTheirCheck":     {"storage/cache/holds.go", ", local.sourceChunks)", ")"},
		"TestSaveAsUsesOnlyThePacksOfTheCheckedVersion": {"storage/cache/content_check.go", "check.LayoutDigest != nil &&", "false &&"},
		"TestSaveAsOfAnUnusableSourceUploadsEverything": {"storage/cache/content_check.go", "return verifyCheckRead(reads[index], object)", "_ = object; return nil"},
	}
	var edits []edit
	for _, removal := range removals {
		edits = append(edits, removal)
	}
	// One build serves all, since each test meets only its own rule.
	output, err := runGoWithEdits(t, edits, "test", "-vet=off", "-run", "Source|SaveAs", "./internal/storage/cache")
	require.Error(t, err, "%s", output)
	for testName := range removals {
		require.Contains(t, string(output), "--- FAIL: "+testName)
	}
}
