package feed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A gateway retires a change once it has applied the batch that holds it. That batch is displaced if the shared state
// does not include it after all: it was appended where the end of the feed had been lost, and the lost batches were
// copied back, or it re-created a trimmed key. The bucket is versioned, so it still has the batch.

// republishedKey holds an Inbox with the last republished submission of each writer, without its records.
const republishedKey = "feed-republished"

// RequestRepublish durably schedules the publication of the changes that are only in displaced batches. Call it before
// the state is replaced.
func (c *Client) RequestRepublish(ctx context.Context) error {
	c.republishRequestCount.Add(1)
	defer c.follower.changed.Broadcast()
	return c.config.Recovery.SaveRepublishRequest(ctx, true)
}

// IsRepublishing reports whether a RequestRepublish is incomplete, so that acknowledged changes may be missing from the feed.
func (c *Client) IsRepublishing() bool { return c.republishRequestCount.Load() > 0 }

func (c *Client) serveRepublishRequests(ctx context.Context) error {
	f := c.follower
	for {
		var requestCount int64
		err := f.changed.WaitUntil(ctx, withLock(&f.mu, func() bool {
			requestCount = c.republishRequestCount.Load()
			return requestCount > 0 && !f.needsSnapshot
		}))
		if err == nil {
			err = c.WaitCaughtUp(ctx)
		}
		if err == nil {
			err = c.republishDisplaced(ctx)
		}
		if err == nil {
			err = c.config.Recovery.SaveRepublishRequest(ctx, false)
		}
		if err == nil && c.republishRequestCount.Add(-requestCount) > 0 {
			err = c.config.Recovery.SaveRepublishRequest(ctx, true)
		}
		if err != nil {
			return err
		}
	}
}

// republishDisplaced publishes the changes of every site, in feed order, because one site's may depend on another's.
// Sites that do so at the same time repeat each other's records. It lists every version under batchPrefix.
func (c *Client) republishDisplaced(ctx context.Context) error {
	submissions, err := c.readDisplacedSubmissions(ctx)
	if err != nil {
		return err
	}
	var ownMakes []*record.DirectoryOperation
	for _, submission := range submissions {
		for _, change := range submission.Records {
			if operation := change.GetDirectoryOperation(); submission.Site == c.config.Site && operation.GetKind() == record.DirectoryOperation_KIND_MAKE && !operation.NeverMerge {
				ownMakes = append(ownMakes, operation)
			}
		}
	}
	if len(submissions) > 0 {
		if err := c.republishSubmissions(ctx, submissions); err != nil {
			return err
		}
	}
	return c.config.Recovery.CompleteRepublish(ctx, ownMakes)
}

