package platform

import (
	"fmt"
	"runtime/debug"
	"sync/atomic"
)

// CombiningLock is a reader/writer lock whose critical sections are functions. One goroutine, the
// leader, runs all that are waiting, so the lock is not idle while a thread wakes
// (journal/in-office-speed.md). The functions must not block, so in a simulation no caller ever waits.
// The zero value is unlocked.
type CombiningLock struct {
	inner     RWMutex
	hasLeader atomic.Bool

	mu     Mutex
	queued []*lockRequest
}

type lockRequest struct {
	action     func()
	isShared   bool
	isDone     atomic.Bool
	waiter     waitQueue
	panicValue any
}

// TryRLock acquires a shared lock unless a writer holds or awaits the exclusive one.
func (l *CombiningLock) TryRLock() bool { return l.inner.TryRLock() }

// RUnlock releases a shared lock.
func (l *CombiningLock) RUnlock() { l.inner.RUnlock() }

// RunShared calls read while no writer runs, possibly on another goroutine, and returns when it has returned.
func (l *CombiningLock) RunShared(read func()) {
	if !spinUntil(l.TryRLock) {
		l.submitRequest(&lockRequest{action: read, isShared: true})
		return
	}
	defer l.RUnlock()
	read()
}

// RunExclusive calls write under the exclusive lock, possibly on another goroutine, and returns when
// it has returned.
func (l *CombiningLock) RunExclusive(write func()) { l.submitRequest(&lockRequest{action: write}) }

func (l *CombiningLock) submitRequest(request *lockRequest) {
	l.mu.Lock()
	l.queued = append(l.queued, request)
	l.mu.Unlock()
	for !request.isDone.Load() {
		if l.hasLeader.CompareAndSwap(false, true) {
			l.runBatch()
		} else {
			request.waiter.waitUntil(func() bool { return request.isDone.Load() || !l.hasLeader.Load() })
		}
	}
	if request.panicValue != nil {
		panic(request.panicValue)
	}
}

// runBatch runs the queued requests and resigns. The next leader is whichever goroutine comes first.
func (l *CombiningLock) runBatch() {
	l.inner.Lock()
	l.mu.Lock()
	batch := l.queued
	l.queued = nil
	l.mu.Unlock()
	runRequests(batch, false)
	l.inner.Unlock()
	runRequests(batch, true) // Only a leader writes.
	l.hasLeader.Store(false)
	l.mu.Lock()
	if len(l.queued) > 0 {
		batch = append(batch, l.queued[0])
	}
	l.mu.Unlock()
	for _, request := range batch {
		request.waiter.wakeAll()
	}
}

func runRequests(batch []*lockRequest, isShared bool) {
	for _, request := range batch {
		if request.isShared == isShared {
			request.run()
		}
	}
}

// run leaves a panic for the request's own goroutine.
func (r *lockRequest) run() {
	defer func() {
		if cause := recover(); cause != nil {
			r.panicValue = fmt.Sprintf("%v\n%s", cause, debug.Stack())
		}
		r.isDone.Store(true)
	}()
	r.action()
}
