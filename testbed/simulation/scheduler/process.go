package scheduler

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/platform"
)

// Epoch is the wall-clock time at the start of every run.
var Epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Process is the platform.Runtime of one simulated process.
type Process struct {
	scheduler   *Scheduler
	clockOffset time.Duration
	isPaused    bool
	pausedTasks []*task
}

// NewProcess returns a Process whose clock is ahead of the simulated time by clockOffset.
func (s *Scheduler) NewProcess(clockOffset time.Duration) *Process {
	return &Process{scheduler: s, clockOffset: clockOffset}
}

// SetPaused stops or continues the tasks of the process. Its clock and timers keep running.
func (p *Process) SetPaused(isPaused bool) {
	p.isPaused = isPaused
	if !isPaused {
		p.scheduler.runnable = append(p.scheduler.runnable, p.pausedTasks...)
		p.pausedTasks = nil
	}
}

// IsPaused returns the argument of the last SetPaused.
func (p *Process) IsPaused() bool { return p.isPaused }

// Now implements platform.Runtime.
func (p *Process) Now() time.Time { return Epoch.Add(p.scheduler.now + p.clockOffset) }

// Uint64 implements platform.Runtime.
func (p *Process) Uint64() uint64 { return p.scheduler.Random.Uint64() }

// Go implements platform.Runtime.
func (p *Process) Go(task func()) { p.scheduler.startTask(p, task) }

// NewEvent implements platform.Runtime.
func (p *Process) NewEvent() platform.Event { return p.scheduler.NewEvent() }

// WithCancel implements platform.Runtime.
func (p *Process) WithCancel(parent context.Context) (context.Context, context.CancelFunc) {
	child := p.scheduler.newContext(parent)
	return child, func() { child.cancel(context.Canceled) }
}

// WithTimeout implements platform.Runtime.
func (p *Process) WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	child := p.scheduler.newContext(parent)
	if child.err == nil {
		child.timer.handler = child
		p.scheduler.startTimer(&child.timer, timeout)
	}
	return child, func() { child.cancel(context.Canceled) }
}

// Sleep blocks the current task for duration.
func (s *Scheduler) Sleep(duration time.Duration) {
	event := s.NewEvent()
	s.After(duration, event.Set)
	_ = event.Wait(context.Background())
}

type event struct {
	scheduler *Scheduler
	isSet     bool
	waiters   []waiter
	// inlineWaiters is the initial backing array of waiters. Most events have at most one waiter.
	inlineWaiters [1]waiter
}

// NewEvent returns an Event that any task or timer may use.
func (s *Scheduler) NewEvent() platform.Event { return &event{scheduler: s} }

func (e *event) Set() {
	e.isSet = true
	for _, waiter := range e.waiters {
		e.scheduler.wake(waiter)
	}
	e.waiters = nil
}

func (e *event) addWaiter(added waiter) {
	if e.waiters == nil {
		e.waiters = e.inlineWaiters[:0]
	} else if len(e.waiters) == cap(e.waiters) {
		e.waiters = slices.DeleteFunc(e.waiters, func(other waiter) bool { return !other.isWaiting() })
	}
	e.waiters = append(e.waiters, added)
}

func (e *event) Wait(ctx context.Context) error {
	if !e.isSet && ctx.Err() == nil {
		current := e.scheduler.current
		added := waiter{current, current.waitNumber}
		e.addWaiter(added)
		if cancelable := findContext(ctx); cancelable != nil {
			cancelable.ended.addWaiter(added)
		}
		if !current.yield(struct{}{}) {
			panic(stopped{})
		}
	}
	// With both ready, the real Event returns either.
	if err := ctx.Err(); err != nil && (!e.isSet || e.scheduler.Random.IntN(2) == 0) {
		return err
	}
	return nil
}

// simulatedContext is a context whose cancellation wakes tasks without a goroutine.
type simulatedContext struct {
	context.Context
	parent   *simulatedContext
	children []*simulatedContext
	ended    event
	timer    Timer
	done     chan struct{}
	err      error
}

type contextKey struct{}

// findContext returns the simulatedContext that can cancel ctx, or nil.
func findContext(ctx context.Context) *simulatedContext {
	if found, ok := ctx.(*simulatedContext); ok || ctx.Done() == nil {
		return found
	}
	found := ctx.Value(contextKey{}).(*simulatedContext)
	if found.Done() != ctx.Done() {
		panic("a context was made with package context instead of platform.Runtime")
	}
	return found
}

func (s *Scheduler) newContext(parent context.Context) *simulatedContext {
	child := &simulatedContext{Context: parent, parent: findContext(parent), ended: event{scheduler: s}, err: parent.Err()}
	if child.parent != nil && child.err == nil {
		child.parent.children = append(child.parent.children, child)
	}
	return child
}

func (c *simulatedContext) cancel(err error) {
	if c.err != nil {
		return
	}
	c.err = err
	c.ended.Set()
	if c.done != nil {
		close(c.done)
	}
	if c.timer.handler != nil {
		c.ended.scheduler.Cancel(&c.timer)
	}
	for _, child := range c.children {
		child.cancel(err)
	}
	if c.parent != nil && c.parent.err == nil {
		index := slices.Index(c.parent.children, c)
		c.parent.children = slices.Delete(c.parent.children, index, index+1)
	}
}

func (c *simulatedContext) handleTimer() { c.cancel(context.DeadlineExceeded) }

func (c *simulatedContext) Err() error { return c.err }

func (c *simulatedContext) Done() <-chan struct{} {
	if c.done == nil {
		c.done = make(chan struct{})
		if c.err != nil {
			close(c.done)
		}
	}
	return c.done
}

func (c *simulatedContext) Value(key any) any {
	if key == (contextKey{}) {
		return c
	}
	return c.Context.Value(key)
}
