//go:build interop && linux

package wan_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/replication/transport"
	"sitefs/testbed/link"
)

var bottlenecks = []struct {
	name          string
	maxQueueDelay time.Duration
	hasPolicer    bool
}{
	{"queue-50ms", 50 * time.Millisecond, false},
	{"queue-5ms", 5 * time.Millisecond, false},
	{"policer-50ms", 50 * time.Millisecond, true},
	{"policer-5ms", 5 * time.Millisecond, true},
}

// BenchmarkTransportAtBottleneck is BenchmarkTransport over UDP with each kind of bottleneck.
func BenchmarkTransportAtBottleneck(b *testing.B) {
	for _, bottleneck := range bottlenecks {
		b.Run(bottleneck.name, func(b *testing.B) {
			measureTransport(b, false, false, func(config *link.Config) {
				config.MaxQueueDelay, config.HasPolicer = bottleneck.maxQueueDelay, bottleneck.hasPolicer
			})
		})
	}
}

// BenchmarkLinkSharing saturates one direction of a link of 100 Mbit/s and 40 ms without random loss. It reports the
// throughput of a session and of one CUBIC connection, and the loss of a call.
func BenchmarkLinkSharing(b *testing.B) {
	for _, bottleneck := range bottlenecks {
		for _, senders := range []sharedLinkSenders{
			{name: "cubic", hasCubic: true},
			{name: "upload", hasSession: true},
			{name: "upload-and-cubic", hasSession: true, hasCubic: true},
			{name: "download-and-cubic", hasSession: true, hasCubic: true, isDownload: true},
		} {
			b.Run(bottleneck.name+"/"+senders.name, func(b *testing.B) {
				measureLinkSharing(b, senders, func(config *link.Config) {
					setFarLink(100e6, 40*time.Millisecond, 0)(config)
					config.MaxQueueDelay, config.HasPolicer = bottleneck.maxQueueDelay, bottleneck.hasPolicer
				})
			})
		}
	}
}

// BenchmarkThroughputUnderLoss saturates links whose loss does not depend on the rate.
func BenchmarkThroughputUnderLoss(b *testing.B) {
	for name, adjustLink := range map[string]func(*link.Config){
		"loss-0.001":  func(*link.Config) {},
		"loss-0.01":   func(config *link.Config) { config.LossRate = 0.01 },
		"bursts-0.01": func(config *link.Config) { config.LossRate, config.HasBurstLoss = 0.01, true },
		"job-site": func(config *link.Config) {
			setFarLink(10e6, 100*time.Millisecond, 0.01)(config)
			config.HasBurstLoss = true
		},
	} {
		b.Run(name, func(b *testing.B) { measureLinkSharing(b, sharedLinkSenders{hasSession: true}, adjustLink) })
	}
}

type sharedLinkSenders struct {
	name                             string
	hasSession, hasCubic, isDownload bool
}

func measureLinkSharing(b *testing.B, senders sharedLinkSenders, adjustLink func(*link.Config)) {
	const warmUp, duration = 5 * time.Second, 20 * time.Second
	carrier, config := startFarLink(b, adjustLink)
	var sessionBytes, cubicBytes, sentCount, receivedCount atomic.Int64
	if senders.hasSession {
		startSessionTransfer(b, carrier, senders.isDownload, &sessionBytes)
	}
	if senders.hasCubic {
		startCubicTransfer(b, carrier, senders.isDownload, &cubicBytes)
	}
	// A call has 1.9 Mbit/s on a link of 100.
	startCall(b, carrier, senders.isDownload, int(min(config.BitsPerSecond, 100e6)*1200/100e6), &sentCount, &receivedCount)
	time.Sleep(warmUp)
	for _, counter := range []*atomic.Int64{&sessionBytes, &cubicBytes, &sentCount, &receivedCount} {
		counter.Store(0)
	}
	time.Sleep(duration)
	b.ReportMetric(float64(sessionBytes.Load())*8e-6/duration.Seconds(), "session-Mbit/s")
	b.ReportMetric(float64(cubicBytes.Load())*8e-6/duration.Seconds(), "cubic-Mbit/s")
	b.ReportMetric(max(100-100*float64(receivedCount.Load())/float64(sentCount.Load()), 0), "call-loss-%")
}

func startSessionTransfer(b *testing.B, carrier *link.PacketLink, isDownload bool, deliveredBytes *atomic.Int64) {
	const messageBytes, streamCount = 256 << 10, 192
	request, response := make([]byte, messageBytes), []byte{}
	if isDownload {
		request, response = response, request
	}
	session := connectSession(b, carrier, func(ctx context.Context, stream *transport.Stream) error { return stream.Send(ctx, response) })
	for range streamCount {
		go func() {
			for b.Context().Err() == nil {
				stream := session.OpenStream(0, false)
				if stream.Send(b.Context(), request) == nil {
					if _, err := stream.Receive(); err == nil {
						deliveredBytes.Add(messageBytes)
					}
				}
				stream.Close()
			}
		}()
	}
}

func startCubicTransfer(b *testing.B, carrier *link.PacketLink, isDownload bool, deliveredBytes *atomic.Int64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	path, err := carrier.AddPath(listener.Addr().String(), isDownload)
	require.NoError(b, err)
	sender, err := net.Dial("tcp", path.Address())
	require.NoError(b, err)
	receiver, err := listener.Accept()
	require.NoError(b, err)
	b.Cleanup(func() { _, _ = sender.Close(), receiver.Close() })
	go func() {
		for buffer, err := make([]byte, 64<<10), error(nil); err == nil; {
			_, err = sender.Write(buffer)
		}
	}()
	go countReceived(receiver, deliveredBytes, func(sizeBytes int) int { return sizeBytes })
}

// startCall sends 200 datagrams of sizeBytes a second.
func startCall(b *testing.B, carrier *link.PacketLink, isDownload bool, sizeBytes int, sentCount, receivedCount *atomic.Int64) {
	receiver, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(b, err)
	path, err := carrier.AddPath(receiver.LocalAddr().String(), isDownload)
	require.NoError(b, err)
	sender, err := net.Dial("udp", path.Address())
	require.NoError(b, err)
	b.Cleanup(func() { _, _ = sender.Close(), receiver.Close() })
	go func() {
		for range time.Tick(5 * time.Millisecond) {
			if _, err := sender.Write(make([]byte, sizeBytes)); err != nil {
				return
			}
			sentCount.Add(1)
		}
	}()
	go countReceived(receiver, receivedCount, func(int) int { return 1 })
}

// countReceived adds the weight of each read to total, until a read fails.
func countReceived(reader io.Reader, total *atomic.Int64, computeWeight func(sizeBytes int) int) {
	for buffer := make([]byte, 64<<10); ; {
		sizeBytes, err := reader.Read(buffer)
		if err != nil {
			return
		}
		total.Add(int64(computeWeight(sizeBytes)))
	}
}
