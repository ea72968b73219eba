package importer

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
)

func TestImportDuringTheAttemptedPutOfANewFileKeepsBoth(t *testing.T) {
	runWithGateway(t, func(t *testing.T, v *gatewayVolume) {
		v.siteStore.isOffline.Store(true)
		handle := v.Open("plan.pdf", vfs.OpenOptions{Create: true})
		require.NoError(t, handle.OpenData(t.Context(), vfs.DataOptions{Write: true}))
		require.NoError(t, handle.WriteAt(t.Context(), []byte("user"), 0))
		require.NoError(t, handle.Close(t.Context()))
		time.Sleep(10 * time.Second)
		v.putObject("plan.pdf", "tool")
		v.runImport(v.newConfig())
		v.Stop()
		v.siteStore.isOffline.Store(false)
		v.startGateway()
		time.Sleep(time.Minute)
		require.Equal(t, []string{"tool", "user"}, slices.Sorted(maps.Values(v.readTree(namespace.RootID, "", map[string]string{}))))
	})
}
