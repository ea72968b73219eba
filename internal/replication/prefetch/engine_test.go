package prefetch

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
)

// All durations in these tests are virtual.

func TestColdWorkloadsMeetTheirLimits(t *testing.T) {
	for name, expected := range map[string]struct {
		generate       workload
		maxDuration    time.Duration
		maxWastedBytes int64
	}{
		"references":       {generateReferences, 3 * time.Second, 8 << 20},
		"copy":             {newCopyWorkload(false), 5 * time.Second, 16 << 20},
		"copy files first": {newCopyWorkload(true), 6 * time.Second, 16 << 20},
		"model":            {generateModel, 12 * time.Second, 500e6},
		"document":         {generateDocument, 30 * time.Second, maxBudgetBytes * 3 / 4},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := 1000; seed < 1003; seed++ {
				result := replayWorkload(t, replayOptions{}, expected.generate, seed)
				require.Less(t, result.duration, expected.maxDuration)
				require.Less(t, result.wastedBytes, expected.maxWastedBytes)
			}
		})
	}
}

func TestMixedLoadWastesNoMoreThanItReads(t *testing.T) {
	for seed := 1000; seed < 1003; seed++ {
		result := replayWorkload(t, replayOptions{}, generateMixedLoad, seed)
		require.LessOrEqual(t, result.wastedBytes, result.readBytes, "seed %d", seed)
	}
}

// addFlatDirectory returns the keys of count files in a new directory, in the order of its listing.
func addFlatDirectory(m *modelSite, count int, sizeBytes int64) (keys []namespace.Key) {
	id := m.addDirectory(namespace.RootID, fmt.Sprintf("%04d", len(m.directoryKeys)))
	for index := range count {
		keys = append(keys, m.addFile(id, fmt.Sprintf("%06d.jpg", index), sizeBytes))
	}
	return keys
}

func TestReadsThatPredictNothing(t *testing.T) {
	for name, read := range map[string]func(m *modelSite, index int, key namespace.Key){
		"headers": func(m *modelSite, _ int, key namespace.Key) { m.readRange(m.reader, key, 0, HeaderBytes) },
		"opens further apart than sessionTimeout": func(m *modelSite, _ int, key namespace.Key) {
			m.readFiles([]namespace.Key{key})
			time.Sleep(sessionTimeout)
		},
		"one open on each device": func(m *modelSite, index int, key namespace.Key) {
			m.reader.Device[0] = byte(index)
			m.readFiles([]namespace.Key{key})
		},
		"denied siblings": func(m *modelSite, _ int, key namespace.Key) {
			m.reader.MayRead = func(string, []byte) bool { return false }
			m.readFiles([]namespace.Key{key})
		},
		"outage": func(m *modelSite, _ int, key namespace.Key) {
			m.mu.Lock()
			m.isUnreachable = true
			m.mu.Unlock()
			m.readFiles([]namespace.Key{key})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runReplay(t, replayOptions{}, func(t *testing.T, m *modelSite) {
				for index, key := range addFlatDirectory(m, 2*maxSessionCount, 400<<10) {
					read(m, index, key)
				}
				require.Zero(t, m.engine.Statistics())
			})
		})
	}
}

func TestSmallFilesOfHeaderReaderPredictNoLargeOnes(t *testing.T) {
	result := replayWorkload(t, replayOptions{}, generateHeaderReads, 1)
	require.Less(t, result.wastedBytes, result.readBytes/4)
}

func TestFewSeeksPredictNothing(t *testing.T) {
	runReplay(t, replayOptions{}, func(t *testing.T, m *modelSite) {
		for _, key := range addFlatDirectory(m, 2*maxScatteredFileCount, 100<<20) {
			for index := range int64(minScatteredMissCount) {
				m.readRange(m.reader, key, index<<24, index<<24+blockBytes)
			}
		}
		require.Zero(t, m.engine.Statistics())
	})
}

func TestLargeDirectoryIsListedOnlyNearTheReader(t *testing.T) {
	runReplay(t, replayOptions{}, func(t *testing.T, m *modelSite) {
		keys := addFlatDirectory(m, 100_000, 64<<10)
		require.Less(t, m.readFiles(keys[50_000:52_000]), 5*time.Second)
		require.LessOrEqual(t, m.waitForWastedBytes(), int64(maxLeadBytes))
		m.mu.Lock()
		defer m.mu.Unlock()
		require.Less(t, m.listedCount, 6000)
	})
}

func TestBudgetBoundsWasteAndLeavesRoomForCopies(t *testing.T) {
	const budgetBytes = 256 << 20
	runReplay(t, replayOptions{cacheBytes: cacheDivisor * budgetBytes}, func(t *testing.T, m *modelSite) {
		random := rand.New(rand.NewPCG(1, 0))
		documents := []func(){generateDocument(m, random), generateDocument(m, random), generateDocument(m, random)}
		copied := addFlatDirectory(m, 2000, 64<<10)
		for _, read := range documents {
			read()
			require.Less(t, m.waitForWastedBytes(), m.readBytes+budgetBytes)
		}
		statistics := m.engine.Statistics()
		require.Equal(t, statistics.PrefetchedBytes, statistics.UsedBytes+statistics.WastedBytes)
		require.Less(t, m.readFiles(copied), 5*time.Second)
	})
}

func TestPrefetchKeepsTheQueueOfSlowLinkShort(t *testing.T) {
	runReplay(t, replayOptions{bytesPerSecond: 20e6 / 8}, func(t *testing.T, m *modelSite) {
		other, keys := addFlatDirectory(m, 1, 1000), addFlatDirectory(m, 2000, 64<<10)
		m.readFiles(keys[:500])
		m.reader.User = "ben"
		require.Less(t, m.readFiles(other), 3*m.latency)
	})
}

func TestListedFilesKeepTheQueueOfSlowLinkShort(t *testing.T) {
	runReplay(t, replayOptions{bytesPerSecond: 20e6 / 8}, func(t *testing.T, m *modelSite) {
		other := addFlatDirectory(m, 1, 1000)
		var fetches sync.WaitGroup
		defer fetches.Wait()
		for _, key := range addFlatDirectory(m, 500, 64<<10) {
			fetch, err := m.engine.ReserveFetch(t.Context(), key, m.contents[key], m.latency)
			require.NoError(t, err)
			fetches.Go(func() { _ = fetch() })
		}
		require.Less(t, m.readFiles(other), 3*m.latency)
	})
}
