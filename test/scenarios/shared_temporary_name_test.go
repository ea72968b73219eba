package scenarios

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
)

// other-6: the later of two sites renamed its file while its put waited for the conflict copy of the earlier. Its
// tombstone then named the earlier site's file as the one that it replaced, and that site's rename found no file.
func TestBothSitesRenameTheirFilesFromOneTemporaryName(t *testing.T) {
	const temporaryName = "~WRD0000.tmp"
	for _, hasSequencer := range []bool{true, false} {
		for delay := time.Duration(0); delay < 5*time.Second; delay += 250 * time.Millisecond {
			t.Run(fmt.Sprint(hasSequencer, " ", delay), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, hasSequencer)
					renameOwnFile := func(g *gateway, newName string) error {
						owner := g.getClient("owner")
						options := vfs.OpenOptions{IsForSave: true, IsForRemoval: true, FollowsOwnTemporaryFile: true}
						return owner.withHandle(temporaryName, options, nil, func(handle vfs.Handle) error { return handle.Rename(owner.ctx, newName, false) })
					}
					earlier, later := c.gateways[0], c.gateways[1]
					c.runScript("B latency 200ms; sync; B partition")
					require.NoError(t, earlier.getClient("owner").write(temporaryName, []byte("a")))
					time.Sleep(20 * time.Second)
					require.NoError(t, later.getClient("owner").write(temporaryName, []byte("b")))
					c.runScript("B reconnect")
					time.Sleep(delay)
					require.NoError(t, renameOwnFile(later, "b.docx"))
					time.Sleep(30 * time.Second)
					require.NoError(t, renameOwnFile(earlier, "a.docx"))
					c.runScript("tree => a.docx=a, b.docx=b")
				})
			})
		}
	}
}
