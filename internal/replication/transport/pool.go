package transport

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"time"
)

const (
	// maxFrameShards keeps a frame within one TLS record.
	maxFrameShards   = 12
	frameLengthBytes = 2
	// maxConnectionBufferBytes bounds what is committed to one connection ahead of the link.
	maxConnectionBufferBytes = 256 << 10
	// maxProxiedBytes bounds what is in flight on a connection whose queue a proxy hides.
	maxProxiedBytes = 96 << 10
	// fullInterval is how long a connection that could send nothing is not asked again.
	fullInterval = time.Millisecond
	// connectionPingInterval finds the idle connections that a firewall has dropped.
	connectionPingInterval = 4 * time.Second
	// Every reservedStride-th connection carries no bulk traffic, because a proxy's buffers cannot be overtaken.
	reservedStride = 4
	// maxRepeatedShards is the size up to which a control message goes on two connections, so that a
	// retransmission on one does not delay the messages after it.
	maxRepeatedShards = 4
	// On a local link, an acknowledgement waits for another frame to send, the next check or maxUnreportedFrames.
	maxUnreportedFrames = 64
	// A stalled connection's first maxProbeBytes are retransmitted at once, since a stall may be a pause of the whole link.
	maxProbeBytes = 16 << 10
	// unlimitedRate is the pool's rate while it knows of no queue.
	unlimitedRate = 20e9 / 8
)

// connectionPool sends a session's shards over TLS connections. Session.mu guards it.
type connectionPool struct {
	session     *Session
	connections []*connection
	// isProxied is set only at a client.
	isProxied bool
	// roundTrip is a moving average from queueing a frame until its acknowledgement.
	roundTrip              time.Duration
	minRoundTrip           windowedMinimum
	sendTime, nextPingTime time.Duration
	// pacer keeps the connections together from overflowing the bottleneck's queue. Each keeps the rate of
	// its best moment, and those add up to more than the link has.
	pacer pacer
}

type connection struct {
	conn *tls.Conn
	// buffer holds frames for the writer, which is woken by isWritable. writingBytes are with the writer.
	buffer       []byte
	writingBytes int
	isWritable   chan struct{}

	// inFlight follow the first acknowledgedCount frames. Acknowledgements themselves are not counted.
	inFlight                         []sentFrame
	inFlightBytes                    int
	acknowledgedCount, receivedCount uint64
	// reportedCount is the last receivedCount that was acknowledged. The last frame arrived at receiveTime.
	reportedCount uint64
	receiveTime   time.Duration
	// progressTime is when a frame last arrived, or was queued while none was in flight. Any frame counts, because
	// acknowledgements wait behind the peer's own shards.
	progressTime time.Duration
	// A stalled connection gets no new frames. It is overtaken once the peer has been heard on another path that has no
	// older frames to deliver. stallTime is the last check until then.
	isStalled, isOvertaken bool
	stallTime              time.Duration
	// sendableBytes may be added to buffer until sendableUntil.
	sendableBytes int
	sendableUntil time.Duration
}

type sentFrame struct {
	departure
	run       shardRun
	sizeBytes int
}

// add starts using conn, and pings it.
func (p *connectionPool) add(conn *tls.Conn, now time.Duration) {
	c := &connection{conn: conn, isWritable: make(chan struct{}, 1)}
	p.connections = append(p.connections, c)
	p.sendFrame(c, p.session.newFrame(framePing), shardRun{}, now)
	go func() { p.session.removeConnection(c, p.readFrames(c)) }()
	go func() { p.session.removeConnection(c, p.writeFrames(c)) }()
}

func (p *connectionPool) remove(c *connection) {
	if index := slices.Index(p.connections, c); index >= 0 {
		p.connections = slices.Delete(p.connections, index, index+1)
		p.releaseShards(c, c.inFlightBytes)
		close(c.isWritable)
		_ = c.conn.NetConn().Close() // The TLS closure alert could block, and frames reveal truncation.
	}
}

// releaseShards gives the shards of the frames that start in the first sizeBytes in flight on c to other paths.
func (p *connectionPool) releaseShards(c *connection, sizeBytes int) {
	for index := 0; index < len(c.inFlight) && sizeBytes > 0; index++ {
		p.session.outbox.markLost(c.inFlight[index].run)
		c.inFlight[index].run = shardRun{}
		sizeBytes -= c.inFlight[index].sizeBytes
	}
}

