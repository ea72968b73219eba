// Package priority carries, in a context, how much other work a request belongs to. Every queue on the
// way to the link serves the least work first, so a small save overtakes a large one, and both overtake
// a bulk copy.
package priority

import "context"

// BackgroundBytes is the work of a request that nobody waits for.
const BackgroundBytes = 1 << 30

type contextKey struct{}

// AddWork returns a context whose requests belong to sizeBytes more work than those of ctx.
func AddWork(ctx context.Context, sizeBytes int64) context.Context {
	return context.WithValue(ctx, contextKey{}, GetWorkBytes(ctx)+sizeBytes)
}

// GetWorkBytes returns the work of ctx, which is 0 unless AddWork made it.
func GetWorkBytes(ctx context.Context) int64 {
	sizeBytes, _ := ctx.Value(contextKey{}).(int64)
	return sizeBytes
}
