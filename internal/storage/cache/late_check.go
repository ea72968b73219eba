package cache

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A chunk is rewritten if a save has written its bytes, and a base has them in a pack. The save names that pack at once.
// Invariant: its bytes stay in the journal until the pack has been found intact, repaired from them or replaced (relocate.go),
// in this process or a later one. journal/late-check.md has the reasons.

const (
	// maxActiveLateCheckCount bounds the requests of a backlog's checks.
	maxActiveLateCheckCount = 4
	// A relay gets relayCheckAttemptCount attempts, because the gateway's own check may be a download.
	relayCheckAttemptCount = 2
)

// lateCheck verifies and repairs the rewritten chunks of a local content.
type lateCheck struct {
	cache *Cache
	local *localContent
	// offsets has the offset in local of each of chunks.
	chunks  []*record.Chunk
	offsets []int64
	// bases have the chunks between them. A resumed check has none.
	bases []checkedBase
	// recordIDs let another process resume the check.
	recordIDs []journal.ID
	// attempted is set after the first attempt.
	attempted platform.Event
}

// checkedBase is the part of a lateCheck in one base.
type checkedBase struct {
	stored *record.Content
	view   *view
	ranges []*record.ByteRange
}

// chunkLocation identifies the stored bytes of a chunk.
type chunkLocation struct {
	packID string
	offset int64
}

func getChunkLocation(chunk *record.Chunk) chunkLocation {
	return chunkLocation{string(chunk.PackId), chunk.Offset}
}

// startLateCheck starts to check those of the rewritten chunks of manifest that are in bases. It returns before
// the result, unless the journal cannot record the check.
func (c *Cache) startLateCheck(ctx context.Context, local *localContent, bases baseSet, manifest *record.Manifest, isRewritten map[*record.Chunk]bool) error {
	check := c.planLateCheck(local, bases, manifest, isRewritten)
	if len(check.chunks) == 0 {
		return nil
	}
	if check.appendRecord(); len(check.recordIDs) == 0 {
		err := check.attemptCheck(ctx)
		if isPackFault(err) { // The next attempt uploads the chunks of that pack.
			return errUnconfirmedBase
		}
		return err
	}
	c.mu.Lock()
	earlierChecks := check.register()
	c.mu.Unlock()
	c.startTask(func() { check.run(earlierChecks) })
	return nil
}

// planLateCheck omits the chunks that the check of an earlier Prepare of local has.
func (c *Cache) planLateCheck(local *localContent, bases baseSet, manifest *record.Manifest, isRewritten map[*record.Chunk]bool) *lateCheck {
	check, isChecked := c.newLateCheck(local), map[*record.Chunk]bool{}
	c.mu.Lock()
	for chunk := range isRewritten {
		isRewritten[chunk] = !local.isLateChecked[getChunkLocation(chunk)]
	}
	c.mu.Unlock()
	for index, v := range bases.ordered {
		if ranges := listUsedRanges(v, isRewritten); len(ranges) > 0 {
			for _, chunk := range v.chunks { // Several bases can have one view.
				isChecked[chunk], isRewritten[chunk] = isChecked[chunk] || isRewritten[chunk], false
			}
			check.bases = append(check.bases, checkedBase{bases.contents[index], v, ranges})
		}
	}
	offset := int64(0)
	for _, chunk := range manifest.Chunks {
		if isChecked[chunk] {
			check.chunks, check.offsets, isChecked[chunk] = append(check.chunks, chunk), append(check.offsets, offset), false
		}
		offset += chunk.Size
	}
	return check
}

func (c *Cache) newLateCheck(local *localContent) *lateCheck {
	return &lateCheck{cache: c, local: local, attempted: c.config.Runtime.NewEvent()}
}

// register retains local, and returns the running checks that share a pack with this one. It requires cache.mu.
func (l *lateCheck) register() (earlierChecks []*lateCheck) {
	c := l.cache
	l.local.referenceCount++
	c.lateCheckCount++
	if l.local.isLateChecked == nil {
		l.local.isLateChecked = map[chunkLocation]bool{}
	}
	for _, chunk := range l.chunks {
		location := getChunkLocation(chunk)
		if earlier := c.lastLateChecks[location.packID]; earlier != nil && earlier != l && !slices.Contains(earlierChecks, earlier) {
			earlierChecks = append(earlierChecks, earlier)
		}
		c.lastLateChecks[location.packID], l.local.isLateChecked[location] = l, true
	}
	return earlierChecks
}

// run repeats the check until it has a result. It follows earlierChecks, so that no range is read twice.
func (l *lateCheck) run(earlierChecks []*lateCheck) {
	c := l.cache
	for _, earlier := range earlierChecks {
		_ = earlier.attempted.Wait(c.lifetime) // The attempt meets the same error.
	}
	ctx, backoff := priority.AddWork(c.lifetime, priority.BackgroundBytes), platform.Backoff{Minimum: time.Second, Maximum: 30 * time.Second}
	for {
		err := l.attemptCheck(ctx)
		if l.attempted.Set(); err == nil {
			l.release()
			return
		}
		if backoff.Sleep(ctx, c.config.Runtime) != nil {
			return
		}
	}
}

