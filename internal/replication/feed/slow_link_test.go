package feed

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// slowStore delays the transfer of each object of at least 1 MiB.
type slowStore struct {
	objectstore.Store
	delay time.Duration
}

func (s slowStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if len(body) >= 1<<20 && platform.Sleep(ctx, platform.System{}, s.delay) != nil {
		return objectstore.Version{}, ctx.Err()
	}
	return s.Store.Put(ctx, key, body, condition)
}

func withSlowPuts(delay time.Duration) func(*ClientConfig) {
	return func(config *ClientConfig) { config.Store = slowStore{config.Store, delay} }
}

func TestPutThatOutlastsTheFenceDelayWins(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.addSite(10)
		writer := c.addSite(20, withSlowPuts(80*time.Second))
		put := writer.newPut("plan", strings.Repeat("x", 1<<20))
		c.check(writer.CommitEntry(c.ctx, put))
		require.False(c, writer.getEntry("plan").Version.IsTombstone, "the put was fenced")
	})
}

func TestFenceThatOutlastsItsFirstTimeoutSucceeds(t *testing.T) {
	runCluster(t, func(c *cluster) {
		writer, resolver := c.addSite(10), c.addSite(20, withSlowPuts(25*time.Second))
		c.check(writer.save("plan", strings.Repeat("x", 1<<20)))
		c.check(writer.Publish(c.ctx, newIntentRecord(writer.newPut("plan", "").Intent)))
		writer.kill()
		c.waitUntil(3*time.Minute, "the fence", func() bool { return resolver.getEntry("plan").GetGeneration() > 1 })
	})
}

// groupIndex adds to an index the intents of a deferred outcome, until its last embedded put is stored.
type groupIndex struct {
	Index
	outcome *record.Entry
}

func (x groupIndex) GetDeferredOutcome(key namespace.Key) *record.Entry {
	references := x.outcome.Version.Predecessors
	if last, _ := x.GetEntry(namespace.NewKey(namespace.RootID, references[len(references)-1].Name)); last != nil || key != namespace.GetEntryKey(x.outcome) {
		return nil
	}
	return x.outcome
}

func (x groupIndex) ListOpenIntents() (intents []*record.Intent, _ error) {
	if x.GetDeferredOutcome(namespace.GetEntryKey(x.outcome)) == nil {
		return nil, nil
	}
	for _, reference := range x.outcome.Version.Predecessors {
		intents = append(intents, &record.Intent{DirectoryId: namespace.RootID, Name: reference.Name, SuccessorNames: []string{x.outcome.Version.Name}})
	}
	return append(intents, &record.Intent{DeferredOutcome: x.outcome}), nil
}

func (x groupIndex) GetOpenIntent(key namespace.Key) *record.Intent {
	intents, _ := x.ListOpenIntents()
	for _, intent := range intents {
		if getIntentKey(intent) == key {
			return intent
		}
	}
	return nil
}

// readCounter counts the reads of one key.
type readCounter struct {
	objectstore.Store
	key   string
	count atomic.Int64
}

func (s *readCounter) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if key == s.key {
		s.count.Add(1)
	}
	return s.Store.Get(ctx, key, options)
}

func TestResolverReadsAGroupOnce(t *testing.T) {
	runCluster(t, func(c *cluster) {
		writer := c.addSite(10)
		outer := writer.newPut("first", "data")
		var err error
		outer.Object, err = EmbedPuts(outer.Object, []EmbeddedPut{
			{writer.newPut("a", "data"), nil}, {writer.newPut("b", "data"), []string{"a"}}, {writer.newPut("c", "data"), []string{"b"}},
		})
		c.check(err)
		c.check(writer.CommitEntry(c.ctx, outer))
		writer.kill()
		header, _ := c.readStored("first")
		reads := &readCounter{key: outer.Key}
		resolver := c.addSite(700, func(config *ClientConfig) {
			reads.Store, config.Store = config.Store, reads
			config.Index, config.Tuning.DisableHedging = groupIndex{config.Index, &record.Entry{DirectoryId: namespace.RootID, Version: header.Head, Generation: 1}}, true
		})
		c.waitUntil(5*time.Minute, "the last put", func() bool { return resolver.getEntry("c") != nil })
		require.EqualValues(c, 1, reads.count.Load())
	})
}

func TestSlowPutEndsOnceItsIntentIsDecided(t *testing.T) {
	runCluster(t, func(c *cluster) {
		other, writer := c.addSite(10), c.addSite(20, withSlowPuts(80*time.Second))
		put, startTime := writer.newPut("plan", strings.Repeat("x", 1<<20)), time.Now()
		time.AfterFunc(10*time.Second, func() { _ = other.CommitEntry(c.ctx, put) })
		c.check(writer.CommitEntry(c.ctx, put))
		require.Less(c, time.Since(startTime), 20*time.Second)
	})
}
