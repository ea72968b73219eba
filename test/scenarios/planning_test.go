package scenarios

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
)

// startBlockedPlan runs read in a plan of the directory at path, which then lasts until release is called.
func (g *gateway) startBlockedPlan(path string, read func(*replica.Reconciliation)) (release func()) {
	_, directoryID := g.site.Replica.PreloadPath(path)
	released := make(chan struct{})
	g.cluster.tasks.Go(func() {
		assert.NoError(g.cluster.t, g.site.Replica.ReconcileIn(directoryID, func(r *replica.Reconciliation) error {
			read(r)
			<-released
			return nil
		}))
	})
	synctest.Wait()
	return func() { close(released) }
}

func TestPlanDelaysOtherDirectoriesOnlyIfItReadsTheirChanges(t *testing.T) {
	for _, readsRoot := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			c.runScript("A mkdir d; A mkdir e; A mkdir f; sync")
			g, committedPaths := c.gateways[0], make(chan string, 2)
			release := g.startBlockedPlan("d", func(r *replica.Reconciliation) {
				if readsRoot {
					r.GetQueue(namespace.NewKey(namespace.RootID, "moved"))
				}
			})
			for _, path := range []string{"e", "f"} { // One may share its lock with d.
				_, directoryID := g.site.Replica.PreloadPath(path)
				c.tasks.Go(func() {
					assert.NoError(t, g.site.Replica.ReconcileIn(directoryID, func(r *replica.Reconciliation) error {
						r.OnCommit(func() { committedPaths <- path })
						return nil
					}))
				})
			}
			synctest.Wait()
			assert.Equal(t, readsRoot, len(committedPaths) == 0)
			release()
			synctest.Wait()
			require.Len(t, committedPaths, 2)
		})
	}
}

func TestSiteWideTransactionDoesNotWaitForTheQueueOfADirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		synctest.Wait() // A checkpoint is due now, and would compete for the locks.
		replicaOfA, released, scopes := c.gateways[0].site.Replica, make(chan struct{}), make(chan uint64, 2)
		c.tasks.Go(func() {
			assert.NoError(t, replicaOfA.ReadIn(namespace.RootID, func(*replica.View) error {
				<-released
				return nil
			}))
		})
		for _, scope := range []uint64{namespace.RootID, replica.AllDirectories} {
			synctest.Wait()
			c.tasks.Go(func() {
				assert.NoError(t, replicaOfA.Update(scope, func(*replica.Transaction) error {
					scopes <- scope
					return nil
				}))
			})
		}
		synctest.Wait()
		close(released)
		assert.Equal(t, replica.AllDirectories, <-scopes)
	})
}
