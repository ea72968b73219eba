package platform

import (
	"context"
	"slices"
	"sync"
)

// Poller is Signal.WaitUntil for hundreds of waiters of which a Broadcast satisfies few. One task
// checks all their conditions, so the others stay asleep.
type Poller struct {
	signal *Signal

	mu        sync.Mutex
	waiters   []*polledWaiter
	isRunning bool
}

type polledWaiter struct {
	condition func() bool
	satisfied Event
}

// NewPoller returns a Poller that checks after each Broadcast of signal.
func NewPoller(signal *Signal) *Poller { return &Poller{signal: signal} }

// WaitUntil returns once condition holds, or the error of ctx. condition must not block. It is never
// called concurrently, nor after the return.
func (p *Poller) WaitUntil(ctx context.Context, condition func() bool) error {
	waiter := &polledWaiter{condition, p.signal.runtime.NewEvent()}
	if !p.addWaiter(waiter) {
		return nil
	}
	err := waiter.satisfied.Wait(ctx)
	if err != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.waiters = slices.DeleteFunc(p.waiters, func(other *polledWaiter) bool { return other == waiter }); len(p.waiters) == 0 {
			p.signal.Broadcast() // The task ends.
		}
	}
	return err
}

func (p *Poller) addWaiter(waiter *polledWaiter) (isAdded bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if waiter.condition() {
		return false
	}
	if p.waiters = append(p.waiters, waiter); !p.isRunning {
		p.isRunning = true
		p.signal.runtime.Go(func() { _ = p.signal.WaitUntil(context.Background(), p.releaseSatisfied) })
	}
	return true
}

func (p *Poller) releaseSatisfied() (isEmpty bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiters = slices.DeleteFunc(p.waiters, func(waiter *polledWaiter) bool {
		isSatisfied := waiter.condition()
		if isSatisfied {
			waiter.satisfied.Set()
		}
		return isSatisfied
	})
	p.isRunning = len(p.waiters) > 0
	return !p.isRunning
}
