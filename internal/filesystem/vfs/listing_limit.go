package vfs

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
)

// Each step of a save, and each feed batch, waits for the pages of listings that hold the directory's lock, and every
// read waits for them in turn. On saturated processors that would be dozens of pages, for each of a save's steps.
// So few pages of a large, busy directory run at once. See journal/back-pressure.md.

const (
	// A page starts the limit if it has minLargePageSize entries, and one has changed within maxBusyAge.
	minLargePageSize = 128
	maxBusyAge       = time.Minute
	// processorsPerPage sets the number of permits. A page is encoded, signed and sent without one.
	processorsPerPage = 4
)

// listingLimit admits the pages of one directory's listings.
type listingLimit struct {
	// permits is nil until the directory is known to be large and busy.
	permits atomic.Pointer[platform.Semaphore]
}

// admitPage waits until a page may be read.
func (l *listingLimit) admitPage() (release func()) {
	permits := l.permits.Load()
	if permits == nil {
		return func() {}
	}
	_ = permits.Acquire(context.Background()) // Only its context can make it fail.
	return permits.Release
}

func (l *listingLimit) recordPage(taskRuntime platform.Runtime, page []Info) {
	if len(page) < minLargePageSize || l.permits.Load() != nil {
		return
	}
	minChangeTime := toFileTime(taskRuntime.Now().Add(-maxBusyAge))
	if slices.ContainsFunc(page, func(info Info) bool { return info.ChangeTime > minChangeTime }) {
		l.permits.CompareAndSwap(nil, platform.NewSemaphore(taskRuntime, max(2, runtime.GOMAXPROCS(0)/processorsPerPage)))
	}
}
