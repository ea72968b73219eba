package scenarios

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
)

// A's queue of "first" and "second" loses the name, and is stored at the second conflict name in two puts, because "second"
// waits for the separate copy of "first". Between those puts, C finds "first" under two names and removes the later.
func TestCopyIsNotReplacedAfterAnotherSiteRemovedItsDuplicate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		var isRefusedAtC atomic.Bool
		var putCountAtA, maxPutCountAtA atomic.Int64
		objectKey := namespace.NewKey(namespace.RootID, "f (conflict A 2)").ObjectKey()
		c.gateways[0].restartWithRefusals(func(key string, isPut bool) error {
			if isPut && strings.HasSuffix(key, objectKey) && putCountAtA.Add(1) > maxPutCountAtA.Load() {
				return errLinkDown
			}
			return nil
		})
		c.gateways[2].restartWithRefusals(func(key string, _ bool) error {
			if isRefusedAtC.Load() && strings.HasSuffix(key, objectKey) {
				return errLinkDown
			}
			return nil
		})
		maxPutCountAtA.Store(1)
		isRefusedAtC.Store(true)
		c.runScript(`share f old; A.owner read f; A.owner write f v0; sync; A read f; A.colleague read f; B read f; A partition; A write f first; A.colleague write f second`)
		c.runScript(`wait 1s; B write "f (conflict A)" other; C await "f (conflict A)" other; C partition; C write f c; wait 1s; B write f b; wait 1s`)
		c.runScript(`A heal; B await "f (conflict A 2)" first; wait 30s; C heal; wait 5s`)
		isRefusedAtC.Store(false)
		c.runScript(`wait 5s`)
		maxPutCountAtA.Store(1000)
		c.runScript(`contents => b, c, first, other, second, v0`)
	})
}

// A's queue needs two puts, and its editor changes between them.
func TestLosingQueueOfEditorsWhoTookTurnsHasOneCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript(`share f v0; A partition; repeat 256 A write f a$i; A.colleague read f; A.colleague write f last`)
		c.runScript(`wait 1s; B write f b; sync; A heal; contents => b, last`)
	})
}

// The copy of "a256" follows the acknowledgement of "second". Between the two puts of A's losing queue, C removes that
// copy as a duplicate, and its name is used again.
func TestCopyIsNotReplacedAfterTheNameOfItsDuplicateWasReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		var remainingPutCount atomic.Int64
		objectKey := namespace.NewKey(namespace.RootID, "f (conflict A 2)").ObjectKey()
		c.gateways[0].restartWithRefusals(func(key string, isPut bool) error {
			if isPut && strings.HasSuffix(key, objectKey) && remainingPutCount.Add(-1) < 0 {
				return errLinkDown
			}
			if !isPut && strings.HasSuffix(key, objectKey) && remainingPutCount.Load() <= 0 { // The first put stays unfinished.
				return errLinkDown
			}
			return nil
		})
		remainingPutCount.Store(1)
		c.runScript("share f v0; A partition; repeat 256 A write f a$i")
		var replaced replica.Node
		replicaOfA := c.gateways[0].site.Replica
		require.NoError(t, replicaOfA.Read(func(view *replica.View) (err error) {
			replaced, err = view.Lookup(namespace.NewKey(namespace.RootID, "f"))
			return err
		}))
		c.runScript("A.colleague read f; A.colleague write f second")
		require.NoError(t, replicaOfA.Update(replica.AllDirectories, func(transaction *replica.Transaction) error {
			_, err := transaction.AddConflictCopy(namespace.RootID, replaced.Version)
			return err
		}))
		c.runScript(`wait 1s; B write f b; wait 1s; A heal; C await "f (conflict A 2)" a256; C await "f (conflict A)" a256`)
		c.runScript(`C delete "f (conflict A)"; wait 30s; C write "f (conflict A)" other; wait 10s`)
		remainingPutCount.Store(1000)
		c.runScript("contents => a256, b, other, second")
	})
}
