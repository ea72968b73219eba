//go:build interop

package cluster

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"sitefs/testbed/bench"
	"sitefs/testbed/checker"
	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

// TestCheckerFindsEditsThatSambaLoses presents one Samba server as three sites.
// It is a correct file server on which the last save wins, so the checker must report lost collisions.
func TestCheckerFindsEditsThatSambaLoses(t *testing.T) {
	profile, err := cluster.LookupProfile("trio")
	if err != nil {
		t.Fatal(err)
	}
	deployment, err := bench.NewDeployment(filepath.Join(t.TempDir(), "d"))
	if err != nil {
		t.Fatal(err)
	}
	defer deployment.Stop()
	if err := deployment.AddSites(profile); err != nil {
		t.Fatal(err)
	}
	if err := deployment.StartSamba(t.Context(), 0, t.TempDir(), ""); err != nil {
		t.Fatal(err)
	}
	description := deployment.Description
	for index := range description.Sites {
		description.Sites[index].SMBAddress = description.Sites[0].SMBAddress
	}
	load := workload.NewOptions(profile, len(description.Sites))
	load.Duration, load.SavesPerSecond, load.SessionsPerSite, load.ProjectCount, load.FilesPerProject = 5*time.Second, 50, 4, 2, 4
	load.Styles = []workload.SaveStyle{workload.StyleRename}
	history, err := checker.Record(t.Context(), description, checker.Options{Load: load})
	if err != nil {
		t.Fatal(err)
	}
	result := checker.Check(history)
	result.WriteText(t.Output())
	if !slices.ContainsFunc(result.Violations, func(violation checker.Violation) bool { return violation.Rule == checker.RuleLostCollision }) {
		t.Errorf("the checker reported no %q", checker.RuleLostCollision)
	}
}
