// Package references learns which files a device reads after a document, shares that list through the bucket, and
// prefetches its files when the document is opened where they are not cached.
//
// A list is only a hint. No client request waits for one, and a stale, damaged or forged one costs at most
// Config.MaxWindowBytes of downloads, of files that the opening user may read. docs/format.md has the layout.
package references

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// maxTraceCount and maxTracedFileCount bound the memory of all traces together. Further reads are not traced.
	maxTraceCount      = 4096
	maxTracedFileCount = 1 << 17
	sweepInterval      = time.Second
)

// Config holds the dependencies of a Tracker.
type Config struct {
	Runtime platform.Runtime
	Logger  *slog.Logger
	Store   objectstore.Store
	// MayPrefetch is false in an outage and under throttling. It must not block.
	MayPrefetch func() bool
	// MaxWindowBytes bounds the bytes of one list that are prefetched and not read yet.
	MaxWindowBytes int64
}

// ReadCheck reports whether a user may read the file at path, which stores securityDescriptor.
type ReadCheck = func(path string, securityDescriptor []byte) bool

// Files is the file system as a Tracker uses it.
type Files interface {
	// LocateReference returns the current file of reference, or the zero File if there is none or mayRead refuses it.
	LocateReference(reference *record.Reference, mayRead ReadCheck) File
	// ReserveFetch waits until the link, on which a request takes latency, has room for file. The caller must then call
	// fetch, which brings file into the cache as background traffic.
	ReserveFetch(ctx context.Context, file File, latency time.Duration) (fetch func() error, err error)
}

// File is the current version of a listed file.
type File struct {
	Key     namespace.Key
	Content *record.Content
	// MissingBytes is the size of the part of Content that is not cached.
	MissingBytes int64
}

// Reader is a user on one device.
type Reader struct {
	GUID [16]byte
	User string
}

// Read is a client's request for a file's data.
type Read struct {
	Reader     Reader
	Key        namespace.Key
	DocumentID uint64
	// FormerKey is the name that the file's current version was renamed from, or the zero Key.
	FormerKey namespace.Key
	// LengthBytes of the file's SizeBytes are requested.
	LengthBytes, SizeBytes int64
	// IsMiss is set if the read needs the store.
	IsMiss bool
	// MayRead is the access check of Reader. It is called after the request has ended.
	MayRead ReadCheck
}

// Tracker is safe for concurrent use. Only Run blocks.
type Tracker struct {
	config Config
	// traceAdded, lookupAdded and observationAdded report additions to traces, lookups and observations.
	traceAdded, lookupAdded, observationAdded *platform.Signal
	// storedLists holds the recent results of store requests by document.
	storedLists kv.Cache[namespace.Key, storedList]

	mu sync.Mutex
	// traces is oldest first. Invariant: tracesByReader has the same elements.
	traces         []*trace
	tracesByReader map[Reader]*trace
	// tracedFileCount is the total length of the traces' files.
	tracedFileCount int
	lookups         []lookup
	observations    []observation
}

// NewTracker returns a Tracker that uses the store only during Run.
func NewTracker(config Config) *Tracker {
	runtime := config.Runtime
	return &Tracker{
		config: config, tracesByReader: map[Reader]*trace{}, storedLists: kv.Cache[namespace.Key, storedList]{MaxBytes: 8 << 20},
		traceAdded: platform.NewSignal(runtime), lookupAdded: platform.NewSignal(runtime), observationAdded: platform.NewSignal(runtime),
	}
}

// Run gets, replays and stores lists until ctx ends.
func (t *Tracker) Run(ctx context.Context, files Files) error {
	return platform.RunTasks(ctx, t.config.Runtime, t.endIdleTraces, t.storeObservations, func(ctx context.Context) error { return t.runLookups(ctx, files) })
}

// ObserveRead precedes a read. It reports whether a list has predicted the file, so that its miss justifies no other prefetch.
func (t *Tracker) ObserveRead(read Read) (isListed bool) {
	now := t.config.Runtime.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	current := t.tracesByReader[read.Reader]
	if current == nil {
		if len(t.traces) == maxTraceCount {
			return false
		}
		current = &trace{reader: read.Reader, files: map[namespace.Key]*tracedFile{}}
		t.traces, t.tracesByReader[read.Reader] = append(t.traces, current), current
		t.traceAdded.Broadcast()
	}
	current.lastReadTime = now
	t.tracedFileCount -= len(current.files)
	current.addRead(read, min(maxReferenceCount, maxTracedFileCount-t.tracedFileCount))
	t.tracedFileCount += len(current.files)
	if current.replay != nil {
		return current.replay.addRead(read.Key, read.LengthBytes)
	}
	for _, candidate := range current.takeCandidates() {
		if len(t.lookups) < maxTraceCount {
			t.lookups = append(t.lookups, lookup{current, candidate.key, candidate.formerKey, read.MayRead})
			t.lookupAdded.Broadcast()
		}
	}
	return false
}

func (t *Tracker) endIdleTraces(ctx context.Context) error {
	hasTraces := func() bool { return len(t.traces) > 0 }
	for t.waitUntil(ctx, t.traceAdded, hasTraces) == nil && platform.Sleep(ctx, t.config.Runtime, sweepInterval) == nil {
		t.mu.Lock()
		now := t.config.Runtime.Now()
		for _, current := range t.traces {
			if now.Sub(current.lastReadTime).Abs() >= idleTimeout {
				t.endTrace(current)
			}
		}
		t.traces = slices.DeleteFunc(t.traces, func(current *trace) bool { return current.hasEnded })
		t.mu.Unlock()
	}
	return nil
}

// endTrace needs mu.
func (t *Tracker) endTrace(ended *trace) {
	ended.hasEnded = true
	delete(t.tracesByReader, ended.reader)
	t.tracedFileCount -= len(ended.files)
	if ended.replay != nil {
		ended.replay.changed.Broadcast()
	}
	if observed := ended.buildObservation(); observed.list != nil && len(t.observations) < maxObservationCount {
		t.observations = append(t.observations, observed)
		t.observationAdded.Broadcast()
	}
}

// waitUntil evaluates condition under mu.
func (t *Tracker) waitUntil(ctx context.Context, signal *platform.Signal, condition func() bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return signal.WaitUntil(ctx, func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return condition()
	})
}
