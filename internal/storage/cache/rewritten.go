package cache

import (
	"context"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A chunk is rewritten if a save has written its bytes, and a base has them in a pack. The save may name that pack only
// if it is intact, since the journal's copy of the bytes is dropped afterwards.

// rewrittenSet has the rewritten chunks of one attempt to prepare a local content.
type rewrittenSet struct {
	isUsed map[*record.Chunk]bool
	// checked is nil if there is nothing to check. err is valid once it is set.
	checked platform.Event
	err     error
}

// startRewrittenCheck starts to check the rewritten chunks in the packs of bases.
func (c *Cache) startRewrittenCheck(ctx context.Context, bases baseSet) {
	var checks []func(context.Context) error
	for index, v := range bases.ordered {
		if ranges := listUsedRanges(v, bases.rewritten.isUsed); len(ranges) > 0 {
			for _, chunk := range v.chunks { // Several bases can have one view.
				delete(bases.rewritten.isUsed, chunk)
			}
			checks = append(checks, func(ctx context.Context) error { return c.checkPackedRanges(ctx, bases.contents[index], v, ranges) })
		}
	}
	if len(checks) == 0 {
		return
	}
	set := bases.rewritten
	set.checked = c.config.Runtime.NewEvent()
	c.startTask(func() {
		defer set.checked.Set()
		set.err = platform.ForEach(ctx, c.config.Runtime, len(checks), parallelCheckCount, func(ctx context.Context, index int) error { return checks[index](ctx) })
	})
}

// checkPackedRanges has a relay check ranges of stored, whose view is v. Without one, it downloads them.
func (c *Cache) checkPackedRanges(ctx context.Context, stored *record.Content, v *view, ranges []*record.ByteRange) error {
	if c.canCheckContent() {
		return c.checkRanges(ctx, stored, ranges, hashLayout(v.manifest))
	}
	reads := planCheckReads(v.manifest, ranges)
	ctx = priority.AddWork(ctx, priority.BackgroundBytes)
	return c.observeError(stored, platform.ForEach(ctx, c.config.Runtime, len(reads), parallelCheckReadCount, func(ctx context.Context, index int) error {
		key, options := locateCheckRead(reads[index])
		return c.getObject(ctx, c.config.Store, key, options, func(object objectstore.Object) error { return verifyCheckRead(reads[index], object) })
	}))
}

// confirm reports whether the rewritten chunks are known to be intact.
func (s *rewrittenSet) confirm(ctx context.Context) bool {
	return s == nil || s.checked == nil || s.checked.Wait(ctx) == nil && s.err == nil
}
