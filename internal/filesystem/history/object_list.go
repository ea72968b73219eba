package history

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/retention"
	"sitefs/internal/storage/record"
)

const (
	// cachedObjectCount bounds the entry headers that a Reader remembers.
	cachedObjectCount = 20_000
	// A list has all of the newest recentObjectCount objects of a name, and maxListedObjectCount in total.
	recentObjectCount, maxListedObjectCount = 2_000, 16_000
	// backgroundScanTimeout bounds a scan that outlasts its request.
	backgroundScanTimeout = 15 * time.Minute
)

type listID struct {
	key                namespace.Key
	collectionSequence uint64
	// pastVersionID is the first object of a list that does not start at the current one.
	pastVersionID string
}

// objectQuery holds the arguments of objectList.covers.
type objectQuery struct {
	id            listID
	entry         *record.Entry
	since, cutoff time.Time
}

func newObjectQuery(collection *record.Collection, entry *record.Entry, since time.Time) objectQuery {
	id := listID{key: namespace.GetEntryKey(entry), collectionSequence: collection.GetSequence()}
	return objectQuery{id, entry, since, time.Unix(0, collection.GetCutoffTime())}
}

func (f File) newQuery(collection *record.Collection, since time.Time) objectQuery {
	query := newObjectQuery(collection, f.Entry, since)
	if f.isPastEntry {
		query.id.pastVersionID = f.VersionId
	}
	return query
}

// objectList is the objects of one name, newest first and without their manifests. Beyond recentObjectCount
// it keeps only the two ends of each run of one author's saves. A cached list is immutable.
type objectList struct {
	objects       []listedObject
	hasAllObjects bool
}

type listedObject struct {
	StoredEntry
	// isContinued is continuesRun for the next newer object in the bucket.
	isContinued bool
	// isSuccessorOmitted means that the list lacks that object. Invariant: it implies isContinued.
	isSuccessorOmitted bool
}

// continuesRun reports whether newer replaces older by saves that affect neither retention nor access checks.
func continuesRun(older, newer StoredEntry, cutoff time.Time) bool {
	previous := older.Header.Head
	if newer.Header.ParentSaveId != previous.SaveId || older.LastModified.Before(cutoff) != newer.LastModified.Before(cutoff) {
		return false
	}
	for _, version := range retention.ListVersions(newer.Header) {
		retainsPrevious := namespace.IsRetainedHandoff(previous, version) || version.PossiblyOverwrittenSaveId != 0
		isArrival := version.MovedFrom != nil && !proto.Equal(version.MovedFrom, previous.MovedFrom)
		isFence := version.SaveId == previous.SaveId
		if retainsPrevious || isArrival || isFence || version.IsTombstone || endsFile(previous, version) {
			return false
		}
		previous = version
	}
	return true
}

func (l *objectList) isLong() bool { return l != nil && len(l.objects) > recentObjectCount }

func (l *objectList) getOldest() *listedObject { return &l.objects[len(l.objects)-1] }

func (l *objectList) addOlder(object listedObject, cutoff time.Time) {
	if len(l.objects) > 0 && !object.isSuccessorOmitted {
		object.isContinued = continuesRun(object.StoredEntry, l.getOldest().StoredEntry, cutoff)
	}
	if l.isLong() && object.isContinued && l.getOldest().isContinued {
		l.objects, object.isSuccessorOmitted = l.objects[:len(l.objects)-1], true
	}
	l.objects = append(l.objects, object)
}

// getObjects returns a list that covers query.
func (r *Reader) getObjects(ctx context.Context, query objectQuery) (*objectList, error) {
	list, err := r.updateCachedList(ctx, query)
	if err != nil && ctx.Err() != nil && list.isLong() && r.isScanning.CompareAndSwap(false, true) {
		r.config.Runtime.Go(func() {
			defer r.isScanning.Store(false)
			ctx, cancel := r.config.Runtime.WithTimeout(context.WithoutCancel(ctx), backgroundScanTimeout)
			defer cancel()
			_, _ = r.updateCachedList(ctx, query) // The next request resumes the scan, and reports its error.
		})
	}
	if err != nil || query.since.IsZero() {
		return list, err
	}
	index := slices.IndexFunc(list.objects, func(object listedObject) bool { return !IsAfter(object.Header.Head, query.since) })
	if index < 0 || !list.objects[index].isSuccessorOmitted {
		return list, nil
	}
	list = &objectList{objects: slices.Clone(list.objects[:index])} // The version at query.since may be omitted.
	return list, r.extendList(ctx, list, query, "")
}

// updateCachedList reads the objects that the cached list lacks. It returns a list also with an error, and
// caches a long one so that the next call resumes it.
func (r *Reader) updateCachedList(ctx context.Context, query objectQuery) (list *objectList, err error) {
	r.mu.Lock()
	cached := r.objects.Get(query.id)
	r.mu.Unlock()
	if cached != nil && cached.objects[0].VersionID == query.entry.VersionId && cached.covers(query) {
		return cached, nil
	}
	list = &objectList{hasAllObjects: query.entry.Generation == 0}
	if cached.isLong() {
		err = r.extendList(ctx, list, query, cached.objects[0].VersionID)
		if len(list.objects) > 0 && list.getOldest().VersionID == cached.objects[0].VersionID {
			for _, object := range cached.objects[1:] {
				list.addOlder(object, query.cutoff)
			}
			list.hasAllObjects = cached.hasAllObjects
		}
	}
	if err == nil {
		err = r.extendList(ctx, list, query, "")
	}
	if len(list.objects) > 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		if cached = r.objects.Get(query.id); !cached.isLong() || list.getOldest().Header.Generation <= cached.getOldest().Header.Generation {
			r.objects.Put(query.id, list, int64(len(list.objects)))
		}
	}
	return list, err
}

// extendList adds older objects until list covers query or ends with lastVersionID.
func (r *Reader) extendList(ctx context.Context, list *objectList, query objectQuery, lastVersionID string) error {
	if list.covers(query) {
		return nil
	}
	startID, generation, pageToken, isResumed := query.entry.VersionId, query.entry.Generation, "", len(list.objects) > 0
	if isResumed {
		startID, generation, pageToken = list.getOldest().VersionID, list.getOldest().Header.Generation, list.getOldest().pageToken
	}
	for object, err := range readEntriesFromPage(ctx, r.config.Runtime, r.config.Store, query.id.key, startID, generation, pageToken) {
		if errors.Is(err, record.ErrCorrupt) && list.describesNextObject() {
			continue // Earlier versions are what a damaged file is restored from.
		}
		if err != nil {
			return err
		}
		if isResumed && object.VersionID == startID {
			continue
		}
		object.Header.Manifests = nil
		if list.addOlder(listedObject{StoredEntry: object}, query.cutoff); object.VersionID == lastVersionID || list.covers(query) {
			return nil
		}
	}
	list.hasAllObjects = true
	return nil
}

// describesNextObject reports whether the head of the next object is known, from the entry or from a fence.
func (l *objectList) describesNextObject() bool {
	if len(l.objects) == 0 {
		return true
	}
	last := l.objects[len(l.objects)-1].Header
	return last.ParentSaveId == 0 || last.ParentSaveId == last.Head.SaveId
}

// covers reports whether query.entry and the objects show the version that was current at query.since. A row and an
// object also describe the version that they replaced, which saves a listing unless it is condemned.
func (l *objectList) covers(query objectQuery) bool {
	entry, since := query.entry, query.since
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
	return wasSavedBy(oldest.Header.Head) || wasSavedBy(oldest.Header.Parent) && !oldest.LastModified.Before(query.cutoff)
}
