package scenarios

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
)

// The puts of a name are serial, so each further one delays the last save by a commit.
func TestLosingBacklogOfABusyFileNeedsOnePut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const saveCount = 200
		c := startCluster(t, false)
		c.runScript("share f v0; A partition; repeat 200 A write f a$i; wait 1s; B write f b; sync; A heal; contents => a200, b")
		var saveCounts []int
		for stored, err := range history.ReadEntries(c.ctx, platform.System{}, c.getStore(), namespace.NewKey(namespace.RootID, "f (conflict A)"), "") {
			require.NoError(t, err)
			saveCounts = append(saveCounts, len(stored.Header.History)+1)
		}
		require.Equal(t, []int{saveCount}, saveCounts, "saves in each object of the conflict copy")
	})
}
