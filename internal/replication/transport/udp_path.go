package transport

import (
	"net"
	"time"

	"sitefs/internal/platform/priority"
)

const (
	// A receiver acknowledges after acknowledgementCount packets, or acknowledgementInterval after it last did.
	acknowledgementCount    = 32
	acknowledgementInterval = 2 * time.Millisecond
	// idlePingInterval keeps an idle path measured, and open in firewalls.
	idlePingInterval = 500 * time.Millisecond
	// A path that does not work is tried at intervals of a quarter of the time since it failed.
	minRetryInterval, maxRetryInterval = 50 * time.Millisecond, 5 * time.Second
	// Senders that have kept a queue stop for drainDuration at each multiple of drainInterval on the
	// wall clock, so that all of them see the delay of the empty link.
	drainInterval, drainDuration = 10 * time.Second, 30 * time.Millisecond
)

var padding [fullShardBytes + 32]byte

// udpPath sends a session's shards as paced datagrams. Session.mu guards it.
type udpPath struct {
	session *Session
	socket  *socket
	// peer is nil at a server until a datagram has arrived.
	peer *net.UDPAddr
	// isUsable means that the peer acknowledges full-size packets. failureTime is when that ended.
	isUsable                  bool
	failureTime, nextPingTime time.Duration

	pacer        pacer
	probeEndTime time.Duration
	// drawJitter returns a random number from 0 to 1.
	drawJitter func() float64
	sender     udpSender
	receiver   udpReceiver
}

// udpReceiver is what the next acknowledgement reports.
type udpReceiver struct {
	window                                  packetWindow
	receivedBytes                           uint64
	highestReceiveTime, nextAcknowledgeTime time.Duration
	unacknowledgedCount                     int
}

// datagramBatch is datagrams that are built under Session.mu, and encrypted and written without it.
type datagramBatch struct {
	// data holds consecutive datagrams of sizes, each with room for its tag.
	data   []byte
	sizes  []int
	socket *socket
	peer   *net.UDPAddr
}

func (b *datagramBatch) hasRoom() bool { return len(b.sizes) < batchSize }

func (b *datagramBatch) flush(keys *sessionKeys) {
	offset := 0
	for _, sizeBytes := range b.sizes {
		keys.seal(b.data[offset : offset+sizeBytes-tagBytes])
		offset += sizeBytes
	}
	b.socket.write(b.data, b.sizes, b.peer)
	b.data, b.sizes = b.data[:0], b.sizes[:0]
}

// fillBatch adds what is due to batch, and returns when to call it again.
func (p *udpPath) fillBatch(batch *datagramBatch, now time.Duration) (nextTime time.Duration) {
	if p.peer == nil || p.socket == nil {
		return never
	}
	batch.socket, batch.peer = p.socket, p.peer
	nextTime = min(p.checkTimeout(now), p.addAcknowledgement(batch, now))
	if p.isUsable {
		nextTime = min(nextTime, p.addPacedPackets(batch, now))
	}
	if now >= p.nextPingTime && batch.hasRoom() {
		ping := p.session.newFrame(framePing)
		p.nextPingTime = now + idlePingInterval
		if !p.isUsable {
			ping.data = padding[:]
			p.nextPingTime = now + min(max((now-p.failureTime)/4, minRetryInterval), maxRetryInterval)
		}
		p.addPacket(batch, ping, shardRun{}, !p.isUsable, now)
		p.pacer.endBurst(now)
	}
	return min(nextTime, p.nextPingTime)
}

func (p *udpPath) addAcknowledgement(batch *datagramBatch, now time.Duration) (nextTime time.Duration) {
	r := &p.receiver
	if r.unacknowledgedCount == 0 {
		return never
	}
	if r.unacknowledgedCount < acknowledgementCount && now < r.nextAcknowledgeTime {
		return r.nextAcknowledgeTime
	}
	f := p.session.newAcknowledgement(r.window.highest, now)
	f.receiveMicroseconds, f.receivedBytes, f.data = uint64(r.highestReceiveTime.Microseconds()), r.receivedBytes, r.window.bits[:]
	p.addPacket(batch, f, shardRun{}, false, now)
	r.unacknowledgedCount = 0
	r.nextAcknowledgeTime = now + acknowledgementInterval
	return never
}

