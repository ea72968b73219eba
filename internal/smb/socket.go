package smb

import (
	"io"
	"net"
	"time"
)

// writeTimeout drops a client that does not read its replies.
const writeTimeout = 60 * time.Second

// socket carries the bytes of a connection. One Read and one Write may run at a time. Write fails after
// writeTimeout, and Close ends both.
type socket = io.ReadWriteCloser

// polledSocket is a socket that waits in the runtime's poller.
type polledSocket struct{ net.Conn }

func (s polledSocket) Write(data []byte) (int, error) {
	_ = s.SetWriteDeadline(time.Now().Add(writeTimeout)) // If it fails, so does Write.
	return s.Conn.Write(data)
}
