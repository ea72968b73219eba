package transport

import (
	"math"
	"time"
)

// journal/policers.md has the measurements behind these values.
const (
	// Random loss may pass for congestion once in falseAlarmInterval of sending. While a backlog ramps the ceiling up
	// beyond safeFactor of the last congestion's rate, loss is expected, so less evidence suffices.
	falseAlarmInterval, rampFalseAlarmInterval = 24 * time.Hour, 10 * time.Second

	// Several sessions at one limit take each other's shares, so none confirms a suspectedLimit. A series of episodes that
	// lasts minSeriesDuration, with gaps of at most two round trips and maxSeriesGap, also sets a ceiling.
	minSeriesDuration, maxSeriesGap = time.Second, 400 * time.Millisecond

	// Congestion lowers the ceiling to backoffFactor of the delivery rate. If that rate is under minSoleShare of the
	// link's, other traffic needs room, and sharedBackoffFactor applies.
	backoffFactor, sharedBackoffFactor, minSoleShare = 0.85, 0.5, 0.95
	// An episode counts as delivering at least minEpisodeFactor of the ceiling, because pauses of a router can make
	// one deliver almost nothing. Only repeated episodes lower the ceiling far.
	minEpisodeFactor = 0.8
	// Without a backlog the ceiling returns to safeFactor of the link's rate. A burst is a backlog once it has lasted a
	// round trip and minBacklogDuration.
	safeFactor         = 0.9
	minBacklogDuration = 100 * time.Millisecond
	// Each congestion lowers the estimate of the link's rate to no less than linkRateDecay of it, or to
	// idleLinkRateDecay if that estimate, and no backlog, has raised the ceiling.
	linkRateDecay, idleLinkRateDecay = 0.98, 0.9
	// These bound the time in which a backlog regains the rate of the last congestion.
	minRecoveryDuration, maxRecoveryDuration = 3 * time.Second, 10 * time.Second

	// A ceiling ends ceilingTimeout after the last congestion, or when it has grown to maxGrowth times the link's rate.
	// It also ends if the loss does not depend on the rate: if the first backoff does not halve it, or after a series
	// of episodes that reaches minShare of the rate that set the ceiling.
	ceilingTimeout, maxGrowth, minShare = 10 * time.Minute, 4, 0.125
)

// lossCeiling bounds the rate at a bottleneck that drops packets instead of delaying them: a policer or a shallow
// queue. After congestion it leaves room for as long as TCP needs to recover, and then rises until the next. It performs no I/O.
type lossCeiling struct {
	// rate is 0 while there is no ceiling.
	rate float64
	// congestionRate was delivered in the last episode, which was detected at congestionTime. firstRate is that of the
	// episode that set the ceiling, and linkRate a decaying maximum of the earlier ones.
	congestionRate, firstRate, linkRate float64
	congestionTime                      time.Duration
	// Since then the sender has been in a burst for busyDuration, of which backlogDuration was with a backlog.
	busyDuration, backlogDuration time.Duration
	// minCongestionRate bounds what the last episode can report.
	minCongestionRate float64
	// seriesStartTime is when the current series of episodes began.
	seriesStartTime time.Duration
	// firstLossRate is the loss in the episode that set the ceiling, until the next episode.
	firstLossRate float64
	// hasDeepQueue means that a probe has met a deep queue since the last ceiling was set.
	hasDeepQueue bool

	detector       lossDetector
	episode        lossEpisode
	suspicion      suspectedLimit
	previous       sentPacket
	burstStartTime time.Duration
}

// addOutcome takes the packets in the order of sending. Loss behind a queue of deepQueueDelay is left to the caller.
func (c *lossCeiling) addOutcome(packet *sentPacket, deepQueueDelay, roundTrip, now time.Duration) {
	c.suspicion.addOutcome(packet, packet.sendTime-c.previous.sendTime)
	if packet.sendTime > c.congestionTime {
		c.detectCongestion(packet, deepQueueDelay, roundTrip, now)
	} else if c.episode.addOutcome(packet, &c.previous); c.episode.hasDeliveryRate() { // The sender had not reacted yet.
		c.congestionRate = max(c.episode.getDeliveryRate(), c.minCongestionRate)
	}
	c.previous = *packet
}

