package feed

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func (c *cluster) requireIdleStandby() {
	c.Helper()
	standby := c.sequencers[1].Statistics()
	require.Zero(c, standby.AppendCount+standby.LostAppendCount, "appends of the standby")
}

func TestSiteReturnsToTheSequencerInUseAfterItsOwnOutages(t *testing.T) {
	for _, losesStore := range []bool{true, false} {
		runCluster(t, func(c *cluster) {
			c.addSequencers(2)
			sites := c.addSites(10, 100)
			for index := range 8 {
				time.AfterFunc(time.Duration(3*index)*time.Second, func() {
					sites[1].isCutFromPeers.Store(index%2 == 0)
					sites[1].isCutFromStore.Store(index%2 == 0 && losesStore)
				})
			}
			c.runLoad(sites, 40, 30*time.Second)
			c.requireIdleStandby()
		})
	}
}

// stallingDialer holds back what its connections receive while isStalled is set.
type stallingDialer struct {
	Dialer
	isStalled atomic.Bool
}

type stallingConn struct {
	Conn
	isStalled *atomic.Bool
}

func (d *stallingDialer) Dial(ctx context.Context, isControl bool) (Conn, error) {
	conn, err := d.Dialer.Dial(ctx, isControl)
	return stallingConn{conn, &d.isStalled}, err
}

func (c stallingConn) Receive() ([]byte, error) {
	message, err := c.Conn.Receive()
	for c.isStalled.Load() {
		time.Sleep(time.Millisecond)
	}
	return message, err
}

func TestStalledGatewayKeepsItsSequencerIfTheStandbyIsHeardFirst(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.addSequencers(2)
		var dialers [2]stallingDialer
		s := c.addSite(20, func(config *ClientConfig) {
			for index := range dialers {
				dialers[index].Dialer, config.Sequencers[index] = config.Sequencers[index], &dialers[index]
			}
		})
		time.Sleep(2 * time.Second)
		for index, duration := range []time.Duration{time.Second, 800 * time.Millisecond} {
			time.AfterFunc(time.Second, func() { dialers[index].isStalled.Store(true) })
			time.AfterFunc(time.Second+duration, func() { dialers[index].isStalled.Store(false) })
		}
		c.runLoad([]*site{s}, 40, 5*time.Second)
		c.requireIdleStandby()
	})
}

func TestSlowAppendIsNoReasonToFailOverWhileTheStoreAnswers(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.tuning.DisableHedging = true
		c.addSequencers(2)
		sites := c.addSites(20)
		var isNextAppendSlow atomic.Bool
		c.sequencers[0].afterPut.Store(new(func(key string) {
			if strings.HasPrefix(key, batchPrefix) && isNextAppendSlow.Swap(false) {
				for range 10 {
					time.Sleep(100 * time.Millisecond)
					_, _ = c.sequencers[0].appender.ReadFloor(c.ctx)
				}
			}
		}))
		time.AfterFunc(time.Second, func() { isNextAppendSlow.Store(true) })
		c.runLoad(sites, 40, 5*time.Second)
		c.requireIdleStandby()
	})
}

func TestSlowCommitIsNotRepeatedWhileOthersComplete(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.tuning.DisableHedging, c.tuning.ResolveDelay = true, time.Minute
		c.addSequencers(1)
		s := c.addSites(20)[0]
		slow := s.newPut("slow", "data")
		c.sequencers[0].afterPut.Store(new(func(key string) {
			if key == slow.Key {
				time.Sleep(delegationTimeout * 3 / 2)
			}
		}))
		time.AfterFunc(time.Second, func() { _ = s.save("other", "data") })
		c.check(s.CommitEntry(c.ctx, slow))
		require.Zero(c, s.Statistics().DirectPutCount)
	})
}

// startBacklog commits count new files at once, as bulk work, and returns the number that have ended.
func (c *cluster) startBacklog(s *site, count int) (doneCount *atomic.Int64) {
	doneCount = new(atomic.Int64)
	for index := range count {
		c.tasks.Go(func() {
			_ = s.CommitEntry(priority.AddWork(s.ctx, priority.BackgroundBytes), s.newPut(fmt.Sprint("file", index), "data"))
			doneCount.Add(1)
		})
	}
	return doneCount
}

