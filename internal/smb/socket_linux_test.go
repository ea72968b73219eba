//go:build amd64 || arm64

package smb

import (
	"crypto/rand"
	"io"
	"math"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// connectSocket returns both ends of a TCP connection.
func connectSocket(t *testing.T, threads *socketThreads) (*blockingSocket, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	s := newSocket(accepted, threads).(*blockingSocket)
	t.Cleanup(func() { peer.Close(); s.Close() })
	return s, peer
}

// runInEachWaitMode runs test with sockets that keep their P, release it, and wait in the poller.
func runInEachWaitMode(t *testing.T, test func(t *testing.T, s *blockingSocket, peer net.Conn)) {
	modes := map[string]*socketThreads{"keeps P": {}, "releases P": {}, "poller": {}}
	modes["releases P"].processorCount.Store(math.MaxInt16)
	modes["poller"].blockedCount.Store(maxBlockedThreadCount)
	for name, threads := range modes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, peer := connectSocket(t, threads)
			test(t, s, peer)
		})
	}
}

func TestSocketCarriesMoreThanItsBuffersInBothDirections(t *testing.T) {
	expected := make([]byte, 16<<20)
	_, _ = rand.Read(expected)
	runInEachWaitMode(t, func(t *testing.T, s *blockingSocket, peer net.Conn) {
		go func() {
			_, _ = io.CopyN(peer, peer, int64(len(expected)))
			peer.Close()
		}()
		go func() { _, _ = s.Write(expected) }()
		actual, err := io.ReadAll(s)
		require.NoError(t, err)
		require.True(t, string(expected) == string(actual), "the echo has %d bytes and differs", len(actual))
	})
}

func TestIdleSocketStillReceives(t *testing.T) {
	runInEachWaitMode(t, func(t *testing.T, s *blockingSocket, peer net.Conn) {
		time.AfterFunc(2*blockingTimeout, func() { _, _ = peer.Write([]byte("late")) })
		actual := make([]byte, 4)
		_, err := io.ReadFull(s, actual)
		require.NoError(t, err)
		require.Equal(t, "late", string(actual))
	})
}

func TestCloseEndsAWaitingReadAndWrite(t *testing.T) {
	runInEachWaitMode(t, func(t *testing.T, s *blockingSocket, peer net.Conn) {
		results := make(chan error)
		go func() { _, err := s.Read(make([]byte, 1)); results <- err }()
		go func() { _, err := s.Write(make([]byte, 64<<20)); results <- err }()
		_, err := peer.Read(make([]byte, 1))
		require.NoError(t, err)
		require.NoError(t, s.Close())
		require.Error(t, <-results)
		require.Error(t, <-results)
	})
}

func TestOutputToAClientThatDoesNotReadTimesOut(t *testing.T) {
	runInEachWaitMode(t, func(t *testing.T, s *blockingSocket, _ net.Conn) {
		data, deadline := make([]byte, 1<<20), time.Now().Add(2*blockingTimeout)
		var err error
		for err == nil {
			_, err = s.transfer(&s.output, data, deadline)
		}
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}
