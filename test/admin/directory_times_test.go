package admin

import (
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
)

func TestDirectoryTimeSurvivesACrashAndAdvancesForALateArrival(t *testing.T) {
	f := newFixture(t, 2)
	getWriteTime := func(siteIndex int) (writeTime time.Time) {
		f.connect(siteIndex, "alice").run(func(share *smb2.Share) error {
			entries, err := share.ReadDir("")
			require.Len(t, entries, 1)
			writeTime = entries[0].ModTime()
			return err
		})
		return writeTime
	}
	cutOffSite, connected := f.Description().Sites[0].Name, f.connect(1, "alice")
	f.connect(0, "alice").save("incoming/first", "1")
	connected.waitForContent("incoming/first", "1")
	f.Apply(cluster.Partition, cutOffSite)
	f.connect(0, "alice").save("incoming/older", "2")
	unstoredTime := getWriteTime(0)
	require.Greater(t, unstoredTime, getWriteTime(1))
	f.Apply(cluster.Kill, cutOffSite)
	f.Apply(cluster.Start, cutOffSite)
	require.Equal(t, unstoredTime, getWriteTime(0))

	connected.save("incoming/newer", "3")
	cachedTime := getWriteTime(1)
	f.Apply(cluster.Heal, cutOffSite)
	connected.waitForContent("incoming/older", "2")
	f.waitUntil("the write time advances", func() bool { return getWriteTime(1).Sub(cachedTime) > time.Millisecond })
}
