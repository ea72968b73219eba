package feed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// Each writer has one inbox key, which it overwrites with all its unapplied submissions. So the
// order in which objects are read does not matter, and the listing stays short even where nothing
// can be deleted.
const (
	inboxPrefix          = "inbox/"
	maxInboxBytes        = 16 << 20
	inboxReadConcurrency = 32
	// maxSweepBytes bounds the objects being read. The next sweep reads the others first.
	maxSweepBytes      = 16 << 20
	maxBusyObjectBytes = maxSweepBytes / 256
	// minSweepInterval is the minimum time between the sweeps of an inbox that is in use.
	minSweepInterval = 200 * time.Millisecond
	// sweepWaitTimeout, plus a multiple of the store latency, is how long a sweep waits for its requests.
	sweepWaitTimeout = 2 * time.Second
)

func formatInboxKey(site string, writerID uint64) string {
	return fmt.Sprintf("%s%s/%016x", inboxPrefix, url.PathEscape(site), writerID)
}

// inboxReader returns each submission in the inbox about once. It is used by one task. A request that
// outlasts its sweep continues, and a later sweep returns its result, so it blocks no other submission.
type inboxReader struct {
	*bucket
	readPermits *platform.Semaphore
	finished    *platform.Signal // Broadcast when a request ends.
	seen        map[string]inboxState
	lastKey     string // The last key read by a sweep that reached maxSweepBytes.
	// busyObjects are the last objects of the keys that have recently had new submissions, dated by their reads.
	busyObjects map[string]objectstore.ObjectInfo
	// listing, which may be nil, and reads are the requests whose results have not been used.
	listing *inboxListing
	reads   []*inboxRead
}

type inboxListing struct {
	isDone  atomic.Bool // Set after objects and err.
	objects []objectstore.ObjectInfo
	err     error
}

type inboxRead struct {
	listed objectstore.ObjectInfo
	isDone atomic.Bool // Set after object and err.
	object objectstore.Object
	err    error
}

func newInboxReader(b *bucket) *inboxReader {
	return &inboxReader{
		bucket: b, readPermits: platform.NewSemaphore(b.runtime, inboxReadConcurrency), finished: platform.NewSignal(b.runtime),
		busyObjects: map[string]objectstore.ObjectInfo{},
	}
}

type inboxState struct {
	etag       string
	lastNumber uint64
}

// sweep is what one pass over the inbox found.
type sweep struct {
	submissions []*record.Submission
	consumed    []objectstore.ObjectInfo // To delete once submissions are sequenced.
}

// forget makes the next sweep return everything again, after a sweep's result was dropped.
func (r *inboxReader) forget() { clear(r.seen) }

// readSweep returns the objects read since the last sweep. Its requests run until ctx ends.
func (r *inboxReader) readSweep(ctx context.Context) (sweep, error) {
	waitCtx, cancel := r.runtime.WithTimeout(ctx, sweepWaitTimeout+4*r.getLatency())
	defer cancel()
	overdueCount := len(r.reads)
	// With a slow store, waiting for the listing would add a third to the sweep.
	if 2*r.getLatency() > minSweepInterval {
		r.startReads(ctx, r.listBusyObjects())
	}
	if r.listing == nil {
		r.listing = r.startListing(ctx)
		_ = r.finished.WaitUntil(waitCtx, r.listing.isDone.Load)
	}
	if listing := r.listing; listing.isDone.Load() {
		r.listing = nil
		if listing.err != nil {
			return sweep{}, fmt.Errorf("list %s: %w", inboxPrefix, listing.err)
		}
		r.startReads(ctx, r.selectChangedObjects(listing.objects))
	}
	for _, read := range r.reads[overdueCount:] {
		_ = r.finished.WaitUntil(waitCtx, read.isDone.Load)
	}
	var result sweep
	var unfinished []*inboxRead
	for _, read := range r.reads {
		if !read.isDone.Load() {
			unfinished = append(unfinished, read)
		} else if read.err == nil { // Otherwise another sweeper has deleted it.
			r.addObject(&result, read.listed.Key, read.object)
		}
	}
	r.reads = unfinished
	return result, ctx.Err()
}

