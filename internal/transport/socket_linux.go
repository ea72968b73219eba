package transport

import (
	"encoding/binary"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"sitefs/internal/platform/network"
)

// configureUDP enlarges the buffers, beyond the host's limit if the process has CAP_NET_ADMIN, and
// asks for receive timestamps. The socket works without any of that.
func configureUDP(conn *net.UDPConn) {
	_ = conn.SetReadBuffer(socketBufferBytes)
	_ = conn.SetWriteBuffer(socketBufferBytes)
	network.ControlSocket(conn, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBufferBytes)
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBufferBytes)
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1)
	})
}

// getReceiveAge returns how long a datagram waited in its socket. Without that, a busy process would
// look like a queue on the link.
func getReceiveAge(control []byte) time.Duration {
	if len(control) < unix.CmsgLen(16) {
		return 0
	}
	timestamp := control[unix.CmsgLen(0):] // The only control message that configureUDP asks for.
	age := time.Since(time.Unix(int64(binary.NativeEndian.Uint64(timestamp)), int64(binary.NativeEndian.Uint64(timestamp[8:]))))
	if isClockStep := age < 0 || age > time.Second; isClockStep {
		return 0
	}
	return age
}

// getSendableBytes returns how much conn would put on the link within about unsentDuration.
func getSendableBytes(conn net.Conn) int {
	const unsentDuration, extraSegmentCount = 16 * time.Millisecond, 6
	sendableBytes := maxConnectionBufferBytes
	network.ControlSocket(conn, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			inFlightCount := int(info.Unacked) - int(info.Sacked) - int(info.Lost) + int(info.Retrans)
			// The window grows only while it is full, so a connection gets a little more.
			windowBytes := (int(info.Snd_cwnd) - inFlightCount + extraSegmentCount) * int(info.Snd_mss)
			pacedBytes := int(min(float64(info.Pacing_rate)*unsentDuration.Seconds(), maxConnectionBufferBytes))
			sendableBytes = min(windowBytes, max(pacedBytes, 3*fullShardBytes)) - int(info.Notsent_bytes)
		}
	})
	return sendableBytes
}
