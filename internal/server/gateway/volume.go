package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/enrollment"
	"sitefs/internal/replication/feed"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
)

// bucketCheckTimeout bounds `sitefs init` against a store that does not answer.
const bucketCheckTimeout = 20 * time.Second

// ErrWrongVolume means that the bucket does not hold the volume that was expected.
var ErrWrongVolume = errors.New("wrong volume")

// CreateVolume creates the bucket, turns on its versioning and creates the volume, each if needed.
// It calls waitForVersioning before its first write to a bucket without a volume.
func CreateVolume(ctx context.Context, configuration *config.Config, waitForVersioning func(context.Context) error) (feed.Volume, error) {
	isNew := false
	_, err := withBucket(ctx, configuration, func(ctx context.Context, bucket *s3store.Store, store objectstore.Store) (feed.Volume, error) {
		if err := objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) error { return prepareBucket(ctx, bucket, configuration.Store.Prefix) }); err != nil {
			return feed.Volume{}, err
		}
		if err := refuseUsedPrefix(ctx, configuration.Store.Prefix, store); err != nil {
			return feed.Volume{}, err
		}
		volume, err := feed.ReadVolume(ctx, platform.System{}, store)
		isNew = errors.Is(err, objectstore.ErrNotFound)
		return volume, err
	})
	if isNew {
		err = waitForVersioning(ctx)
	}
	if err != nil {
		return feed.Volume{}, err
	}
	return withBucket(ctx, configuration, func(ctx context.Context, bucket *s3store.Store, store objectstore.Store) (feed.Volume, error) {
		if err := verifyBucket(ctx, bucket, store); err != nil {
			return feed.Volume{}, err
		}
		if isNew { // This precedes the volume, so that no gateway can enroll itself in it.
			if err := enrollment.RequireKeys(ctx, store); err != nil {
				return feed.Volume{}, err
			}
		}
		return feed.OpenVolume(ctx, platform.System{}, store)
	})
}

// refuseUsedPrefix fails if store has no volume, but objects other than those of earlier checks and attempts.
func refuseUsedPrefix(ctx context.Context, prefix string, store objectstore.Store) error {
	isForeign := func(object objectstore.ObjectInfo) bool {
		return !strings.HasPrefix(object.Key, "probes/") && object.Key != enrollment.UpgradedKeysKey
	}
	for options := (objectstore.ListOptions{}); ; {
		var page objectstore.Page
		err := objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) (err error) {
			page, err = store.List(ctx, options)
			return err
		})
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(page.Objects, isForeign); index >= 0 {
			if _, err := feed.ReadVolume(ctx, platform.System{}, store); !errors.Is(err, objectstore.ErrNotFound) {
				return err
			}
			return fmt.Errorf("%w: store.prefix %q has no volume but the object %q, expected an unused prefix", config.ErrInvalid, prefix, prefix+page.Objects[index].Key)
		}
		if options.PageToken = page.NextPageToken; options.PageToken == "" {
			return nil
		}
	}
}

// CheckVolume verifies the bucket and returns its volume, which must exist.
func CheckVolume(ctx context.Context, configuration *config.Config) (feed.Volume, error) {
	return withBucket(ctx, configuration, func(ctx context.Context, bucket *s3store.Store, store objectstore.Store) (feed.Volume, error) {
		id, err := checkStore(ctx, configuration, bucket, store)
		if err == nil {
			err = checkLifecycle(ctx, bucket, configuration.Store.Prefix)
		}
		return feed.Volume{ID: id}, err
	})
}

func withBucket(ctx context.Context, configuration *config.Config, use func(context.Context, *s3store.Store, objectstore.Store) (feed.Volume, error)) (feed.Volume, error) {
	ctx, cancel := context.WithTimeout(ctx, bucketCheckTimeout)
	defer cancel()
	bucket, store, err := configuration.OpenStore(ctx)
	if err != nil {
		return feed.Volume{}, err
	}
	defer bucket.Close()
	volume, err := use(ctx, bucket, store)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("the store gave no valid response in %s; check store.endpoints and store.region: %w", bucketCheckTimeout, err)
	}
	if err != nil {
		err = fmt.Errorf("bucket %q: %w", configuration.Store.Bucket, err)
	}
	return volume, err
}

