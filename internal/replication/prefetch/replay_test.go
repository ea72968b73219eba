package prefetch

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// This file runs an Engine in virtual time, on a model of a namespace, a cache and a link without priorities.

const (
	blockBytes = 64 << 10
	// cachedReadDuration is what a client needs to open, read and close a cached file.
	cachedReadDuration = time.Millisecond
)

type replayOptions struct {
	latency                    time.Duration
	bytesPerSecond, cacheBytes int64
	newSession                 func(Tree) *session
}

type modelSite struct {
	replayOptions
	engine        *Engine
	reader        Reader
	children      map[uint64][]Entry
	directoryKeys map[uint64]namespace.Key
	contents      map[namespace.Key]*record.Content

	mu sync.Mutex
	// arrivalTimes has the time at which each requested block is cached.
	arrivalTimes map[*record.Content][]time.Time
	// manifestTimes has the same for the manifests of large files.
	manifestTimes             map[*record.Content]time.Time
	linkIdleTime              time.Time
	isUnreachable             bool
	readBytes                 int64
	listedCount, requestCount int
}

// runReplay calls replay with a site whose zero options are those of an office at 250 ms and 500 Mbit/s.
func runReplay(t *testing.T, options replayOptions, replay func(*testing.T, *modelSite)) {
	options.latency, options.bytesPerSecond = cmp.Or(options.latency, 270*time.Millisecond), cmp.Or(options.bytesPerSecond, 500e6/8)
	synctest.Test(t, func(t *testing.T) {
		m := &modelSite{
			replayOptions: options, reader: Reader{User: "ana", MayRead: func(string, []byte) bool { return true }},
			children: map[uint64][]Entry{}, directoryKeys: map[uint64]namespace.Key{}, contents: map[namespace.Key]*record.Content{},
			arrivalTimes: map[*record.Content][]time.Time{}, manifestTimes: map[*record.Content]time.Time{},
		}
		m.engine = NewEngine(platform.System{}, m, m, cmp.Or(options.cacheBytes, 64<<30))
		if options.newSession != nil {
			m.engine.newSession = options.newSession
		}
		var tasks sync.WaitGroup
		tasks.Go(func() { _ = m.engine.Run(t.Context()) })
		t.Cleanup(tasks.Wait)
		replay(t, m)
	})
}

func (m *modelSite) findChild(directoryID uint64, name string) (index int, exists bool) {
	return slices.BinarySearchFunc(m.children[directoryID], name, func(entry Entry, name string) int { return cmp.Compare(entry.Name, name) })
}

func (m *modelSite) addEntry(directoryID uint64, entry Entry) namespace.Key {
	index, _ := m.findChild(directoryID, entry.Name)
	m.children[directoryID] = slices.Insert(m.children[directoryID], index, entry)
	return namespace.Key{DirectoryID: directoryID, Name: entry.Name}
}

func (m *modelSite) addDirectory(parentID uint64, name string) uint64 {
	id := namespace.RootID + 1 + uint64(len(m.directoryKeys))
	m.directoryKeys[id] = m.addEntry(parentID, Entry{Name: name, DirectoryID: id})
	return id
}

func (m *modelSite) addFile(directoryID uint64, name string, sizeBytes int64) namespace.Key {
	key := m.addEntry(directoryID, Entry{Name: name, SizeBytes: sizeBytes})
	m.contents[key] = &record.Content{Size: sizeBytes}
	return key
}

func (m *modelSite) ListChildren(directoryID uint64, afterName string, limit int) []Entry {
	start, exists := m.findChild(directoryID, afterName)
	if exists {
		start++
	}
	page := m.children[directoryID][start:]
	page = slices.Clone(page[:min(limit, len(page))])
	m.mu.Lock()
	defer m.mu.Unlock()
	m.listedCount += len(page)
	return page
}

func (m *modelSite) GetDirectoryKey(directoryID uint64) namespace.Key {
	return m.directoryKeys[directoryID]
}

func (m *modelSite) FindContent(key namespace.Key, reader Reader) *record.Content {
	if !reader.MayRead(key.Name, nil) {
		return nil
	}
	return m.contents[key]
}

func (m *modelSite) MayPrefetch() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.isUnreachable
}

