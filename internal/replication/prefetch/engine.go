// Package prefetch downloads files that clients are likely to read. A Scheduler fetches the new versions of files in
// use. An Engine predicts from the pattern of cache misses: within a file, a directory and a tree.
package prefetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

const (
	// sessionTimeout without a read ends a session and its predictions.
	sessionTimeout  = 5 * time.Second
	maxSessionCount = 64
	// Reads beyond maxQueuedReadCount are dropped.
	maxQueuedReadCount = 4096
	// The site's budget is maxBudgetBytes, or the cache's size divided by cacheDivisor if that is less.
	maxBudgetBytes = 2 << 30
	cacheDivisor   = 8
	// Only the predictions that rarely fail go on above maxGuessDebtBytes, or three quarters of the budget if that is less.
	maxGuessDebtBytes = 352 << 20
	// maxStartCount bounds the predictions that are examined before new reads are.
	maxStartCount = 64
)

// Reader is a user on a device.
type Reader struct {
	Device [16]byte
	User   string
	// MayRead reports whether the user may read the file at path, which stores securityDescriptor.
	MayRead func(path string, securityDescriptor []byte) bool
}

// Source is the volume that an Engine prefetches from.
type Source interface {
	Tree
	// FindContent returns the stored content of the file at key, or nil if it has none or reader may not read it.
	FindContent(key namespace.Key, reader Reader) *record.Content
}

// Cache is the part of cache.Cache that an Engine uses.
type Cache interface {
	MayPrefetch() bool
	CountPrefetchBytes(content *record.Content, start, end int64) int64
	Prefetch(ctx context.Context, content *record.Content, start, end int64) error
}

// Engine is safe for concurrent use. Only Run and ReserveFetch block.
//
// Invariant: the predicted bytes that nobody has read exceed the bytes that clients have read by at most budgetBytes
// and one request, apart from those of ReserveFetch.
type Engine struct {
	runtime     platform.Runtime
	source      Source
	cache       Cache
	budgetBytes int64
	usage       usageTracker
	changed     *platform.Signal
	// newSession selects the policies, which a replay varies.
	newSession func(Tree) *session
	// sessions belongs to Run. The first has the next turn.
	sessions []*readerSession

	mu        sync.Mutex
	reads     []queuedRead
	window    window
	isRunning map[request]bool
}

type readerSession struct {
	*session
	reader   Reader
	readTime time.Time
}

type queuedRead struct {
	Read
	reader      Reader
	isScattered bool
}

// NewEngine returns an Engine for a cache of maxCacheBytes.
func NewEngine(runtime platform.Runtime, source Source, cache Cache, maxCacheBytes int64) *Engine {
	return &Engine{
		runtime: runtime, source: source, cache: cache, budgetBytes: min(maxBudgetBytes, maxCacheBytes/cacheDivisor),
		newSession: newSession, changed: platform.NewSignal(runtime), window: window{limitBytes: initialWindowBytes}, isRunning: map[request]bool{},
	}
}

// CountRead records that a client has read sizeBytes of the file at key, cached or not. It takes no lock.
func (e *Engine) CountRead(key namespace.Key, sizeBytes int64) (wasPrefetched bool) {
	return e.usage.recordRead(key, sizeBytes)
}

// RecordFileRead lets read predict other files. It is called once for each handle.
func (e *Engine) RecordFileRead(reader Reader, read Read) {
	e.queueRead(queuedRead{read, reader, false})
}

// RecordScatteredMiss lets a miss that does not continue its handle's previous read predict the rest of its file.
func (e *Engine) RecordScatteredMiss(reader Reader, read Read) {
	if read.SizeBytes <= e.budgetBytes {
		e.queueRead(queuedRead{read, reader, true})
	}
}

func (e *Engine) queueRead(read queuedRead) {
	e.mu.Lock()
	if len(e.reads) < maxQueuedReadCount {
		e.reads = append(e.reads, read)
	}
	e.mu.Unlock()
	e.changed.Broadcast()
}

// ReserveFetch waits until the link has room for content, the head of key, where a miss takes latency. The caller has a
// limit of its own, so the download counts against the budget but does not wait for it. It must call fetch unless err is set.
func (e *Engine) ReserveFetch(ctx context.Context, key namespace.Key, content *record.Content, latency time.Duration) (fetch func() error, err error) {
	err = e.changed.WaitUntil(ctx, func() bool {
		e.mu.Lock()
		defer e.mu.Unlock()
		return e.window.hasRoom()
	})
	if err != nil {
		return nil, err
	}
	whole := request{key: key, end: content.GetSize()}
	missingBytes := e.cache.CountPrefetchBytes(content, 0, whole.end)
	if missingBytes == 0 {
		return func() error { return nil }, nil
	}
	return e.reserveDownload(ctx, whole, content, missingBytes, latency), nil
}

