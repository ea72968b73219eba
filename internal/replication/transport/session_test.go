package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/bandwidth"
	"sitefs/testbed/link"
)

func TestMessagesArriveWhole(t *testing.T) {
	for name, test := range map[string]struct {
		config link.Config
		filter func(int, []byte) bool
	}{
		"random loss":             {config: link.Config{LossRate: 0.03}},
		"burst loss":              {config: link.Config{LossRate: 0.02, HasBurstLoss: true}},
		"UDP blocked":             {filter: func(int, []byte) bool { return false }},
		"large datagrams dropped": {filter: func(_ int, datagram []byte) bool { return len(datagram) < 1000 }},
		"corrupted datagrams": {filter: func(_ int, datagram []byte) bool {
			if rand.IntN(50) == 0 {
				datagram[rand.IntN(len(datagram))] ^= 1
			}
			return true
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.config.RoundTrip, test.config.BitsPerSecond = 10*time.Millisecond, 100e6
			l := startLink(t, startServer(t, echoMessages), test.config)
			if test.filter != nil {
				l.setFilter(test.filter)
			}
			session := connect(t, l.address, bandwidth.Limits{})
			if test.filter == nil {
				waitForUDP(t, session, true)
			}
			requireEcho(t, session, 0, 1, fullShardBytes, fullShardBytes+1, maxDataShards*fullShardBytes, maxDataShards*fullShardBytes+1, 3<<20)
		})
	}
}

func TestMessageSizeIsLimited(t *testing.T) {
	session := connect(t, startServer(t, echoMessages), bandwidth.Limits{})
	require.ErrorContains(t, session.OpenStream(0, false).Send(t.Context(), make([]byte, MaxMessageBytes+1)), "expected at most")
	requireEcho(t, session, MaxMessageBytes)
}

func TestControlStreamKeepsItsOrderUnderLoss(t *testing.T) {
	t.Parallel()
	const messageCount = 300
	l := startLink(t, startServer(t, echoMessages), link.Config{RoundTrip: 10 * time.Millisecond, BitsPerSecond: 50e6, LossRate: 0.04, HasBurstLoss: true})
	session := connect(t, l.address, bandwidth.Limits{})
	waitForUDP(t, session, true)
	stream := session.OpenStream(0, true)
	for index := range messageCount {
		require.NoError(t, stream.Send(t.Context(), make([]byte, index*37)))
	}
	for index := range messageCount {
		message, err := stream.Receive()
		require.NoError(t, err)
		require.Len(t, message, index*37)
	}
}

func TestTransferSurvivesTheLossOfUDP(t *testing.T) {
	t.Parallel()
	l := startLink(t, startServer(t, echoMessages), link.Config{RoundTrip: 10 * time.Millisecond, BitsPerSecond: 50e6})
	session := connect(t, l.address, bandwidth.Limits{})
	waitForUDP(t, session, true)
	time.AfterFunc(50*time.Millisecond, l.blockUDP)
	requireEcho(t, session, 2<<20)
	require.False(t, session.Statistics().UsesUDP)
	l.filter.Store(nil)
	waitForUDP(t, session, true)
}

func TestSessionReplacesADroppedUDPFlow(t *testing.T) {
	t.Parallel()
	l := startLink(t, startServer(t, echoMessages), link.Config{RoundTrip: 10 * time.Millisecond, BitsPerSecond: 50e6})
	session := connect(t, l.address, bandwidth.Limits{})
	waitForUDP(t, session, true)
	droppedPort := l.client.Load().Port
	l.setFilter(func(clientPort int, _ []byte) bool { return clientPort != droppedPort })
	l.route.SetPartitioned(true)
	session.mu.Lock()
	session.pool.roundTrip = time.Minute // The new flow must not wait for the silent connections' timeout.
	session.mu.Unlock()
	requireEcho(t, session, 100_000)
}

func TestSilentSessionIsUnresponsiveAndEnds(t *testing.T) {
	t.Parallel()
	l := startLink(t, startServer(t, echoMessages), link.Config{BitsPerSecond: 50e6})
	session := connect(t, l.address, bandwidth.Limits{})
	requireEcho(t, session, 1)
	l.blockUDP()
	l.route.SetPartitioned(true)
	require.Eventually(t, func() bool { return !session.Statistics().IsResponsive }, sessionTimeout/2, time.Millisecond)
	_, err := session.OpenStream(0, false).Receive()
	require.ErrorContains(t, err, "no response")
}

