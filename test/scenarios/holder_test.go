package scenarios

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func TestDeleteOfARenamedFileWaitsForItsConflictCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		var allowsCopy atomic.Bool
		c.gateways[1].restartWithRefusals(func(key string, isPut bool) error {
			if isPut && !allowsCopy.Load() && strings.HasSuffix(key, namespace.NewKey(namespace.RootID, "f (conflict B)").ObjectKey()) {
				return errLinkDown
			}
			return nil
		})
		c.runScript("share f v0; B.colleague read f; B.colleague write f edit; sync; B mkdir f.sb-1-2")
		c.runScript("B rename f f.sb-1-2/old; A await f.sb-1-2/old edit; B write f.sb-1-2/new.tmp stale; B rename f.sb-1-2/new.tmp f; B delete f.sb-1-2/old")
		c.runScript("wait 20s; A read f.sb-1-2/old => edit")
		allowsCopy.Store(true)
		c.runScript("tree => f=stale, f (conflict B)=edit, f.sb-1-2/")
	})
}

func TestOldDiskDoesNotRepeatASaveThatOthersAreBasedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		key := namespace.NewKey(namespace.RootID, "f").ObjectKey()
		var allowsSave atomic.Bool
		c.gateways[1].restartWithRefusals(func(objectKey string, isPut bool) error {
			if isPut && !allowsSave.Load() && strings.HasSuffix(objectKey, key) {
				return errLinkDown
			}
			return nil
		})
		c.runScript(`A partition; A write f a; A back-up; A heal; sync; B write f b; A await "f (conflict A)" a; wait 1s; B stop`)
		c.runScript(`A rename "f (conflict A)" f; wait 2m`)
		page, err := c.getStore().ListVersions(c.ctx, objectstore.ListOptions{Prefix: key})
		require.NoError(t, err)
		for _, object := range page.Objects[1:] { // As the collector does.
			require.NoError(t, c.getStore().Delete(c.ctx, key, object.VersionID))
		}
		allowsSave.Store(true)
		c.runScript("A restore; sync; B start; contents => a, b")
	})
}

// The collector causes these records if it empties a tombstone while a group of puts includes its name.
func TestSaveFollowsAnOutcomeThatWasDeferredUnderALaterIntent(t *testing.T) {
	for _, script := range []string{"sync", "A write f v2; tree => f=v2"} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, false)
			c.runScript("A write f v1; A delete f; sync")
			publisher := c.gateways[0].site
			entry, err := publisher.Index.GetEntry(namespace.NewKey(namespace.RootID, "f"))
			require.NoError(t, err)
			outcome := proto.CloneOf(entry)
			outcome.Generation++
			outcome.Version.SaveId++
			outcome.Version.Predecessors = []*record.PutReference{{Name: "g"}}
			intent := &record.Intent{DirectoryId: namespace.RootID, Name: "f", BaseGeneration: outcome.Generation, ExpectedEtag: outcome.Etag}
			require.NoError(t, publisher.Feed.Publish(c.ctx,
				&record.Record{Kind: &record.Record_Intent{Intent: intent}}, &record.Record{Kind: &record.Record_Outcome{Outcome: outcome}}))
			c.runScript("wait 15s; " + script)
		})
	}
}
