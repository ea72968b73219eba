package objectstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// ErrRetriesExhausted is the cause with which WithRetryTimeout cancels its context.
var ErrRetriesExhausted = errors.New("gave up on the store")

type watchdogKey struct{}

// watchdog tracks the requests that are failing.
type watchdog struct {
	timeout time.Duration
	cancel  context.CancelCauseFunc

	mu       sync.Mutex
	failures map[string]failurePeriod
}

type failurePeriod struct{ first, last time.Time }

// WithRetryTimeout returns a context that ends once the requests under it for any one key have failed
// for timeout. That bounds every retry loop of a command, without bounding the command's duration.
func WithRetryTimeout(ctx context.Context, timeout time.Duration) context.Context {
	w := &watchdog{timeout: timeout, failures: map[string]failurePeriod{}}
	ctx, w.cancel = context.WithCancelCause(ctx)
	return context.WithValue(ctx, watchdogKey{}, w)
}

// RecordAttempt passes the result of one attempt of a request to the WithRetryTimeout of ctx, if any.
func RecordAttempt(ctx context.Context, operation Operation, key string, err error) {
	w, _ := ctx.Value(watchdogKey{}).(*watchdog)
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	request := string(operation) + " " + key
	if err == nil || IsClassified(err) && !errors.Is(err, ErrAccessDenied) || errors.Is(err, context.Canceled) {
		delete(w.failures, request)
		return
	}
	period, now := w.failures[request], time.Now()
	if now.Sub(period.last) > 5*w.timeout { // The earlier request was abandoned.
		period.first = now
	}
	period.last = now
	w.failures[request] = period
	if now.Sub(period.first) >= w.timeout {
		w.cancel(fmt.Errorf("%w after retrying %s for %s: %w", ErrRetriesExhausted, request, w.timeout, err))
	}
}
