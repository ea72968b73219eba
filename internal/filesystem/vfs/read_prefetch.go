package vfs

import (
	"context"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/prefetch"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// This file connects clients' reads and the namespace to the prefetch.Engine.

// A read is scattered if it starts further than seekToleranceReads times its length, and than prefetch.HeaderBytes, from the
// previous one. The parallel requests of a sequential reader arrive somewhat out of order.
const seekToleranceReads = 8

// readPattern summarizes the reads of a handle.
type readPattern struct {
	readBytes, nextOffset atomic.Int64
	// missLatency is the duration of the first read that waited for the store.
	missLatency atomic.Int64
	// wasPrefetched is set once the handle has read prefetched bytes, and isReported once the engine knows of the handle.
	wasPrefetched, isReported atomic.Bool
}

// readAndObserve is readData for a client.
func (h *fileHandle) readAndObserve(ctx context.Context, buffer []byte, offset int64) (int, error) {
	ctx = cache.WithLinkCheck(ctx, h.volume.config.IsLinkSilent)
	engine, pattern, mayRead := h.volume.missPrefetcher, &h.pattern, h.getReadCheck()
	if mayRead == nil || ctx.Value(internalReadKey{}) != nil {
		return h.readData(ctx, buffer, offset)
	}
	if h.traceRead(mayRead, offset, int64(len(buffer))) {
		pattern.isReported.Store(true) // Its miss says nothing about the files that are not listed.
	}
	seekBytes := offset - pattern.nextOffset.Swap(offset+int64(len(buffer)))
	var hasMissed atomic.Bool
	startTime := h.volume.now()
	count, err := h.readData(cache.WithMissFlag(ctx, &hasMissed), buffer, offset)
	if err != nil || count == 0 {
		return count, err
	}
	readBytes := pattern.readBytes.Add(int64(count))
	if engine.CountRead(h.openedKey, int64(count)) {
		pattern.wasPrefetched.Store(true)
	}
	reader := prefetch.Reader{Device: h.client.GUID, User: h.client.User, MayRead: mayRead}
	if hasMissed.Load() {
		latency := max(h.volume.now().Sub(startTime), 1)
		pattern.missLatency.CompareAndSwap(0, int64(latency))
		if max(seekBytes, -seekBytes) > max(seekToleranceReads*int64(len(buffer)), prefetch.HeaderBytes) {
			engine.RecordScatteredMiss(reader, prefetch.Read{Key: h.openedKey, SizeBytes: h.getSnapshotSize(), Latency: latency})
		}
	}
	latency := time.Duration(pattern.missLatency.Load())
	if wasUncached := latency > 0 || pattern.wasPrefetched.Load(); wasUncached && !pattern.isReported.Load() {
		if sizeBytes := h.getSnapshotSize(); prefetch.IsFileRead(readBytes, sizeBytes) && !pattern.isReported.Swap(true) {
			engine.RecordFileRead(reader, prefetch.Read{Key: h.openedKey, SizeBytes: sizeBytes, Latency: latency})
		}
	}
	return count, nil
}

// getSnapshotSize returns the size of the version that the handle started from, or 0 if it is closed.
func (h *fileHandle) getSnapshotSize() int64 {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if h.isClosed {
		return 0
	}
	return namespace.DataSize(h.getSnapshot().Version)
}

// GetPrefetchStatistics returns the counters of the downloads that no client has asked for.
func (v *Volume) GetPrefetchStatistics() prefetch.Statistics { return v.missPrefetcher.Statistics() }

// prefetchSource implements prefetch.Source. An error of the index only costs a prediction.
type prefetchSource struct{ volume *Volume }

func (s prefetchSource) ListChildren(directoryID uint64, afterName string, limit int) (entries []prefetch.Entry) {
	const pageSize = 128 // Bounds each hold of the replica's lock.
	for isAtEnd := false; !isAtEnd && len(entries) < limit; {
		var page []replica.Node
		pageLimit := min(pageSize, limit-len(entries))
		s.volume.config.Replica.PreloadChildren(directoryID, afterName, pageLimit)
		_ = s.volume.readIn(directoryID, func(view *replica.View) (err error) {
			page, err = view.List(directoryID, afterName, pageLimit)
			return err
		})
		for _, shown := range page {
			entry := prefetch.Entry{Name: shown.Directory.GetName(), DirectoryID: shown.Directory.GetId()}
			if shown.Directory == nil {
				entry = prefetch.Entry{Name: shown.Version.Name, SizeBytes: shown.Version.Content.GetSize()}
			}
			entry.Name = namespace.FoldName(entry.Name)
			entries, afterName = append(entries, entry), entry.Name
		}
		isAtEnd = len(page) < pageLimit
	}
	return entries
}

func (s prefetchSource) GetDirectoryKey(directoryID uint64) (key namespace.Key) {
	_ = s.volume.readIn(directoryID, func(view *replica.View) error {
		directory, err := view.GetDirectory(directoryID)
		if directory != nil && directoryID != namespace.RootID {
			key = namespace.GetDirectoryKey(directory)
		}
		return err
	})
	return key
}

func (s prefetchSource) FindContent(key namespace.Key, reader prefetch.Reader) *record.Content {
	var shown replica.Node
	var path string
	err := s.volume.readIn(key.DirectoryID, func(view *replica.View) (err error) {
		path = view.GetChildPath(key.DirectoryID, key.Name)
		shown, err = view.Lookup(key)
		return err
	})
	isStored := err == nil && namespace.IsLive(shown.Version) && shown.Version.Content.GetLocalId() == 0
	if !isStored || !reader.MayRead(path, shown.Version.Metadata.GetSecurityDescriptor()) {
		return nil
	}
	return shown.Version.Content
}
