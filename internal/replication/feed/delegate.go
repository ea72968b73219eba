package feed

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/delta"
	"sitefs/internal/storage/record"
)

const (
	// The commits in progress from one gateway are bounded, and its stream waits beyond that. The gateway's own
	// scheduler gives a backlog less, so this delays no new save.
	maxActiveCommitBytes = 96 << 20
	// minCommitBytes is what each commit counts for at least, which bounds their number.
	minCommitBytes = 16 << 10
	commitTimeout  = 30 * time.Second
)

type sequencedIntent struct {
	receipt *receipt
	time    time.Time
}

type putID struct {
	key   string
	nonce uint64
}

// sharedPut is the one execution of a put that several chains contain.
type sharedPut struct {
	done   platform.Event
	isDone atomic.Bool
	// The results are valid once isDone is set.
	hasWon  bool
	outcome *receipt
	err     error
}

func (p *sharedPut) hasFailed() bool {
	return p.isDone.Load() && (p.err != nil || p.outcome.isDropped.Load())
}

// sequenceIntents queues the intents that were not queued recently, and returns a receipt for each.
func (s *Sequencer) sequenceIntents(intents []*record.Intent) []*receipt {
	s.mu.Lock()
	defer s.mu.Unlock()
	var receipts []*receipt
	for _, intent := range intents {
		known, _ := s.intents.get(getIntentID(intent))
		if !isWithin(s.runtime, known.time, recentIntentAge) || known.receipt.isDropped.Load() {
			known = sequencedIntent{receipt: s.enqueueRecord(newIntentRecord(intent)), time: s.runtime.Now()}
			s.intents.set(getIntentID(intent), known)
		}
		receipts = append(receipts, known.receipt)
	}
	return receipts
}

// enqueueRecord queues an idempotent record, which needs no writer.
func (s *Sequencer) enqueueRecord(change *record.Record) *receipt {
	return s.appender.enqueue(&record.Submission{Records: []*record.Record{change}})
}

func (s *Sequencer) receiveCommits(ctx context.Context, p *peer, gateway *stream) error {
	var activeBytes atomic.Int64
	finished := platform.NewSignal(s.runtime)
	for {
		commit := &feedpb.Commit{}
		if err := gateway.receive(commit); err != nil {
			return err
		}
		repeatedIDs := takeRepeatedPuts(commit)
		var puts []EntryPut
		for _, put := range commit.Puts {
			puts = append(puts, EntryPut{
				Intent: put.Intent, Key: getIntentKey(put.Intent).ObjectKey(), Object: put.Object, delta: putDelta{put.Delta, put.DeltaBase},
				CopiedContents: put.CopiedContents, PendingPackIDs: put.PendingPackIds, IsBackground: commit.IsBackground,
			})
		}
		sizeBytes := int64(minCommitBytes + sumObjectBytes(puts))
		for _, put := range puts {
			if len(put.delta.data) > 0 {
				sizeBytes += delta.MaxContentBytes
			}
		}
		activeBytes.Add(sizeBytes)
		s.runtime.Go(func() {
			if err := s.executeCommit(ctx, p, repeatedIDs, puts, commit.Position); err != nil && ctx.Err() == nil && commit.Id != 0 {
				s.counters.failedCommits.Add(1)
				s.logger.Info("returning a commit to its gateway", "site", p.site, "error", err)
				_ = gateway.send(ctx, &feedpb.Delivery{FailedCommitId: commit.Id})
			}
			activeBytes.Add(-sizeBytes)
			finished.Broadcast()
		})
		if err := finished.WaitUntil(ctx, func() bool { return activeBytes.Load() < maxActiveCommitBytes }); err != nil {
			return err
		}
	}
}

// executeCommit sequences the intents, makes the puts in order and queues their outcomes, once the puts of
// repeatedIDs have won. The gateway learns of success from the feed.
func (s *Sequencer) executeCommit(ctx context.Context, p *peer, repeatedIDs []putID, puts []EntryPut, senderPosition uint64) error {
	headers, intents := make([]*record.EntryHeader, len(puts)), make([]*record.Intent, len(puts))
	commitCtx, cancel := s.runtime.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if err := s.decodeDeltas(commitCtx, puts); err != nil {
		return err
	}
	for index, put := range puts {
		var err error
		if headers[index], err = put.decodeHeader(); err != nil {
			return err
		}
		intents[index] = put.Intent
		Trace(s.logger, StageReceived, headers[index].Head.SaveId)
	}
	if err := s.appender.waitForCapacity(commitCtx); err != nil {
		return err
	}
	receipts := s.sequenceIntents(intents)
	for index, put := range puts {
		if s.isNewPut(put, headers[index]) && len(put.CopiedContents) == 0 {
			s.pushObject(ctx, p, put, headers[index])
		}
	}
	if haveWon, err := s.waitForPuts(commitCtx, p, repeatedIDs); !haveWon {
		return err
	}
	for index, put := range puts {
		if err := s.waitForPacks(commitCtx, p, put.PendingPackIDs); err != nil {
			return err
		}
		shared, isOwner := s.claimPut(put, headers[index])
		p.putClaimed.Broadcast()
		if isOwner {
			shared.hasWon, shared.outcome, shared.err = s.executePut(commitCtx, p, put, headers[index], receipts[index], senderPosition)
			shared.isDone.Store(true)
			shared.done.Set()
		}
		if err := shared.done.Wait(commitCtx); err != nil {
			return err
		}
		if !shared.hasWon {
			return shared.err
		}
	}
	return nil
}

func (s *Sequencer) isNewPut(put EntryPut, header *record.EntryHeader) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, isKnown := s.puts.get(putID{put.Key, header.Nonce})
	return !isKnown
}

// claimPut returns the execution of put, which the caller must perform if isOwner.
func (s *Sequencer) claimPut(put EntryPut, header *record.EntryHeader) (shared *sharedPut, isOwner bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := putID{put.Key, header.Nonce}
	if shared, isKnown := s.puts.get(id); isKnown && !shared.hasFailed() {
		return shared, false
	}
	shared = &sharedPut{done: s.runtime.NewEvent()}
	s.puts.set(id, shared)
	return shared, true
}

// executePut makes put once its intent is durable, and queues the outcome.
func (s *Sequencer) executePut(ctx context.Context, origin *peer, put EntryPut, header *record.EntryHeader, intent *receipt, senderPosition uint64) (hasWon bool, outcome *receipt, err error) {
	mayNamePacks := len(put.CopiedContents) > 0 || namesPacks(header)
	if put, err = s.addCopiedContents(ctx, put); err != nil {
		return false, nil, err
	}
	if err := intent.wait(ctx); err != nil {
		return false, nil, err
	}
	collectionPosition := s.appender.getCollectionPosition()
	if mayNamePacks && collectionPosition > senderPosition {
		return false, nil, errCollectionIntervened
	}
	Trace(s.logger, StageIntentDurable, header.Head.SaveId)
	s.counters.puts.Add(1)
	head, err := s.putEntry(ctx, put, header)
	if err != nil {
		return false, nil, err
	}
	if head.Generation <= put.Intent.BaseGeneration {
		return false, nil, fmt.Errorf("%s has generation %d, expected more than %d", put.Key, head.Generation, put.Intent.BaseGeneration)
	}
	setObservedPosition(head, max(senderPosition, collectionPosition))
	if hasWon = head.Version.SaveId == header.Head.SaveId; hasWon {
		s.sendEarlyOutcome(origin, put, head, senderPosition)
	}
	return hasWon, s.enqueueRecord(newOutcomeRecord(head)), nil
}