func TestSmallMessageOvertakesACanceledLargeOne(t *testing.T) {
	t.Parallel()
	session := connect(t, startServer(t, echoMessages), bandwidth.NewLimits(200_000, 0))
	stream := session.OpenStream(0, false)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- stream.Send(ctx, make([]byte, MaxMessageBytes)) }()
	require.Eventually(t, func() bool { return session.limits.Upload.Tokens() < 0 }, testTimeout, time.Millisecond)
	requireEcho(t, session, 10_000)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	require.NoError(t, stream.Close())
	require.Eventually(t, func() bool {
		session.mu.Lock()
		defer session.mu.Unlock()
		return len(session.streams)+len(session.outbox.unfinished)+len(session.inbox.messages) == 0
	}, testTimeout, time.Millisecond, "the session still holds a closed stream or a finished message")
}

func TestCloseDeliversWhatWasSent(t *testing.T) {
	t.Parallel()
	expected := newRandomBytes(1 << 20)
	address := startServer(t, func(ctx context.Context, stream *Stream) error { return stream.Send(ctx, expected) })
	l := startLink(t, address, link.Config{RoundTrip: 20 * time.Millisecond, BitsPerSecond: 50e6, LossRate: 0.04, HasBurstLoss: true})
	session := connect(t, l.address, bandwidth.Limits{})
	waitForUDP(t, session, true)
	stream := session.OpenStream(0, false)
	require.NoError(t, stream.Send(t.Context(), nil))
	actual, err := stream.Receive()
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
	_, err = stream.Receive()
	require.ErrorIs(t, err, io.EOF)
}

func TestSessionsShareTheBandwidthLimits(t *testing.T) {
	const bytesPerSecond = 500_000
	for name, limits := range map[string]bandwidth.Limits{"upload": bandwidth.NewLimits(bytesPerSecond, 0), "download": bandwidth.NewLimits(0, bytesPerSecond)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address, startTime := startServer(t, echoMessages), time.Now()
			var transfers sync.WaitGroup
			for range 2 {
				session := connect(t, address, limits)
				transfers.Go(func() { requireEcho(t, session, bytesPerSecond) })
			}
			transfers.Wait()
			require.Greater(t, time.Since(startTime), 1700*time.Millisecond)
		})
	}
}

func TestControlStreamIgnoresExhaustedLimits(t *testing.T) {
	stream := connect(t, startServer(t, echoMessages), bandwidth.NewLimits(1, 1)).OpenStream(0, true)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, stream.Send(ctx, make([]byte, 64*bandwidth.QuantumBytes)))
	_, err := stream.Receive()
	require.NoError(t, err)
}

func TestClientRefusesAServerWithAnotherSecret(t *testing.T) {
	client, err := NewClient(startServer(t, echoMessages), newTestSecret("another secret text"), bandwidth.Limits{})
	require.NoError(t, err)
	_, err = client.Connect(t.Context())
	require.ErrorIs(t, err, ErrWrongSecret)
}

func TestServerAnswersOnlyClientsWithItsSecretAndProtocol(t *testing.T) {
	address := startServer(t, echoMessages)
	own, other := newTLSConfig(SecretProtocol, testSecret.certificate, nil), newTLSConfig(SecretProtocol, newTestSecret("another secret text").certificate, nil)
	for name, test := range map[string]struct {
		certificates []tls.Certificate
		protocols    []string
		isAnswered   bool
	}{
		"no certificate": {nil, own.NextProtos, false},
		"another secret": {other.Certificates, own.NextProtos, false},
		"older release":  {own.Certificates, nil, false},
		"valid":          {own.Certificates, own.NextProtos, true},
	} {
		conn, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, Certificates: test.certificates, NextProtos: test.protocols})
		require.NoError(t, err, "in TLS 1.3 the client finishes before the server has checked it")
		_ = binary.Write(conn, binary.BigEndian, hello{})
		_, err = conn.Read(make([]byte, 1))
		assert.Equal(t, test.isAnswered, err == nil, name)
		_ = conn.Close()
	}
}

func TestInvalidConfigurationIsRefused(t *testing.T) {
	_, err := NewSecret("short")
	assert.Error(t, err)
	_, err = NewClient("no-port", testSecret, bandwidth.Limits{})
	assert.Error(t, err)
}
