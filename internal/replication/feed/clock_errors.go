package feed

import (
	"context"
	"maps"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// clockWindow on each side of an instant includes a status of every connected site.
	clockWindow = 20 * time.Second
	// maxClockBatchCount bounds the reads of one FindClockErrors, and clockReadCount those in parallel.
	maxClockBatchCount, clockReadCount = 8192, 64
	// maxClockError is what S3 tolerates in a signature. A larger difference is that of a batch that was copied.
	maxClockError = 15 * time.Minute
)

// FindClockErrors returns how far the clock of each site was ahead of the store's around instant, if a status up to
// position end proves a difference of minError. After an error, the result has what was found until then.
func (l *Log) FindClockErrors(ctx context.Context, end uint64, instant time.Time, minError time.Duration) (map[string]time.Duration, error) {
	start, err := l.FindCursorBefore(ctx, end, instant.Add(-clockWindow))
	offsets := map[string]time.Duration{} // 0 for a site without a proven error.
	storeTimes := map[uint64]time.Time{}
	for first := start.Position; err == nil && first <= min(end, start.Position+maxClockBatchCount); first += clockReadCount {
		objects := make([]objectstore.Object, min(clockReadCount, end-first+1))
		err = platform.ForEach(ctx, l.runtime, len(objects), clockReadCount, func(ctx context.Context, index int) error {
			objects[index], _ = l.get(ctx, formatBatchKey(first+uint64(index)), objectstore.GetOptions{}) // It may have been trimmed.
			return ctx.Err()
		})
		for index, object := range objects {
			batch := &record.Batch{}
			if record.Decode(object.Body, batch) != nil {
				continue
			}
			if object.LastModified.After(instant.Add(clockWindow)) {
				return selectClockErrors(offsets), err
			}
			storeTimes[first+uint64(index)] = object.LastModified
			for _, status := range listOwnStatuses(batch) {
				// A status is made after the batch of its sequence is stored, and before its own.
				statusTime, previous := time.Unix(0, status.Time), offsets[status.Site]
				offset := statusTime.Sub(object.LastModified)
				earlierTime, isKnown := storeTimes[status.Sequence]
				isProven := offset >= minError || isKnown && earlierTime.Sub(statusTime) >= minError
				if !isProven || offset.Abs() > maxClockError || previous != 0 && offset < previous {
					offset = previous
				}
				offsets[status.Site] = offset
			}
		}
	}
	return selectClockErrors(offsets), err
}

// listOwnStatuses omits the statuses that retire another site.
func listOwnStatuses(batch *record.Batch) (statuses []*record.SiteStatus) {
	for _, submission := range batch.Submissions {
		for _, change := range submission.Records {
			if status := change.GetSiteStatus(); status != nil && !status.IsRetired {
				statuses = append(statuses, status)
			}
		}
	}
	return statuses
}

// selectClockErrors returns the offsets other than 0. If all sites have one, the store's clock may be the wrong one,
// but nothing proves that.
func selectClockErrors(offsets map[string]time.Duration) map[string]time.Duration {
	maps.DeleteFunc(offsets, func(_ string, offset time.Duration) bool { return offset == 0 })
	return offsets
}
