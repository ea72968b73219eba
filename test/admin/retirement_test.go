package admin

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/cluster"
)

// startRetiredGateway starts a gateway outside the cluster, which takes any exit for a crash. The result waits for that exit.
func (f *fixture) startRetiredGateway(siteIndex int) (requireRetirement func()) {
	var diagnostics string
	exitCodes := make(chan int, 1)
	go func() {
		var exitCode int
		_, diagnostics, exitCode = f.runCommand(siteIndex, "gateway")
		exitCodes <- exitCode
	}()
	return func() {
		f.waitUntil("the gateway's exit", func() bool { return len(exitCodes) > 0 })
		require.Equal(f.t, 7, <-exitCodes)
		require.Contains(f.t, diagnostics, "sitefs reinstate")
	}
}

func TestRetiredGatewayKeepsItsSavesUntilItIsReinstated(t *testing.T) {
	f := newFixture(t, 2)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	mallory.save("d/stored", "1")
	alice.waitForContent("d/stored", "1")
	f.Apply(cluster.Partition, "site02")
	// The healed link would deliver a put that began before the gateway noticed the outage.
	f.waitUntil("the outage", func() bool { return !query[api.Transfers](f, 1, "transfers").IsStoreReachable })
	mallory.save("d/unstored", "2")
	f.Apply(cluster.Kill, "site02")
	f.requireExit(0, 0, "retire", "site02", "--force")
	f.Apply(cluster.Heal, "site02")

	requireRetirement := f.startRetiredGateway(1)
	requireRetirement()
	alice.waitForNames("d", "stored")
	require.Equal(t, api.SiteRetired, getSite(f, 0, "site02").State)

	f.requireExit(5, 0, "reinstate", "absent")
	f.requireExit(0, 0, "reinstate", "site02")
	f.Apply(cluster.Start, "site02")
	alice.waitForContent("d/unstored", "2")
}

func TestGatewayThatWasRetiredInAnOutageStops(t *testing.T) {
	f := newFixture(t, 2)
	f.Apply(cluster.Kill, "site02")
	requireRetirement := f.startRetiredGateway(1)
	f.waitUntil("the gateway's start", func() bool { _, _, exitCode := f.runCommand(1, "status"); return exitCode == 0 })
	f.Apply(cluster.Partition, "site02")
	f.requireExit(0, 1, "resume") // It queues a status, which is sequenced after the retirement.
	f.requireExit(0, 0, "retire", "site02", "--force")
	f.Apply(cluster.Heal, "site02")
	requireRetirement()
	f.connect(0, "alice").save("later", "1")
	f.requireExit(0, 0, "drain") // The first site has now applied every status of the second.
	require.Equal(t, api.SiteRetired, getSite(f, 0, "site02").State)
}

func TestGatewaySurvivesSIGHUP(t *testing.T) {
	f := newFixture(t, 1)
	processID := f.GetProcessID("site01")
	require.Positive(t, processID)
	require.NoError(t, syscall.Kill(processID, syscall.SIGHUP))
	f.connect(0, "alice").save("a", "1")
	f.requireExit(0, 0, "drain")
}
