package cache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// A reader gives up once the store is unreachable, which it checks at this interval.
	reachabilityInterval = 250 * time.Millisecond
	// After stallTimeout, it also gives up at a silence of stallSilence. Otherwise each response that
	// a flapping link lets through would restart the detection of the outage. A foreground reader then also gives up
	// on a fetch that the store is throttling, which continues without it.
	stallTimeout = 4 * time.Second
	stallSilence = time.Second
	// A link that returns for a moment ends the silence just before stallTimeout. So a foreground reader that has seen flappingSilence
	// gives up on that one fetch after flappingTimeout, if no content has arrived for stallSilence.
	flappingSilence, flappingTimeout = 2 * time.Second, 4500 * time.Millisecond
	// A foreground reader gives up after idleTimeout in which its fetch has received nothing and no other has ended,
	// even if the store answers other requests. The wait of its open counts, but it waits for stallTimeout itself.
	idleTimeout = 20 * time.Second
	// retryTimeout ends the retries of a fetch, and transferTimeout a request that makes no progress.
	retryTimeout    = 4 * time.Second
	transferTimeout = 50 * time.Second
	// throttledRetryTimeout replaces retryTimeout while the store answers, but asks for fewer requests.
	throttledRetryTimeout = 20 * time.Second
	// maxForegroundBackoff gives a throttled fetch enough attempts within stallTimeout. The store's budget bounds their rate.
	maxBackoff, maxForegroundBackoff = 500 * time.Millisecond, 20 * time.Millisecond
	// maxCorruptResponses to one fetch are taken as damage in the store and not in transit.
	maxCorruptResponses = 3
	// maxExpansionFactor bounds the decompressed bytes in memory for each byte of a limit on transfers.
	maxExpansionFactor = 4
)

// ErrStoreUnreachable means that a reader has given up a fetch because the store is silent. It matches ErrUnavailable.
var ErrStoreUnreachable = fmt.Errorf("store is unreachable: %w", ErrUnavailable)

// errEntryNeeded means that a read needs the entry object: for its inline chunks, or because the
// cached manifest names a pack that is gone, damaged, archived or denied.
var errEntryNeeded = fmt.Errorf("chunk is not where the manifest says: %w", ErrUnavailable)

// flight is one fetch, shared by everyone who needs its result. Its fields are valid once it is done.
type flight struct {
	done       platform.Event
	isFinished atomic.Bool
	download   *objectstore.Download
	err        error
	chunks     map[slab.Key][]byte
	view       *view // Only for an entry object.
	// isSpeculative is set if the flight began for a prefetch or a scan. It does not change.
	isSpeculative bool
	// packID is the pack that the flight reads, if any. Guarded by Cache.mu.
	packID []byte
	// idleTime is for how long the last foreground reader had seen no change of idleProgress. Guarded by Cache.mu.
	idleTime     time.Duration
	idleProgress int64
}

func (f *flight) getChunk(key slab.Key) []byte {
	if f == nil {
		return nil
	}
	return f.chunks[key]
}

func (c *Cache) newFlight() *flight {
	download := objectstore.NewDownload()
	download.SharedReceiveCount = &c.receiveCount
	return &flight{done: c.config.Runtime.NewEvent(), download: download, chunks: map[slab.Key][]byte{}}
}

// finishFlight caches items before it unregisters keys, so that a reader finds one or the other.
func (c *Cache) finishFlight(f *flight, keys []slab.Key, items []slab.Item, err error) {
	if f.err = err; err == nil && c.lifetime.Err() == nil {
		c.cacheFlightItems(f, items)
	}
	c.mu.Lock()
	for _, key := range keys {
		delete(c.flights, key)
	}
	c.mu.Unlock()
	f.isFinished.Store(true)
	f.done.Set()
}

