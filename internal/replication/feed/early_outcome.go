package feed

import (
	"context"
	"path"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// Once a put has succeeded, its version is durable, and its open intent guarantees it an outcome in the feed. So the
// sequencer sends that outcome to the sites that use the file at once, as an early outcome. Any of them may be dropped.

const (
	// maxQueuedEarlyOutcomes bounds each queue of them.
	maxQueuedEarlyOutcomes = 64
	// earlyOutcomeTimeout is how long one may wait. By then the feed has normally had it.
	earlyOutcomeTimeout = time.Second
)

type earlyOutcome struct {
	*record.Entry
	time time.Time
}

// sendEarlyOutcome offers head, the result of put, to the gateways other than origin that use its file or directory.
func (s *Sequencer) sendEarlyOutcome(origin *peer, put EntryPut, head *record.Entry, senderPosition uint64) {
	if put.IsBackground || !namespace.IsLive(head.Version) {
		return
	}
	outcome := proto.CloneOf(head)
	// The intent precedes the head of the feed, and the changes that the version builds on precede senderPosition.
	position, _ := s.appender.getStatus()
	outcome.Sequence = max(position, senderPosition)
	keyInterest, directoryInterest := hashInterest(put.Key), hashInterest(path.Dir(put.Key))
	s.mu.Lock()
	defer s.mu.Unlock()
	outcomes := s.addEarlyPredecessors(nil, outcome)
	s.earlyOutcomes.set(namespace.GetEntryKey(outcome), earlyOutcome{outcome, s.runtime.Now()})
	for _, p := range s.peers {
		isInterested := s.hasInterest(p, keyInterest, fileInterestAge) || s.hasInterest(p, directoryInterest, directoryInterestAge)
		if p != origin && p.isSubscribed && p.acceptsEarlyOutcomes && isInterested && len(p.earlyOutcomes) < maxQueuedEarlyOutcomes {
			p.earlyOutcomes = append(p.earlyOutcomes, outcomes...)
			p.wakeUp.Broadcast()
		}
	}
}

// addEarlyPredecessors appends the recent early outcomes that outcome names as its predecessors, and then outcome. A site
// that uses a document does not use its backup, whose put comes first. The caller holds mu.
func (s *Sequencer) addEarlyPredecessors(outcomes []*record.Entry, outcome *record.Entry) []*record.Entry {
	for _, put := range outcome.Version.Predecessors {
		earlier, _ := s.earlyOutcomes.get(namespace.NewKey(outcome.DirectoryId, put.Name))
		if earlier.GetGeneration() > put.BaseGeneration && isWithin(s.runtime, earlier.time, earlyOutcomeTimeout) {
			outcomes = append(outcomes, earlier.Entry)
		}
	}
	return append(outcomes, outcome)
}

func (c *Client) acceptsEarlyOutcomes() bool {
	return c.config.ShowEarlyOutcomes != nil && !c.tuning.DisableEarlyOutcomes
}

// queueEarlyOutcomes does not block.
func (c *Client) queueEarlyOutcomes(outcomes []*record.Entry) {
	if len(outcomes) == 0 || !c.acceptsEarlyOutcomes() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.earlyOutcomes) < maxQueuedEarlyOutcomes {
		c.earlyOutcomes = append(c.earlyOutcomes, outcomes...)
		c.earlyOutcomeQueued.Broadcast()
	}
}

// showEarlyOutcomes passes the queued outcomes on, after the batches that arrived before them. It has its own task so
// that its syncs delay no batch.
func (c *Client) showEarlyOutcomes(ctx context.Context) error {
	for {
		if err := c.earlyOutcomeQueued.WaitUntil(ctx, withLock(&c.mu, func() bool { return len(c.earlyOutcomes) > 0 })); err != nil {
			return err
		}
		c.mu.Lock()
		outcomes := c.earlyOutcomes
		c.earlyOutcomes = nil
		c.mu.Unlock()
		isAhead := func(outcome *record.Entry) bool { return outcome.Sequence > c.config.State.Position() }
		waitUntil(ctx, c.runtime, c.progress, earlyOutcomeTimeout, func() bool { return !slices.ContainsFunc(outcomes, isAhead) })
		outcomes = slices.DeleteFunc(outcomes, isAhead)
		for _, outcome := range outcomes {
			Trace(c.logger, StageDelivered, outcome.Version.GetSaveId())
		}
		if err := c.config.ShowEarlyOutcomes(ctx, outcomes); err != nil {
			return err
		}
	}
}
