package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"sitefs/internal/storage/record"
)

// The durations in these tests are virtual: they count protocol steps and do not depend on the machine.

func (c *cluster) addFirmSites() []*site {
	return c.addSites(10, 20, 20, 30, 40, 40, 60, 70, 80, 100, 120, 150, 200, 250)
}

// runLoad saves new files at random sites, and returns the number of saves and the sorted times
// from each save to its outcome at each site.
func (c *cluster) runLoad(sites []*site, savesPerSecond float64, duration time.Duration) (int, []time.Duration) {
	var mu sync.Mutex
	var latencies []time.Duration
	for _, s := range sites {
		s.state.mu.Lock()
		s.state.onOutcome = func(entry *record.Entry) {
			mu.Lock()
			defer mu.Unlock()
			latencies = append(latencies, time.Since(time.Unix(0, entry.Version.SaveTime)))
		}
		s.state.mu.Unlock()
	}
	random, saveCount := rand.New(rand.NewPCG(1, 2)), 0
	for end := time.Now().Add(duration); time.Now().Before(end); saveCount++ {
		s, name := sites[random.IntN(len(sites))], fmt.Sprint("file", rand.Uint64())
		c.tasks.Go(func() {
			if err := s.save(name, "data"); err != nil && c.ctx.Err() == nil {
				c.Error(err)
			}
		})
		time.Sleep(time.Duration(random.ExpFloat64() / savesPerSecond * float64(time.Second)))
	}
	c.waitUntil(30*time.Second, "every save is applied everywhere", withLock(&mu, func() bool { return len(latencies) == saveCount*len(sites) }))
	slices.Sort(latencies)
	c.Logf("%d saves: p50 %s, p99 %s, maximum %s", saveCount, latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)-1])
	return saveCount, latencies
}

func (c *cluster) checkMaximum(latencies []time.Duration, limit time.Duration) {
	c.Helper()
	if maximum := slices.Max(latencies); maximum > limit {
		c.Errorf("the slowest outcome took %s, expected at most %s", maximum, limit)
	}
}

func TestOneSequencerCarriesThePeakWithinTheRequestBudget(t *testing.T) {
	for _, storeLatency := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
		runCluster(t, func(c *cluster) {
			c.storeLatency = storeLatency
			c.addSequencers(2)
			sites := c.addFirmSites()
			saveCount, latencies := c.runLoad(sites, 100, 30*time.Second)
			c.checkMaximum(latencies, 450*time.Millisecond)
			counts := c.takeRequestCounts()
			c.Log(counts)
			if counts["put feed"]*10 > saveCount*4 || counts["put inbox"] > 0 || counts["put entries"] != saveCount {
				c.Errorf("requests for %d saves: %v", saveCount, counts)
			}
			if standby := c.sequencers[1].Statistics(); standby.AppendCount+standby.LostAppendCount > 0 || standby.SessionCount != len(sites) {
				c.Errorf("the standby competed or has no warm sessions: %+v", standby)
			}
		})
	}
}

func TestLatencyTailIsCutWithinTheRequestBudget(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.hasLatencyTail = true
		c.addSequencers(2)
		saveCount, latencies := c.runLoad(c.addSites(2), 100, 40*time.Second)
		// It is 254 ms with one append at a time, and hedges only for requests that hang.
		if p90 := latencies[len(latencies)*9/10]; p90 > 225*time.Millisecond {
			c.Errorf("p90 is %s, expected at most 225ms", p90)
		}
		if counts := c.takeRequestCounts(); (counts["put feed"]+counts["put entries"])*10 > saveCount*18 {
			c.Errorf("requests for %d saves: %v", saveCount, counts)
		}
	})
}

func TestBucketOnlyModeCarriesThePeak(t *testing.T) {
	for _, deniesDelete := range []bool{false, true} {
		runCluster(t, func(c *cluster) {
			c.deniesDelete = deniesDelete
			sites := c.addFirmSites()
			c.check(sites[len(sites)-1].Publish(c.ctx, newMarker(1))) // The farthest site starts as the sweeper.
			_, latencies := c.runLoad(sites, 100, 20*time.Second)
			c.checkMaximum(latencies, 10*time.Second)
			c.Log(c.takeRequestCounts())
		})
	}
}

func TestFailover(t *testing.T) {
	faults := map[string]func(*sequencerNode){
		"killed":             func(s *sequencerNode) { s.kill() },
		"cut from gateways":  func(s *sequencerNode) { s.isCutFromPeers.Store(true) },
		"cut from the store": func(s *sequencerNode) { s.isCutFromStore.Store(true) },
		"paused":             func(s *sequencerNode) { s.isCutFromPeers.Store(true); s.isCutFromStore.Store(true) },
	}
	for name, inject := range faults {
		for sequencerCount, limit := range map[int]time.Duration{1: 10 * time.Second, 2: 1500 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " of ", sequencerCount), func(t *testing.T) {
				runCluster(t, func(c *cluster) {
					c.addSequencers(sequencerCount)
					sites, first := c.addSites(10, 40, 100, 250), c.sequencers[0]
					time.AfterFunc(2*time.Second, func() { inject(first) })
					time.AfterFunc(8*time.Second, func() { first.isCutFromPeers.Store(false); first.isCutFromStore.Store(false) })
					_, latencies := c.runLoad(sites, 100, 20*time.Second)
					c.checkMaximum(latencies, limit)
					expected := sites[0].Statistics().ActiveSequencer
					for _, s := range sites {
						if active := s.Statistics().ActiveSequencer; active != expected || active < 0 && (sequencerCount > 1 || name != "killed") {
							c.Errorf("%s uses sequencer %d, and the first site uses %d", s.config.Site, active, expected)
						}
					}
				})
			})
		}
	}
}

