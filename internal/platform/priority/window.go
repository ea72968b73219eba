package priority

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"sitefs/internal/platform"
)

// TargetRequestDuration is the time above which requests are queueing on a slow link, so that the
// window shrinks.
const TargetRequestDuration = 4 * time.Second

// Window limits the bulk bytes in flight in one direction, which bounds their memory and the
// queue that other traffic meets. The lowest rank of remaining work goes first, and then the earliest deadline:
// a save overtakes a backlog, and the files of a backlog finish, and leave the journal, in their order.
// A transfer that would fit in the window by itself may exceed it by half, and so waits for no other.
type Window struct {
	runtime            platform.Runtime
	minBytes, maxBytes int64
	targetDuration     time.Duration
	// growsWhenIdle lets requests that leave most of the window unused raise its limit.
	growsWhenIdle bool

	mu                    sync.Mutex
	usedBytes, limitBytes int64
	// wasSlow is set once a request has exceeded targetDuration.
	wasSlow bool
	waiters []*windowWaiter // By rank, deadline and arrival.
}

type windowWaiter struct {
	size, remainingBytes int64
	deadline             int64
	admitted             platform.Event
}

func (w *windowWaiter) precedes(other *windowWaiter) bool {
	return cmp.Or(cmp.Compare(GetRank(w.remainingBytes), GetRank(other.remainingBytes)), cmp.Compare(w.deadline, other.deadline)) < 0
}

// NewWindow returns a window that starts at maxBytes, and shrinks to a quarter of that at most.
func NewWindow(runtime platform.Runtime, maxBytes int64) *Window {
	return &Window{runtime: runtime, minBytes: maxBytes / 4, maxBytes: maxBytes, limitBytes: maxBytes, targetDuration: TargetRequestDuration, growsWhenIdle: true}
}

// NewGrowingWindow returns a window that starts at minBytes, and grows only as far as the link has carried it within targetDuration.
func NewGrowingWindow(runtime platform.Runtime, minBytes, maxBytes int64, targetDuration time.Duration) *Window {
	return &Window{runtime: runtime, minBytes: minBytes, maxBytes: maxBytes, limitBytes: minBytes, targetDuration: targetDuration}
}

// Acquire admits size bytes of a transfer that has remainingBytes to go, besides the work of ctx.
func (w *Window) Acquire(ctx context.Context, size, remainingBytes int64) error {
	remainingBytes += GetWorkBytes(ctx)
	waiter := &windowWaiter{size, remainingBytes, GetDeadline(ctx), w.runtime.NewEvent()}
	w.mu.Lock()
	index := sort.Search(len(w.waiters), func(index int) bool { return waiter.precedes(w.waiters[index]) })
	w.waiters = slices.Insert(w.waiters, index, waiter)
	w.admitWaiters()
	w.mu.Unlock()
	err := waiter.admitted.Wait(ctx)
	if err != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		if index := slices.Index(w.waiters, waiter); index >= 0 {
			w.waiters = slices.Delete(w.waiters, index, index+1)
		} else {
			w.usedBytes -= size
		}
		w.admitWaiters()
	}
	return err
}

// Release returns size bytes. duration is that of the request if it succeeded, and otherwise 0.
func (w *Window) Release(size int64, duration time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	mayGrow := w.growsWhenIdle || 2*w.usedBytes >= w.limitBytes
	w.usedBytes -= size
	if duration > w.targetDuration {
		w.limitBytes, w.wasSlow = max(w.limitBytes-size/2, w.minBytes), true
	} else if duration > 0 && mayGrow {
		w.limitBytes = min(w.limitBytes+size/2, w.maxBytes)
	}
	w.admitWaiters()
}

// GetUsedBytes returns the bytes that are admitted and not released.
func (w *Window) GetUsedBytes() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.usedBytes
}

// HasShrunk reports whether slow requests have cost the window a quarter of its size.
func (w *Window) HasShrunk() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.wasSlow && w.limitBytes <= w.maxBytes*3/4
}

func (w *Window) hasRoom(waiter *windowWaiter) bool {
	limitBytes := w.limitBytes
	if waiter.remainingBytes <= w.limitBytes {
		limitBytes += min(w.maxBytes/2, 2*w.limitBytes)
	}
	return w.usedBytes == 0 || w.usedBytes+waiter.size <= limitBytes
}

func (w *Window) admitWaiters() {
	for len(w.waiters) > 0 && w.hasRoom(w.waiters[0]) {
		w.usedBytes += w.waiters[0].size
		w.waiters[0].admitted.Set()
		w.waiters = w.waiters[1:]
	}
}
