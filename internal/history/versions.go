package history

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"sitefs/internal/cache/lru"
	"sitefs/internal/index"
	"sitefs/internal/namespace"
	"sitefs/internal/objectstore"
	"sitefs/internal/platform"
	"sitefs/internal/record"
	"sitefs/internal/replica"
	"sitefs/internal/retention"
)

const (
	// cachedObjectCount bounds the entry headers that a Reader remembers.
	cachedObjectCount = 20_000
	// maxListedObjectCount bounds those that it reads to list the versions of one name.
	maxListedObjectCount = 10_000
)

// ErrExpired means that the bucket no longer holds the versions that were asked for.
var ErrExpired = errors.New("the bucket no longer holds versions that old")

// Config holds the dependencies of a Reader.
type Config struct {
	Runtime platform.Runtime
	Index   *index.Index
	// Replica supplies the ACL changes that are not stored yet. Only Open and ListSuccessors need it.
	Replica *replica.Replica
	// Bucket is the whole bucket, and Store its part under the sitefs prefix.
	Bucket, Store objectstore.Store
}

// Reader finds past states of the stored tree. It is safe for concurrent use.
type Reader struct {
	config Config

	mu sync.Mutex
	// objects holds the entry objects of the names that were listed, because Explorer lists the versions
	// of a file and then opens each.
	objects *lru.Map[headID, *objectList]
}

// objectList is the newest objects of one name, without their manifests.
type objectList struct {
	objects       []StoredEntry
	hasAllObjects bool
}

type headID struct {
	key                namespace.Key
	versionID          string
	collectionSequence uint64
}

// NewReader returns a Reader.
func NewReader(config Config) *Reader {
	return &Reader{config: config, objects: lru.New[headID, *objectList](cachedObjectCount, nil)}
}

// ReadTimeline returns the versions of entry, which may be nil, back to the one that was current at since.
// The zero time stands for all of them, up to maxListedObjectCount. With another, the content of the
// oldest may be gone; CheckStored tells.
func (r *Reader) ReadTimeline(ctx context.Context, entry *record.Entry, since time.Time) (Timeline, error) {
	if entry == nil {
		return Timeline{IsComplete: true}, nil
	}
	collection, err := r.config.Index.GetCollection()
	if err != nil {
		return Timeline{}, err
	}
	id := headID{namespace.GetEntryKey(entry), entry.VersionId, collection.GetSequence()}
	cutoff := time.Unix(0, collection.GetCutoffTime())
	r.mu.Lock()
	list := r.objects.Get(id)
	r.mu.Unlock()
	if list == nil || !list.covers(entry, since, cutoff) {
		if list, err = r.readObjects(ctx, entry, since, cutoff); err != nil {
			return Timeline{}, err
		}
		r.mu.Lock()
		r.objects.Put(id, list, int64(1+len(list.objects)))
		r.mu.Unlock()
	}
	objects := make([]retention.Object, len(list.objects))
	for index, object := range list.objects {
		objects[index] = retention.Object{StoreTime: object.LastModified, ParentSaveID: object.Header.ParentSaveId, Versions: retention.ListVersions(object.Header)}
	}
	policy, err := r.GetPolicy(collection, id.key, objects)
	return buildTimeline(entry, *list, cutoff, retention.FindRetained(objects, policy)), err
}

func (r *Reader) readNameTimeline(ctx context.Context, key namespace.Key, since time.Time) (Timeline, error) {
	entry, err := r.config.Index.GetEntry(key)
	if err != nil {
		return Timeline{}, err
	}
	return r.ReadTimeline(ctx, entry, since)
}

func (r *Reader) readObjects(ctx context.Context, entry *record.Entry, since, cutoff time.Time) (*objectList, error) {
	list := &objectList{hasAllObjects: entry.Generation == 0}
	if list.covers(entry, since, cutoff) {
		return list, nil
	}
	for object, err := range ReadEntries(ctx, r.config.Runtime, r.config.Store, namespace.GetEntryKey(entry), entry.VersionId) {
		if errors.Is(err, record.ErrCorrupt) && list.describesNextObject() {
			continue // Earlier versions are what a damaged file is restored from.
		}
		if err != nil {
			return nil, err
		}
		object.Header.Manifests = nil
		if list.objects = append(list.objects, object); list.covers(entry, since, cutoff) {
			return list, nil
		}
	}
	list.hasAllObjects = true
	return list, nil
}

// describesNextObject reports whether the head of the next object is known, from the entry or from a fence.
func (l *objectList) describesNextObject() bool {
	if len(l.objects) == 0 {
		return true
	}
	last := l.objects[len(l.objects)-1].Header
	return last.ParentSaveId == 0 || last.ParentSaveId == last.Head.SaveId
}

// covers reports whether entry and the objects show the version that was current at since. A row and an
// object also describe the version that they replaced, which saves a listing unless it is condemned.
func (l *objectList) covers(entry *record.Entry, since, cutoff time.Time) bool {
	wasSavedBy := func(version *record.Version) bool { return version != nil && !IsAfter(version, since) }
	switch {
	case l.hasAllObjects:
		return true
	case since.IsZero():
		return len(l.objects) >= maxListedObjectCount
	case len(l.objects) == 0:
		lacksDestination := entry.Version.IsRenamed && entry.Version.MovedTo == nil // As a format 1 row does.
		return !lacksDestination && (wasSavedBy(entry.Version) || wasSavedBy(entry.Version.Replaced))
	}
	oldest := l.objects[len(l.objects)-1]
	return wasSavedBy(oldest.Header.Head) || wasSavedBy(oldest.Header.Parent) && !oldest.LastModified.Before(cutoff)
}

// CheckStored returns ErrExpired if the object that holds the content of a live version is gone.
func (r *Reader) CheckStored(ctx context.Context, version *record.Version) error {
	content := version.GetContent()
	if content.GetSize() == 0 {
		return nil
	}
	location, err := content.Location, r.findContent(ctx, content)
	if errors.Is(err, objectstore.ErrNotFound) {
		return ErrExpired
	}
	if err != nil {
		return fmt.Errorf("read %q version %q: %w", location.GetKey(), location.GetVersionId(), err)
	}
	return nil
}

// IsAfter reports whether version was saved after instant, by the clock of its gateway.
func IsAfter(version *record.Version, instant time.Time) bool {
	return time.Unix(0, version.GetSaveTime()).After(instant)
}

// FindVersion is Timeline.Find for entry, which may be nil.
func (r *Reader) FindVersion(ctx context.Context, entry *record.Entry, instant time.Time) (Version, error) {
	timeline, err := r.ReadTimeline(ctx, entry, instant)
	if err != nil {
		return Version{}, err
	}
	return timeline.Find(instant)
}
