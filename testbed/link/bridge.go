package link

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"time"
)

const (
	bridgeBufferBytes = 256 << 10
	// bridgeQueueLength is the number of datagrams of one flow that wait for its connection. More are dropped.
	bridgeQueueLength = 8192
	udpBufferBytes    = 8 << 20
	maxDatagramBytes  = 1<<16 - 1
	// flowIdleTimeout ends the connection of a UDP flow, as a NAT would end its mapping.
	flowIdleTimeout = 5 * time.Minute
)

// StartBridge makes a service of another machine the target of a PacketLink, which reaches only loopback.
// Until ctx ends, it forwards the TCP connections to listenAddress to targetAddress, and each UDP flow over a TCP
// connection to the StartDatagramServer at datagramAddress. So the network between the machines adds no loss of its own,
// and carries few large packets.
func StartBridge(ctx context.Context, listenAddress, targetAddress, datagramAddress string) error {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(listenAddress)))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	if err := socket.SetReadBuffer(udpBufferBytes); err != nil {
		return err
	}
	go forwardFlows(ctx, socket, datagramAddress)
	return startListener(ctx, listenAddress, func(client net.Conn) {
		target, err := (&net.Dialer{}).DialContext(ctx, "tcp", targetAddress)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(target, client) // The end of either direction ends both.
			_ = target.Close()
		}()
		_, _ = io.Copy(client, target)
	})
}

// StartDatagramServer is the far end of the bridges to the UDP service at targetAddress.
func StartDatagramServer(ctx context.Context, listenAddress, targetAddress string) error {
	return startListener(ctx, listenAddress, func(connection net.Conn) {
		socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(targetAddress)))
		if err != nil {
			return
		}
		defer socket.Close()
		_ = socket.SetReadBuffer(udpBufferBytes)
		queue := make(chan []byte, bridgeQueueLength)
		go writeFrames(connection, queue)
		go func() {
			defer close(queue)
			for buffer := make([]byte, maxDatagramBytes); ; {
				// Other errors mean that the service is down, and it may return.
				if length, err := socket.Read(buffer); errors.Is(err, net.ErrClosed) {
					return
				} else if err == nil {
					enqueueFrame(queue, buffer[:length])
				}
			}
		}()
		readFrames(connection, func(datagram []byte) { _, _ = socket.Write(datagram) })
	})
}

// startListener runs serve for each connection and then closes it.
func startListener(ctx context.Context, address string, serve func(net.Conn)) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
				defer connection.Close()
				serve(connection)
			}()
		}
	}()
	return nil
}

// bridgedFlow is the connection of one UDP client.
type bridgedFlow struct {
	queue chan []byte
	ended chan struct{}
}

func (f *bridgedFlow) hasEnded() bool {
	select {
	case <-f.ended:
		return true
	default:
		return false
	}
}

func forwardFlows(ctx context.Context, socket *net.UDPConn, datagramAddress string) {
	flows := map[netip.AddrPort]*bridgedFlow{}
	for buffer := make([]byte, maxDatagramBytes); ; {
		length, client, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			for _, flow := range flows {
				close(flow.queue)
			}
			return
		}
		flow := flows[client]
		if flow == nil || flow.hasEnded() {
			if flow != nil {
				close(flow.queue)
			}
			flow = &bridgedFlow{queue: make(chan []byte, bridgeQueueLength), ended: make(chan struct{})}
			flows[client] = flow
			go flow.run(ctx, datagramAddress, func(datagram []byte) { _, _ = socket.WriteToUDPAddrPort(datagram, client) })
		}
		enqueueFrame(flow.queue, buffer[:length])
	}
}

func (f *bridgedFlow) run(ctx context.Context, datagramAddress string, deliver func([]byte)) {
	defer close(f.ended)
	if connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", datagramAddress); err == nil {
		defer connection.Close()
		go writeFrames(connection, f.queue)
		readFrames(connection, deliver)
	}
}

// enqueueFrame adds a length prefix to a copy of datagram.
func enqueueFrame(queue chan<- []byte, datagram []byte) {
	select {
	case queue <- append(binary.BigEndian.AppendUint16(make([]byte, 0, 2+len(datagram)), uint16(len(datagram))), datagram...):
	default:
	}
}

// writeFrames closes connection when queue is closed, a write fails, or the flow is idle.
func writeFrames(connection net.Conn, queue <-chan []byte) {
	defer connection.Close()
	writer := bufio.NewWriterSize(connection, bridgeBufferBytes)
	idleTimer := time.AfterFunc(flowIdleTimeout, func() { _ = connection.Close() })
	defer idleTimer.Stop()
	for frame := range queue {
		_, err := writer.Write(frame)
		if len(queue) == 0 {
			idleTimer.Reset(flowIdleTimeout)
			err = writer.Flush()
		}
		if err != nil {
			return
		}
	}
}

func readFrames(connection net.Conn, deliver func([]byte)) {
	reader, buffer := bufio.NewReaderSize(connection, bridgeBufferBytes), make([]byte, maxDatagramBytes)
	for {
		if _, err := io.ReadFull(reader, buffer[:2]); err != nil {
			return
		}
		datagram := buffer[:binary.BigEndian.Uint16(buffer)]
		if _, err := io.ReadFull(reader, datagram); err != nil {
			return
		}
		deliver(datagram)
	}
}
