//go:build !linux

package transport

import (
	"net"
	"time"
)

func configureUDP(conn *net.UDPConn) { _ = conn.SetReadBuffer(socketBufferBytes / 2) }

func getReceiveAge([]byte) time.Duration { return 0 }

func getSendableBytes(net.Conn) int { return maxConnectionBufferBytes }
