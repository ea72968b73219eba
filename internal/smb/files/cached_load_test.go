package files

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/smb/wire"
)

func TestLinuxCannotLoadRenamedFileFromItsCache(t *testing.T) {
	for name, testCase := range map[string]struct {
		newNames     []string
		isTableReset bool
	}{
		"two renames":            {newNames: []string{"draft.dwg", "final.dwg"}},
		"first use is forgotten": {newNames: []string{"final.dwg"}, isTableReset: true},
	} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
				bob.connectAsLinux()
				loadFile := func(path string) caching {
					file := bob.open(path, forReading.withLease(1))
					defer file.close()
					file.requireRead("v1")
					return file.caching
				}
				require.Equal(t, cachingAll, loadFile("plan.dwg"))
				renamed := alice.open("plan.dwg", forEditing)
				for _, newName := range testCase.newNames {
					alice.requireStatus(renamed.tryRename(newName), wire.StatusSuccess)
					waitForSynchronization()
				}
				if renamed.close(); testCase.isTableReset {
					clear(bob.server.firstCacheUses.current)
				}
				require.Equal(t, cachingNone, loadFile("final.dwg"))
				require.Equal(t, cachingAll, loadFile("final.dwg"))
				newcomer := newTestClient(t, remote.server, "newcomer")
				newcomer.connectAsLinux()
				require.Equal(t, cachingAll, newcomer.open("final.dwg", forReading.withLease(1)).caching)
			})
		})
	}
}

func TestLinuxCachesFileAfterItsOwnRename(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		alice.connectAsLinux()
		file := alice.open("draft.txt", forEditing.withLease(1))
		file.write("v1")
		alice.requireStatus(file.tryRename("final.txt"), wire.StatusSuccess)
		file.close()
		require.Equal(t, cachingAll, alice.open("final.txt", forReading.withLease(1)).caching)
	})
}
