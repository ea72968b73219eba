package scale

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

// BenchmarkApplySaves measures the index alone during a catch-up: 10,000 saves per update.
func BenchmarkApplySaves(b *testing.B) {
	const saveCount = 10_000
	builder, tree := applyNamespace(b, 500_000)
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
