package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
)

func TestCommandsDoNotAnswerFromAnIndexThatIsBeingRebuilt(t *testing.T) {
	f := newFixture(t, 2)
	f.connect(0, "alice").save("plan", "plan")
	f.requireExit(0, 0, "drain")
	f.Apply(cluster.Stop, "site01")
	f.Apply(cluster.Partition, "site01")
	require.Contains(t, f.requireExit(1, 0, "rebuild-index", "--retry-timeout", "1s"), "--no-compare")
	f.requireExit(0, 0, "rebuild-index", "--no-compare")
	gateway := f.NewProductCommand(t.Context(), "gateway", "--config", f.GetServingGateway(0).ConfigFile)
	require.NoError(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() })
	f.waitUntil("the admin interface answers", func() bool {
		_, _, exitCode := f.runCommand(0, "status")
		return exitCode != 4
	})
	for _, arguments := range [][]string{{"block", "mallory"}, {"status", "plan"}, {"conflicts"}} {
		require.Contains(t, f.requireExit(1, 0, arguments...), "has not loaded its index")
	}
	f.requireExit(0, 0, "audit")
	f.requireExit(3, 0, "drain", "--disconnect", "--timeout", "1s")
}