func (p *udpPath) addPacedPackets(batch *datagramBatch, now time.Duration) (nextTime time.Duration) {
	s := p.session
	isProbing := p.updateProbe(now)
	gain := 1.0
	if isProbing {
		gain = probeGain
	}
	if hasKeptQueue := now-p.pacer.burstStartTime > time.Second && p.pacer.queueDelay > maxJitter; hasKeptQueue {
		s.pauseUntil(now + drainDuration - time.Duration(time.Now().UnixNano())%drainInterval)
	}
	for batch.hasRoom() {
		message := s.peekSendable(now)
		if message == nil && !isProbing {
			p.pacer.endBurst(now)
			return never
		}
		if nextTime := p.pacer.getNextTime(gain, now); nextTime > now {
			// The next packet reveals a lost tail too. A ping would end the burst, and a slow sender would get no rate samples.
			p.nextPingTime = max(p.nextPingTime, nextTime+p.sender.getReorderWindow())
			return nextTime
		}
		if p.isWindowFull() && (message == nil || !message.isControl()) {
			return never // An acknowledgement wakes the sender.
		}
		f, run := s.newFrame(framePing), shardRun{}
		if f.data = padding[:]; message != nil {
			run = s.takeShards(f, 1, func(dataCount int) int {
				if message.rank == priority.GetRank(priority.MaxRankedBytes) { // Repair would cost more time than a retransmission.
					return 0
				}
				return countRepairShards(dataCount, p.pacer.lossRate)
			}, now)
		}
		p.addPacket(batch, f, run, isProbing, now)
		p.nextPingTime = now + idlePingInterval
		if message != nil && run.block.dataCount > 1 {
			p.nextPingTime = now + p.sender.getReorderWindow() + time.Millisecond // Its acknowledgement reveals a lost tail.
		}
	}
	return now
}

// isWindowFull bounds what is sent while no acknowledgements arrive.
func (p *udpPath) isWindowFull() bool {
	duration := p.sender.minRoundTrip.get()*3/2 + 150*time.Millisecond
	return float64(p.sender.inFlightBytes) > p.pacer.rate*duration.Seconds()+16*maxDatagramBytes
}

// updateProbe starts or ends a probe, and reports whether one is in progress.
func (p *udpPath) updateProbe(now time.Duration) bool {
	c := &p.pacer
	queuedBytes := 0
	if message := p.session.outbox.peek(); message != nil {
		queuedBytes = max(len(message.data)-len(message.blocks)*maxDataShards*fullShardBytes, 1)
	}
	// A sender that keeps a queue measures its share all the time.
	isSaturated := now-p.pacer.burstStartTime > sampleDuration && p.pacer.queueDelay > maxJitter && queuedBytes > 0
	switch {
	case p.probeEndTime != 0 && now >= p.probeEndTime:
		p.probeEndTime = 0
		p.pacer.endBurst(now)
	case p.probeEndTime == 0 && c.isProbeDue(queuedBytes, now) && !isSaturated && c.rate < p.session.getMaxProbedRate():
		c.startProbe(now, p.drawJitter())
		p.probeEndTime = now + probeDuration
		c.creditBytes, c.creditTime = 1, now
		p.pacer.endBurst(now)
	}
	return p.probeEndTime != 0
}

func (p *udpPath) addPacket(batch *datagramBatch, f *frame, run shardRun, isProbe bool, now time.Duration) {
	start := len(batch.data)
	batch.data = appendFrame(p.session.keys.appendHeader(batch.data, p.sender.getNextNumber()), f)
	sizeBytes := len(batch.data) - start - datagramHeaderBytes + datagramOverheadBytes
	batch.data = append(batch.data, make([]byte, tagBytes)...)
	batch.sizes = append(batch.sizes, len(batch.data)-start)
	p.sender.add(sentPacket{departure: p.pacer.recordDeparture(sizeBytes, isProbe, now), run: run, sizeBytes: sizeBytes, isResolved: f.frameType == frameAcknowledgement})
}

// receive handles an authentic datagram from sender.
func (p *udpPath) receive(number uint64, body []byte, source *socket, sender *net.UDPAddr, receiveTime time.Duration) error {
	s, r := p.session, &p.receiver
	if !r.window.add(number) {
		return nil
	}
	r.receivedBytes += uint64(len(body) + datagramOverheadBytes)
	if number == r.window.highest {
		r.highestReceiveTime = max(receiveTime, 0)
		// A replayed datagram is never the highest, so only the client can move its session.
		if hasMoved := !s.isClient() && (p.peer == nil || p.peer.AddrPort() != sender.AddrPort()); hasMoved {
			p.socket, p.peer, p.nextPingTime = source, sender, 0
		}
	}
	f := &s.receivedFrame
	if err := f.parse(body); err != nil {
		return err
	}
	if f.frameType == frameAcknowledgement {
		if err := p.handleAcknowledgement(f, receiveTime); err != nil {
			return err
		}
	} else if r.unacknowledgedCount++; r.unacknowledgedCount == 1 || r.unacknowledgedCount == acknowledgementCount {
		s.wakeSender()
	}
	return s.handleFrame(f, receiveTime)
}