func (c *connection) queueFrame(f *frame) (sizeBytes int) {
	start := len(c.buffer)
	c.buffer = appendFrame(append(c.buffer, make([]byte, frameLengthBytes)...), f)
	sizeBytes = len(c.buffer) - start
	binary.BigEndian.PutUint16(c.buffer[start:], uint16(sizeBytes-frameLengthBytes))
	notify(c.isWritable)
	return sizeBytes
}

func (p *connectionPool) sendFrame(c *connection, f *frame, run shardRun, now time.Duration) {
	if len(c.inFlight) == 0 {
		c.progressTime = now
	}
	sizeBytes := c.queueFrame(f)
	c.inFlight = append(c.inFlight, sentFrame{p.pacer.recordDeparture(sizeBytes, false, now), run, sizeBytes})
	c.inFlightBytes += sizeBytes
	c.sendableBytes -= sizeBytes
	p.sendTime = now
	p.acknowledgeFrames(c, now)
}

func (p *connectionPool) acknowledgeFrames(c *connection, now time.Duration) {
	if c.reportedCount < c.receivedCount {
		c.reportedCount = c.receivedCount
		acknowledgement := p.session.newAcknowledgement(c.receivedCount, now)
		acknowledgement.receiveMicroseconds = uint64(c.receiveTime.Microseconds())
		c.queueFrame(acknowledgement)
	}
}

// isLocal reports whether the link is so short that the pool only saves processor time.
func (p *connectionPool) isLocal() bool {
	roundTrip := p.minRoundTrip.get()
	return roundTrip > 0 && roundTrip <= maxLocalRoundTrip
}

// checkConnections pings idle connections, and gives up on silent ones. All that one has in flight is retransmitted only
// if it stays silent for a second timeout while another path works. Otherwise each pause would double a long queue.
func (p *connectionPool) checkConnections(now time.Duration) {
	if now >= p.nextPingTime && len(p.connections) > 0 { // Only a ping is always acknowledged at once.
		p.nextPingTime = now + connectionPingInterval/2
		p.sendFrame(p.connections[len(p.connections)-1], p.session.newFrame(framePing), shardRun{}, now)
	}
	for _, c := range slices.Backward(p.connections) {
		p.acknowledgeFrames(c, now)
		silence, stallTimeout := now-c.progressTime, 2*p.roundTrip+minStallTimeout
		switch isOnlyPathIdle := !p.session.udp.isUsable && now-p.sendTime > idlePingInterval; {
		case len(c.inFlight) == 0:
			if silence > connectionPingInterval || isOnlyPathIdle {
				p.sendFrame(c, p.session.newFrame(framePing), shardRun{}, now)
			}
		case silence > sessionTimeout:
			p.remove(c)
		case !c.isStalled:
			if silence > stallTimeout {
				c.isStalled, c.isOvertaken, c.stallTime = true, false, now
				p.releaseShards(c, maxProbeBytes)
			}
		case p.isDeliveringFramesBefore(c.progressTime + stallTimeout):
			c.isOvertaken, c.stallTime = false, now
		case !c.isOvertaken:
			c.isOvertaken, c.stallTime = p.session.receiveTime >= c.stallTime, now
		case now-c.stallTime > stallTimeout:
			p.releaseShards(c, c.inFlightBytes)
		}
	}
}

// isDeliveringFramesBefore reports whether a responsive connection has a frame in flight that was sent before sendTime.
// The link is then slow, and a retransmission would only wait behind that frame.
func (p *connectionPool) isDeliveringFramesBefore(sendTime time.Duration) bool {
	return slices.ContainsFunc(p.connections, func(c *connection) bool {
		return !c.isStalled && len(c.inFlight) > 0 && c.inFlight[0].sendTime < sendTime
	})
}

// dispatch spreads the queued shards over the connections, and returns when to call it again.
func (p *connectionPool) dispatch(now time.Duration) (nextTime time.Duration) {
	s := p.session
	for message := s.peekSendable(now); message != nil; message = s.peekSendable(now) {
		if nextTime := p.pacer.getNextTime(1, now); nextTime > now && !message.isControl() {
			return nextTime
		}
		c := p.selectConnection(message.isBulk, now)
		if c == nil && s.outbox.isAgeingTurn() { // A reserved connection may take a smaller message.
			s.outbox.turn++
			continue
		} else if c == nil && p.countResponsive() == 0 {
			return never
		} else if c == nil {
			return now + fullInterval
		}
		f := s.newFrame(frameShards)
		run := s.takeShards(f, min(c.sendableBytes/fullShardBytes, maxFrameShards), func(dataCount int) int {
			if message.header.flags&flagControl != 0 && dataCount <= maxRepeatedShards && p.minRoundTrip.get() > maxLocalRoundTrip {
				return dataCount
			}
			return 0
		}, now)
		p.sendFrame(c, f, run, now)
	}
	p.pacer.endBurst(now)
	return never
}

