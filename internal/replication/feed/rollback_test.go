package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const testVolumeID = 7

func (c *cluster) putVolume(id uint64) {
	_, err := c.store.Put(c.ctx, volumeKey, record.Encode(&feedpb.Volume{FormatVersion: volumeFormatVersion, Id: id}), objectstore.Condition{})
	c.check(err)
}

func (c *cluster) listBatchObjects() []objectstore.ObjectInfo {
	page, err := c.store.List(c.ctx, objectstore.ListOptions{Prefix: batchPrefix})
	c.check(err)
	require.Empty(c, page.NextPageToken)
	return page.Objects
}

// rollBackFeed removes the last count batches, and returns a function that puts them back.
func (c *cluster) rollBackFeed(count int) (undo func()) {
	objects, bodies := c.listBatchObjects(), map[string][]byte{}
	for _, info := range objects[len(objects)-count:] {
		object, err := c.store.Get(c.ctx, info.Key, objectstore.GetOptions{})
		c.check(err)
		bodies[info.Key] = object.Body
		c.check(c.store.Delete(c.ctx, info.Key, object.VersionID))
	}
	return func() {
		for key, body := range bodies {
			_, err := c.store.Put(c.ctx, key, body, objectstore.Condition{IfAbsent: true})
			c.check(err)
		}
	}
}

func (c *cluster) waitForRollback(sites []*site) {
	c.Helper()
	c.waitUntil(time.Minute, "every site reports the rollback", func() bool {
		return !slices.ContainsFunc(sites, func(s *site) bool { return s.GetRollback() == nil || s.IsCurrent() })
	})
}

// forEachSequencerCount runs test with two sites that have applied five saves.
func forEachSequencerCount(t *testing.T, test func(c *cluster, sites []*site)) {
	for count := range 3 {
		t.Run(fmt.Sprint(count, " sequencers"), func(t *testing.T) {
			runCluster(t, func(c *cluster) {
				c.addSequencers(count)
				sites := c.addSites(10, 80)
				for index := range 5 {
					c.check(sites[0].save("plan", fmt.Sprint(index)))
				}
				time.Sleep(10 * time.Second)
				test(c, sites)
			})
		})
	}
}

// requireSaveHeldUntil starts a save, and requires that nothing is appended until repair has been called.
func (c *cluster) requireSaveHeldUntil(sites []*site, repair func()) {
	batchCount := len(c.listBatchObjects())
	c.tasks.Go(func() { _ = sites[0].save("later", "later") })
	c.waitForRollback(sites)
	time.Sleep(2 * time.Minute)
	require.Len(c, c.listBatchObjects(), batchCount)
	require.Nil(c, sites[0].getEntry("later"))
	repair()
	c.waitUntil(30*time.Second, "the held save arrives", func() bool { return sites[1].getEntry("later") != nil })
	require.NoError(c, sites[0].GetRollback())
}

func TestNothingIsAppendedAfterRollbackInOutage(t *testing.T) {
	forEachSequencerCount(t, func(c *cluster, sites []*site) {
		c.faultPercent.Store(100)
		time.Sleep(3 * time.Second)
		undo := c.rollBackFeed(3)
		c.tasks.Go(func() {
			time.Sleep(3 * time.Second)
			c.faultPercent.Store(0)
		})
		c.requireSaveHeldUntil(sites, undo)
	})
}

func TestIdleSitesNoticeRollback(t *testing.T) {
	forEachSequencerCount(t, func(c *cluster, sites []*site) {
		undo := c.rollBackFeed(1)
		c.waitForRollback(sites)
		for _, sequencer := range c.sequencers {
			require.False(c, sequencer.Statistics().IsHealthy)
		}
		c.requireSaveHeldUntil(sites, undo)
	})
}

func TestBusySitesStopSoonAfterRollbackWithoutOutage(t *testing.T) {
	forEachSequencerCount(t, func(c *cluster, sites []*site) {
		for _, s := range sites {
			c.tasks.Go(func() {
				for index := 0; s.save(s.config.Site, fmt.Sprint(index)) == nil; index++ {
					time.Sleep(50 * time.Millisecond)
				}
			})
		}
		time.Sleep(5 * time.Second)
		c.rollBackFeed(10)
		time.Sleep(3 * time.Second)
		batchCount := len(c.listBatchObjects())
		c.waitForRollback(sites)
		time.Sleep(time.Minute)
		require.Len(c, c.listBatchObjects(), batchCount)
	})
}

