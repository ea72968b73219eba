package objectstore

import (
	"context"
	"errors"
	"sync/atomic"
)

type (
	downloadKey   struct{}
	foregroundKey struct{}
)

// WithForeground returns a context for reads that a client waits for. A Budget never queues their attempts.
func WithForeground(ctx context.Context) context.Context {
	return context.WithValue(ctx, foregroundKey{}, true)
}

// IsForeground reports whether ctx is from WithForeground, or from a Download that has been promoted.
func IsForeground(ctx context.Context) bool {
	download := getDownload(ctx)
	return ctx.Value(foregroundKey{}) != nil || download != nil && download.promoted.Err() != nil
}

// Download is the state that the attempts of one read share with the tasks that wait for it. It is safe for concurrent use.
type Download struct {
	promoted    context.Context
	promote     context.CancelFunc
	isThrottled atomic.Bool
	hasFailed   atomic.Bool
	// receiveCount counts the calls of ReportReceived.
	receiveCount atomic.Int64
	// SharedReceiveCount, if not nil, counts them too. It is set before the first attempt.
	SharedReceiveCount *atomic.Int64
}

// NewDownload returns a Download in the background.
func NewDownload() *Download {
	promoted, promote := context.WithCancel(context.Background())
	return &Download{promoted: promoted, promote: promote}
}

// NewContext returns the context for the attempts of d.
func (d *Download) NewContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, downloadKey{}, d)
}

func getDownload(ctx context.Context) *Download {
	download, _ := ctx.Value(downloadKey{}).(*Download)
	return download
}

// Promote moves the attempts of d to the foreground, including one that is queued.
func (d *Download) Promote() { d.promote() }

// ReportResult passes the error of an attempt to the Download of ctx, if it has one.
func ReportResult(ctx context.Context, err error) {
	if download := getDownload(ctx); download != nil {
		download.isThrottled.Store(errors.Is(err, ErrThrottled))
		download.hasFailed.Store(err != nil)
	}
}

// IsThrottled reports whether the last attempt ended with ErrThrottled, and the store has not begun to answer another.
func (d *Download) IsThrottled() bool { return d.isThrottled.Load() }

// HasFailed reports whether the last attempt that has ended had an error.
func (d *Download) HasFailed() bool { return d.hasFailed.Load() }

// ReportReceived tells the Download of ctx, if it has one, that bytes of a response have arrived.
func ReportReceived(ctx context.Context) {
	if download := getDownload(ctx); download != nil {
		if download.receiveCount.Add(1); download.SharedReceiveCount != nil {
			download.SharedReceiveCount.Add(1)
		}
	}
}

// GetReceiveCount returns a number that grows while bytes of a response arrive.
func (d *Download) GetReceiveCount() int64 { return d.receiveCount.Load() }
