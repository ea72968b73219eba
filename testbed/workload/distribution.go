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

// DrawFileSize returns the size of a new version.
//
// With a tail, sizes are log-normal with sigma 2 and are capped at 430 times the
// mean: a mean of 0.7 MB gives a median of 95 kB and a maximum of 300 MB.
// Without one they vary by under 1%, so that a stat tells versions apart.
func (o Options) DrawFileSize() int64 {
	const sigma, maxMultiple = 2.0, 430
	if !o.HasSizeTail {
		return o.MeanFileBytes - rand.Int64N(2+o.MeanFileBytes/128)
	}
	multiple := math.Exp(sigma*rand.NormFloat64() - sigma*sigma/2)
	return int64(float64(o.MeanFileBytes) * min(multiple, maxMultiple))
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
