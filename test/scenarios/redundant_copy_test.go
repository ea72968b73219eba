package scenarios

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"sitefs/internal/namespace"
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
