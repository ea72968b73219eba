// Package priority carries, in a context, how much other work a request belongs to. Every queue on the
// way to the link serves the least work first, so a small save overtakes a large one, and both overtake
// a bulk copy.
package priority

import (
	"context"
	"math"
	"math/bits"
)

// BackgroundBytes is the work of a request that nobody waits for.
const BackgroundBytes = 1 << 30

// MaxRankedBytes is the work from which all bulk traffic has the same rank.
const MaxRankedBytes = 128 << 20

// GetRank returns the binary logarithm of workBytes, and at least 1. The lowest rank goes first. Comparing
// the work itself would serve a shrinking backlog in reverse order.
func GetRank(workBytes int64) int { return 1 + bits.Len64(uint64(min(workBytes, MaxRankedBytes))) }

type (
	workKey     struct{}
	deadlineKey struct{}
)

// AddWork returns a context whose requests belong to sizeBytes more work than those of ctx.
func AddWork(ctx context.Context, sizeBytes int64) context.Context {
	return context.WithValue(ctx, workKey{}, GetWorkBytes(ctx)+sizeBytes)
}

// GetWorkBytes returns the work of ctx, which is 0 unless AddWork made it.
func GetWorkBytes(ctx context.Context) int64 {
	sizeBytes, _ := ctx.Value(workKey{}).(int64)
	return sizeBytes
}

// GetDeadline returns what orders the requests of one rank: the deadline of their Job in Unix nanoseconds,
// or math.MaxInt64 if ctx is not from Job.NewContext.
func GetDeadline(ctx context.Context) int64 {
	if deadline, hasDeadline := ctx.Value(deadlineKey{}).(int64); hasDeadline {
		return deadline
	}
	return math.MaxInt64
}
