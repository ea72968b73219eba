package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/bandwidth"
	"sitefs/testbed/link"
	"sitefs/testbed/ports"
)

var testSecret = newTestSecret("0123456789abcdef")

func newTestSecret(text string) *Secret {
	secret, err := NewSecret(text)
	if err != nil {
		panic(err)
	}
	return secret
}

const (
	testTimeout = 30 * time.Second
)

func echoMessages(ctx context.Context, stream *Stream) error {
	for {
		message, err := stream.Receive()
		if err == nil {
			err = stream.Send(ctx, message)
		}
		if err != nil {
			return err
		}
	}
}

func reserveAddress(t testing.TB) string {
	var allocator ports.Allocator
	t.Cleanup(allocator.Close)
	address, err := allocator.ReserveAddress("")
	require.NoError(t, err)
	return address
}

func startServer(t testing.TB, handle func(context.Context, *Stream) error) (address string) {
	listener, err := net.Listen("tcp", reserveAddress(t))
	require.NoError(t, err)
	result := make(chan error)
	go func() { result <- Serve(t.Context(), listener, testSecret, handle, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { assert.ErrorIs(t, <-result, context.Canceled) })
	return listener.Addr().String()
}

func connect(t testing.TB, address string, limits bandwidth.Limits) *Session {
	client, err := NewClient(address, testSecret, limits)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, client.Close()) })
	session, err := client.Connect(t.Context())
	require.NoError(t, err)
	return session
}

// testLink forwards TCP and UDP from address to a server.
type testLink struct {
	address string
	route   *link.Route
	// filter, if set, reports whether a datagram of the client's port passes. It may change the datagram.
	filter atomic.Pointer[func(clientPort int, datagram []byte) bool]
	client atomic.Pointer[net.UDPAddr]
}

func startLink(t testing.TB, serverAddress string, config link.Config) *testLink {
	config.MaxQueueDelay = 50 * time.Millisecond
	l := &testLink{address: reserveAddress(t)}
	proxy, err := link.New(config)
	require.NoError(t, err)
	t.Cleanup(proxy.Close)
	l.route, err = proxy.AddRoute(l.address, serverAddress)
	require.NoError(t, err)

	server := net.UDPAddrFromAddrPort(netip.MustParseAddrPort(serverAddress))
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(l.address)))
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, conn.Close()) })
	configureUDP(conn)
	newPipe := func(getTarget func() *net.UDPAddr) *link.Pipe {
		pipe, err := link.NewPipe(config, func(packets [][]byte) {
			for _, packet := range packets {
				_, _ = conn.WriteToUDP(packet, getTarget())
			}
		})
		require.NoError(t, err)
		t.Cleanup(pipe.Close)
		return pipe
	}
	uplink, downlink := newPipe(func() *net.UDPAddr { return server }), newPipe(l.client.Load)
	go func() {
		buffer := make([]byte, maxDatagramBytes)
		for {
			size, sender, err := conn.ReadFromUDP(buffer)
			if err != nil {
				return
			}
			pipe := downlink
			if sender.Port != server.Port {
				l.client.Store(sender)
				pipe = uplink
			}
			if filter := l.filter.Load(); filter == nil || (*filter)(l.client.Load().Port, buffer[:size]) {
				pipe.Send(buffer[:size])
			}
		}
	}()
	return l
}

func (l *testLink) setFilter(filter func(clientPort int, datagram []byte) bool) {
	l.filter.Store(&filter)
}

func (l *testLink) blockUDP() { l.setFilter(func(int, []byte) bool { return false }) }

func waitForUDP(t testing.TB, session *Session, usesUDP bool) {
	require.Eventually(t, func() bool { return session.Statistics().UsesUDP == usesUDP }, testTimeout, time.Millisecond)
}

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func requireEcho(t testing.TB, session *Session, sizes ...int) {
	stream := session.OpenStream(0, false)
	defer stream.Close()
	for _, size := range sizes {
		expected := newRandomBytes(size)
		require.NoError(t, stream.Send(t.Context(), expected))
		actual, err := stream.Receive()
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "the echo of %d bytes differs", size)
	}
}
