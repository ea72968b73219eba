package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	resolveConcurrency = 64
	// maxActiveResolutions bounds the intents of one resolutionPool that are being read, fenced or published.
	maxActiveResolutions = 512
	maxFenceTimeout      = 30 * time.Minute
	// overflowConcurrency is the size of resolutionTasks.overflowPool.
	overflowConcurrency = 16
)

// resolutionTasks is the shared state of the tasks that each resolve one intent.
type resolutionTasks struct {
	// The intents with hasTimedOut are in timedOutPool, so that their retries delay no others.
	// The few intents that become due while defaultPool has no permit are in overflowPool.
	defaultPool, timedOutPool, overflowPool resolutionPool
	finished                                *platform.Signal // Broadcast when an activeCount decreases.
}

type resolutionPool struct {
	requestPermits *platform.Semaphore
	activeCount    atomic.Int64
}

// choosePool returns the pool for those of due that have not timed out. They do not queue behind an earlier burst, whose
// requests may all hang, unless they are a burst too.
func (t *resolutionTasks) choosePool(due []dueIntent) *resolutionPool {
	count := t.overflowPool.activeCount.Load()
	for _, watch := range due {
		if !watch.hasTimedOut.Load() {
			count++
		}
	}
	if count <= overflowConcurrency && t.defaultPool.activeCount.Load() >= resolveConcurrency {
		return &t.overflowPool
	}
	return &t.defaultPool
}

// resolveIntents reveals the puts of gateways that died before publishing their outcomes, and
// fences the intents that no put follows. resolver_rank.go says which gateway does that first.
// Each intent has its own task, so that a request that hangs delays no other intent.
func (c *Client) resolveIntents(ctx context.Context) error {
	if err := c.WaitCaughtUp(ctx); err != nil {
		return err
	}
	tasks := &resolutionTasks{finished: platform.NewSignal(c.runtime)}
	tasks.defaultPool.requestPermits = platform.NewSemaphore(c.runtime, resolveConcurrency)
	tasks.timedOutPool.requestPermits = platform.NewSemaphore(c.runtime, resolveConcurrency)
	tasks.overflowPool.requestPermits = platform.NewSemaphore(c.runtime, overflowConcurrency)
	ctx, cancel := c.runtime.WithCancel(ctx)
	err := c.watchIntents(ctx, tasks)
	cancel()
	// The tasks read the index, which may be closed once Run returns.
	_ = tasks.finished.WaitUntil(context.Background(), func() bool {
		return tasks.defaultPool.activeCount.Load()+tasks.timedOutPool.activeCount.Load()+tasks.overflowPool.activeCount.Load() == 0
	})
	return err
}

// watchIntents starts a task for each open intent that is due, until ctx ends.
func (c *Client) watchIntents(ctx context.Context, tasks *resolutionTasks) error {
	schedule := &intentSchedule{site: c.config.Site, tuning: c.tuning}
	for waitStartTime := c.runtime.Now(); ; {
		position := c.config.State.Position()
		intents, err := c.config.Index.ListOpenIntents()
		if err != nil {
			return fmt.Errorf("list open intents: %w", err)
		}
		now := c.runtime.Now()
		if wasPaused := !isWithin(c.runtime, waitStartTime, c.tuning.ResolveDelay); wasPaused || c.isFeedStalled() {
			schedule.stallTime = now
		}
		due := schedule.selectDueIntents(intents, c.siteActivity.listActiveSites(now, c.tuning.ResolveDelay+4*c.getLatency()), now)
		c.watchedIntents.Store(new(schedule.watched))
		var fullPool *resolutionPool
		firstPool := tasks.choosePool(due)
		for _, watch := range due {
			pool := firstPool
			if watch.hasTimedOut.Load() {
				pool = &tasks.timedOutPool
			}
			if pool.activeCount.Load() >= maxActiveResolutions {
				fullPool = pool
				continue
			}
			schedule.scheduleNextRead(watch, now)
			pool.activeCount.Add(1)
			watch.isResolving.Store(true)
			c.runtime.Go(func() {
				c.resolveIntent(ctx, watch.watchedIntent, pool.requestPermits)
				watch.isResolving.Store(false)
				pool.activeCount.Add(-1)
				tasks.finished.Broadcast()
			})
		}
		if len(intents) == 0 {
			err = c.progress.WaitUntil(ctx, func() bool { return c.config.State.Position() != position })
		}
		if err == nil {
			waitStartTime = c.runtime.Now()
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

// isFeedStalled reports whether this gateway has lost both the sequencers and the bucket, so that it could publish nothing.
func (c *Client) isFeedStalled() bool {
	return c.getActiveSession() == nil && !c.hasResponseWithin(c.tuning.ResolveDelay+4*c.getLatency())
}

// isUnresolved reports whether intent is open and has no deferred outcome.
func (c *Client) isUnresolved(intent *record.Intent) bool {
	open := c.config.Index.GetOpenIntent(getIntentKey(intent))
	return open != nil && open.DeferredOutcome == nil && getIntentID(open) == getIntentID(intent)
}

// resolveIntent publishes the head that closes the intent, unless its put may still come.
func (c *Client) resolveIntent(ctx context.Context, watch *watchedIntent, requestPermits *platform.Semaphore) {
	if requestPermits.Acquire(ctx) != nil {
		return
	}
	if !c.isUnresolved(watch.Intent) { // It was closed during the wait for the permit.
		requestPermits.Release()
		return
	}
	var head *record.Entry
	startTime, timeout := c.runtime.Now(), watch.fenceTimeout
	if !watch.shouldFence || !c.IsCurrent() {
		timeout = 2 * c.tuning.ResolveDelay
		head = c.findClosingHead(ctx, watch.Intent, timeout, func(ctx context.Context, intent *record.Intent) (*record.Entry, error) {
			stored, err := c.readSupersedingHead(ctx, intent)
			if stored == nil && err == nil {
				watch.unstoredTime = startTime
			}
			return stored, err
		})
	} else if head = c.findClosingHead(ctx, watch.Intent, timeout, c.completeOrFence); !isWithin(c.runtime, startTime, timeout) {
		watch.fenceTimeout = min(4*watch.fenceTimeout, maxFenceTimeout)
	}
	watch.hasTimedOut.Store(!isWithin(c.runtime, startTime, timeout) && c.IsCurrent())
	requestPermits.Release()
	if c.isUnresolved(watch.Intent) {
		c.publishHeads(ctx, head)
	}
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
