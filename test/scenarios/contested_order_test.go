package scenarios

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/filesystem/namespace"
)

// refusePuts restarts g, and fails its puts of names in the root until the result is set to false.
func (g *gateway) refusePuts(names ...string) *atomic.Bool {
	isRefused := new(atomic.Bool)
	g.restartWithRefusals(func(key string, isPut bool) error {
		for _, name := range names {
			if isPut && isRefused.Load() && strings.HasSuffix(key, namespace.NewKey(namespace.RootID, name).ObjectKey()) {
				return errLinkDown
			}
		}
		return nil
	})
	isRefused.Store(true)
	return isRefused
}

func TestOnlySavesOvertakeAContestedSave(t *testing.T) {
	conflicts := map[string]struct{ copyName, script string }{
		"won race":     {"f (conflict A)", "A write f a; wait 1s; B write f b"},
		"lost race":    {"f (conflict B)", "B write f b; wait 1s; A write f a"},
		"stale editor": {"f (conflict B)", "B.colleague read f; B.colleague write f a; B write f b"},
	}
	for name, conflict := range conflicts {
		for laterChange, hasOldName := range map[string]bool{"delete old": false, "rename old new": false, "save autocad old v2": true} {
			t.Run(name+"/"+laterChange, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, false)
					isRefused := c.gateways[1].refusePuts(conflict.copyName)
					c.runScript("share f v0; share old v1; B partition; " + conflict.script + "; B write g saved; B " + laterChange)
					c.runScript("wait 1m; B reconnect; C await g saved; wait 1m; C exists new => false")
					c.runScript("C read old => " + map[bool]string{false: "v1", true: "v2"}[hasOldName])
					isRefused.Store(false)
					c.runScript(fmt.Sprint("conflicts => 1; C exists old => ", hasOldName))
				})
			})
		}
	}
}

// The put of the new name is attempted in the outage, before the conflict is known.
func TestAttemptedRenameWaitsForASaveThatWinsARace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		isRefused := c.gateways[1].refusePuts("f (conflict A)")
		c.runScript("share f v0; share old v1; B partition; A write f a; wait 1s; B write f b; B rename old new; wait 1s; B reconnect")
		c.runScript("wait 1m; C list => f, old")
		isRefused.Store(false)
		c.runScript("tree => f=b, f (conflict A)=a, new=v1")
	})
}

func TestBriefConflictKeepsTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("share f v0; B latency 100ms; B.colleague read f; B.colleague write f a; wait 30s")
		c.runScript("B write f b; B write marker done; C await marker done; C read f => b")
	})
}

// A commit takes about 4 s here, and each further put of a chain 0.5 s.
func TestOrderedBacklogSharesCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript("A latency 250ms; A partition; A crash; A wait-ready")
		c.runLine(scriptLine{"inline script", "repeat 12 A write f$i v$i"})
		c.runScript("wait 10s; A reconnect; C await f1 v1; C await f12 v12; elapsed-below 8s")
		assert.EqualValues(t, 12, c.gateways[0].link.entryPutCount.Load())
	})
}

func TestWaitingPutsBecomeParallelOnceTheirClientIsInBulk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.gateways[0].refusePuts("f1")
		countPutsAfter := func(command string) int64 {
			c.runLine(scriptLine{"inline script", command})
			c.runScript("wait 1s")
			return c.gateways[0].site.Uploader.Statistics().PutCount
		}
		assert.Less(t, countPutsAfter("repeat 10 A write f$i v1"), int64(10))
		assert.EqualValues(t, 20, countPutsAfter("repeat 10 A write g$i v1"))
	})
}

// Only the second save of B is later than that of A, so the first cannot be stored by itself before the delete.
func TestDeleteBetweenTwoSavesWaitsForTheOneThatWins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		isRefused := c.gateways[1].refusePuts("f")
		c.runScript("share f v0; share note n; B partition; B write f b1; B delete note; wait 1s; A write f a; wait 1s; B write f b2")
		c.runScript("wait 5s; B reconnect; wait 1m; C exists note => true")
		isRefused.Store(false)
		c.runScript("tree => f=b2, f (conflict A)=a")
	})
}

func TestDeleteInBulkWaitsForASaveOfAFileThatAnotherSiteIsSaving(t *testing.T) {
	for _, earlierSaves := range []string{"A write f a0", "B partition; A write f a0; wait 1s; B write f b0; B heal"} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, false)
			isRefused := c.gateways[1].refusePuts("f")
			isRefused.Store(false)
			c.runScript("share note n; share f v0; " + earlierSaves + "; sync; B partition")
			isRefused.Store(true)
			c.runLine(scriptLine{"inline script", "repeat 20 B write g$i v1"})
			c.runScript("B write f b; B delete note")
			c.runLine(scriptLine{"inline script", "repeat 20 B write h$i v1"})
			c.runScript("B reconnect; C await g20 v1; wait 3s; B partition; A write f a; wait 1m; C exists note => true")
			isRefused.Store(false)
			c.runScript("B heal; sync; C exists note => false")
		})
	}
}

// Each request to the store takes 2 s, so serial puts fall behind a client that saves a new file every second.
func TestClientInBulkStaysFreshOnASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.sequencerLink.change(func(faults *linkFaults) { faults.latency = time.Second })
		var maxAge time.Duration
		for index := range 90 {
			c.runScript(fmt.Sprintf("A write f%d v1; wait 1s", index))
			maxAge = max(maxAge, c.gateways[0].site.Replica.Statistics().OldestPendingAge)
		}
		assert.Less(t, maxAge, 24*time.Second, "16 s until the client is in bulk, and one commit")
	})
}
