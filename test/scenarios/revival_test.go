package scenarios

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// B removes a directory in which A has an unstored file, so A goes on showing it.
func TestRevivedDirectoryDoesNotSlowOtherDirectories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript("A mkdir removed; sync")
		c.gateways[0].link.change(func(faults *linkFaults) { faults.refusesPuts = true })
		c.runScript("A write removed/f v1; B delete removed; wait 20s; C exists removed => false; A partition; A read removed/f => v1")
		replicaOfA, directoryCount := c.gateways[0].site.Replica, 0

		callCount := 0
		require.NoError(t, replicaOfA.Update(namespace.RootID, func(transaction *replica.Transaction) error {
			callCount++
			return transaction.RequireScope(replica.AllDirectories)
		}))
		assert.Equal(t, 2, callCount, "a transaction in another directory must start without the site-wide lock")

		makeDirectory := func() {
			directoryCount++
			require.NoError(t, replicaOfA.Update(replica.AllDirectories, func(transaction *replica.Transaction) error {
				_, err := transaction.MakeDirectory(namespace.RootID, fmt.Sprint("d", directoryCount), &record.Metadata{}, "user")
				return err
			}))
		}
		firstAllocationCount := testing.AllocsPerRun(100, makeDirectory)
		for range 2000 {
			makeDirectory()
		}
		synctest.Wait()
		assert.Less(t, testing.AllocsPerRun(100, makeDirectory), firstAllocationCount+500, "allocations of a mkdir with 2,000 pending")
	})
}
