package transport

import (
	"cmp"
	"errors"
	"net"
	"slices"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	// batchSize full datagrams fit in maxSegmentedBytes, the most that one system call sends or receives.
	batchSize         = 44
	maxSegmentedBytes = 1<<16 - 1
	readBatchSize     = 16
	socketBufferBytes = 8 << 20
)

// socket reads and writes datagrams in batches, over IPv4 or IPv6.
type socket struct {
	conn *net.UDPConn
	// canSegment means that the kernel cuts one write into datagrams of equal size.
	canSegment bool
}

// listenUDP opens a socket at address, or at any port if that is nil, and calls receive for each
// datagram until it is closed. The datagram is valid only during the call.
func listenUDP(network string, address *net.UDPAddr, receive func(source *socket, datagram []byte, sender *net.UDPAddr, receiveTime time.Time)) (*socket, error) {
	conn, err := net.ListenUDP(network, address)
	if err != nil {
		return nil, err
	}
	s := &socket{conn, configureUDP(conn)}
	enableReceiveOffload(conn)
	go func() {
		batches, messages := ipv4.NewPacketConn(conn), make([]ipv4.Message, readBatchSize)
		for index := range messages {
			messages[index] = ipv4.Message{Buffers: [][]byte{make([]byte, maxSegmentedBytes)}, OOB: make([]byte, 64)}
		}
		for {
			count, err := batches.ReadBatch(messages, 0)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			for _, message := range messages[:max(count, 0)] {
				receiveTime, segmentBytes := parseControlMessages(message.OOB[:message.NN])
				for datagram := range slices.Chunk(message.Buffers[0][:message.N], cmp.Or(segmentBytes, maxSegmentedBytes)) {
					receive(s, datagram, message.Addr.(*net.UDPAddr), receiveTime)
				}
			}
		}
	}()
	return s, nil
}

// write sends data as consecutive datagrams of sizes. A failure is a loss, which the peer's acknowledgements reveal.
func (s *socket) write(data []byte, sizes []int, peer *net.UDPAddr) {
	for len(sizes) > 0 {
		count, sizeBytes := measureSegments(sizes)
		// A route refuses segmentation if its device cannot compute checksums, or if it needs fragments.
		if isSent := s.canSegment && count > 1 && writeSegments(s.conn, data[:sizeBytes], sizes[0], peer) == nil; !isSent {
			for datagram := range slices.Chunk(data[:sizeBytes], sizes[0]) {
				_, _ = s.conn.WriteToUDP(datagram, peer)
			}
		}
		data, sizes = data[sizeBytes:], sizes[count:]
	}
}

// measureSegments returns the longest prefix of sizes that are equal, except that the last may be smaller.
func measureSegments(sizes []int) (count, sizeBytes int) {
	for count < len(sizes) && sizes[count] <= sizes[0] && sizeBytes == count*sizes[0] {
		sizeBytes += sizes[count]
		count++
	}
	return count, sizeBytes
}

func (s *socket) close() {
	if s != nil {
		_ = s.conn.Close()
	}
}
