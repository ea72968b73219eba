package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"sitefs/internal/server/config"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/internal/tools/stored"
)

const workspaceMemoryBytes = 128 << 20

// Workspace is the bucket, and the disk space of one command that needs no running gateway.
type Workspace struct {
	configuration *config.Config
	logger        *slog.Logger
	bucket        *s3store.Store
	store         objectstore.Store
	volumeID      uint64
	directory     string
	// state outlives the command. Its lock admits one command at a time.
	state   kv.Store
	closers []func() error
}

// OpenWorkspace opens the subdirectory of workDirectory for the configured volume and taskName.
func OpenWorkspace(ctx context.Context, configuration *config.Config, workDirectory, taskName string, logger *slog.Logger) (*Workspace, error) {
	w, err := newWorkspace(ctx, configuration, logger)
	if err != nil {
		return nil, err
	}
	if err := w.open(ctx, workDirectory, taskName); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

func newWorkspace(ctx context.Context, configuration *config.Config, logger *slog.Logger) (*Workspace, error) {
	limitMemory(baseMemoryBytes)
	bucket, store, err := configuration.OpenStore(ctx)
	if err != nil {
		return nil, err
	}
	w := &Workspace{configuration: configuration, logger: logger, bucket: bucket, store: store}
	w.closers = append(w.closers, func() error { bucket.Close(); return nil })
	return w, nil
}

func (w *Workspace) readVolumeID(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, bucketCheckTimeout)
	defer cancel()
	volume, err := readVolume(ctx, w.configuration, w.store)
	if err != nil {
		return fmt.Errorf("read the volume in bucket %q: %w", w.configuration.Store.Bucket, err)
	}
	w.volumeID = volume.ID
	return nil
}

func (w *Workspace) open(ctx context.Context, workDirectory, taskName string) (err error) {
	if err := w.readVolumeID(ctx); err != nil {
		return err
	}
	w.directory = filepath.Join(workDirectory, fmt.Sprintf("%s-%016x", taskName, w.volumeID))
	if err := os.MkdirAll(w.directory, 0o700); err != nil {
		return fmt.Errorf("create the work directory (see --work-directory): %w", err)
	}
	if w.state, err = w.openStore("state"); err != nil {
		return fmt.Errorf("%w (is the same command running already?)", err)
	}
	removeTemporary := func() error { return os.RemoveAll(filepath.Join(w.directory, "temporary")) }
	w.closers = append(w.closers, removeTemporary)
	return removeTemporary()
}

func (w *Workspace) openStore(name string) (kv.Store, error) {
	opened, err := kv.OpenPebble(filepath.Join(w.directory, name), kv.Options{CacheBytes: workspaceMemoryBytes, Logger: w.logger})
	if err != nil {
		return nil, err
	}
	w.closers = append(w.closers, opened.Close)
	return opened, nil
}

func (w *Workspace) openTemporaryStore(name string) (kv.Store, error) {
	return w.openStore(filepath.Join("temporary", name))
}

// openVolume returns a private index at position 0.
func (w *Workspace) openVolume(name string, derivesDirectoryTimes bool) (*stored.Volume, error) {
	indexKV, err := w.openTemporaryStore(name)
	if err != nil {
		return nil, err
	}
	volume, err := stored.Open(stored.Config{
		Bucket: w.bucket, Prefix: w.configuration.Store.Prefix, IndexKV: indexKV, Tuning: w.configuration.Feed.Tuning, Logger: w.logger,
		DerivesDirectoryTimes: derivesDirectoryTimes,
	})
	if err == nil {
		w.closers = append(w.closers, volume.Close)
	}
	return volume, err
}

// Close removes everything but the state.
func (w *Workspace) Close() (err error) {
	for _, closeResource := range slices.Backward(w.closers) {
		err = errors.Join(err, closeResource())
	}
	return err
}
