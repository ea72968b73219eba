package doctor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/replication/feed"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/internal/storage/record"
)

const (
	// S3 refuses requests whose clock is further off than maxClockError.
	maxClockError = 15 * time.Minute
	// Beyond expectedClockError, an earlier save can keep the name in a conflict.
	expectedClockError = 5 * time.Second

	objectLockFix = "remove the default retention, and lock a backup instead (docs/backup.md)"
)

type bucketChecker struct {
	bucket   *s3store.Store
	store    objectstore.Store
	settings config.Store
}

func (c bucketChecker) listChecks() []check {
	return []check{
		{"volume", c.checkVolume}, {"versioning", c.checkVersioning}, {"conditional writes", c.checkConditions},
		{"lifecycle rules", c.checkLifecycle}, {"permissions", c.checkPermissions}, {"clock", c.checkClock},
		{"object lock", c.checkObjectLock}, {"origin", c.checkOrigin},
	}
}

func (c bucketChecker) newRequestProblem(err error) Finding {
	if errors.Is(err, objectstore.ErrAccessDenied) {
		return newProblem(SeverityError, "check store.bucket and the credentials, and apply the policy in docs/deployment.md", "%v", err)
	}
	return newProblem(SeverityError, "check store.endpoints, store.region, store.ca_file and the network", "%v", err)
}

func (c bucketChecker) checkVolume(ctx context.Context) Finding {
	volume, err := feed.ReadVolume(ctx, platform.System{}, c.store)
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		return newProblem(SeverityError, "check store.prefix, or run `sitefs init`", "bucket %q has no volume under %q", c.settings.Bucket, c.settings.Prefix)
	case errors.Is(err, record.ErrNewerFormat):
		return newProblem(SeverityError, "upgrade sitefs", "%v", err)
	case err != nil:
		return c.newRequestProblem(err)
	}
	return c.checkFormat(ctx, volume)
}

func (c bucketChecker) checkVersioning(ctx context.Context) Finding {
	status, err := c.bucket.GetVersioningStatus(ctx)
	if err != nil {
		return c.newRequestProblem(err)
	}
	if status != "Enabled" {
		return newProblem(SeverityError, "turn on versioning for the bucket, or run `sitefs init`", `status is %q, expected "Enabled"`, status)
	}
	return newPass("enabled")
}

func (c bucketChecker) checkConditions(ctx context.Context) Finding {
	err := objectstore.VerifyConditions(ctx, platform.System{}, c.store)
	if errors.Is(err, objectstore.ErrUnsupportedStore) {
		return newProblem(SeverityError, "use a versioned bucket in a store that enforces If-Match and If-None-Match on PutObject", "%v", err)
	}
	if err != nil {
		return c.newRequestProblem(err)
	}
	return newPass("If-Match and If-None-Match are enforced")
}

func (c bucketChecker) checkLifecycle(ctx context.Context) Finding {
	rules, err := c.bucket.GetLifecycleRules(ctx)
	if err != nil {
		return c.newRequestProblem(err)
	}
	if err := s3store.CheckLifecycleRules(rules, c.settings.Prefix); err != nil {
		return newProblem(SeverityError, "let only `sitefs gc` expire old versions", "%v", err)
	}
	for _, rule := range rules {
		if rule.HasUnknownTiers {
			return newProblem(SeverityWarning, "allow s3:GetIntelligentTieringConfiguration", "rule %q uses Intelligent-Tiering, and these credentials cannot read whether that archives objects", rule.ID)
		}
		if rule.ExpiresNoncurrent {
			return newProblem(SeverityWarning, "remove the rule if files under its prefix were imported",
				"rule %q expires noncurrent versions under %q after %d days, which can destroy imported files", rule.ID, rule.Prefix, rule.NoncurrentDays)
		}
	}
	return newPass("none endangers the volume")
}

func (c bucketChecker) checkObjectLock(ctx context.Context) Finding {
	switch err := c.bucket.CheckObjectLock(ctx); {
	case errors.Is(err, objectstore.ErrUnsupportedStore):
		return newProblem(SeverityError, objectLockFix, "%v", err)
	case errors.Is(err, objectstore.ErrAccessDenied):
		return newProblem(SeverityWarning, "allow s3:GetBucketObjectLockConfiguration", "unknown: these credentials cannot read the configuration")
	case err != nil:
		return c.newRequestProblem(err)
	}
	return newPass("no default retention")
}

func (c bucketChecker) checkOrigin(ctx context.Context) Finding {
	switch origin, err := bucketcopy.ReadOrigin(ctx, c.store); {
	case err != nil && !errors.Is(err, objectstore.ErrNotFound): // checkVolume reports a missing volume.
		return c.newRequestProblem(err)
	case origin.IsCopy:
		return newProblem(SeverityWarning, "run `sitefs verify` to check that the copy is complete (docs/backup.md)",
			"this bucket is a copy made on %s, and lacks the versions that were replaced before then", origin.Time.UTC().Format(time.DateOnly))
	case origin.IsOriginal:
		return newPass("the volume was created in this bucket")
	}
	return newPass("not recorded yet; the next gateway to start finds out whether this bucket is a copy")
}

// checkPermissions exercises the requests that no other check makes, and whether history is safe
// from these credentials.
func (c bucketChecker) checkPermissions(ctx context.Context) Finding {
	key := fmt.Sprintf("probes/%016x", platform.System{}.Uint64())
	var version objectstore.Version
	err := retryOnce(func() (err error) {
		version, err = c.store.Put(ctx, key, []byte("permissions"), objectstore.Condition{})
		return err
	})
	if err != nil {
		return c.newRequestProblem(err)
	}
	_, listError := c.store.List(ctx, objectstore.ListOptions{Prefix: key})
	_, versionsError := c.store.ListVersions(ctx, objectstore.ListOptions{Prefix: key})
	deleteError := retryOnce(func() error { return c.store.Delete(ctx, key, version.VersionID) })
	switch err := errors.Join(listError, versionsError); {
	case err != nil:
		return c.newRequestProblem(err)
	case deleteError == nil:
		return newProblem(SeverityWarning, "give gateways the policy in docs/deployment.md", "these credentials can delete versions, so a compromised gateway could destroy history")
	case errors.Is(deleteError, objectstore.ErrLocked):
		return newProblem(SeverityError, objectLockFix, "a new object cannot be deleted: %v", objectstore.ErrLocked)
	case !errors.Is(deleteError, objectstore.ErrAccessDenied):
		return c.newRequestProblem(deleteError)
	}
	return newPass("can read, write and list, and cannot delete versions")
}

// retryOnce repeats a request that got no answer. The store may just have closed an idle connection, and net/http then repeats only reads.
func retryOnce(send func() error) error {
	if err := send(); err == nil || objectstore.IsClassified(err) {
		return err
	}
	return send()
}

func (c bucketChecker) checkClock(ctx context.Context) Finding {
	storeTime, err := c.bucket.GetServerTime(ctx)
	if err != nil {
		return c.newRequestProblem(err)
	}
	const fix = "synchronize the clock: timedatectl set-ntp true"
	difference := time.Since(storeTime).Abs().Truncate(time.Second)
	switch {
	case difference > maxClockError:
		return newProblem(SeverityError, fix, "%v from the store's, which refuses such requests", difference)
	case difference > expectedClockError:
		return newProblem(SeverityWarning, fix, "%v from the store's, so an earlier save can keep the name in a conflict", difference)
	}
	return newPass("within %v of the store's", expectedClockError)
}
