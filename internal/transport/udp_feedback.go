package transport

import (
	"fmt"
	"time"
)

// udpSender tracks the datagrams in flight, and what their acknowledgements say about the link.
type udpSender struct {
	// packets follow the first resolvedCount packet numbers. The first is never resolved.
	packets       []sentPacket
	resolvedCount uint64
	inFlightBytes int
	sentBytes     uint64
	// highestAcknowledged is the number in the newest acknowledgement, which arrived at acknowledgementTime.
	highestAcknowledged uint64
	acknowledgementTime time.Duration

	roundTrip, queueDelay        time.Duration
	minRoundTrip, minOneWayDelay windowedMinimum
	// The next rate sample runs from sampleStart, so far to lastPoint.
	sampleStart, lastPoint deliveryPoint
}

type sentPacket struct {
	run         shardRun
	sendTime    time.Duration
	sizeBytes   int
	burstNumber uint64
	pacedRate   float64
	// sentBytes counts all packets up to this one.
	sentBytes uint64
	// isProbe marks a packet that tests the path or its rate, and whose loss says nothing else.
	isProbe bool
	// isResolved marks a packet that is acknowledged, lost, or itself an acknowledgement.
	isResolved bool
}

// deliveryPoint is one packet as both ends saw it. The two clocks are unrelated.
type deliveryPoint struct {
	burstNumber, sentBytes, receivedBytes uint64
	sendTime, receiveTime                 time.Duration
}

func (u *udpSender) getNextNumber() uint64 { return u.resolvedCount + uint64(len(u.packets)) + 1 }

func (u *udpSender) add(packet sentPacket) {
	u.sentBytes += uint64(packet.sizeBytes)
	packet.sentBytes = u.sentBytes
	if !packet.isResolved {
		u.inFlightBytes += packet.sizeBytes
	}
	u.packets = append(u.packets, packet)
	u.dropResolved()
}

func (u *udpSender) dropResolved() {
	for len(u.packets) > 0 && u.packets[0].isResolved {
		u.packets[0] = sentPacket{}
		u.packets = u.packets[1:]
		u.resolvedCount++
	}
}

// getReorderWindow returns how much later than a missing packet an acknowledged one must have been sent
// for the missing one to count as lost.
func (u *udpSender) getReorderWindow() time.Duration {
	return max(u.minRoundTrip.get()/16, 2*time.Millisecond)
}

func (p *udpPath) handleAcknowledgement(f *frame, now time.Duration) error {
	u, window := &p.sender, packetWindow{highest: f.number}
	if copy(window.bits[:], f.data) != len(window.bits) || f.number >= u.getNextNumber() {
		return fmt.Errorf("%w: acknowledgement of packet %d has %d bytes, and %d packets were sent", errMalformedFrame, f.number, len(f.data), u.getNextNumber()-1)
	}
	if f.number < u.highestAcknowledged || f.number <= u.resolvedCount {
		return nil
	}
	covered := u.packets[:f.number-u.resolvedCount]
	highest := covered[len(covered)-1]
	if f.number > u.highestAcknowledged {
		u.highestAcknowledged, u.acknowledgementTime = f.number, now
		p.measureDelivery(highest, f, now)
	}
	// A failure resolves every packet, and only full-size pings are sent after it.
	wasUsable := p.isUsable
	isBroken := false
	for index := range covered {
		packet, isReceived := &covered[index], window.contains(u.resolvedCount+uint64(index)+1)
		if !packet.isResolved && (isReceived || highest.sendTime-packet.sendTime > u.getReorderWindow()) {
			p.isUsable = p.isUsable || isReceived
			p.resolve(packet, isReceived)
			isBroken = !packet.isProbe && p.controller.addOutcome(packet.sendTime, !isReceived, now) || isBroken
		}
	}
	u.dropResolved()
	if isBroken {
		p.fail(now)
	}
	if p.isUsable != wasUsable || p.session.outbox.peek() != nil {
		p.session.wakeSender()
	}
	return nil
}

func (p *udpPath) resolve(packet *sentPacket, isReceived bool) {
	packet.isResolved = true
	p.sender.inFlightBytes -= packet.sizeBytes
	if isReceived {
		p.session.outbox.acknowledge(packet.run)
	} else {
		p.session.outbox.markLost(packet.run)
	}
}

// measureDelivery updates the delays and the rate from the acknowledgement f of packet.
func (p *udpPath) measureDelivery(packet sentPacket, f *frame, now time.Duration) {
	u := &p.sender
	end := deliveryPoint{packet.burstNumber, packet.sentBytes, f.receivedBytes, packet.sendTime, time.Duration(f.receiveMicroseconds) * time.Microsecond}
	roundTrip := max(now-end.sendTime, time.Microsecond)
	u.roundTrip = smoothDuration(u.roundTrip, roundTrip)
	u.minRoundTrip.add(roundTrip, now)
	u.minOneWayDelay.add(end.receiveTime-end.sendTime, now)
	u.queueDelay = end.receiveTime - end.sendTime - u.minOneWayDelay.get()

	start := u.sampleStart
	sendSpan, receiveSpan := end.sendTime-start.sendTime, end.receiveTime-start.receiveTime
	hasPaused := hasLinkPaused(u.lastPoint, end, packet.pacedRate)
	u.lastPoint = end
	if start.burstNumber != end.burstNumber || hasPaused {
		u.sampleStart = end
	} else if max(sendSpan, receiveSpan) >= sampleDuration && end.sentBytes-start.sentBytes >= minSampleBytes {
		u.sampleStart = end
		p.controller.addSample(rateSample{
			sendRate:    float64(end.sentBytes-start.sentBytes) / max(sendSpan, time.Microsecond).Seconds(),
			receiveRate: float64(end.receivedBytes-start.receivedBytes) / max(receiveSpan, time.Microsecond).Seconds(),
			queueDelay:  u.queueDelay, pacedRate: packet.pacedRate, isProbe: packet.isProbe,
		}, u.roundTrip, now)
	}
}

// hasLinkPaused reports whether delivery stopped between two points, as it does on a radio link or a
// busy virtual router. Such a gap says nothing about the link's rate.
func hasLinkPaused(previous, next deliveryPoint, rate float64) bool {
	const minPause, minSlowdown = 8 * time.Millisecond, 8
	gap := (next.receiveTime - previous.receiveTime) - (next.sendTime - previous.sendTime)
	return gap > minPause && gap.Seconds()*rate > minSlowdown*float64(next.sentBytes-previous.sentBytes)
}

// checkTimeout fails the path if packets have been unacknowledged for too long, and returns when to check again.
func (p *udpPath) checkTimeout(now time.Duration) (nextTime time.Duration) {
	u := &p.sender
	if len(u.packets) == 0 {
		return never
	}
	if !p.isUsable {
		for len(u.packets) > 0 && now-u.packets[0].sendTime > maxRetryInterval {
			p.resolve(&u.packets[0], false)
			u.dropResolved()
		}
		return never
	}
	if deadline := max(u.packets[0].sendTime, u.acknowledgementTime) + u.roundTrip*5/4 + minStallTimeout; now < deadline {
		return deadline
	}
	p.fail(now)
	return never
}

// fail hands the shards in flight to the connections, and starts testing the path.
func (p *udpPath) fail(now time.Duration) {
	u := &p.sender
	for index := range u.packets {
		if !u.packets[index].isResolved {
			p.resolve(&u.packets[index], false)
		}
	}
	u.dropResolved()
	p.isUsable = false
	p.failureTime, p.nextPingTime = now, now
}
