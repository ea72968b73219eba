package references

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// Prefix is where the lists are in the store.
	Prefix = "references/"
	// Lifetime is how long a list outlives its last put. One that is in use is stored again after renewalAge.
	Lifetime   = 180 * 24 * time.Hour
	renewalAge = Lifetime / 2

	// maxListBytes bounds an encoded list.
	maxListBytes = 512 << 10
	// cacheTimeout is how long the result of a request for a list, also its absence, is reused.
	cacheTimeout = 10 * time.Minute
	// putInterval is the least time between a site's puts, and maxObservationCount how many may wait. Others are dropped.
	putInterval         = 5 * time.Second
	maxObservationCount = 64
	requestTimeout      = 30 * time.Second
)

// observation is the list that an ended trace yields for a document.
type observation struct {
	document namespace.Key
	list     *record.ReferenceList
}

// storedList is what the store had for a document at requestTime. list is nil if that was nothing valid.
type storedList struct {
	list                 *record.ReferenceList
	putTime, requestTime time.Time
	// latency is how long the request took.
	latency time.Duration
}

// formatKey uses the name of document, because a save that deletes it and creates it again changes its ID.
func formatKey(document namespace.Key) string {
	return fmt.Sprintf("%s%016x-%016x", Prefix, document.DirectoryID, xxhash.Sum64String(document.Name))
}

func getReferenceKey(reference *record.Reference) namespace.Key {
	return namespace.Key{DirectoryID: reference.DirectoryId, Name: reference.Name}
}

// getList makes at most one request.
func (t *Tracker) getList(ctx context.Context, document namespace.Key) (storedList, error) {
	now, key := t.config.Runtime.Now(), formatKey(document)
	if cached, isCached := t.storedLists.Get(document); isCached && now.Sub(cached.requestTime).Abs() < cacheTimeout {
		return cached, nil
	}
	if !t.config.MayPrefetch() {
		return storedList{}, fmt.Errorf("get %q: the store is unreachable or throttling", key)
	}
	ctx, cancel := t.config.Runtime.WithTimeout(ctx, requestTimeout)
	defer cancel()
	object, err := t.config.Store.Get(ctx, key, objectstore.GetOptions{Length: maxListBytes})
	stored := storedList{putTime: object.LastModified, requestTime: now, latency: t.config.Runtime.Now().Sub(now)}
	switch {
	case errors.Is(err, objectstore.ErrNotFound), errors.Is(err, objectstore.ErrInvalidRange), errors.Is(err, objectstore.ErrArchived):
	case err != nil:
		return storedList{}, fmt.Errorf("get %q: %w", key, err)
	default:
		if stored.list, err = decodeList(object.Body); err != nil {
			t.config.Logger.Warn("ignoring a reference list", "key", key, "error", err)
		}
	}
	t.cacheList(document, stored, len(object.Body))
	return stored, nil
}

func (t *Tracker) cacheList(document namespace.Key, stored storedList, encodedBytes int) {
	const overheadBytes = 128 // Of a decoded message.
	t.storedLists.Set(document, stored, encodedBytes+overheadBytes*(1+len(stored.list.GetReferences())))
}

func decodeList(encoded []byte) (*record.ReferenceList, error) {
	list := &record.ReferenceList{}
	if err := record.Decode(encoded, list); err != nil {
		return nil, err
	}
	if len(list.References) > maxReferenceCount {
		return nil, fmt.Errorf("list has %d references, expected at most %d", len(list.References), maxReferenceCount)
	}
	return list, nil
}

// truncateAndEncode removes references from the end of list until it fits in maxListBytes.
func truncateAndEncode(list *record.ReferenceList) []byte {
	for {
		encoded := record.Encode(list)
		if len(encoded) <= maxListBytes {
			return encoded
		}
		list.References = list.References[:len(list.References)*3/4]
	}
}

func (t *Tracker) storeObservations(ctx context.Context) error {
	var next observation
	takeNext := func() bool {
		if len(t.observations) == 0 {
			return false
		}
		next, t.observations = t.observations[0], t.observations[1:]
		return true
	}
	for t.waitUntil(ctx, t.observationAdded, takeNext) == nil {
		// There is no retry, because the next open of the document repeats the observation.
		if err := t.storeObservation(priority.AddWork(ctx, priority.BackgroundBytes), next); err != nil {
			t.config.Logger.Debug("reference list was not stored", "error", err)
		}
	}
	return nil
}

// storeObservation returns putInterval after its put, if it makes one. Of two sites' racing puts, either may win.
func (t *Tracker) storeObservation(ctx context.Context, observed observation) error {
	runtime, key, encoded := t.config.Runtime, formatKey(observed.document), truncateAndEncode(observed.list)
	stored, err := t.getList(ctx, observed.document)
	if err != nil {
		return err
	}
	now := runtime.Now()
	isCurrent := coversList(stored.list, observed.list) && now.Sub(stored.putTime) < renewalAge
	if isCurrent || !t.config.MayPrefetch() {
		return nil
	}
	putContext, cancel := runtime.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if _, err = t.config.Store.Put(putContext, key, encoded, objectstore.Condition{}); err == nil {
		t.cacheList(observed.document, storedList{observed.list, now, now, stored.latency}, len(encoded))
	} else {
		err = fmt.Errorf("put %q: %w", key, err)
	}
	return errors.Join(err, platform.Sleep(ctx, runtime, putInterval))
}

// coversList reports whether stored, which may be nil, has every file of observed. The order may differ, because an
// application may load in parallel. So may the count, because a client does not read what it has cached itself.
func coversList(stored, observed *record.ReferenceList) bool {
	isStored := map[namespace.Key]bool{}
	for _, reference := range stored.GetReferences() {
		isStored[getReferenceKey(reference)] = true
	}
	for _, reference := range observed.References {
		if !isStored[getReferenceKey(reference)] {
			return false
		}
	}
	return true
}
