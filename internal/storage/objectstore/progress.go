package objectstore

import (
	"context"
	"sync"
	"time"

	"sitefs/internal/platform"
)

// A request shares its link with others, so its duration does not show that it hangs. Only the time without progress does.

type progressKey struct{}

// progress dates the last progress of the requests under one context.
type progress struct {
	runtime platform.Runtime
	parent  *progress

	mu          sync.Mutex
	lastTime    time.Time
	queuedCount int
}

func withProgress(ctx context.Context, runtime platform.Runtime) (context.Context, *progress) {
	p := &progress{runtime: runtime}
	p.parent, _ = ctx.Value(progressKey{}).(*progress)
	return context.WithValue(ctx, progressKey{}, p), p
}

func updateProgress(ctx context.Context, queuedDifference int) {
	for p, _ := ctx.Value(progressKey{}).(*progress); p != nil; p = p.parent {
		p.mu.Lock()
		p.lastTime = p.runtime.Now()
		p.queuedCount += queuedDifference
		p.mu.Unlock()
	}
}

// ReportTransfer says that bytes of the request with ctx have crossed the link.
func ReportTransfer(ctx context.Context) { updateProgress(ctx, 0) }

// ReportQueued says that the request with ctx waits for its turn until endWait is called.
func ReportQueued(ctx context.Context) (endWait func()) {
	updateProgress(ctx, 1)
	return func() { updateProgress(ctx, -1) }
}

// waitForStall returns true after timeout without progress, and false once done is set or ctx ends.
func (p *progress) waitForStall(ctx context.Context, done platform.Event, timeout time.Duration) bool {
	for remaining := timeout; remaining > 0; {
		if platform.WaitTimeout(ctx, p.runtime, done, remaining) {
			return false
		}
		p.mu.Lock()
		if remaining = timeout; p.queuedCount == 0 {
			remaining -= p.runtime.Now().Sub(p.lastTime).Abs()
		}
		p.mu.Unlock()
		if ctx.Err() != nil {
			break
		}
	}
	return ctx.Err() == nil
}

// WithStallTimeout returns a context that is cancelled after timeout without progress of its requests.
func WithStallTimeout(ctx context.Context, runtime platform.Runtime, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := runtime.WithCancel(ctx)
	watched, p := withProgress(ctx, runtime)
	runtime.Go(func() {
		if p.waitForStall(ctx, runtime.NewEvent(), timeout) {
			cancel()
		}
	})
	return watched, cancel
}
