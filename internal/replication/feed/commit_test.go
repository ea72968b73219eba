package feed

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func runInBothModes(t *testing.T, test func(c *cluster, near, far *site)) {
	for sequencerCount, name := range []string{"direct", "delegated"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *cluster) {
				c.addSequencers(sequencerCount)
				sites := c.addSites(20, 250)
				test(c, sites[0], sites[1])
			})
		})
	}
}

func (c *cluster) waitForGeneration(s *site, name string, generation uint64, timeout time.Duration) {
	c.Helper()
	c.waitUntil(timeout, "the outcome of "+name, func() bool { return s.getEntry(name).GetGeneration() >= generation })
}

func TestRacingPutsAgreeOnTheStoredHead(t *testing.T) {
	runInBothModes(t, func(c *cluster, near, far *site) {
		c.faultPercent.Store(20)
		for range 10 {
			var commits sync.WaitGroup
			for s, put := range map[*site]EntryPut{near: near.newPut("a", "near"), far: far.newPut("A", "far")} {
				commits.Go(func() {
					if err := s.CommitEntry(c.ctx, put); err != nil {
						c.Error(err)
					}
				})
			}
			commits.Wait()
			header, _ := c.readStored("a")
			if near.getEntry("a").Version.SaveId != header.Head.SaveId || far.getEntry("a").Version.SaveId != header.Head.SaveId {
				c.Fatalf("indexed %v and %v, stored %v", near.getEntry("a"), far.getEntry("a"), header)
			}
		}
	})
}

func TestIntentIsDurableBeforeThePut(t *testing.T) {
	runInBothModes(t, func(c *cluster, near, far *site) {
		// Everything that knows of the put dies at the moment it is executed.
		kill := func(key string) {
			if strings.HasPrefix(key, "entries/") {
				far.kill()
				for _, s := range c.sequencers {
					s.kill()
				}
			}
		}
		far.afterPut.Store(&kill)
		for _, s := range c.sequencers {
			s.afterPut.Store(&kill)
		}
		if err := far.save("a", "data"); err == nil {
			c.Fatal("the commit outlived its gateway")
		}
		c.waitForGeneration(near, "a", 1, 15*time.Second)
		if statistics := near.Statistics(); statistics.ResolvedIntentCount != 1 || statistics.FenceCount != 0 {
			c.Errorf("statistics: %+v", statistics)
		}
	})
}

func TestChainStopsAfterALostPut(t *testing.T) {
	runInBothModes(t, func(c *cluster, near, far *site) {
		stale := far.newPut("x.bak", "old")
		far.isCutFromPeers.Store(true)
		c.check(near.save("x.bak", "other"))
		far.isCutFromPeers.Store(false)
		decidedCount, err := far.CommitChain(c.ctx, stale, far.newPut("x.dwg", "new"))
		time.Sleep(20 * time.Second)
		if err != nil || decidedCount != 1 || near.getEntry("x.dwg") != nil {
			c.Errorf("decidedCount %d, error %v, second entry %v", decidedCount, err, near.getEntry("x.dwg"))
		}
	})
}

func TestChainCopiesStoredContent(t *testing.T) {
	runInBothModes(t, func(c *cluster, _, far *site) {
		c.check(far.save("x.dwg", "old"))
		backup := far.newPut("x.bak", "old")
		header, _, _ := record.DecodeEntryObject(backup.Object)
		header.Manifests = nil
		backup.Object = record.EncodeEntryObject(header, []byte("other content"))

		backup.CopiedContents = []*record.Content{{Hash: header.Head.Content.Hash, Location: &record.Location{Key: backup.Key, VersionId: "absent"}}}
		if _, err := far.CommitChain(c.ctx, backup, far.newPut("x.dwg", "new")); !errors.Is(err, ErrSourceMissing) {
			c.Fatalf("error is %v, expected ErrSourceMissing", err)
		}

		backup.CopiedContents = []*record.Content{namespace.LocateVersion(far.getEntry("x.dwg")).Content}
		start := time.Now()
		decidedCount, err := far.CommitChain(c.ctx, backup, far.newPut("x.dwg", "new"))
		c.check(err)
		_, old := c.readStored("x.bak")
		if _, current := c.readStored("x.dwg"); decidedCount != 2 || old != "old" || current != "new" {
			c.Errorf("decidedCount %d, x.bak %q, x.dwg %q", decidedCount, old, current)
		}
		if elapsed := time.Since(start); len(c.sequencers) > 0 && elapsed >= 2*far.roundTrip {
			c.Errorf("the chain took %s, which is a second round trip", elapsed)
		}
	})
}

