//go:build !linux

package smb

import (
	"net"
	"sync/atomic"
)

func newSocket(accepted net.Conn, _ *atomic.Int32) socket { return polledSocket{accepted} }

func limitUnsentBytes(net.Conn) {}

func setAcknowledgementTimeout(net.Conn) {}
