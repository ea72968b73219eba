package references

import (
	"context"
	"errors"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
)

// The window bounds the bytes of a list that are prefetched and not read yet. It starts at initialWindowBytes, since a
// document may be opened only to be copied, and grows by windowGrowthFactor for each byte that is read of a listed file.
const (
	initialWindowBytes = 8 << 20
	windowGrowthFactor = 4
)

// ComputeMaxWindowBytes returns Config.MaxWindowBytes for a cache of cacheBytes. A large file takes two round trips,
// so 128 MiB fill a link of 2 Gbit/s at 250 ms.
func ComputeMaxWindowBytes(cacheBytes int64) int64 { return min(128<<20, cacheBytes/8) }

// lookup is a request to replay the list of a document, if it has one, for a trace.
type lookup struct {
	trace *trace
	// The list of formerKey, unless that is the zero Key, applies until key has its own.
	key, formerKey namespace.Key
	mayRead        ReadCheck
}

// replay is the progress of a reader and of the fetches through one list. Tracker.mu guards it.
type replay struct {
	// changed reports a read of a listed file and the end of the trace.
	changed *platform.Signal
	files   map[namespace.Key]*listedFile
	// queue has the uncached files from the first one on that is neither requested nor read, in the order of use.
	queue                    []*listedFile
	windowBytes, unreadBytes int64
	// latency is that of the request for the list. It does not change.
	latency time.Duration
}

type listedFile struct {
	File
	isRequested, isRead bool
}

func newReplay(runtime platform.Runtime, files []File) *replay {
	r := &replay{changed: platform.NewSignal(runtime), files: map[namespace.Key]*listedFile{}, windowBytes: initialWindowBytes}
	for _, file := range files {
		if r.files[file.Key] != nil {
			continue
		}
		listed := &listedFile{File: file}
		if r.files[file.Key] = listed; file.MissingBytes > 0 {
			r.queue = append(r.queue, listed)
		}
	}
	return r
}

// addRead reports whether key is listed.
func (r *replay) addRead(key namespace.Key, lengthBytes int64) bool {
	file := r.files[key]
	if file == nil {
		return false
	}
	if file.isRequested {
		repaidBytes := min(lengthBytes, file.MissingBytes)
		file.MissingBytes, r.unreadBytes = file.MissingBytes-repaidBytes, r.unreadBytes-repaidBytes
	}
	file.isRead, r.windowBytes = true, r.windowBytes+windowGrowthFactor*lengthBytes
	r.changed.Broadcast()
	return true
}

// startNext returns the next file to fetch, or nil if there is none or it has to wait. It passes over a file that exceeds
// the whole window, and leaves one that is being read to the cache's read-ahead.
func (r *replay) startNext(maxWindowBytes int64) *listedFile {
	for len(r.queue) > 0 && (r.queue[0].isRequested || r.queue[0].isRead) {
		r.queue = r.queue[1:]
	}
	windowBytes := min(r.windowBytes, maxWindowBytes)
	for _, file := range r.queue {
		if file.isRequested || file.isRead || file.MissingBytes > windowBytes {
			continue
		}
		if r.unreadBytes+file.MissingBytes > windowBytes {
			return nil
		}
		file.isRequested, r.unreadBytes = true, r.unreadBytes+file.MissingBytes
		return file
	}
	return nil
}

func (t *Tracker) runLookups(ctx context.Context, files Files) error {
	tasks := platform.NewGroup(t.config.Runtime)
	var lookups []lookup
	takeLookups := func() bool {
		lookups, t.lookups = t.lookups, nil
		return len(lookups) > 0
	}
	for t.waitUntil(ctx, t.lookupAdded, takeLookups) == nil {
		for _, requested := range lookups {
			tasks.Go(func() error {
				if t.startReplay(ctx, files, requested) {
					t.fetchFiles(ctx, files, requested.trace)
				}
				return nil
			})
		}
	}
	return tasks.Wait()
}

// findList returns the list for requested, if any, after one round trip.
func (t *Tracker) findList(ctx context.Context, requested lookup) (storedList, error) {
	var former storedList
	requests := platform.NewGroup(t.config.Runtime)
	if requested.formerKey != (namespace.Key{}) {
		requests.Go(func() (err error) {
			former, err = t.getList(ctx, requested.formerKey)
			return err
		})
	}
	own, err := t.getList(ctx, requested.key)
	if err = errors.Join(err, requests.Wait()); own.list == nil {
		return former, err
	}
	return own, err
}

// startReplay reports whether it has given the trace of requested its replay.
func (t *Tracker) startReplay(ctx context.Context, files Files, requested lookup) bool {
	stored, err := t.findList(ctx, requested)
	if err != nil {
		t.config.Logger.Debug("reference list was not fetched", "error", err)
	}
	var located []File
	for _, reference := range stored.list.GetReferences() {
		if file := files.LocateReference(reference, requested.mayRead); file.Content != nil {
			located = append(located, file)
		}
	}
	if len(located) == 0 {
		return false
	}
	started, current := newReplay(t.config.Runtime, located), requested.trace
	t.mu.Lock()
	defer t.mu.Unlock()
	if current.replay != nil {
		return false
	}
	current.replay, started.latency = started, stored.latency
	for _, file := range current.usedFiles {
		started.addRead(file.key, file.readBytes)
	}
	return true
}

// fetchFiles returns when every file of the trace's replay is fetched, the trace has ended or Config.MayPrefetch is false.
func (t *Tracker) fetchFiles(ctx context.Context, files Files, current *trace) {
	r, fetches := current.replay, platform.NewGroup(t.config.Runtime)
	for {
		var next File
		err := t.waitUntil(ctx, r.changed, func() bool {
			if current.hasEnded {
				return true
			}
			if file := r.startNext(t.config.MaxWindowBytes); file != nil {
				next = file.File
			}
			return next.Content != nil || len(r.queue) == 0
		})
		if err != nil || next.Content == nil || !t.config.MayPrefetch() {
			break
		}
		fetch, err := files.ReserveFetch(ctx, next, r.latency)
		if err != nil {
			break
		}
		fetches.Go(fetch)
	}
	if err := fetches.Wait(); err != nil { // A reader that needs the file retries.
		t.config.Logger.Debug("listed file was not prefetched", "error", err)
	}
}