func TestCommitOutlastsABriefSilenceOfTheLink(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.addSequencers(2)
		s := c.addSites(250)[0]
		c.check(s.save("first", "data"))
		before := s.Statistics()
		s.isCutFromPeers.Store(true)
		time.AfterFunc(time.Second, func() {
			if actual := s.Statistics().ActiveSequencer; actual != before.ActiveSequencer {
				c.Errorf("the site uses sequencer %d, expected %d", actual, before.ActiveSequencer)
			}
			s.isCutFromPeers.Store(false)
		})
		startTime := time.Now()
		c.check(s.save("second", "data"))
		c.checkMaximum([]time.Duration{time.Since(startTime)}, 1400*time.Millisecond)
	})
}

func TestSequencersThatKeepBlockingAreAvoided(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.addSequencers(2)
		sites := c.addSites(10, 100)
		for second := range 31 { // The one in use blocks, and the idle one recovers.
			time.AfterFunc(time.Duration(second)*time.Second, func() {
				for index, s := range c.sequencers {
					s.isCutFromPeers.Store(second < 30 && index == sites[0].Statistics().ActiveSequencer)
				}
			})
		}
		_, latencies := c.runLoad(sites, 20, 30*time.Second)
		c.checkMaximum(latencies, 10*time.Second)
		if count := sites[0].counters.failovers.Load(); count > 15 {
			c.Errorf("%d fail-overs in 30 s, expected at most 15", count)
		}
		c.waitUntil(40*time.Second, "a sequencer is used again", func() bool { return sites[0].Statistics().ActiveSequencer >= 0 })
	})
}

func TestSitesWithOppositePreferencesConvergeOnOneSequencer(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.addSequencers(2)
		sites := append(c.addSites(10, 250), c.addSite(40, func(config *ClientConfig) { slices.Reverse(config.Sequencers) }))
		c.runLoad(sites, 100, 10*time.Second)
		_, latencies := c.runLoad(sites, 100, 5*time.Second)
		c.checkMaximum(latencies, 500*time.Millisecond)
		for _, s := range c.sequencers {
			if statistics := s.Statistics(); !statistics.IsHealthy {
				c.Errorf("a sequencer is not ready to take over: %+v", statistics)
			}
		}
	})
}

func TestSiteThatReachesNoSequencerIsNotStarved(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.addSequencers(1)
		sites := c.addSites(10, 20, 250)
		sites[2].isCutFromPeers.Store(true)
		_, latencies := c.runLoad(sites, 100, 15*time.Second)
		c.checkMaximum(latencies, 10*time.Second)
	})
}

func TestIdleSiteMakesAtMostOneRequestPerSecond(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.storeLatency = 0
		s := c.addSite(1)
		c.check(s.save("a", "data"))
		time.Sleep(10 * time.Second)
		c.takeRequestCounts()
		for range 10 {
			c.check(s.Publish(c.ctx, &record.Record{Kind: &record.Record_SiteStatus{SiteStatus: &record.SiteStatus{}}}))
			time.Sleep(30 * time.Second)
		}
		if counts := c.takeRequestCounts(); counts["get feed"]+counts["get feed-floor"] > 300 || counts["list inbox"] > 0 || !s.IsCurrent() {
			c.Errorf("requests in 300 s: %v; current: %t", counts, s.IsCurrent())
		}
	})
}

func TestSubmissionsApplyOnceAndInOrderUnderFaults(t *testing.T) {
	for sequencerCount := range 3 {
		runCluster(t, func(c *cluster) {
			const markerCount = 40
			c.tuning.SegmentBatchCount, c.tuning.MaxBatchBytes, c.storeJitter = 4, 64, 100*time.Millisecond
			c.addSequencers(sequencerCount)
			sites := c.addSites(10, 100, 250)
			c.faultPercent.Store(15)
			var publishers sync.WaitGroup
			for siteIndex, s := range sites {
				for index := range markerCount {
					publishers.Go(func() {
						time.Sleep(time.Duration(index) * 700 * time.Millisecond)
						if err := s.Publish(c.ctx, newMarker(uint64(siteIndex*markerCount+index))); err != nil {
							c.Error(err)
						}
					})
				}
			}
			for range 30 {
				for _, s := range c.sequencers {
					s.isCutFromPeers.Store(c.random.IntN(3) == 0)
					s.isCutFromStore.Store(c.random.IntN(4) == 0)
				}
				time.Sleep(time.Second)
			}
			publishers.Wait()
			time.Sleep(20 * time.Second)
			markers := sites[0].state.copyState().markers
			nextIndexes := make([]uint64, len(sites))
			for _, marker := range markers {
				if marker%markerCount != nextIndexes[marker/markerCount] {
					c.Fatalf("marker %d is repeated or out of order in %v", marker, markers)
				}
				nextIndexes[marker/markerCount]++
			}
			for _, s := range sites {
				if actual := s.state.copyState().markers; len(actual) != len(sites)*markerCount || !slices.Equal(actual, markers) {
					c.Errorf("%s applied %v, and the first site applied %v", s.config.Site, actual, markers)
				}
			}
		})
	}
}
