package transport

import (
	"crypto/tls"
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/bandwidth"
)

// proxyModel joins the pools of two sessions in virtual time, as a proxy does that acknowledges TCP itself and
// buffers everything. The connections share each direction in turns of one frame.
type proxyModel struct {
	sessions       [2]*Session
	connections    [2][]*connection
	creditBytes    [2]float64
	nextIndex      [2]int
	bytesPerSecond float64
	// isBlocked reports whether the connection at index carries nothing at the time now.
	isBlocked func(index int, now time.Duration) bool
}

const modelStep, modelRoundTrip = 5 * time.Millisecond, 50 * time.Millisecond

func newProxyModel(bytesPerSecond float64, isBlocked func(int, time.Duration) bool) *proxyModel {
	m := &proxyModel{bytesPerSecond: bytesPerSecond, isBlocked: isBlocked}
	for side := range m.sessions {
		s := newSession(sessionKeys{}, bandwidth.Limits{})
		s.accept, s.pool.roundTrip = func(*Stream) {}, modelRoundTrip
		s.pool.minRoundTrip.add(modelRoundTrip, 0)
		for range maxBBRConnectionCount {
			conn, _ := net.Pipe()
			m.connections[side] = append(m.connections[side], &connection{conn: tls.Client(conn, nil), isWritable: make(chan struct{}, 1)})
		}
		m.sessions[side], s.pool.connections = s, slices.Clone(m.connections[side])
	}
	return m
}

// transfer sends a message of sizeBytes from the first session to the second, and returns how long that took.
func (m *proxyModel) transfer(t *testing.T, sizeBytes int) time.Duration {
	sender, receiver := m.sessions[0], m.sessions[1]
	sender.outbox.add(&outgoingMessage{header: messageHeader{streamID: 1}, data: make([]byte, sizeBytes)}, 0)
	queues := [2][][]byte{make([][]byte, maxBBRConnectionCount), make([][]byte, maxBBRConnectionCount)}
	for receiver.streams[1] == nil {
		require.Less(t, sender.getTime(), 5*time.Minute, "the message has not arrived")
		time.Sleep(modelStep)
		for side, s := range m.sessions {
			if now := s.getTime(); now%checkInterval == 0 {
				s.pool.checkConnections(now)
			}
			s.pool.dispatch(s.getTime())
			for index, c := range m.connections[side] {
				queues[side][index], c.buffer = append(queues[side][index], c.buffer...), nil
			}
			m.deliverFrames(t, side, queues[side])
		}
	}
	return sender.getTime()
}

func (m *proxyModel) deliverFrames(t *testing.T, side int, queues [][]byte) {
	peer := m.sessions[1-side]
	m.creditBytes[side] = min(m.creditBytes[side], 0) + m.bytesPerSecond*modelStep.Seconds()
	for idleCount := 0; idleCount < len(queues) && m.creditBytes[side] > 0; {
		index := m.nextIndex[side] % len(queues)
		m.nextIndex[side]++
		if len(queues[index]) == 0 || m.isBlocked(index, peer.getTime()) {
			idleCount++
			continue
		}
		end := frameLengthBytes + int(binary.BigEndian.Uint16(queues[index]))
		require.NoError(t, peer.pool.receive(m.connections[1-side][index], queues[index][frameLengthBytes:end]))
		queues[index], m.creditBytes[side], idleCount = queues[index][end:], m.creditBytes[side]-float64(end), 0
	}
}

func TestPoolSendsLittleTwiceOnASlowLinkThatPauses(t *testing.T) {
	const sizeBytes, pausePeriod, pauseDuration = 9 << 20, 7 * time.Second, 1500 * time.Millisecond
	for _, bytesPerSecond := range []float64{1e6 / 8, 4e6 / 8, 20e6 / 8} {
		for _, firstPauseTime := range []time.Duration{0, 200 * time.Millisecond, time.Second, 5 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				m := newProxyModel(bytesPerSecond, func(_ int, now time.Duration) bool {
					return now >= firstPauseTime && (now-firstPauseTime)%pausePeriod < pauseDuration
				})
				m.transfer(t, sizeBytes)
				for _, s := range m.sessions {
					require.Len(t, s.pool.connections, maxBBRConnectionCount, "at %.0f B/s with a pause at %s", bytesPerSecond, firstPauseTime)
				}
				require.Less(t, m.sessions[0].pool.pacer.sentBytes, uint64(sizeBytes*5/4), "at %.0f B/s with a pause at %s", bytesPerSecond, firstPauseTime)
			})
		}
	}
}

func TestPoolRetransmitsTheShardsOfADroppedConnection(t *testing.T) {
	for sizeBytes, maxDuration := range map[int]time.Duration{100 << 10: 500 * time.Millisecond, 9 << 20: 1500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			m := newProxyModel(500e6/8, func(index int, _ time.Duration) bool { return index == 0 })
			require.Less(t, m.transfer(t, sizeBytes), maxDuration, "the virtual time for %d bytes", sizeBytes)
		})
	}
}