func (c *Cache) waitForFlight(ctx context.Context, f *flight) error {
	isForeground := objectstore.IsForeground(ctx)
	if isForeground {
		f.download.Promote()
		setMissFlag(ctx)
	}
	c.mu.Lock()
	idleTime, lastProgress := f.idleTime, f.idleProgress // The read continues the wait of its open.
	c.mu.Unlock()
	var maxSilence time.Duration
	for waited := time.Duration(0); !f.isFinished.Load() && !platform.WaitTimeout(ctx, c.config.Runtime, f.done, reachabilityInterval); {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		waited += reachabilityInterval
		if !c.config.IsStoreReachable() || waited >= stallTimeout && c.config.GetStoreSilence() >= stallSilence {
			return ErrStoreUnreachable
		}
		if !isForeground {
			continue
		}
		if waited >= stallTimeout && f.download.IsThrottled() {
			return fmt.Errorf("%w: %w for %s", ErrUnavailable, objectstore.ErrThrottled, waited)
		}
		idleTime += reachabilityInterval
		if progress := f.download.GetReceiveCount() + c.fetchedBytes.Load() + c.pushedPackCount.Load(); progress != lastProgress {
			idleTime, lastProgress = 0, progress
		}
		c.mu.Lock()
		f.idleTime, f.idleProgress = idleTime, lastProgress
		c.mu.Unlock()
		maxSilence = max(maxSilence, c.config.GetStoreSilence())
		if isLinkDown(ctx, idleTime) || waited >= flappingTimeout && maxSilence >= flappingSilence && idleTime >= stallSilence {
			return ErrStoreUnreachable
		}
		if idleTime >= idleTimeout && waited >= stallTimeout {
			return fmt.Errorf("%w: no content received for %s", ErrUnavailable, idleTime)
		}
	}
	c.recordFlightUse(ctx, f)
	return f.err
}

// getObject retries a GET until verify accepts the response. Its errors match ErrUnavailable.
func (c *Cache) getObject(ctx context.Context, store objectstore.Store, key string, options objectstore.GetOptions, verify func(objectstore.Object) error) error {
	backoff, startTime := platform.Backoff{Minimum: 10 * time.Millisecond, Maximum: maxBackoff}, c.config.Runtime.Now()
	for attemptCount, corruptCount := 1, 0; ; attemptCount++ {
		attemptTime, receiveCount := c.config.Runtime.Now(), c.receiveCount.Load()
		attemptCtx, cancel := objectstore.WithStallTimeout(ctx, c.config.Runtime, transferTimeout)
		object, err := store.Get(attemptCtx, key, options)
		cancel()
		objectstore.ReportResult(ctx, err)
		if err == nil {
			c.fetchedBytes.Add(int64(len(object.Body)))
			if err = verify(object); err == nil {
				return nil
			}
			corruptCount++
		}
		timeout := retryTimeout
		if c.config.Runtime.Now().Sub(attemptTime) >= stallSilence && c.receiveCount.Load() != receiveCount {
			timeout = transferTimeout // On a full link, the other downloads can starve one connection.
		}
		if errors.Is(err, objectstore.ErrThrottled) {
			timeout = throttledRetryTimeout
			c.throttleTime.Store(new(c.config.Runtime.Now()))
			if objectstore.IsForeground(ctx) {
				backoff.Maximum = maxForegroundBackoff
			}
		}
		isExhausted := corruptCount == maxCorruptResponses || attemptCount > 2 && c.config.Runtime.Now().Sub(startTime).Abs() > timeout
		if isExhausted || objectstore.IsClassified(err) || !c.config.IsStoreReachable() || backoff.Sleep(ctx, c.config.Runtime) != nil {
			return fmt.Errorf("%w: get %q: %w", ErrUnavailable, key, err)
		}
	}
}

// chunkRequest is one ranged GET of chunks that are adjacent in their object.
type chunkRequest struct {
	*flight
	members []*record.Chunk
	size    int64
	// costBytes is what the members take of the download window.
	costBytes int64
	// workBytes is the transfer that the request is part of.
	workBytes int64
}

func getCostBytes(chunk *record.Chunk) int64 {
	return max(chunk.StoredSize, chunk.Size/maxExpansionFactor)
}

func (r *chunkRequest) canAppend(chunk *record.Chunk, maxBytes int64) bool {
	first := r.members[0]
	return bytes.Equal(first.PackId, chunk.PackId) && first.Offset+r.size == chunk.Offset && r.size+chunk.StoredSize <= maxBytes
}

// windowShare is the part of a download window that a caller holds.
type windowShare struct {
	window    *priority.Window
	sizeBytes int64
}

// selectDownloadWindow returns a window that grows only with the link's rate, unless a relay carries the downloads. Without one,
// each request has a TCP connection, and a full window of them starve each other on a slow link (journal/pulled-packs.md).
func (c *Cache) selectDownloadWindow() *priority.Window {
	if c.config.ArePacksForwarded != nil && !c.config.ArePacksForwarded() {
		return c.directDownloadWindow
	}
	return c.downloadWindow
}

