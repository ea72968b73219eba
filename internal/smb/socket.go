package smb

import (
	"io"
	"net"
	"time"
)

const (
	// writeTimeout drops a client that does not read its replies.
	writeTimeout = 60 * time.Second
	// acknowledgementTimeout drops a client whose TCP acknowledges nothing. It equals the time after which the
	// listener's keep-alive ends an idle connection.
	acknowledgementTimeout = 150 * time.Second
	// maxBlockingSocketCount bounds the connections that have two descriptors more than a polledSocket.
	maxBlockingSocketCount = 512
)

// socket carries the bytes of a connection. One Read and one Write may run at a time. Write fails after
// writeTimeout, and Close ends both.
type socket = io.ReadWriteCloser

// selectSocket takes over accepted. The caller holds s.mu.
func (s *Server) selectSocket(accepted net.Conn) socket {
	limitUnsentBytes(accepted)
	setAcknowledgementTimeout(accepted)
	if len(s.connections) >= maxBlockingSocketCount {
		return polledSocket{accepted}
	}
	return newSocket(accepted, &s.blockedThreadCount)
}

// polledSocket is a socket that waits in the runtime's poller.
type polledSocket struct{ net.Conn }

func (s polledSocket) Write(data []byte) (int, error) {
	_ = s.SetWriteDeadline(time.Now().Add(writeTimeout)) // If it fails, so does Write.
	return s.Conn.Write(data)
}
