package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
)

// In each case the puts of f fail at B until A has saved that file, so B learns of the race after it has planned them all.
func TestDeleteOrRenameWaitsForASaveThatMeetsItsFirstRace(t *testing.T) {
	backlogs := map[string]string{
		"delete in bulk":               "repeat 20 B write g$i v1; B write f b; B delete note; repeat 20 B write h$i v1",
		"delete far behind the save":   "B write f b; repeat 100 B write g$i v1; B delete note",
		"rename in bulk":               "repeat 20 B write g$i v1; B write f b; B rename note new; repeat 20 B write h$i v1",
		"delete in a group":            "B write note n2; B write f b; B delete note",
		"delete embedded in a group":   "B write g v1; B write f b; B delete note; B write g v2",
		"delete behind another's save": "B.colleague read note; B.colleague write note n2; B read note; B write f b; B delete note",
	}
	for name, backlog := range backlogs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, false)
				c.runScript("share f v0; share note n; wait 2m")
				isRefused := c.gateways[1].refusePuts("f", "f (conflict B)")
				c.runScript("B wait-ready; B partition; B crash; B wait-ready")
				for command := range strings.SplitSeq(backlog, "; ") {
					c.runLine(scriptLine{"inline script", command})
				}
				c.runScript("wait 30s; B reconnect; wait 5s; A write f a; wait 1m; C exists note => true; C exists new => false")
				isRefused.Store(false)
				c.runScript(`sync; C exists note => false; C read "f (conflict B)" => b`)
			})
		})
	}
}

// A commit takes about 4 s here, so one for each delete would take minutes.
func TestAlternateSavesAndDeletesAreStoredInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runLine(scriptLine{"inline script", "repeat 100 A write old$i v1"})
		c.runScript("sync; A latency 250ms; A partition; A crash; A wait-ready")
		for number := 1; number <= 100; number++ {
			c.runScript(fmt.Sprintf("A write new%[1]d v1; A delete old%[1]d", number))
		}
		c.runScript("A write last v1; wait 30s; A reconnect; C await new1 v1; C await last v1; elapsed-below 10s; C exists old100 => false")
	})
}