// reserveDownload charges next to the budget and the window, and returns the function that downloads it.
func (e *Engine) reserveDownload(ctx context.Context, next request, content *record.Content, missingBytes int64, latency time.Duration) func() error {
	e.usage.debtBytes.Add(missingBytes)
	e.mu.Lock()
	e.isRunning[next] = true
	e.window.addRequest(next)
	e.mu.Unlock()
	startTime := e.runtime.Now()
	return func() error {
		file := e.usage.recordPrefetch(next.key, missingBytes, startTime)
		err := e.cache.Prefetch(ctx, content, next.start, next.end)
		if err != nil {
			e.usage.recordFailure(file, missingBytes)
		}
		e.mu.Lock()
		delete(e.isRunning, next)
		e.window.removeRequest(next, e.runtime.Now().Sub(startTime), latency)
		e.mu.Unlock()
		e.changed.Broadcast()
		return err
	}
}

// Statistics returns the current counters.
func (e *Engine) Statistics() Statistics {
	e.usage.expireFiles(e.runtime.Now())
	return Statistics{UsedBytes: e.usage.usedBytes.Load(), WastedBytes: e.usage.wastedBytes.Load(), PrefetchedBytes: e.usage.prefetchedBytes.Load()}
}

// Run predicts and downloads until ctx ends.
func (e *Engine) Run(ctx context.Context) error {
	downloads := platform.NewGroup(e.runtime)
	for ctx.Err() == nil {
		changed := e.changed.Next()
		e.applyReads()
		if isIdle := e.startDownloads(ctx, downloads); isIdle && len(e.sessions) > 0 {
			platform.WaitTimeout(ctx, e.runtime, changed, sessionTimeout)
		} else if isIdle {
			_ = changed.Wait(ctx) // The loop checks ctx.
		}
	}
	return downloads.Wait()
}

// applyReads passes the queued reads to their sessions. An outage or throttling ends all sessions.
func (e *Engine) applyReads() {
	e.mu.Lock()
	reads := e.reads
	e.reads = nil
	e.mu.Unlock()
	if !e.cache.MayPrefetch() {
		e.sessions = nil
		return
	}
	now := e.runtime.Now()
	e.sessions = slices.DeleteFunc(e.sessions, func(s *readerSession) bool { return now.Sub(s.readTime).Abs() >= sessionTimeout })
	for _, read := range reads {
		s := e.getSession(read.reader)
		if s.reader, s.readTime = read.reader, now; read.isScattered {
			s.recordScatteredMiss(read.Read)
		} else {
			s.recordRead(read.Read)
		}
	}
}

// getSession adds a session if necessary, at maxSessionCount in place of the one that has been idle for longest.
func (e *Engine) getSession(reader Reader) *readerSession {
	oldestIndex := 0
	for index, s := range e.sessions {
		if s.reader.Device == reader.Device && s.reader.User == reader.User {
			return s
		} else if s.readTime.Before(e.sessions[oldestIndex].readTime) {
			oldestIndex = index
		}
	}
	if len(e.sessions) == maxSessionCount {
		e.sessions = slices.Delete(e.sessions, oldestIndex, oldestIndex+1)
	}
	e.sessions = append(e.sessions, &readerSession{session: e.newSession(e.source)})
	return e.sessions[len(e.sessions)-1]
}

// startDownloads takes one prediction from each session in turn. It reports whether only a read or the end of a
// download can allow another.
func (e *Engine) startDownloads(ctx context.Context, downloads *platform.Group) (isIdle bool) {
	for predictedCount, emptyCount := 0, 0; predictedCount < maxStartCount; {
		if emptyCount == len(e.sessions) || !e.mayStartDownload() {
			return true
		}
		s := e.sessions[0]
		e.sessions = append(slices.Delete(e.sessions, 0, 1), s)
		if next, exists := s.predictNext(e.usage.debtBytes.Load() > min(maxGuessDebtBytes, e.budgetBytes*3/4)); exists {
			e.startDownload(ctx, downloads, s, next)
			predictedCount, emptyCount = predictedCount+1, 0
		} else {
			emptyCount++
		}
	}
	return false
}

func (e *Engine) mayStartDownload() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.window.hasRoom() && e.usage.debtBytes.Load() < e.budgetBytes
}

// startDownload does nothing if next is running, cached or denied to the reader of s.
func (e *Engine) startDownload(ctx context.Context, downloads *platform.Group, s *readerSession, next request) {
	e.mu.Lock()
	isRunning := e.isRunning[next]
	e.mu.Unlock()
	if isRunning {
		return
	}
	content := e.source.FindContent(next.key, s.reader)
	missingBytes := e.cache.CountPrefetchBytes(content, next.start, next.end)
	if missingBytes == 0 {
		return
	}
	s.chargeRequest(next)
	download := e.reserveDownload(ctx, next, content, missingBytes, s.getLatency())
	downloads.Go(func() error {
		_ = download() // A client that needs the content repeats the request.
		return nil
	})
}
