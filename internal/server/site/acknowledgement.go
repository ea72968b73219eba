package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// The local state holds the random ID of this disk, and the object key that it has registered.
	diskIDKey       = "\x00disk-id"
	registrationKey = "\x00registration"
	// acknowledgementRenewal is how often the object is rewritten to show that the disk is in use.
	acknowledgementRenewal = 24 * time.Hour
	acknowledgementTimeout = time.Minute
)

// registerDisk makes collectors wait for this gateway. It must precede the first read of the feed, so
// that a collector either sees the object or has condemned only what this gateway never shows.
func (s *Site) registerDisk(ctx context.Context) error {
	id, err := s.getState(diskIDKey)
	if err == nil && id == nil {
		id = fmt.Appendf(nil, "%016x", platform.NewID(s.config.Runtime))
		if err = s.writeState(statusTimesKey, encodeTime(0)); err == nil {
			err = s.setState(diskIDKey, id)
		}
	}
	if err != nil {
		return err
	}
	key := s.formatAcknowledgementKey(cmp.Or(s.config.Membership.DiskID, string(id)))
	s.acknowledgementKey = key
	if registered, err := s.getState(registrationKey); string(registered) == key || err != nil {
		return err
	}
	if err := s.recordMemberDisk(s.config.Membership.DiskID); err != nil {
		return err
	}
	err = objectstore.Retry(ctx, s.config.Runtime, func(ctx context.Context) error {
		_, err := s.Store.Put(ctx, key, record.Encode(&record.Acknowledgement{SupportedFormatVersion: namespace.FormatVersion}), objectstore.Condition{IfAbsent: true})
		return err
	})
	if err != nil && !errors.Is(err, objectstore.ErrPreconditionFailed) {
		return cmp.Or(ctx.Err(), fmt.Errorf("write %s: %w", key, err))
	}
	return s.setState(registrationKey, []byte(key))
}

func (s *Site) formatAcknowledgementKey(diskID string) string {
	return fmt.Sprintf("%s%s/%s", record.AcknowledgementPrefix, s.config.Name, diskID)
}

// acknowledgeCollections answers each collection once the changes from before it are stored. It also answers for
// a standby with the same journal. Collectors wait for any other member, which may have changes of its own.
func (s *Site) acknowledgeCollections(ctx context.Context) error {
	if err := s.Feed.WaitCaughtUp(ctx); err != nil {
		return err
	}
	var acknowledgedSequence uint64
	var writeTime time.Time
	var standby, acknowledgedStandby Disk
	for platform.Sleep(ctx, s.config.Runtime, time.Second) == nil {
		collection, err := s.Index.GetCollection()
		if err != nil {
			return err
		}
		sequence, now := s.Replica.Statistics().DrainedSequence, s.config.Runtime.Now()
		isAnswerDue := acknowledgedSequence < collection.GetSequence() && collection.Sequence <= sequence
		if s.config.Membership.GetStandby != nil && s.disk.hasCheckEnded.Load() { // checkDisk would take its object for that of a lost disk.
			standby = s.config.Membership.GetStandby()
			isAnswerDue = isAnswerDue || standby.ID != "" && standby != acknowledgedStandby
		}
		if !isAnswerDue && now.Sub(writeTime).Abs() < acknowledgementRenewal {
			continue
		}
		if err := s.writeAcknowledgements(ctx, sequence, standby); err != nil {
			s.config.Logger.Debug("acknowledgement was not written", "error", err)
			continue
		}
		acknowledgedSequence, acknowledgedStandby, writeTime = sequence, standby, now
	}
	return nil
}

func (s *Site) writeAcknowledgements(ctx context.Context, drainedSequence uint64, standby Disk) error {
	if standby.ID != "" { // First, so that an upgraded primary does not raise the format above that of its standby.
		if err := s.recordMemberDisk(standby.ID); err != nil {
			return err
		}
		if err := s.writeAcknowledgement(ctx, s.formatAcknowledgementKey(standby.ID), drainedSequence, standby.SupportedFormatVersion); err != nil {
			return err
		}
	}
	return s.writeAcknowledgement(ctx, s.acknowledgementKey, drainedSequence, namespace.FormatVersion)
}

func (s *Site) writeAcknowledgement(ctx context.Context, key string, drainedSequence uint64, formatVersion uint32) error {
	ctx, cancel := s.config.Runtime.WithTimeout(ctx, acknowledgementTimeout)
	defer cancel()
	// The condition keeps a delayed put from replacing a later one.
	previous, err := s.Store.Get(ctx, key, objectstore.GetOptions{Length: 1})
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	body := record.Encode(&record.Acknowledgement{DrainedSequence: drainedSequence, Holds: s.Cache.ListHolds(), SupportedFormatVersion: formatVersion})
	// A crash must not bring back a change or a hold that the acknowledgement omits.
	if err := s.Replica.Sync(ctx); err != nil {
		return err
	}
	_, err = s.Store.Put(ctx, key, body, objectstore.ExpectETag(previous.ETag))
	return err
}
