package scenarios

import (
	"testing"
	"testing/synctest"
)

func TestSavesArePinnedWhileAnotherPinIsFetched(t *testing.T) {
	for _, author := range []string{"A", "B"} {
		t.Run(author, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, false)
				c.runScript("A mkdir d; A mkdir e; A write d/f v1; A write e/large x*2000000; sync; B pin d; wait 10s")
				c.runScript("B delay-pack-reads 1h; B pin e; wait 1s; " + author + " write d/f v2*10000; wait 1s")
				c.runScript("repeat 12 B write other$i o$i*3000000; wait 200ms")
				c.runScript("B partition; B read d/f => v2*10000")
			})
		})
	}
}
