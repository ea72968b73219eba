package gateway

import (
	"context"
	"errors"
	"io"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/tools/snapshotcopy"
)

// NewSnapshotCopier completes copierConfig with the workspace's resources.
func (w *Workspace) NewSnapshotCopier(copierConfig snapshotcopy.Config) (*snapshotcopy.Copier, error) {
	var volumeErr, err error
	copierConfig.Volume, volumeErr = w.openVolume("index")
	copierConfig.KV, err = w.openTemporaryStore("copies")
	copierConfig.Upload = func(ctx context.Context, key string, content io.Reader, size int64) error {
		_, err := w.bucket.Upload(ctx, w.configuration.Store.Prefix+key, content, size, nil, objectstore.Condition{IfAbsent: true})
		if errors.Is(err, objectstore.ErrPreconditionFailed) { // Another file has the same content.
			return nil
		}
		return err
	}
	return snapshotcopy.New(copierConfig), errors.Join(volumeErr, err)
}
