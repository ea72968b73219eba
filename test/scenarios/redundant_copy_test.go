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

// B's queue is a tombstone, for which its mkdir waits, and a restored file, which waits for the mkdir. It loses the name to
// A, which has already stored a conflict copy of that file.
func TestDirectoryIsStoredBetweenTheChangesOfARedundantCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		var isRefusedAtA, isRefusedAtB atomic.Bool
		for index, isRefused := range []*atomic.Bool{&isRefusedAtA, &isRefusedAtB} {
			c.gateways[index].restartWithRefusals(func(key string, isPut bool) error {
				if isPut && isRefused.Load() && strings.HasSuffix(key, namespace.NewKey(namespace.RootID, "x").ObjectKey()) {
					return errLinkDown
				}
				return nil
			})
		}
		c.runScript(`share y a; share x v0; A partition; B write x b; C await x b`)
		isRefusedAtA.Store(true)
		isRefusedAtB.Store(true)
		c.runScript(`A rename y x; A heal; C await "x (conflict B)" b; B rename x moved; B mkdir x; C await moved b; B partition`)
		c.runScript(`C write moved:tag red; wait 40s; C delete moved; wait 5s; B heal; wait 5s; B partition`)
		isRefusedAtA.Store(false)
		c.runScript(`C await x a`)
		isRefusedAtB.Store(false)
		c.runScript(`B heal; contents => a, b, x (conflict B 2)/`)
	})
}

// B swaps two names and then saves data that has a conflict copy already. Its whole queue loses the name to A.
func TestSwapIsStoredBeforeARedundantCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript(`share z z; share x v0; A partition; B write x b; C await x b; A write x first; A heal; sync; A read x; B partition`)
		pending, key := c.gateways[1].site.Replica, namespace.NewKey(namespace.RootID, "x (conflict B)")
		var stored replica.Node
		require.NoError(t, pending.Read(func(view *replica.View) (err error) {
			stored, err = view.Lookup(key)
			return err
		}))
		c.runScript(`B read x; B rename z x; B rename x z`)
		require.NoError(t, pending.Update(replica.AllDirectories, func(transaction *replica.Transaction) error {
			draft := namespace.CopyVersion(stored.Version)
			draft.Name, draft.SaveId, draft.SaveTime, draft.DataId = "x", 0, 0, stored.Version.SaveId
			_, err := transaction.SaveFile(namespace.RootID, draft)
			return err
		}))
		c.runScript(`wait 1s; A write x a; C await x a; B heal; sync; C read x => a; C read z => z; C read "x (conflict B)" => b`)
	})
}
