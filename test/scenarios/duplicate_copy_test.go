package scenarios

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
)

func TestSaveHasOneCopyInALongSeriesOfConflictNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		takeNames := func(firstNumber, lastNumber int) {
			for number := firstNumber; number <= lastNumber; number++ {
				c.runScript(fmt.Sprintf(`A write "f (conflict A %d).txt" other`, number))
			}
		}
		c.runScript(`share f.txt v0; A.colleague read f.txt; A.colleague write f.txt edit; sync; B partition; B write f.txt b; A write "f (conflict A).txt" other`)
		takeNames(2, 20)
		c.runScript(`wait 1s; A write f.txt a; A read "f (conflict A 21).txt" => edit`)
		takeNames(22, 45)
		c.runScript("wait 30s; B heal; sync; conflicts => 46") // 44 other files, and one copy each of "edit" and "b".
	})
}

func TestDuplicateIsRemovedWhenAPendingCopyStopsHidingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		names := []string{"f (conflict C 2)", "f (conflict C)"}
		var allowedCount atomic.Int64
		c.gateways[1].restartWithRefusals(func(key string, _ bool) error {
			for _, name := range names[allowedCount.Load():] {
				if strings.HasSuffix(key, namespace.NewKey(namespace.RootID, name).ObjectKey()) {
					return errLinkDown
				}
			}
			return nil
		})
		c.runScript("share f v0; C write f first; sync; B delete f; C.colleague read f; C.colleague write f second; wait 10s; B delete f; wait 20s")
		c.runScript(`A write f a; C await "f (conflict C)" second`)
		allowedCount.Store(1)
		c.runScript(`C await "f (conflict C 2)" second; wait 2s`)
		allowedCount.Store(2)
		c.runScript("contents => a, first, second")
	})
}

func TestDuplicateIsRemovedWhenARedundantCopyStopsHidingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		names := []string{"f (conflict C 2)", "f (conflict C)"}
		var allowedCount atomic.Int64
		c.gateways[1].restartWithRefusals(func(key string, _ bool) error {
			for _, name := range names[allowedCount.Load():] {
				if strings.HasSuffix(key, namespace.NewKey(namespace.RootID, name).ObjectKey()) {
					return errLinkDown
				}
			}
			return nil
		})
		c.runScript("share f v0; C write f first; sync")
		var first replica.Node
		replicaOfA := c.gateways[0].site.Replica
		require.NoError(t, replicaOfA.Read(func(view *replica.View) (err error) {
			first, err = view.Lookup(namespace.NewKey(namespace.RootID, "f"))
			return err
		}))
		c.runScript("B delete f; C.colleague read f; C.colleague write f second; wait 10s; B delete f; wait 20s")
		c.runScript(`A write f a; C await "f (conflict C)" second`)
		allowedCount.Store(1)
		c.runScript(`A await "f (conflict C 2)" second; wait 2s`)
		require.NoError(t, replicaOfA.Update(replica.AllDirectories, func(transaction *replica.Transaction) error {
			_, err := transaction.AddConflictCopy(namespace.RootID, first.Version)
			return err
		}))
		c.runScript(`B await "f (conflict C 3)" first`)
		allowedCount.Store(2)
		c.runScript("contents => a, first, second")
	})
}

// A stores a copy at the third name while its puts of the first two fail, so B sees a gap in the series.
func TestDuplicateBehindAGapInTheSeriesIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		var isRefused atomic.Bool
		c.gateways[0].restartWithRefusals(func(key string, _ bool) error {
			for _, name := range []string{"f (conflict C)", "f (conflict C 2)"} {
				if isRefused.Load() && strings.HasSuffix(key, namespace.NewKey(namespace.RootID, name).ObjectKey()) {
					return errLinkDown
				}
			}
			return nil
		})
		isRefused.Store(true)
		for index, content := range []string{"first", "second", "third"} {
			c.runScript(fmt.Sprintf(`C.user%[1]d read-fails f; C.user%[1]d write f %[2]s; wait 2s; A delete f; wait 1s`, index, content))
		}
		c.runScript(`B await "f (conflict C 3)" third; B write f b; wait 10s; C list => f, f (conflict C)`)
	})
}

