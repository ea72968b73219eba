// Package maintenance writes snapshots, trims the feed and compares digests. Every gateway runs it.
// It is safe for any number to do so at once, and no failure of it stops a gateway.
package maintenance

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// Config configures a Task. Zero thresholds take their defaults.
type Config struct {
	Runtime platform.Runtime
	Logger  *slog.Logger
	Site    string
	Index   *index.Index
	Feed    *feed.Client
	// Store is the bucket under the sitefs prefix.
	Store objectstore.Store

	// CheckInterval is the mean time between rounds. The default is 10 minutes.
	CheckInterval time.Duration
	// A snapshot is due after SnapshotRecordCount feed records (default 1,000,000) or
	// SnapshotBatchCount batches (default 100,000).
	SnapshotRecordCount, SnapshotBatchCount uint64
	// FeedRetention is how long batches that a snapshot covers are kept. The default is 14 days.
	FeedRetention time.Duration
	// SnapshotRetention is how long a superseded snapshot stays loadable. The default is 6 hours.
	SnapshotRetention time.Duration
}

// Statistics describes a Task.
type Statistics struct {
	// SnapshotPosition is the position of the latest snapshot known.
	SnapshotPosition uint64
	// SnapshotCount and FailureCount count this process's snapshot attempts and failed steps.
	SnapshotCount, FailureCount uint64
	// IsDiverged means that this site's digest differs from the snapshot's or from that of most sites.
	IsDiverged bool
	// DifferingSites lists the sites whose reported digest differs from this site's.
	DifferingSites []string
}

// Task is one gateway's maintenance.
type Task struct {
	config Config
	// observedClaim is the ETag of another gateway's claim in the previous round.
	observedClaim string
	// written is signaled when this gateway has written a snapshot.
	written *platform.Signal

	mu         sync.Mutex
	statistics Statistics
}

// New returns a Task that does nothing until Run is called.
func New(config Config) *Task {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.CheckInterval = cmp.Or(config.CheckInterval, 10*time.Minute)
	config.SnapshotRecordCount = cmp.Or(config.SnapshotRecordCount, 1_000_000)
	config.SnapshotBatchCount = cmp.Or(config.SnapshotBatchCount, 100_000)
	config.FeedRetention = cmp.Or(config.FeedRetention, 14*24*time.Hour)
	config.SnapshotRetention = cmp.Or(config.SnapshotRetention, 6*time.Hour)
	return &Task{config: config, written: platform.NewSignal(config.Runtime)}
}

// Statistics returns the current statistics.
func (t *Task) Statistics() Statistics {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.statistics
}

func (t *Task) updateStatistics(update func(*Statistics)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	update(&t.statistics)
}

// Run works until ctx ends.
func (t *Task) Run(ctx context.Context) error {
	return platform.RunTasks(ctx, t.config.Runtime, t.runRounds, t.runCleanups)
}

func (t *Task) runRounds(ctx context.Context) error {
	for interval := t.config.CheckInterval; ; {
		// The jitter spreads gateways that started together.
		delay := interval/2 + time.Duration(t.config.Runtime.Uint64()%uint64(interval))
		if err := platform.Sleep(ctx, t.config.Runtime, delay); err != nil {
			return err
		}
		if t.config.Feed.IsCurrent() {
			t.reportFailure(ctx, "snapshot", t.runRound(ctx))
		}
	}
}

func (t *Task) reportFailure(ctx context.Context, step string, err error) {
	switch {
	case err == nil || ctx.Err() != nil:
	case step != "snapshot" && errors.Is(err, objectstore.ErrAccessDenied):
		t.config.Logger.Info("old objects stay in the bucket because this gateway may not delete them", "step", step, "error", err)
	default:
		t.config.Logger.Error("maintenance failed", "step", step, "error", err)
		t.updateStatistics(func(statistics *Statistics) { statistics.FailureCount++ })
	}
}

func (t *Task) runRound(ctx context.Context) error {
	snapshot, isDamaged, err := t.readLatestSnapshot(ctx)
	if err != nil {
		return err
	}
	t.updateStatistics(func(statistics *Statistics) { statistics.SnapshotPosition = snapshot.Position() })
	isSnapshotWrong, err := t.compareDigests(snapshot.GetCheckpoint())
	if err != nil {
		return err
	}
	if isSnapshotWrong || isDamaged {
		t.config.Logger.Error("replacing the snapshot", "position", snapshot.Position(), "differs_from_most_sites", isSnapshotWrong, "is_damaged", isDamaged)
		// Without its layers, the base only supplies the condition of the put.
		snapshot.Snapshot = &record.Snapshot{Checkpoint: snapshot.GetCheckpoint()}
		return t.writeSnapshot(ctx, snapshot)
	}
	current, base := t.config.Index.Checkpoint(), snapshot.GetCheckpoint()
	if current.Position < base.GetPosition() {
		return nil
	}
	if err := t.config.Index.PruneChangeLog(base.GetPosition()); err != nil {
		return err
	}
	if current.Position-base.GetPosition() < t.config.SnapshotBatchCount && current.RecordCount-base.GetRecordCount() < t.config.SnapshotRecordCount {
		return nil
	}
	return t.writeSnapshot(ctx, snapshot)
}

// compareDigests returns index.ErrDiverged if this site's state must not be spread by a snapshot.
// isSnapshotWrong means that the snapshot differs from a state that most sites, and at least two, share.
func (t *Task) compareDigests(snapshot *record.Checkpoint) (isSnapshotWrong bool, err error) {
	sites, err := t.config.Index.ListSites()
	if err != nil {
		return false, err
	}
	var differingSites []string
	agreeingCount := 1
	for _, status := range sites {
		digest, err := t.config.Index.GetDigestAt(status.Sequence)
		switch {
		case err != nil:
			return false, err
		case digest == nil || len(status.Digest) == 0 || status.IsRetired || status.Site == t.config.Site:
		case bytes.Equal(digest, status.Digest):
			agreeingCount++
		default:
			differingSites = append(differingSites, status.Site)
		}
	}
	digest, err := t.config.Index.GetDigestAt(snapshot.GetPosition())
	differsFromSnapshot := digest != nil && !bytes.Equal(digest, snapshot.Digest)
	isSnapshotWrong = differsFromSnapshot && agreeingCount > max(1, len(differingSites))
	isDiverged := len(differingSites) > agreeingCount || differsFromSnapshot && !isSnapshotWrong
	t.updateStatistics(func(statistics *Statistics) {
		statistics.IsDiverged, statistics.DifferingSites = isDiverged, differingSites
	})
	if len(differingSites) > 0 {
		t.config.Logger.Error("state digests differ", "sites", differingSites, "agreeing_count", agreeingCount)
	}
	if isDiverged {
		return false, index.ErrDiverged
	}
	return isSnapshotWrong, err
}
