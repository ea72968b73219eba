package cache

import (
	"slices"
	"sync"

	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/record"
)

// maxQueuedPullCount bounds the packs that wait to be pulled. The fetch of their version gets the others.
const maxQueuedPullCount = 1024

// pullQueue holds the chunks of the packs that one task requests in order. Its zero value is empty.
type pullQueue struct {
	mu        sync.Mutex
	packs     [][]*record.Chunk
	isRunning bool
}

// PullPack starts to fetch the uncached ones of chunks, which are those of a stored pack and are not verified. Readers and
// prefetches share its requests. It does not block.
func (c *Cache) PullPack(chunks []*record.Chunk) {
	isMalformed := func(chunk *record.Chunk) bool { return len(chunk.PackId) == 0 || !chunker.IsValidChunk(chunk) }
	q := &c.pulls
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.packs) == maxQueuedPullCount || slices.ContainsFunc(chunks, isMalformed) {
		return
	}
	if q.packs = append(q.packs, chunks); !q.isRunning {
		q.isRunning = true
		c.startTask(c.runPulls)
	}
}

// takeNext returns false, and ends the task's turn, if the queue is empty.
func (q *pullQueue) takeNext() (chunks []*record.Chunk, exists bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.isRunning = len(q.packs) > 0; q.isRunning {
		chunks, q.packs[0], q.packs = q.packs[0], nil, q.packs[1:]
	}
	return chunks, q.isRunning
}

// runPulls drops a pack after an error or in an outage. The fetch of its version retries.
func (c *Cache) runPulls() {
	ctx := priority.AddWork(c.lifetime, priority.MaxRankedBytes)
	for chunks, exists := c.pulls.takeNext(); exists; chunks, exists = c.pulls.takeNext() {
		v := c.buildView(slab.Key{}, &record.Manifest{Chunks: chunks}, nil)
		for first := 0; first < len(chunks) && c.lifetime.Err() == nil && c.config.IsStoreReachable(); {
			end := v.findBatchEnd(first, len(chunks), c.config.FetchBytes)
			_, _ = c.prefetchChunks(ctx, v, first, end, 0)
			first = end
		}
	}
}
