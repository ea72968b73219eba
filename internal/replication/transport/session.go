package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"sitefs/internal/platform/bandwidth"
)

const (
	// minStallTimeout is how much longer than expected an acknowledgement may take before another path
	// or connection is used.
	minStallTimeout = 200 * time.Millisecond
	// sessionTimeout is how long a connection may be silent before it is closed. A session ends with its
	// last connection.
	sessionTimeout = 10 * time.Second
	checkInterval  = 100 * time.Millisecond
	// maxLocalRoundTrip is that of a link on which loss and slow start cost too little to work around.
	maxLocalRoundTrip = 4 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// Session is an authenticated association of a client and a server, which carries Streams. It is safe
// for concurrent use. Its times are durations since startTime.
type Session struct {
	keys      sessionKeys
	startTime time.Time
	// limits apply to what this end sends (Upload) and receives (Download).
	limits bandwidth.Limits
	// A client has a client, and a server has accept and localAddress.
	client       *Client
	accept       func(*Stream)
	localAddress string
	// handshake is that of the first connection. Only a server has peer.
	handshake tls.ConnectionState
	peer      Peer
	ctx       context.Context
	cancel    context.CancelCauseFunc
	wakeUp    chan struct{}

	mu           sync.Mutex
	outbox       outbox
	inbox        inbox
	udp          udpPath
	pool         connectionPool
	streams      map[uint64]*Stream
	lastStreamID uint64
	// receivedBytes counts shards.
	receivedBytes int64
	// Only control messages are sent until pauseEndTime, and the peer is asked the same until peerPauseEndTime.
	pauseEndTime, peerPauseEndTime time.Duration
	receiveTime, nextCheckTime     time.Duration
	dialState                      dialState
	// sentFrame and receivedFrame are reused, to spare an allocation for each packet.
	sentFrame, receivedFrame frame
}

func newSession(keys sessionKeys, limits bandwidth.Limits) *Session {
	s := &Session{
		keys: keys, startTime: time.Now(), limits: limits, wakeUp: make(chan struct{}, 1),
		inbox: inbox{messages: map[uint64]*incomingMessage{}}, streams: map[uint64]*Stream{},
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.udp = udpPath{session: s, pacer: pacer{rateController: newRateController()}, drawJitter: rand.Float64}
	s.pool = connectionPool{session: s, pacer: pacer{rateController: rateController{rate: unlimitedRate}}}
	return s
}

// start runs the session on its first connection, whose TLS handshake took handshakeDuration.
func (s *Session) start(conn *tls.Conn, handshakeDuration time.Duration) {
	s.mu.Lock()
	s.pool.roundTrip = handshakeDuration
	s.mu.Unlock()
	s.addConnection(conn)
	go s.runSender()
}

func (s *Session) isClient() bool { return s.client != nil }

func (s *Session) getTime() time.Duration { return time.Since(s.startTime) }

func notify(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (s *Session) wakeSender() { notify(s.wakeUp) }

// startSending gives a new message to the connections at once if it can. The caller holds mu.
func (s *Session) startSending() {
	if !s.udp.isUsable {
		s.pool.dispatch(s.getTime())
	}
	if s.outbox.peek() != nil {
		s.wakeSender()
	}
}

// runSender paces what is sent, and runs the timeouts.
func (s *Session) runSender() {
	batch, timer := datagramBatch{}, time.NewTimer(0)
	for s.ctx.Err() == nil {
		nextTime := s.schedule(&batch)
		batch.flush(&s.keys)
		if delay := nextTime - s.getTime(); delay > 0 {
			timer.Reset(delay)
			select {
			case <-timer.C:
			case <-s.wakeUp:
			case <-s.ctx.Done():
			}
		}
	}
}

func (s *Session) schedule(batch *datagramBatch) (nextTime time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.getTime()
	if now >= s.nextCheckTime-checkInterval { // An idle session checks when it wakes for a heartbeat.
		s.nextCheckTime = now + checkInterval*3/2
		if s.pool.checkConnections(now); len(s.pool.connections) == 0 {
			s.closeLocked(fmt.Errorf("no response for %s", sessionTimeout))
		} else if s.isClient() {
			s.client.repairPaths(s, now)
		}
	}
	nextTime = min(s.nextCheckTime, s.udp.fillBatch(batch, now))
	if !s.udp.isUsable {
		nextTime = min(nextTime, s.pool.dispatch(now))
	}
	if now < s.pauseEndTime {
		nextTime = min(nextTime, s.pauseEndTime)
	}
	return nextTime
}

func (s *Session) pauseUntil(endTime time.Duration) { s.pauseEndTime = max(s.pauseEndTime, endTime) }

// peekSendable returns the message to send next, or nil.
func (s *Session) peekSendable(now time.Duration) *outgoingMessage {
	message := s.outbox.peek()
	if message == nil || now < s.pauseEndTime && !message.isControl() {
		return nil
	}
	return message
}

// takeShards fills f from the message that peekSendable returns, and counts it against the limit.
func (s *Session) takeShards(f *frame, maxCount int, countRepairs func(dataCount int) int, now time.Duration) shardRun {
	run := s.outbox.take(maxCount, countRepairs)
	run.fillFrame(f)
	s.limits.Traffic.AddSent(len(f.data))
	s.pauseUntil(now + bandwidth.Consume(s.limits.Upload, len(f.data)))
	return run
}

// getMaxProbedRate returns the rate from which a probe would be useless or exceed the limit.
func (s *Session) getMaxProbedRate() float64 {
	if s.limits.Upload == nil {
		return maxProbedRate
	}
	return min(float64(s.limits.Upload.Limit())/probeGain, maxProbedRate)
}

// newFrame returns a frame that is valid until the next call.
func (s *Session) newFrame(kind frameType) *frame {
	s.sentFrame = frame{frameType: kind, floor: s.outbox.getFloor()}
	return &s.sentFrame
}

func (s *Session) newAcknowledgement(number uint64, now time.Duration) *frame {
	f := s.newFrame(frameAcknowledgement)
	f.number, f.pauseMicroseconds = number, uint64(max(s.peerPauseEndTime-now, 0).Microseconds())
	return f
}

func (s *Session) receiveDatagram(source *socket, datagram []byte, sender *net.UDPAddr, receiveTime time.Time) {
	number, body, isAuthentic := s.keys.open(datagram)
	if !isAuthentic {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return
	}
	if err := s.udp.receive(number, body, source, sender, receiveTime.Sub(s.startTime)); err != nil {
		s.closeLocked(err)
	}
}

// handleFrame does what is the same for both paths. An error ends the session.
func (s *Session) handleFrame(f *frame, now time.Duration) error {
	s.receiveTime = max(s.receiveTime, now)
	s.inbox.raiseFloor(f.floor)
	if f.pauseMicroseconds > 0 {
		s.pauseUntil(now + min(time.Duration(f.pauseMicroseconds)*time.Microsecond, sessionTimeout))
	}
	if f.frameType != frameShards {
		return nil
	}
	s.limits.Traffic.AddReceived(len(f.data))
	// The peer keeps to the limit by itself. A longer delay means that other traffic shares it.
	s.peerPauseEndTime = now + bandwidth.Consume(s.limits.Download, len(f.data)) - checkInterval
	if stream := s.streams[f.header.streamID]; stream != nil {
		stream.receivedBytes, stream.incomingBytes = stream.receivedBytes+int64(len(f.data)), int64(f.header.sizeBytes)
	}
	s.receivedBytes += int64(len(f.data))
	message, isComplete, err := s.inbox.addShards(f)
	if !isComplete {
		return err
	}
	return s.deliver(f.header, message)
}

func (s *Session) addConnection(conn *tls.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil || len(s.pool.connections) >= 4*proxiedConnectionFactor*maxConnectionCount {
		_ = conn.NetConn().Close()
		return
	}
	s.pool.add(conn, s.getTime())
	s.wakeSender()
}

func (s *Session) removeConnection(c *connection, cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pool.remove(c); len(s.pool.connections) == 0 {
		s.closeLocked(cause)
	}
	s.wakeSender()
}

func (s *Session) closeWithError(cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked(cause)
}

func (s *Session) closeLocked(cause error) {
	s.cancel(fmt.Errorf("the session ended: %w", cause))
	for len(s.pool.connections) > 0 {
		s.pool.remove(s.pool.connections[0])
	}
	if s.isClient() {
		s.udp.socket.close()
	}
}

// Statistics describes the link of a Session, as this end sends on it.
type Statistics struct {
	UsesUDP         bool
	ConnectionCount int
	RoundTrip       time.Duration
	// LossRate and BytesPerSecond are measured only on UDP.
	LossRate, BytesPerSecond float64
	// TransferredBytes counts the shards that have arrived, and those that the peer has acknowledged.
	TransferredBytes int64
	// IsResponsive is false once the peer has been silent for longer than a working session ever is.
	IsResponsive bool
}

// Statistics returns the current statistics.
func (s *Session) Statistics() Statistics {
	s.mu.Lock()
	defer s.mu.Unlock()
	statistics := Statistics{UsesUDP: s.udp.isUsable, ConnectionCount: len(s.pool.connections), RoundTrip: s.pool.minRoundTrip.get()}
	if s.udp.isUsable {
		statistics.RoundTrip = s.udp.sender.minRoundTrip.get()
		statistics.LossRate, statistics.BytesPerSecond = s.udp.pacer.lossRate, s.udp.pacer.rate
	}
	statistics.TransferredBytes = s.receivedBytes + s.outbox.acknowledgedBytes
	statistics.IsResponsive = s.ctx.Err() == nil && s.getTime()-s.receiveTime < idlePingInterval+2*minStallTimeout+statistics.RoundTrip/2
	return statistics
}
