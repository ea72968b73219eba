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
func configureUDP(conn *net.UDPConn) (canSegment bool) {
	_ = conn.SetReadBuffer(socketBufferBytes)
	_ = conn.SetWriteBuffer(socketBufferBytes)
	network.ControlSocket(conn, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBufferBytes)
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBufferBytes)
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1)
		canSegment = unix.SetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_SEGMENT, 0) == nil
	})
	return canSegment
}

// enableReceiveOffload lets one read return consecutive datagrams of equal size, if the kernel can.
func enableReceiveOffload(conn *net.UDPConn) {
	network.ControlSocket(conn, func(descriptor int) { _ = unix.SetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_GRO, 1) })
}

func writeSegments(conn *net.UDPConn, data []byte, segmentBytes int, peer *net.UDPAddr) error {
	header := unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}
	header.SetLen(unix.CmsgLen(2))
	control, err := binary.Append(nil, binary.NativeEndian, header)
	if err == nil {
		_, _, err = conn.WriteMsgUDP(data, binary.NativeEndian.AppendUint16(control, uint16(segmentBytes)), peer)
	}
	return err
}

// parseControlMessages returns when a read's datagrams reached their socket, and their size, or 0 if there
// is one. Without the kernel's time, a busy process would look like a queue on the link.
func parseControlMessages(control []byte) (receiveTime time.Time, segmentBytes int) {
	receiveTime = time.Now()
	messages, _ := unix.ParseSocketControlMessage(control) // The kernel wrote them.
	for _, message := range messages {
		switch header, data := message.Header, message.Data; {
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO:
			segmentBytes = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMPNS_NEW:
			age := receiveTime.Sub(time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:]))))
			if isClockStep := age < 0 || age > time.Second; !isClockStep {
				receiveTime = receiveTime.Add(-age)
			}
		}
	}
	return receiveTime, segmentBytes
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
