package site

import (
	"slices"
	"sync"
	"time"

	"sitefs/internal/storage/record"
)

const (
	// minClockError is the least difference from the store's clock that a site records.
	minClockError = 10 * time.Second
	// maxClockErrorCount bounds a status. The oldest periods are dropped.
	maxClockErrorCount = 16
	// clockCheckInterval is the time between two comparisons of a connected site.
	clockCheckInterval = statusesPerObject * StatusInterval
)

// clockErrorLog holds the periods in which the gateway's clock differed from the store's, oldest first. A restore cannot
// infer them afterwards, since a late upload looks like a slow clock.
type clockErrorLog struct {
	mu      sync.Mutex
	periods []*record.ClockError
	// isOpen means that the latest comparison found the error of the last period.
	isOpen bool
}

// listPeriods returns the periods, which must not be modified. published are those of the site's last status in the feed.
func (l *clockErrorLog) listPeriods(published []*record.ClockError) []*record.ClockError {
	l.mu.Lock()
	defer l.mu.Unlock()
	periods := slices.DeleteFunc(slices.Clone(published), func(earlier *record.ClockError) bool {
		return slices.ContainsFunc(l.periods, func(own *record.ClockError) bool { return own.StartTime == earlier.StartTime })
	})
	periods = append(periods, l.periods...)
	return periods[max(0, len(periods)-maxClockErrorCount):]
}

// compareClocks takes the store's time in the response to a request that lasted from sendTime to receiveTime. It reports
// whether that starts a period.
func (l *clockErrorLog) compareClocks(sendTime, storeTime, receiveTime time.Time) (isNew bool) {
	if storeTime.IsZero() {
		return false
	}
	offset := max(sendTime.Sub(storeTime), min(receiveTime.Sub(storeTime), 0)) // The one nearest to 0 that is possible.
	l.mu.Lock()
	defer l.mu.Unlock()
	wasOpen, last := l.isOpen, len(l.periods)-1
	if l.isOpen = offset.Abs() >= minClockError; !l.isOpen {
		return false
	}
	period := &record.ClockError{StartTime: storeTime.UnixNano(), EndTime: storeTime.UnixNano(), OffsetNanoseconds: int64(offset)}
	if wasOpen && (offset-time.Duration(l.periods[last].OffsetNanoseconds)).Abs() < minClockError {
		period.StartTime, period.OffsetNanoseconds = l.periods[last].StartTime, l.periods[last].OffsetNanoseconds
		l.periods[last] = period
		return false
	}
	l.periods = append(l.periods[max(0, last+2-maxClockErrorCount):], period)
	return true
}

// FindClockErrors returns the recorded periods of each site that can have put a save on the other side of instant. Each is
// extended to the comparisons before and after it.
func (s *Site) FindClockErrors(instant time.Time) (map[string][]*record.ClockError, error) {
	statuses, err := s.Index.ListSites()
	periods := map[string][]*record.ClockError{}
	for _, status := range statuses {
		for _, period := range status.ClockErrors {
			start, end, offset := period.StartTime-int64(clockCheckInterval), period.EndTime+int64(clockCheckInterval), period.OffsetNanoseconds
			if start+min(offset, 0) <= instant.UnixNano() && instant.UnixNano() <= end+max(offset, 0) {
				periods[status.Site] = append(periods[status.Site], &record.ClockError{StartTime: start, EndTime: end, OffsetNanoseconds: offset})
			}
		}
	}
	return periods, err
}
