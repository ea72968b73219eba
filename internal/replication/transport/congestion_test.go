package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/testbed/link"
)

func newLinkConfig(bitsPerSecond int64, roundTrip, maxQueueDelay time.Duration) link.Config {
	return link.Config{BitsPerSecond: bitsPerSecond, RoundTrip: roundTrip, Jitter: roundTrip / 50, MaxQueueDelay: maxQueueDelay}
}

// listDroppingLinks returns the links that drop packets before a sender's target queue has built up.
func listDroppingLinks(bitsPerSecond int64, roundTrip time.Duration) map[string]link.Config {
	policer := newLinkConfig(bitsPerSecond, roundTrip, 50*time.Millisecond)
	policer.HasPolicer = true
	return map[string]link.Config{"policer": policer, "shallow queue": newLinkConfig(bitsPerSecond, roundTrip, 5*time.Millisecond)}
}

// linkShares has fractions of the link's rate, and of the call's packets.
type linkShares struct{ sessions, cubic, callLoss float64 }

// measureShares runs sessionCount backlogs and cubicCount connections beside a call, and measures duration after 10 s.
// changeLink, if set, is called every 100 ms.
func measureShares(t *testing.T, config link.Config, sessionCount, cubicCount int, duration time.Duration, changeLink func(config *link.Config, elapsed time.Duration)) (shares linkShares) {
	const warmUp, step = 10 * time.Second, 100 * time.Millisecond
	runSimulation(t, config, 1, func(s *simulation) {
		for range sessionCount {
			s.addBacklog()
		}
		for range cubicCount {
			s.addCubic()
		}
		s.addCall()
		for elapsed := time.Duration(0); elapsed < warmUp+duration; elapsed += step {
			if elapsed == warmUp {
				s.counters = simulationCounters{}
			}
			if changeLink != nil {
				changeLink(&s.uplink.Config, elapsed)
			}
			s.runFor(step)
		}
		linkBytes, counters := float64(config.BitsPerSecond)/8*duration.Seconds(), s.counters
		shares = linkShares{float64(counters.sessionBytes) / linkBytes, float64(counters.cubicBytes) / linkBytes, float64(counters.lostCallCount) / float64(counters.sentCallCount)}
	})
	t.Logf("%d sessions and %d connections: %+.3v", sessionCount, cubicCount, shares)
	return shares
}

func TestBacklogSharesALinkThatDropsPackets(t *testing.T) {
	for name, config := range listDroppingLinks(50e6, 40*time.Millisecond) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			alone := measureShares(t, config, 1, 0, 20*time.Second, nil)
			assert.Less(t, alone.callLoss, 0.01)
			assert.Greater(t, alone.sessions, 0.75)
			beside := measureShares(t, config, 1, 1, 40*time.Second, nil)
			assert.Less(t, beside.callLoss, 0.01)
			assert.Greater(t, beside.cubic, 0.3*measureShares(t, config, 0, 1, 40*time.Second, nil).cubic)
			assert.Greater(t, beside.sessions, 0.25)
			several := measureShares(t, config, 4, 0, 20*time.Second, nil)
			assert.Less(t, several.callLoss, 0.01)
			assert.Greater(t, several.sessions, 0.6)
		})
	}
}

func TestSavesStayNearTheFloorOnALinkThatDropsPackets(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates minutes of traffic")
	}
	for name, config := range listDroppingLinks(100e6, 250*time.Millisecond) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config.LossRate = 0.001
			runSimulation(t, config, 1, func(s *simulation) {
				s.addSaves()
				s.runFor(10 * time.Second)
				s.counters = simulationCounters{}
				s.runFor(2 * time.Minute)
				assert.Less(t, getPercentile(s.counters.saveDelays, 99), 150*time.Millisecond)
			})
		})
	}
}

