package scenarios

import (
	"testing"
	"testing/synctest"
)

func TestHeavyWriterKeepsItsJournalShareAcrossARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		fillJournal := func(prefix string) {
			for index := range 1000 {
				name := prefix + string(rune('a'+index/26%26)) + string(rune('a'+index%26))
				if c.gateways[0].getClient("heavy").write(name, c.parseContent(name+"*200000")) != nil {
					return
				}
			}
			t.Fatal("the journal refused none of 1000 saves")
		}
		c.runScript("A partition; wait 30s")
		fillJournal("first")
		c.runScript("A crash; wait 30s")
		fillJournal("second")
		c.runScript("A.colleague write plan.dwg plan*1000000")
	})
}
