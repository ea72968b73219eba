package objectstore

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
)

func TestRetryTimeoutEndsOnlyARequestThatKeepsFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, failure := WithRetryTimeout(t.Context(), time.Minute), errors.New("internal error")
		failFor := func(duration time.Duration) error {
			start := time.Now()
			return Retry(ctx, platform.System{}, func(ctx context.Context) (err error) {
				if time.Since(start) < duration {
					err = failure
				}
				RecordAttempt(ctx, OperationGet, "healthy", nil)
				RecordAttempt(ctx, OperationGet, "failing", err)
				return err
			})
		}
		require.NoError(t, failFor(50*time.Second))
		require.NoError(t, failFor(50*time.Second))
		require.Error(t, failFor(70*time.Second))
		require.ErrorIs(t, context.Cause(ctx), ErrRetriesExhausted)
		require.ErrorIs(t, context.Cause(ctx), failure)
	})
}
