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
	"sitefs/internal/tools/stored"
)

// metadataConcurrency requests run at once. They are bound by their latency.
const metadataConcurrency = 256

// errVersionSkipped means that a listed version is no longer in the bucket, or that an export has written it.
var errVersionSkipped = errors.New("the version is not imported")

// readWriteTimes returns records without the adoptions of skipped versions.
func (m *Importer) readWriteTimes(ctx context.Context, records []*record.Record) ([]*record.Record, error) {
	err := platform.ForEach(ctx, platform.System{}, len(records), metadataConcurrency, func(ctx context.Context, index int) error {
		if adoption := records[index].GetAdoption(); adoption != nil {
			if err := m.readWriteTime(ctx, adoption.Version); !errors.Is(err, errVersionSkipped) {
				return err
			}
			records[index] = nil
			m.newCount.Add(-1)
		}
		return nil
	})
	return slices.DeleteFunc(records, func(change *record.Record) bool { return change == nil }), err
}

func (m *Importer) readMetadata(ctx context.Context, key, versionID string) (metadata map[string]string, err error) {
	store := objectstore.WithRetries(objectstore.WithPrefix(m.config.Bucket, m.config.Prefix), platform.System{})
	err = bucketcopy.ReadPlainObject(ctx, store, func() error {
		return objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) (err error) {
			metadata, err = m.config.ReadMetadata(ctx, key, versionID)
			return err
		})
	})
	return metadata, err
}

// readWriteTime gives an adopted version the time in its object's x-amz-meta-mtime, if that is valid.
// Export, rclone and s3fs write it as Unix seconds with an optional fraction. A listing does not show it.
func (m *Importer) readWriteTime(ctx context.Context, version *record.Version) error {
	// Earlier releases did not record their destinations. An object that precedes the volume is the export of another one.
	mayBeExported := version.SaveTime >= m.volumeCreationTime.UnixNano()
	if m.config.ReadMetadata == nil || m.config.IgnoresMtime && !mayBeExported {
		return nil
	}
	metadata, err := m.readMetadata(ctx, version.Content.Location.Key, version.Content.Location.VersionId)
	if errors.Is(err, bucketcopy.ErrObjectDenied) {
		m.reportFinding(FindingUnreadable, version.Content.Location.Key, "reads of the file fail, and its time is LastModified: %v", err)
		return nil
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return errVersionSkipped
	}
	if metadata[stored.ExportTokenName] != "" && mayBeExported {
		m.reportProblem(FindingExport, version.Content.Location.Key, "the key is skipped, because an export has written it without its ACL: repeat that export, or delete the key")
		return errVersionSkipped
	}
	if sinceEpoch, parseErr := time.ParseDuration(metadata["mtime"] + "s"); parseErr == nil && !m.config.IgnoresMtime {
		old := version.Metadata
		version.Metadata = newMetadata(old.FileId, old.Attributes, old.SecurityDescriptor, time.Unix(0, 0).Add(sinceEpoch))
	}
	return err
}
