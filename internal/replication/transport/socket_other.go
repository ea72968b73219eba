//go:build !linux

package transport

import (
	"errors"
	"net"
	"time"
)

func configureUDP(conn *net.UDPConn) (canSegment bool) {
	_ = conn.SetReadBuffer(socketBufferBytes / 2)
	return false
}

func enableReceiveOffload(*net.UDPConn) {}

func writeSegments(*net.UDPConn, []byte, int, *net.UDPAddr) error { return errors.ErrUnsupported }

func parseControlMessages([]byte) (receiveTime time.Time, segmentBytes int) { return time.Now(), 0 }

func getSendableBytes(net.Conn) int { return maxConnectionBufferBytes }
