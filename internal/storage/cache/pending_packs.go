package cache

import (
	"context"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/record"
)

// sentObserver receives the final manifest of an upload whose packs have all been sent, at most once.
type sentObserver func(manifest *record.Manifest, pendingPackIDs [][]byte)

// PendingPacks are packs of a manifest that have been sent to a relay, but may not be stored. No entry that
// names them may be put until Wait has returned nil, or the relay has confirmed them.
type PendingPacks struct {
	IDs [][]byte

	manifest  *record.Manifest
	deltaBase *record.Content
	done      platform.Event
	err       error
}

// Wait returns the result of the upload.
func (p *PendingPacks) Wait(ctx context.Context) error {
	if err := p.done.Wait(ctx); err != nil {
		return err
	}
	return p.err
}

// PrepareUntilSent is like Prepare, but may return as soon as the last pack has left. pending is then not nil,
// and the upload continues even if ctx ends.
func (c *Cache) PrepareUntilSent(ctx context.Context, content, deltaBase *record.Content, payload []byte) (manifest *record.Manifest, _ []byte, pending *PendingPacks, err error) {
	if content.GetSize() <= c.config.InlineBytes || content.LocalId == 0 {
		manifest, payload, err = c.Prepare(ctx, content, deltaBase, payload)
		return manifest, payload, nil, err
	}
	c.mu.Lock()
	earlier := c.pendingPacks[content.LocalId]
	c.mu.Unlock()
	if earlier != nil && proto.Equal(earlier.deltaBase, deltaBase) {
		return earlier.manifest, payload, earlier, nil
	}
	uploadCtx := context.WithValue(priority.AddWork(c.lifetime, priority.GetWorkBytes(ctx)), packObserverKey{}, ctx.Value(packObserverKey{}))
	uploadCtx, cancel := c.config.Runtime.WithCancel(uploadCtx)
	hasResult := c.config.Runtime.NewEvent()
	onSent := func(sent *record.Manifest, packIDs [][]byte) {
		manifest = sent
		pending = &PendingPacks{IDs: packIDs, manifest: sent, deltaBase: deltaBase, done: c.config.Runtime.NewEvent()}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.pendingPacks[content.LocalId] = pending
		hasResult.Set()
	}
	c.startTask(func() {
		defer cancel()
		finalManifest, finalPayload, finalErr := c.prepare(uploadCtx, content, deltaBase, payload, onSent)
		if pending == nil {
			manifest, payload, err = finalManifest, finalPayload, finalErr
			hasResult.Set()
			return
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.pendingPacks, content.LocalId)
		pending.err = finalErr
		pending.done.Set()
	})
	if hasResult.Wait(ctx) != nil {
		cancel()
		_ = hasResult.Wait(context.Background()) // That context has no error.
	}
	return manifest, payload, pending, err
}