// The losing queue of B is stored in two puts. Its rest must not write its streams into the copy of the first.
func TestCopyThatLosesItsNameLeavesTheOtherCopyUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		isRefused := c.gateways[1].refusePuts("f (conflict B)")
		c.runScript("share f v0; B.colleague read f; B partition; B write f first; B.colleague save word f second; B.colleague write f:tag red")
		c.runScript(`wait 1s; A write f a; wait 30s; B reconnect; C await "f (conflict B 2)" first; wait 5s`)
		isRefused.Store(false)
		c.runScript("contents => a, first, second")
	})
}

// B discards a half-stored backup, which saves the version of A again. That save starts a losing queue, whose rest waits
// for the put of the new backup. The version has a copy among the names of A, and must not keep one among those of B.
func TestRepeatedVersionOfAnotherSiteKeepsOneCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		isDocumentRefused, isBackupRefused := c.gateways[0].refusePuts("f.dwg"), c.gateways[1].refusePuts("f.bak")
		isDocumentRefused.Store(false)
		c.runScript("share f.dwg v0; A write f.dwg first; sync")
		isDocumentRefused.Store(true)
		c.runScript("A save autocad f.dwg second; C await f.bak first; wait 1s; B partition; B save autocad f.dwg b; wait 1s; A write f.dwg a")
		isDocumentRefused.Store(false)
		c.runScript("C await f.dwg a; B reconnect; wait 1m")
		isBackupRefused.Store(false)
		c.runScript("tree => f (conflict A).dwg=first, f (conflict B).dwg=b, f.bak=first, f.dwg=a")
	})
}

// B's copy of first hides the first name, where A has stored that copy too, deleted it, and stored second.
func TestDuplicateIsRemovedWhenACopyThatWasStoredEarlierStopsHidingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		names := []string{"f (conflict C 2)", "f (conflict C)"}
		var allowedCount atomic.Int64
		c.gateways[1].restartWithRefusals(func(key string, _ bool) error {
			for _, name := range names[allowedCount.Load():] {
				if strings.HasSuffix(key, namespace.NewKey(namespace.RootID, name).ObjectKey()) {
					return errLinkDown
				}
			}
			return nil
		})
		var versions []replica.Node
		for _, script := range []string{"share f v0; C write f first; sync", "C.colleague read f; C.colleague write f second; sync"} {
			c.runScript(script)
			require.NoError(t, c.gateways[0].site.Replica.Read(func(view *replica.View) error {
				shown, err := view.Lookup(namespace.NewKey(namespace.RootID, "f"))
				versions = append(versions, shown)
				return err
			}))
		}
		addCopy := func(gatewayIndex, versionIndex int) {
			require.NoError(t, c.gateways[gatewayIndex].site.Replica.Update(replica.AllDirectories, func(transaction *replica.Transaction) error {
				_, err := transaction.AddConflictCopy(namespace.RootID, versions[versionIndex].Version)
				return err
			}))
			c.runScript("wait 5s")
		}
		c.runScript("A read f; A write f a; sync")
		addCopy(1, 0)
		addCopy(1, 1)
		c.runScript("B partition")
		addCopy(0, 0)
		c.runScript(`A read "f (conflict C)" => first; A delete "f (conflict C)"; wait 20s`)
		addCopy(0, 1)
		c.runScript(`A read "f (conflict C)" => second; B heal; wait 5s`)
		allowedCount.Store(1)
		c.runScript(`A await "f (conflict C 2)" second; wait 2s`)
		allowedCount.Store(2)
		c.runScript("contents => a, second")
	})
}
