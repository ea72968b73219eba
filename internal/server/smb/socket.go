package smb

import (
	"errors"
	"io"
	"net"
	"time"

	"sitefs/internal/server/smb/linger"
)

const (
	// writeTimeout drops a client that does not read its replies.
	writeTimeout = 60 * time.Second
	// acknowledgementTimeout drops a client whose TCP acknowledges nothing. It equals the time after which the
	// listener's keep-alive ends an idle connection.
	acknowledgementTimeout = 150 * time.Second
	// A stop discards a client's input until it pauses for lingerIdleTimeout, and for at most lingerTimeout.
	lingerIdleTimeout = 100 * time.Millisecond
	lingerTimeout     = time.Second
	// maxBlockingSocketCount bounds the connections that have two descriptors more than a polledSocket.
	maxBlockingSocketCount = 512
)

// socket carries the bytes of a connection. One Read and one Write may run at a time. Write fails after
// writeTimeout, and Close ends both.
type socket interface {
	io.ReadWriteCloser
	// duplicate returns another descriptor of the TCP connection, which outlives Close.
	duplicate() (net.Conn, error)
}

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

func (s polledSocket) duplicate() (net.Conn, error) {
	tcp, isTCP := s.Conn.(*net.TCPConn)
	if !isTCP {
		return nil, errors.ErrUnsupported
	}
	file, err := tcp.File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return net.FileConn(file)
}

// abortWithoutReset is abort for an orderly stop. It waits briefly for the client, because the floating address of a
// pair, and the socket holder of a container, do not outlive the stop.
func (c *connection) abortWithoutReset() {
	duplicate, err := c.socket.duplicate()
	c.abort()
	if err == nil {
		linger.CloseConnection(duplicate, lingerIdleTimeout, lingerTimeout)
	}
}
