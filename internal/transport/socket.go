package transport

import (
	"errors"
	"net"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	// batchSize is the most datagrams per system call.
	batchSize         = 32
	socketBufferBytes = 8 << 20
)

// socket reads and writes datagrams in batches, over IPv4 or IPv6.
type socket struct {
	conn    *net.UDPConn
	batches *ipv4.PacketConn
}

// listenUDP opens a socket at address, or at any port if that is nil, and calls receive for each
// datagram until it is closed. The datagram is valid only during the call.
func listenUDP(network string, address *net.UDPAddr, receive func(source *socket, datagram []byte, sender *net.UDPAddr, age time.Duration)) (*socket, error) {
	conn, err := net.ListenUDP(network, address)
	if err != nil {
		return nil, err
	}
	configureUDP(conn)
	s := &socket{conn, ipv4.NewPacketConn(conn)}
	go func() {
		messages := newMessages()
		for index := range messages {
			messages[index].OOB = make([]byte, 64)
		}
		for {
			count, err := s.batches.ReadBatch(messages, 0)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			for _, message := range messages[:max(count, 0)] {
				receive(s, message.Buffers[0][:message.N], message.Addr.(*net.UDPAddr), getReceiveAge(message.OOB[:message.NN]))
			}
		}
	}()
	return s, nil
}

func newMessages() []ipv4.Message {
	messages := make([]ipv4.Message, batchSize)
	for index := range messages {
		messages[index].Buffers = [][]byte{make([]byte, maxDatagramBytes)}
	}
	return messages
}

// write sends messages. A failure is a loss, which the peer's acknowledgements reveal.
func (s *socket) write(messages []ipv4.Message) {
	for len(messages) > 0 {
		count, err := s.batches.WriteBatch(messages, 0)
		if err != nil {
			return
		}
		messages = messages[count:]
	}
}

func (s *socket) close() {
	if s != nil {
		_ = s.conn.Close()
	}
}
