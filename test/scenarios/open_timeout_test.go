package scenarios

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/site"
)

// A late response to another request can restart the detection of an outage while the open's own fetch stays unanswered.
func TestOpenGetsTheCachedVersionWithin5SecondsIfTheSilenceStartsLate(t *testing.T) {
	for _, lastResponseDelay := range []time.Duration{0, time.Second, 2 * time.Second, 2900 * time.Millisecond} {
		t.Run(fmt.Sprint(lastResponseDelay), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				file := &subscribedFile{cluster: startCluster(t, false), style: "truncate", sizeBytes: 1100 << 10}
				link := &file.gateways[1].link
				file.gateways[1].adjustConfig = func(config *site.Config) {
					config.VFS.IsLinkSilent = func() bool { return link.getFaults().isPartitioned }
				}
				file.runScript("B crash; B wait-ready")
				file.saveVersions(1)
				cached := file.latest
				file.requireContent(cached)
				link.change(func(faults *linkFaults) { faults.packReadDelay = time.Minute })
				require.Zero(t, file.saveVersions(1))
				time.Sleep(15 * time.Second) // The grace of the head ends.

				time.AfterFunc(lastResponseDelay, func() { link.change(func(faults *linkFaults) { faults.isPartitioned = true }) })
				startTime := time.Now()
				file.requireContent(cached)
				require.Less(t, time.Since(startTime), 5*time.Second)

				link.change(func(faults *linkFaults) { *faults = linkFaults{} })
				time.Sleep(time.Minute)
				file.requireContent(file.latest)
			})
		})
	}
}