func TestLossThatDoesNotDependOnTheRateIsTolerated(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates minutes of traffic")
	}
	for name, test := range map[string]struct {
		changeLink func(config *link.Config, elapsed time.Duration)
		// minShare allows for the headers, the lost packets and the repair shards.
		minShare float64
	}{
		"1%":           {func(config *link.Config, _ time.Duration) { config.LossRate = 0.01 }, 0.83},
		"1% in bursts": {func(config *link.Config, _ time.Duration) { config.LossRate, config.HasBurstLoss = 0.01, true }, 0.83},
		"10%":          {func(config *link.Config, _ time.Duration) { config.LossRate = 0.1 }, 0.68},
		// The first episodes come before any probe has met the queue, so they set a ceiling.
		"15%": {func(config *link.Config, _ time.Duration) { config.LossRate = 0.15 }, 0.4},
		"10% from 10 s": {func(config *link.Config, elapsed time.Duration) {
			if elapsed >= 10*time.Second {
				config.LossRate = 0.1
			}
		}, 0.68},
		"40% for 100 ms in every 2 s": {func(config *link.Config, elapsed time.Duration) {
			if config.LossRate = 0; elapsed%(2*time.Second) == 0 {
				config.LossRate = 0.4
			}
		}, 0.8},
		"after 3 s of 60%": {func(config *link.Config, elapsed time.Duration) {
			if config.LossRate = 0; elapsed >= 3*time.Second && elapsed < 6*time.Second {
				config.LossRate = 0.6
			}
		}, 0.83},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newLinkConfig(100e6, 100*time.Millisecond, 50*time.Millisecond)
			assert.Greater(t, measureShares(t, config, 1, 0, 20*time.Second, test.changeLink).sessions, test.minShare)
		})
	}
}

func TestCeilingFollowsAPolicersRate(t *testing.T) {
	config := listDroppingLinks(50e6, 40*time.Millisecond)["policer"]
	raised := measureShares(t, config, 1, 0, 20*time.Second, func(config *link.Config, elapsed time.Duration) {
		if config.BitsPerSecond = 50e6; elapsed < 2*time.Second {
			config.BitsPerSecond = 5e6
		}
	})
	assert.Greater(t, raised.sessions, 0.7)
	lowered := measureShares(t, config, 1, 0, 20*time.Second, func(config *link.Config, elapsed time.Duration) {
		if elapsed >= 5*time.Second {
			config.BitsPerSecond = 25e6
		}
	})
	assert.Less(t, lowered.callLoss, 0.01)
	assert.Greater(t, lowered.sessions, 0.25)
}

func TestTargetQueueFitsASlowLink(t *testing.T) {
	shares := measureShares(t, newLinkConfig(2e6, 100*time.Millisecond, 50*time.Millisecond), 1, 0, time.Minute, nil)
	assert.Less(t, shares.callLoss, 0.01)
	assert.Greater(t, shares.sessions, 0.8)
}

func TestRateRecoversFromItsMinimum(t *testing.T) {
	runSimulation(t, newLinkConfig(10e6, 100*time.Millisecond, 50*time.Millisecond), 1, func(s *simulation) {
		controller := &s.addBacklog().sender.udp.pacer.rateController
		s.runFor(5 * time.Second)
		for range 1000 { // Until the feedback of the higher rate has ended.
			controller.rate = minRate
			s.runFor(time.Millisecond)
		}
		s.runFor(10 * time.Second)
		assert.InEpsilon(t, 10e6/8, controller.rate, 0.1)
	})
}

func TestPausesBeforeAShallowQueueDoNotCollapseTheRate(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates minutes of traffic")
	}
	config := listDroppingLinks(500e6, 250*time.Millisecond)["shallow queue"]
	config.LossRate = 0.001
	runSimulation(t, config, 2, func(s *simulation) {
		s.meanPause, s.meanPauseInterval = 6*time.Millisecond, 20*time.Millisecond
		s.addSaves()
		s.runFor(70 * time.Second)
		assert.Less(t, getPercentile(s.counters.saveDelays, 99), 2*time.Second)
	})
}
