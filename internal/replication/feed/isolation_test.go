package feed

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// delayedStore delays each get and listing by the result of getDelay for its key or prefix.
type delayedStore struct {
	objectstore.Store
	getDelay func(key string) time.Duration
}

func (s delayedStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if err := platform.Sleep(ctx, platform.System{}, s.getDelay(key)); err != nil {
		return objectstore.Object{}, err
	}
	return s.Store.Get(ctx, key, options)
}

func (s delayedStore) List(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	if err := platform.Sleep(ctx, platform.System{}, s.getDelay(options.Prefix)); err != nil {
		return objectstore.Page{}, err
	}
	return s.Store.List(ctx, options)
}

// withReadDelay delays the site's reads of the keys that isDelayed selects.
func withReadDelay(delay time.Duration, isDelayed func(key string) bool) func(*ClientConfig) {
	return func(config *ClientConfig) {
		config.Store = delayedStore{config.Store, func(key string) time.Duration {
			if isDelayed(key) {
				return delay
			}
			return 0
		}}
	}
}

// storeWithoutOutcome sequences an intent for name, stores its entry and kills writer.
func (c *cluster) storeWithoutOutcome(writer *site, name string) {
	c.Helper()
	put := writer.newPut(name, "data")
	c.check(writer.Publish(c.ctx, newIntentRecord(put.Intent)))
	writer.kill()
	_, err := c.store.Put(c.ctx, put.Key, put.Object, objectstore.Condition{})
	c.check(err)
}

// storeInboxMarker stores the inbox object of a dead writer whose ID and only marker are value.
func (c *cluster) storeInboxMarker(siteName string, value uint64) {
	c.Helper()
	submission := &record.Submission{WriterId: value, Number: 1, Site: siteName, Records: []*record.Record{newMarker(value)}}
	body := record.Encode(&feedpb.Inbox{Submissions: []*record.Submission{submission}})
	_, err := c.store.Put(c.ctx, formatInboxKey(siteName, value), body, objectstore.Condition{})
	c.check(err)
}

func TestHangingEntryReadsDoNotDelayOtherIntents(t *testing.T) {
	for _, hangingCount := range []int{1, 48, 300} {
		t.Run(fmt.Sprint(hangingCount), func(t *testing.T) {
			runCluster(t, func(c *cluster) {
				writer := c.addSite(250)
				isHanging := map[string]bool{}
				var intents []*record.Record
				for index := range hangingCount {
					put := writer.newPut(fmt.Sprint("hanging", index), "data")
					isHanging[put.Key], intents = true, append(intents, newIntentRecord(put.Intent))
				}
				reader := c.addSite(20, withReadDelay(time.Hour, func(key string) bool { return isHanging[key] }))
				c.check(writer.Publish(c.ctx, intents...))
				// Each full set of first reads has to time out once.
				time.Sleep(9*time.Second + time.Duration(hangingCount/resolveConcurrency)*11*time.Second)
				c.storeWithoutOutcome(writer, "a")
				c.waitForGeneration(reader, "a", 1, 15*time.Second)
			})
		})
	}
}

// sortedIntentIndex lists intents in a fixed order, as the real index does.
type sortedIntentIndex struct{ Index }

func (x sortedIntentIndex) ListOpenIntents() ([]*record.Intent, error) {
	intents, err := x.Index.ListOpenIntents()
	slices.SortFunc(intents, func(a, b *record.Intent) int { return strings.Compare(a.Name, b.Name) })
	return intents, err
}

func TestIntentWhoseReadTimedOutIsNotStarved(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.tuning.FenceDelay = time.Hour
		writer := c.addSite(250)
		var intents []*record.Record
		for index := range 2 * maxActiveResolutions {
			intents = append(intents, newIntentRecord(writer.newPut(fmt.Sprint("hanging", index), "data").Intent))
		}
		var readableKey atomic.Value
		reader := c.addSite(20, withReadDelay(time.Hour, func(key string) bool {
			return strings.HasPrefix(key, "entries/") && key != readableKey.Load()
		}), func(config *ClientConfig) { config.Index = sortedIntentIndex{config.Index} })
		c.check(writer.Publish(c.ctx, intents...))
		storedKey := writer.newPut("z", "data").Key
		c.storeWithoutOutcome(writer, "z")
		time.Sleep(4 * time.Minute)
		readableKey.Store(storedKey)
		c.waitForGeneration(reader, "z", 1, 4*time.Minute)
	})
}

func TestHangingInboxReadDoesNotBlockAppends(t *testing.T) {
	runCluster(t, func(c *cluster) {
		writer := c.addSite(250)
		reader := c.addSite(20, withReadDelay(time.Hour, func(key string) bool { return key == formatInboxKey("hanging", 1) }))
		c.storeWithoutOutcome(writer, "a")
		c.storeInboxMarker("hanging", 1)
		c.storeInboxMarker("readable", 2)
		c.tasks.Go(func() { _ = reader.Publish(c.ctx, newMarker(3)) }) // Makes reader the sweeper.
		c.waitForGeneration(reader, "a", 1, 15*time.Second)
		if markers := reader.state.copyState().markers; len(markers) != 2 {
			c.Errorf("applied markers %v, expected 2 and 3", markers)
		}
	})
}

func TestLostInboxListingDoesNotBlockAppends(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.tuning.DisableHedging = true
		var losesListing atomic.Bool
		writer := c.addSite(250)
		reader := c.addSite(20, withReadDelay(time.Hour, func(key string) bool { return key == inboxPrefix && losesListing.Swap(false) }))
		c.storeWithoutOutcome(writer, "a")
		losesListing.Store(true)
		c.tasks.Go(func() { _ = reader.Publish(c.ctx, newMarker(1)) }) // Makes reader the sweeper.
		c.waitForGeneration(reader, "a", 1, 15*time.Second)
		if losesListing.Load() {
			c.Error("no listing was requested")
		}
	})
}

func TestSlowInboxRequestsCompleteInALaterSweep(t *testing.T) {
	runCluster(t, func(c *cluster) {
		reader := c.addSite(20, withReadDelay(5*time.Second, func(key string) bool { return strings.HasPrefix(key, inboxPrefix) }))
		c.storeInboxMarker("slow", 1)
		c.waitUntil(20*time.Second, "the marker in the inbox", func() bool {
			c.check(reader.save("a", "data"))
			return len(reader.state.copyState().markers) == 1
		})
	})
}

func TestBatchReadLongerThanAttemptTimeoutCompletes(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.check(c.addSite(250).save("a", "data"))
		reader := c.addSite(20, withReadDelay(attemptTimeout+time.Second, func(key string) bool { return key == formatBatchKey(1) }))
		c.waitForGeneration(reader, "a", 1, 3*attemptTimeout)
	})
}
