//go:build interop && linux

package wan_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/transport"
	"sitefs/testbed/cluster"
	"sitefs/testbed/link"
	"sitefs/testbed/workload"
)

// BenchmarkTransport sends what one site receives at peak over the 250 ms link, without the rest of the
// product, and reports percentiles of the time above the floor. The last case shares a 40 ms link.
func BenchmarkTransport(b *testing.B) {
	for _, path := range []string{"udp", "tcp"} {
		for _, lossRate := range []float64{0, 0.001, 0.01} {
			b.Run(fmt.Sprint(path, "-loss-", lossRate), func(b *testing.B) {
				measureTransport(b, path == "tcp", false, func(config *link.Config) { config.LossRate = lossRate })
			})
		}
	}
	b.Run("udp-bursts-0.01", func(b *testing.B) {
		measureTransport(b, false, false, func(config *link.Config) { config.LossRate, config.HasBurstLoss = 0.01, true })
	})
	b.Run("udp-beside-cubic", func(b *testing.B) { measureTransport(b, false, true, setFarLink(500e6, 40*time.Millisecond, 0)) })
}

// startFarLink returns the adjusted link of the far site.
func startFarLink(b *testing.B, adjustLink func(*link.Config)) (*link.PacketLink, link.Config) {
	profile, err := cluster.LookupProfile("wan")
	require.NoError(b, err)
	config := profile.ComputeLinkConfig(farIndex, 2)
	adjustLink(&config)
	carrier, err := link.NewPacketLink(config)
	require.NoError(b, err)
	b.Cleanup(carrier.Close)
	return carrier, config
}

// connectSession starts a server that calls handle once a stream's first message has arrived, and connects to it.
func connectSession(b *testing.B, carrier *link.PacketLink, handle func(context.Context, *transport.Stream) error) *transport.Session {
	secret, _ := transport.NewSecret("0123456789abcdef") // It is long enough.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	go func() { _ = transport.Serve(b.Context(), listener, secret, handle, slog.New(slog.DiscardHandler)) }()
	path, err := carrier.AddPath(listener.Addr().String(), false)
	require.NoError(b, err)
	client, err := transport.NewClient(path.Address(), secret, bandwidth.NewLimits(0, 0))
	require.NoError(b, err)
	b.Cleanup(func() { _ = client.Close() })
	session, err := client.Connect(b.Context())
	require.NoError(b, err)
	return session
}

func measureTransport(b *testing.B, isUDPBlocked, hasCompetitors bool, adjustLink func(*link.Config)) {
	const filesPerSecond, packBytes, warmUp, duration = 14, 4 << 20, 10 * time.Second, time.Minute
	profile, err := cluster.LookupProfile("wan")
	require.NoError(b, err)
	carrier, config := startFarLink(b, adjustLink)
	carrier.SetUDPBlocked(isUDPBlocked)
	session := connectSession(b, carrier, func(context.Context, *transport.Stream) error { return nil })
	if hasCompetitors {
		startUploads(b, carrier)
	}
	var mu sync.Mutex
	samples, pack, startTime := map[string][]time.Duration{}, make([]byte, packBytes), time.Now()
	ctx, cancel := context.WithTimeout(b.Context(), warmUp+duration)
	defer cancel()
	workload.RunOpenLoop(ctx, filesPerSecond, func(scheduledAt time.Time) {
		sizeBytes := workload.NewOptions(profile, 1).DrawFileSize()
		var messages sync.WaitGroup
		for offset := int64(0); offset < sizeBytes; offset += packBytes {
			messages.Go(func() {
				stream := session.OpenStream(0, false)
				defer stream.Close()
				assert.NoError(b, stream.Send(priority.AddWork(b.Context(), offset), pack[:min(sizeBytes-offset, packBytes)]))
				_, err := stream.Receive()
				assert.ErrorIs(b, err, io.EOF)
			})
		}
		messages.Wait()
		excess := time.Since(scheduledAt) - config.RoundTrip - config.ComputeTransmitTime(sizeBytes)
		mu.Lock()
		defer mu.Unlock()
		if scheduledAt.Sub(startTime) > warmUp {
			samples["all"] = append(samples["all"], excess)
			if sizeBytes <= workload.SmallFileBytes {
				samples["small"] = append(samples["small"], excess)
			}
		}
	})
	for name, durations := range samples {
		summary := workload.Summarize(durations)
		b.ReportMetric(summary.P90, "ms-p90-"+name)
		b.ReportMetric(summary.P99, "ms-p99-"+name)
	}
}

// startUploads fills the uplink's queue with two CUBIC connections until the benchmark ends.
func startUploads(b *testing.B, carrier *link.PacketLink) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = workload.NewVersion(1 << 40).WriteTo(response)
	}))
	b.Cleanup(server.Close)
	b.Cleanup(server.CloseClientConnections)
	path, err := carrier.AddPath(server.Listener.Addr().String(), true)
	require.NoError(b, err)
	for range 2 {
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, "http://"+path.Address(), nil)
		require.NoError(b, err)
		go func() {
			if response, err := new(http.Transport).RoundTrip(request); assert.NoError(b, err) {
				defer response.Body.Close()
				_, _ = io.Copy(io.Discard, response.Body)
			}
		}()
	}
}
