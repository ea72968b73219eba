package monitor

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"sitefs/internal/server/admin/api"
)

const (
	// SampleInterval is the time between calls of Series.AddSample.
	SampleInterval = 10 * time.Second
	maxSampleCount = int(time.Hour / SampleInterval)
	// maxDelayCount is the size of the uniform sample of one interval's delays.
	maxDelayCount = 4096
	// recentSampleCount is the number of intervals behind GetRecentP99.
	recentSampleCount = int(time.Minute / SampleInterval)
)

// Series holds the last hour of figures. The zero value is empty, and it is safe for concurrent use.
type Series struct {
	mu           sync.Mutex
	samples      []api.Sample
	arrivalCount int
	delays       []time.Duration
	recentDelays [][]time.Duration
}

// AddDelay records the time from a save at another site to its arrival.
func (s *Series) AddDelay(delay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.arrivalCount++; len(s.delays) < maxDelayCount {
		s.delays = append(s.delays, delay)
	} else if index := rand.IntN(s.arrivalCount); index < maxDelayCount {
		s.delays[index] = delay
	}
}

// AddSample ends an interval. It fills in the time of sample and the figures of AddDelay.
func (s *Series) AddSample(sample api.Sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sample.Time, sample.ArrivalCount = time.Now(), s.arrivalCount
	sample.SaveToVisibleP50Seconds, sample.SaveToVisibleP99Seconds = findQuantile(s.delays, 0.5).Seconds(), findQuantile(s.delays, 0.99).Seconds()
	s.samples = appendBounded(s.samples, sample, maxSampleCount)
	s.recentDelays = appendBounded(s.recentDelays, s.delays, recentSampleCount)
	s.delays, s.arrivalCount = nil, 0
}

// findQuantile sorts delays and returns the value of the nearest rank, or 0.
func findQuantile(delays []time.Duration, quantile float64) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[int(math.Ceil(quantile*float64(len(delays))))-1]
}

// ListSamples returns the samples, oldest first.
func (s *Series) ListSamples() []api.Sample {
	s.mu.Lock()
	defer s.mu.Unlock()
	return append([]api.Sample{}, s.samples...)
}

// GetLast returns the newest sample, or the zero value.
func (s *Series) GetLast() (sample api.Sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.samples) > 0 {
		sample = s.samples[len(s.samples)-1]
	}
	return sample
}

// GetRecentP99 returns the 99th percentile of the last minute's delays, or 0.
func (s *Series) GetRecentP99() time.Duration {
	s.mu.Lock()
	delays := slices.Concat(s.recentDelays...)
	s.mu.Unlock()
	return findQuantile(delays, 0.99)
}
