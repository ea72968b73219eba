package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/backuphold"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	floorKey = "feed-floor"
	// trimDelayLeases is the margin for clock rates: deletion starts this many leases after the raise.
	trimDelayLeases = 10
	// storeClockLeases is the duration of a floorLease on the store's clock, which is coarse and differs between servers.
	storeClockLeases      = trimDelayLeases / 2
	trimDeleteConcurrency = 32
)

// floorLease is a read of the floor. It proves for a while that no key above floor has been deleted: the floor was
// raised after the read started, if at all, and deletion waits for trimDelayLeases.
type floorLease struct {
	floor Cursor
	// startTime is when the read started, and storeTime the store's clock in its response.
	startTime, storeTime time.Time
}

// ReadFloor returns the last position that may have been deleted.
func (l *Log) ReadFloor(ctx context.Context) (Cursor, error) {
	floor, _, err := l.readFloorObject(ctx)
	return floor, err
}

func (l *Log) readFloorObject(ctx context.Context) (Cursor, objectstore.Object, error) {
	lease := floorLease{startTime: l.runtime.Now()}
	message := &feedpb.Floor{}
	object, err := l.get(ctx, floorKey, objectstore.GetOptions{})
	lease.storeTime = objectstore.GetResponseTime(object.Version, err)
	if err == nil {
		err = record.Decode(object.Body, message)
	}
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return Cursor{}, object, fmt.Errorf("read %s: %w", floorKey, err)
	}
	lease.floor = Cursor{Position: message.Position, Hash: message.Hash}
	l.mu.Lock()
	defer l.mu.Unlock()
	if lease.floor.Position >= l.floorLease.floor.Position {
		l.floorLease = lease
	}
	return lease.floor, object, nil
}

// checkFloor returns ErrTrimmed unless the key of sequence had never been deleted when the caller's request for it
// completed. storeTime is the store's clock in the response to that request. A valid lease saves the read.
func (l *Log) checkFloor(ctx context.Context, sequence uint64, storeTime time.Time) error {
	l.mu.Lock()
	lease, floor := l.floorLease, l.floorLease.floor
	l.mu.Unlock()
	// The monotonic clock stops while a machine is suspended, so the wall clock is checked too.
	isValidLocally := isWithin(l.runtime, lease.startTime, l.tuning.FloorLease) && isWithin(l.runtime, lease.startTime.Round(0), l.tuning.FloorLease)
	// Both stop in a frozen virtual machine, but the store's does not.
	isValidAtStore := !lease.storeTime.IsZero() && storeTime.Sub(lease.storeTime).Abs() < storeClockLeases*l.tuning.FloorLease
	if !isValidLocally || !isValidAtStore || l.tuning.DisableFloorLease {
		var err error
		if floor, err = l.ReadFloor(ctx); err != nil {
			return err
		}
	}
	if sequence <= floor.Position {
		return fmt.Errorf("%w: sequence %d, floor %d", ErrTrimmed, sequence, floor.Position)
	}
	return nil
}

// renewFloorLease keeps floor reads off the latency path.
func (l *Log) renewFloorLease(ctx context.Context) error {
	for {
		if _, err := l.ReadFloor(ctx); err != nil {
			return err
		}
		if err := platform.Sleep(ctx, l.runtime, l.tuning.FloorLease/2); err != nil {
			return err
		}
	}
}

// RaiseFloor makes gateways that have not reached cursor load a snapshot. The caller guarantees that
// the latest snapshot is at or after cursor. The floor never decreases.
func (l *Log) RaiseFloor(ctx context.Context, cursor Cursor) error {
	body := record.Encode(&feedpb.Floor{Position: cursor.Position, Hash: cursor.Hash})
	for {
		floor, object, err := l.readFloorObject(ctx)
		if err != nil || floor.Position >= cursor.Position {
			return err
		}
		if _, err := l.put(ctx, floorKey, body, objectstore.ExpectETag(object.ETag)); !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return err
		}
	}
}

// FindCursorBefore returns the last position up to limit that the bucket stored before cutoff, or
// the floor if there is none.
func (l *Log) FindCursorBefore(ctx context.Context, limit uint64, cutoff time.Time) (Cursor, error) {
	cursor, err := l.ReadFloor(ctx)
	for err == nil && cursor.Position < limit {
		middle := cursor.Position + (limit-cursor.Position+1)/2
		var object objectstore.Object
		if object, err = l.get(ctx, formatBatchKey(middle), objectstore.GetOptions{}); err != nil {
			break
		}
		if object.LastModified.Before(cutoff) {
			cursor = Cursor{Position: middle, Hash: newStoredBatch(nil, object.Body).hash}
			err = l.checkFloor(ctx, middle, object.ResponseTime)
		} else {
			limit = middle - 1
		}
	}
	return cursor, err
}

// DeleteTrimmed waits until no floor lease can predate the current floor (ten minutes by default),
// then deletes the batches and segments up to it. It is safe to interrupt and to run concurrently.
// Without permission to delete it returns objectstore.ErrAccessDenied, and the feed still works.
// A batch that was written after the floor stays until the next raise, since its changes may await republication.
// It deletes nothing if a running backup may have an earlier floor.
func (l *Log) DeleteTrimmed(ctx context.Context) (deletedCount int, err error) {
	floor, floorObject, err := l.readFloorObject(ctx)
	if err != nil || floor.Position == 0 {
		return 0, err
	}
	if err := platform.Sleep(ctx, l.runtime, trimDelayLeases*l.tuning.FloorLease); err != nil {
		return 0, err
	}
	if backups, err := backuphold.ReadLimit(ctx, l.runtime, l.store); err != nil || backups.IsDuringBackup(floorObject.LastModified) {
		return 0, err
	}
	for _, prefix := range []string{batchPrefix, SegmentPrefix} {
		endKey := fmt.Sprintf("%s%020d", prefix, floor.Position+1)
		err := l.listPages(ctx, l.store.ListVersions, prefix, func(objects []objectstore.ObjectInfo) (bool, error) {
			count := 0
			for count < len(objects) && objects[count].Key < endKey {
				count++
			}
			trimmed := slices.DeleteFunc(slices.Clone(objects[:count]), func(object objectstore.ObjectInfo) bool {
				return prefix == batchPrefix && object.LastModified.After(floorObject.LastModified)
			})
			deletedCount += len(trimmed)
			return count == len(objects), platform.ForEach(ctx, l.runtime, len(trimmed), trimDeleteConcurrency, func(ctx context.Context, index int) error {
				return l.deleteVersion(ctx, trimmed[index])
			})
		})
		if err != nil {
			return deletedCount, fmt.Errorf("delete %s up to sequence %d: %w", prefix, floor.Position, err)
		}
	}
	return deletedCount, nil
}

// deleteVersion tries to delete one version for at most attemptTimeout.
func (b *bucket) deleteVersion(ctx context.Context, object objectstore.ObjectInfo) error {
	ctx, cancel := b.runtime.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	err := objectstore.Retry(ctx, b.runtime, func(ctx context.Context) error { return b.store.Delete(ctx, object.Key, object.VersionID) })
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil
	}
	return err
}
