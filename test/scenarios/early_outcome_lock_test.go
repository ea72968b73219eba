package scenarios

import (
	"testing"
	"testing/synctest"
)

// B creates the lock file after v2 is shown and before its outcome is in the feed.
func TestLockFileAfterAnEarlyOutcomeMakesNoCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("A write f.docx v1*4000; sync; B read f.docx; wait 1s")
		c.storeWithoutOutcome("save word f.docx v2*4000")
		c.runScript("B write ~$f.docx owner; B read f.docx => v2*4000")
		c.healSequencerAndWriter()
		c.runScript("wait 10m; B save word f.docx v3*4000; B delete ~$f.docx; tree => f.docx=v3*4000")
	})
}

// B has the document open before v2 is shown, so its read of v2 is a scanner's.
func TestLockFileBeforeAnEarlyOutcomeMakesACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("A write f.docx v1*4000; sync; B write ~$f.docx owner; B read f.docx; sync")
		c.storeWithoutOutcome("save word f.docx v2*4000")
		c.runScript("B read f.docx => v2*4000")
		c.healSequencerAndWriter()
		c.runScript("wait 10m; B save word f.docx v3*4000; B delete ~$f.docx; tree => f (conflict A).docx=v2*4000, f.docx=v3*4000")
	})
}