func TestAbandonedIntentsAreFenced(t *testing.T) {
	runInBothModes(t, func(c *cluster, near, far *site) {
		c.check(far.save("stored", "data"))
		adopted := &record.Entry{DirectoryId: namespace.RootID, Version: &record.Version{
			SaveId: 5, Name: "adopted", Content: &record.Content{Size: 3, Hash: []byte("hash"), Location: &record.Location{Key: "plain", IsAdopted: true}},
		}}
		for _, s := range []*site{near, far} {
			s.state.mu.Lock()
			s.state.entries[namespace.GetEntryKey(adopted)] = adopted
			s.state.mu.Unlock()
		}
		before := far.getEntry("stored")
		puts := []EntryPut{far.newPut("stored", "late"), far.newPut("absent", "late"), far.newPut("adopted", "late")}
		for _, put := range puts {
			c.check(far.Publish(c.ctx, newIntentRecord(put.Intent)))
		}
		position := far.state.Position()
		time.Sleep(55 * time.Second)
		if intents, _ := near.state.ListOpenIntents(); len(intents) != len(puts) {
			c.Fatalf("%d intents are open before the fence delay, expected %d", len(intents), len(puts))
		}
		time.Sleep(25 * time.Second)
		for _, put := range puts {
			if _, err := c.store.Put(c.ctx, put.Key, put.Object, objectstore.ExpectETag(put.Intent.ExpectedEtag)); !errors.Is(err, objectstore.ErrPreconditionFailed) {
				c.Errorf("the late put of %q returned %v", put.Intent.Name, err)
			}
		}
		if header, data := c.readStored("stored"); header.Head.SaveId != before.Version.SaveId || data != "data" || near.getEntry("stored").Generation != 2 {
			c.Errorf("fence of a stored file: %v, data %q", header, data)
		}
		if entry := near.getEntry("absent"); !entry.GetVersion().GetIsTombstone() || entry.Generation <= position {
			c.Errorf("fence of an absent key after position %d: %v", position, entry)
		}
		if header, _ := c.readStored("adopted"); header.Head.SaveId != 5 || header.Manifests[0].Adopted.GetKey() != "plain" {
			c.Errorf("fence of an adopted file: %v", header)
		}
	})
}

func TestEntryChangedOutsideIsRestoredAndStallsNothing(t *testing.T) {
	runInBothModes(t, func(c *cluster, near, _ *site) {
		damages := map[string]func(key string) error{
			"deleted": func(key string) error { return c.store.Delete(c.ctx, key, "") },
			"garbage": func(key string) error {
				_, err := c.store.Put(c.ctx, key, []byte("not an entry object"), objectstore.Condition{})
				return err
			},
			"empty": func(key string) error {
				_, err := c.store.Put(c.ctx, key, nil, objectstore.Condition{})
				return err
			},
		}
		for name, damage := range damages {
			c.check(near.save(name, "first"))
			put := near.newPut(name, "second")
			c.check(damage(put.Key))
			c.check(near.CommitEntry(c.ctx, put))
			if _, data := c.readStored(name); data != "first" {
				c.Errorf("%s: restored %q, expected the indexed version", name, data)
			}
			c.check(near.save(name, "second"))
			if _, data := c.readStored(name); data != "second" {
				c.Errorf("%s: stored %q after the repair", name, data)
			}
		}
	})
}

