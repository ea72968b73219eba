package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// maxDelegatedBytes bounds the objects of one delegated commit.
	maxDelegatedBytes = 8 << 20
	maxChainLength    = 16
	// maxDelegations is how many sequencer sessions a commit tries before it is done directly.
	maxDelegations = 3
	// delegationTimeout starts once the commit has been sent. It doubles if the sequencer completes others meanwhile,
	// since a repetition would only add to its backlog.
	delegationTimeout = 10 * time.Second
	// maxOutcomeAge is how long an outcome may be unsequenced before new puts wait for it.
	maxOutcomeAge    = 5 * time.Second
	maxUnsentIntents = 1024
	// heldPutPollInterval is the time between two calls of ClientConfig.IsPutHeld for one put.
	heldPutPollInterval = 250 * time.Millisecond
)

// CommitEntry sequences the intent of put, makes the conditional put, and sequences the resulting
// head: its own or the one it lost to. It retries until ctx ends, after which the put may still
// happen. A nil result means that the local index is past the intent's base generation; the
// index shows who won.
func (c *Client) CommitEntry(ctx context.Context, put EntryPut) error {
	if _, err := c.CommitChain(ctx, put); err != nil {
		return err
	}
	return c.progress.WaitUntil(ctx, func() bool { return c.config.Index.GetDeferredOutcome(getIntentKey(put.Intent)) == nil })
}

// CommitChain is like CommitEntry for puts of distinct keys, each of which is attempted only after
// the previous one has won. It costs one round trip to a sequencer. The local index is past the
// base generations of the first decidedCount puts, or has deferred their outcomes. If that is not all,
// the last of them has lost, and the others have either not happened or may still happen.
func (c *Client) CommitChain(ctx context.Context, puts ...EntryPut) (decidedCount int, err error) {
	return c.commitChain(ctx, puts, 0)
}

// commitChain is CommitChain after delegationCount sequencer sessions have been tried.
func (c *Client) commitChain(ctx context.Context, puts []EntryPut, delegationCount int) (decidedCount int, err error) {
	pending := &chain{index: c.config.Index, puts: puts}
	for index, put := range puts {
		header, err := put.decodeHeader()
		if err != nil {
			return 0, err
		}
		pending.headers = append(pending.headers, header)
		pending.deltas = append(pending.deltas, c.encodeDelta(ctx, pending, index))
		c.markDirectoryUsed(put)
	}
	if err := c.WaitWhileHeld(ctx, pending.headers); err != nil { // Before it takes a part of the commit window.
		return 0, err
	}
	defer c.startIntentRenewal(ctx, puts)()
	if err := c.commitEarly(ctx, pending); err != nil {
		return 0, err
	}
	if err := c.checkPacks(ctx, pending); err != nil {
		return 0, err
	}
	if pending.leaveWindow, err = c.admitCommit(ctx); err != nil {
		return 0, err
	}
	defer pending.leaveWindow()
	for ; !pending.isDone(); delegationCount++ {
		if err := c.waitToStartPut(ctx, pending.headers[pending.decidedCount:]...); err != nil {
			return pending.decidedCount, err
		}
		if err := c.checkPacks(ctx, pending); err != nil {
			return pending.decidedCount, err
		}
		s := c.getActiveSession()
		if s == nil || delegationCount >= maxDelegations || !c.canDelegate(pending.getRemaining()) {
			if err := c.commitDirectly(ctx, pending, s == nil && delegationCount < maxDelegations); err != nil {
				return pending.decidedCount, err
			}
		} else if isSessionAtFault := c.delegateCommit(ctx, s, pending); !isSessionAtFault && !pending.sendWhole() {
			delegationCount = maxDelegations
		}
	}
	return pending.decidedCount, pending.err
}

// chain tracks one CommitChain call against the local index.
type chain struct {
	index        Index
	puts         []EntryPut
	headers      []*record.EntryHeader
	deltas       []putDelta // Empty for a put that is sent whole.
	decidedCount int
	hasLost      bool
	err          error
	// checkedPacksSince is the start of the checks after which all packs were found.
	checkedPacksSince *PackCheckStart
	// hasNamedPuts is set if a commit has only named a put, and isSentWhole once none may.
	hasNamedPuts, isSentWhole bool
	// leaveWindow gives up the chain's part of the commit window.
	leaveWindow func()
}

