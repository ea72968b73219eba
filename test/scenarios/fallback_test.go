package scenarios

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/vfs"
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
