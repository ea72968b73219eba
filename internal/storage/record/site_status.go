package record

import "time"

// ComputeStoredTime returns the accept time before which last, a status of the same site, shows every change of
// UnstoredFiles to be stored. It is 0 unless last is later than s.
func (s *SiteStatus) ComputeStoredTime(last *SiteStatus) int64 {
	if last.GetTime() <= s.Time {
		return 0
	}
	// The margin covers the time between a status's reading of the backlog and of the clock.
	return last.Time - last.OldestPendingAgeNanoseconds - min(last.OldestPendingAgeNanoseconds, int64(time.Second))
}
