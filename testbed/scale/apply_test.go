package scale

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

// BenchmarkApplySaves measures the index alone during a catch-up: 10,000 saves per update.
func BenchmarkApplySaves(b *testing.B) {
	const saveCount = 10_000
	builder, err := openBuilder(b.TempDir(), nil, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	defer func() { require.NoError(b, builder.close()) }()
	tree, err := builder.buildNamespace(b.Context(), 500_000)
	require.NoError(b, err)
	for generation := uint64(2); b.Loop(); {
		b.StopTimer()
		var batches []*record.Batch
		for range saveCount / changesPerBatch {
			var records []*record.Record
			for range changesPerBatch {
				generation++
				records = append(records, builder.maker.makeSaveRecords(tree.samples[rand.IntN(len(tree.samples))], generation)...)
			}
			batches = append(batches, &record.Batch{
				Sequence: builder.index.Position() + uint64(len(batches)) + 1, Submissions: []*record.Submission{{Records: records}},
			})
		}
		b.StartTimer()
		require.NoError(b, builder.index.ApplyBatches(b.Context(), batches, nil))
	}
	b.ReportMetric(saveCount*float64(b.N)/b.Elapsed().Seconds(), "saves/s")
}
