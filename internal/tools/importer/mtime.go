package importer

import (
	"context"
	"errors"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// metadataConcurrency requests run at once. They are bound by their latency.
const metadataConcurrency = 256

func (m *Importer) readWriteTimes(ctx context.Context, records []*record.Record) error {
	return platform.ForEach(ctx, platform.System{}, len(records), metadataConcurrency, func(ctx context.Context, index int) error {
		if adoption := records[index].GetAdoption(); adoption != nil {
			return m.readWriteTime(ctx, adoption.Version)
		}
		return nil
	})
}

// readWriteTime gives an adopted version the time in its object's x-amz-meta-mtime, if that is valid.
// Export, rclone and s3fs write it as Unix seconds with an optional fraction. A listing does not show it.
func (m *Importer) readWriteTime(ctx context.Context, version *record.Version) error {
	if m.config.ReadMetadata == nil {
		return nil
	}
	var metadata map[string]string
	store := objectstore.WithRetries(objectstore.WithPrefix(m.config.Bucket, m.config.Prefix), platform.System{})
	err := bucketcopy.ReadPlainObject(ctx, store, func() error {
		return objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) (err error) {
			metadata, err = m.config.ReadMetadata(ctx, version.Content.Location.Key, version.Content.Location.VersionId)
			return err
		})
	})
	if errors.Is(err, bucketcopy.ErrObjectDenied) {
		m.reportFinding(FindingUnreadable, version.Content.Location.Key, "reads of the file fail, and its time is LastModified: %v", err)
		return nil
	}
	if errors.Is(err, objectstore.ErrNotFound) { // It was removed since the listing.
		return nil
	}
	if sinceEpoch, parseErr := time.ParseDuration(metadata["mtime"] + "s"); parseErr == nil {
		old := version.Metadata
		version.Metadata = newMetadata(old.FileId, old.Attributes, old.SecurityDescriptor, time.Unix(0, 0).Add(sinceEpoch))
	}
	return err
}
