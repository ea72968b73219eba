package scenarios

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/site"
)

func TestClockThatIsAheadExpiresNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, storeOffset := startCluster(t, false), time.Duration(0)
		c.gateways[0].adjustConfig = func(config *site.Config) {
			offset := storeOffset
			config.VFS.GetStoreTime = func(context.Context) (time.Time, error) { return time.Now().Add(offset), nil }
		}
		c.runScript("A open h g create; A write-at h 0 part; A abort h; sync")
		c.runScript("A stop; A clock 1000h; A start; wait 11m; A stop; A clock 0s; A start; A cut-off-saves => g")
		storeOffset = 1000 * time.Hour
		c.runScript("A stop; A clock 1000h; A start; wait 11m; A cut-off-saves =>")
	})
}
