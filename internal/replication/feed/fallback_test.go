package feed

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// newEditPut is newPut with the parent and the hashes that a delta needs.
func (s *site) newEditPut(name string, data []byte) EntryPut {
	put := s.newPut(name, string(data))
	header, payload, err := record.DecodeEntryObject(put.Object)
	s.cluster.check(err)
	header.Manifests[0].Hash = chunker.HashContent(header.Manifests[0].Chunks)
	header.Head.Content.Hash, header.Parent = header.Manifests[0].Hash, namespace.LocateVersion(s.getEntry(name))
	put.Object = record.EncodeEntryObject(header, payload)
	return put
}

func TestDeltaWithAnUnusableBaseIsSentWhole(t *testing.T) {
	for _, fault := range []string{"none", "deleted base", "wrong cached base"} {
		runCluster(t, func(c *cluster) {
			base := make([]byte, 64<<10)
			_, _ = rand.NewChaCha8([32]byte{}).Read(base)
			edited, cached := append([]byte("edit"), base...), base
			if fault == "wrong cached base" {
				cached = edited
			}
			var readCount atomic.Int64
			c.addSequencers(1)
			s := c.addSite(20, func(config *ClientConfig) {
				config.ReadCached = func(context.Context, *record.Content) []byte {
					readCount.Add(1)
					return cached
				}
			})
			time.Sleep(2 * time.Second)
			c.check(s.CommitEntry(c.ctx, s.newEditPut("plan", base)))
			put := s.newEditPut("plan", edited)
			if fault == "deleted base" { // The same object, under another version ID.
				stored, err := c.store.Get(c.ctx, put.Key, objectstore.GetOptions{})
				c.check(err)
				c.overwrite(put.Key, stored.Body)
				c.check(c.store.Delete(c.ctx, put.Key, stored.VersionID))
				c.sequencers[0].recentContents.contents.Clear()
			}
			c.check(s.CommitEntry(c.ctx, put))
			_, actual := c.readStored("plan")
			require.True(c, actual == string(edited), fault)
			require.EqualValues(c, 1, readCount.Load(), fault)
			expectedCount := map[bool]int{true: 2, false: 3}[fault == "none"]
			require.EqualValues(c, expectedCount, s.Statistics().DelegatedPutCount, fault)
			require.Zero(c, s.Statistics().DirectPutCount, fault)
		})
	}
}

// lenientStore accepts If-Match on a missing entry, as old releases of MinIO do.
type lenientStore struct{ objectstore.Store }

func (s lenientStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if _, err := s.Get(ctx, key, objectstore.GetOptions{}); err != nil && strings.HasPrefix(key, record.EntryPrefix) {
		condition = objectstore.Condition{IfAbsent: true}
	}
	return s.Store.Put(ctx, key, body, condition)
}

func TestOneOfTwoSavesWinsADeletedKeyIfTheStoreAcceptsIfMatchThere(t *testing.T) {
	runCluster(t, func(c *cluster) {
		acceptIfMatch := func(config *ClientConfig) { config.Store = lenientStore{config.Store} }
		first, second := c.addSite(10, acceptIfMatch), c.addSite(20, acceptIfMatch)
		c.check(first.save("plan", "base"))
		c.waitUntil(time.Minute, "the base is applied", func() bool { return second.getEntry("plan") != nil })
		winner, loser := first.newPut("plan", "first"), second.newPut("plan", "second")
		c.check(c.store.Delete(c.ctx, winner.Key, ""))
		c.check(first.CommitEntry(c.ctx, winner))
		c.check(second.CommitEntry(c.ctx, loser))
		header, actual := c.readStored("plan")
		require.Equal(c, "first", actual)
		require.Equal(c, header.Head.SaveId, second.getEntry("plan").Version.SaveId)
	})
}

func TestLargePutThatSeveralCommitsShareIsSentOnce(t *testing.T) {
	runCluster(t, func(c *cluster) {
		s := c.addSites(100)[0]
		put := s.newPut("plan", strings.Repeat("x", minSharedPutBytes))
		c.takeRequestCounts()
		c.check(platform.ForEach(c.ctx, platform.System{}, 4, 4, func(ctx context.Context, _ int) error { return s.CommitEntry(ctx, put) }))
		require.Equal(c, 1, c.takeRequestCounts()["put entries"])
	})
}
