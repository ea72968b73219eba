// Package bucketcopy finds adopted objects in a bucket that was copied object by object, which gives
// every object a new version ID.
//
// An adopted object has no hash. In the original bucket, any other version of its key has other bytes
// and must never be served in its place. In a copy, the copied version is the one with the imported ETag
// or, if ETags cannot be compared, the oldest one.
package bucketcopy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/index"
	"sitefs/internal/kv"
	"sitefs/internal/namespace"
	"sitefs/internal/objectstore"
	"sitefs/internal/platform"
	"sitefs/internal/record"
)

const (
	// originKey holds the version ID and the ETag that volumeKey, which is written once, has in the original bucket.
	originKey = "origin"
	volumeKey = "volume"
	// sampleCount files are checked before a bucket is recorded as the original.
	sampleCount = 8
)

// Origin says whether a bucket is the one in which its volume was created. Neither flag is set in the
// bucket of an earlier release, until a gateway finds that it is the original.
type Origin struct {
	IsOriginal, IsCopy bool
	// PreservesETags means that volumeKey has its original ETag, so in both buckets an ETag is a function
	// of the bytes. With SSE-KMS, for example, it is not.
	PreservesETags bool
	// Time is when the volume was created or copied.
	Time time.Time
}

// ReadOrigin reads from store, which is under the sitefs prefix.
func ReadOrigin(ctx context.Context, store objectstore.Store) (Origin, error) {
	volume, err := store.Get(ctx, volumeKey, objectstore.GetOptions{})
	if err != nil {
		return Origin{}, err
	}
	origin, original := Origin{Time: volume.LastModified}, &record.Location{}
	object, err := store.Get(ctx, originKey, objectstore.GetOptions{})
	if errors.Is(err, objectstore.ErrNotFound) {
		return origin, nil
	}
	if err == nil {
		err = record.Decode(object.Body, original)
	}
	if err != nil {
		return origin, fmt.Errorf("read %s: %w", originKey, err)
	}
	origin.IsOriginal = original.VersionId == volume.VersionID
	origin.IsCopy = !origin.IsOriginal
	origin.PreservesETags = IsSameETag(original.EtagHash, HashETag(volume.ETag))
	return origin, nil
}

// Bucket is a whole bucket whose Get finds the adopted versions of plain keys in a copy too.
type Bucket struct {
	objectstore.Store
	Runtime platform.Runtime
	// Prefix is the part of the bucket that sitefs writes.
	Prefix string
	// Index must be set before the first request.
	Index *index.Index

	// copiedIDs maps a key and its adopted version ID to the ID in this bucket.
	copiedIDs kv.Cache[[2]string, string]
}

// Get implements objectstore.Store. The caller checks the object's size.
func (b *Bucket) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	adopted := [2]string{key, options.VersionID}
	copiedID, isKnown := b.copiedIDs.Get(adopted)
	if !isKnown {
		object, err := b.Store.Get(ctx, key, options)
		if options.VersionID == "" || !errors.Is(err, objectstore.ErrNotFound) {
			return object, err
		}
		if copiedID, err = b.findCopiedID(ctx, key, options, err); err != nil {
			return object, err
		}
		b.copiedIDs.Set(adopted, copiedID, len(key)+2*len(copiedID))
	}
	options.VersionID = copiedID
	return b.Store.Get(ctx, key, options)
}

// findCopiedID returns notFoundErr if no version of key can be a copy of options.VersionID.
func (b *Bucket) findCopiedID(ctx context.Context, key string, options objectstore.GetOptions, notFoundErr error) (string, error) {
	origin, originErr := ReadOrigin(ctx, objectstore.WithPrefix(b.Store, b.Prefix))
	imported, indexErr := b.Index.GetImportedObject(key)
	if err := errors.Join(originErr, indexErr); err != nil {
		return "", err
	}
	if origin.IsOriginal {
		return "", notFoundErr
	}
	versions, err := objectstore.ListKeyVersions(ctx, b.Runtime, b.Store, key)
	if err != nil {
		return "", err
	}
	for _, version := range slices.Backward(versions) {
		if IsSameETag(options.ETagHash, HashETag(version.ETag)) {
			return version.VersionID, nil
		}
	}
	if imported != nil && imported.VersionId != options.VersionID {
		// A later version was imported. Unless it was written after the copy, it is the one that was copied.
		if _, err := b.Store.Get(ctx, key, objectstore.GetOptions{VersionID: imported.VersionId, Length: 1}); err != nil {
			return "", err
		}
	}
	oldest := versions[len(versions)-1]
	if oldest.VersionID == imported.GetVersionId() || origin.HasOtherBytes(options.ETagHash, HashETag(oldest.ETag)) {
		return "", fmt.Errorf("the key was overwritten between its import and the copy of the bucket: %w", notFoundErr)
	}
	return oldest.VersionID, nil
}

// RecordOrigin writes originKey if it is missing. The index must have caught up: the bucket is a copy
// if it lacks most of a sample of the versions that the index names.
func (b *Bucket) RecordOrigin(ctx context.Context) error {
	store := objectstore.WithPrefix(b.Store, b.Prefix)
	if _, err := store.Get(ctx, originKey, objectstore.GetOptions{}); !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	volume, volumeErr := store.Get(ctx, volumeKey, objectstore.GetOptions{})
	locations, sampleErr := b.sampleLocations(namespace.RootID, nil)
	if err := errors.Join(volumeErr, sampleErr); err != nil {
		return err
	}
	missingCount := 0
	for _, location := range locations {
		source := store
		if location.IsAdopted {
			source = b.Store
		}
		if _, err := source.Get(ctx, location.Key, objectstore.GetOptions{VersionID: location.VersionId, Length: 1}); errors.Is(err, objectstore.ErrNotFound) {
			missingCount++
		} else if err != nil && !errors.Is(err, objectstore.ErrArchived) {
			return err
		}
	}
	original := &record.Location{Key: volumeKey}
	if 2*missingCount <= len(locations) {
		original.VersionId = volume.VersionID
		original.EtagHash = HashETag(volume.ETag)
	}
	if _, err := store.Put(ctx, originKey, record.Encode(original), objectstore.Condition{IfAbsent: true}); !errors.Is(err, objectstore.ErrPreconditionFailed) {
		return err
	}
	return nil
}

// sampleLocations appends those of files beneath directoryID, until there are sampleCount.
func (b *Bucket) sampleLocations(directoryID uint64, locations []*record.Location) ([]*record.Location, error) {
	const maxChildCount = 1024
	children, err := b.Index.ListChildren(directoryID, "", maxChildCount)
	for _, child := range children {
		if err != nil || len(locations) == sampleCount {
			break
		}
		if child.Directory != nil {
			locations, err = b.sampleLocations(child.Directory.Id, locations)
		} else if content := namespace.LocateVersion(child.Entry).GetContent(); content.GetSize() > 0 {
			locations = append(locations, content.Location)
		}
	}
	return locations, err
}
