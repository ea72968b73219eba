package scenarios

import (
	"testing"
	"testing/synctest"
)

func TestUnansweredPackReadFailsWithin30Seconds(t *testing.T) {
	for range 8 {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, false)
			c.runScript("share f v1*2000000; B delay-pack-reads 1h; A write f v2*3000000; wait 31s")
			c.runLine(scriptLine{"inline script", "B read-fails f => true"})
			c.runLine(scriptLine{"inline script", "elapsed-below 30s"})
		})
	}
}

func TestSavedSparseFileKeepsTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript("A write f v1*2000000; sync; A write image x; A set-attributes image 512; A open h image write")
		c.runLine(scriptLine{"inline script", "repeat 60 A write-at h $i00000000 b$i*4096"})
		c.runScript("A close h; sync; wait 60s; A partition; wait 10s; A read f => v1*2000000")
	})
}
