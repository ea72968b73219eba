package scenarios

import (
	"fmt"
	"math/rand/v2"
	"strings"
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

// requireOrderedFiles requires that g shows no file without all earlier ones, except for the one with contestedNumber.
func (g *gateway) requireOrderedFiles(fileCount, contestedNumber int) {
	synctest.Wait()
	missingNumber := 0
	for number := 1; number <= fileCount; number++ {
		entry, err := g.site.Index.GetEntry(namespace.NewKey(namespace.RootID, fmt.Sprint("f", number)))
		require.NoError(g.cluster.t, err)
		switch {
		case number == contestedNumber:
		case namespace.IsLive(entry.GetVersion()):
			require.Zero(g.cluster.t, missingNumber, "f%d appeared before f%d", number, missingNumber)
		default:
			missingNumber = number
		}
	}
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

// startGroupWithLostRace runs script at A on a slow store, while B saves f5 unseen. Puts of unsentName never arrive.
func startGroupWithLostRace(t *testing.T, setUp, script, unsentName string) *cluster {
	c := startCluster(t, true)
	c.runScript(setUp)
	c.slowDownStore()
	c.runScript("B write other v1; sync")
	for _, refusing := range []*link{&c.sequencerLink, &c.gateways[0].link} {
		refusing.change(func(faults *linkFaults) {
			faults.refusedKey = bucketPrefix + namespace.NewKey(namespace.RootID, unsentName).ObjectKey()
		})
	}
	c.runScript(script)
	c.runScript("wait 3s; B write f5 racing")
	return c
}

func formatSaves(first, last int) string {
	var commands []string
	for number := first; number <= last; number++ {
		commands = append(commands, fmt.Sprintf("A write f%d v1", number))
	}
	return strings.Join(commands, "; ")
}

// order-2: f5 loses its race, and A is cut off after the puts of the later files except f8.
func TestSlowStoreKeepsTheOrderAfterALostRace(t *testing.T) {
	for delay := 12 * time.Second; delay <= 18*time.Second; delay += 3 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			c := startGroupWithLostRace(t, "sync", formatSaves(1, 15), "f8")
			time.Sleep(delay)
			c.runScript("A partition")
			for range 90 {
				time.Sleep(time.Second)
				c.gateways[2].requireOrderedFiles(15, 5)
			}
			c.runScript("C read f5 => racing; C read f15 => v1; A heal; sync; conflicts => 1")
		})
	}
}

// The delete must not overtake f5, so no later save may be stored either.
func TestDeleteInAGroupWaitsForASaveThatLosesARace(t *testing.T) {
	for delay := 9 * time.Second; delay <= 21*time.Second; delay += 3 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			script := "A write f1 v1; A write f2 v1; A write f4 v1; A write f5 v1; A delete old; A write f3 v1; A write f4 v2"
			c := startGroupWithLostRace(t, "share old v0", script, "f5 (conflict A)")
			time.Sleep(delay)
			c.runScript("A partition; wait 90s; C read f5 => racing; C exists old => true; C exists f3 => false")
			c.runScript("A heal; sync; conflicts => 1; C exists old => false")
		})
	}
}
