package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"sitefs/internal/platform"
	"sitefs/internal/replication/relay"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/internal/tools/importer"
)

const importMemoryBytes = 256 << 20

// ImportOptions configures ImportBucket.
type ImportOptions struct {
	IsDryRun bool
	// IgnoresMtime saves the request for each object's user metadata.
	IgnoresMtime bool
	// WorkDirectory gets a subdirectory that is removed after success, and resumed from otherwise.
	WorkDirectory string
	OnFinding     func(importer.Finding)
	// WatchProgress runs beside the import until ctx ends.
	WatchProgress func(ctx context.Context, getProgress func() importer.Progress)
}

// ImportBucket adopts the bucket's plain objects. It returns the counts if it went through all of
// them, which a dry run does even if it returns an error for a lifecycle rule.
func ImportBucket(ctx context.Context, configuration *config.Config, options ImportOptions, logger *slog.Logger) (progress *importer.Progress, err error) {
	bucket, store, err := configuration.OpenStore(ctx)
	if err != nil {
		return nil, err
	}
	defer bucket.Close()
	volumeID, rules, err := inspectBucket(ctx, configuration, bucket, store, options.IsDryRun)
	if err != nil {
		return nil, fmt.Errorf("check bucket %q: %w", configuration.Store.Bucket, err)
	}
	importConfig := importer.Config{Bucket: bucket, Prefix: configuration.Store.Prefix, Logger: logger, OnFinding: options.OnFinding}
	importConfig.ReadMetadata, importConfig.IgnoresMtime = bucket.ReadMetadata, options.IgnoresMtime
	var relays *relay.Client
	if relays, importConfig.Feed, err = newCommandRelayClient(ctx, configuration, bucket, volumeID, logger); err != nil {
		return nil, err
	}
	defer relays.Close()
	directory, err := createImportDirectory(options, volumeID)
	if err != nil {
		return nil, fmt.Errorf("create the work directory (see --work-directory): %w", err)
	}
	defer func() {
		if err == nil || options.IsDryRun {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()
	for name, target := range map[string]*kv.Store{"inventory": &importConfig.Inventory, "index": &importConfig.IndexKV} {
		opened, openErr := kv.OpenPebble(filepath.Join(directory, name), kv.Options{CacheBytes: importMemoryBytes, Logger: logger})
		if openErr != nil {
			return nil, fmt.Errorf("%w (is another import running?)", openErr)
		}
		defer func() { err = errors.Join(err, opened.Close()) }()
		*target = opened
	}
	return runImport(ctx, importer.New(importConfig), rules, options)
}

// inspectBucket returns the volume's ID and the lifecycle rules. A dry run needs no volume.
func inspectBucket(ctx context.Context, configuration *config.Config, bucket *s3store.Store, store objectstore.Store, isDryRun bool) (volumeID uint64, rules []s3store.LifecycleRule, err error) {
	ctx, cancel := context.WithTimeout(ctx, bucketCheckTimeout)
	defer cancel()
	if !isDryRun {
		if volumeID, err = checkStore(ctx, configuration, bucket, store); err != nil {
			return 0, nil, err
		}
	}
	err = objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) (err error) {
		rules, err = bucket.GetLifecycleRules(ctx)
		return err
	})
	return volumeID, rules, err
}

func createImportDirectory(options ImportOptions, volumeID uint64) (string, error) {
	if err := os.MkdirAll(options.WorkDirectory, 0o700); err != nil {
		return "", err
	}
	if options.IsDryRun {
		return os.MkdirTemp(options.WorkDirectory, "dry-run-")
	}
	directory := filepath.Join(options.WorkDirectory, fmt.Sprintf("volume-%016x", volumeID))
	return directory, os.MkdirAll(directory, 0o700)
}

func runImport(ctx context.Context, run *importer.Importer, rules []s3store.LifecycleRule, options ImportOptions) (*importer.Progress, error) {
	ruleErr := run.CheckLifecycleRules(rules)
	if ruleErr != nil && !options.IsDryRun {
		return nil, ruleErr
	}
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { options.WatchProgress(ctx, run.Progress) })
	defer watcher.Wait()
	defer cancel()
	work := run.Run
	if options.IsDryRun {
		work = run.DryRun
	}
	if err := work(ctx); err != nil {
		return nil, err
	}
	return new(run.Progress()), ruleErr
}
