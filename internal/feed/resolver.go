package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"sitefs/internal/namespace"
	"sitefs/internal/objectstore"
	"sitefs/internal/platform"
	"sitefs/internal/record"
)

const (
	resolveConcurrency = 64
	// maxActiveResolutions bounds the intents of one resolutionPool that are being read, fenced or published.
	maxActiveResolutions = 512
	maxFenceTimeout      = 30 * time.Minute
)

// intentID is a comparable form of an intent.
type intentID struct {
	directoryID, baseGeneration uint64
	name, expectedETag          string
}

func getIntentID(intent *record.Intent) intentID {
	return intentID{intent.GetDirectoryId(), intent.GetBaseGeneration(), intent.GetName(), intent.GetExpectedEtag()}
}

// watchedIntent is an open intent, with the local times at which to read and to fence its entry.
type watchedIntent struct {
	*record.Intent
	readTime, fenceTime    time.Time
	isResolving, isRenewed atomic.Bool
	// hasTimedOut means that the last read or fence timed out although the feed was current.
	hasTimedOut atomic.Bool
	// fenceTimeout grows each time it expires, since a large entry may need longer on a slow link. The resolving task owns it.
	fenceTimeout time.Duration
}

// resolutionTasks is the shared state of the tasks that each resolve one intent.
type resolutionTasks struct {
	// The intents with hasTimedOut are in timedOutPool, so that their retries delay no others.
	defaultPool, timedOutPool resolutionPool
	finished                  *platform.Signal // Broadcast when an activeCount decreases.
}

type resolutionPool struct {
	requestPermits *platform.Semaphore
	activeCount    atomic.Int64
}

// resolveIntents reveals the puts of gateways that died before publishing their outcomes, and
// fences the intents that no put follows. Random delays keep gateways from all doing it at once.
// Each intent has its own task, so that a request that hangs delays no other intent.
func (c *Client) resolveIntents(ctx context.Context) error {
	if err := c.WaitCaughtUp(ctx); err != nil {
		return err
	}
	tasks := &resolutionTasks{finished: platform.NewSignal(c.runtime)}
	tasks.defaultPool.requestPermits = platform.NewSemaphore(c.runtime, resolveConcurrency)
	tasks.timedOutPool.requestPermits = platform.NewSemaphore(c.runtime, resolveConcurrency)
	ctx, cancel := c.runtime.WithCancel(ctx)
	err := c.watchIntents(ctx, tasks)
	cancel()
	// The tasks read the index, which may be closed once Run returns.
	_ = tasks.finished.WaitUntil(context.Background(), func() bool { return tasks.defaultPool.activeCount.Load()+tasks.timedOutPool.activeCount.Load() == 0 })
	return err
}

