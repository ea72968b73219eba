package scenarios

import (
	"strings"
	"testing"
	"testing/synctest"

	"sitefs/internal/filesystem/namespace"
)

func TestSlowConflictCopyDelaysALaterOneOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.gateways[0].restartWithRefusals(func(key string, isPut bool) error {
			if isPut && strings.HasSuffix(key, namespace.NewKey(namespace.RootID, "f (conflict A)").ObjectKey()) {
				return errLinkDown
			}
			return nil
		})
		c.runScript(`A write f first; A.second write f second; A.third write f third; B await "f (conflict A 2)" second; elapsed-below 5s`)
	})
}

// After the restart, B searches the conflict copies that have been stored since its save of f for that save.
func TestReplayedSaveOfAFileWithManyNewCopiesIsStoredInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript(`share f v0; B partition; B write f b; wait 1s; A write f a; A write "f (conflict B)" other`)
		c.runLine(scriptLine{"inline script", `repeat 30 A write "f (conflict B $i)" other`})
		c.runScript(`wait 5s; B latency 500ms; B heal; B crash; A await "f (conflict B 31)" b`)
	})
}