func (p *chain) getRemaining() []EntryPut { return p.puts[p.decidedCount:] }

// isDone advances decidedCount and reports whether nothing is left to attempt.
func (p *chain) isDone() bool {
	for !p.hasLost && p.err == nil && p.decidedCount < len(p.puts) {
		intent := p.puts[p.decidedCount].Intent
		entry := p.index.GetDeferredOutcome(getIntentKey(intent))
		if entry == nil {
			entry, p.err = p.index.GetEntry(getIntentKey(intent))
		}
		if entry.GetGeneration() <= intent.BaseGeneration {
			return p.err != nil
		}
		p.hasLost = entry.Version.GetSaveId() != p.headers[p.decidedCount].Head.SaveId
		p.decidedCount++
	}
	return true
}

// WaitWhileHeld returns nil once GetRollback returns nil, ClientConfig.AreChangesHeld is false and ClientConfig.IsPutHeld accepts none of headers.
func (c *Client) WaitWhileHeld(ctx context.Context, headers []*record.EntryHeader) error {
	isHeld := func() bool {
		return c.GetRollback() != nil || c.config.AreChangesHeld != nil && c.config.AreChangesHeld() || c.config.IsPutHeld != nil && slices.ContainsFunc(headers, c.config.IsPutHeld)
	}
	for isHeld() && ctx.Err() == nil {
		_ = platform.Sleep(ctx, c.runtime, heldPutPollInterval)
	}
	return ctx.Err()
}

// waitToStartPut precedes each attempt of the puts with headers. It bounds the puts that only their intents reveal while
// the feed is stalled.
func (c *Client) waitToStartPut(ctx context.Context, headers ...*record.EntryHeader) error {
	waitUntil(ctx, c.runtime, c.progress, connectGracePeriod-c.runtime.Now().Sub(c.startTime).Abs(), func() bool {
		return !c.isConnecting() || c.getActiveSession() != nil
	})
	if err := c.WaitWhileHeld(ctx, headers); err != nil {
		return err
	}
	return c.progress.WaitUntil(ctx, withLock(&c.mu, func() bool {
		return len(c.outcomeTimes) == 0 || isWithin(c.runtime, c.outcomeTimes[0], maxOutcomeAge)
	}))
}

func sumObjectBytes(puts []EntryPut) (sizeBytes int) {
	for _, put := range puts {
		sizeBytes += len(put.Object)
	}
	return sizeBytes
}

func (c *Client) canDelegate(puts []EntryPut) bool {
	return !c.tuning.DisableDelegation && len(puts) <= maxChainLength && sumObjectBytes(puts) <= maxDelegatedBytes
}

func (c *Client) isDelegating() bool {
	return !c.tuning.DisableDelegation && c.getActiveSession() != nil
}

// ShouldChain reports whether it pays to repeat a put in flight at the front of a chain, rather
// than wait for its outcome. A sequencer makes the repeated put only once. Without one the
// repetition costs a refused put and a read, and saves two passes through the inbox.
func (c *Client) ShouldChain() bool { return !c.tuning.DisableChains }

// IsStoreSlow reports whether the sequencer finds the store too slow for long chains. It is false without a
// sequencer, where a second commit costs about as much as the longest chain.
func (c *Client) IsStoreSlow() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.tuning.DisableDelegation && c.active != nil && c.active.isStoreSlow
}

// ShouldCopy reports whether it pays to use EntryPut.CopiedContents.
func (c *Client) ShouldCopy() bool { return !c.tuning.DisableCopies && c.isDelegating() }

// AnnounceIntent asks the sequencer, if there is one, to sequence intent now, so that a commit
// within the next seconds need not wait for that. An intent that no commit follows is fenced.
func (c *Client) AnnounceIntent(intent *record.Intent) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.active; s != nil && !c.tuning.DisableEarlyIntent && !c.tuning.DisableDelegation && len(s.unsentIntents) < maxUnsentIntents {
		s.unsentIntents = append(s.unsentIntents, intent)
		c.outgoing.Broadcast()
	}
}

