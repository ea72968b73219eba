package link

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
)

const (
	ipHeaderBytes, udpHeaderBytes = 20, 8
	datagramHeaderBytes           = ipHeaderBytes + udpHeaderBytes
	protocolTCP, protocolUDP      = 6, 17
	// maxMergedPackets of 1,500 bytes fit in maxMergedBytes.
	maxMergedPackets, maxMergedBytes = 43, 1<<16 - 1

	// Each read and write starts with a struct virtio_net_hdr.
	offloadHeaderBytes = 10
	flagNeedsChecksum  = 1
	segmentationUDP    = 5
)

// device is a TUN device for IPv4 packets. Like a network card, it takes the checksums of TCP and UDP off
// the kernel, and splits and merges runs of datagrams. Otherwise its system calls would need several cores.
type device struct {
	io.ReadWriteCloser
	// canMerge is false before Linux 6.2.
	canMerge bool
}

// readPackets calls visit with each packet until the device is closed. The packet is valid only during the
// call. Its lengths and checksums are unspecified.
func (d device) readPackets(visit func(packet []byte)) {
	buffer := make([]byte, offloadHeaderBytes+maxMergedBytes)
	var segment []byte
	for {
		size, err := d.Read(buffer)
		if err != nil {
			return
		}
		packet := buffer[offloadHeaderBytes:size]
		if buffer[1] != segmentationUDP {
			visit(packet)
			continue
		}
		for payload := range slices.Chunk(packet[datagramHeaderBytes:], int(binary.NativeEndian.Uint16(buffer[4:]))) {
			segment = append(append(segment[:0], packet[:datagramHeaderBytes]...), payload...)
			visit(segment)
		}
	}
}

// newWriter returns a function that passes TCP and UDP packets to the kernel. A failure is a loss.
func (d device) newWriter() func(packets [][]byte) {
	var buffer []byte
	return func(packets [][]byte) {
		for len(packets) > 0 {
			count := 1
			for d.canMerge && count < min(len(packets), maxMergedPackets) && areMergeable(packets[0], packets[count]) {
				count++
			}
			buffer = appendMerged(buffer[:0], packets[:count])
			_, _ = d.Write(buffer)
			packets = packets[count:]
		}
	}
}

// areMergeable reports whether two packets are datagrams of one flow and one size.
func areMergeable(first, next []byte) bool {
	hasSameEnds := bytes.Equal(first[12:ipHeaderBytes+4], next[12:ipHeaderBytes+4])
	return first[9] == protocolUDP && next[9] == protocolUDP && len(first) == len(next) && hasSameEnds
}

// appendMerged appends an offload header, the first of packets and the payloads of the others to an empty buffer.
func appendMerged(buffer []byte, packets [][]byte) []byte {
	buffer = append(append(buffer, make([]byte, offloadHeaderBytes)...), packets[0]...)
	for _, next := range packets[1:] {
		buffer = append(buffer, next[datagramHeaderBytes:]...)
	}
	header, packet := buffer[:offloadHeaderBytes], buffer[offloadHeaderBytes:]
	if len(packets) > 1 {
		header[1] = segmentationUDP
		binary.NativeEndian.PutUint16(header[2:], datagramHeaderBytes)
		binary.NativeEndian.PutUint16(header[4:], uint16(len(packets[0])-datagramHeaderBytes))
	}
	checksumOffset := uint16(16)
	if packet[9] == protocolUDP {
		checksumOffset = 6
		binary.BigEndian.PutUint16(packet[ipHeaderBytes+4:], uint16(len(packet)-ipHeaderBytes))
	}
	header[0] = flagNeedsChecksum // A local socket accepts such a packet as it is.
	binary.NativeEndian.PutUint16(header[6:], ipHeaderBytes)
	binary.NativeEndian.PutUint16(header[8:], checksumOffset)

	binary.BigEndian.PutUint16(packet[2:], uint16(len(packet)))
	clear(packet[10:12])
	var sum uint32
	for word := range slices.Chunk(packet[:ipHeaderBytes], 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	sum = sum>>16 + sum&0xffff
	binary.BigEndian.PutUint16(packet[10:], ^uint16(sum+sum>>16))
	return buffer
}
