package index

import (
	"errors"
	"sync"
	"sync/atomic"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// A read that misses the caches references the snapshot of the published view and holds no lock, because
// Publish runs with every client excluded and must not wait for the disk (journal/reads-and-locks.md).

// view is one published state. Its own fields are immutable.
type view struct {
	rowReader
	snapshot   *sharedSnapshot
	checkpoint *record.Checkpoint
	*slotState
}

// slotState is what each view of a slot passes on to the next.
type slotState struct {
	directories    rowCache[uint64, *record.Directory]
	directoryTimes rowCache[uint64, namespace.DirectoryTimes]
	// names includes absent names. One request looks the same name up several times.
	names         rowCache[namespace.Key, nameRows]
	pages         rowCache[pageKey, page]
	fileRows      rowCache[fileRowKey, []byte]
	descriptorIDs kv.Cache[string, uint64]
	// listedFiles spares the listings of a directory that keeps changing from decoding its unchanged rows again.
	listedFiles kv.Cache[namespace.Key, *listedFile]
	// intents and the deferredOutcomes among them are guarded by Index.mu. intents is nil once the index is closed.
	intents          intentRows
	deferredOutcomes map[namespace.Key]*record.Entry
	liveDirectories  *liveDirectorySet
}

// newEmptyView returns a view of slot that has no snapshot, and is only good for derive.
func newEmptyView(slot slot) *view {
	state := &slotState{intents: intentRows{}, deferredOutcomes: map[namespace.Key]*record.Entry{}, liveDirectories: new(liveDirectorySet)}
	state.names.MaxBytes = 8 << 20
	state.fileRows.MaxBytes = 8 << 20
	state.pages.MaxBytes = 16 << 20
	state.listedFiles.MaxBytes = 16 << 20
	state.directoryTimes.MaxBytes = 8 << 20
	return &view{rowReader: rowReader{slot: slot, descriptors: new(kv.Cache[uint64, []byte])}, slotState: state}
}

// derive returns the next view of the slot. It takes over snapshot.
func (v *view) derive(snapshot kv.Snapshot, checkpoint *record.Checkpoint) *view {
	shared := &sharedSnapshot{Snapshot: snapshot}
	shared.referenceCount.Add(1)
	return &view{rowReader{v.slot, snapshot.Get, v.descriptors}, shared, checkpoint, v.slotState}
}

// sharedSnapshot is a snapshot that closes with its last reference.
type sharedSnapshot struct {
	kv.Snapshot
	referenceCount atomic.Int64
}

// Close releases one reference.
func (s *sharedSnapshot) Close() error {
	if s.referenceCount.Add(-1) > 0 {
		return nil
	}
	return s.Snapshot.Close()
}

var errClosed = errors.New("index is closed")

// readPublished is visitPublished for a read with a result.
func readPublished[T any](x *Index, read func(*view) (T, error)) (result T, err error) {
	err = x.visitPublished(func(v *view) error {
		result, err = read(v)
		return err
	})
	return result, err
}

// visitPublished calls read with the published view, whose snapshot stays open meanwhile.
func (x *Index) visitPublished(read func(*view) error) error {
	x.mu.RLock()
	published := x.published.Load()
	if published.snapshot == nil {
		x.mu.RUnlock()
		return errClosed
	}
	published.snapshot.referenceCount.Add(1)
	x.readersMu.RLock()
	x.mu.RUnlock()
	defer x.readersMu.RUnlock()
	defer x.releaseView(published)
	return read(published)
}

func (x *Index) releaseView(released *view) {
	if err := released.snapshot.Close(); err != nil {
		x.config.Logger.Error("cannot release a previous index state", "error", err)
	}
}

// directoryBucketCount is the number of classes of directories whose changes a rowCache tells apart.
const directoryBucketCount = 1 << 12

// rowCache holds rows of the published view. Each belongs to a directory; fileRows passes a file ID as directoryID.
type rowCache[K comparable, V any] struct {
	kv.Cache[K, V]
	// mu makes fill and invalidate atomic.
	mu sync.Mutex
	// changePositions holds, by bucket, the position of the last view in which a row changed.
	changePositions [directoryBucketCount]atomic.Uint64
}

// isCurrent reports whether the rows that a directory had at position are still the published ones.
func (c *rowCache[K, V]) isCurrent(directoryID, position uint64) bool {
	return c.changePositions[directoryID%directoryBucketCount].Load() <= position
}

// fill adds a value that was read from source, unless a later view may have changed it.
func (c *rowCache[K, V]) fill(source *view, directoryID uint64, key K, value V, sizeBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isCurrent(directoryID, source.checkpoint.Position) {
		c.Set(key, value, sizeBytes)
	}
}

// invalidate records that key differs in next, which is about to be published.
func (c *rowCache[K, V]) invalidate(next *view, directoryID uint64, key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recordChange(next, directoryID)
	c.Remove(key)
}

func (c *rowCache[K, V]) recordChange(next *view, directoryID uint64) {
	c.changePositions[directoryID%directoryBucketCount].Store(next.checkpoint.Position)
}
