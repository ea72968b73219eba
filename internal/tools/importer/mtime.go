package importer

import (
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// metadataConcurrency requests run at once. They are bound by their latency.
const metadataConcurrency = 256

// errVersionRemoved means that a listed version is no longer in the bucket.
var errVersionRemoved = errors.New("the version was removed since the listing")

// readWriteTimes returns records without the adoptions of removed versions.
func (m *Importer) readWriteTimes(ctx context.Context, records []*record.Record) ([]*record.Record, error) {
	err := platform.ForEach(ctx, platform.System{}, len(records), metadataConcurrency, func(ctx context.Context, index int) error {
		if adoption := records[index].GetAdoption(); adoption != nil {
			if err := m.readWriteTime(ctx, adoption.Version); !errors.Is(err, errVersionRemoved) {
				return err
			}
			records[index] = nil
			m.newCount.Add(-1)
		}
		return nil
	})
	return slices.DeleteFunc(records, func(change *record.Record) bool { return change == nil }), err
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
	if errors.Is(err, objectstore.ErrNotFound) {
		return errVersionRemoved
	}
	if sinceEpoch, parseErr := time.ParseDuration(metadata["mtime"] + "s"); parseErr == nil {
		old := version.Metadata
		version.Metadata = newMetadata(old.FileId, old.Attributes, old.SecurityDescriptor, time.Unix(0, 0).Add(sinceEpoch))
	}
	return err
}
