package scenarios

import (
	"regexp"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/kv"
)

// observedStore calls onRead before each lookup, and before each lookup or scan of a snapshot.
type observedStore struct {
	kv.Store
	onRead func()
}

type observedSnapshot struct {
	kv.Snapshot
	onRead func()
}

func (s observedStore) Get(key []byte) ([]byte, error) {
	s.onRead()
	return s.Store.Get(key)
}

func (s observedStore) NewSnapshot() kv.Snapshot {
	return observedSnapshot{s.Store.NewSnapshot(), s.onRead}
}

func (s observedSnapshot) Get(key []byte) ([]byte, error) {
	s.onRead()
	return s.Snapshot.Get(key)
}

func (s observedSnapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	s.onRead()
	return s.Snapshot.Scan(start, end, visit)
}

// lockHolderPattern matches the stack of a goroutine that holds Replica.mu.
var lockHolderPattern = regexp.MustCompile(`\.(runRead|publishUpdate|applyChanges)\(`)

func TestUncachedRowsAreReadOutsideTheViewLock(t *testing.T) {
	operations := map[string]func(local, remote client) error{
		"stat": func(local, _ client) error {
			return local.withHandle("a/b/f", vfs.OpenOptions{}, nil, func(handle vfs.Handle) error {
				_, err := handle.Info()
				return err
			})
		},
		"list": func(local, _ client) error {
			_, err := local.list("a")
			return err
		},
		"read": func(local, _ client) error {
			_, err := local.read("a/b/f")
			return err
		},
		"create":      func(local, _ client) error { return local.write("a/b/new", []byte("new")) },
		"remote save": func(_, remote client) error { return remote.write("a/b/remote", []byte("remote")) },
	}
	for name, operation := range operations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				g := c.gateways[0]
				require.NoError(t, g.getClient("ana").makeDirectory("a", nil))
				require.NoError(t, g.getClient("ana").makeDirectory("a/b", nil))
				require.NoError(t, g.getClient("ana").write("a/b/f", []byte("content")))
				c.waitUntilConverged()

				var lockedStack atomic.Value
				checkLocks := func() {
					if stack := debug.Stack(); lockHolderPattern.Match(stack) {
						lockedStack.Store(string(stack))
					}
				}
				g.adjustConfig = func(config *site.Config) {
					config.Index.KV = observedStore{config.Index.KV, checkLocks}
					config.State = observedStore{config.State, checkLocks}
				}
				g.cutPower(nil)
				g.start()
				require.NoError(t, g.site.WaitReady(t.Context()))
				synctest.Wait()
				_, err := g.site.Replica.GetShownContent(namespace.NewKey(namespace.RootID, "absent"))
				require.NoError(t, err)
				require.Contains(t, lockedStack.Swap(""), "GetShownContent", "a read without a preload is not detected")

				require.NoError(t, operation(g.getClient("ana"), c.gateways[1].getClient("ben")))
				c.waitUntilConverged()
				require.Empty(t, lockedStack.Load())
			})
		})
	}
}
