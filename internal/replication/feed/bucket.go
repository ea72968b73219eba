package feed

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

const (
	attemptTimeout = 30 * time.Second
	// maxAttemptTimeout limits the doubling of attemptTimeout for a response of unknown size on a slow link.
	maxAttemptTimeout = 16 * attemptTimeout
	// minBytesPerSecond extends attemptTimeout for large bodies.
	minBytesPerSecond = 16 << 10
	// warnAfterFailures is the number of consecutive failed attempts between two warnings.
	warnAfterFailures = 64
	// outageFailureCount consecutive failed attempts are an outage.
	outageFailureCount = 3
)

// requestPolicy says when a slow request is duplicated and how quickly a failed one is repeated.
type requestPolicy struct {
	minHedgeDelay time.Duration
	// hedgesEarly repeats the slowest of the ordinary requests too, and not only those that hang.
	hedgesEarly    bool
	bytesPerSecond int // The expected transfer rate, which extends the hedge delay.
	maxBackoff     time.Duration
	// mayHaveSlowLink limits the puts of entries in flight.
	mayHaveSlowLink bool
}

// getSequencerPolicy suits a process beside the store, where a duplicate costs no office bandwidth.
func getSequencerPolicy() requestPolicy {
	return requestPolicy{minHedgeDelay: 40 * time.Millisecond, hedgesEarly: true, bytesPerSecond: 20 << 20, maxBackoff: 200 * time.Millisecond}
}

func getGatewayPolicy() requestPolicy {
	return requestPolicy{minHedgeDelay: time.Second, bytesPerSecond: 64 << 10, maxBackoff: time.Second, mayHaveSlowLink: true}
}

// bucket makes store requests that are hedged, and retried until they have a definite result.
type bucket struct {
	runtime  platform.Runtime
	store    objectstore.Store
	logger   *slog.Logger
	tuning   Tuning
	policy   requestPolicy
	admitPut admission

	latency      latencyEstimator
	failureCount atomic.Uint64
	outageCount  atomic.Uint64
	hedgeCount   atomic.Uint64
	// responseTime is when a request last had a definite result.
	responseTime atomic.Pointer[time.Time]
}

func newBucket(runtime platform.Runtime, store objectstore.Store, logger *slog.Logger, tuning Tuning, policy requestPolicy) *bucket {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	b := &bucket{runtime: runtime, store: store, logger: logger, tuning: tuning.withDefaults(), policy: policy, admitPut: admitAlways}
	if policy.mayHaveSlowLink {
		b.admitPut = newPutAdmission(runtime)
	}
	return b
}

func (b *bucket) getLatency() time.Duration { return b.latency.getMean() }

// hasResponseWithin reports whether any request has had a definite result within duration.
func (b *bucket) hasResponseWithin(duration time.Duration) bool {
	responseTime := b.responseTime.Load()
	return responseTime != nil && isWithin(b.runtime, *responseTime, duration)
}

// put may return ErrPreconditionFailed because an earlier attempt of the same call succeeded.
func (b *bucket) put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	return request(ctx, b, key, len(body), func(ctx context.Context) (objectstore.Version, error) {
		return b.store.Put(ctx, key, body, condition)
	})
}

func (b *bucket) get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	return request(ctx, b, key, int(options.Length), func(ctx context.Context) (objectstore.Object, error) {
		return b.store.Get(ctx, key, options)
	})
}

// listPages calls visit for each page of list under prefix until it returns false.
func (b *bucket) listPages(ctx context.Context, list func(context.Context, objectstore.ListOptions) (objectstore.Page, error),
	prefix string, visit func([]objectstore.ObjectInfo) (bool, error),
) error {
	for token := ""; ; {
		options := objectstore.ListOptions{Prefix: prefix, PageToken: token}
		page, err := request(ctx, b, prefix, 0, func(ctx context.Context) (objectstore.Page, error) { return list(ctx, options) })
		if err != nil {
			return err
		}
		if shouldContinue, err := visit(page.Objects); err != nil || !shouldContinue || page.NextPageToken == "" {
			return err
		}
		token = page.NextPageToken
	}
}

