package feed

import (
	"fmt"
	"os"
	"testing"
	"time"

	"sitefs/internal/storage/record"
)

// An expected failure, which a script in test/regression runs. The control case has one hanging read.
func TestFirstHangingEntryReadsDoNotDelayOtherIntents(t *testing.T) {
	hangingCount := map[string]int{"bug": 400, "control": 1}[os.Getenv("SITEFS_OPEN_BUG_CASE")]
	if hangingCount == 0 {
		t.Skip(`expected failure: SITEFS_OPEN_BUG_CASE is not "bug" or "control"`)
	}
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
