package scenarios

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/server/site"
)

// startPairMember makes A a member of a pair. It serves without its peer from the call of beginSplit on.
func startPairMember(c *cluster) (beginSplit func()) {
	var splitTime atomic.Int64
	c.gateways[0].adjustConfig = func(config *site.Config) {
		config.Membership.GetSplitTime, config.Membership.GetSplitPosition = splitTime.Load, func() uint64 { return 1 }
	}
	c.runScript("A kill")
	return func() { splitTime.Store(time.Now().UnixNano()) }
}

func TestPublishedNewFileGivesWayToTheDeleteOfItsWriter(t *testing.T) {
	for _, update := range []string{"wait 1s", "A write-at h 4 cd; A flush h", "wait 10m"} {
		for _, outcome := range []struct{ meanwhile, tree string }{{"sync", ""}, {"B read f; wait 1m; B write f later", "f=later"}} {
			t.Run(fmt.Sprint(update, outcome), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, true)
					beginSplit := startPairMember(c)
					c.runScript("A open-exclusive h f create; A write-at h 0 ab23456789; A flush h; A back-up; A partition")
					beginSplit()
					c.runScript(update + "; A delete f; A close h; wait 10m")
					publishFromBackup(c, outcome.meanwhile)
					c.runScript("wait 5s; tree => " + outcome.tree)
				})
			})
		}
	}
}

// The backup stands for a successor that does not return.
func TestFormerPrimaryDeletesThePublishedJournalOfItsCommit(t *testing.T) {
	for forkIndex := 1; forkIndex < len(transactionSteps); forkIndex++ {
		t.Run(fmt.Sprint("fork before step ", forkIndex), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				beginSplit := startPairMember(c)
				for index, step := range transactionSteps {
					if index == forkIndex {
						c.runScript("A back-up; A partition; wait 1s")
						beginSplit()
					}
					c.runScript(step)
				}
				runOnBackup(c, "A restore; A heal; sync; B exists db-journal => true")
				c.runScript("wait 5s; tree => db=ab23456789")
			})
		})
	}
}

func TestStreamOfAPublishedNewFileOutlastsTheDeleteOfItsWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		beginSplit := startPairMember(c)
		c.runScript("A open-exclusive h f create; A write-at h 0 ab23456789; A flush h; A back-up; A partition")
		beginSplit()
		c.runScript("wait 1s; A delete f; A close h; wait 10m")
		publishFromBackup(c, "B write f:comment tagged")
		c.runScript("wait 5s; sync; B read f:comment => tagged")
	})
}
