package floating

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"sitefs/internal/platform"
)

// A client that is idle, or waits for a response, sends nothing that the new holder of the address could
// reset. So each holder records its connections, and its successor sends each an ACK with wrong sequence
// numbers. The client answers with the right ones, and the kernel then resets the connection.

const (
	// connectionsFileName is the file on Config.Disk. Its format is in docs/format.md.
	connectionsFileName      = "connections"
	connectionsFormatVersion = 1
	// connectionSize holds the client's address, the local port and the client's port.
	connectionSize = 8
)

// connectionTable is the content of the file.
type connectionTable struct {
	disk    platform.Disk
	address netip.Addr
	written []byte
}

// readPredecessor returns nothing if the file is missing or unknown: those clients then reconnect after their own timeout.
func (t *connectionTable) readPredecessor() []byte {
	file, err := t.disk.Open(connectionsFileName)
	if err != nil {
		return nil
	}
	defer file.Close()
	encoded, _ := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if len(encoded)%connectionSize != 1 || encoded[0] != connectionsFormatVersion {
		return nil
	}
	return encoded[1:]
}

// recordConnections writes the file if the connections to the address have changed.
func (t *connectionTable) recordConnections() error {
	encoded := []byte{connectionsFormatVersion}
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} { // A listener on every address has IPv6 sockets.
		sockets, _ := netlink.SocketDiagTCP(family) // The kernel may lack IPv6, and an interrupted list is repeated soon.
		for _, socket := range sockets {
			if id := socket.ID; socket.State == netlink.TCP_ESTABLISHED && id.Source.Equal(t.address.AsSlice()) {
				encoded = append(encoded, id.Destination.To4()...)
				encoded = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(encoded, id.SourcePort), id.DestinationPort)
			}
		}
	}
	if bytes.Equal(encoded, t.written) {
		return nil
	}
	file, err := t.disk.Create(connectionsFileName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(encoded, 0)
	if err = errors.Join(err, file.Close()); err == nil { // A sync could delay the next renewal.
		t.written = encoded
	}
	return err
}

// resetConnections makes the clients of connections, a result of readPredecessor, send a segment to address.
func resetConnections(address netip.Addr, connections []byte) error {
	socket, err := net.ListenPacket("ip4:tcp", address.String())
	if err != nil {
		return err
	}
	for connection := range slices.Chunk(connections, connectionSize) {
		clientIP, ports := connection[:4], connection[4:]
		_, _ = socket.WriteTo(encodeAcknowledgement(address.AsSlice(), clientIP, ports), &net.IPAddr{IP: clientIP}) // The client may be gone.
	}
	return socket.Close()
}

// encodeAcknowledgement returns a TCP header with the ACK flag and zero sequence numbers.
func encodeAcknowledgement(sourceIP, destinationIP, ports []byte) []byte {
	const headerSize, flagACK, checksumOffset = 20, 0x10, 16
	header := slices.Concat(ports, make([]byte, 8), []byte{headerSize << 2, flagACK, 0xff, 0xff}, make([]byte, 4))
	var sum uint32
	for word := range slices.Chunk(slices.Concat(sourceIP, destinationIP, []byte{0, unix.IPPROTO_TCP, 0, headerSize}, header), 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	binary.BigEndian.PutUint16(header[checksumOffset:], ^uint16(sum%math.MaxUint16))
	return header
}
