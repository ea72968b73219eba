package transport

import "time"

// departure describes a packet or frame when it was sent.
type departure struct {
	sendTime time.Duration
	// sentBytes counts everything on the path up to it.
	sentBytes uint64
	// A burst is a series of packets that only the pacer has delayed.
	burstNumber uint64
	pacedRate   float64
	// isProbe marks a packet that tests the path or its rate, and whose loss says nothing else.
	isProbe bool
}

// delivery is a departure and its arrival. The two clocks are unrelated.
type delivery struct {
	departure
	receiveTime   time.Duration
	receivedBytes uint64
}

// pacer spaces what one path sends, at the rate that the deliveries show.
type pacer struct {
	rateController
	// creditBytes may be sent now. It was last raised at creditTime.
	creditBytes float64
	creditTime  time.Duration

	sentBytes, burstNumber uint64
	burstStartTime         time.Duration

	queueDelay     time.Duration
	minOneWayDelay windowedMinimum
	// The next rate sample runs from sampleStart, so far to lastDelivery.
	sampleStart, lastDelivery delivery
}

// maxBurstDuration is how much sending the pacer makes up for after a late wake-up.
const maxBurstDuration = 3 * time.Millisecond

// getNextTime returns when more may be sent at gain times the rate.
func (p *pacer) getNextTime(gain float64, now time.Duration) time.Duration {
	rate := gain * p.rate
	p.creditBytes = min(p.creditBytes+rate*(now-p.creditTime).Seconds(), max(rate*maxBurstDuration.Seconds(), 2*maxDatagramBytes))
	p.creditTime = now
	if p.creditBytes > 0 {
		return now
	}
	return now + max(time.Duration(-p.creditBytes/rate*float64(time.Second)), maxBurstDuration/6)
}

func (p *pacer) recordDeparture(sizeBytes int, isProbe bool, now time.Duration) departure {
	p.creditBytes -= float64(sizeBytes)
	p.sentBytes += uint64(sizeBytes)
	return departure{now, p.sentBytes, p.burstNumber, p.rate, isProbe}
}

func (p *pacer) endBurst(now time.Duration) {
	p.burstNumber++
	p.burstStartTime = now
}

// recordDelivery updates the queue delay, and returns the sample that end completes. It ignores a delivery
// that a later one has overtaken.
func (p *pacer) recordDelivery(end delivery, now time.Duration) (sample rateSample, hasSample bool) {
	if end.sentBytes <= p.lastDelivery.sentBytes {
		return sample, false
	}
	p.minOneWayDelay.add(end.receiveTime-end.sendTime, now)
	p.queueDelay = end.receiveTime - end.sendTime - p.minOneWayDelay.get()
	start, hasPaused := p.sampleStart, hasLinkPaused(p.lastDelivery, end)
	sendSpan, receiveSpan := end.sendTime-start.sendTime, end.receiveTime-start.receiveTime
	p.lastDelivery = end
	if start.burstNumber != end.burstNumber {
		p.backgroundDelay += (p.queueDelay - p.backgroundDelay) / 32
	}
	if start.burstNumber != end.burstNumber || hasPaused {
		p.sampleStart = end
	} else if max(sendSpan, receiveSpan) >= sampleDuration && end.sentBytes-start.sentBytes >= minSampleBytes {
		p.sampleStart = end
		return rateSample{
			sendRate:    float64(end.sentBytes-start.sentBytes) / max(sendSpan, time.Microsecond).Seconds(),
			receiveRate: float64(end.receivedBytes-start.receivedBytes) / max(receiveSpan, time.Microsecond).Seconds(),
			queueDelay:  p.queueDelay, pacedRate: end.pacedRate, isProbe: end.isProbe,
		}, true
	}
	return sample, false
}

// hasLinkPaused reports whether nothing arrived for a while between two deliveries, as on a radio link or
// a busy virtual router. Such a gap says nothing about the link's rate.
func hasLinkPaused(previous, next delivery) bool {
	const minPause, minSlowdown = 8 * time.Millisecond, 8
	gap := (next.receiveTime - previous.receiveTime) - (next.sendTime - previous.sendTime)
	return gap > minPause && gap.Seconds()*next.pacedRate > minSlowdown*float64(next.sentBytes-previous.sentBytes)
}
