//go:build !linux || !(amd64 || arm64)

package smb

import "net"

func newSocket(accepted net.Conn, _ *socketThreads) socket { return polledSocket{accepted} }
