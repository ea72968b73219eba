package scenarios

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// bucketChecker checks content in the bucket, as a relay does.
type bucketChecker struct{ *cluster }

func (bucketChecker) CanCheckContent() bool { return true }

func (c bucketChecker) CheckContent(ctx context.Context, check *record.ContentCheck) error {
	return cache.NewPackVerifier(platform.System{}).RunContentCheck(ctx, c.getStore(), c.bucket, check)
}

// startClusterWithOriginal returns a gateway with a checker, which has not cached "original".
func startClusterWithOriginal(t *testing.T, data []byte) (*cluster, *gateway) {
	c := startCluster(t, true)
	g := c.gateways[1]
	g.adjustConfig = func(config *site.Config) { config.Cache.Checker = bucketChecker{c} }
	c.runScript("B crash")
	c.gateways[0].writeAndPause("original", data, func() {})
	c.waitUntilConverged()
	return c, g
}

func (g *gateway) copyOnServer(sourceName, targetName string) error {
	user := g.getClient("user")
	return user.withHandle(sourceName, vfs.OpenOptions{}, &vfs.DataOptions{}, func(source vfs.Handle) error {
		return user.withHandle(targetName, vfs.OpenOptions{Create: true}, &vfs.DataOptions{Write: true}, func(target vfs.Handle) error {
			info, err := source.Info()
			return errors.Join(err, target.CopyRange(g.cluster.ctx, source, 0, 0, info.Size))
		})
	})
}

func TestServerSideCopyIsCached(t *testing.T) {
	for _, targetName := range []string{"copy", "save.tmp", "existing"} {
		synctest.Test(t, func(t *testing.T) {
			data := generateRandomBytes(1, 3*mebibyte)
			c, g := startClusterWithOriginal(t, data)
			c.runScript("B write existing v1")
			require.NoError(t, g.copyOnServer("original", targetName))
			c.waitUntilConverged()
			require.GreaterOrEqual(t, g.site.Cache.Statistics().FetchedBytes, int64(len(data)), targetName)
			if targetName == "copy" {
				c.gateways[2].assertBytes(targetName, data)
			}
		})
	}
}

func TestServerSideCopyOfADamagedFileFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, g := startClusterWithOriginal(t, generateRandomBytes(1, 3*mebibyte))
		packs, err := c.getStore().List(c.ctx, objectstore.ListOptions{Prefix: record.PackPrefix})
		require.NoError(t, err)
		_, err = c.getStore().Put(c.ctx, packs.Objects[0].Key, generateRandomBytes(2, int(packs.Objects[0].Size)), objectstore.Condition{})
		require.NoError(t, err)
		require.Error(t, g.copyOnServer("original", "copy"))
	})
}

func TestSaveAsUploadsOnlyNewChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := generateRandomBytes(1, 10*mebibyte)
		c, g := startClusterWithOriginal(t, data)
		g.assertBytes("original", data)
		edited := slices.Insert(data, 3*mebibyte+1, generateRandomBytes(2, 1000)...)
		g.writeAndPause("copy", edited, func() {})
		c.runScript("A delete original")
		c.waitUntilConverged()
		require.Less(t, g.site.Cache.Statistics().UploadedBytes, int64(len(data)*3/100))
		c.gateways[2].assertBytes("copy", edited)
	})
}
