package smb

import (
	"crypto/rand"
	"io"
	"net"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// connectSocket returns both ends of a TCP connection.
func connectSocket(t *testing.T) (*blockingSocket, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	s := newSocket(accepted, new(atomic.Int32)).(*blockingSocket)
	t.Cleanup(func() { peer.Close(); s.Close() })
	return s, peer
}

// runInEachWaitMode runs test with sockets that may block a thread, and that may not.
func runInEachWaitMode(t *testing.T, test func(t *testing.T, s *blockingSocket, peer net.Conn)) {
	for name, maxBlockedThreadCount := range map[string]int32{"blocking": 1, "poller": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, peer := connectSocket(t)
			s.maxBlockedThreadCount = maxBlockedThreadCount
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
		time.AfterFunc(20*blockingTimeout, func() { _, _ = peer.Write([]byte("late")) })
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
		s.writeTimeout = 50 * time.Millisecond
		_, err := s.Write(make([]byte, 64<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}

func TestWaitingSocketsHoldFewThreads(t *testing.T) {
	const socketCount = 200
	var blockedThreadCount atomic.Int32
	var readers sync.WaitGroup
	var peers []net.Conn
	threadCountBefore := pprof.Lookup("threadcreate").Count()
	for range socketCount {
		s, peer := connectSocket(t)
		s.blockedThreadCount, s.maxBlockedThreadCount, peers = &blockedThreadCount, 2, append(peers, peer)
		readers.Go(func() {
			_, err := io.ReadFull(s, make([]byte, 2))
			assert.NoError(t, err)
		})
	}
	for _, peer := range slices.Concat(peers, peers) {
		_, err := peer.Write([]byte{1})
		require.NoError(t, err)
	}
	readers.Wait()
	require.Less(t, pprof.Lookup("threadcreate").Count()-threadCountBefore, socketCount/2)
}
