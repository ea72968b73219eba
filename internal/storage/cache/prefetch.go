package cache

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/record"
)

// throttlePause is how long after a throttled download no prefetch starts.
const throttlePause = 10 * time.Second

type missFlagKey struct{}

// WithMissFlag returns a context whose reads set hasMissed if they wait for the store.
func WithMissFlag(ctx context.Context, hasMissed *atomic.Bool) context.Context {
	return context.WithValue(ctx, missFlagKey{}, hasMissed)
}

func setMissFlag(ctx context.Context) {
	if hasMissed, exists := ctx.Value(missFlagKey{}).(*atomic.Bool); exists {
		hasMissed.Store(true)
	}
}

// MayPrefetch reports whether the store is reachable and has throttled no download within throttlePause.
func (c *Cache) MayPrefetch() bool {
	throttleTime := c.throttleTime.Load()
	return c.config.IsStoreReachable() && (throttleTime == nil || c.config.Runtime.Now().Sub(*throttleTime).Abs() >= throttlePause)
}

// Prefetch is Fetch for the bytes [start, end) of stored content that no client has asked for. It has the lowest
// priority, is evicted first, and fails with ErrUnavailable unless MayPrefetch. An end of 0 fetches only the manifest.
func (c *Cache) Prefetch(ctx context.Context, content *record.Content, start, end int64) error {
	if !c.MayPrefetch() {
		return fmt.Errorf("the store is unreachable or throttling: %w", ErrUnavailable)
	}
	ctx = WithSpeculation(priority.AddWork(ctx, priority.BackgroundBytes))
	if start == 0 && end >= content.GetSize() {
		return c.Fetch(ctx, content)
	}
	v, err := c.loadView(ctx, content)
	if err != nil || end == 0 {
		return err
	}
	return c.fetchRange(ctx, v, start, min(end, content.Size))
}

// EstimateManifestBytes returns the usual size of the entry object of content that has sizeBytes in packs.
func EstimateManifestBytes(sizeBytes int64) int64 { return typicalEntryHeaderBytes + sizeBytes/1024 }

// CountPrefetchBytes returns how much of a Prefetch of stored content, which may be nil, is not cached.
func (c *Cache) CountPrefetchBytes(content *record.Content, start, end int64) (missingBytes int64) {
	if end == 0 && content.GetSize() > c.config.InlineBytes && c.findView(content) == nil {
		return EstimateManifestBytes(content.Size)
	}
	if end = min(end, content.GetSize()); start >= end {
		return 0
	}
	v := c.findView(content)
	if v == nil {
		return end - start
	}
	for index := v.findChunk(start); v.offsets[index] < end; index++ {
		if !c.items.Contains(v.getChunkKey(index)) {
			missingBytes += min(end, v.offsets[index+1]) - max(start, v.offsets[index])
		}
	}
	return missingBytes
}
