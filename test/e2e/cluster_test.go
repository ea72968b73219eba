// Package e2e tests the built programs, as separate processes, through SMB.
package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"sitefs/testbed/checker"
	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/workload"
)

var binaryDirectory string

func TestMain(m *testing.M) { os.Exit(clustertest.RunMain(m, &binaryDirectory)) }

func TestWithSequencer(t *testing.T) {
	t.Parallel()
	clustertest.RunScenarios(t, func(*testing.T) cluster.Options {
		return cluster.Options{BinaryDirectory: binaryDirectory, NoDelay: true}
	})
}

func TestWithoutSequencer(t *testing.T) {
	t.Parallel()
	clustertest.RunScenarios(t, func(*testing.T) cluster.Options {
		return cluster.Options{BinaryDirectory: binaryDirectory, NoDelay: true, NoSequencer: true, StoreNodeCount: 1}
	})
}

func newShortLoad(t *testing.T) workload.Options {
	profile, err := cluster.LookupProfile("firm")
	if err != nil {
		t.Fatal(err)
	}
	options := workload.NewOptions(profile, 3)
	options.Duration, options.SessionsPerSite, options.ProjectCount, options.FilesPerProject = 2*time.Second, 4, 3, 5
	return options
}

func TestCollidingEditorsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	running := clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory})
	history, err := checker.Record(t.Context(), running.Description(), checker.Options{Load: newShortLoad(t)})
	if err != nil {
		t.Fatal(err)
	}
	if result := checker.Check(history); result.Err() != nil {
		var text strings.Builder
		result.WriteText(&text)
		t.Error(text.String())
	}
}
