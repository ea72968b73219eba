package scenarios

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// silentChecker is a relay that answers no check.
type silentChecker struct{}

func (silentChecker) CanCheckContent() bool { return true }

func (silentChecker) CheckContent(ctx context.Context, _ *record.ContentCheck) error {
	return platform.Sleep(ctx, platform.System{}, time.Hour)
}

func TestSlowCheckOfRewrittenChunksEndsInARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, true), generateRandomBytes(1, 3*mebibyte)
		author, reader := c.gateways[1], c.gateways[2]
		author.adjustConfig = func(config *site.Config) { config.Cache.Checker = silentChecker{} }
		c.runScript("B crash")
		author.writeAndPause("model", data, func() {})
		c.waitUntilConverged()
		packs, err := c.getStore().List(c.ctx, objectstore.ListOptions{Prefix: record.PackPrefix})
		require.NoError(t, err)
		_, err = c.getStore().Put(c.ctx, packs.Objects[0].Key, generateRandomBytes(2, int(packs.Objects[0].Size)), objectstore.Condition{})
		require.NoError(t, err)

		edited := append(slices.Clone(data), "one more sheet"...)
		author.writeAndPause("model", edited, func() {})
		time.Sleep(10 * time.Second)
		require.Zero(t, author.site.GetBacklog().PendingCount)
		time.Sleep(time.Minute)
		reader.assertBytes("model", edited)
	})
}
