package transport

import "time"

// Rates are in bytes per second. journal/transport.md has the measurements behind these values.
const (
	initialRate = 16e6 / 8
	minRate     = 256e3 / 8
	// minPoolRate keeps the slow start of new connections from passing for the rate of the link.
	minPoolRate = 200e6 / 8
	// maxProbedRate bounds what probes cost. Real traffic can raise the rate further.
	maxProbedRate = 1e9 / 8

	// sampleDuration is the shortest span of packets whose delivery rate says more than jitter does.
	sampleDuration = 24 * time.Millisecond
	minSampleBytes = 8 * fullShardBytes
	// One sample lowers the rate to no less than minDecreaseFactor of it, so only lasting evidence lowers it far.
	minDecreaseFactor = 0.88
	// A probe sends at probeGain times the rate for probeDuration, with padding if there is no data.
	probeGain                          = 2
	probeDuration                      = 30 * time.Millisecond
	minProbeInterval, maxProbeInterval = time.Second, time.Hour
	freeProbeInterval                  = 3 * time.Second

	// A queue delay under maxJitter counts as an empty queue.
	maxJitter = 5 * time.Millisecond
	// A sender keeps targetQueueDelay of the link's peak rate in the bottleneck's queue. Traffic that
	// queues more than that gets a larger share, in proportion.
	targetQueueDelay = 12 * time.Millisecond
	// On a slow link it keeps minTargetQueueBytes, as far as that is within maxTargetQueueDelay.
	minTargetQueueBytes = 16 << 10
	maxTargetQueueDelay = 25 * time.Millisecond

	// Loss is measured over lossWindowPackets, or until maxWindowLosses, which exceeds one burst.
	lossWindowPackets = 1024
	maxWindowLosses   = 64
	// More loss than maxRandomLossRate lowers the rate at once, until the next samples. Only a lossCeiling keeps it low.
	maxRandomLossRate = 0.05
)

// rateSample describes a span of packets that were sent without a pause.
type rateSample struct {
	// sendRate is below pacedRate if the sending host could not keep up.
	pacedRate, sendRate, receiveRate float64
	// queueDelay is the one-way delay of the last packet, above the least seen recently.
	queueDelay time.Duration
	isProbe    bool
}

// rateController decides how fast to send. It keeps its rate while the session is idle, because most
// messages end before any feedback arrives, and it tolerates loss that does not depend on the rate. It performs no I/O.
type rateController struct {
	rate float64
	// peakRate is the highest recent delivery rate: the link's capacity without other traffic.
	peakRate float64
	// backgroundDelay is a moving average of the queue delay at the start of a burst.
	backgroundDelay time.Duration
	// lossRate is a moving average of the random loss.
	lossRate float64
	ceiling  lossCeiling

	lastProbeTime, nextProbeTime, probeInterval time.Duration
	// probeBaseRate is the rate when the last probe started.
	probeBaseRate float64

	// The loss window counts the packets sent after windowStartTime.
	windowStartTime        time.Duration
	packetCount, lossCount int
}

func newRateController() rateController {
	return rateController{rate: initialRate, probeInterval: minProbeInterval, ceiling: lossCeiling{detector: newLossDetector()}}
}

func (c *rateController) isNearPeak() bool { return c.rate >= 0.8*c.peakRate }

// isProbeDue reports whether to probe now, with queuedBytes to send. A probe that needs no padding is free.
// Under a ceiling it would only measure a policer's burst size, at the cost of other traffic.
func (c *rateController) isProbeDue(queuedBytes int, now time.Duration) bool {
	isFree := float64(queuedBytes) >= probeGain*c.rate*probeDuration.Seconds()
	return c.ceiling.rate == 0 && (now >= c.nextProbeTime || isFree && now >= c.lastProbeTime+freeProbeInterval)
}

// startProbe schedules the next probe. jitter, from 0 to 1, separates the probes of sessions on one link.
func (c *rateController) startProbe(now time.Duration, jitter float64) {
	c.nextProbeTime = now + time.Duration(float64(c.probeInterval)*(1+jitter))
	if c.isNearPeak() {
		c.probeInterval = min(4*c.probeInterval, maxProbeInterval)
	}
	c.lastProbeTime = now
	c.probeBaseRate = c.rate
	// A link that has become slower is believed after some probes. Behind the queue of other traffic, a lower
	// peak would lower this sender's share, and that the peak again.
	if c.backgroundDelay < maxJitter {
		c.peakRate *= 0.95
	}
}

func (c *rateController) addSample(sample rateSample, roundTrip, now time.Duration) {
	deliveryRate := min(sample.sendRate, sample.receiveRate)
	c.peakRate = max(c.peakRate, deliveryRate)
	switch {
	case sample.isProbe:
		c.ceiling.hasDeepQueue = c.ceiling.hasDeepQueue || sample.queueDelay >= c.getDeepQueueDelay()
		c.setRate(max(deliveryRate, minDecreaseFactor*c.probeBaseRate), now)
		if hasFoundCapacity := deliveryRate > 1.3*c.probeBaseRate; hasFoundCapacity {
			c.nextProbeTime = now + probeDuration
			c.probeInterval = minProbeInterval
		}
	case sample.queueDelay < maxJitter:
		// The rate returns quickly to the peak, and passes it slowly.
		c.setRate(max(c.rate, min(1.25*deliveryRate, 1.03*c.peakRate)), now)
	case sample.sendRate < 0.7*sample.pacedRate && sample.receiveRate > 0.8*sample.sendRate: // The host was the limit.
	default:
		// With a queue, the receive rate is this sender's share. Correcting the queue over two round
		// trips keeps the loop stable although its feedback is one round trip old.
		queuedBytes := sample.receiveRate * sample.queueDelay.Seconds()
		targetBytes := c.peakRate * c.getTargetQueueDelay().Seconds()
		rate := sample.receiveRate + (targetBytes-queuedBytes)/(2*(roundTrip+sampleDuration)).Seconds()
		c.setRate(max((c.rate+min(rate, 1.03*c.peakRate))/2, minDecreaseFactor*c.rate), now)
	}
}