// newCommit returns the message for the remaining puts, without an ID.
func (c *Client) newCommit(pending *chain) *feedpb.Commit {
	commit := &feedpb.Commit{Position: c.config.State.Position()}
	for index, put := range pending.getRemaining() {
		encoded := pending.deltas[pending.decidedCount+index]
		message := &feedpb.Put{Intent: put.Intent, Delta: encoded.data, DeltaBase: encoded.base, CopiedContents: put.CopiedContents}
		if message.Delta == nil {
			message.Object = put.Object
		}
		commit.Puts = append(commit.Puts, message)
		Trace(c.logger, StageSent, pending.headers[pending.decidedCount+index].Head.SaveId)
	}
	return commit
}

// delegateCommit hands the remaining puts to s and waits until they are decided or in doubt. It
// reports whether the session was abandoned or replaced, in which case another sequencer may do better.
func (c *Client) delegateCommit(ctx context.Context, s *session, pending *chain) (isAbandoned bool) {
	puts := pending.getRemaining()
	commit := c.newCommit(pending)
	commit.Id = platform.NewID(c.runtime)
	if puts[0].IsBackground {
		commit.IsBackground = true
		ctx = priority.AddWork(ctx, priority.BackgroundBytes)
	}
	hasLostCarrier, endCommit := c.omitSentPuts(s, pending, commit)
	defer endCommit()
	c.counters.delegatedPuts.Add(uint64(len(puts)))
	c.mu.Lock()
	s.failedCommits[commit.Id] = false
	c.mu.Unlock()

	ctx, cancel := c.runtime.WithCancel(ctx)
	defer cancel()
	c.runtime.Go(func() {
		if s.streams[objectStream].send(ctx, commit) != nil && ctx.Err() == nil {
			s.close()
		}
		doneCount := s.doneCommitCount.Load()
		err := platform.Sleep(ctx, c.runtime, delegationTimeout)
		if err == nil && s.doneCommitCount.Load() > doneCount {
			err = platform.Sleep(ctx, c.runtime, delegationTimeout)
		}
		if err == nil {
			c.failCommit(s, commit.Id)
		}
	})
	isInDoubt := withLock(&c.mu, func() bool { return s.isAbandoned || s.failedCommits[commit.Id] || hasLostCarrier() })
	_ = c.commitWaiters.WaitUntil(ctx, func() bool { return pending.isDone() || isInDoubt() })
	if pending.isDone() {
		s.doneCommitCount.Add(1)
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	delete(s.failedCommits, commit.Id)
	return s.isAbandoned || s != c.active
}

func (c *Client) failCommit(s *session, commitID uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, isInFlight := s.failedCommits[commitID]; isInFlight {
		s.failedCommits[commitID] = true
		c.progress.Broadcast()
	}
}

// commitDirectly does the work of a sequencer from this gateway. With prefersSequencer, it stops before the
// puts if one has become available.
func (c *Client) commitDirectly(ctx context.Context, pending *chain, prefersSequencer bool) error {
	first := pending.decidedCount
	puts := slices.Clone(pending.getRemaining())
	var intents []*record.Record
	for index, put := range puts {
		var err error
		if puts[index], err = c.addCopiedContents(ctx, put); err != nil {
			return err
		}
		intents = append(intents, newIntentRecord(put.Intent))
		Trace(c.logger, StageSent, pending.headers[first+index].Head.SaveId)
	}
	if c.areIntentsOpen(puts, pending.headers[first:]) {
		intents = nil
	}
	if err := c.Publish(ctx, intents...); err != nil || pending.isDone() || pending.decidedCount != first {
		return err
	}
	if prefersSequencer && c.isDelegating() && c.canDelegate(puts) {
		return nil
	}
	if err := c.checkPacks(ctx, pending); err != nil { // The intents have brought the index up to date.
		return err
	}
	pending.leaveWindow() // A put that the store keeps refusing must not hold up the others.
	var outcomes []*record.Record
	for index, put := range puts {
		header := pending.headers[first+index]
		Trace(c.logger, StageIntentDurable, header.Head.SaveId)
		position := c.config.State.Position()
		putCtx, stop := c.cancelOnceDecided(ctx, put)
		head, err := c.putOrRepair(putCtx, put, header)
		isDecided := putCtx.Err() != nil && ctx.Err() == nil
		if stop(); isDecided {
			break
		}
		setObservedPosition(head, position)
		if err != nil {
			return err
		}
		if outcomes = append(outcomes, newOutcomeRecord(head)); head.Version.SaveId != header.Head.SaveId {
			break
		}
	}
	if err := c.publishOutcomes(ctx, outcomes...); err != nil {
		return err
	}
	if !pending.isDone() && pending.decidedCount == first {
		return fmt.Errorf("the outcome for %q in directory %x was sequenced but did not apply", puts[0].Intent.Name, puts[0].Intent.DirectoryId)
	}
	return nil
}

// areIntentsOpen reports whether a current index has the intents of all puts, so that repeating them would only cost a pass through
// the inbox. An intent closes only with a later generation, which makes its put fail. A put that names packs needs that pass for checkPacks.
func (c *Client) areIntentsOpen(puts []EntryPut, headers []*record.EntryHeader) bool {
	isUnopened := func(put EntryPut) bool {
		open := c.config.Index.GetOpenIntent(getIntentKey(put.Intent))
		return open == nil || open.BaseGeneration != put.Intent.BaseGeneration || open.ExpectedEtag != put.Intent.ExpectedEtag
	}
	return c.IsCurrent() && !slices.ContainsFunc(puts, isUnopened) && !slices.ContainsFunc(headers, namesPacks)
}

// cancelOnceDecided returns a context that ends once the index is past the base of a large put, which a resolver
// may have made. The rest of its upload would only occupy the link.
func (c *Client) cancelOnceDecided(ctx context.Context, put EntryPut) (_ context.Context, stop func()) {
	if len(put.Object) < minRenewedBytes {
		return ctx, func() {}
	}
	ctx, cancel := c.runtime.WithCancel(ctx)
	watcher := platform.NewGroup(c.runtime)
	watcher.Go(func() error {
		for platform.Sleep(ctx, c.runtime, time.Second) == nil {
			if entry, _ := c.config.Index.GetEntry(getIntentKey(put.Intent)); entry.GetGeneration() > put.Intent.BaseGeneration {
				cancel()
			}
		}
		return nil
	})
	return ctx, func() {
		cancel()
		_ = watcher.Wait()
	}
}

// putOrRepair returns a head that supersedes the base of put.
func (c *Client) putOrRepair(ctx context.Context, put EntryPut, header *record.EntryHeader) (*record.Entry, error) {
	backoff := platform.Backoff{Minimum: time.Second, Maximum: time.Minute}
	for {
		if err := c.waitToStartPut(ctx, header); err != nil {
			return nil, err
		}
		c.counters.directPuts.Add(1)
		head, err := c.putOnce(ctx, put, header)
		if err == nil && head.Generation <= put.Intent.BaseGeneration || errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, record.ErrCorrupt) {
			head, err = c.fenceEntry(ctx, put.Intent) // Something other than sitefs changed the key.
		}
		if err == nil || ctx.Err() != nil {
			return head, err
		}
		c.logger.Warn("cannot store an entry; retrying", "name", put.Intent.Name, "key", put.Key, "error", err)
		if err := backoff.Sleep(ctx, c.runtime); err != nil {
			return nil, err
		}
	}
}

func (c *Client) publishOutcomes(ctx context.Context, outcomes ...*record.Record) error {
	c.mu.Lock()
	start := c.runtime.Now()
	c.outcomeTimes = append(c.outcomeTimes, start)
	c.mu.Unlock()
	err := c.Publish(ctx, outcomes...)
	c.mu.Lock()
	defer c.mu.Unlock()
	index := slices.IndexFunc(c.outcomeTimes, start.Equal)
	c.outcomeTimes = slices.Delete(c.outcomeTimes, index, index+1)
	if !isWithin(c.runtime, start, maxOutcomeAge) {
		c.progress.Broadcast()
	}
	return err
}
