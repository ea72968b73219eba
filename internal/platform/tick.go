package platform

import (
	"context"
	"time"
)

// SleepUntilTick is Sleep for a loop that polls. In a real process it ends at the multiple of interval that is nearest
// to where Sleep would, so that the loops of all volumes wake together. Waking threads is most of what an idle gateway does.
func SleepUntilTick(ctx context.Context, runtime Runtime, interval time.Duration) error {
	if _, hasThreads := runtime.(System); hasThreads {
		now := time.Now()
		interval = now.Add(interval).Round(interval).Sub(now)
	}
	return Sleep(ctx, runtime, interval)
}
