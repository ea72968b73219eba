package scenarios

import (
	"testing"
	"testing/synctest"

	"sitefs/internal/server/site"
)

// The third version of f starts with the chunks of g, so its start is readable before the second version is whole.
func TestReaderOfAnArrivingVersionIsRefusedAnEarlierArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.gateways[1].adjustConfig = func(config *site.Config) { config.VFS.MaxAwaitedBytes = 1 }
		c.runScript("B crash; sync; share f v1*2000000; share g head+v3*6000000; wait 30s")
		c.runScript("B delay-pack-reads 15s; A write f v2*3000000; wait 4s")
		c.runScript("B delay-pack-reads 1h; A write f head+v3*6000000+end*100; wait 4s")
		c.runScript("B open h f read; B read-at h 0 4 => head; B close h; wait 15s; B partition; wait 5s")
		c.runScript("B.other read f => v2*3000000; B read f => error: unavailable")
	})
}
