package scenarios

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
)

func TestFallbackNeedsAccessUnderItsOwnDescriptor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript("share f secret; A set-security f private; sync; B refuse-pack-reads")
		c.runScript("A write f v2*3000000; sync; A set-security f public; wait 30s; B partition")
		user := c.gateways[1].getClient("user")
		open := func(admitted string) error {
			options := &vfs.DataOptions{MayRead: func(descriptor []byte) bool { return string(descriptor) == admitted }}
			return user.withHandle("f", vfs.OpenOptions{}, options, func(handle vfs.Handle) error {
				_, err := user.readAll(handle)
				return err
			})
		}
		require.ErrorIs(t, open("public"), vfs.ErrUnavailable)
		require.NoError(t, open("private"))
	})
}

func TestFallbackOfEarlierFileKeepsItsAccessThroughRename(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript("share f secret; A set-security f private; sync; B refuse-pack-reads")
		c.runScript("A write g other*3000000; A set-security g public; wait 1m; A rename g f; wait 30s; B partition; B rename f h")
		user := c.gateways[1].getClient("user")
		options := &vfs.DataOptions{MayRead: func(descriptor []byte) bool { return string(descriptor) == "public" }}
		err := user.withHandle("h", vfs.OpenOptions{}, options, func(handle vfs.Handle) error {
			_, err := user.readAll(handle)
			return err
		})
		require.ErrorIs(t, err, vfs.ErrUnavailable)
		c.runScript("B read h => secret")
	})
}
