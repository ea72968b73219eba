// Package collector deletes what the retention period no longer covers. A run finds candidates,
// condemns them through the feed, waits until every gateway has acknowledged that, checks the
// references again and deletes: first for entry versions, then for packs. It keeps nothing in the
// bucket that a crash would leave wrong. docs/garbage-collection.md has the safety argument.
package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/fleet"
	"sitefs/internal/replication/retention"
	"sitefs/internal/storage/backuphold"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// Site is the site name under which a collector writes to the feed.
const Site = "gc"

var (
	// ErrNotAcknowledged means that a gateway did not answer within Config.WaitTimeout.
	ErrNotAcknowledged = errors.New("not every gateway has acknowledged the collection")
	// ErrSuperseded means that another collector has started, so this one must not delete.
	ErrSuperseded = errors.New("another collector has started")
	// ErrInvalidRelease means that Config.Release cannot be applied.
	ErrInvalidRelease = errors.New("cannot release retained versions")
)

// Release ends the retention of handoff versions, also of those that are marked as possibly overwritten.
type Release struct {
	// Path is a file, or a directory with everything beneath it. It is slash-separated, and "" is the root.
	Path string
	// MinAge is how long ago a version must have been replaced or deleted.
	MinAge time.Duration
}

// Config configures a Collector. Zero values take their defaults, except for Retention.
type Config struct {
	Runtime platform.Runtime
	Logger  *slog.Logger
	// Store is the bucket under the sitefs prefix, with permission to delete versions.
	Store objectstore.Store
	// Index has caught up with the feed, and Feed keeps it current. A dry run does not use Feed.
	Index *index.Index
	Feed  *feed.Client
	// KV is working space. If it is kept, the next run reads only new entry objects.
	KV kv.Store

	// Retention is how long a version is kept after it was replaced or deleted.
	Retention time.Duration
	// HandoffRetention replaces Retention, if it is longer, for a version that another author replaced or
	// deleted. The default is retention.DefaultHandoffPeriod.
	HandoffRetention time.Duration
	Release          *Release
	IsDryRun         bool
	// WaitTimeout bounds each of the two waits for the gateways. The default is 1 hour.
	WaitTimeout time.Duration
	// MinPackAge must exceed the gateways' cache.Config.MaxResumeAge. The default is 48 hours.
	MinPackAge time.Duration
	// ReplacedDiskTimeout is how long a silent disk is waited for although another disk of its site
	// answers. The default is 30 days.
	ReplacedDiskTimeout time.Duration
	// SnapshotRetention is how long a superseded snapshot stays loadable. The default is 6 hours.
	SnapshotRetention time.Duration
	// Concurrency is the number of parallel requests. The default is 512.
	Concurrency int
}

// Phase is a step of a run.
type Phase string

// The phases.
const (
	PhaseCleanUp        Phase = "clean up"
	PhaseFindVersions   Phase = "find old versions"
	PhaseWait           Phase = "wait for gateways"
	PhaseDeleteVersions Phase = "delete old versions"
	PhaseFindPacks      Phase = "find unused packs"
	PhaseDeletePacks    Phase = "delete unused packs"
)

// Progress counts the work of a run. A dry run counts what it would delete.
type Progress struct {
	Phase Phase `json:"phase"`
	// AwaitedGateways describes the gateways that have not acknowledged the collection.
	AwaitedGateways []string `json:"awaited_gateways,omitempty"`
	ListedCount     int64    `json:"listed_versions"`
	ReadCount       int64    `json:"read_headers"`
	VersionCount    int64    `json:"deleted_versions"`
	TombstoneCount  int64    `json:"deleted_tombstones"`
	PackCount       int64    `json:"deleted_packs"`
	// OtherCount counts feed batches and bookkeeping objects, but not the shards of snapshots.
	OtherCount int64 `json:"deleted_other_objects"`
	// DeletedBytes covers versions and packs.
	DeletedBytes int64 `json:"deleted_bytes"`
	// HeldCount counts old versions and packs that a report or a gateway still uses.
	HeldCount int64 `json:"held_objects"`
	// RetainedCount counts the old entry object versions that are kept for handoff versions.
	RetainedCount int64 `json:"retained_versions"`
	// BackupTime is the start of a running backup. The run collects only what it would have collected then.
	BackupTime time.Time `json:"backup_time,omitzero"`
}

// Collector is one run.
type Collector struct {
	config Config
	// startTime is on the store's clock, or the local one if that is earlier. It is not after the start of a running backup.
	startTime, cutoff time.Time
	// condemnation holds the limits that the next collection publishes.
	condemnation *record.Collection
	history      *history.Reader
	isBucketCopy bool

	mu       sync.Mutex
	progress Progress
}

