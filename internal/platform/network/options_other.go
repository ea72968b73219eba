//go:build !linux

package network

import (
	"net"
	"time"
)

// SelectBBR reports false, because only Linux has BBR.
func SelectBBR(net.Conn) bool { return false }

// SetSilenceTimeout does nothing, because only Linux has TCP_USER_TIMEOUT.
func SetSilenceTimeout(net.Conn, time.Duration) {}

// CountUnacknowledgedBytes returns 0, because only Linux has SIOCOUTQ.
func CountUnacknowledgedBytes(net.Conn) int { return 0 }
