package feed

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// startPublishing makes each site publish every second until it is killed, and returns the sites in the order of their resolver ranks.
func (c *cluster) startPublishing(sites []*site) []*site {
	for _, s := range sites {
		c.tasks.Go(func() {
			for s.Publish(s.ctx, newMarker(1)) == nil {
				time.Sleep(time.Second)
			}
		})
	}
	time.Sleep(5 * time.Second)
	return slices.SortedFunc(slices.Values(sites), func(a, b *site) int {
		return cmp.Compare(hashResolver(a.config.Site, namespace.RootID), hashResolver(b.config.Site, namespace.RootID))
	})
}

// publishIntents sequences the intents of count new files, and returns their puts.
func (c *cluster) publishIntents(writer *site, count int) (puts []EntryPut) {
	var intents []*record.Record
	for index := range count {
		puts = append(puts, writer.newPut(fmt.Sprint("file", index), "data"))
		intents = append(intents, newIntentRecord(puts[index].Intent))
	}
	c.check(writer.Publish(c.ctx, intents...))
	return puts
}

// storePuts stores the objects of puts, and returns their outcomes.
func (c *cluster) storePuts(puts []EntryPut) (outcomes []*record.Record) {
	for _, put := range puts {
		version, err := c.store.Put(c.ctx, put.Key, put.Object, objectstore.Condition{})
		c.check(err)
		header, err := put.decodeHeader()
		c.check(err)
		outcomes = append(outcomes, newOutcomeRecord(namespace.NewEntry(header, version.ETag, version.VersionID)))
	}
	return outcomes
}

func (s *site) hasNoOpenIntent() bool {
	intents, _ := s.state.ListOpenIntents()
	return len(intents) == 0
}

func TestOneGatewayResolvesEachIntent(t *testing.T) {
	runCluster(t, func(c *cluster) {
		const intentCount = 200
		c.addSequencers(1)
		sites := c.startPublishing(c.addFirmSites())
		c.storePuts(c.publishIntents(sites[0], intentCount))
		sites[0].kill()
		c.waitUntil(10*time.Second, "every outcome", func() bool { return sites[1].getEntry("file0") != nil && sites[1].hasNoOpenIntent() })
		time.Sleep(20 * time.Second)
		require.Equal(c, intentCount, c.takeRequestCounts()["get entries"])
	})
}

func TestSlowPutsAreReadByFewGateways(t *testing.T) {
	runCluster(t, func(c *cluster) {
		const intentCount = 200
		c.addSequencers(1)
		c.publishIntents(c.startPublishing(c.addFirmSites())[5], intentCount)
		time.Sleep(14 * time.Second)
		require.LessOrEqual(c, c.takeRequestCounts()["get entries"], 3*intentCount)
	})
}

func TestStoredPutAppearsWithoutItsOwnerAndItsResolvers(t *testing.T) {
	const siteCount = 14
	// The longer delay ends just before the first rank would read.
	for _, killDelay := range []time.Duration{0, 4500 * time.Millisecond} {
		for _, deadCount := range []int{1, 2, siteCount - 2} {
			for sequencerCount := range 2 {
				runCluster(t, func(c *cluster) {
					c.addSequencers(sequencerCount)
					sites := c.startPublishing(c.addFirmSites())
					c.storeWithoutOutcome(sites[siteCount-1], "a")
					time.Sleep(killDelay)
					for _, s := range sites[:deadCount] {
						s.kill()
					}
					c.waitForGeneration(sites[siteCount-2], "a", 1, 20*time.Second-killDelay)
				})
			}
		}
	}
}

func TestLastRankResolvesIfEveryOtherActiveSiteCannotRead(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.addSequencers(1)
		var sites []*site
		for index := range 6 {
			sites = append(sites, c.addSite(10+index, withReadDelay(time.Hour, func(key string) bool { return strings.HasPrefix(key, record.EntryPrefix) })))
		}
		idle := c.addSite(250)
		c.storeWithoutOutcome(c.startPublishing(sites)[0], "a")
		c.waitForGeneration(idle, "a", 1, 21*time.Second)
	})
}

func TestIntentThatClosesWhileItsTaskWaitsIsNotRead(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.tuning.DisableHedging = true
		c.addSequencers(1)
		s := c.addSite(10, withReadDelay(8*time.Second, func(key string) bool { return strings.HasPrefix(key, record.EntryPrefix) }))
		outcomes := c.storePuts(c.publishIntents(s, 4*resolveConcurrency))
		time.Sleep(10 * time.Second)
		c.check(s.Publish(c.ctx, outcomes...))
		time.Sleep(time.Minute)
		require.Equal(c, resolveConcurrency, c.takeRequestCounts()["get entries"])
		require.Zero(c, s.Statistics().ResolvedIntentCount)
	})
}

// findFenceTime makes a pass each second after start with the intents of listIntents, and returns when one is due to be fenced.
func findFenceTime(schedule *intentSchedule, start time.Time, listIntents func(elapsed time.Duration) []*record.Intent) time.Duration {
	for elapsed := time.Duration(0); ; elapsed += time.Second {
		for _, due := range schedule.selectDueIntents(listIntents(elapsed), []string{"active"}, start.Add(elapsed)) {
			if schedule.scheduleNextRead(due, start.Add(elapsed)); due.shouldFence {
				return elapsed
			}
		}
	}
}

func TestAwaitedPutIsFencedInTimeAtEveryRank(t *testing.T) {
	for _, test := range []struct {
		site                         string
		revealTime, minimum, maximum time.Duration
	}{
		{"active", 0, 10 * time.Second, 10 * time.Second},
		{"idle", 0, 20 * time.Second, 23 * time.Second},
		{"idle", 19 * time.Second, 22 * time.Second, 26 * time.Second},
	} {
		schedule := &intentSchedule{site: test.site, tuning: Tuning{}.withDefaults()}
		actual := findFenceTime(schedule, time.Unix(1e9, 0), func(elapsed time.Duration) []*record.Intent {
			if elapsed < test.revealTime {
				return []*record.Intent{{Name: "second"}}
			}
			return []*record.Intent{{Name: "first", SuccessorNames: []string{namespace.NewKey(0, "second").Name}}, {Name: "second", DeferredOutcome: &record.Entry{}}}
		})
		require.True(t, actual >= test.minimum && actual <= test.maximum, "%+v: fenced after %s", test, actual)
	}
}

func TestLaterRanksWaitAgainAfterAStall(t *testing.T) {
	schedule, start := &intentSchedule{site: "idle", tuning: Tuning{}.withDefaults()}, time.Unix(1e9, 0)
	intents, activeSites := []*record.Intent{{Name: "a"}}, []string{"active"}
	schedule.selectDueIntents(intents, activeSites, start)
	schedule.stallTime = start.Add(time.Hour)
	require.Empty(t, schedule.selectDueIntents(intents, activeSites, schedule.stallTime.Add(10*time.Second)))
	require.Len(t, schedule.selectDueIntents(intents, activeSites, schedule.stallTime.Add(16*time.Second)), 1)
}
