package scenarios

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
)

// A stale editor makes a conflict copy of a pending save. That copy does not hold the saves before it.
func TestCopyOfAPendingSaveDoesNotRetireEarlierSaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key := startCluster(t, false), namespace.NewKey(namespace.RootID, "f")
		var isRefused atomic.Bool
		c.gateways[0].restartWithRefusals(func(objectKey string, isPut bool) error {
			if isPut && isRefused.Load() && strings.HasSuffix(objectKey, key.ObjectKey()) {
				return errLinkDown
			}
			return nil
		})
		c.runScript("share f v0")
		isRefused.Store(true)
		c.runScript("A write f first; A.early read f; A.early write f handed-off; A.late read f; A.late write f copied; A write f stale")
		c.runScript(`C await "f (conflict A)" copied; wait 20s; A stop; B write f b; wait 5s`)
		isRefused.Store(false)
		c.runScript("A start; contents => b, copied, stale")
		var users []string
		for _, name := range []string{"f", "f (conflict A)", "f (conflict A 2)"} {
			for stored, err := range history.ReadEntries(c.ctx, platform.System{}, c.getStore(), namespace.NewKey(namespace.RootID, name), "") {
				require.NoError(t, err)
				for _, version := range append(slices.Clip(stored.Header.History), stored.Header.Head) {
					users = append(users, version.User)
				}
			}
		}
		require.Contains(t, users, c.gateways[0].getClient("early").identity.User)
	})
}