// getBlocks returns the arrival times of the blocks of a range, and the size of those not requested. It requires mu.
func (m *modelSite) getBlocks(content *record.Content, start, end int64) (blocks []time.Time, missingBytes int64) {
	if m.arrivalTimes[content] == nil {
		m.arrivalTimes[content] = make([]time.Time, content.Size/blockBytes+1)
	}
	blocks = m.arrivalTimes[content][start/blockBytes : (end-1)/blockBytes+1]
	for index, arrivalTime := range blocks {
		if arrivalTime.IsZero() {
			missingBytes += min(blockBytes, content.Size-(start/blockBytes+int64(index))*blockBytes)
		}
	}
	return blocks, missingBytes
}

func (m *modelSite) CountPrefetchBytes(content *record.Content, start, end int64) int64 {
	if content == nil {
		return 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if end == 0 {
		return m.countManifestBytes(content)
	}
	_, missingBytes := m.getBlocks(content, start, end)
	return missingBytes
}

// countManifestBytes returns the size of the manifest of content, or 0 if that has been requested. It requires mu.
func (m *modelSite) countManifestBytes(content *record.Content) int64 {
	if !m.manifestTimes[content].IsZero() {
		return 0
	}
	return cache.EstimateManifestBytes(content.Size)
}

// transmitBytes queues a request on the link, and returns when its response arrives. It requires mu.
func (m *modelSite) transmitBytes(sizeBytes int64) time.Time {
	arrivalTime := time.Now().Add(m.latency)
	m.linkIdleTime = arrivalTime.Add(max(m.linkIdleTime.Sub(arrivalTime), 0) + time.Duration(sizeBytes)*time.Second/time.Duration(m.bytesPerSecond))
	m.requestCount++
	return m.linkIdleTime
}

// requestRange queues the missing blocks on the link, and returns the time until the whole range is cached.
func (m *modelSite) requestRange(content *record.Content, start, end int64) (delay time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if end == 0 {
		m.manifestTimes[content] = m.transmitBytes(m.countManifestBytes(content))
		return time.Until(m.manifestTimes[content])
	}
	blocks, missingBytes := m.getBlocks(content, start, end)
	var arrivalTime time.Time
	if missingBytes > 0 {
		if arrivalTime = m.transmitBytes(missingBytes); start == 0 && content.Size > maxSingleRequestBytes {
			if m.manifestTimes[content].IsZero() { // The manifest costs a round trip.
				m.manifestTimes[content] = time.Now().Add(m.latency)
			}
			arrivalTime = arrivalTime.Add(max(time.Until(m.manifestTimes[content]), 0))
		}
	}
	for index := range blocks {
		if blocks[index].IsZero() {
			blocks[index] = arrivalTime
		}
		delay = max(delay, time.Until(blocks[index]))
	}
	return delay
}

func (m *modelSite) Prefetch(ctx context.Context, content *record.Content, start, end int64) error {
	if !m.MayPrefetch() {
		return errors.New("store is unreachable")
	}
	return platform.Sleep(ctx, platform.System{}, m.requestRange(content, start, end))
}

// readRange reads through a new handle, and reports to the engine as package vfs does.
func (m *modelSite) readRange(reader Reader, key namespace.Key, start, end int64) {
	content := m.contents[key]
	end = min(end, content.Size)
	read := Read{Key: key, SizeBytes: content.Size, Latency: m.requestRange(content, start, end)}
	time.Sleep(read.Latency + cachedReadDuration)
	m.mu.Lock()
	m.readBytes += end - start
	m.mu.Unlock()
	wasUncached := m.engine.CountRead(key, end-start) || read.Latency > 0
	if start > 0 && read.Latency > 0 {
		m.engine.RecordScatteredMiss(reader, read)
	} else if wasUncached && IsFileRead(end-start, content.Size) {
		m.engine.RecordFileRead(reader, read)
	}
}

// readFiles reads keys one after another, and returns how long that took.
func (m *modelSite) readFiles(keys []namespace.Key) time.Duration {
	startTime := time.Now()
	for _, key := range keys {
		m.readRange(m.reader, key, 0, m.contents[key].Size)
	}
	return time.Since(startTime)
}

// waitForWastedBytes lets all unread prefetches expire.
func (m *modelSite) waitForWastedBytes() int64 {
	time.Sleep(2 * unreadTimeout)
	return m.engine.Statistics().WastedBytes
}
