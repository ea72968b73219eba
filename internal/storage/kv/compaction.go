package kv

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"sitefs/internal/platform"
)

// grantInterval is that of Pebble's default scheduler.
const grantInterval = 100 * time.Millisecond

// compactionScheduler is Pebble's default, except that its timer fires together with the other timers of the process.
// A gateway has three stores for each volume, whose own timers took a quarter of its idle time. See journal/volumes.md.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	stop context.CancelFunc
}

func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

func (s *compactionScheduler) Register(goroutineCount int, database pebble.DBForCompaction) {
	s.ConcurrencyLimitScheduler.Register(goroutineCount, database)
	var ctx context.Context
	ctx, s.stop = context.WithCancel(context.Background())
	go func() {
		for platform.SleepUntilTick(ctx, platform.System{}, grantInterval) == nil {
			if isGranted, grant := s.TrySchedule(); isGranted {
				grant.Done() // This passes every free slot to a waiting compaction.
			}
		}
	}()
}

func (s *compactionScheduler) Unregister() {
	s.stop()
	s.ConcurrencyLimitScheduler.Unregister()
}
