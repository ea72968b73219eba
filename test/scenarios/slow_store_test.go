package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
)

// The durations in these tests are virtual.

// slowDownStore makes each request of the sequencer take 2 s.
func (c *cluster) slowDownStore() {
	c.sequencerLink.change(func(faults *linkFaults) { faults.latency = time.Second })
}

// countVisibleFiles returns how many of the files f1 to f<fileCount> g shows, and requires them to be the first ones.
func (g *gateway) countVisibleFiles(fileCount int) (visibleCount int) {
	synctest.Wait()
	for number := 1; number <= fileCount; number++ {
		entry, err := g.site.Index.GetEntry(namespace.NewKey(namespace.RootID, fmt.Sprint("f", number)))
		require.NoError(g.cluster.t, err)
		if namespace.IsLive(entry.GetVersion()) {
			visibleCount++
			require.Equal(g.cluster.t, number, visibleCount, "a file appeared before an earlier one")
		}
	}
	return visibleCount
}

func TestOrderedSavesStayFreshOnASlowStore(t *testing.T) {
	for _, savesPerSecond := range []float64{0.5, 0.7, 1, 2} {
		t.Run(fmt.Sprint(savesPerSecond), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const fileCount, interval = 80, 250 * time.Millisecond
				c, random := startCluster(t, true), rand.New(rand.NewPCG(1, 0))
				c.slowDownStore()
				var saveTimes []time.Time
				var maxAge time.Duration
				for visibleCount := 0; visibleCount < fileCount && maxAge < time.Minute; time.Sleep(interval) {
					if len(saveTimes) < fileCount && random.Float64() < savesPerSecond*interval.Seconds() {
						c.runScript(fmt.Sprintf("A write f%d v1", len(saveTimes)+1))
						saveTimes = append(saveTimes, time.Now())
					}
					if visibleCount = c.gateways[2].countVisibleFiles(len(saveTimes)); visibleCount < len(saveTimes) {
						maxAge = max(maxAge, time.Since(saveTimes[visibleCount]))
					}
				}
				t.Log("the slowest save appeared after", maxAge)
				require.Less(t, maxAge, 28*time.Second, "a read takes another 2 s")
			})
		})
	}
}

func TestOrderedBurstStaysFreshOnASlowStore(t *testing.T) {
	for command, lastCheck := range map[string]string{"write f$i v2": "read f15 => v2", "delete f$i": "exists f15 => false"} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			c.runLine(scriptLine{"inline script", "repeat 15 A write f$i v1"})
			c.runScript("sync")
			c.slowDownStore()
			c.runScript("B write other v1; sync")
			c.runLine(scriptLine{"inline script", "repeat 15 A " + command})
			c.runScript("wait 25s; C " + lastCheck)
		})
	}
}

func TestSlowStoreKeepsTheOrderOfAGatewayThatIsCutOff(t *testing.T) {
	for delay := time.Second; delay < 24*time.Second; delay += 3 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			c.slowDownStore()
			c.runScript("B write other v1; sync")
			c.runLine(scriptLine{"inline script", "repeat 15 A write f$i v1"})
			time.Sleep(delay)
			c.runScript("A partition")
			for range 90 {
				time.Sleep(time.Second)
				c.gateways[2].countVisibleFiles(15)
			}
			c.runScript("A heal; sync; conflicts => 0")
			require.Equal(t, 15, c.gateways[2].countVisibleFiles(15))
		})
	}
}
