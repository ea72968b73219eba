package maintenance

import (
	"context"
	"errors"
	"fmt"

	"sitefs/internal/platform"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// claimKey keeps gateways from uploading the same snapshot. Its holder rewrites it several times a
// round, so a claim that is unchanged after a round is abandoned. No clocks are compared.
const (
	claimKey         = index.SnapshotPrefix + "claim"
	renewalsPerRound = 8
)

func (t *Task) writeSnapshot(ctx context.Context, base index.StoredSnapshot) error {
	isClaimed, err := t.claimSnapshot(ctx, base.Position())
	if !isClaimed {
		return err
	}
	renewalContext, stopRenewal := t.config.Runtime.WithCancel(ctx)
	renewal := platform.NewGroup(t.config.Runtime)
	renewal.Go(func() error {
		for platform.Sleep(renewalContext, t.config.Runtime, t.config.CheckInterval/renewalsPerRound) == nil {
			_ = t.putClaim(renewalContext, base.Position(), objectstore.Condition{}) // A lapse only duplicates work.
		}
		return nil
	})
	start := t.config.Runtime.Now()
	snapshot, err := t.config.Index.WriteSnapshot(ctx, base)
	stopRenewal()
	if err := errors.Join(err, renewal.Wait()); err != nil {
		return err
	}
	t.config.Logger.Info("wrote a snapshot", "position", snapshot.Position(), "layer_count", len(snapshot.GetLayers()), "duration", t.config.Runtime.Now().Sub(start))
	t.updateStatistics(func(statistics *Statistics) {
		statistics.SnapshotPosition = snapshot.Position()
		statistics.SnapshotCount++
	})
	t.written.Broadcast()
	return nil
}

// claimSnapshot makes one attempt. After a network error the next round tries again.
func (t *Task) claimSnapshot(ctx context.Context, basePosition uint64) (isClaimed bool, err error) {
	ctx, cancel := t.config.Runtime.WithTimeout(ctx, t.config.CheckInterval)
	defer cancel()
	object, err := t.config.Store.Get(ctx, claimKey, objectstore.GetOptions{})
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return false, fmt.Errorf("read %s: %w", claimKey, err)
	}
	claim := new(record.SnapshotClaim)
	if err == nil && record.Decode(object.Body, claim) == nil && claim.BasePosition >= basePosition && object.ETag != t.observedClaim {
		t.observedClaim = object.ETag
		return false, nil
	}
	err = t.putClaim(ctx, basePosition, objectstore.ExpectETag(object.ETag))
	if errors.Is(err, objectstore.ErrPreconditionFailed) {
		return false, nil
	}
	return err == nil, err
}

func (t *Task) putClaim(ctx context.Context, basePosition uint64, condition objectstore.Condition) error {
	body := record.Encode(&record.SnapshotClaim{BasePosition: basePosition, Nonce: t.config.Runtime.Uint64()})
	if _, err := t.config.Store.Put(ctx, claimKey, body, condition); err != nil {
		return fmt.Errorf("write %s: %w", claimKey, err)
	}
	return nil
}

// runCleanups trims after this gateway's own snapshots, so that one gateway lists, not all of them.
// Whatever a crash or a missing permission leaves is removed after a later snapshot.
func (t *Task) runCleanups(ctx context.Context) error {
	for handledCount := uint64(0); ; {
		if err := t.written.WaitUntil(ctx, func() bool { return t.Statistics().SnapshotCount > handledCount }); err != nil {
			return err
		}
		handledCount = t.Statistics().SnapshotCount
		snapshot, err := t.config.Index.ReadLatestSnapshot(ctx)
		if err != nil {
			t.reportFailure(ctx, "trim", err)
			continue
		}
		t.reportFailure(ctx, "trim", t.trimFeed(ctx, snapshot))
		if err := platform.Sleep(ctx, t.config.Runtime, t.config.SnapshotRetention); err != nil {
			return err
		}
		t.reportFailure(ctx, "delete snapshots", t.config.Index.DeleteSupersededSnapshots(ctx, snapshot))
	}
}

func (t *Task) trimFeed(ctx context.Context, snapshot index.StoredSnapshot) error {
	log := t.config.Feed.Log()
	// A wrong local clock only changes who has to load the snapshot.
	cursor, err := log.FindCursorBefore(ctx, snapshot.Position(), t.config.Runtime.Now().Add(-t.config.FeedRetention))
	if err == nil {
		err = log.RaiseFloor(ctx, cursor)
	}
	if err == nil {
		_, err = log.DeleteTrimmed(ctx)
	}
	return err
}
