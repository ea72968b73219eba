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

func TestListingDescribesTheVersionThatOpensGet(t *testing.T) {
	for name, test := range map[string]struct {
		uptime, fault string
		expectedSize  int64
		check         string
	}{
		"fetch ends":           {"1m", "B heal", 3000000, "B read f => v2*3000000"},
		"fetch stalls":         {"1m", "wait 1s", 2, "B read f => v1; wait 15s; B size f => 3000000"},
		"outage":               {"1m", "B partition", 2, "B read f => v1"},
		"outage after a start": {"0s", "B partition", 2, "B read f => v1"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, false)
				c.runScript("share f v1; wait " + test.uptime + "; B refuse-pack-reads; A write f v2*3000000; A write uncached x*3000000; wait 2s; B size f => 3000000; " + test.fault)
				user := c.gateways[1].getClient("user")
				require.NoError(t, user.withHandle("", vfs.OpenOptions{}, nil, func(handle vfs.Handle) error {
					directory := handle.(vfs.DirectoryHandle)
					directory.WaitForArrivals(user.ctx, func(name string) bool { return name != "f" }, func() { t.Error("a listing of uncached files waits") })
					directory.WaitForArrivals(user.ctx, func(string) bool { return true }, func() {})
					page, err := directory.List("", 1)
					require.NoError(t, err)
					require.Equal(t, test.expectedSize, page[0].Size)
					return nil
				}))
				c.runScript(test.check)
			})
		})
	}
}