// attemptCheck returns nil if the bytes of local are no longer needed.
func (l *lateCheck) attemptCheck(ctx context.Context) (err error) {
	c := l.cache
	if err := c.lateCheckSlots.Acquire(ctx); err != nil {
		return err
	}
	defer c.lateCheckSlots.Release()
	for count := 0; count < relayCheckAttemptCount && len(l.bases) > 0 && c.canCheckContent(); count++ {
		if l.checkAtRelay(ctx) == nil {
			return nil
		}
	}
	if !c.config.IsStoreReachable() {
		return ErrStoreUnreachable
	}
	if err := c.verifyChunks(ctx, l.chunks); !isPackFault(err) {
		return err
	}
	isUnusable := map[string]bool{} // The release of another check can clear c.isPackUnusable.
	for _, chunks := range groupChunksByPack(l.chunks) {
		packErr := c.verifyChunks(ctx, chunks)
		if IsStoredDamage(packErr) {
			packErr = l.repairPack(ctx, chunks)
		}
		c.recordPackResult(chunks[0].PackId, packErr)
		isUnusable[string(chunks[0].PackId)] = packErr != nil
		if err == nil || isPackFault(err) { // A pack without a final answer takes precedence.
			err = cmp.Or(packErr, err)
		}
	}
	if isPackFault(err) && len(l.recordIDs) > 0 && l.relocateChunks(ctx, isUnusable) {
		return nil
	}
	return err
}

// isPackFault reports whether err is a final answer of the store about a pack.
func isPackFault(err error) bool {
	return IsStoredDamage(err) || errors.Is(err, objectstore.ErrArchived) || errors.Is(err, objectstore.ErrAccessDenied)
}

func (l *lateCheck) checkAtRelay(ctx context.Context) error {
	return platform.ForEach(ctx, l.cache.config.Runtime, len(l.bases), parallelCheckCount, func(ctx context.Context, index int) error {
		base := l.bases[index]
		return l.cache.checkRanges(ctx, base.stored, base.ranges, hashLayout(base.view.manifest))
	})
}

func (c *Cache) verifyChunks(ctx context.Context, chunks []*record.Chunk) error {
	return c.verifier.verifyChunks(ctx, func(ctx context.Context, key string, options objectstore.GetOptions, verify func(objectstore.Object) error) error {
		return c.getObject(ctx, c.config.Store, key, options, verify)
	}, chunks)
}

// repairPack repairs rewritten, the checked chunks of one pack, from the journal, and the other chunks that the bases have there from the cache.
func (l *lateCheck) repairPack(ctx context.Context, rewritten []*record.Chunk) error {
	c, packID := l.cache, rewritten[0].PackId
	var readErr error
	readChunk := func(chunk *record.Chunk) []byte {
		if data, isCached := c.items.Get(slab.Key(chunk.Hash)); isCached {
			return data
		}
		index := slices.Index(l.chunks, chunk)
		if index < 0 {
			return nil
		}
		data := make([]byte, chunk.Size)
		readErr = cmp.Or(readErr, c.readExtents(ctx, l.local.extents.getRange(l.offsets[index], l.offsets[index]+chunk.Size), data))
		return data
	}
	err := c.repairPack(ctx, record.FormatPackKey(packID), rewritten, readChunk)
	if IsStoredDamage(err) && (errors.Is(readErr, ErrDamaged) || IsStoredDamage(readErr)) {
		c.config.Logger.Error("a reused chunk of a stored save is damaged, and the journal cannot repair it", "error", errors.Join(err, readErr))
	} else if err != nil {
		return cmp.Or(readErr, err)
	}
	for _, base := range l.bases {
		chunks := slices.DeleteFunc(slices.Clone(base.view.chunks), func(chunk *record.Chunk) bool { return !slices.Equal(chunk.PackId, packID) })
		_ = c.observeError(base.stored, c.repairChunks(ctx, chunks, readChunk)) // It reports the damage that remains.
	}
	return nil
}

// recordPackResult keeps further saves from naming a pack for as long as it can be neither verified nor repaired.
func (c *Cache) recordPackResult(packID []byte, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		delete(c.isPackUnusable, string(packID))
	} else if isPackFault(err) && !c.isPackUnusable[string(packID)] {
		c.isPackUnusable[string(packID)] = true
		c.config.Logger.Error("a stored save names a pack that is unreadable; the journal keeps its bytes until they are uploaded again, or the pack is restored or deleted",
			"key", record.FormatPackKey(packID), "error", err)
	}
}

func (l *lateCheck) release() {
	c := l.cache
	c.config.Journal.Retire(l.recordIDs...)
	c.releaseLocal(l.local.id)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lateCheckCount--
	for _, chunk := range l.chunks {
		if delete(c.isPackUnusable, string(chunk.PackId)); c.lastLateChecks[string(chunk.PackId)] == l {
			delete(c.lastLateChecks, string(chunk.PackId))
		}
	}
}

// HasLateCheck reports whether a save names packs that are not known to be intact yet.
func (c *Cache) HasLateCheck() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lateCheckCount > 0
}
