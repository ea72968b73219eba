package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Zipf draws indexes with probability proportional to 1/(index+1). Unlike
// rand.Zipf it allows the exponent 1 and concurrent use.
type Zipf struct{ cumulativeWeights []float64 }

// NewZipf returns a distribution over count indexes.
func NewZipf(count int) Zipf {
	weights := make([]float64, count)
	total := 0.0
	for index := range weights {
		total += 1 / float64(index+1)
		weights[index] = total
	}
	return Zipf{weights}
}

// DrawIndex returns a random index.
func (z Zipf) DrawIndex() int {
	index, _ := slices.BinarySearch(z.cumulativeWeights, rand.Float64()*z.cumulativeWeights[len(z.cumulativeWeights)-1])
	return index
}

func (z Zipf) getProbability(index int) float64 {
	return 1 / float64(index+1) / z.cumulativeWeights[len(z.cumulativeWeights)-1]
}

// DrawFileSize returns the size of a new version.
//
// With a tail, sizes are log-normal with sigma 2 and are capped at 430 times the
// mean: a mean of 0.7 MB gives a median of 95 kB and a maximum of 300 MB.
// Without one they vary by under 1%, so that a stat tells versions apart.
func (o Options) DrawFileSize() int64 {
	return o.computeFileSize(rand.NormFloat64())
}

// computeFileSize returns the size that is deviationCount standard deviations above the median.
func (o Options) computeFileSize(deviationCount float64) int64 {
	const sigma, maxMultiple = 2.0, 430
	if !o.HasSizeTail {
		return o.MeanFileBytes - rand.Int64N(2+o.MeanFileBytes/128)
	}
	multiple := math.Exp(sigma*deviationCount - sigma*sigma/2)
	return int64(float64(o.MeanFileBytes) * min(multiple, maxMultiple))
}

// drawLastingSizes returns a size for each seeded file, by project and popularity. An edited file keeps its size, so with
// independent draws a few popular files would decide a run. Instead the files cover the quantiles of DrawFileSize in
// random order, each with a width that is its share of the saves.
func (o Options) drawLastingSizes(projectZipf, fileZipf Zipf) []int64 {
	sizes, quantile := make([]int64, o.ProjectCount*o.FilesPerProject), 0.0
	for _, index := range rand.Perm(len(sizes)) {
		width := projectZipf.getProbability(index/o.FilesPerProject) * fileZipf.getProbability(index%o.FilesPerProject)
		sizes[index] = o.computeFileSize(math.Sqrt2 * math.Erfinv(2*(quantile+width/2)-1))
		quantile += width
	}
	return sizes
}

// RunOpenLoop calls operation in a new goroutine at Poisson arrival times until
// ctx ends, whether or not earlier calls have returned. It then waits for them.
func RunOpenLoop(ctx context.Context, ratePerSecond float64, operation func(scheduledAt time.Time)) {
	var operations sync.WaitGroup
	defer operations.Wait()
	for next := time.Now(); ratePerSecond > 0; {
		next = next.Add(time.Duration(rand.ExpFloat64() / ratePerSecond * float64(time.Second)))
		if !Sleep(ctx, time.Until(next)) || ctx.Err() != nil {
			return
		}
		scheduledAt := next
		operations.Go(func() { operation(scheduledAt) })
	}
}
