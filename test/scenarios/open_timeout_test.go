package scenarios

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/objectstore"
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

// The link returns for long enough that another request ends the silence, but the read's own request stays unanswered.
func TestUncachedReadFailsWithin5SecondsIfTheSilenceEndsBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := &subscribedFile{cluster: startCluster(t, false), style: "truncate", sizeBytes: 1100 << 10}
		require.Zero(t, file.saveVersions(1))
		reader := file.gateways[1]
		reader.link.change(func(faults *linkFaults) { faults.packReadDelay = time.Minute })
		for delay, isPartitioned := range map[time.Duration]bool{500 * time.Millisecond: true, 3100 * time.Millisecond: false, 4300 * time.Millisecond: true} {
			time.AfterFunc(delay, func() {
				reader.link.change(func(faults *linkFaults) { faults.isPartitioned = isPartitioned })
				_, _ = reader.site.Store.Get(t.Context(), "absent", objectstore.GetOptions{})
			})
		}
		startTime := time.Now()
		_, err := reader.getClient("ben").read("plan.dwg")
		require.ErrorIs(t, err, vfs.ErrUnavailable)
		require.Less(t, time.Since(startTime), 5*time.Second)
		reader.link.change(func(faults *linkFaults) { *faults = linkFaults{} })
		time.Sleep(2 * time.Minute)
	})
}
