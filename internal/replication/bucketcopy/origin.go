package bucketcopy

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// originKey holds the ID and the ETag of one version of volumeKey in the original bucket. Each raise of the
	// format version adds a version, and none is deleted.
	originKey = "origin"
	volumeKey = "volume"
	// completionKey is written by the last commands of a backup.
	completionKey = "copy-complete"
	// sampleCount files are checked before a bucket is recorded as the original.
	sampleCount = 8
)

// Origin says whether a bucket is the one in which its volume was created. Neither flag is set in the
// bucket of an earlier release, until a gateway finds that it is the original.
type Origin struct {
	IsOriginal, IsCopy bool
	// PreservesETags means that in both buckets an ETag is the same function of the bytes.
	// With SSE-KMS, for example, it is not.
	PreservesETags bool
	// Time is when the volume was created or copied.
	Time time.Time
	// CompletionTime is when the last backup into this copy ended, or zero if that is not recorded.
	CompletionTime time.Time
	// findings is the output of `sitefs verify --for-copy` on the original, after that backup.
	findings []byte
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
	if !origin.IsOriginal && original.VersionId != "" {
		_, err := store.Get(ctx, volumeKey, objectstore.GetOptions{VersionID: original.VersionId})
		if origin.IsOriginal = err == nil; err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return origin, err
		}
	}
	origin.PreservesETags = preservesETags(volume, original.EtagHash)
	if origin.IsCopy = !origin.IsOriginal; origin.IsCopy {
		completion, err := store.Get(ctx, completionKey, objectstore.GetOptions{})
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return origin, err
		}
		origin.CompletionTime, origin.findings = completion.LastModified, completion.Body
	}
	return origin, nil
}

// preservesETags reports whether this bucket gives volume, at its current or an earlier format version, originalHash.
func preservesETags(volume objectstore.Object, originalHash uint32) bool {
	if IsSameETag(originalHash, HashETag(volume.ETag)) {
		return true
	}
	hashBody := func(body []byte) uint32 { return HashETag(fmt.Sprintf("%x", md5.Sum(body))) }
	message := &feedpb.Volume{}
	if HashETag(volume.ETag) != hashBody(volume.Body) || record.Decode(volume.Body, message) != nil {
		return false
	}
	for message.FormatVersion = namespace.FormatVersion; message.FormatVersion > 0; message.FormatVersion-- {
		if IsSameETag(originalHash, hashBody(record.Encode(message))) {
			return true
		}
	}
	return false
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
