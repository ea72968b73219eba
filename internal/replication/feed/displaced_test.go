package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func TestSaveInAnOverwrittenBatchIsPublishedAgain(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.appendMarkers(10)
		lostObjects := map[string][]byte{}
		for sequence := uint64(4); sequence <= 10; sequence++ {
			object, err := c.store.Get(c.ctx, formatBatchKey(sequence), objectstore.GetOptions{})
			c.check(err)
			c.check(c.store.Delete(c.ctx, formatBatchKey(sequence), object.VersionID))
			lostObjects[formatBatchKey(sequence)] = object.Body
		}
		forked := c.addSites(10)[0]
		c.check(forked.save("plan", "edit"))
		forked.kill()
		for key, object := range lostObjects {
			c.overwrite(key, object)
		}
		rebuilt := c.addSites(10)[0]
		require.Nil(c, rebuilt.getEntry("plan"))
		c.check(rebuilt.RequestRepublish(c.ctx))
		c.waitUntil(time.Minute, "the republish ends", func() bool { return !rebuilt.IsRepublishing() })
		require.Equal(c, forked.getEntry("plan").Version.SaveId, rebuilt.getEntry("plan").GetVersion().GetSaveId())
	})
}

// A process whose clocks stood still sees what a trim without its delay would leave.
func TestSaveAtATrimmedKeyIsPublishedAgain(t *testing.T) {
	checkSaveAtTrimmedKey(t, func(*cluster, *Log) {})
}

func TestCollectionKeepsABatchAtATrimmedKey(t *testing.T) {
	checkSaveAtTrimmedKey(t, func(c *cluster, log *Log) {
		_, err := log.DeleteTrimmed(c.ctx)
		c.check(err)
	})
}

func TestBatchAtATrimmedKeyIsSuspectAfterTheFloorRises(t *testing.T) {
	runCluster(t, func(c *cluster) {
		log, floor := c.appendMarkers(3)
		c.appendMarkers(3)
		batch, err := log.get(c.ctx, formatBatchKey(1), objectstore.GetOptions{})
		c.check(err)
		c.check(c.store.Delete(c.ctx, formatBatchKey(1), batch.VersionID))
		time.Sleep((trimDelayLeases + 1) * log.tuning.FloorLease)
		_, err = c.store.Put(c.ctx, formatBatchKey(1), batch.Body, objectstore.Condition{})
		c.check(err)
		time.Sleep(2 * time.Second)
		c.check(log.RaiseFloor(c.ctx, floor))
		suspects, err := log.listSuspectVersions(c.ctx)
		c.check(err)
		require.Len(c, suspects, 1)
		require.Equal(c, formatBatchKey(1), suspects[0].Key)
	})
}

// The store's clock advances by 15 days, and the site's by seconds. The site never runs again after its save.
func TestSaveOfAFrozenSiteIsStoredAboveTheFloor(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.appendMarkers(3)
		frozen := c.addSites(10)[0]
		c.check(frozen.save("earlier", "edit"))
		time.Sleep(40 * time.Second)
		frozen.isCutFromStore.Store(true)
		c.storeClockLead.Store(int64(15 * 24 * time.Hour))
		log, floor := c.trimFeedPast(frozen)
		frozen.isCutFromStore.Store(false)
		c.check(frozen.save("plan", "edit"))
		frozen.kill()
		end, err := log.FindEnd(c.ctx)
		c.check(err)
		var names []string
		for sequence := floor.Position + 1; sequence <= end.Position; sequence++ {
			batch, err := log.readBatch(c.ctx, sequence)
			c.check(err)
			for _, submission := range batch.Submissions {
				for _, change := range submission.Records {
					names = append(names, change.GetOutcome().GetVersion().GetName())
				}
			}
		}
		require.Contains(c, names, "plan")
	})
}

// trimFeedPast appends batches, gives paused a snapshot of them, and trims them without the delay. It returns the floor.
func (c *cluster) trimFeedPast(paused *site) (*Log, Cursor) {
	log, end := c.appendMarkers(10)
	snapshot := newModel()
	c.check(NewLog(platform.System{}, c.store, nil, c.tuning).Replay(c.ctx, snapshot, end.Position))
	paused.state.mu.Lock()
	paused.state.snapshot = new(snapshot.copyState())
	paused.state.mu.Unlock()
	c.check(log.RaiseFloor(c.ctx, end))
	time.Sleep(2 * time.Second)
	c.check(log.listPages(c.ctx, c.store.ListVersions, batchPrefix, func(versions []objectstore.ObjectInfo) (bool, error) {
		for _, version := range versions {
			c.check(log.deleteVersion(c.ctx, version))
		}
		return true, nil
	}))
	return log, end
}

// checkSaveAtTrimmedKey runs afterSave between a save at a trimmed key and its site's next read of the floor.
func checkSaveAtTrimmedKey(t *testing.T, afterSave func(*cluster, *Log)) {
	t.Helper()
	runCluster(t, func(c *cluster) {
		c.appendMarkers(3)
		paused := c.addSites(10)[0]
		paused.isCutFromStore.Store(true)
		log, end := c.trimFeedPast(paused)
		paused.isCutFromStore.Store(false)
		c.check(paused.save("plan", "edit"))
		require.Less(c, paused.state.Position(), end.Position, "the save must re-create a trimmed key")
		paused.isCutFromStore.Store(true)
		afterSave(c, log)
		paused.isCutFromStore.Store(false)
		c.waitUntil(5*time.Minute, "the save is in the feed above the floor", func() bool {
			return paused.state.Position() > end.Position && paused.getEntry("plan") != nil
		})
	})
}

func TestDisplacedChangesAreRepublishedOnceForAllSites(t *testing.T) {
	runCluster(t, func(c *cluster) {
		log, _ := c.appendMarkers(3)
		lostKey := formatBatchKey(3)
		lost, err := c.store.Get(c.ctx, lostKey, objectstore.GetOptions{})
		c.check(err)
		displaced := &record.Batch{Sequence: 3}
		for id := range uint64(2) {
			report := &record.Record{Kind: &record.Record_Report{Report: &record.Report{Id: id + 1}}}
			displaced.Submissions = append(displaced.Submissions, &record.Submission{WriterId: 2 - id, Number: 1, Site: "gone", Records: []*record.Record{report}})
		}
		c.overwrite(lostKey, record.Encode(displaced))
		c.overwrite(lostKey, lost.Body)
		for _, site := range c.addSites(10, 20) {
			c.check(site.RequestRepublish(c.ctx))
			c.waitUntil(time.Minute, "the republish ends", func() bool { return !site.IsRepublishing() })
		}
		end, err := log.FindEnd(c.ctx)
		c.check(err)
		var reportIDs []uint64
		for sequence := uint64(4); sequence <= end.Position; sequence++ {
			batch, err := log.readBatch(c.ctx, sequence)
			c.check(err)
			for _, submission := range batch.Submissions {
				for _, change := range submission.Records {
					reportIDs = append(reportIDs, change.GetReport().GetId())
				}
			}
		}
		require.Equal(c, []uint64{1, 2}, reportIDs)
	})
}
