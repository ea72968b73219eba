package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/maintenance"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/internal/tools/collector"
	"sitefs/internal/tools/exporter"
	"sitefs/internal/tools/stored"
	"sitefs/internal/tools/verifier"
)

// BucketScheme starts a destination of plain objects.
const BucketScheme = "s3://"

// NewVerifier completes verifierConfig with the workspace's resources. startRepairs may follow its run.
func (w *Workspace) NewVerifier(verifierConfig verifier.Config) (_ *verifier.Verifier, startRepairs func(context.Context) error, err error) {
	var volumeErr, replayedErr error
	verifierConfig.Volume, volumeErr = w.openVolume("index", false)
	verifierConfig.Replayed, replayedErr = w.openVolume("replayed", false)
	verifierConfig.KV, err = w.openTemporaryStore("objects")
	created := verifier.New(verifierConfig)
	return created, func(ctx context.Context) error {
		return w.startRepairs(ctx, verifierConfig.Volume.Index, created.Repairs())
	}, errors.Join(volumeErr, replayedErr, err)
}

func (w *Workspace) startRepairs(ctx context.Context, state *index.Index, repairs verifier.Repairs) error {
	if repairs.NeedsSnapshot {
		if err := maintenance.RequestFullSnapshot(ctx, state, w.store); err != nil || repairs.IsIndexUnreliable {
			return err
		}
	}
	client, err := w.newFeedClient(ctx, "verify", state)
	if err != nil {
		return err
	}
	return runWithFeed(ctx, client, func(ctx context.Context) error {
		return repairs.Publish(ctx, client)
	})
}

func (w *Workspace) newFeedClient(ctx context.Context, site string, state *index.Index) (*feed.Client, error) {
	relays, feedConfig, err := newCommandRelayClient(ctx, w.configuration, w.bucket, w.volumeID, w.logger)
	if err != nil {
		return nil, err
	}
	w.closers = append(w.closers, relays.Close)
	feedConfig.Runtime, feedConfig.Store, feedConfig.Site, feedConfig.Logger = platform.System{}, w.store, site, w.logger
	feedConfig.State, feedConfig.Index = index.Follower{Index: state}, state
	return feed.NewClient(feedConfig), nil
}

// NewExporter completes exporterConfig. destination is a directory, or BucketScheme, a bucket at the
// configured endpoint and a prefix.
func (w *Workspace) NewExporter(ctx context.Context, exporterConfig exporter.Config, destination string) (_ *exporter.Exporter, err error) {
	if location, isBucket := strings.CutPrefix(destination, BucketScheme); isBucket {
		exporterConfig.Destination, err = w.openBucketDestination(ctx, location)
	} else {
		var directory *exporter.Directory
		if directory, err = exporter.OpenDirectory(destination); err == nil {
			exporterConfig.Destination, w.closers = directory, append(w.closers, directory.Close)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open the destination %q: %w", destination, err)
	}
	exporterConfig.State = w.state
	exporterConfig.Volume, err = w.openVolume("index", true)
	return exporter.New(exporterConfig), err
}

func (w *Workspace) openBucketDestination(ctx context.Context, location string) (exporter.Destination, error) {
	s3Config, volumePrefix := w.configuration.GetS3Config(), w.configuration.Store.Prefix
	bucketName, prefix, _ := strings.Cut(strings.TrimRight(location, "/")+"/", "/")
	// A store may normalize such a path, after which it could be any prefix of any bucket.
	if directory := "/" + strings.TrimRight(location, "/"); path.Clean(directory) != directory {
		return nil, fmt.Errorf(`%w: destination %q has an empty, "." or ".." component`, config.ErrInvalid, BucketScheme+location)
	}
	isOwnBucket := bucketName == s3Config.Bucket
	if isOwnBucket && (strings.HasPrefix(prefix, volumePrefix) || strings.HasPrefix(volumePrefix, prefix)) {
		return nil, fmt.Errorf("%w: prefix %q overlaps the volume's prefix %q", config.ErrInvalid, prefix, volumePrefix)
	}
	s3Config.Bucket = bucketName
	bucket, err := s3store.New(ctx, s3Config)
	if err != nil {
		return nil, err
	}
	w.closers = append(w.closers, func() error { bucket.Close(); return nil })
	ctx, cancel := context.WithTimeout(ctx, bucketCheckTimeout)
	defer cancel()
	return exporter.Bucket{Store: bucket, Prefix: prefix}, objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) error {
		_, err := bucket.List(ctx, objectstore.ListOptions{Prefix: prefix, MaxKeys: 1})
		if err == nil && isOwnBucket { // An import would show the exported files to every user.
			if _, err = w.store.Put(ctx, stored.FormatExportKey(prefix), nil, objectstore.Condition{IfAbsent: true}); errors.Is(err, objectstore.ErrPreconditionFailed) {
				return nil
			}
		}
		return err
	})
}

// NewCollector completes collectorConfig. run catches up with the feed and runs the collector.
func (w *Workspace) NewCollector(ctx context.Context, collectorConfig collector.Config) (_ *collector.Collector, run func(context.Context) error, err error) {
	volume, err := w.openVolume("index", false)
	if err != nil {
		return nil, nil, err
	}
	client, err := w.newFeedClient(ctx, collector.Site, volume.Index)
	if err != nil {
		return nil, nil, err
	}
	collectorConfig.Runtime, collectorConfig.Logger, collectorConfig.Store = platform.System{}, w.logger, w.store
	collectorConfig.Index, collectorConfig.Feed, collectorConfig.KV = volume.Index, client, w.state
	created := collector.New(collectorConfig)
	return created, func(ctx context.Context) error {
		checkContext, cancel := context.WithTimeout(ctx, bucketCheckTimeout)
		defer cancel()
		if err := cmp.Or(verifyVersioning(checkContext, w.bucket), refuseObjectLock(checkContext, w.bucket)); err != nil {
			return err
		}
		// The policy of earlier releases does not allow this check.
		if err := checkLifecycle(checkContext, w.bucket, w.configuration.Store.Prefix); errors.Is(err, objectstore.ErrAccessDenied) {
			w.logger.Warn("lifecycle rules are not checked: allow s3:GetLifecycleConfiguration")
		} else if err != nil {
			return err
		}
		// Unlike the feed client, this refuses a damaged snapshot and a feed that has lost its end.
		if err := volume.LoadSnapshot(ctx); err != nil {
			return err
		}
		if err := volume.CatchUpWithSites(ctx); err != nil {
			return err
		}
		if collectorConfig.IsDryRun {
			return created.Run(ctx)
		}
		return runWithFeed(ctx, client, created.Run)
	}, nil
}

// runWithFeed follows the feed for as long as task runs, also while it cleans up after ctx has ended.
func runWithFeed(ctx context.Context, client *feed.Client, task func(context.Context) error) error {
	feedContext, stopFeed := context.WithCancel(context.WithoutCancel(ctx))
	defer stopFeed()
	var taskErr error
	err := platform.RunTasks(feedContext, platform.System{}, client.Run, func(runContext context.Context) error {
		defer stopFeed()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(runContext, cancel)()
		if taskErr = client.WaitCaughtUp(ctx); taskErr == nil {
			taskErr = task(ctx)
		}
		return nil
	})
	return cmp.Or(err, taskErr)
}
