package transport

import (
	"math"
	"time"
)

const (
	// A limit is confirmed by minEpisodeCount episodes, over minConfirmationDuration, whose delivery rates differ by at
	// most maxRateDifference. A link that has held a deep queue needs more, because loss without delay is unlikely to
	// be congestion there.
	minEpisodeCount, minDeepQueueEpisodeCount = 2, 8
	minConfirmationDuration                   = 300 * time.Millisecond
	maxRateDifference                         = 0.125
	// It is forgotten suspicionTimeout after the last episode.
	suspicionTimeout = time.Minute
	// It is refuted by more deliveries than a token bucket of maxBucketDuration allows, with a margin for error.
	maxBucketDuration, refutationMargin = 250 * time.Millisecond, 50 * time.Millisecond
	rateMargin                          = 1.02
)

// suspectedLimit is the hypothesis that episodes of loss come from a limit on the rate, and not from faults of the line.
// The zero value is no suspicion.
type suspectedLimit struct {
	// rate was delivered in the last of episodeCount episodes.
	rate                float64
	episodeCount        int
	firstTime, lastTime time.Duration
	// creditBytes is the most that the limit's token bucket can hold now.
	creditBytes float64
}

func (l *suspectedLimit) addEpisode(deliveryRate float64, now time.Duration) {
	if math.Abs(deliveryRate-l.rate) > maxRateDifference*l.rate {
		*l = suspectedLimit{firstTime: now}
	}
	l.rate, l.lastTime, l.creditBytes = deliveryRate, now, 0
	l.episodeCount++
}

// addOutcome takes a packet that was sent interval after the previous one.
func (l *suspectedLimit) addOutcome(packet *sentPacket, interval time.Duration) {
	l.creditBytes = min(l.creditBytes+rateMargin*l.rate*interval.Seconds(), l.rate*maxBucketDuration.Seconds())
	if !packet.isLost {
		l.creditBytes -= float64(packet.sizeBytes)
	}
	if l.creditBytes < -l.rate*refutationMargin.Seconds() || packet.sendTime-l.lastTime > suspicionTimeout {
		*l = suspectedLimit{}
	}
}

func (l *suspectedLimit) isConfirmed(hasDeepQueue bool) bool {
	minCount := minEpisodeCount
	if hasDeepQueue {
		minCount = minDeepQueueEpisodeCount
	}
	return l.episodeCount >= minCount && l.lastTime-l.firstTime >= minConfirmationDuration
}
