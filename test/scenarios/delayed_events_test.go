package scenarios

import (
	"testing"
	"testing/synctest"

	"sitefs/internal/replication/replica"
)

// A site that is catching up shows a change well before it has handled the change's event.
func TestOldPathWorksBeforeTheRenameEventIsDelivered(t *testing.T) {
	for _, style := range []string{"rename-over", "autocad", "word"} {
		t.Run(style, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript("A mkdir P; A write P/f.dwg v1; sync; B read P/f.dwg => v1")
				mayDeliver := make(chan struct{})
				c.gateways[1].site.Replica.Subscribe(func([]replica.Event) { <-mayDeliver })
				func() {
					defer close(mayDeliver)
					c.runScript("A write other v1; wait 5s; A rename P Q; wait 5s; B exists P => false; B save " + style + " P/f.dwg v2")
				}()
				c.runScript(`sync; C read Q/f.dwg => v2; B save ` + style + ` P/f.dwg v3; sync; C read Q/f.dwg => v3; C list "" => other, Q; conflicts => 0`)
			})
		})
	}
}

func TestOldPathSurvivesACrashBeforeTheRenameEventIsDelivered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("A mkdir P; A mkdir own; A write P/f.dwg v1; sync; B read P/f.dwg => v1; B rename own renamed; sync")
		mayDeliver := make(chan struct{})
		defer c.runScript("wait 1s") // For the crashed process to end.
		defer close(mayDeliver)
		c.gateways[1].site.Replica.Subscribe(func([]replica.Event) { <-mayDeliver })
		c.runScript("A write other v1; wait 5s; A rename P Q; wait 5s; B exists Q => true; B crash; B write P/f.dwg v2; sync; C read Q/f.dwg => v2")
		c.runScript("B write own/f v1 => error: path not found")
		// An old path that has ended does not return.
		c.runScript("B mkdir P; B delete P; sync; B crash; sync; B write P/f.dwg v3 => error: path not found")
	})
}
