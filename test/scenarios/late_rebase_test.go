package scenarios

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestStaleIncrementOfEvictedVersionKeepsItsDocument(t *testing.T) {
	const colleagueSave = "A read f; A write f theirs*30000; sync"
	for name, test := range map[string]struct{ beforeEviction, afterEviction string }{
		"loaded version": {"wait 1s", colleagueSave + "; B.viewer read f"},
		"in an outage":   {"wait 1s", colleagueSave + "; B.viewer read f; B partition; wait 1m"},
		"both versions":  {colleagueSave, "wait 1s"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript("A write g a*20000+edit*400; share f a*20000; A delete g; sync; " + test.beforeEviction + "; wait 1m")
				g := c.gateways[1]
				disks := g.disks.cloneAfterKill()
				for _, name := range disks.files.FileNames() {
					if strings.HasPrefix(name, "cache") {
						require.NoError(t, disks.files.Remove(name))
					}
				}
				g.restartFrom(disks)
				c.runScript("sync; " + test.afterEviction)
				c.runScript("B open h f write; B write-at h 20000 edit*400; B close h; wait 1m; B heal; wait 1m; sync")
				c.runScript("B has-content a*20000+edit*400 => true; A has-content a*20000+edit*400 => true; A has-content theirs*30000 => true; conflicts => 2")
			})
		})
	}
}
