package scenarios

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestStaleIncrementOfEvictedVersionKeepsItsDocument(t *testing.T) {
	for _, outage := range []string{"wait 1s", "B partition; wait 1m"} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			c.runScript("A write g a*20000+edit*400; share f a*20000; A delete g; sync; wait 1m")
			g := c.gateways[1]
			disks := g.disks.cloneAfterKill()
			for _, name := range disks.files.FileNames() {
				if strings.HasPrefix(name, "cache") {
					require.NoError(t, disks.files.Remove(name))
				}
			}
			g.restartFrom(disks)
			c.runScript("sync; A read f; A write f theirs*30000; sync; B.viewer read f; " + outage)
			c.runScript("B open h f write; B write-at h 20000 edit*400; B close h; wait 1m; B heal; wait 1m; sync")
			c.runScript("B has-content a*20000+edit*400 => true; A has-content a*20000+edit*400 => true; A has-content theirs*30000 => true; conflicts => 2")
		})
	}
}
