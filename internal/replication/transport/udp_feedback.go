package transport

import (
	"fmt"
	"time"
)

// udpSender tracks the datagrams in flight.
type udpSender struct {
	// packets follow the first resolvedCount packet numbers. The first is never resolved.
	packets       []sentPacket
	resolvedCount uint64
	inFlightBytes int
	// highestAcknowledged is the number in the newest acknowledgement, which arrived at acknowledgementTime.
	highestAcknowledged uint64
	acknowledgementTime time.Duration

	roundTrip    time.Duration
	minRoundTrip windowedMinimum
	largeLosses  lossRun
}

// minLossRunCount losses in a row are unlikely at any rate of random loss that leaves the path usable.
const minLossRunCount = 6

// lossRun describes the packets that were lost since one of at least minBytes, the size of the smallest, arrived.
// A path whose MTU has fallen delivers the small ones, which can keep its loss rate low.
type lossRun struct {
	count, minBytes int
	firstSendTime   time.Duration
}

// addOutcome reports whether no large packet has arrived for minDuration.
func (r *lossRun) addOutcome(packet *sentPacket, isReceived bool, minDuration time.Duration) (isPathBroken bool) {
	switch {
	case isReceived && packet.sizeBytes >= r.minBytes:
		r.count = 0
	case isReceived:
	case r.count == 0:
		*r = lossRun{1, packet.sizeBytes, packet.sendTime}
	default:
		r.count, r.minBytes = r.count+1, min(r.minBytes, packet.sizeBytes)
		return r.count >= minLossRunCount && packet.sendTime-r.firstSendTime >= minDuration
	}
	return false
}

type sentPacket struct {
	departure
	run       shardRun
	sizeBytes int
	// isResolved marks a packet that is acknowledged, lost, or itself an acknowledgement.
	isResolved bool
	// hasOutcome marks one that an acknowledgement has resolved, while the path had queueDelay.
	hasOutcome, isLost bool
	queueDelay         time.Duration
}

func (u *udpSender) getNextNumber() uint64 { return u.resolvedCount + uint64(len(u.packets)) + 1 }

func (u *udpSender) add(packet sentPacket) {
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
		roundTrip := max(now-highest.sendTime, time.Microsecond)
		u.roundTrip = smoothDuration(u.roundTrip, roundTrip)
		u.minRoundTrip.add(roundTrip, now)
		if sample, ok := p.pacer.recordDelivery(delivery{highest.departure, f.getReceiveTime(), f.receivedBytes}, now); ok {
			p.pacer.addSample(sample, u.roundTrip, now)
		}
	}
	// A failure resolves every packet, and only full-size pings are sent after it.
	wasUsable := p.isUsable
	isBroken := false
	for index := range covered {
		packet, isReceived := &covered[index], window.contains(u.resolvedCount+uint64(index)+1)
		if !packet.isResolved && (isReceived || highest.sendTime-packet.sendTime > u.getReorderWindow()) {
			p.isUsable = p.isUsable || isReceived
			p.resolve(packet, isReceived)
			packet.hasOutcome, packet.isLost, packet.queueDelay = wasUsable, !isReceived, p.pacer.queueDelay
			isBroken = !packet.isProbe && p.pacer.addOutcome(packet.sendTime, !isReceived, now) || isBroken
			isBroken = p.isUsable && u.largeLosses.addOutcome(packet, isReceived, u.roundTrip+minStallTimeout) || isBroken
		}
	}
	p.updateCeiling(now)
	u.dropResolved()
	if isBroken {
		p.fail(now)
	}
	if p.isUsable && !wasUsable { // Whatever dropped the previous flow may have dropped the connections too.
		for _, c := range p.session.pool.connections {
			p.session.pool.releaseShards(c, c.inFlightBytes)
		}
	}
	if p.isUsable != wasUsable || p.session.outbox.peek() != nil {
		p.session.wakeSender()
	}
	return nil
}

// updateCeiling passes on the outcomes of the packets that dropResolved removes next, which keeps them in order.
func (p *udpPath) updateCeiling(now time.Duration) {
	packets, roundTrip, deepQueueDelay := p.sender.packets, p.sender.minRoundTrip.get(), p.pacer.getDeepQueueDelay()
	for index := 0; index < len(packets) && packets[index].isResolved; index++ {
		if packets[index].hasOutcome {
			p.pacer.ceiling.addOutcome(&packets[index], deepQueueDelay, roundTrip, now)
		}
	}
	p.pacer.applyCeiling(p.pacer.queueDelay, roundTrip, now)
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
	p.isUsable, u.largeLosses = false, lossRun{}
	p.failureTime, p.nextPingTime = now, now
}