// selectConnection returns the connection with the least in flight among those that can send a shard, or nil.
// On a local link it returns the first of those, so that a message takes one write.
func (p *connectionPool) selectConnection(isBulk bool, now time.Duration) *connection {
	for {
		var best *connection
		responsiveCount := 0
		for _, c := range p.connections {
			if c.isStalled {
				continue
			}
			responsiveCount++
			isReserved := isBulk && responsiveCount%reservedStride == 2
			isFull := now < c.sendableUntil && c.sendableBytes < fullShardBytes
			if !isReserved && !isFull && (best == nil || c.inFlightBytes < best.inFlightBytes && !p.isLocal()) {
				best = c
			}
		}
		if best == nil || now < best.sendableUntil {
			return best
		}
		if best.sendableBytes = maxConnectionBufferBytes; !p.isLocal() {
			best.sendableBytes = getSendableBytes(best.conn.NetConn())
		}
		best.sendableBytes -= len(best.buffer) + best.writingBytes
		if p.isProxied {
			best.sendableBytes = min(best.sendableBytes, maxProxiedBytes-best.inFlightBytes)
		}
		best.sendableUntil = now + fullInterval
	}
}

func (p *connectionPool) countResponsive() (count int) {
	for _, c := range p.connections {
		if !c.isStalled {
			count++
		}
	}
	return count
}

// writeFrames runs without Session.mu.
func (p *connectionPool) writeFrames(c *connection) error {
	s := p.session
	var writing []byte
	for range c.isWritable {
		s.mu.Lock()
		writing, c.buffer = c.buffer, writing[:0]
		c.writingBytes = len(writing)
		s.mu.Unlock()
		if _, err := c.conn.Write(writing); err != nil {
			return err
		}
		s.mu.Lock()
		c.writingBytes, c.sendableUntil = 0, 0
		if s.outbox.peek() != nil {
			s.wakeSender()
		}
		s.mu.Unlock()
	}
	return net.ErrClosed
}

// readFrames runs without Session.mu.
func (p *connectionPool) readFrames(c *connection) error {
	reader := bufio.NewReaderSize(c.conn, 32<<10)
	for {
		length, err := reader.Peek(frameLengthBytes)
		if err != nil {
			return err
		}
		data, err := reader.Peek(frameLengthBytes + int(binary.BigEndian.Uint16(length)))
		if err != nil {
			return err
		}
		if err := p.receive(c, data[frameLengthBytes:]); err != nil {
			p.session.closeWithError(err)
			return err
		}
		_, _ = reader.Discard(len(data)) // It is buffered.
	}
}

func (p *connectionPool) receive(c *connection, data []byte) error {
	s := p.session
	s.mu.Lock()
	defer s.mu.Unlock()
	f, now := &s.receivedFrame, s.getTime()
	if err := f.parse(data); err != nil || !slices.Contains(p.connections, c) {
		return err
	}
	if err := s.handleFrame(f, now); err != nil {
		return err
	}
	if c.progressTime = now; c.isStalled {
		c.isStalled = false
		s.wakeSender()
	}
	if f.frameType != frameAcknowledgement {
		c.receivedCount++
		c.receiveTime = now
		if !p.isLocal() || f.frameType == framePing || c.receivedCount-c.reportedCount >= maxUnreportedFrames || now < s.peerPauseEndTime {
			p.acknowledgeFrames(c, now)
		}
		return nil
	}
	count := f.number - c.acknowledgedCount
	if count > uint64(len(c.inFlight)) {
		return fmt.Errorf("%w: %d frames are acknowledged, expected %d and at most %d more", errMalformedFrame, f.number, c.acknowledgedCount, len(c.inFlight))
	}
	for _, sent := range c.inFlight[:count] {
		s.outbox.acknowledge(sent.run)
		c.inFlightBytes -= sent.sizeBytes
		p.roundTrip = smoothDuration(p.roundTrip, min(now-sent.sendTime, 2*p.roundTrip+minStallTimeout))
		p.minRoundTrip.add(now-sent.sendTime, now)
		if sample, ok := p.pacer.recordDelivery(delivery{sent.departure, f.getReceiveTime(), sent.sentBytes}, now); ok && !p.isLocal() {
			p.pacer.addPoolSample(sample)
		}
	}
	c.inFlight = slices.Delete(c.inFlight, 0, int(count))
	c.acknowledgedCount = f.number
	return nil
}
