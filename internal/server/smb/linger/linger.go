// Package linger ends TCP connections without a reset, also those of a process that has been killed.
//
// The kernel resets a connection if its last descriptor is closed with unread input, or if input arrives later. Linux
// then fails the write that it is sending, instead of repeating it after it has reconnected. See journal/bugs/reclaim-1.md.
package linger

import (
	"net"
	"time"
)

const discardBufferSize = 32 << 10

// CloseConnection sends a FIN and discards input until the peer closes, pauses for idleTimeout, or timeout has passed.
func CloseConnection(connection net.Conn, idleTimeout, timeout time.Duration) {
	defer connection.Close()
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return
	}
	buffer, err := make([]byte, discardBufferSize), tcp.CloseWrite()
	for deadline := time.Now().Add(timeout); err == nil && time.Now().Before(deadline); {
		if err = tcp.SetReadDeadline(time.Now().Add(idleTimeout)); err == nil {
			_, err = tcp.Read(buffer)
		}
	}
}