func TestBacklogOfAnOutageEntersTheFeedGraduallyAndBehindNewSaves(t *testing.T) {
	runCluster(t, func(c *cluster) {
		const commitCount = 2000
		c.addSequencers(1)
		s := c.addSites(100)[0]
		s.isCutFromPeers.Store(true)
		doneCount := c.startBacklog(s, commitCount)
		time.Sleep(time.Second)
		require.EqualValues(c, minCommitWindow, s.Statistics().DelegatedPutCount)
		s.isCutFromPeers.Store(false)
		c.check(s.save("new", "data"))
		require.Less(c, doneCount.Load(), int64(4*minCommitWindow))
		// At its minimum the window would need 12 s.
		c.waitUntil(4*time.Second, "the backlog", func() bool { return doneCount.Load() == commitCount })
	})
}

// denyingStore refuses the puts of entries, except that of allowedKey.
type denyingStore struct {
	objectstore.Store
	allowedKey string
}

func (s denyingStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if strings.HasPrefix(key, record.EntryPrefix) && key != s.allowedKey {
		return objectstore.Version{}, objectstore.ErrAccessDenied
	}
	return s.Store.Put(ctx, key, body, condition)
}

func TestRefusedPutsDoNotFillTheCommitWindow(t *testing.T) {
	runCluster(t, func(c *cluster) {
		s := c.addSite(20, func(config *ClientConfig) {
			config.Store = denyingStore{config.Store, namespace.NewKey(namespace.RootID, "allowed").ObjectKey()}
		})
		c.startBacklog(s, 4*minCommitWindow)
		time.Sleep(5 * time.Second)
		c.tasks.Go(func() {
			_ = s.CommitEntry(priority.AddWork(s.ctx, priority.BackgroundBytes), s.newPut("allowed", "data"))
		})
		c.waitForGeneration(s, "allowed", 1, 5*time.Second)
	})
}

// requirePercentile checks sorted latencies.
func (c *cluster) requirePercentile(latencies []time.Duration, percent int, limit time.Duration) {
	c.Helper()
	require.LessOrEqual(c, latencies[len(latencies)*percent/100], limit, "p%d", percent)
}

func TestBucketOnlyCommitWithASlowStore(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.storeLatency = 300 * time.Millisecond
		sites := c.addSites(10, 100, 250)
		c.runLoad(sites, 20, 20*time.Second)
		_, latencies := c.runLoad(sites, 20, time.Minute)
		c.requirePercentile(latencies, 99, 4900*time.Millisecond) // It is 5.2 s if the inbox reads wait for the listing.
	})
}

func TestAppendsToASlowStoreAreEvenlySpaced(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.storeLatency = 2 * time.Second
		c.addSequencers(1)
		sites := c.addSites(10, 100, 250)
		time.Sleep(time.Minute)
		_, latencies := c.runLoad(sites, 20, time.Minute)
		c.requirePercentile(latencies, 99, 7500*time.Millisecond)
	})
}

func TestAnotherGatewayReplacesADeadSweeper(t *testing.T) {
	runCluster(t, func(c *cluster) {
		sites := c.addSites(10, 20, 40, 100)
		c.runLoad(sites, 100, 10*time.Second)
		index := slices.IndexFunc(sites, (*site).isSweeper)
		sites[index].kill()
		_, latencies := c.runLoad(slices.Delete(sites, index, index+1), 100, 3*time.Second)
		c.checkMaximum(latencies, 2300*time.Millisecond)
	})
}

// Faults of their own made both sequencers look overloaded, so the site used the bucket while one of them worked.
func TestSequencersThatWorkBetweenTheirFaultsAreNotAvoided(t *testing.T) {
	runCluster(t, func(c *cluster) {
		const faultDuration, workDuration, sampleCount = 2 * time.Second, 4 * time.Second, 600
		c.addSequencers(2)
		sites := c.addSites(10, 100)
		for index := range 20 { // They fail in turn, so one always works.
			s, startDelay := c.sequencers[index%2], time.Duration(index)*(faultDuration+workDuration)/2
			time.AfterFunc(startDelay, func() { s.isCutFromPeers.Store(true) })
			time.AfterFunc(startDelay+faultDuration, func() { s.isCutFromPeers.Store(false) })
		}
		var bucketOnlyCount atomic.Int64
		for index := range sampleCount {
			time.AfterFunc(time.Duration(index)*time.Minute/sampleCount, func() {
				if sites[0].Statistics().ActiveSequencer < 0 {
					bucketOnlyCount.Add(1)
				}
			})
		}
		_, latencies := c.runLoad(sites, 20, time.Minute)
		c.Logf("no sequencer in %d of %d samples; median %s", bucketOnlyCount.Load(), sampleCount, latencies[len(latencies)/2])
		require.Less(c, bucketOnlyCount.Load(), int64(sampleCount/10), "samples without a sequencer")
	})
}