// readDisplacedSubmissions returns the unapplied submissions of the suspect batches, with only the records to republish.
func (c *Client) readDisplacedSubmissions(ctx context.Context) (submissions []*record.Submission, err error) {
	versions, err := c.log.listSuspectVersions(ctx)
	if err != nil {
		return nil, err
	}
	batches := make([]*record.Batch, len(versions))
	err = platform.ForEach(ctx, c.runtime, len(versions), resolveConcurrency, func(ctx context.Context, index int) error {
		object, err := c.get(ctx, versions[index].Key, objectstore.GetOptions{VersionID: versions[index].VersionID})
		// Otherwise it was trimmed meanwhile, or is the damaged version that a repair replaced.
		if batch := (&record.Batch{}); err == nil && record.Decode(object.Body, batch) == nil {
			batch.Submissions = slices.DeleteFunc(batch.Submissions, func(submission *record.Submission) bool {
				return submission.WriterId != 0 && submission.Number <= c.config.State.LastApplied(submission.WriterId)
			})
			batches[index] = batch
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	var changes []*record.Record
	for _, batch := range batches {
		for _, submission := range batch.GetSubmissions() {
			submissions, changes = append(submissions, submission), append(changes, submission.Records...)
		}
	}
	err = platform.ForEach(ctx, c.runtime, len(changes), resolveConcurrency, func(ctx context.Context, index int) error {
		if !c.shouldRepublish(ctx, changes[index]) {
			changes[index].Kind = nil
		}
		return ctx.Err()
	})
	for _, submission := range submissions {
		submission.Records = slices.DeleteFunc(submission.Records, func(change *record.Record) bool { return change.Kind == nil })
	}
	return submissions, err
}

func (c *Client) republishSubmissions(ctx context.Context, submissions []*record.Submission) error {
	lastNumbers, _, err := c.readRepublishedNumbers(ctx)
	if err != nil {
		return err
	}
	var changes []*record.Record
	for _, submission := range submissions {
		if writerID := submission.WriterId; writerID != 0 {
			if submission.Number <= max(lastNumbers[writerID], c.config.State.LastApplied(writerID)) {
				continue
			}
			lastNumbers[writerID] = submission.Number
		}
		for _, change := range submission.Records {
			changes = append(changes, newRepublishedRecord(change))
		}
	}
	if len(changes) == 0 {
		return nil
	}
	c.logger.Warn("publishing the changes of feed batches that were replaced", "record_count", len(changes))
	if err := c.Publish(ctx, changes...); err != nil {
		return err
	}
	return c.recordRepublishedNumbers(ctx, lastNumbers)
}

func newRepublishedRecord(change *record.Record) *record.Record {
	if change.GetDirectoryOperation().GetKind() == record.DirectoryOperation_KIND_MAKE {
		// The records after a make name its ID, which nothing would replace after a merge.
		change = proto.CloneOf(change)
		change.GetDirectoryOperation().NeverMerge = true
	}
	return change
}

// readRepublishedNumbers returns the content of republishedKey by writer ID. A damaged object only causes repetitions.
func (c *Client) readRepublishedNumbers(ctx context.Context) (lastNumbers map[uint64]uint64, etag string, err error) {
	object, err := c.get(ctx, republishedKey, objectstore.GetOptions{})
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return nil, "", fmt.Errorf("read %s: %w", republishedKey, err)
	}
	lastNumbers = map[uint64]uint64{}
	if stored := (&feedpb.Inbox{}); record.Decode(object.Body, stored) == nil {
		for _, submission := range stored.Submissions {
			lastNumbers[submission.WriterId] = submission.Number
		}
	}
	return lastNumbers, object.ETag, nil
}

func (c *Client) recordRepublishedNumbers(ctx context.Context, lastNumbers map[uint64]uint64) error {
	for {
		storedNumbers, etag, err := c.readRepublishedNumbers(ctx)
		if err != nil {
			return err
		}
		for writerID, number := range lastNumbers {
			storedNumbers[writerID] = max(storedNumbers[writerID], number)
		}
		merged := &feedpb.Inbox{}
		for _, writerID := range slices.Sorted(maps.Keys(storedNumbers)) {
			merged.Submissions = append(merged.Submissions, &record.Submission{WriterId: writerID, Number: storedNumbers[writerID]})
		}
		if _, err := c.put(ctx, republishedKey, record.Encode(merged), objectstore.ExpectETag(etag)); !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return err
		}
	}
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
	floor, lastWriteTime, err := l.readFloorWriteTime(ctx)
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
			} else if sequence <= floor.Position && version.LastModified.After(lastWriteTime) {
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

// readFloorWriteTime returns the floor, and a time of the store by which every batch up to it had been written.
func (l *Log) readFloorWriteTime(ctx context.Context) (Cursor, time.Time, error) {
	floor, floorObject, err := l.readFloorObject(ctx)
	if err != nil || floor.Position == 0 {
		return floor, floorObject.LastModified, err
	}
	// The floor may have risen again since a trimmed key was re-created. The batch above it is older.
	next, err := l.get(ctx, formatBatchKey(floor.Position+1), objectstore.GetOptions{})
	if errors.Is(err, objectstore.ErrNotFound) {
		return floor, floorObject.LastModified, nil
	}
	if writeTime := next.LastModified.Add(trimDelayLeases * l.tuning.FloorLease); writeTime.Before(floorObject.LastModified) {
		return floor, writeTime, err
	}
	return floor, floorObject.LastModified, err
}
