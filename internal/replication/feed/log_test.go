package feed

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// appendMarkers appends count batches of one marker each, and their segments, without latency.
func (c *cluster) appendMarkers(count int) (*Log, Cursor) {
	log := NewLog(platform.System{}, c.store, nil, c.tuning)
	cursor, err := log.FindEnd(c.ctx)
	for ; err == nil && count > 0; count-- {
		if cursor, _, err = log.Append(c.ctx, cursor, newMarker(cursor.Position+1)); err == nil && cursor.Position%log.tuning.SegmentBatchCount == 0 {
			err = log.writeSegment(c.ctx, log.getSegmentStart(cursor.Position), nil)
		}
	}
	c.check(err)
	return log, cursor
}

func (c *cluster) overwrite(key string, body []byte) {
	_, err := c.store.Put(c.ctx, key, body, objectstore.Condition{})
	c.check(err)
}

func TestFindEnd(t *testing.T) {
	runCluster(t, func(c *cluster) {
		for expected := uint64(1); expected < 70; expected++ {
			if _, cursor := c.appendMarkers(1); cursor.Position != expected {
				c.Fatalf("position is %d, expected %d", cursor.Position, expected)
			}
		}
	})
}

func TestCatchUpUsesSegmentsAndSurvivesDamagedOnes(t *testing.T) {
	runCluster(t, func(c *cluster) {
		const batchCount = 20_000
		log, _ := c.appendMarkers(batchCount)
		c.overwrite(log.formatSegmentKey(log.getSegmentStart(10_000)), []byte("damaged"))
		s, start := c.addSite(250), time.Now()
		c.check(s.WaitCaughtUp(c.ctx))
		markers, counts := s.state.copyState().markers, c.takeRequestCounts()
		c.Logf("caught up in %s with %v", time.Since(start), counts)
		if len(markers) != batchCount || !slices.IsSorted(markers) || counts["get feed"]+counts["get feed-segments"] > batchCount/10 {
			c.Errorf("applied %d markers with %v", len(markers), counts)
		}
	})
}

func TestUnreadableBatchStopsTheFollower(t *testing.T) {
	newerFormat := record.Encode(&record.Batch{Sequence: 4})
	newerFormat[4] = 0xff
	checksumOffset := len(newerFormat) - 4
	binary.LittleEndian.PutUint32(newerFormat[checksumOffset:], crc32.Checksum(newerFormat[:checksumOffset], crc32.MakeTable(crc32.Castagnoli)))
	for expected, object := range map[error][]byte{
		record.ErrCorrupt:     []byte("damaged"),
		record.ErrNewerFormat: newerFormat,
		ErrBrokenChain:        record.Encode(&record.Batch{Sequence: 4, PreviousHash: []byte("other")}),
	} {
		runCluster(t, func(c *cluster) {
			c.appendMarkers(3)
			c.overwrite(formatBatchKey(4), object)
			s := c.addSite(20)
			if err := <-s.result; !errors.Is(err, expected) || s.state.Position() > 3 {
				c.Errorf("stopped at %d with %v, expected %v", s.state.Position(), err, expected)
			}
		})
	}
}

func TestWriterBehindTheFloorLoadsTheSnapshotAndKeepsItsRecords(t *testing.T) {
	for _, disablesLease := range []bool{false, true} {
		runCluster(t, func(c *cluster) {
			c.tuning.SegmentBatchCount, c.tuning.DisableFloorLease = 4, disablesLease
			c.appendMarkers(3)
			sites := c.addSites(10, 100)
			current, paused := sites[0], sites[1]
			time.Sleep(activityWindow) // After this a gateway appends without the inbox.
			paused.isCutFromStore.Store(true)
			published := make(chan error, 1)
			go func() { published <- paused.Publish(c.ctx, newMarker(100)) }() // Retries the put of batch 4.
			log, end := c.appendMarkers(10)
			time.Sleep(5 * time.Second)
			snapshot := current.state.copyState()
			paused.state.mu.Lock()
			paused.state.snapshot = &snapshot
			paused.state.mu.Unlock()
			floor, err := log.FindCursorBefore(c.ctx, end.Position, time.Now())
			c.check(err)
			c.check(log.RaiseFloor(c.ctx, floor))
			if deletedCount, err := log.DeleteTrimmed(c.ctx); err != nil || deletedCount != 13+3 {
				c.Fatalf("deleted %d objects, error %v", deletedCount, err)
			}

			paused.isCutFromStore.Store(false)
			c.check(<-published)
			time.Sleep(5 * time.Second)
			if _, err := c.store.Get(c.ctx, formatBatchKey(4), objectstore.GetOptions{}); err != nil {
				c.Errorf("the paused writer did not create the trimmed key again: %v", err)
			}
			expected := append(snapshot.markers, 100)
			for _, s := range sites {
				if actual := s.state.copyState().markers; !slices.Equal(actual, expected) {
					c.Errorf("%s applied %v, expected %v", s.config.Site, actual, expected)
				}
			}
		})
	}
}

func TestSequencerStartsAtATrimmedEnd(t *testing.T) {
	runCluster(t, func(c *cluster) {
		log, end := c.appendMarkers(5)
		s := c.addSites(10)[0]
		c.check(log.RaiseFloor(c.ctx, end))
		c.check(log.RaiseFloor(c.ctx, Cursor{Position: 2}))
		_, err := log.DeleteTrimmed(c.ctx)
		c.check(err)
		c.addSequencers(1)
		c.check(c.sequencers[0].enqueueRecord(newMarker(6)).wait(c.ctx))
		c.waitUntil(5*time.Second, "the batch after the floor is applied", func() bool { return len(s.state.copyState().markers) == 6 })
	})
}

