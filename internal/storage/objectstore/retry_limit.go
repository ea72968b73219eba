package objectstore

import (
	"context"
	"time"

	"sitefs/internal/platform"
)

// maxAttemptCount makes the delays between the attempts of one request total about a second.
const maxAttemptCount = 7

// WithLimitedRetries returns the view of store for reads that a user waits for. It repeats a request a few times
// after a transient error, so that throttling does not fail it and an outage does so soon.
func WithLimitedRetries(store Store, runtime platform.Runtime) Store {
	return intercept(store, func(ctx context.Context, _ Operation, send func() (int, error)) error {
		backoff := platform.Backoff{Minimum: 20 * time.Millisecond, Maximum: time.Second}
		for attemptCount, startTime := 1, runtime.Now(); ; attemptCount++ {
			_, err := send()
			isLastAttempt := attemptCount == maxAttemptCount || runtime.Now().Sub(startTime) >= UnreachableAfter
			if err == nil || IsClassified(err) || isLastAttempt || backoff.Sleep(ctx, runtime) != nil {
				return err
			}
		}
	})
}
