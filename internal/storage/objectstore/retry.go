package objectstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sitefs/internal/platform"
)

// IsClassified reports whether err is a definite response of the store that a retry will not change.
func IsClassified(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrPreconditionFailed) || errors.Is(err, ErrAccessDenied) ||
		errors.Is(err, ErrInvalidRange) || errors.Is(err, ErrArchived) || errors.Is(err, ErrLocked) || errors.Is(err, ErrUnsupportedStore)
}

// Retry calls attempt, with backoff, until it succeeds, returns a classified error or ctx ends. In
// the last case the error wraps both the error of ctx and that of the last attempt.
func Retry(ctx context.Context, runtime platform.Runtime, attempt func(context.Context) error) error {
	backoff := platform.Backoff{Minimum: 10 * time.Millisecond, Maximum: time.Second}
	for {
		startTime := runtime.Now()
		err := attempt(ctx)
		if err == nil || IsClassified(err) {
			return err
		}
		// An attempt that timed out is repeated at once, so that the end of an outage finds one in flight.
		delay := max(backoff.Next(runtime)-runtime.Now().Sub(startTime).Abs(), backoff.Minimum/2)
		if contextErr := platform.Sleep(ctx, runtime, delay); contextErr != nil {
			return fmt.Errorf("%w; last attempt: %w", contextErr, err)
		}
	}
}
