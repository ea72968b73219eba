package feed

import (
	"context"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/objectstore"
)

// The uploader starts as many puts as fill a fast link. On a slow one each would get too little of it to end,
// so a gateway's own puts of entries pass a window that holds about putTargetDuration of the link.

const (
	// minPutWindowBytes keeps several puts in flight if the store's latency, and not the link, makes them slow.
	minPutWindowBytes, maxPutWindowBytes = 4 << 20, 64 << 20
	// maxPutCostBytes keeps one large put from taking the whole window.
	maxPutCostBytes   = 1 << 20
	putTargetDuration = 2 * time.Second
)

// admission waits for the turn of one attempt, after which the caller calls release with its result.
type admission func(ctx context.Context, sizeBytes int) (release func(error), err error)

func admitAlways(context.Context, int) (func(error), error) { return func(error) {}, nil }

func newPutAdmission(runtime platform.Runtime) admission {
	window := priority.NewGrowingWindow(runtime, minPutWindowBytes, maxPutWindowBytes, putTargetDuration)
	return func(ctx context.Context, sizeBytes int) (func(error), error) {
		size := min(int64(sizeBytes), maxPutCostBytes)
		defer objectstore.ReportQueued(ctx)()
		if err := window.Acquire(ctx, size, size); err != nil {
			return nil, err
		}
		startTime := runtime.Now()
		return func(err error) {
			duration := runtime.Now().Sub(startTime)
			if err != nil && duration <= putTargetDuration { // It says nothing about the link's rate.
				duration = 0
			}
			window.Release(size, duration)
		}, nil
	}
}

// putEntryObject is put for the object of an entry.
func (b *bucket) putEntryObject(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	return requestAdmitted(ctx, b, key, len(body), b.admitPut, func(ctx context.Context) (objectstore.Version, error) {
		return b.store.Put(ctx, key, body, condition)
	})
}
