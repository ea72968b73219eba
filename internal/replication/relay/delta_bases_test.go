package relay

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/packdelta"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

// tailStore delays each GET as the wan profile's store does: 30 ms at the median and 150 ms at p99.
type tailStore struct{ objectstore.Store }

func (s tailStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if err := platform.Sleep(ctx, platform.System{}, time.Duration(30e6*math.Pow(5, rand.NormFloat64()/2.326))); err != nil {
		return objectstore.Object{}, err
	}
	return s.Store.Get(ctx, key, options)
}

// BenchmarkReadBases measures the reads for 10 deltas a second, each with bases in 12 packs. Run it with -benchtime 300x.
func BenchmarkReadBases(b *testing.B) {
	bucket := memstore.New(time.Now)
	server := NewServer(ServerConfig{Bucket: tailStore{bucket}, Prefix: testPrefix, Logger: slog.New(slog.DiscardHandler)})
	var encoder packdelta.Encoder
	var chunks []*record.Chunk
	body := []byte("header")
	for index := range byte(12) {
		data := make([]byte, 64<<10)
		_, _ = rand.NewChaCha8([32]byte{index}).Read(data)
		sum := sha256.Sum256(data)
		base, chunk := &record.Chunk{Hash: sum[:], Size: int64(len(data)), PackId: []byte{index}}, &record.Chunk{Size: int64(len(data))}
		_, err := bucket.Put(b.Context(), server.formatPackKey(base.PackId), chunker.AppendChunk(nil, data, base), ifAbsent)
		require.NoError(b, err)
		body, chunks = chunker.AppendChunk(body, data, chunk), append(chunks, chunk)
		encoder.AddChunk(chunk, data, packdelta.Window{Chunks: []*record.Chunk{base}, Data: data})
	}
	parsed, err := packdelta.Parse(encoder.Encode(body, chunks))
	require.NoError(b, err)
	durations := make([]time.Duration, b.N)
	var reads sync.WaitGroup
	for index := range durations {
		reads.Go(func() {
			startTime := time.Now()
			if _, err := server.readBases(b.Context(), parsed); err != nil {
				b.Error(err)
			}
			durations[index] = time.Since(startTime)
		})
		time.Sleep(100 * time.Millisecond)
	}
	reads.Wait()
	slices.Sort(durations)
	b.ReportMetric(float64(durations[b.N/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(durations[b.N*9/10].Milliseconds()), "p90-ms")
	b.ReportMetric(float64(durations[b.N*99/100].Milliseconds()), "p99-ms")
}
