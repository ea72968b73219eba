package scenarios

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/server/site"
)

func TestWritersAreNotSlowedInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.gateways[0].adjustConfig = func(config *site.Config) {
			config.VFS.ReserveSave = func([16]byte) time.Duration { return time.Second }
		}
		c.runScript("A crash; sync; A write f v1")
		assert.GreaterOrEqual(t, c.lastDuration, time.Second)
		c.runScript("A read f => v1; elapsed-below 100ms; A partition; wait 30s; A write g v1; elapsed-below 100ms")
	})
}
