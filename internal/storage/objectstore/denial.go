package objectstore

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
)

// DenialTimer is a Store that measures for how long the store has refused the credentials.
type DenialTimer struct {
	Store
	runtime platform.Runtime
	// startTime is that of the first denial since any other response, or nil.
	startTime atomic.Pointer[time.Time]
}

// NewDenialTimer wraps store.
func NewDenialTimer(store Store, runtime platform.Runtime) *DenialTimer {
	timer := &DenialTimer{runtime: runtime}
	timer.Store = intercept(store, timer.observeRequest)
	return timer
}

// IsDeniedFor reports whether the store's last response was a denial, and all of them have been for duration.
func (t *DenialTimer) IsDeniedFor(duration time.Duration) bool {
	startTime := t.startTime.Load()
	return startTime != nil && t.runtime.Now().Sub(*startTime) >= duration
}

func (t *DenialTimer) observeRequest(_ context.Context, _ Operation, send func() (int, error)) error {
	_, err := send()
	if errors.Is(err, ErrAccessDenied) {
		t.startTime.CompareAndSwap(nil, new(t.runtime.Now()))
	} else if err == nil || IsClassified(err) {
		t.startTime.Store(nil)
	}
	return err
}
