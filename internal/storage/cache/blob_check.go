package cache

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

const (
	// maxVerifiedBytes bounds the time that FindDamage adds to a start or takeover for one file.
	maxVerifiedBytes = 64 << 20
	// deferredCheckTimeout keeps a FLUSH or CLOSE within the timeouts of clients.
	deferredCheckTimeout = 20 * time.Second
)

// deferredCheck reads the bytes of one file that are beyond maxVerifiedBytes.
type deferredCheck struct {
	// released is set once the check has ended, or a save has waited deferredCheckTimeout for it.
	released  platform.Event
	hasDamage atomic.Bool
}

// FindDamage returns ErrDamaged if bytes of local contents or of copies are damaged in the journal. Beyond
// maxVerifiedBytes it reads only the last byte of each extent, which finds a missing or truncated file, and leaves the rest
// to FindDeferredDamage.
func (c *Cache) FindDamage(contents []*record.Content, copies []*WorkingCopy) error {
	var parts, deferredParts []extent
	for _, w := range copies {
		w.mu.Lock()
		parts = append(parts, w.extents...)
		w.mu.Unlock()
	}
	for _, content := range contents {
		if local := c.acquireLocal(content); local != nil {
			defer c.releaseLocal(local.id)
			parts = append(parts, local.extents...)
		}
	}
	remainingBytes := int64(maxVerifiedBytes)
	for _, part := range parts {
		if part.blob == nil {
			continue
		}
		verified := extent{blob: part.blob, sourceOffset: part.sourceOffset, size: min(part.size, remainingBytes)}
		if err := c.findExtentDamage(c.lifetime, verified); err != nil {
			return err
		}
		if remainingBytes -= verified.size; verified.size < part.size {
			deferredParts = append(deferredParts, extent{blob: part.blob, sourceOffset: part.sourceOffset + verified.size, size: part.size - verified.size})
			if err := c.findExtentDamage(c.lifetime, extent{blob: part.blob, sourceOffset: part.sourceOffset + part.size - 1, size: 1}); err != nil {
				return err
			}
		}
	}
	if len(deferredParts) > 0 {
		c.startDeferredCheck(deferredParts)
	}
	return nil
}

// findExtentDamage returns ErrDamaged or nil for the bytes of part in its blob. It stops when ctx ends.
func (c *Cache) findExtentDamage(ctx context.Context, part extent) error {
	buffer := c.buffers.get(min(part.size, c.config.InlineBytes))
	defer c.buffers.put(buffer)
	for done := int64(0); done < part.size && ctx.Err() == nil; done += int64(len(buffer)) {
		data := buffer[:min(int64(len(buffer)), part.size-done)]
		if err := c.readBlobOrStoredForm(ctx, part.blob, data, part.sourceOffset+done); errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return nil
}

func (c *Cache) startDeferredCheck(parts []extent) {
	check, blobs := &deferredCheck{released: c.config.Runtime.NewEvent()}, c.retainBlobs(parts)
	for _, b := range blobs {
		b.deferredCheck.Store(check)
	}
	c.startTask(func() {
		defer c.releaseBlobs(blobs...)
		defer check.released.Set()
		for _, part := range parts {
			if c.findExtentDamage(c.lifetime, part) != nil {
				check.hasDamage.Store(true)
				return
			}
		}
	})
}

// FindDeferredDamage returns ErrDamaged if content has damaged bytes that FindDamage has deferred. It waits for their check,
// for up to deferredCheckTimeout.
func (c *Cache) FindDeferredDamage(ctx context.Context, content *record.Content) error {
	local := c.acquireLocal(content)
	if local == nil {
		return nil
	}
	defer c.releaseLocal(local.id)
	for _, b := range local.blobs {
		check := b.deferredCheck.Load()
		if check == nil {
			continue
		}
		if platform.WaitTimeout(ctx, c.config.Runtime, check.released, deferredCheckTimeout); ctx.Err() == nil {
			check.released.Set()
		}
		if !check.hasDamage.Load() {
			continue
		}
		for _, part := range local.extents { // The client may have overwritten the damaged bytes.
			if part.blob != b {
				continue
			}
			if err := c.findExtentDamage(c.lifetime, part); err != nil {
				return err
			}
		}
	}
	return nil
}
