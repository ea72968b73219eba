package link

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func startEchoRoute(t testing.TB, config Config) (*Link, *Route) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				_, _ = io.Copy(connection, connection)
			}()
		}
	}()
	link, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(link.Close)
	route, err := link.AddRoute("127.0.0.1:0", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	return link, route
}

func dialRoute(t testing.TB, route *Route) *net.TCPConn {
	t.Helper()
	connection, err := net.Dial("tcp", route.Address())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return connection.(*net.TCPConn)
}

func exchangeByte(connection net.Conn, timeout time.Duration) error {
	_ = connection.SetDeadline(time.Now().Add(timeout))
	if _, err := connection.Write([]byte{1}); err != nil {
		return err
	}
	_, err := connection.Read(make([]byte, 1))
	return err
}

func TestTransferIsIntactDelayedAndCounted(t *testing.T) {
	config := Config{RoundTrip: 40 * time.Millisecond, BitsPerSecond: 200e6}
	link, route := startEchoRoute(t, config)
	expected := make([]byte, 3<<20)
	_, _ = rand.Read(expected)
	start := time.Now()
	connection := dialRoute(t, route)
	go func() {
		_, _ = connection.Write(expected)
		_ = connection.CloseWrite()
	}()
	actual, err := io.ReadAll(connection)
	if err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("echo returned %d bytes and error %v, expected the %d bytes sent", len(actual), err, len(expected))
	}
	// A lower bound holds on any machine: handshake, round trip and transmission.
	if elapsed, minimum := time.Since(start), 2*config.RoundTrip+config.ComputeTransmitTime(3<<20); elapsed < minimum {
		t.Errorf("transfer took %s, expected at least %s", elapsed, minimum)
	}
	if counters := link.Counters(); counters != (Counters{SentBytes: 3 << 20, ReceivedBytes: 3 << 20}) {
		t.Errorf("counters are %+v, expected %d each way", counters, 3<<20)
	}
}

func TestPartitionIsSilentAndHeals(t *testing.T) {
	link, route := startEchoRoute(t, Config{})
	established := dialRoute(t, route)
	if err := exchangeByte(established, time.Minute); err != nil {
		t.Fatal(err)
	}
	link.SetPartitioned(true)
	connections := []net.Conn{established, dialRoute(t, route)}
	for _, connection := range connections {
		if err := exchangeByte(connection, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("exchange during the partition returned %v, expected a timeout", err)
		}
	}
	link.SetPartitioned(false)
	for _, connection := range connections {
		_ = connection.SetDeadline(time.Now().Add(time.Minute))
		if _, err := connection.Read(make([]byte, 1)); err != nil {
			t.Fatalf("read after heal: %v", err)
		}
	}
}

func TestLargeRequestAbandonedDuringAPartitionDoesNotArrive(t *testing.T) {
	link, route := startEchoRoute(t, Config{})
	link.SetPartitioned(true)
	client := dialRoute(t, route)
	_ = client.SetDeadline(time.Now().Add(10 * time.Second))
	if _, err := client.Write(make([]byte, 4*socketBufferBytes)); err != nil {
		t.Fatal(err)
	}
	_ = client.CloseWrite()
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("read returned %v, expected the route to drop the connection before the partition ends", err)
	}
}

func TestShortFlowOvertakesBulkFlow(t *testing.T) {
	config := Config{RoundTrip: 20 * time.Millisecond, BitsPerSecond: 8 * segmentBytes * 1000} // 1 ms per segment.
	s := &shaper{config: config}
	bulk, short := newFlow(s), newFlow(s)
	start := time.Unix(0, 0)
	for range 50 {
		s.queueSegments(bulk, []segment{{flow: bulk, data: make([]byte, segmentBytes)}}, start)
	}
	s.queueSegments(short, []segment{{flow: short, data: make([]byte, segmentBytes)}}, start.Add(4500*time.Microsecond))
	s.transmitSegments(start.Add(time.Second))
	deliveryTimes := map[*flow]time.Duration{}
	for _, segment := range s.inFlight {
		deliveryTimes[segment.flow] = segment.deliveryAt.Sub(start)
	}
	if deliveryTimes[short] != 17*time.Millisecond || deliveryTimes[bulk] != 61*time.Millisecond {
		t.Errorf("short flow ends at %s and bulk flow at %s, expected 17ms and 61ms", deliveryTimes[short], deliveryTimes[bulk])
	}
}

// BenchmarkRoundTrip reports the delay of a 10 ms link, idle and saturated in both directions.
func BenchmarkRoundTrip(b *testing.B) {
	for name, bulkFlowCount := range map[string]int{"idle": 0, "saturated": 4} {
		b.Run(name, func(b *testing.B) {
			link, route := startEchoRoute(b, Config{RoundTrip: 10 * time.Millisecond, BitsPerSecond: 500e6})
			for range bulkFlowCount {
				bulk := dialRoute(b, route)
				go func() { _, _ = io.Copy(bulk, rand.Reader) }()
				go func() { _, _ = io.Copy(io.Discard, bulk) }()
			}
			connection := dialRoute(b, route)
			for b.Loop() {
				if err := exchangeByte(connection, time.Minute); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(link.Counters().SentBytes)*8/1e6/b.Elapsed().Seconds(), "Mbit/s")
		})
	}
}
