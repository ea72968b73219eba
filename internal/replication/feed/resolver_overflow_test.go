package feed

import (
	"fmt"
	"testing"
	"time"

	"sitefs/internal/storage/record"
)

func TestFirstHangingEntryReadsDoNotDelayOtherIntents(t *testing.T) {
	const hangingCount = 400
	runCluster(t, func(c *cluster) {
		writer := c.addSite(250)
		isHanging := map[string]bool{}
		var intents []*record.Record
		for index := range hangingCount {
			put := writer.newPut(fmt.Sprint("hanging", index), "data")
			isHanging[put.Key], intents = true, append(intents, newIntentRecord(put.Intent))
		}
		reader := c.addSite(20, withReadDelay(time.Hour, func(key string) bool { return isHanging[key] }))
		c.check(writer.Publish(c.ctx, intents...))
		time.Sleep(9 * time.Second)
		c.storeWithoutOutcome(writer, "a")
		c.waitForGeneration(reader, "a", 1, 30*time.Second)
	})
}
