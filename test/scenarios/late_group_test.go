package scenarios

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/filesystem/namespace"
)

// The last save of spec.docx has to follow the put of its temporary file, which is still in flight when the group of the
// earlier saves can form.
func TestLateGroupWaitsForThePutOfATemporaryFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		writer, temporaryKey := c.gateways[1], namespace.NewKey(namespace.RootID, "old.tmp")
		c.runScript("B write notes v0; B write spec.docx v0; sync; B latency 270ms; B partition")
		c.runScript("B write notes v1; wait 1s; B write spec.docx v1; wait 1s; B write notes v2; wait 1s; B write spec.docx v2; wait 1s; B write notes v3; wait 1s")
		c.runScript("B.other read spec.docx; B.other write new.tmp v3; B.other rename spec.docx old.tmp; B.other rename new.tmp spec.docx; B.other delete old.tmp; wait 20s")
		c.runScript("B heal")
		writer.link.change(func(faults *linkFaults) { faults.refusedKey = bucketPrefix + temporaryKey.ObjectKey() })
		c.runScript("A await spec.docx v1; wait 1s")
		writer.link.change(func(faults *linkFaults) { faults.refusedKey = "" })
		for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(20 * time.Millisecond) {
			content, err := c.gateways[0].getClient("reader").read("spec.docx")
			if !assert.NoError(t, err) || !assert.NotEqual(t, "v2", string(content), "the backlog took two groups") {
				return
			}
		}
		c.runScript("A read spec.docx => v3")
	})
}