// watchIntents starts a task for each open intent that is due, until ctx ends.
func (c *Client) watchIntents(ctx context.Context, tasks *resolutionTasks) error {
	var watched map[intentID]*watchedIntent
	for {
		position := c.config.State.Position()
		intents, err := c.config.Index.ListOpenIntents()
		if err != nil {
			return fmt.Errorf("list open intents: %w", err)
		}
		var due []*watchedIntent
		watched, due = c.selectDueIntents(intents, watched)
		c.watchedIntents.Store(new(watched))
		var fullPool *resolutionPool
		for _, watch := range due {
			pool := &tasks.defaultPool
			if watch.hasTimedOut.Load() {
				pool = &tasks.timedOutPool
			}
			if pool.activeCount.Load() >= maxActiveResolutions {
				fullPool = pool
				continue
			}
			c.scheduleRead(watch, c.runtime.Now())
			pool.activeCount.Add(1)
			watch.isResolving.Store(true)
			c.runtime.Go(func() {
				c.resolveIntent(ctx, watch, pool.requestPermits)
				watch.isResolving.Store(false)
				pool.activeCount.Add(-1)
				tasks.finished.Broadcast()
			})
		}
		if len(intents) == 0 {
			err = c.progress.WaitUntil(ctx, func() bool { return c.config.State.Position() != position })
		}
		if err == nil {
			// A pass that has left due intents is repeated early.
			waitUntil(ctx, c.runtime, tasks.finished, c.tuning.ResolveDelay/5, func() bool {
				return fullPool != nil && fullPool.activeCount.Load() <= resolveConcurrency
			})
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
}

// RevealStoredPuts publishes the outcomes of the open intents whose puts have committed, and fences none.
func (c *Client) RevealStoredPuts(ctx context.Context) error {
	intents, err := c.config.Index.ListOpenIntents()
	if err != nil {
		return fmt.Errorf("list open intents: %w", err)
	}
	for page := range slices.Chunk(intents, maxActiveResolutions) {
		heads := make([]*record.Entry, len(page))
		err := platform.ForEach(ctx, c.runtime, len(page), resolveConcurrency, func(ctx context.Context, index int) error {
			heads[index] = c.findClosingHead(ctx, page[index], 2*c.tuning.ResolveDelay, c.readSupersedingHead)
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		c.publishHeads(ctx, heads...)
	}
	return ctx.Err()
}

// selectDueIntents returns the due intents in the order of their read times, so that none is starved.
func (c *Client) selectDueIntents(intents []*record.Intent, previous map[intentID]*watchedIntent) (map[intentID]*watchedIntent, []*watchedIntent) {
	now, delay := c.runtime.Now(), c.tuning.ResolveDelay
	watched := make(map[intentID]*watchedIntent, len(intents))
	var due []*watchedIntent
	for _, intent := range intents {
		if intent.DeferredOutcome != nil { // Resolving its predecessors closes it.
			continue
		}
		watch := previous[getIntentID(intent)]
		isNew := watch == nil || watch.readTime.Sub(now) > 2*delay // The clock may have been set back.
		if isNew {
			watch = &watchedIntent{Intent: intent, fenceTime: now.Add(c.tuning.FenceDelay), fenceTimeout: 2 * delay}
		}
		if len(intent.SuccessorNames) == 0 && !watch.isResolving.Load() && watch.isRenewed.Swap(false) {
			watch.fenceTime = now.Add(c.tuning.FenceDelay)
		}
		// A stored change that waits for this put has to appear within 30 seconds, even without it.
		if deadline := now.Add(2 * delay); len(intent.SuccessorNames) > 0 && deadline.Before(watch.fenceTime) && !watch.isResolving.Load() {
			watch.fenceTime = deadline
			watch.fenceTimeout += getTransferTime(2*sumEmbeddedBytes(findEmbeddingOutcome(intents, intent)), minBytesPerSecond)
		}
		watched[getIntentID(intent)] = watch
		if isNew {
			c.scheduleRead(watch, now)
		} else if !now.Before(watch.readTime) && !watch.isResolving.Load() {
			due = append(due, watch)
		}
	}
	slices.SortStableFunc(due, func(a, b *watchedIntent) int { return a.readTime.Compare(b.readTime) })
	return watched, due
}

// scheduleRead sets the next read time of watch.
func (c *Client) scheduleRead(watch *watchedIntent, now time.Time) {
	delay := c.tuning.ResolveDelay
	watch.readTime = now.Add(delay + drawDuration(c.runtime, delay*3/5))
	if now.Before(watch.fenceTime) && watch.fenceTime.Before(watch.readTime) {
		watch.readTime = watch.fenceTime.Add(drawDuration(c.runtime, delay/5))
	}
}

// resolveIntent publishes the head that closes the intent, unless its put may still come.
func (c *Client) resolveIntent(ctx context.Context, watch *watchedIntent, requestPermits *platform.Semaphore) {
	if requestPermits.Acquire(ctx) != nil {
		return
	}
	var head *record.Entry
	startTime, timeout := c.runtime.Now(), watch.fenceTimeout
	if startTime.Before(watch.fenceTime) || !c.IsCurrent() {
		timeout = 2 * c.tuning.ResolveDelay
		head = c.findClosingHead(ctx, watch.Intent, timeout, c.readSupersedingHead)
	} else if head = c.findClosingHead(ctx, watch.Intent, timeout, c.completeOrFence); !isWithin(c.runtime, startTime, timeout) {
		watch.fenceTimeout = min(4*watch.fenceTimeout, maxFenceTimeout)
	}
	watch.hasTimedOut.Store(!isWithin(c.runtime, startTime, timeout) && c.IsCurrent())
	requestPermits.Release()
	c.publishHeads(ctx, head)
}

// findClosingHead returns the result of getHead, or nil if it fails or times out.
func (c *Client) findClosingHead(ctx context.Context, intent *record.Intent, timeout time.Duration, getHead func(context.Context, *record.Intent) (*record.Entry, error)) *record.Entry {
	ctx, cancel := c.runtime.WithTimeout(ctx, timeout)
	defer cancel()
	position := c.config.State.Position()
	head, err := getHead(ctx, intent)
	setObservedPosition(head, position)
	if err != nil && ctx.Err() == nil {
		c.logger.Warn("cannot resolve an intent; retrying later", "name", intent.Name, "error", err)
	}
	return head
}

// publishHeads publishes an outcome for each of heads that is not nil.
func (c *Client) publishHeads(ctx context.Context, heads ...*record.Entry) {
	var outcomes []*record.Record
	for _, head := range heads {
		if head != nil {
			outcomes = append(outcomes, newOutcomeRecord(head))
		}
	}
	c.counters.resolvedIntents.Add(uint64(len(outcomes)))
	if err := c.Publish(ctx, outcomes...); err != nil && ctx.Err() == nil {
		c.logger.Warn("cannot publish the outcomes of open intents", "error", err)
	}
}

// SupersedeEntry publishes an object of name with a generation above that of base, which may be nil. It puts a
// fence if there is none.
func (c *Client) SupersedeEntry(ctx context.Context, directoryID uint64, name string, base *record.Entry) error {
	intent := &record.Intent{DirectoryId: directoryID, Name: name, ExpectedEtag: base.GetEtag(), BaseGeneration: base.GetGeneration()}
	if err := c.Publish(ctx, newIntentRecord(intent)); err != nil {
		return err
	}
	position := c.config.State.Position()
	head, err := c.completeOrFence(ctx, intent)
	if err != nil {
		return err
	}
	setObservedPosition(head, position)
	return c.Publish(ctx, newOutcomeRecord(head))
}

// readSupersedingHead returns the stored head if its generation exceeds the base of intent, and otherwise nil.
func (c *Client) readSupersedingHead(ctx context.Context, intent *record.Intent) (*record.Entry, error) {
	head, err := c.readHead(ctx, getIntentKey(intent).ObjectKey())
	if c.closesIntent(head, intent) {
		return head, nil
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	}
	return nil, err
}

// closesIntent reports whether head, which may be nil, is later than the base of intent.
func (c *Client) closesIntent(head *record.Entry, intent *record.Intent) bool {
	entry, _ := c.config.Index.GetEntry(getIntentKey(intent)) // After an error, head counts.
	return head.GetGeneration() > intent.BaseGeneration && !PrecedesAdoption(head, entry)
}

// fenceEntry returns a head whose generation exceeds the base of intent. If there is none, it puts
// one that shows the same version, after which the intent's put cannot succeed.
func (c *Client) fenceEntry(ctx context.Context, intent *record.Intent) (*record.Entry, error) {
	key := getIntentKey(intent)
	for {
		object, header, payload, err := c.readEntryObject(ctx, key.ObjectKey(), "")
		if err == nil && namespace.NewKey(header.DirectoryId, header.Head.Name) != key {
			err = record.ErrCorrupt
		}
		if err == nil && c.closesIntent(namespace.NewEntry(header, object.ETag, object.VersionID), intent) {
			return namespace.NewEntry(header, object.ETag, object.VersionID), nil
		}
		isExpected := err == nil && object.ETag == intent.ExpectedEtag
		if !isExpected && (err == nil || isMissingOrCorrupt(err)) {
			header, payload, err = c.rebuildEntry(ctx, intent)
		}
		if err != nil {
			return nil, fmt.Errorf("fence %s: %w", key.ObjectKey(), err)
		}
		header.Generation, header.Nonce = max(header.Generation, intent.BaseGeneration)+1, c.runtime.Uint64()
		version, err := c.put(ctx, key.ObjectKey(), record.EncodeEntryObject(header, payload), objectstore.ExpectETag(object.ETag))
		if err == nil {
			c.counters.fences.Add(1)
			return namespace.NewEntry(header, version.ETag, version.VersionID), nil
		}
		if !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return nil, fmt.Errorf("fence %s: %w", key.ObjectKey(), err)
		}
	}
}

func isMissingOrCorrupt(err error) bool {
	return errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, record.ErrCorrupt)
}

// rebuildEntry returns the indexed state of a key whose current object is absent, damaged or not
// the indexed one. Its generation is at least the feed position, which is above any generation that
// the key had before its tombstone was collected.
func (c *Client) rebuildEntry(ctx context.Context, intent *record.Intent) (*record.EntryHeader, []byte, error) {
	key := getIntentKey(intent)
	entry, err := c.config.Index.GetEntry(key)
	if err != nil {
		return nil, nil, err
	}
	header := &record.EntryHeader{DirectoryId: intent.DirectoryId, Head: namespace.LocateVersion(entry)}
	var payload []byte
	switch content := header.Head.GetContent(); {
	case entry == nil:
		header.Head = &record.Version{SaveId: platform.NewID(c.runtime), Name: intent.Name, IsTombstone: true, Site: c.config.Site}
	case entry.Generation == 0 && content != nil:
		header.Manifests = []*record.Manifest{{Hash: content.Hash, Size: content.Size, Adopted: content.Location}}
	case entry.Generation > 0:
		// If the indexed version is unreadable too, the name keeps its metadata and its reads fail.
		err := objectstore.ReadWithFallback(ctx, c.runtime, c.store, key.ObjectKey(), entry.VersionId, isMissingOrCorrupt, func(versionID string) error {
			_, stored, storedPayload, err := c.readEntryObject(ctx, key.ObjectKey(), versionID)
			if err != nil {
				return err
			}
			if stored.Generation != entry.Generation || stored.Head.SaveId != entry.Version.SaveId {
				return objectstore.ErrNotFound
			}
			header, payload = stored, storedPayload
			return nil
		})
		if err != nil && !isMissingOrCorrupt(err) {
			return nil, nil, err
		}
	}
	header.Generation = max(entry.GetGeneration(), c.config.State.Position())
	return header, payload, nil
}
