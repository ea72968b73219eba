package feed

import (
	"fmt"
	"os"
	"testing"
	"time"

	"sitefs/internal/storage/record"
)

// It is an expected failure, which a script in test/regression runs. In the control case no entry read hangs.
func TestHangingEntryReadsOfASecondBurstDoNotDelayOtherIntents(t *testing.T) {
	const burstSize = 400
	selectedCase := os.Getenv("SITEFS_OPEN_BUG_CASE")
	if selectedCase == "" {
		t.Skip(`expected failure: SITEFS_OPEN_BUG_CASE is empty, expected "bug" or "control"`)
	}
	runCluster(t, func(c *cluster) {
		writer := c.addSite(250)
		isHanging := map[string]bool{}
		var intents []*record.Record
		for index := range 2 * burstSize {
			put := writer.newPut(fmt.Sprint("hanging", index), "data")
			isHanging[put.Key], intents = selectedCase != "control", append(intents, newIntentRecord(put.Intent))
		}
		reader := c.addSite(20, withReadDelay(time.Hour, func(key string) bool { return isHanging[key] }))
		c.check(writer.Publish(c.ctx, intents[:burstSize]...))
		time.Sleep(6 * time.Second)
		c.check(writer.Publish(c.ctx, intents[burstSize:]...))
		time.Sleep(3 * time.Second)
		c.storeWithoutOutcome(writer, "last")
		c.waitForGeneration(reader, "last", 1, 30*time.Second)
	})
}