// addPoolSample is addSample for TCP connections, which share the link with other traffic by themselves.
// Once they have built a queue, they are held to the highest rate that the link has recently delivered.
func (c *rateController) addPoolSample(sample rateSample) {
	// A full queue stops growing, and TCP hides its drops, so a send rate would pass for a delivery rate.
	const decayFactor = 0.995
	hasQueue := sample.queueDelay > 2*targetQueueDelay
	if !hasQueue || sample.receiveRate < 0.8*sample.sendRate {
		c.peakRate = max(c.peakRate, min(sample.sendRate, sample.receiveRate))
	} else if sample.sendRate > 0.9*c.peakRate {
		c.peakRate *= decayFactor
	}
	if hasQueue {
		c.rate = max(min(c.rate, c.peakRate), minPoolRate)
	} else if sample.queueDelay < targetQueueDelay {
		c.rate = max(c.rate, 1.05*min(sample.sendRate, sample.receiveRate))
	}
}

// addOutcome counts a packet that was acknowledged or lost. It reports whether so many are lost that
// the path is useless, as when it drops every large packet.
func (c *rateController) addOutcome(sendTime time.Duration, isLost bool, now time.Duration) (isPathBroken bool) {
	if sendTime < c.windowStartTime {
		return false
	}
	if c.packetCount++; isLost {
		c.lossCount++
	}
	if c.packetCount < lossWindowPackets && c.lossCount < maxWindowLosses {
		return false
	}
	lossRate := float64(c.lossCount) / float64(c.packetCount)
	c.packetCount, c.lossCount = 0, 0
	c.lossRate += (min(lossRate, maxRandomLossRate) - c.lossRate) / 8
	if lossRate <= maxRandomLossRate {
		return false
	}
	isPathBroken = c.rate < initialRate && lossRate > 0.5
	c.windowStartTime = now // The packets in flight were sent at the old rate.
	if c.ceiling.rate == 0 {
		c.setRate(c.rate*max(0.95-lossRate, 0.3), now)
	}
	return isPathBroken
}

// getTargetQueueDelay returns how much of peakRate this sender keeps in the bottleneck's queue.
func (c *rateController) getTargetQueueDelay() time.Duration {
	minBytesDelay := time.Duration(minTargetQueueBytes / max(c.peakRate, minRate) * float64(time.Second))
	return min(max(targetQueueDelay, minBytesDelay), maxTargetQueueDelay)
}

// getDeepQueueDelay returns the length from which a queue signals congestion by delay, well before it drops packets.
func (c *rateController) getDeepQueueDelay() time.Duration { return c.getTargetQueueDelay() * 8 / 5 }

// applyCeiling updates the ceiling. The rate follows it, unless a queue keeps the rate lower.
func (c *rateController) applyCeiling(queueDelay, roundTrip, now time.Duration) {
	if c.ceiling.updateRate(roundTrip, now); c.ceiling.rate != 0 && (c.rate > c.ceiling.rate || queueDelay < maxJitter) {
		c.rate = c.ceiling.rate
	}
}

func (c *rateController) setRate(rate float64, now time.Duration) {
	if c.ceiling.rate != 0 {
		rate = min(rate, c.ceiling.rate)
	}
	wasNearPeak := c.isNearPeak()
	if c.rate = max(rate, minRate); wasNearPeak && !c.isNearPeak() { // The cause may end while the session is idle.
		c.probeInterval = minProbeInterval
		c.nextProbeTime = min(c.nextProbeTime, now+minProbeInterval)
	}
}

// minimumWindow is how long a minimum is kept at least, and half of how long at most. That bounds the
// effect of a route change, and of clock drift on a one-way delay.
const minimumWindow = 15 * time.Second

// windowedMinimum is the least recent sample.
type windowedMinimum struct {
	current, previous, endTime time.Duration
}

func (m *windowedMinimum) add(sample, now time.Duration) {
	switch {
	case m.endTime == 0 || now > m.endTime+minimumWindow:
		*m = windowedMinimum{sample, sample, now + minimumWindow}
	case now > m.endTime:
		*m = windowedMinimum{sample, m.current, now + minimumWindow}
	default:
		m.current = min(m.current, sample)
	}
}

func (m *windowedMinimum) get() time.Duration { return min(m.current, m.previous) }

// smoothDuration returns the moving average after sample. An average of 0 has had no samples.
func smoothDuration(average, sample time.Duration) time.Duration {
	if average == 0 {
		return sample
	}
	return average + (sample-average)/8
}