// requestChunks returns a flight for each of the chunks at indexes. share, which may be nil, is released as the requests end.
func (c *Cache) requestChunks(v *view, indexes []int, workBytes int64, share *windowShare, isSpeculative bool) []*flight {
	var requests []*chunkRequest
	maxBytes := c.config.FetchBytes
	if share != nil {
		maxBytes = share.sizeBytes // The caller has chosen the size.
	}
	flights := make([]*flight, len(indexes))
	c.mu.Lock()
	for position, index := range indexes {
		key, chunk := v.getChunkKey(index), v.chunks[index]
		// Another manifest can have the chunk in a pack that is gone.
		if shared := c.flights[key]; shared == nil || !bytes.Equal(shared.packID, chunk.PackId) {
			if len(requests) == 0 || !requests[len(requests)-1].canAppend(chunk, maxBytes) {
				requests = append(requests, &chunkRequest{flight: c.newFlight(), workBytes: workBytes})
			}
			request := requests[len(requests)-1]
			request.members, request.size = append(request.members, chunk), request.size+chunk.StoredSize
			request.costBytes += getCostBytes(chunk)
			request.packID, request.isSpeculative = chunk.PackId, isSpeculative
			c.flights[key] = request.flight
		}
		flights[position] = c.flights[key]
	}
	c.mu.Unlock()
	for _, request := range requests {
		v.requestedBytes.Add(request.size)
		if share != nil {
			share.sizeBytes -= request.costBytes
		}
		c.startTask(func() {
			duration := c.runChunkRequest(v.manifest, request)
			if share != nil {
				share.window.Release(request.costBytes, duration)
			}
		})
	}
	if share != nil {
		share.window.Release(share.sizeBytes, 0)
	}
	return flights
}

// measureSuccess returns the time since startTime, or 0 if err is set.
func (c *Cache) measureSuccess(startTime time.Time, err error) time.Duration {
	if err != nil {
		return 0
	}
	return c.config.Runtime.Now().Sub(startTime)
}

// runChunkRequest returns the duration of the GET, or 0 unless there was one and it succeeded.
func (c *Cache) runChunkRequest(manifest *record.Manifest, request *chunkRequest) time.Duration {
	keys, items := make([]slab.Key, len(request.members)), make([]slab.Item, len(request.members))
	for index, chunk := range request.members {
		keys[index] = slab.Key(chunk.Hash)
	}
	if c.readCachedChunks(request) || c.waitForPushOfRequest(request) && c.readCachedChunks(request) {
		c.finishFlight(request.flight, keys, nil, nil)
		return 0
	}
	startTime := c.config.Runtime.Now()
	store, key := c.config.Store, record.FormatPackKey(request.members[0].PackId)
	options := objectstore.GetOptions{Offset: request.members[0].Offset, Length: request.size}
	if manifest.Adopted != nil {
		store, key, options.VersionID = c.config.Bucket, manifest.Adopted.Key, manifest.Adopted.VersionId
		options.ETagHash = manifest.Adopted.EtagHash
	}
	err := c.getObject(request.download.NewContext(priority.AddWork(c.lifetime, request.workBytes)), store, key, options, func(object objectstore.Object) (err error) {
		if int64(len(object.Body)) != request.size || manifest.Adopted != nil && object.Size != manifest.Size {
			return fmt.Errorf("received %d of %d bytes, expected %d: %w", len(object.Body), object.Size, request.size, record.ErrCorrupt)
		}
		for index, chunk := range request.members {
			data := object.Body[chunk.Offset-options.Offset:][:chunk.StoredSize]
			if manifest.Adopted == nil {
				if data, err = chunker.DecodeChunk(object.Body, options.Offset, chunk); err != nil {
					return err
				}
			}
			items[index], request.chunks[keys[index]] = slab.Item{Key: keys[index], Data: data}, data
		}
		if manifest.Adopted == nil {
			c.recordVerifiedRange(key, object.Version, options.Offset, request.size)
		}
		return nil
	})
	if isPackFault(err) && manifest.Adopted == nil { // The entry object may name other packs than a cached manifest.
		err = fmt.Errorf("%w: %w", errEntryNeeded, err)
	}
	duration := c.measureSuccess(startTime, err)
	c.finishFlight(request.flight, keys, items, err)
	return duration
}

// readCachedChunks serves a request that another flight completed since its caller looked.
func (c *Cache) readCachedChunks(request *chunkRequest) bool {
	for _, chunk := range request.members {
		data, exists := c.items.Get(slab.Key(chunk.Hash))
		if !exists {
			return false
		}
		request.chunks[slab.Key(chunk.Hash)] = data
	}
	return true
}
