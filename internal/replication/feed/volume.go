package feed

import (
	"context"
	"errors"
	"fmt"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	volumeKey           = "volume"
	volumeFormatVersion = namespace.FormatVersion
)

// Volume identifies one shared namespace and the layout of its bucket.
type Volume struct {
	ID            uint64
	FormatVersion uint32
}

// ReadVolume reads the volume object. It returns objectstore.ErrNotFound if there is none, and
// record.ErrNewerFormat if this program is too old for it. It retries until ctx ends.
func ReadVolume(ctx context.Context, runtime platform.Runtime, store objectstore.Store) (Volume, error) {
	var object objectstore.Object
	err := objectstore.Retry(ctx, runtime, func(ctx context.Context) (err error) {
		object, err = store.Get(ctx, volumeKey, objectstore.GetOptions{})
		return err
	})
	if err != nil {
		return Volume{}, fmt.Errorf("read %s: %w", volumeKey, err)
	}
	return decodeVolume(object.Body)
}

func decodeVolume(body []byte) (Volume, error) {
	message := &feedpb.Volume{}
	if err := record.Decode(body, message); err != nil {
		return Volume{}, fmt.Errorf("read %s: %w", volumeKey, err)
	}
	if message.FormatVersion > volumeFormatVersion {
		return Volume{}, fmt.Errorf("%w: the volume has format version %d and the maximum supported is %d; upgrade sitefs",
			record.ErrNewerFormat, message.FormatVersion, volumeFormatVersion)
	}
	return Volume{ID: message.Id, FormatVersion: message.FormatVersion}, nil
}

// OpenVolume is like ReadVolume, but creates the volume if there is none, with a first feed batch that
// selects the newest format. Concurrent callers agree.
func OpenVolume(ctx context.Context, runtime platform.Runtime, store objectstore.Store) (Volume, error) {
	if volume, err := ReadVolume(ctx, runtime, store); !errors.Is(err, objectstore.ErrNotFound) {
		return volume, err
	}
	body := record.Encode(&feedpb.Volume{FormatVersion: volumeFormatVersion, Id: platform.NewID(runtime)})
	err := objectstore.Retry(ctx, runtime, func(ctx context.Context) error {
		_, err := store.Put(ctx, volumeKey, body, objectstore.Condition{IfAbsent: true})
		return err
	})
	if err != nil && !errors.Is(err, objectstore.ErrPreconditionFailed) {
		return Volume{}, fmt.Errorf("create %s: %w", volumeKey, err)
	}
	volume, err := ReadVolume(ctx, runtime, store)
	if err == nil && volume.FormatVersion == volumeFormatVersion { // An older release may have won the race.
		_, _, err = NewLog(runtime, store, nil, Tuning{}).Append(ctx, Cursor{}, namespace.NewFormatVersionRecord())
	}
	return volume, err
}

// RaiseVolumeFormat gives the volume object, if there is one, the formatVersion that the feed has been
// raised to. An older release then stops before it registers or writes anything.
func RaiseVolumeFormat(ctx context.Context, store objectstore.Store, formatVersion uint32) error {
	object, err := store.Get(ctx, volumeKey, objectstore.GetOptions{})
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil
	}
	message := &feedpb.Volume{}
	if err == nil {
		err = record.Decode(object.Body, message)
	}
	if err == nil && message.FormatVersion < formatVersion {
		message.FormatVersion = formatVersion
		_, err = store.Put(ctx, volumeKey, record.Encode(message), objectstore.ExpectETag(object.ETag))
	}
	return err
}
