package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// checkRenameChain renames a file through names in an outage, and checks the listings of another site afterwards.
func checkRenameChain(t *testing.T, names []string, hasSequencer, restarts bool) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, hasSequencer)
		c.runScript("share " + names[0] + " v0; A latency 250ms; A partition")
		if restarts {
			c.runScript("A crash; A wait-ready")
		}
		for index := range names[1:] {
			c.runScript(fmt.Sprintf("A rename %s %s", names[index], names[index+1]))
		}
		c.runScript("wait 3s; A reconnect")
		for deadline := time.Now().Add(5 * time.Minute); c.gateways[0].site.Replica.Statistics().PendingCount > 0; time.Sleep(50 * time.Millisecond) {
			children, err := c.gateways[2].getClient("user").list("")
			require.NoError(t, err)
			var shownNames []string
			for _, child := range children {
				shownNames = append(shownNames, child.Name)
			}
			require.Contains(t, []int{1, 2}, len(shownNames), "listing %q, expected at most the source and the destination of one rename", shownNames)
			require.True(t, time.Now().Before(deadline), "the renames are not stored")
		}
		c.runScript("tree => " + names[len(names)-1] + "=v0")
	})
}

func TestRenamedFileHasAtMostTwoNames(t *testing.T) {
	chains := [][]string{{"b.dwg", "a.dwg", "swap.tmp", "b.dwg", "c.dwg", "b.dwg", "a.dwg"}}
	random := rand.New(rand.NewPCG(1, 1))
	for range 40 {
		names := []string{"b.dwg"}
		for range 3 + random.IntN(7) {
			names = append(names, []string{"a.dwg", "b.dwg", "c.dwg", "swap.tmp"}[random.IntN(4)])
		}
		chains = append(chains, slices.Compact(names))
	}
	for _, names := range chains {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(strings.Join(names, ","), "/", restarts), func(t *testing.T) {
				t.Parallel()
				checkRenameChain(t, names, false, restarts)
			})
		}
	}
}
