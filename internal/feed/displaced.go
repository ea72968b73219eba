package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"sitefs/internal/namespace"
	"sitefs/internal/objectstore"
	"sitefs/internal/record"
)

// A gateway retires a change once it has applied the batch that holds it. That batch is displaced if the shared state
// does not include it after all: it was appended where the end of the feed had been lost, and the lost batches were
// copied back, or it re-created a trimmed key. The bucket is versioned, so it still has the batch.

// RepublishDisplaced publishes this site's changes that are only in displaced batches. Call it after the state has been
// replaced and has caught up. It lists every version under batchPrefix.
func (c *Client) RepublishDisplaced(ctx context.Context) error {
	versions, err := c.log.listSuspectVersions(ctx)
	if err != nil {
		return err
	}
	lastNumbers := map[uint64]uint64{}
	var changes []*record.Record
	for _, version := range versions {
		object, err := c.get(ctx, version.Key, objectstore.GetOptions{VersionID: version.VersionID})
		if ctx.Err() != nil {
			return ctx.Err()
		}
		batch := &record.Batch{}
		if err != nil || record.Decode(object.Body, batch) != nil {
			continue // Trimmed meanwhile, or the damaged version that a repair replaced.
		}
		for _, submission := range batch.Submissions {
			if writerID := submission.WriterId; writerID != 0 {
				if submission.Site != c.config.Site || submission.Number <= max(lastNumbers[writerID], c.config.State.LastApplied(writerID)) {
					continue
				}
				lastNumbers[writerID] = submission.Number
			}
			changes = append(changes, submission.Records...)
		}
	}
	if changes = slices.DeleteFunc(changes, func(change *record.Record) bool { return !c.shouldRepublish(ctx, change) }); len(changes) > 0 {
		c.logger.Warn("publishing the changes of feed batches that were replaced", "record_count", len(changes), "first_key", versions[0].Key)
	}
	for _, change := range changes {
		// The records after a make name its ID, which nothing would replace after a merge.
		if operation := change.GetDirectoryOperation(); operation.GetKind() == record.DirectoryOperation_KIND_MAKE {
			operation.NeverMerge = true
		}
	}
	return errors.Join(ctx.Err(), c.Publish(ctx, changes...))
}

// shouldRepublish selects the records that carry a user's change. The apply function tolerates their repetition.
func (c *Client) shouldRepublish(ctx context.Context, change *record.Record) bool {
	switch kind := change.Kind.(type) {
	case *record.Record_Outcome:
		// A bucket that several backups were synced to has batches whose entry objects it never had.
		_, err := c.get(ctx, namespace.GetEntryKey(kind.Outcome).ObjectKey(), objectstore.GetOptions{VersionID: kind.Outcome.VersionId, Length: 1})
		return err == nil
	case *record.Record_Intent, *record.Record_MetadataChange, *record.Record_DirectoryOperation, *record.Record_Report:
		return true
	}
	return false
}

// listSuspectVersions returns, in feed order, the versions of the keys that were written twice, deleted, or
// written after they had been trimmed.
func (l *Log) listSuspectVersions(ctx context.Context) (suspects []objectstore.ObjectInfo, err error) {
	floor, floorObject, err := l.readFloorObject(ctx)
	if err != nil {
		return nil, err
	}
	var previous objectstore.ObjectInfo
	add := func(version objectstore.ObjectInfo) {
		if !version.IsDeleteMarker && (len(suspects) == 0 || suspects[len(suspects)-1] != version) {
			suspects = append(suspects, version)
		}
	}
	err = l.listPages(ctx, l.store.ListVersions, batchPrefix, func(versions []objectstore.ObjectInfo) (bool, error) {
		for _, version := range versions {
			sequence, err := strconv.ParseUint(strings.TrimPrefix(version.Key, batchPrefix), 10, 64)
			if err != nil {
				continue
			}
			if version.Key == previous.Key {
				add(previous)
				add(version)
			} else if sequence <= floor.Position && version.LastModified.After(floorObject.LastModified) {
				add(version)
			}
			previous = version
		}
		return true, nil
	})
	if err != nil {
		return nil, fmt.Errorf("list the versions under %s: %w", batchPrefix, err)
	}
	return suspects, nil
}

// republishAfterTrims calls RepublishDisplaced whenever a snapshot has replaced trimmed batches. A process that was
// paused with its clocks stopped has trusted its floor lease for too long.
func (c *Client) republishAfterTrims(ctx context.Context) error {
	f := c.follower
	for handledCount := 0; ; {
		err := f.changed.WaitUntil(ctx, withLock(&f.mu, func() bool {
			isDue := f.trimmedLoadCount > handledCount
			handledCount = f.trimmedLoadCount
			return isDue
		}))
		if err == nil {
			err = c.RepublishDisplaced(ctx)
		}
		if err != nil {
			return err
		}
	}
}