// New returns a Collector on which to call Run once.
func New(config Config) *Collector {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.WaitTimeout, config.MinPackAge = cmp.Or(config.WaitTimeout, time.Hour), cmp.Or(config.MinPackAge, 48*time.Hour)
	config.ReplacedDiskTimeout = cmp.Or(config.ReplacedDiskTimeout, fleet.ReplacedDiskTimeout)
	config.SnapshotRetention, config.Concurrency = cmp.Or(config.SnapshotRetention, 6*time.Hour), cmp.Or(config.Concurrency, 512)
	config.Store = objectstore.WithRetries(config.Store, config.Runtime)
	config.HandoffRetention = cmp.Or(config.HandoffRetention, retention.DefaultHandoffPeriod)
	return &Collector{config: config, history: history.NewReader(history.Config{Runtime: config.Runtime, Index: config.Index, Store: config.Store})}
}

// Progress returns the counts so far. It may be called during a run.
func (c *Collector) Progress() Progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.progress
}

func (c *Collector) updateProgress(update func(*Progress)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	update(&c.progress)
}

func (c *Collector) setPhase(phase Phase) {
	c.config.Logger.Debug("collector phase", "phase", phase)
	c.updateProgress(func(progress *Progress) { progress.Phase = phase })
}

// Run collects. After any error, what it has deleted was safe to delete.
func (c *Collector) Run(ctx context.Context) (err error) {
	if c.config.Retention <= 0 {
		return fmt.Errorf("retention is %v, expected more than 0s", c.config.Retention)
	}
	c.setPhase(PhaseCleanUp)
	if err := errors.Join(c.readStartTime(ctx), c.clearPlan()); err != nil {
		return err
	}
	if !c.config.IsDryRun {
		backups, err := c.readBackupLimit(ctx)
		if err != nil {
			return err
		}
		if backups.IsDuringBackup(c.startTime) {
			c.startTime = backups.StartTime
			c.updateProgress(func(progress *Progress) { progress.BackupTime = backups.StartTime })
		}
	}
	c.cutoff = c.startTime.Add(-c.config.Retention)
	if release := c.config.Release; release != nil {
		c.config.Release = &Release{MinAge: release.MinAge}
		if c.config.Release.Path, err = c.getStoredPath(release.Path); err != nil {
			return err
		}
	}
	if c.condemnation, err = c.newCondemnation(); err != nil {
		return err
	}
	// The cleanup needs no gateway, and spends most of its time waiting for floor leases to end.
	cleanup := platform.NewGroup(c.config.Runtime)
	cleanup.Go(func() error { return c.cleanUp(ctx) })
	if err = c.collectVersions(ctx); err == nil {
		err = c.collectPacks(ctx)
	}
	c.setPhase(PhaseCleanUp)
	return errors.Join(err, cleanup.Wait())
}

// readStartTime takes the earlier of two clocks, so that one wrong clock cannot shorten the retention.
func (c *Collector) readStartTime(ctx context.Context) error {
	if c.startTime = c.config.Runtime.Now(); c.config.IsDryRun {
		return nil
	}
	key := fmt.Sprintf("%s%016x", probePrefix, c.config.Runtime.Uint64())
	err := objectstore.Retry(ctx, c.config.Runtime, func(ctx context.Context) error {
		_, err := c.config.Store.Put(ctx, key, []byte("clock"), objectstore.Condition{})
		return err
	})
	if err != nil {
		return fmt.Errorf("write %q: %w", key, err)
	}
	probe, err := c.config.Store.Get(ctx, key, objectstore.GetOptions{})
	if err != nil {
		return err
	}
	if probe.LastModified.Before(c.startTime) {
		c.startTime = probe.LastModified
	}
	// This also shows, before anything is condemned, that the credentials may delete.
	return c.deleteVersion(ctx, key, probe.VersionID)
}

// readBackupLimit must follow the listing of what it is applied to. A dry run ignores backups, since it releases no expired hold.
func (c *Collector) readBackupLimit(ctx context.Context) (backuphold.Limit, error) {
	if c.config.IsDryRun {
		return backuphold.Limit{}, nil
	}
	return backuphold.ReadLimit(ctx, c.config.Runtime, c.config.Store)
}

// omitHeldVersions returns garbage without what a backup reads. garbage is a suffix of versions, which are those of one key, newest first.
func omitHeldVersions(backups backuphold.Limit, versions, garbage []objectstore.ObjectInfo) []objectstore.ObjectInfo {
	return versions[max(backups.CountHeld(versions), len(versions)-len(garbage)):]
}

func (c *Collector) deleteVersion(ctx context.Context, key, versionID string) error {
	if versionID == "" { // That would hide the current version behind a delete marker.
		return fmt.Errorf("%w: %q was listed without a version ID", objectstore.ErrUnsupportedStore, key)
	}
	if c.config.IsDryRun {
		return nil
	}
	err := objectstore.Retry(ctx, c.config.Runtime, func(ctx context.Context) error { return c.config.Store.Delete(ctx, key, versionID) })
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return fmt.Errorf("delete version %q of %q: %w", versionID, key, err)
	}
	return nil
}
