// Package scheduler runs tasks one at a time on a simulated clock, in an order that a seed decides.
// It provides the platform.Runtime of each simulated process.
package scheduler

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// Scheduler is not safe for use by several goroutines. Its tasks are coroutines of the caller of Run.
type Scheduler struct {
	// Random is the source of every choice in a run.
	Random *rand.Rand

	now        time.Duration
	timers     timerHeap
	timerCount uint64
	runnable   []*task
	current    *task
	// idle holds finished coroutines, whose grown stacks are worth reusing.
	idle      []*task
	tasks     []*task
	stepCount int64
	err       error
}

// stopped is the panic value that unwinds a task that is still blocked at Close.
type stopped struct{}

// maxStepsPerInstant is the number of task switches without progress of the clock that counts as a
// livelock.
const maxStepsPerInstant = 200_000

// New returns a Scheduler at time 0.
func New(seed uint64) *Scheduler { return &Scheduler{Random: rand.New(rand.NewPCG(seed, 0))} }

// Now returns the time since the start of the run.
func (s *Scheduler) Now() time.Duration { return s.now }

// StepCount returns the number of task switches so far.
func (s *Scheduler) StepCount() int64 { return s.stepCount }

// Fail makes Run return err, unless it has failed already.
func (s *Scheduler) Fail(err error) {
	if s.err == nil {
		s.err = fmt.Errorf("at %v: %w", s.now, err)
	}
}

// Run executes tasks and timers until isDone holds or the run fails.
func (s *Scheduler) Run(isDone func() bool) error {
	for instantStepCount := 0; s.err == nil && !isDone(); {
		switch {
		case instantStepCount > maxStepsPerInstant:
			s.Fail(fmt.Errorf("livelock: %d task switches without progress of the clock", instantStepCount))
		case len(s.runnable) > 0:
			instantStepCount++
			s.runTask()
		case len(s.timers) > 0:
			earliest := s.timers.removeEntry(0)
			if earliest.deadline > s.now {
				s.now, instantStepCount = earliest.deadline, 0
			}
			earliest.timer.handler.handleTimer()
		default:
			s.Fail(fmt.Errorf("deadlock: no task is runnable and no timer is set"))
		}
	}
	return s.err
}

func (s *Scheduler) runTask() {
	index, last := s.Random.IntN(len(s.runnable)), len(s.runnable)-1
	next := s.runnable[index]
	s.runnable[index] = s.runnable[last]
	s.runnable = s.runnable[:last]
	if next.process.isPaused {
		next.process.pausedTasks = append(next.process.pausedTasks, next)
		return
	}
	s.stepCount++
	s.current = next
	next.resume()
	s.current = nil
}

// Close ends every task. Tasks whose contexts were canceled first get to return by themselves.
func (s *Scheduler) Close() {
	for deadline, stepLimit := s.now+time.Minute, s.stepCount+maxStepsPerInstant; len(s.idle) < len(s.tasks) && s.now < deadline && s.stepCount < stepLimit; {
		s.err = nil
		if len(s.runnable)+len(s.timers) == 0 {
			break
		}
		_ = s.Run(func() bool { return len(s.idle) == len(s.tasks) || s.now >= deadline || s.stepCount >= stepLimit })
	}
	reusable := s.idle
	s.idle = nil // A deferred call of a stopped task may start another task.
	for index := 0; index < len(s.tasks); index++ {
		if s.current = s.tasks[index]; s.current.body != nil {
			s.current.stop()
		}
	}
	releaseTasks(reusable)
}

func (s *Scheduler) startTask(process *Process, body func()) {
	var started *task
	if last := len(s.idle) - 1; last >= 0 {
		started, s.idle = s.idle[last], s.idle[:last]
	} else {
		started = acquireTask()
		s.tasks = append(s.tasks, started)
	}
	started.process, started.body = process, body
	s.runnable = append(s.runnable, started)
}

// runBody reports whether the coroutine of finished can be reused.
func (s *Scheduler) runBody(finished *task) (isReusable bool) {
	defer func() {
		if value := recover(); value != nil && value != (stopped{}) {
			s.Fail(fmt.Errorf("panic: %v\n%s", value, debug.Stack()))
		}
	}()
	finished.body()
	finished.body = nil
	s.idle = append(s.idle, finished)
	return true
}

// waiter is one wait of a task.
type waiter struct {
	task   *task
	number uint64
}

func (w waiter) isWaiting() bool { return w.task.waitNumber == w.number }

func (s *Scheduler) wake(w waiter) {
	if w.isWaiting() {
		w.task.waitNumber++
		s.runnable = append(s.runnable, w.task)
	}
}
