// Package monitor turns what a gateway sees in the feed into the state of the other sites and into
// time series. It compares no two machines' clocks without first estimating their offset.
package monitor

import (
	"slices"
	"sort"
	"sync"
	"time"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

const (
	// delayCount is the number of recent statuses whose least delay estimates a clock offset.
	delayCount = 8
	// maxPositionCount bounds the feed lag that can be measured, in seconds.
	maxPositionCount = 3600
	maxSenderCount   = 64
)

// Sites tracks when each site was last heard, on the local clock. It is safe for concurrent use.
type Sites struct {
	localSite      string
	silenceTimeout time.Duration

	mu sync.Mutex
	// currentSince is zero while the local gateway is behind. currentTime is when it last was not.
	currentSince, currentTime time.Time
	positions                 []position
	sites                     map[string]*observation
}

type position struct {
	time     time.Time
	sequence uint64
}

type observation struct {
	// reportTime is when the site made its last status, on the local clock.
	reportTime time.Time
	lag        time.Duration
	// delays holds the local arrival time of recent statuses minus their own time.
	delays    []time.Duration
	roundTrip time.Duration
	// senders holds the processes that sent the recent statuses, oldest first.
	senders []sender
}

type sender struct {
	writerID  uint64
	heardTime time.Time
}

// NewSites returns a tracker in which a site that is silent for silenceTimeout is disconnected.
func NewSites(localSite string, silenceTimeout time.Duration) *Sites {
	return &Sites{localSite: localSite, silenceTimeout: silenceTimeout, currentTime: time.Now(), sites: map[string]*observation{}}
}

// SetCurrent records whether the local gateway follows the end of the feed. Call it every second.
func (s *Sites) SetCurrent(isCurrent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if !isCurrent || now.Sub(s.currentTime) > s.silenceTimeout/3 { // The process may have been paused.
		s.currentSince = time.Time{}
	}
	if isCurrent {
		if s.currentTime = now; s.currentSince.IsZero() {
			s.currentSince = now
		}
	}
}

// GetLocalLag returns how long the local gateway has been behind.
func (s *Sites) GetLocalLag() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.currentSince.IsZero() {
		return 0
	}
	return time.Since(s.currentTime)
}

// ObserveBatches takes batches that were just appended. Replayed ones would show disconnected sites as connected.
func (s *Sites) ObserveBatches(batches []*record.Batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for _, batch := range batches {
		if count := len(s.positions); count == 0 || now.Sub(s.positions[count-1].time) >= time.Second {
			s.positions = appendBounded(s.positions, position{now, batch.Sequence}, maxPositionCount)
		}
		for _, submission := range batch.Submissions {
			for _, change := range submission.GetRecords() {
				if status := change.GetSiteStatus(); status != nil && !status.IsRetired {
					s.observeStatus(status, submission.WriterId, now)
				}
			}
		}
	}
}

func appendBounded[T any](values []T, value T, maxCount int) []T {
	return append(values[max(0, len(values)+1-maxCount):], value)
}

func (s *Sites) observeStatus(status *record.SiteStatus, writerID uint64, now time.Time) {
	if s.sites[status.Site] == nil {
		s.sites[status.Site] = &observation{}
	}
	site := s.sites[status.Site]
	site.senders = appendBounded(site.senders, sender{writerID, now}, maxSenderCount)
	site.delays = appendBounded(site.delays, now.Sub(time.Unix(0, status.Time)), delayCount)
	site.roundTrip = time.Duration(status.Details.GetFeedRoundTripNanoseconds())
	// The lag is the age of the first batch that the site had not applied.
	index := sort.Search(len(s.positions), func(index int) bool { return s.positions[index].sequence > status.Sequence })
	if site.lag = 0; index < len(s.positions) {
		site.lag = now.Sub(s.positions[index].time).Truncate(time.Second)
	}
	// A status that has waited out an outage arrives later than the others of its site. So does one whose clock was
	// set back, but no status is older than the last batch that its site had applied.
	age := site.delays[len(site.delays)-1] - slices.Min(site.delays)
	if len(site.delays) == 1 {
		age = site.lag
	} else if index > 0 {
		age = min(age, now.Sub(s.positions[index-1].time))
	}
	site.reportTime = now.Add(-age)
}

// GetState returns the api.Site state of another site, and its feed lag at its last status.
func (s *Sites) GetState(status *record.SiteStatus) (state string, lag time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	site := s.sites[status.Site]
	switch {
	case status.IsRetired:
		return api.SiteRetired, 0
	case site != nil && time.Since(site.reportTime) < s.silenceTimeout:
		return api.SiteConnected, site.lag
	case !s.currentSince.IsZero() && time.Since(s.currentSince) >= s.silenceTimeout:
		return api.SiteDisconnected, 0
	}
	return api.SiteUnknown, 0
}

// GetReportAge returns the time since the named site made its last status, or 0 if none has arrived.
func (s *Sites) GetReportAge(name string) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if site := s.sites[name]; site != nil {
		return time.Since(site.reportTime)
	}
	return 0
}

// HasSeveralGateways reports whether the recent statuses of the named site alternate between processes.
func (s *Sites) HasSeveralGateways(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	site := s.sites[name]
	if site == nil {
		return false
	}
	// The last status of a dead process can be sequenced after its successor's first, so one recurrence proves nothing.
	const minRecurrenceCount = 2
	recurrenceCounts, liveCount := map[uint64]int{}, 0
	for index, current := range site.senders {
		count, wasHeard := recurrenceCounts[current.writerID]
		isRecurrence := wasHeard && site.senders[index-1].writerID != current.writerID
		if isRecurrence && time.Since(current.heardTime) < s.silenceTimeout {
			if count++; count == minRecurrenceCount {
				liveCount++
			}
		}
		recurrenceCounts[current.writerID] = count
	}
	return liveCount > 1
}

// GetRoundTrip returns the least time that a recent local status took through the feed, or 0.
func (s *Sites) GetRoundTrip() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.getRoundTrip()
}

func (s *Sites) getRoundTrip() time.Duration {
	if local := s.sites[s.localSite]; local != nil {
		return max(0, slices.Min(local.delays))
	}
	return 0
}

// GetClockOffset estimates how far the clock of a site is ahead of the local one. A status travels
// half of its sender's round trip through the feed and half of the receiver's.
func (s *Sites) GetClockOffset(name string) (offset time.Duration, isKnown bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	site, localRoundTrip := s.sites[name], s.getRoundTrip()
	if site == nil || site.roundTrip == 0 || localRoundTrip == 0 || name == s.localSite {
		return 0, false
	}
	return (site.roundTrip+localRoundTrip)/2 - slices.Min(site.delays), true
}

// ListWrongClocks returns the offsets of the sites whose clocks differ from the local one by at least minOffset.
// Until a site has reported its round trip, the offset includes the delay of its statuses, and needs six times that.
func (s *Sites) ListWrongClocks(minOffset time.Duration) map[string]time.Duration {
	s.mu.Lock()
	minDelays := map[string]time.Duration{}
	for name, site := range s.sites {
		minDelays[name] = slices.Min(site.delays)
	}
	s.mu.Unlock()
	offsets := map[string]time.Duration{}
	for name, delay := range minDelays {
		if offset, isKnown := s.GetClockOffset(name); isKnown && offset.Abs() >= minOffset {
			offsets[name] = offset
		} else if !isKnown && name != s.localSite && delay.Abs() >= 6*minOffset {
			offsets[name] = -delay
		}
	}
	return offsets
}
