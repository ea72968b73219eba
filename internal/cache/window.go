package cache

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
)

// targetRequestDuration is the time above which requests are queueing on a slow link, so that the
// window shrinks.
const targetRequestDuration = 4 * time.Second

// transferWindow limits the bulk bytes in flight in one direction, which bounds their memory and the
// queue that other traffic meets. The lowest rank of remaining work goes first, and then the earliest deadline:
// a save overtakes a backlog, and the files of a backlog finish, and leave the journal, in their order.
// A transfer that would fit in the window by itself may exceed it by half, and so waits for no other.
type transferWindow struct {
	runtime  platform.Runtime
	maxBytes int64

	mu                    sync.Mutex
	usedBytes, limitBytes int64
	waiters               []*windowWaiter // By rank, deadline and arrival.
}

type windowWaiter struct {
	size, remainingBytes int64
	deadline             int64
	admitted             platform.Event
}

func (w *windowWaiter) precedes(other *windowWaiter) bool {
	return cmp.Or(cmp.Compare(priority.GetRank(w.remainingBytes), priority.GetRank(other.remainingBytes)), cmp.Compare(w.deadline, other.deadline)) < 0
}

func newTransferWindow(runtime platform.Runtime, maxBytes int64) *transferWindow {
	return &transferWindow{runtime: runtime, maxBytes: maxBytes, limitBytes: maxBytes}
}

// acquire admits size bytes of a transfer that has remainingBytes to go, besides the work of ctx.
func (w *transferWindow) acquire(ctx context.Context, size, remainingBytes int64) error {
	remainingBytes += priority.GetWorkBytes(ctx)
	waiter := &windowWaiter{size, remainingBytes, priority.GetDeadline(ctx), w.runtime.NewEvent()}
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

// release returns size bytes. duration is that of the request if it succeeded, and otherwise 0.
func (w *transferWindow) release(size int64, duration time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.usedBytes -= size
	if duration > targetRequestDuration {
		w.limitBytes = max(w.limitBytes-size/2, w.maxBytes/4)
	} else if duration > 0 {
		w.limitBytes = min(w.limitBytes+size/2, w.maxBytes)
	}
	w.admitWaiters()
}

// hasShrunk reports whether slow requests have cost the window a quarter of its size.
func (w *transferWindow) hasShrunk() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.limitBytes <= w.maxBytes*3/4
}

func (w *transferWindow) hasRoom(waiter *windowWaiter) bool {
	limitBytes := w.limitBytes
	if waiter.remainingBytes <= w.limitBytes {
		limitBytes += w.maxBytes / 2
	}
	return w.usedBytes == 0 || w.usedBytes+waiter.size <= limitBytes
}

func (w *transferWindow) admitWaiters() {
	for len(w.waiters) > 0 && w.hasRoom(w.waiters[0]) {
		w.usedBytes += w.waiters[0].size
		w.waiters[0].admitted.Set()
		w.waiters = w.waiters[1:]
	}
}
