package scenarios

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/server/site"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
)

func TestSavesThroughOneTemporaryNameSharePuts(t *testing.T) {
	const saveCount = 300
	for name, prelude := range map[string]string{"absent": "B partition", "stored": "B write state.tmp slow; sync; B partition; B rename state.tmp state.json"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, false)
				c.runScript(prelude)
				for number := range saveCount {
					c.runScript(fmt.Sprintf("B write state.tmp v%d; wait 10ms; B rename state.tmp state.json", number+1))
				}
				earlierCount := c.gateways[1].link.entryPutCount.Load()
				c.runScript(fmt.Sprintf("B heal; tree => state.json=v%d", saveCount))
				require.Less(t, c.gateways[1].link.entryPutCount.Load()-earlierCount, int64(saveCount/10))
			})
		})
	}
}

func TestBacklogOfLargeTwoFileSavesShowsNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("B write model v0; B write sidecar v0; sync; B latency 100ms; B partition")
		for number := range 3 {
			c.runScript(fmt.Sprintf("B write m%[1]d.tmp m%[1]d*1500000; B write s%[1]d.tmp s%[1]d*1500000; B delete model; B delete sidecar; "+
				"B rename s%[1]d.tmp sidecar; B rename m%[1]d.tmp model; wait 1s", number))
		}
		c.runScript("wait 3s; B heal")
		for start := time.Now(); time.Since(start) < 30*time.Second; {
			c.runScript("wait 20ms; A exists model => true; A exists sidecar => true")
		}
		c.runScript("A read model => m2*1500000")
	})
}

func TestListedAccessChangesCountAsBacklogMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount, minBytesPerEntry = 1000, 64
		c := startCluster(t, false)
		g, large := c.gateways[0], security.Descriptor{DACL: &security.ACL{}}
		for index := range uint32(entryCount) {
			large.DACL.Entries = append(large.DACL.Entries, security.ACE{Mask: security.FileModify, SID: security.NewSID(5, 21, index)})
		}
		c.runScript("A partition; A write f v0")
		require.NoError(t, g.getClient("user").setMetadata("f", vfs.MetadataChange{SecurityDescriptor: large.Encode()}))
		c.runScript("A grant f 1")
		earlierBytes := g.site.Replica.GetBacklogMemoryBytes()
		c.runScript("A set-write-time f 1")
		require.Greater(t, g.site.Replica.GetBacklogMemoryBytes()-earlierBytes, int64(entryCount*minBytesPerEntry))
	})
}

func TestSaveOfAHugeFileAndItsSidecarShowsNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.gateways[1].adjustConfig = func(config *site.Config) { config.Cache.MaxJournalBytes = 256 << 20 }
		c.runScript("B crash; B write model v0; B write sidecar v0; sync; B latency 100ms; B partition")
		c.runScript("B write m.tmp m*68000000; B write s.tmp s; B delete sidecar; B delete model; B rename m.tmp model; B rename s.tmp sidecar")
		c.runScript("wait 3s; B heal")
		for start := time.Now(); time.Since(start) < 30*time.Second; {
			c.runScript("wait 20ms; A exists model => true; A exists sidecar => true")
		}
		c.runScript("A size model => 68000000; A read sidecar => s")
	})
}
