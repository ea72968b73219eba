package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/cache"
)

const (
	minRestartDelay = time.Second
	maxRestartDelay = 30 * time.Second
	// Each opening of a journal allocates a segment, which a start that soon fails does not free. So a volume stays stopped
	// after maxFailedOpenCount such starts without one that has lasted stableDuration, or it would fill the common disk.
	maxFailedOpenCount = 10
	stableDuration     = time.Hour
)

// supervisor keeps one volume running, independently of the others.
type supervisor struct {
	gateway *gateway
	// configuration is the volume's view.
	configuration *config.Config
	logger        *slog.Logger
	cacheShare    *cache.BudgetShare
	// joinedID is the volume ID, if the volume has joined in this process.
	joinedID atomic.Uint64
	member   *volumeMember // nil for a single gateway.
	// failedOpenCount counts the starts that have opened the journal since the last stable one.
	failedOpenCount int
	// failure is the error that ended the last start. It is nil before that, and from when the next is ready.
	failure atomic.Pointer[error]
}

// run returns the error of the gateway's only volume, so that the service manager sees it. Beside
// other volumes it does what the service manager would do, and starts the volume again.
func (s *supervisor) run(ctx context.Context) error {
	backoff := platform.Backoff{Minimum: minRestartDelay, Maximum: maxRestartDelay}
	for {
		startTime := time.Now()
		err := s.runWithRebuilds(ctx)
		if ctx.Err() != nil || !s.gateway.hasSeveralVolumes() {
			return err
		}
		if time.Since(startTime) > stableDuration {
			s.failedOpenCount = 0
		}
		if s.failedOpenCount >= maxFailedOpenCount {
			s.failure.Store(new(fmt.Errorf("after %d failed starts, the next needs a restart of the gateway: %w", s.failedOpenCount, err)))
			s.logger.Error("the volume stays stopped until the gateway is restarted; the other volumes are not affected", "error", err)
			return nil
		}
		if wasReady := s.failure.Swap(&err) == nil; wasReady {
			backoff.Reset()
		}
		s.logger.Error("the volume has stopped and will be started again; the other volumes are not affected", "error", err)
		if backoff.Sleep(ctx, platform.System{}) != nil {
			return nil
		}
	}
}

// runWithRebuilds serves the volume until ctx ends or a component fails. If a key-value store turns out to be
// damaged, it restarts with an empty one. The journal has the unstored saves, and the bucket the rest.
func (s *supervisor) runWithRebuilds(ctx context.Context) error {
	isRebuilt := map[string]bool{}
	for damagedName := ""; ; {
		runContext, stop := context.WithCancelCause(ctx)
		v := &volume{gateway: s.gateway, supervisor: s, configuration: s.configuration, logger: s.logger, stop: stop, damagedStoreName: damagedName}
		err := v.run(runContext)
		stop(err)
		if v.site != nil && v.site.Journal != nil {
			s.failedOpenCount++
		}
		damage, isDamaged := errors.AsType[*storeDamage](context.Cause(runContext))
		if !isDamaged || ctx.Err() != nil {
			return err
		}
		if damagedName = damage.name; isRebuilt[damagedName] {
			return fmt.Errorf("damaged again after a rebuild, so check the disk: %w", damage)
		}
		isRebuilt[damagedName] = true
		s.logger.Error("restarting to rebuild a damaged store", "error", damage)
	}
}
