package relay

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/testbed/link"
)

// fluidModel has sites that share the rates of their relays equally. Its rates are in bytes per second.
type fluidModel struct {
	mu         sync.Mutex
	random     *rand.Rand
	relayRates []float64
	sites      []*modelSite
}

// modelSite implements relaySelection.
type modelSite struct {
	*fluidModel
	offeredRate, linkRate          float64
	relayIndex, trialCount         int
	backlogBytes, transferredBytes float64
}

func (s *modelSite) getBacklogAge() time.Duration {
	return time.Duration(s.backlogBytes / s.offeredRate * float64(time.Second))
}

func (s *modelSite) hasLateTransfer() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.getBacklogAge() > lateTransferAge
}

func (s *modelSite) getTransferredBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(s.transferredBytes)
}

func (s *modelSite) selectOtherRelay() (undo func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	previousIndex := s.relayIndex
	s.relayIndex = (previousIndex + 1 + s.random.IntN(len(s.relayRates)-1)) % len(s.relayRates)
	s.trialCount++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.relayIndex = previousIndex
	}
}

// startFluidModel starts siteCount sites on the first of relayRates.
func startFluidModel(t *testing.T, siteCount int, offeredRate, linkRate float64, relayRates ...float64) *fluidModel {
	m := &fluidModel{random: rand.New(rand.NewPCG(0, 0)), relayRates: relayRates}
	for index := range siteCount {
		site := &modelSite{fluidModel: m, offeredRate: offeredRate, linkRate: linkRate}
		m.sites = append(m.sites, site)
		time.Sleep(samplePeriod/time.Duration(siteCount) + time.Microsecond) // No two sites act at the same instant.
		go balanceRelays(t.Context(), site, rand.New(rand.NewPCG(1, uint64(index))))
	}
	time.Sleep(time.Microsecond)
	return m
}

// advance runs the model for duration, and returns the greatest age of a backlog and the number of trials in it.
func (m *fluidModel) advance(duration time.Duration) (maxAge time.Duration, trialCount int) {
	const step = 100 * time.Millisecond
	for range duration / step {
		time.Sleep(step)
		m.mu.Lock()
		sites := slices.SortedFunc(slices.Values(m.sites), func(a, b *modelSite) int { return int(a.backlogBytes - b.backlogBytes) })
		for relayIndex, rate := range m.relayRates {
			users := slices.DeleteFunc(slices.Clone(sites), func(s *modelSite) bool { return s.relayIndex != relayIndex })
			remainingBytes := rate * step.Seconds()
			for index, s := range users {
				s.backlogBytes += s.offeredRate * step.Seconds()
				sentBytes := min(s.backlogBytes, s.linkRate*step.Seconds(), remainingBytes/float64(len(users)-index))
				s.backlogBytes, s.transferredBytes, remainingBytes = s.backlogBytes-sentBytes, s.transferredBytes+sentBytes, remainingBytes-sentBytes
				maxAge, trialCount, s.trialCount = max(maxAge, s.getBacklogAge()), trialCount+s.trialCount, 0
			}
		}
		m.mu.Unlock()
	}
	return maxAge, trialCount
}

func (m *fluidModel) countSites(relayIndex int) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(slices.DeleteFunc(slices.Clone(m.sites), func(s *modelSite) bool { return s.relayIndex != relayIndex }))
}

func TestSomeSitesLeaveAnOverloadedRelayAndThenStay(t *testing.T) {
	for _, relayCount := range []int{2, 4} {
		t.Run(fmt.Sprint(relayCount, " relays"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := startFluidModel(t, 30, 1e6, 50e6, slices.Repeat([]float64{20e6}, relayCount)...)
				maxAge, trialCount := m.advance(2 * time.Minute)
				t.Logf("oldest transfer %s; %d trials; %d of 30 sites have stayed", maxAge, trialCount, m.countSites(0))
				assert.Less(t, maxAge, 10*time.Second)
				assert.GreaterOrEqual(t, m.countSites(0), 5, "sites that have stayed")
				maxAge, trialCount = m.advance(10 * time.Minute)
				assert.LessOrEqual(t, maxAge, lateTransferAge)
				assert.Zero(t, trialCount)
			})
		})
	}
}

