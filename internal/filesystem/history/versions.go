package history

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/replication/retention"
	"sitefs/internal/storage/cache/lru"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// ErrExpired means that the bucket no longer holds the versions that were asked for.
var ErrExpired = errors.New("the bucket no longer holds versions that old")

// Config holds the dependencies of a Reader.
type Config struct {
	Runtime platform.Runtime
	Index   *index.Index
	// Only ListVersionTimes needs Logger.
	Logger *slog.Logger
	// Replica supplies the ACL changes that are not stored yet. Only Open and ListSuccessors need it.
	Replica *replica.Replica
	// Bucket is the whole bucket, and Store its part under the sitefs prefix.
	Bucket, Store objectstore.Store
}

// Reader finds past states of the stored tree. It is safe for concurrent use.
type Reader struct {
	config                        Config
	listingPermits, searchPermits *platform.Semaphore

	mu sync.Mutex
	// objects holds the entry objects of the names that were listed, because Explorer lists the versions
	// of a file and then opens each.
	objects *lru.Map[listID, *objectList]
	// listings holds the children of the directory handles that were listed last.
	listings *lru.Map[*handle, *[]vfs.Info]
	// isScanning is set while a scan that timed out continues in the background.
	isScanning atomic.Bool
}

// NewReader returns a Reader.
func NewReader(config Config) *Reader {
	config.Bucket, config.Store = objectstore.WithLimitedRetries(config.Bucket, config.Runtime), objectstore.WithLimitedRetries(config.Store, config.Runtime)
	return &Reader{
		config: config, objects: lru.New[listID, *objectList](cachedObjectCount, nil), listings: lru.New[*handle, *[]vfs.Info](cachedNameCount, nil),
		listingPermits: platform.NewSemaphore(config.Runtime, maxListingCount), searchPermits: platform.NewSemaphore(config.Runtime, maxSearchCount),
	}
}

// ReadTimeline returns the versions of entry, which may be nil, back to the one that was current at since.
// The zero time stands for all that an objectList keeps. With another, the content of the
// oldest may be gone; CheckStored tells.
func (r *Reader) ReadTimeline(ctx context.Context, entry *record.Entry, since time.Time) (Timeline, error) {
	return r.readTimeline(ctx, File{Entry: entry}, since, false)
}

// readTimeline is ReadTimeline. isOfDamagedFile means that a file has left the name of file, and is reported as damaged.
func (r *Reader) readTimeline(ctx context.Context, file File, since time.Time, isOfDamagedFile bool) (Timeline, error) {
	entry := file.Entry
	if entry == nil {
		return Timeline{IsComplete: true}, nil
	}
	collection, err := r.config.Index.GetCollection()
	if err != nil {
		return Timeline{}, err
	}
	if isDamaged, err := r.config.Index.HasDamageReport(entry); err != nil {
		return Timeline{}, err
	} else if isDamaged || isOfDamagedFile { // The report keeps the condemned versions, which are what the file is restored from.
		collection = nil
	}
	query := file.newQuery(collection, since)
	list, err := r.getObjects(ctx, query)
	if err != nil {
		return Timeline{}, err
	}
	objects := make([]retention.Object, len(list.objects))
	for index, object := range list.objects {
		objects[index] = retention.Object{StoreTime: object.LastModified, ParentSaveID: object.Header.ParentSaveId, Versions: retention.ListVersions(object.Header)}
	}
	policy, err := r.GetPolicy(ctx, collection, query.id.key, objects)
	return buildTimeline(entry, *list, query.cutoff, retention.FindRetained(objects, policy)), err
}

func (r *Reader) readNameTimeline(ctx context.Context, key namespace.Key, since time.Time) (Timeline, error) {
	entry, err := r.config.Index.GetEntry(key)
	if err != nil {
		return Timeline{}, err
	}
	return r.ReadTimeline(ctx, entry, since)
}

// readFormerTimeline returns the timeline of key, which was an earlier name of a file of child.
func (r *Reader) readFormerTimeline(ctx context.Context, child *Child, key namespace.Key, since time.Time) (Timeline, error) {
	entry, err := r.config.Index.GetEntry(key)
	isDamaged := false
	for index := 0; index < len(child.Files) && err == nil && !isDamaged; index++ {
		isDamaged, err = r.config.Index.HasDamageReport(child.Files[index].Entry)
	}
	if err != nil {
		return Timeline{}, err
	}
	return r.readTimeline(ctx, File{Entry: entry}, since, isDamaged)
}

// GetCollectionSequence returns a value that changes whenever a collector condemns versions.
func (r *Reader) GetCollectionSequence() (uint64, error) {
	collection, err := r.config.Index.GetCollection()
	return collection.GetSequence(), err
}

// MayLackDeletedNames reports whether a file that existed at instant may have been collected together with its name.
func (r *Reader) MayLackDeletedNames(instant time.Time) (bool, error) {
	collection, err := r.config.Index.GetCollection()
	return collection.GetCollectedGeneration() != 0 && instant.UnixNano() < collection.GetCutoffTime(), err
}

// CheckStored returns ErrExpired if the object that holds the content of a live version is gone, and an error that
// matches record.ErrCorrupt if one of its packs is.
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

// IsAfter reports whether version was saved or imported after instant, by the clock of its gateway.
func IsAfter(version *record.Version, instant time.Time) bool {
	return getShownTime(version).After(instant)
}

// FindVersion is Timeline.Find for entry, which may be nil.
func (r *Reader) FindVersion(ctx context.Context, entry *record.Entry, instant time.Time) (Version, error) {
	timeline, err := r.ReadTimeline(ctx, entry, instant)
	if err != nil {
		return Version{}, err
	}
	return timeline.Find(instant)
}
