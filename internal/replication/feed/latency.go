package feed

import (
	"sync"
	"time"
)

const (
	// A sequencer repeats about hedgedFraction of its requests, but none before minHedgeMultiple times
	// their mean duration, and each after maxHedgeMultiple times that.
	hedgedFraction                     = 0.15
	minHedgeMultiple, maxHedgeMultiple = 1.3, 3
	// A store has a tail if the mean deviation of its latency exceeds minTailDeviation of the mean.
	minTailDeviation = 0.25
	// A store is slow after minSlowSampleCount requests in a row of at least slowLatency. The mean needs too many samples to rise.
	slowLatency        = 750 * time.Millisecond
	minSlowSampleCount = 3
)

// latencyEstimator follows the durations of store requests. It is safe for concurrent use.
type latencyEstimator struct {
	mu   sync.Mutex
	mean time.Duration
	// relativeDeviation is a slow average, so that a short overload does not count as a tail.
	relativeDeviation float64
	// hedgeAdvance is how far the hedge delay's multiple of mean is below maxHedgeMultiple.
	hedgeAdvance    float64
	slowSampleCount int
}

func (e *latencyEstimator) addSample(sample time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.slowSampleCount++; sample < slowLatency {
		e.slowSampleCount = 0
	}
	if e.mean == 0 {
		e.mean = max(sample, time.Millisecond)
		return
	}
	multiple := float64(sample) / float64(e.mean)
	// These steps cancel out when hedgedFraction of the samples exceed the delay.
	const stepSize = 0.05
	step := stepSize * hedgedFraction
	if multiple > maxHedgeMultiple-e.hedgeAdvance {
		step -= stepSize
	}
	e.hedgeAdvance = min(max(e.hedgeAdvance+step, 0), maxHedgeMultiple-minHedgeMultiple)
	// The weight of an outlier is limited, so that one stall does not postpone hedging.
	difference := min(sample, maxHedgeMultiple*e.mean) - e.mean
	e.relativeDeviation += (float64(difference.Abs())/float64(e.mean) - e.relativeDeviation) / 64
	e.mean = max(e.mean+difference/8, time.Millisecond)
}

func (e *latencyEstimator) getMean() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.mean
}

func (e *latencyEstimator) getHedgeDelay() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	return time.Duration((maxHedgeMultiple - e.hedgeAdvance) * float64(e.mean))
}

func (e *latencyEstimator) hasTail() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.relativeDeviation > minTailDeviation
}

func (e *latencyEstimator) isSlow() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.slowSampleCount >= minSlowSampleCount
}