func (c *lossCeiling) detectCongestion(packet *sentPacket, deepQueueDelay, roundTrip, now time.Duration) {
	interval := packet.sendTime - c.previous.sendTime
	if packet.burstNumber != c.previous.burstNumber {
		c.burstStartTime, interval = packet.sendTime, 0
	}
	c.busyDuration += interval
	hasBacklog := packet.sendTime-c.burstStartTime > max(roundTrip, minBacklogDuration)
	if hasBacklog {
		c.backlogDuration += interval
	}
	if !c.detector.hasEvidence() {
		c.episode = lossEpisode{}
	}
	isRamping := c.rate != 0 && hasBacklog && packet.pacedRate > safeFactor*c.congestionRate
	switch {
	case isRamping || packet.isProbe || c.suspicion.episodeCount > 0 && !c.hasDeepQueue:
		c.detector.addOutcome(packet.isLost, baselineIgnores)
	case c.rate != 0 || c.hasDeepQueue:
		c.detector.addOutcome(packet.isLost, baselineTrusts)
	default:
		c.detector.addOutcome(packet.isLost, baselineLearns)
	}
	c.episode.addOutcome(packet, &c.previous)
	switch packetsPerSecond := packet.pacedRate / fullShardBytes; {
	case !packet.isLost:
	case c.episode.maxQueueDelay >= deepQueueDelay:
		c.detector.clearEvidence()
	case c.episode.hasDeliveryRate() && c.detector.isCongested(packetsPerSecond*falseAlarmInterval.Seconds()):
		c.addCongestion(c.episode.getDeliveryRate(), roundTrip, now)
	case isRamping && c.detector.isCongested(packetsPerSecond*rampFalseAlarmInterval.Seconds()):
		c.addCongestion(packet.pacedRate, roundTrip, now)
	}
}

func (c *lossCeiling) addCongestion(deliveryRate float64, roundTrip, now time.Duration) {
	if now-c.congestionTime > 2*roundTrip+maxSeriesGap {
		c.seriesStartTime = now
	}
	isPersistent := now-c.seriesStartTime >= minSeriesDuration && !c.hasDeepQueue
	decay := linkRateDecay
	if c.backlogDuration < (now-c.congestionTime)/2 {
		decay = idleLinkRateDecay
	}
	c.linkRate = max(decay*c.linkRate, c.congestionRate)
	c.minCongestionRate = minEpisodeFactor * c.rate
	c.congestionRate, c.congestionTime, c.busyDuration, c.backlogDuration = max(deliveryRate, c.minCongestionRate), now, 0, 0
	c.firstLossRate = 0
	c.detector.clearEvidence()
	if c.rate == 0 {
		if c.suspicion.addEpisode(deliveryRate, now); !c.suspicion.isConfirmed(c.hasDeepQueue) && !isPersistent {
			return
		}
		c.rate, c.firstRate, c.linkRate = deliveryRate, deliveryRate, 0
		c.suspicion, c.hasDeepQueue, c.firstLossRate = suspectedLimit{}, false, c.episode.getLossRate()
	}
	c.detector.weakenBaseline()
}

// updateRate sets the ceiling for now, or ends it.
func (c *lossCeiling) updateRate(roundTrip, now time.Duration) {
	isLossUnchanged := c.firstLossRate > 0 && c.detector.hasBaselineOver(c.firstLossRate/2)
	timeout := ceilingTimeout
	if c.congestionRate < minShare*c.firstRate {
		timeout = 2*roundTrip + maxSeriesGap
	}
	if c.rate == 0 || now-c.congestionTime > timeout || isLossUnchanged {
		c.rate = 0
		return
	}
	factor := backoffFactor
	if c.congestionRate < minSoleShare*c.linkRate {
		factor = sharedBackoffFactor
	}
	recoverySeconds := computeRecoveryDuration(c.congestionRate, roundTrip).Seconds()
	if c.linkRate == 0 { // The next episode tells whether the link is shared.
		recoverySeconds = minRecoveryDuration.Seconds()
	}
	// The ramp is convex, because near the limit TCP's bursts take most of the loss, and a paced sender notices none.
	backlogRate := c.congestionRate * (factor + (1-factor)*math.Pow(c.backlogDuration.Seconds()/recoverySeconds, 3))
	linkRate, idleDuration := max(c.linkRate, c.congestionRate), max(c.previous.sendTime-c.congestionTime-c.busyDuration, 0)
	idleRate := min(factor*c.congestionRate+linkRate*idleDuration.Seconds()/recoverySeconds, safeFactor*linkRate)
	if c.rate = max(backlogRate, idleRate, minRate); backlogRate > maxGrowth*linkRate {
		c.rate = 0
	}
}

// computeRecoveryDuration returns how long CUBIC takes to return to rate after a loss: the shorter of its own curve's
// time and Reno's (RFC 9438, 4.2 and 4.3). It adds a margin, because one episode often lowers TCP's window twice.
func computeRecoveryDuration(rate float64, roundTrip time.Duration) time.Duration {
	const cubicDecrease, cubicConstant, renoIncrease, marginFactor = 0.3, 0.4, 0.53, 1.4
	decreasePackets := cubicDecrease * rate * roundTrip.Seconds() / maxDatagramBytes
	seconds := marginFactor * min(math.Cbrt(decreasePackets/cubicConstant), decreasePackets/renoIncrease*roundTrip.Seconds())
	return min(max(time.Duration(seconds*float64(time.Second)), minRecoveryDuration), maxRecoveryDuration)
}
