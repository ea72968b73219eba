package audit

import (
	"context"
	"fmt"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/objectstore"
)

const (
	// The open segment is stored again after storeInterval, or later if that would exceed maxBytesPerSecond.
	storeInterval     = 10 * time.Second
	maxBytesPerSecond = 10_000
	storeTimeout      = time.Minute
)

// Trail copies one site's Log to the bucket, and searches the records of all sites there. It is safe for concurrent use.
type Trail struct {
	log  *Log
	site string
	// store is the bucket under the sitefs prefix.
	store objectstore.Store

	// storing guards segment, which is nil unless the bucket has it as it is.
	storing *platform.Semaphore
	segment *openSegment
}

// NewTrail returns a Trail that stores nothing by itself until Run is called.
func NewTrail(log *Log, site string, store objectstore.Store) *Trail {
	return &Trail{log: log, site: site, store: store, storing: platform.NewSemaphore(platform.System{}, 1)}
}

// Run stores new records until ctx ends.
func (t *Trail) Run(ctx context.Context) error {
	for delay := storeInterval; platform.Sleep(ctx, platform.System{}, delay) == nil; {
		_, segmentBytes, err := t.storeRecords(ctx)
		if err != nil {
			t.log.logger.Debug("audit records were not stored", "error", err)
		}
		delay = max(storeInterval, time.Duration(segmentBytes)*time.Second/maxBytesPerSecond)
	}
	return nil
}

// StoreRecords returns once the bucket has every record that was added before the call. logID identifies the Log.
func (t *Trail) StoreRecords(ctx context.Context) (logID uint64, err error) {
	logID, _, err = t.storeRecords(ctx)
	return logID, err
}

func (t *Trail) storeRecords(ctx context.Context) (logID uint64, segmentBytes int, _ error) {
	if err := t.storing.Acquire(ctx); err != nil {
		return 0, 0, err
	}
	defer t.storing.Release()
	t.log.flush()
	for {
		progress, err := t.log.getProgress()
		if err != nil {
			return 0, 0, err
		}
		segment, hasMore, err := t.extendSegment(progress)
		if segment != nil && err == nil {
			segmentBytes, err = t.putSegment(ctx, segment)
		}
		if err != nil {
			t.segment = nil // Its object may have either content. The next one repeats the unconfirmed records.
		}
		if err != nil || !hasMore {
			return progress.LogID, segmentBytes, err
		}
	}
}

// extendSegment adds the unstored records to the open segment or a new one, as far as they fit. It returns nil if there are none.
func (t *Trail) extendSegment(progress progress) (extended *openSegment, hasMore bool, _ error) {
	lastSequence := progress.StoredSequence
	err := t.log.visitLinesAfter(lastSequence, func(added line) bool {
		if t.segment == nil || !t.segment.hasCapacityFor(added) {
			if hasMore = extended != nil; hasMore {
				return false
			}
			t.segment = &openSegment{segmentName: segmentName{t.site, added.Time, progress.LogID, platform.NewID(platform.System{})}, keys: filterKeys{}}
		}
		if extended = t.segment; added.Sequence > lastSequence+1 {
			detail := fmt.Sprintf("%d records were rotated out of the gateway's log, or damaged there, before they were stored", added.Sequence-lastSequence-1)
			extended.addLine(line{added.Sequence - 1, api.AuditRecord{Time: added.Time, Action: api.ActionGap, Detail: detail}})
		}
		extended.addLine(added)
		lastSequence = added.Sequence
		return true
	})
	return extended, hasMore, err
}

func (t *Trail) putSegment(ctx context.Context, segment *openSegment) (sizeBytes int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	body := segment.encode()
	// The condition keeps a delayed put from replacing a later one.
	version, err := t.store.Put(ctx, segment.formatKey(), body, objectstore.ExpectETag(segment.etag))
	if err != nil {
		return 0, err
	}
	segment.etag = version.ETag
	if err := t.log.setStoredSequence(segment.last.Sequence); err != nil {
		t.log.logger.Warn("audit records will be stored again after a restart", "error", err)
	}
	return len(body), nil
}