func (r *inboxReader) startListing(ctx context.Context) *inboxListing {
	listing := &inboxListing{}
	r.runtime.Go(func() {
		listing.err = r.listPages(ctx, r.store.List, inboxPrefix, func(objects []objectstore.ObjectInfo) (bool, error) {
			listing.objects = append(listing.objects, objects...)
			return true, nil
		})
		listing.isDone.Store(true)
		r.finished.Broadcast()
	})
	return listing
}

func (r *inboxReader) startRead(ctx context.Context, listed objectstore.ObjectInfo) *inboxRead {
	read := &inboxRead{listed: listed}
	r.runtime.Go(func() {
		if read.err = r.readPermits.Acquire(ctx); read.err == nil {
			read.object, read.err = r.get(ctx, listed.Key, objectstore.GetOptions{})
			r.readPermits.Release()
		}
		read.isDone.Store(true)
		r.finished.Broadcast()
	})
	return read
}

func (r *inboxReader) addObject(result *sweep, key string, object objectstore.Object) {
	state, inbox := r.seen[key], &feedpb.Inbox{}
	if state.etag == object.ETag {
		return
	}
	state.etag = object.ETag
	if err := record.Decode(object.Body, inbox); err != nil {
		// The writer replaces the object for as long as its submissions are unapplied.
		r.logger.Warn("ignoring an unreadable inbox object", "key", key, "error", err)
		r.seen[key] = state
		return
	}
	for _, submission := range inbox.Submissions {
		if submission.Number > state.lastNumber {
			result.submissions, state.lastNumber = append(result.submissions, submission), submission.Number
			r.busyObjects[key] = objectstore.ObjectInfo{Key: key, Size: object.Size, LastModified: r.runtime.Now()}
		}
	}
	r.seen[key] = state
	result.consumed = append(result.consumed, objectstore.ObjectInfo{Key: key, Version: object.Version})
}

// listBusyObjects returns the objects that have probably been replaced since the last sweep.
func (r *inboxReader) listBusyObjects() []objectstore.ObjectInfo {
	maps.DeleteFunc(r.busyObjects, func(_ string, object objectstore.ObjectInfo) bool {
		// Large objects take turns with the listed ones, which they could otherwise keep out of every sweep.
		return !isWithin(r.runtime, object.LastModified, activityWindow) || object.Size > maxBusyObjectBytes
	})
	return slices.SortedFunc(maps.Values(r.busyObjects), func(a, b objectstore.ObjectInfo) int { return strings.Compare(a.Key, b.Key) })
}

// selectChangedObjects returns the listed objects to read, and drops the state of keys that no longer exist.
func (r *inboxReader) selectChangedObjects(listed []objectstore.ObjectInfo) (changed []objectstore.ObjectInfo) {
	seen := make(map[string]inboxState, len(r.seen))
	for _, object := range listed {
		seen[object.Key] = r.seen[object.Key]
		if seen[object.Key].etag != object.ETag && object.Size <= maxInboxBytes {
			changed = append(changed, object)
		}
	}
	r.seen = seen
	return changed
}

// startReads reads those of objects, which are sorted by key, that are not being read and fit in maxSweepBytes.
func (r *inboxReader) startReads(ctx context.Context, objects []objectstore.ObjectInfo) {
	isReading := map[string]bool{}
	var sizeBytes int64
	for _, read := range r.reads {
		isReading[read.listed.Key] = true
		sizeBytes += read.listed.Size
	}
	firstIndex := max(slices.IndexFunc(objects, func(object objectstore.ObjectInfo) bool { return object.Key > r.lastKey }), 0)
	for _, object := range slices.Concat(objects[firstIndex:], objects[:firstIndex]) {
		if isReading[object.Key] || sizeBytes >= maxSweepBytes {
			continue
		}
		r.reads = append(r.reads, r.startRead(ctx, object))
		if sizeBytes += object.Size; sizeBytes >= maxSweepBytes {
			r.lastKey = object.Key
		}
	}
}

// startDeletion deletes inbox versions in the background. One that stays behind is harmless.
func (b *bucket) startDeletion(ctx context.Context, objects ...objectstore.ObjectInfo) {
	for _, object := range objects {
		b.runtime.Go(func() {
			if err := b.deleteVersion(ctx, object); err != nil && !errors.Is(err, context.Canceled) {
				b.logger.Debug("inbox object was not deleted", "key", object.Key, "error", err)
			}
		})
	}
}
