package store_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/conformance"
	"sitefs/testbed/store/storetest"
)

// runRequests calls request b.N times from clientCount goroutines and reports latency percentiles.
func runRequests(b *testing.B, clientCount int, request func(index int) error) {
	latencies := make([]time.Duration, b.N)
	var nextIndex atomic.Int64
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for index := int(nextIndex.Add(1) - 1); index < b.N; index = int(nextIndex.Add(1) - 1) {
				startTime := time.Now()
				if err := request(index); err != nil {
					b.Error(err)
					return
				}
				latencies[index] = time.Since(startTime)
			}
		})
	}
	clients.Wait()
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
	b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkRequests runs node processes. Bound its disk use with -benchtime=2000x or similar.
func BenchmarkRequests(b *testing.B) {
	for _, nodeCount := range []int{1, 3} {
		for _, load := range []struct{ sizeBytes, clientCount int }{{1 << 10, 1}, {1 << 10, 64}, {64 << 10, 1}, {64 << 10, 64}, {4 << 20, 16}} {
			b.Run(fmt.Sprintf("nodes=%d/bytes=%d/clients=%d", nodeCount, load.sizeBytes, load.clientCount), func(b *testing.B) {
				nodes := startProcesses(b, nodeCount, 0)
				client := storetest.NewClient(b, getClientConfig(nodes, waitUntilHealthy(nodes)+1))
				body := conformance.NewBody(1, load.sizeBytes)
				var lastKey atomic.Value
				b.Run("put", func(b *testing.B) {
					b.SetBytes(int64(len(body)))
					runRequests(b, load.clientCount, func(int) error {
						key := fmt.Sprintf("%016x", rand.Uint64())
						lastKey.Store(key)
						_, err := client.Put(b.Context(), key, body, objectstore.ExpectETag(""))
						return err
					})
				})
				b.Run("get", func(b *testing.B) {
					b.SetBytes(int64(len(body)))
					runRequests(b, load.clientCount, func(int) error {
						object, err := client.Get(b.Context(), lastKey.Load().(string), objectstore.GetOptions{})
						if err == nil && !bytes.Equal(object.Body, body) {
							err = fmt.Errorf("the body of %s differs", lastKey.Load())
						}
						return err
					})
				})
			})
		}
	}
}

// BenchmarkFailover measures the time from a fault of the leader until a put succeeds.
func BenchmarkFailover(b *testing.B) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		for offset, preferredNode := range []string{"leader", "follower"} {
			b.Run(fmt.Sprintf("signal=%d/client=%s", signal, preferredNode), func(b *testing.B) {
				nodes := startProcesses(b, 3, 0)
				var durations []time.Duration
				for b.Loop() {
					leaderIndex := waitUntilHealthy(nodes)
					client := storetest.NewClient(b, getClientConfig(nodes, leaderIndex+offset))
					startTime := time.Now()
					nodes[leaderIndex].sendSignal(signal)
					err := objectstore.Retry(b.Context(), platform.System{}, func(ctx context.Context) error {
						_, err := client.Put(ctx, "key", nil, objectstore.Condition{})
						return err
					})
					if err != nil {
						b.Fatal(err)
					}
					durations = append(durations, time.Since(startTime))
					nodes[leaderIndex].kill()
					nodes[leaderIndex].start()
				}
				slices.Sort(durations)
				b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(slices.Max(durations).Seconds()*1000, "max-ms")
			})
		}
	}
}