func prepareBucket(ctx context.Context, bucket *s3store.Store, prefix string) error {
	status, err := bucket.GetVersioningStatus(ctx)
	if errors.Is(err, objectstore.ErrAccessDenied) && bucket.CreateBucket(ctx) == nil { // It was missing.
		err = nil
	}
	if err != nil {
		return err
	}
	if err := refuseObjectLock(ctx, bucket); err != nil {
		return err
	}
	if err := checkLifecycle(ctx, bucket, prefix); err != nil || status == "Enabled" {
		return err
	}
	return bucket.EnableVersioning(ctx)
}

func checkLifecycle(ctx context.Context, bucket *s3store.Store, prefix string) error {
	return objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) error {
		rules, err := bucket.GetLifecycleRules(ctx)
		return cmp.Or(err, s3store.CheckLifecycleRules(rules, prefix))
	})
}

// checkVersionRetention checks the bucket settings that can destroy versions while a gateway runs.
func checkVersionRetention(ctx context.Context, bucket *s3store.Store, prefix string) error {
	if err := verifyVersioning(ctx, bucket); err != nil {
		return err
	}
	return checkLifecycle(ctx, bucket, prefix)
}

// refuseObjectLock passes if the policy, like that of earlier releases, does not allow the check.
func refuseObjectLock(ctx context.Context, bucket *s3store.Store) error {
	if err := objectstore.Retry(ctx, platform.System{}, bucket.CheckObjectLock); !errors.Is(err, objectstore.ErrAccessDenied) {
		return err
	}
	return nil
}

// verifyBucket checks that versioning is on and that conditions are enforced. It retries while the
// store is unreachable.
func verifyBucket(ctx context.Context, bucket *s3store.Store, store objectstore.Store) error {
	// Uploads wait for both checks, so they run at once.
	checks := platform.NewGroup(platform.System{})
	checks.Go(func() error { return objectstore.VerifyConditions(ctx, platform.System{}, store) })
	return cmp.Or(verifyVersioning(ctx, bucket), checks.Wait())
}

func verifyVersioning(ctx context.Context, bucket *s3store.Store) error {
	var status string
	err := objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) (err error) {
		status, err = bucket.GetVersioningStatus(ctx)
		return err
	})
	if err != nil {
		return err
	}
	if status != "Enabled" {
		return fmt.Errorf(`%w: versioning status is %q, expected "Enabled"`, objectstore.ErrUnsupportedStore, status)
	}
	return nil
}

// readVolume returns the bucket's volume, and explains its absence.
func readVolume(ctx context.Context, configuration *config.Config, store objectstore.Store) (feed.Volume, error) {
	volume, err := feed.ReadVolume(ctx, platform.System{}, store)
	if errors.Is(err, objectstore.ErrNotFound) {
		err = fmt.Errorf("%w: bucket %q has no volume under %q: run `sitefs init`", ErrWrongVolume, configuration.Store.Bucket, configuration.Store.Prefix)
	}
	return volume, err
}

// checkStore verifies the bucket and returns the ID of its volume. It waits for an unreachable store.
func checkStore(ctx context.Context, configuration *config.Config, bucket *s3store.Store, store objectstore.Store) (volumeID uint64, err error) {
	err = platform.RunTasks(ctx, platform.System{},
		func(ctx context.Context) error { return verifyBucket(ctx, bucket, store) },
		func(ctx context.Context) error {
			volume, err := readVolume(ctx, configuration, store)
			volumeID = volume.ID
			return err
		},
	)
	return volumeID, errors.Join(err, ctx.Err())
}
