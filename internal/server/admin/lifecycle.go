package admin

import (
	"context"
	"errors"
	"time"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/objectstore"
)

// lifecycleInterval is short against the daily run of lifecycle rules in S3.
const lifecycleInterval = time.Minute

// watchLifecycle finds a rule that was added after `sitefs init`. An outage leaves the last result in place.
func (s *Service) watchLifecycle(ctx context.Context) error {
	updateProblem := func() {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		switch err := s.config.CheckLifecycle(ctx); {
		case err == nil:
			s.lifecycleProblem.Store(nil)
		case errors.Is(err, objectstore.ErrUnsupportedStore), errors.Is(err, objectstore.ErrAccessDenied):
			s.lifecycleProblem.Store(new(err.Error()))
		}
	}
	updateProblem()
	return repeat(ctx, lifecycleInterval, updateProblem)
}

func (s *Service) getLifecycleCheck() api.Check {
	check := api.Check{Name: "lifecycle", IsHealthy: true, Detail: "no lifecycle rule is known to endanger the volume"}
	if problem := s.lifecycleProblem.Load(); problem != nil {
		check.IsHealthy, check.Detail = false, *problem
	}
	return check
}
