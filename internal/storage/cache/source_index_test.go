package cache

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

func newSmallSource(size int) *record.Content {
	hash := binary.LittleEndian.AppendUint64(make([]byte, 0, 32), rand.Uint64())[:32]
	return &record.Content{Size: int64(size), Hash: hash, Location: &record.Location{Key: fmt.Sprintf("entries/%049x", hash[:8]), VersionId: fmt.Sprintf("%032x", hash[:8])}}
}

func TestSourceIndexKeepsOnlyRecentKeys(t *testing.T) {
	var index sourceIndex
	stored := newSmallSource(minSourceBytes)
	for key := range uint64(2*sourceKeyCount + 1) {
		index.add(stored, key)
	}
	require.Nil(t, index.get(sourceKeyCount-1))
	require.Same(t, stored, index.get(sourceKeyCount))
}

// BenchmarkSourceIndex does what the index adds to the save of a new small file, and reports the memory of a full index.
func BenchmarkSourceIndex(b *testing.B) {
	c, data := &Cache{config: Config{InlineBytes: DefaultInlineBytes}}, makeData(1, 64<<10)
	indexSave := func() {
		stored := newSmallSource(len(data))
		manifest := &record.Manifest{Hash: stored.Hash, Size: stored.Size}
		fingerprints := appendFingerprints(nil, data, 0, stored.Size)
		fingerprints[0], fingerprints[1] = rand.Uint64(), rand.Uint64()
		c.recordSimilarSource(manifest, fingerprints)
		c.FindDeltaBase(manifest)
		c.indexSource(stored, manifest, fingerprints)
	}
	getHeapBytes := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	emptyBytes := getHeapBytes()
	for c.sources.previous == nil || len(c.sources.current) < sourceKeyCount {
		indexSave()
	}
	fullBytes := getHeapBytes()
	defer reportProcessorTime(b)()
	for range b.N {
		indexSave()
	}
	b.ReportMetric((fullBytes-emptyBytes)/(1<<20), "MiB-when-full")
}