func TestSiteOutlivesBatchesInPlaceOfTheLostOnes(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.appendMarkers(5)
		sites := c.addSites(10)
		sites[0].isCutFromStore.Store(true)
		c.rollBackFeed(2)
		c.appendMarkers(5)
		sites[0].isCutFromStore.Store(false)
		c.waitForRollback(sites)
		time.Sleep(time.Minute)
		require.Empty(c, sites[0].result)
	})
}

func TestSequencerThatStartsAfterRollbackIsNotUsed(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.appendMarkers(5)
		c.addSequencers(1)
		target := c.sequencers[0]
		sites := c.addSites(10, 80)
		sites[0].isCutFromStore.Store(true) // It cannot notice the rollback by itself.
		target.kill()
		c.rollBackFeed(3)
		c.addSequencers(1)
		*target = *c.sequencers[1]
		c.tasks.Go(func() { _ = sites[0].save("later", "later") })
		time.Sleep(time.Minute)
		require.Equal(c, 1, sites[0].Statistics().ConnectedSequencerCount)
		require.Len(c, c.listBatchObjects(), 2)
	})
}

func TestOverwrittenVolumeHoldsSaves(t *testing.T) {
	for name, overwrite := range map[string]func(*cluster){
		"other ID": func(c *cluster) { c.putVolume(testVolumeID + 1) },
		"deleted":  func(c *cluster) { c.check(c.store.Delete(c.ctx, volumeKey, "")) },
		"invalid": func(c *cluster) {
			_, err := c.store.Put(c.ctx, volumeKey, []byte("invalid"), objectstore.Condition{})
			c.check(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSequencerCount(t, func(c *cluster, sites []*site) {
				overwrite(c)
				c.waitForRollback(sites)
				c.requireSaveHeldUntil(sites, func() { c.putVolume(testVolumeID) })
			})
		})
	}
}

func TestTrimmingAndStoreFaultsAreNoRollback(t *testing.T) {
	forEachSequencerCount(t, func(c *cluster, sites []*site) {
		c.tasks.Go(func() {
			for ; c.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				if err := sites[1].GetRollback(); err != nil {
					c.Errorf("false alarm: %v", err)
					return
				}
			}
		})
		log := sites[0].Log()
		c.check(log.RaiseFloor(c.ctx, sites[0].follower.getReceived()))
		_, err := log.DeleteTrimmed(c.ctx)
		c.check(err)
		require.Empty(c, c.listBatchObjects())
		for index, faultPercent := range []int32{0, 30, 100, 30, 0} {
			c.faultPercent.Store(faultPercent)
			time.Sleep(time.Minute)
			c.tasks.Go(func() { _ = sites[0].save(fmt.Sprint("file", index), "data") })
		}
		c.waitUntil(time.Minute, "the last save arrives", func() bool { return sites[1].getEntry("file4") != nil })
	})
}

// requireGapIsNoticed checks the feed, appends uncheckedCount batches, loses the last two, appends beyond them and checks again.
func requireGapIsNoticed(t *testing.T, uncheckedCount int) {
	runCluster(t, func(c *cluster) {
		log := NewLog(platform.System{}, c.store, nil, c.tuning)
		var cursor Cursor
		guard := newRollbackGuard(log, 0, func() Cursor { return cursor })
		appendBatches := func(count int) {
			for range count {
				var err error
				cursor, _, err = log.Append(c.ctx, cursor)
				c.check(err)
			}
		}
		appendBatches(5)
		c.check(guard.checkFeed(c.ctx, true))
		appendBatches(uncheckedCount)
		undo := c.rollBackFeed(2)
		appendBatches(3)
		c.check(guard.checkFeed(c.ctx, true))
		require.ErrorIs(c, guard.getFailure(), ErrRolledBack)
		undo()
		c.check(guard.checkFeed(c.ctx, true))
		require.NoError(c, guard.getFailure())
	})
}

func TestGapThatEndsAtLastCheckedBatchIsNoticed(t *testing.T) { requireGapIsNoticed(t, 0) }

func TestGapAfterLastCheckedBatchIsNoticed(t *testing.T) { requireGapIsNoticed(t, 2) }
