package scenarios

import (
	"testing"
	"testing/synctest"

	"sitefs/internal/storage/kv"
)

// The first part of the save replaces a version that is not stored yet. By the last, the gateway has no content of it.
func TestSaveInPartsCopiesAnEvictedVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("share f a*4000+b*4000+c*4000; B partition; B.colleague read f; B.colleague write f a*4000+b*4000+t*4000")
		c.runScript("B open h f write; B write-at h 0 e*4000; B close h; B heal; sync; B stop")
		c.gateways[1].disks.cache = kv.NewMemory()
		c.runScript("B start; B open h f write; B write-at h 4000 b*4000+c*4000; B close h; wait 10s")
		c.runScript("B has-content a*4000+b*4000+t*4000 => true")
	})
}

// A third save comes between the parts, so the last part diverges, and no series leads to the version that the first replaced.
func TestLockedSaveBesideAThirdCopiesAnEvictedVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("share f a*4000+b*4000+c*4000; B partition; B.colleague read f; B.colleague write f a*4000+b*4000+t*4000")
		c.runScript("B open h f write; B store-record h; B lock h 1000000 1; B write-at h 0 e*4000; B flush h; wait 1m; B heal; sync; wait 1m")
		g := c.gateways[1]
		disks := g.disks.cloneAfterKill()
		disks.cache = kv.NewMemory()
		g.restartFrom(disks)
		c.runScript("B reclaim => h; B.third read f; B.third write f other*12000; B write-at h 4000 b*4000+c*4000; B close h; wait 10s")
		c.runScript("B has-content a*4000+b*4000+t*4000 => true")
	})
}
