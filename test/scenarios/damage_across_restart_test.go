package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/site"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func TestDamageToStoredBytesLosesNoFlushAcrossARestart(t *testing.T) {
	const content = "v1*2000000"
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, random := startCluster(t, true), rand.New(rand.NewPCG(seed, 0))
				c.runScript("A open h f create; A write-at h 0 " + content + "; A flush h; wait 1m; B read f => " + content)
				c.runScript("A partition; wait 30s; A mkdir other; A write-at h 2000000 row0; A flush h; wait 1m")
				expected := c.parseContent(content + "+row0")
				for range seed % 3 {
					offset := random.IntN(1_000_000)
					c.runScript(fmt.Sprintf("A write-at h %d page; A flush h; wait 1m", offset))
					copy(expected[offset:], "page")
				}
				c.gateways[0].damageContent(content, []int{2_000_000 - 16, 1_100_000 + random.IntN(800_000)}[seed%2])
				c.runScript("A crash; A heal; wait 10m; B size f => 2000004")
				c.gateways[1].assertBytes("f", expected)
			})
		})
	}
}

// A version that lacks the damaged bytes must not replace them.
func TestDamagedUnstoredOverwriteIsNotTakenFromTheStoredVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("share f v1*2000000; A partition; wait 30s; A mkdir other; A write f v2*2000000; wait 1m")
		c.gateways[0].damageContent("v2*2000000", 1_500_000)
		c.runScript("A crash; A heal; wait 10m; B read f => v1*2000000")
	})
}

// The destruction of B stands for the eviction of the file from its cache.
func TestSlowCheckOfRewrittenChunksSurvivesARestart(t *testing.T) {
	for _, restartScript := range []string{"", "B crash; ", "B kill; ", "B stop; B start; ", "B partition; B crash; wait 1m; B stop; B start; wait 1m; B heal; "} {
		t.Run(restartScript, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, data := startCluster(t, true), generateRandomBytes(1, 3*mebibyte)
				author, reader := c.gateways[1], c.gateways[2]
				author.adjustConfig = func(config *site.Config) { config.Cache.Checker = silentChecker{} }
				c.runScript("A partition; C partition; B crash")
				author.writeAndPause("model", data, func() {})
				c.runScript("wait 1m")
				packs, err := c.getStore().List(c.ctx, objectstore.ListOptions{Prefix: record.PackPrefix})
				require.NoError(t, err)
				_, err = c.getStore().Put(c.ctx, packs.Objects[0].Key, generateRandomBytes(2, int(packs.Objects[0].Size)), objectstore.Condition{})
				require.NoError(t, err)

				edited := append(slices.Clone(data), "one more sheet"...)
				author.writeAndPause("model", edited, func() {})
				c.runScript("wait 10s")
				require.Zero(t, author.site.GetBacklog().PendingCount)
				c.runScript(restartScript + "wait 10m; B crash")
				require.False(t, author.site.Cache.HasLateCheck())
				require.Less(t, author.site.Cache.Statistics().JournalBytes, int64(4096))
				c.runScript("B destroy; C heal; wait 5m")
				reader.assertBytes("model", edited)
			})
		})
	}
}

// A start reads only the first 64 MiB of an open file.
func TestSaveOfAReclaimedHandleFailsIfItsLaterWritesAreDamaged(t *testing.T) {
	const content, damageOffset = "v2*70000000", 69_000_000
	for _, name := range []string{"damaged", "intact", "rewritten"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				g, data := c.gateways[0], c.parseContent(content)
				g.adjustConfig = func(config *site.Config) { config.Cache.MaxJournalBytes = 256 << 20 }
				c.runScript("share f v1; A partition; A crash; A open h f write; A store-record h; A write-at h 0 " + content + "; wait 1m")
				if name != "intact" {
					g.damageContent(content, damageOffset)
				}
				c.runScript("A kill; A reclaim => h")
				if name == "rewritten" {
					c.runScript(fmt.Sprintf("A write-at h %d v3*100000", damageOffset-50_000))
					copy(data[damageOffset-50_000:], c.parseContent("v3*100000"))
				}
				_, err := c.runCommand([]string{"A", "close", "h"})
				if name == "damaged" {
					require.Error(t, err)
					c.runScript("A cut-off-saves => f; A read f => v1")
					return
				}
				require.NoError(t, err)
				g.assertBytes("f", data)
			})
		})
	}
}

func TestRestartThatFinishesAStoredSaveDownloadsNoPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("A write f v1*3000000; sync; wait 1s")
		c.storeWithoutOutcome("write f v2*3000000")
		c.runScript("A kill")
		var packReadCount atomic.Int64
		c.gateways[0].restartWithRefusals(func(key string, isPut bool) error {
			if !isPut && strings.Contains(key, record.PackPrefix) {
				packReadCount.Add(1)
			}
			return nil
		})
		c.healSequencerAndWriter()
		c.runScript("wait 1m; A read f => v2*3000000")
		require.Zero(t, packReadCount.Load())
	})
}
