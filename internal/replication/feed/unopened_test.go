package feed

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"sitefs/internal/filesystem/namespace"
)

func TestPushesStopAfterUnopenedVersionsAndResumeWithAUse(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.addSequencers(1)
		var pushCount atomic.Int32
		writer := c.addSite(20)
		reader := c.addSite(100, func(config *ClientConfig) { config.OnEntryObject = func([]byte) { pushCount.Add(1) } })
		key := namespace.NewKey(namespace.RootID, "a").ObjectKey()
		time.Sleep(2 * time.Second)
		for _, step := range []struct {
			name          string
			use           func()
			expectedCount int32
		}{
			{"a save in the directory", func() { c.check(reader.save("b", "data")) }, MaxUnopenedVersionCount},
			{"a use", func() { reader.MarkUsed(key) }, MaxUnopenedVersionCount},
			{"no use", func() {}, 0},
			{"a use of a later version", func() { reader.MarkUsed(key) }, MaxUnopenedVersionCount},
		} {
			step.use()
			time.Sleep(time.Second)
			for index := range 2 * MaxUnopenedVersionCount {
				c.check(writer.save("a", step.name+strconv.Itoa(index)))
			}
			time.Sleep(time.Second)
			if actualCount := pushCount.Swap(0); actualCount != step.expectedCount {
				c.Errorf("%d versions were pushed after %s, expected %d", actualCount, step.name, step.expectedCount)
			}
		}
	})
}
