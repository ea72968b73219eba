package bucketcopy

import (
	"context"
	"errors"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

// ReadCreationTime returns when the volume first appeared in store, which is under the sitefs prefix, or zero if it has none.
// Origin.Time advances with each raise of the format version.
func ReadCreationTime(ctx context.Context, runtime platform.Runtime, store objectstore.Store) (time.Time, error) {
	versions, err := objectstore.ListKeyVersions(ctx, runtime, store, volumeKey)
	if errors.Is(err, objectstore.ErrNotFound) {
		return time.Time{}, nil
	} else if err != nil {
		return time.Time{}, err
	}
	return versions[len(versions)-1].LastModified, nil
}

// ReadCopyTime returns a time that follows every object which the copying tool has written to store, a copy of a volume.
// That is when it got its manifest, or now if it has none.
func ReadCopyTime(ctx context.Context, runtime platform.Runtime, store objectstore.Store) (time.Time, error) {
	manifests, err := objectstore.ListKeyVersions(ctx, runtime, store, manifestKey)
	if errors.Is(err, objectstore.ErrNotFound) {
		return runtime.Now(), nil
	} else if err != nil {
		return time.Time{}, err
	}
	return manifests[0].LastModified, nil
}
