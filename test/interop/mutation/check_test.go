//go:build interop

package mutation

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/checker"
	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/workload"
)

// probedRules maps keys of mutations to the kind of probe that must fail without the rule.
var probedRules = map[string]string{
	"a stream follows the renames of its file":                    "tag beside renames",
	"flushes do not split a save into partial writes":             "flushes in mid-save",
	"a save renames its own temporary file":                       "shared temporary name",
	"two devices behind one address have separate lines of edits": "two devices of a user",
}

// maskingRules maps keys of probedRules to the removal of another rule that also protects the probe's edit.
var maskingRules = map[string][]edit{
	"a stream follows the renames of its file":        {{"replication/uploader/combine.go", "if !merge.WritesUserStream(race) ||", "if true ||"}},
	"flushes do not split a save into partial writes": {{"filesystem/conflict/verdict.go", "origin := compare(CompareWrittenRanges)", "origin := OriginNewer"}},
}

func TestHistoryCheckFailsWithoutEachRule(t *testing.T) {
	const maxRunCount = 10 // Some probes need to win a race.
	profile, err := cluster.LookupProfile("firm")
	require.NoError(t, err)
	load := workload.NewOptions(profile, 3)
	load.SavesPerSecond, load.SessionsPerSite, load.ProjectCount, load.FilesPerProject = 1, 2, 3, 1
	for rule, kind := range probedRules {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			running := clustertest.Launch(t, cluster.Options{BinaryDirectory: buildMutant(t, slices.Concat(mutations[rule].edits, maskingRules[rule]), "./cmd/..."), StoreNodeCount: 1})
			for runIndex := range maxRunCount {
				history, err := checker.Record(t.Context(), running.Description(), checker.Options{Load: load, ProbesPerSecond: 15, FaultCount: 8, FaultsPerSecond: 0.5, Seed: uint64(runIndex)})
				require.NoError(t, err)
				for _, violation := range checker.Check(history).Violations {
					if slices.ContainsFunc(history.Probes, func(probe *checker.Probe) bool {
						return probe.Kind == kind && strings.HasPrefix(violation.Path, probe.Directory)
					}) {
						t.Logf("run %d: %+v", runIndex+1, violation)
						return
					}
				}
			}
			t.Fatalf("no probe %q failed in %d runs", kind, maxRunCount)
		})
	}
}
