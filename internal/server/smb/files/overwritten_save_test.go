package files

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
)

// Another program of the device may have made the second read, so the overwrite can be an edit of the first version.
func TestUnflushedSaveThatColleagueOverwritesAfterTwoLoadsIsKept(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		editor := bob.open("plan.dwg", forUpdating)
		editor.requireRead("v1")
		file := alice.open("plan.dwg", forUpdating)
		file.write("AA")
		editor.requireRead("AA")
		editor.write("BB")
		editor.close()
		file.close()
		bob.requireFiles("plan.dwg", "BB")
		saves, err := alice.server.fileSystem.(*vfs.Volume).ListCutOffSaves()
		require.NoError(t, err)
		require.Len(t, saves, 1)
	})
}
