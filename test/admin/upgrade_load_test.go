package admin

import (
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/checker"
	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

func TestPromisesHoldDuringARollingUpgrade(t *testing.T) {
	t.Parallel()
	const stageDuration = 5 * time.Second
	nodes := []string{"site01", "sequencer1", "site02", "sequencer2", "site03"}
	link := filepath.Join(t.TempDir(), "sitefs")
	installBinary(t, buildRelease(t, format5Release), link)
	f := launchFixture(t, cluster.Options{Profile: "trio", GatewayBinary: link})
	profile, err := cluster.LookupProfile("firm")
	require.NoError(t, err)
	load := workload.NewOptions(profile, len(f.Description().Sites))
	load.Duration = time.Duration(len(nodes)+3) * stageDuration
	load.ProjectCount, load.FilesPerProject = 3, 5
	// One editor and one reader.
	load.SessionsPerSite = 2

	// On a slow machine, neither the set-up nor the final reads may meet a restart.
	loadStarted, restartsEnded := make(chan struct{}), make(chan struct{})
	signalLoadStart := sync.OnceFunc(func() { close(loadStarted) })
	waitForRestarts := func() {
		signalLoadStart()
		select {
		case <-restartsEnded:
			time.Sleep(stageDuration)
		case <-t.Context().Done():
		}
	}
	var history *checker.History
	var recording errgroup.Group
	recording.Go(func() (err error) {
		defer signalLoadStart()
		history, err = checker.Record(t.Context(), f.Description(), checker.Options{Load: load, InjectFaults: waitForRestarts})
		return err
	})
	installBinary(t, filepath.Join(binaryDirectory, "sitefs"), link)
	var restarts []checker.Fault
	<-loadStarted
	stages := time.Tick(stageDuration)
	for _, node := range nodes {
		<-stages
		startTime := time.Now()
		f.Apply(cluster.Kill, node)
		f.Apply(cluster.Start, node)
		restarts = append(restarts, checker.Fault{Node: node, Action: string(cluster.Kill), Start: startTime, End: time.Now()})
		for _, site := range query[api.Status](f, 0, "status").Sites {
			require.False(t, site.HasDifferentDigest, "%s after the upgrade of %s", site.Name, node)
		}
	}
	close(restartsEnded)
	require.NoError(t, recording.Wait())
	history.HasFaultLog, history.Faults = true, restarts
	result := checker.Check(history)
	result.WriteText(t.Output())
	require.NoError(t, result.Err())
	require.NotEmpty(t, query[[]api.Conflict](f, 0, "conflicts"), "no saves collided")
	f.waitUntil("format version 6", func() bool { return query[api.Status](f, 0, "status").FormatVersion == 6 })
	f.requireExit(0, 0, "verify", "--read-content")
}
