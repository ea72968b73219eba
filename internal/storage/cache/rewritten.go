package cache

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A chunk is rewritten if a save has written its bytes, and a base has them in a pack. The save may name that pack only
// if it is intact, since the journal's copy of the bytes is dropped afterwards.

// maxRewrittenWait bounds how long that check delays the save, which must appear within 30 s. The check then goes on, and
// keeps the save's bytes in the journal to repair any damage.
const maxRewrittenWait = 5 * time.Second

// rewrittenSet has the rewritten chunks of one attempt to prepare a local content.
type rewrittenSet struct {
	cache  *Cache
	local  *localContent
	isUsed map[*record.Chunk]bool
	// checked is nil if there is nothing to check. keys are those of the chunks that are checked.
	checked platform.Event
	keys    []slab.Key
	// offsets has the offset in local of each checked chunk.
	offsets map[*record.Chunk]int64

	// These are guarded by cache.mu. isOverdue means that the save has stopped waiting for err.
	hasEnded, isOverdue bool
	err                 error
	// recordIDs let another process resume an overdue check.
	recordIDs []journal.ID
}

// rewrittenCheck is the part of a rewrittenSet in one base.
type rewrittenCheck struct {
	stored *record.Content
	view   *view
	ranges []*record.ByteRange
}

// startRewrittenCheck starts to check the rewritten chunks in the packs of bases, except those that an overdue check has.
func (c *Cache) startRewrittenCheck(bases baseSet, manifest *record.Manifest) {
	set := bases.rewritten
	c.mu.Lock()
	maps.DeleteFunc(set.isUsed, func(chunk *record.Chunk, _ bool) bool { return c.isCheckOverdue[slab.Key(chunk.Hash)] })
	c.mu.Unlock()
	for chunk := range set.isUsed {
		set.keys = append(set.keys, slab.Key(chunk.Hash))
	}
	set.offsets = map[*record.Chunk]int64{}
	offset := int64(0)
	for _, chunk := range manifest.Chunks {
		if set.isUsed[chunk] {
			set.offsets[chunk] = offset
		}
		offset += chunk.Size
	}
	var checks []rewrittenCheck
	for index, v := range bases.ordered {
		if ranges := listUsedRanges(v, set.isUsed); len(ranges) > 0 {
			for _, chunk := range v.chunks { // Several bases can have one view.
				delete(set.isUsed, chunk)
			}
			checks = append(checks, rewrittenCheck{bases.contents[index], v, ranges})
		}
	}
	if len(checks) > 0 {
		set.checked = c.config.Runtime.NewEvent()
		c.startTask(func() { set.runChecks(checks) })
	}
}

// runChecks has a relay check the ranges. Without one, it downloads them.
func (s *rewrittenSet) runChecks(checks []rewrittenCheck) {
	c, usesRelay := s.cache, s.cache.canCheckContent()
	err := platform.ForEach(c.lifetime, c.config.Runtime, len(checks), parallelCheckCount, func(ctx context.Context, index int) error {
		if check := checks[index]; usesRelay {
			return c.checkRanges(ctx, check.stored, check.ranges, hashLayout(check.view.manifest))
		}
		return c.downloadCheckedRanges(ctx, checks[index])
	})
	c.mu.Lock()
	s.hasEnded, s.err = true, err
	isOverdue := s.isOverdue
	c.mu.Unlock()
	if s.checked.Set(); !isOverdue {
		return
	}
	defer s.endOverdueCheck()
	if err != nil {
		err = s.repairChunks()
	}
	// Only a download tells damage from a relay's failure, and an error has cancelled the checks of the other bases.
	for index := 0; err != nil && (usesRelay || len(checks) > 1) && index < len(checks); index++ {
		_ = c.downloadCheckedRanges(c.lifetime, checks[index]) // It reports damage.
	}
}

// repairChunks verifies the packs of the checked chunks, and repairs them from the journal. It retries until the store answers.
func (s *rewrittenSet) repairChunks() error {
	c, chunks := s.cache, s.listChunks()
	readChunk := func(chunk *record.Chunk) []byte {
		data := make([]byte, chunk.Size)
		_ = c.readExtents(c.lifetime, s.local.extents.getRange(s.offsets[chunk], s.offsets[chunk]+chunk.Size), data) // repairPack verifies it.
		return data
	}
	backoff := platform.Backoff{Minimum: time.Second, Maximum: 30 * time.Second}
	for {
		err := c.repairChunks(priority.AddWork(c.lifetime, priority.BackgroundBytes), chunks, readChunk)
		if err == nil || IsStoredDamage(err) || errors.Is(err, objectstore.ErrArchived) || errors.Is(err, objectstore.ErrAccessDenied) || backoff.Sleep(c.lifetime, c.config.Runtime) != nil {
			return err
		}
	}
}

// listChunks returns the checked chunks by offset.
func (s *rewrittenSet) listChunks() []*record.Chunk {
	return slices.SortedFunc(maps.Keys(s.offsets), func(a, b *record.Chunk) int { return cmp.Compare(s.offsets[a], s.offsets[b]) })
}

// HasOverdueCheck reports whether a stored save names packs that are not known to be intact yet.
func (c *Cache) HasOverdueCheck() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.isCheckOverdue) > 0
}

func (c *Cache) downloadCheckedRanges(ctx context.Context, check rewrittenCheck) error {
	reads := planCheckReads(check.view.manifest, check.ranges)
	ctx = priority.AddWork(ctx, priority.BackgroundBytes)
	return c.observeError(check.stored, platform.ForEach(ctx, c.config.Runtime, len(reads), parallelCheckReadCount, func(ctx context.Context, index int) error {
		key, options := locateCheckRead(reads[index])
		return c.getObject(ctx, c.config.Store, key, options, func(object objectstore.Object) error { return verifyCheckRead(reads[index], object) })
	}))
}

// confirm reports whether the save may name the rewritten chunks: they are intact, or their check is overdue.
func (s *rewrittenSet) confirm(ctx context.Context) bool {
	if s == nil || s.checked == nil {
		return true
	}
	c := s.cache
	c.mu.Lock()
	wasOverdue := s.isOverdue
	c.mu.Unlock()
	if !wasOverdue && !platform.WaitTimeout(ctx, c.config.Runtime, s.checked, maxRewrittenWait) && ctx.Err() != nil {
		return false
	}
	c.mu.Lock()
	needsRecord := !s.hasEnded && !s.isOverdue
	c.mu.Unlock()
	var recordIDs []journal.ID
	if needsRecord {
		recordIDs = s.journalOverdueCheck()
	}
	c.mu.Lock()
	if !s.hasEnded && !s.isOverdue {
		s.markOverdue()
		s.recordIDs, recordIDs = recordIDs, nil
	}
	isConfirmed := s.isOverdue || s.err == nil
	c.mu.Unlock()
	c.config.Journal.Retire(recordIDs...)
	return isConfirmed
}
