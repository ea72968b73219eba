package feed

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

func TestSmallFileIsSentAsADifferenceFromAnotherFile(t *testing.T) {
	original := make([]byte, sentFileBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(original)
	for name, saved := range map[string][]byte{"copy": original, "edit": slices.Concat([]byte("edit"), original)} {
		for _, isCollected := range []bool{false, true} {
			runCluster(t, func(c *cluster) {
				var source *record.Content
				var pushedObject atomic.Pointer[[]byte]
				cacheOriginal := func(config *ClientConfig) {
					config.ReadCached = func(context.Context, *record.Content) []byte { return original }
					config.FindDeltaBase = func(*record.Manifest) *record.Content { return source }
					config.OnEntryObject = func(object []byte) { pushedObject.Store(&object) }
				}
				s, sentBytes := c.addMeteredSite(cacheOriginal)
				c.check(s.CommitEntry(c.ctx, s.newEditPut("original", original)))
				source = namespace.LocateVersion(s.getEntry("original")).Content
				if isCollected {
					c.check(c.store.Delete(c.ctx, source.Location.Key, source.Location.VersionId))
					c.sequencers[0].recentContents.contents.Clear()
				}
				reader := c.addSite(20, cacheOriginal)
				reader.MarkUsed(source.Location.Key)
				time.Sleep(2 * time.Second)
				sentBytes.Store(0)
				put := s.newEditPut("saved", saved)
				c.check(s.CommitEntry(c.ctx, put))
				_, actual := c.readStored("saved")
				require.True(c, actual == string(saved), name)
				if !isCollected {
					require.Less(c, sentBytes.Load(), int64(sentFileBytes/50), name)
					require.Equal(c, &put.Object, pushedObject.Load(), name)
					require.Less(c, reader.Statistics().PushedBytes, uint64(sentFileBytes/50), name)
				}
			})
		}
	}
}

func TestEditThatEmbedsAPutIsNotReturnedByTheSequencer(t *testing.T) {
	original := make([]byte, sentFileBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(original)
	runCluster(t, func(c *cluster) {
		s, _ := c.addMeteredSite(func(config *ClientConfig) {
			config.ReadCached = func(context.Context, *record.Content) []byte { return original }
		})
		c.check(s.CommitEntry(c.ctx, s.newEditPut("plan.dwg", original)))
		put, backup := s.newEditPut("plan.dwg", slices.Concat([]byte("edit"), original)), s.newEditPut("plan.bak", original)
		var err error
		put.Object, err = EmbedPuts(put.Object, []EmbeddedPut{{EntryPut: backup}})
		c.check(err)
		_, err = s.CommitChain(c.ctx, put, backup)
		c.check(err)
		require.Zero(c, c.sequencers[0].counters.failedCommits.Load())
	})
}

func TestDeltaOfARecentContentNeedsNoReadOfIt(t *testing.T) {
	original := make([]byte, sentFileBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(original)
	runCluster(t, func(c *cluster) {
		var source *record.Content
		s, _ := c.addMeteredSite(func(config *ClientConfig) {
			config.ReadCached = func(context.Context, *record.Content) []byte { return original }
			config.FindDeltaBase = func(*record.Manifest) *record.Content { return source }
		})
		c.check(s.CommitEntry(c.ctx, s.newEditPut("original", original)))
		source = namespace.LocateVersion(s.getEntry("original")).Content
		c.check(c.store.Delete(c.ctx, source.Location.Key, source.Location.VersionId))
		c.check(s.CommitEntry(c.ctx, s.newEditPut("saved", slices.Concat([]byte("edit"), original))))
		require.Zero(c, c.sequencers[0].counters.failedCommits.Load())
	})
}