func TestSiteWithASaturatedLinkKeepsItsRelayUntilThatSlowsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startFluidModel(t, 1, 2e6, 1e6, 20e6, 20e6)
		_, trialCount := m.advance(10 * time.Minute)
		assert.LessOrEqual(t, trialCount, 8)
		require.Equal(t, 1, m.countSites(0))
		m.relayRates[0] = 1e5
		m.advance(20 * time.Second)
		require.Equal(t, 1, m.countSites(1))
	})
}

// startLimitedRelays returns the addresses of relays, the first of which has a link of bitsPerSecond.
func startLimitedRelays(t testing.TB, bucket objectstore.Store, relayCount int, bitsPerSecond int64) (addresses []string) {
	for index := range relayCount {
		_, address := startRelay(t, bucket, testVolumeID)
		config := link.Config{RoundTrip: 20 * time.Millisecond}
		if index == 0 {
			config.BitsPerSecond = bitsPerSecond
		}
		relayLink, err := link.New(config)
		require.NoError(t, err)
		t.Cleanup(relayLink.Close)
		path, err := relayLink.AddPath(address, false)
		require.NoError(t, err)
		addresses = append(addresses, path.Address())
	}
	return addresses
}

// runClientOfFirstRelay returns the bucket as a running client sees it whose hash has selected addresses[0].
func runClientOfFirstRelay(t testing.TB, bucket objectstore.Store, addresses []string) (objectstore.Store, *objectstore.Counter) {
	config := ClientConfig{Relays: addresses, Authenticator: testSecret, VolumeID: testVolumeID, Logger: slog.New(slog.DiscardHandler)}
	var client *Client
	for client == nil || client.routes[0].Address() != addresses[0] {
		var err error
		config.Site += "a"
		client, err = NewClient(config)
		require.NoError(t, err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { assert.NoError(t, client.Run(t.Context())) })
	return connectRoutes(t, client, bucket)
}

// enterprise-1: a site stayed on a relay that was slow but not silent. The first one needs 4 minutes for these packs.
func TestTransfersLeaveAnOverloadedRelay(t *testing.T) {
	t.Parallel()
	const packCount, packBytes = 4, 8 << 20
	for _, isPut := range []bool{true, false} {
		t.Run(fmt.Sprint("isPut ", isPut), func(t *testing.T) {
			t.Parallel()
			bucket := memstore.New(time.Now)
			store, direct := runClientOfFirstRelay(t, bucket, startLimitedRelays(t, bucket, 2, 1<<20))
			writer, reader := objectstore.Store(bucket), store
			if isPut {
				writer, reader = reader, writer
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var transfers sync.WaitGroup
			for index := range packCount {
				transfers.Go(func() {
					key, expected := fmt.Sprint(testPackKey, index), slices.Repeat([]byte{byte(index)}, packBytes)
					_, err := writer.Put(ctx, key, expected, ifAbsent)
					assert.NoError(t, err)
					object, err := reader.Get(ctx, key, objectstore.GetOptions{})
					assert.NoError(t, err)
					assert.True(t, slices.Equal(expected, object.Body), "body of %s", key)
				})
			}
			transfers.Wait()
			require.Empty(t, direct.Counts())
		})
	}
}

// BenchmarkOverloadedRelay has 12 sites read 2 MB/s in total for a minute, starting on the one of 3 relays that carries 1 MB/s.
func BenchmarkOverloadedRelay(b *testing.B) {
	const siteCount, readsPerSecond, packBytes = 12, 8, 250_000
	bucket := memstore.New(time.Now)
	_, err := bucket.Put(b.Context(), testPackKey, make([]byte, packBytes), ifAbsent)
	require.NoError(b, err)
	addresses := startLimitedRelays(b, bucket, 3, 8e6)
	var stores []objectstore.Store
	for range siteCount {
		store, _ := runClientOfFirstRelay(b, bucket, addresses)
		stores = append(stores, store)
	}
	for b.Loop() {
		durations := make([]time.Duration, 60*readsPerSecond)
		var reads sync.WaitGroup
		for index := range durations {
			reads.Go(func() {
				startTime := time.Now()
				_, err := stores[index%siteCount].Get(b.Context(), testPackKey, objectstore.GetOptions{})
				assert.NoError(b, err)
				durations[index] = time.Since(startTime)
			})
			time.Sleep(time.Second / readsPerSecond)
		}
		reads.Wait()
		b.ReportMetric(slices.Max(durations[len(durations)/2:]).Seconds(), "second-half-max-s")
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)/2].Seconds(), "p50-s")
		b.ReportMetric(durations[len(durations)-1].Seconds(), "max-s")
	}
}
