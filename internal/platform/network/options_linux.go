package network

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// SelectBBR makes a connected socket send with BBR, which neither halves its rate at a random loss nor
// starts slowly after idle time. It reports whether that worked: the kernel may lack BBR, or allow it
// only with CAP_NET_ADMIN. A route's own choice would override one made before connecting.
func SelectBBR(conn net.Conn) (isSelected bool) {
	ControlSocket(conn, func(descriptor int) {
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		name, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		isSelected = name == "bbr"
	})
	return isSelected
}

// SetSilenceTimeout makes conn fail once its peer has acknowledged nothing for timeout, whether or not
// it is in use. Without that, a connection that a firewall has dropped lasts for many minutes.
func SetSilenceTimeout(conn net.Conn, timeout time.Duration) {
	_ = conn.(*net.TCPConn).SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: timeout, Interval: time.Second, Count: -1})
	ControlSocket(conn, func(descriptor int) {
		// The extra time lets a second keep-alive probe follow a lost one.
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int((timeout + 2*time.Second).Milliseconds()))
	})
}

// CountUnacknowledgedBytes returns the length of the send queue of conn, or 0 if that is unknown.
func CountUnacknowledgedBytes(conn net.Conn) (count int) {
	ControlSocket(conn, func(descriptor int) { count, _ = unix.IoctlGetInt(descriptor, unix.SIOCOUTQ) })
	return count
}