func TestVolume(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.faultPercent.Store(30)
		ids := make(chan uint64)
		for range 2 {
			go func() {
				volume, _ := OpenVolume(c.ctx, platform.System{}, c.newNode(time.Millisecond))
				ids <- volume.ID
			}()
		}
		if first, second := <-ids, <-ids; first == 0 || first != second {
			c.Errorf("concurrent callers opened volumes %d and %d", first, second)
		}
		c.overwrite(volumeKey, record.Encode(&feedpb.Volume{FormatVersion: volumeFormatVersion + 1}))
		if _, err := OpenVolume(c.ctx, platform.System{}, c.store); !errors.Is(err, record.ErrNewerFormat) {
			c.Errorf("error is %v, expected ErrNewerFormat", err)
		}
	})
}

func FuzzDecodeSegment(f *testing.F) {
	f.Add([]byte{3, 8, 10, 1, 0})
	f.Fuzz(func(t *testing.T, compressed []byte) {
		objects, err := decodeSegmentObject(record.Encode(&feedpb.Segment{CompressedBatches: compressed}))
		for _, object := range objects {
			if batch, decodeErr := decodeBatch(object); err == nil && (batch == nil) == (decodeErr == nil) {
				t.Errorf("decodeBatch returned %v and %v", batch, decodeErr)
			}
		}
	})
}

func TestNewSiteStartsFromTheSnapshotOfAnUntrimmedFeed(t *testing.T) {
	runCluster(t, func(c *cluster) {
		_, cursor := c.appendMarkers(3)
		c.appendMarkers(1)
		snapshot := newModel().copyState()
		snapshot.cursor, snapshot.markers = cursor, []uint64{100}
		s := c.addSite(20, func(config *ClientConfig) { config.State.(*model).snapshot = &snapshot })
		c.check(s.WaitCaughtUp(c.ctx))
		if actual := s.state.copyState().markers; !slices.Equal(actual, []uint64{100, 4}) {
			c.Errorf("applied %v, expected the snapshot and batch 4", actual)
		}
	})
}

func TestGatewayAheadOfARestoredBucketStops(t *testing.T) {
	runCluster(t, func(c *cluster) {
		_, cursor := c.appendMarkers(3)
		c.check(c.store.Delete(c.ctx, formatBatchKey(3), ""))
		s := c.addSite(20, func(config *ClientConfig) { config.State.(*model).cursor = cursor })
		if err := <-s.result; !errors.Is(err, ErrBrokenChain) {
			c.Errorf("stopped with %v, expected ErrBrokenChain", err)
		}
	})
}

func TestPipelinedBatchBeyondAGap(t *testing.T) {
	for _, isAnchorValid := range []bool{true, false} {
		runCluster(t, func(c *cluster) {
			log, anchor := c.appendMarkers(1)
			// A sequencer died after its put of batch 3 and before that of batch 2.
			dangling := &record.Batch{AnchorDistance: 2, AnchorHash: anchor.Hash, Submissions: []*record.Submission{{Records: []*record.Record{newMarker(3)}}}}
			if !isAnchorValid {
				dangling.AnchorHash = []byte("other")
			}
			c.overwrite(formatBatchKey(3), log.encodeBatch(Cursor{Position: 2, Hash: []byte("lost")}, dangling).object)
			if end, err := log.FindEnd(c.ctx); err != nil || end.Position != 1 {
				c.Fatalf("the end is %d with error %v, expected 1", end.Position, err)
			}
			s := c.addSites(20)[0]
			c.check(s.Publish(c.ctx, newMarker(2)))
			if !isAnchorValid {
				if err := <-s.result; !errors.Is(err, ErrBrokenChain) {
					c.Errorf("stopped with %v, expected ErrBrokenChain", err)
				}
				return
			}
			c.check(s.Publish(c.ctx, newMarker(4)))
			if actual := s.state.copyState().markers; !slices.Equal(actual, []uint64{1, 2, 3, 4}) {
				c.Errorf("applied %v", actual)
			}
		})
	}
}

func TestCompetingPipelinesLoseNothing(t *testing.T) {
	runCluster(t, func(c *cluster) {
		const markerCount = 600
		c.storeJitter = 200 * time.Millisecond
		c.addSequencers(3)
		s := c.addSite(20, func(config *ClientConfig) { config.Sequencers = nil })
		var receipts []*receipt
		for marker := range uint64(markerCount) {
			receipts = append(receipts, c.sequencers[marker%3].enqueueRecord(newMarker(marker)))
			if time.Sleep(5 * time.Millisecond); marker%30 == 29 {
				time.Sleep(3 * contentionWindow)
			}
		}
		time.Sleep(10 * time.Second)
		markers, resentCount := s.state.copyState().markers, 0
		for marker, receipt := range receipts {
			if err := receipt.wait(c.ctx); errors.Is(err, errDropped) {
				// Its sender would submit it again, to the sequencer in use.
				resentCount++
				c.check(c.sequencers[0].enqueueRecord(newMarker(uint64(marker))).wait(c.ctx))
			} else if !slices.Contains(markers, uint64(marker)) {
				c.Errorf("marker %d was reported durable but is not in the feed", marker)
			}
		}
		if resentCount > markerCount/2 {
			c.Errorf("%d of %d markers were dropped, expected most to be durable at the first attempt", resentCount, markerCount)
		}
		c.waitUntil(10*time.Second, "every marker is applied", func() bool {
			return len(slices.Compact(slices.Sorted(slices.Values(s.state.copyState().markers)))) == markerCount
		})
		if len(slices.Compact(slices.Sorted(slices.Values(markers)))) == len(markers) {
			c.Error("no marker is repeated, so no abandoned append took its sequence")
		}
	})
}