func TestObjectsArePushedOnlyToInterestedSites(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.addSequencers(2)
		var pushCounts [3]atomic.Int32
		var sites []*site
		for index := range pushCounts {
			sites = append(sites, c.addSite(100, func(config *ClientConfig) {
				config.OnEntryObject, config.Tuning.DisableDirectoryPush = func([]byte) { pushCounts[index].Add(1) }, index == 1
			}))
		}
		key := namespace.NewKey(namespace.RootID, "a").ObjectKey()
		sites[0].MarkUsed(key)
		sites[1].MarkUsed(key)
		time.Sleep(2 * time.Second)
		c.check(sites[1].save("c", "data"))
		c.check(sites[2].save("d", "data"))
		time.Sleep(time.Second)
		c.check(sites[0].save("b", "data"))
		c.check(sites[0].save("a", "data"))
		c.sequencers[0].kill()
		c.check(sites[0].save("a", strings.Repeat("x", 256<<10)))
		for index := range pushCounts {
			if actual, expected := pushCounts[index].Load(), []int32{0, 2, 3}[index]; actual != expected {
				c.Errorf("site %d received %d objects, expected %d", index, actual, expected)
			}
		}
	})
}

func TestNoPutStartsWhileAnOutcomeIsOverdue(t *testing.T) {
	runCluster(t, func(c *cluster) {
		s := c.addSites(20)[0]
		s.mu.Lock()
		s.outcomeTimes = []time.Time{time.Now().Add(-maxOutcomeAge)}
		s.mu.Unlock()
		go func() { _ = s.save("a", "data") }()
		time.Sleep(10 * time.Second)
		if counts := c.takeRequestCounts(); counts["put entries"] > 0 {
			c.Errorf("requests: %v", counts)
		}
	})
}

func TestInvalidInputIsRefused(t *testing.T) {
	runInBothModes(t, func(c *cluster, near, _ *site) {
		mismatched := near.newPut("a", "data")
		mismatched.Object = near.newPut("b", "data").Object
		for name, err := range map[string]error{
			"mismatched put":   near.CommitEntry(c.ctx, mismatched),
			"invalid UTF-8":    near.Publish(c.ctx, newIntentRecord(&record.Intent{Name: "\xff"})),
			"oversized record": near.Publish(c.ctx, newIntentRecord(&record.Intent{Name: strings.Repeat("x", MaxRecordBytes)})),
		} {
			if err == nil {
				c.Errorf("%s was accepted", name)
			}
		}
		c.check(near.save("a", "data"))
	})
}

func TestSequencerRefusesAnotherVolume(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.addSequencers(1)
		s := c.addSite(20, func(config *ClientConfig) { config.VolumeID = 8 })
		c.check(s.save("a", "data"))
		if statistics := c.sequencers[0].Statistics(); statistics.AppendCount+statistics.PutCount > 0 {
			c.Errorf("statistics: %+v", statistics)
		}
	})
}

func TestPutRepeatedInAChainIsMadeOnce(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.addSequencers(1)
		s := c.addSites(250)[0]
		backup := s.newPut("x.bak", "old")
		go func() { _ = s.CommitEntry(c.ctx, backup) }()
		time.Sleep(5 * time.Millisecond)
		decidedCount, err := s.CommitChain(c.ctx, backup, s.newPut("x.dwg", "new"))
		if counts := c.takeRequestCounts(); err != nil || decidedCount != 2 || counts["put entries"] != 2 {
			c.Errorf("decidedCount %d, error %v, requests %v", decidedCount, err, counts)
		}
	})
}

func TestForgottenWriterKeepsPublishing(t *testing.T) {
	runInBothModes(t, func(c *cluster, near, far *site) {
		c.check(far.Publish(c.ctx, newMarker(1)))
		time.Sleep(5 * time.Second)
		for _, s := range []*site{near, far} {
			s.state.mu.Lock()
			clear(s.state.lastApplied)
			s.state.mu.Unlock()
		}
		c.check(near.Publish(c.ctx, newMarker(2))) // The state forgets a writer only while applying a batch.
		c.check(far.Publish(c.ctx, newMarker(3)))
		time.Sleep(10 * time.Second) // A repeated submission would arrive within this time.
		for _, s := range []*site{near, far} {
			if actual := s.state.copyState().markers; !slices.Equal(actual, []uint64{1, 2, 3}) {
				c.Errorf("%s applied %v, expected each marker once and in order", s.config.Site, actual)
			}
		}
	})
}