// request returns the first definite result of attempt, or the error of ctx. Denied access is not
// definite, since credentials expire and are renewed.
func request[T any](ctx context.Context, b *bucket, key string, sizeBytes int, attempt func(context.Context) (T, error)) (T, error) {
	return requestAdmitted(ctx, b, key, sizeBytes, admitAlways, attempt)
}

// requestAdmitted is request with each attempt subject to admit.
func requestAdmitted[T any](ctx context.Context, b *bucket, key string, sizeBytes int, admit admission, attempt func(context.Context) (T, error)) (T, error) {
	if b.tuning.DisableHedging {
		return retryRequest(ctx, b, key, sizeBytes, admit, attempt)
	}
	delay := maxHedgeMultiple * b.getLatency()
	if b.policy.hedgesEarly {
		delay = b.latency.getHedgeDelay()
	}
	delay = max(b.policy.minHedgeDelay, delay) + getTransferTime(sizeBytes, b.policy.bytesPerSecond)
	return objectstore.Hedge(ctx, b.runtime, delay, func(ctx context.Context) (T, error) {
		if objectstore.GetAttemptIndex(ctx) > 0 {
			b.hedgeCount.Add(1)
		}
		return retryRequest(ctx, b, key, sizeBytes, admit, attempt)
	})
}

func retryRequest[T any](ctx context.Context, b *bucket, key string, sizeBytes int, admit admission, attempt func(context.Context) (T, error)) (T, error) {
	backoff := platform.Backoff{Minimum: 10 * time.Millisecond, Maximum: b.policy.maxBackoff}
	for timeout := attemptTimeout; ; {
		release, err := admit(ctx, sizeBytes)
		if err != nil {
			return *new(T), err
		}
		start := b.runtime.Now()
		attemptCtx, cancel := b.withAttemptTimeout(ctx, timeout, sizeBytes)
		value, err := attempt(attemptCtx)
		release(err)
		if attemptCtx.Err() != nil {
			timeout = min(2*timeout, maxAttemptTimeout)
		}
		cancel()
		if err == nil || objectstore.IsClassified(err) && !errors.Is(err, objectstore.ErrAccessDenied) {
			b.failureCount.Store(0)
			b.responseTime.Store(new(b.runtime.Now()))
			b.latency.addSample(b.runtime.Now().Sub(start))
			return value, err
		}
		if wasOvertaken := ctx.Err() != nil && objectstore.GetAttemptIndex(ctx) == 0; wasOvertaken && b.policy.hedgesEarly {
			b.latency.addSample(b.runtime.Now().Sub(start))
		}
		if ctx.Err() == nil {
			b.recordFailure(key, err)
		}
		// An attempt that has failed does not hang, so its backoff starts no hedge.
		endWait := objectstore.ReportQueued(ctx)
		err = backoff.Sleep(ctx, b.runtime)
		if endWait(); err != nil {
			return value, err
		}
	}
}

func (b *bucket) recordFailure(key string, err error) {
	failureCount := b.failureCount.Add(1)
	// Each outage costs a listing, which a throttling store does not need. The end lease expires there if the polls fail.
	isListing, isThrottled := strings.HasSuffix(key, "/"), errors.Is(err, objectstore.ErrThrottled)
	if failureCount >= outageFailureCount && !isListing && !isThrottled {
		b.outageCount.Add(1)
	}
	if failureCount%warnAfterFailures == 8 {
		b.logger.Warn("store requests are failing and will be retried", "key", key, "error", err)
	}
}

// withAttemptTimeout does not cancel a large transfer that makes progress, since it may share a slow link.
func (b *bucket) withAttemptTimeout(ctx context.Context, timeout time.Duration, sizeBytes int) (context.Context, context.CancelFunc) {
	if timeout += getTransferTime(sizeBytes, minBytesPerSecond); sizeBytes > minBytesPerSecond {
		return objectstore.WithStallTimeout(ctx, b.runtime, timeout)
	}
	return b.runtime.WithTimeout(ctx, timeout)
}

func getTransferTime(sizeBytes, bytesPerSecond int) time.Duration {
	return time.Duration(sizeBytes) * time.Second / time.Duration(bytesPerSecond)
}
