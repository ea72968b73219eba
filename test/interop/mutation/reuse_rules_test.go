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

func TestSimulationFailsWithoutEachRuleOfTheLateCheck(t *testing.T) {
	const expectedFailure = "names a damaged chunk"
	checkMutations(t, map[string]mutation{
		"a restart resumes the check from the journal's bytes": {expectedFailure, []edit{
			{"storage/cache/pack.go", "if local != nil && len(uploaded.UncheckedChunks) > 0 {", "if false {"},
		}},
		"a check outlasts an outage": {expectedFailure, []edit{
			{"storage/cache/late_check.go", "if l.attempted.Set(); err == nil {", "if l.attempted.Set(); err == nil || c.lifetime.Err() == nil {"},
		}},
		"a verified range counts only for its version of the pack": {expectedFailure, []edit{
			{"storage/cache/verified_packs.go", "known.VersionDigest == part.VersionDigest && ", ""},
		}},
	}, simulation.Options{})
}

// The simulation damages no pack of another file, and its saves do not outlive the acknowledgement of a collection that followed them.
func TestCacheTestsFailWithoutEachRuleOfReuse(t *testing.T) {
	removals := map[string]edit{
		"TestPacksOfASourceAreHeldBeforeTheirCheck":     {"storage/cache/holds.go", ", local.sourceChunks)", ")"},
		"TestSaveAsUsesOnlyThePacksOfTheCheckedVersion": {"storage/cache/content_check.go", "check.LayoutDigest != nil &&", "false &&"},
		"TestSaveAsOfAnUnusableSourceUploadsEverything": {"storage/cache/verified_packs.go", "verifyCheckRead(read, object); err != nil", "verifyCheckRead(read, object); false"},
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
