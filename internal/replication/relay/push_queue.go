package relay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/replication/transport"
)

// A gateway that has waited pushTimeout for a pack fetches it as well. So packs wait here, and those that the link cannot take in time
// are withdrawn before any of their bytes have been sent (journal/pulled-packs.md).

const (
	// maxQueuedPushBytes bounds the packs that wait for one gateway's link. Those of more work than
	// maxQueuedPushBytes get half of it, so a long transfer leaves room for short ones.
	maxQueuedPushBytes = 64 << 20
	// maxSendingPushBytes bounds those that have been given to the link. Short transfers may exceed it by half.
	maxSendingPushBytes = 8 << 20
	// linkWaitTimeout is how long a pack waits to be given to the link.
	linkWaitTimeout = 2 * time.Second
	// For overflowTimeout after a pack of a version has been withdrawn, its later ones are too, so that they arrive in order.
	overflowTimeout = 5 * time.Second
)

var errLinkIsFull = errors.New("the gateway's link is full")

// subscriber is a gateway's stream of pushes.
type subscriber struct {
	stream                            *transport.Stream
	acceptsDeltas, acceptsWithdrawals bool
	queuedBytes                       atomic.Int64
	sending                           *priority.Window

	mu sync.Mutex
	// overflows is indexed by feedpb.Pack.FileInterest.
	overflows map[uint64]overflow
}

// overflow has the time of a file's last withdrawn pack, and the least EndOffset of those packs.
type overflow struct {
	time      time.Time
	endOffset int64
}

func newSubscriber(stream *transport.Stream, subscription *relaypb.Subscription) *subscriber {
	return &subscriber{
		stream: stream, acceptsDeltas: subscription.AcceptsDeltas, acceptsWithdrawals: subscription.AcceptsWithdrawals,
		sending: priority.NewWindow(platform.System{}, maxSendingPushBytes), overflows: map[uint64]overflow{},
	}
}

// addToQueue adds sizeBytes to queuedBytes, also if it refuses pack with errLinkIsFull.
func (t *subscriber) addToQueue(pack *feedpb.Pack, sizeBytes int64) error {
	limitBytes := int64(maxQueuedPushBytes)
	if pack.WorkBytes > maxQueuedPushBytes {
		limitBytes /= 2
	}
	if queuedBytes := t.queuedBytes.Add(sizeBytes); queuedBytes > limitBytes {
		return fmt.Errorf("%w: %d bytes are queued, expected at most %d", errLinkIsFull, queuedBytes, limitBytes)
	}
	if !isSmallDelta(pack, sizeBytes) && t.followsOverflow(pack) {
		return t.recordOverflow(pack)
	}
	return nil
}

// waitForLink admits sizeBytes to t.sending, or fails with errLinkIsFull.
func (t *subscriber) waitForLink(ctx context.Context, pack *feedpb.Pack, sizeBytes int64) error {
	if isSmallDelta(pack, sizeBytes) || !t.acceptsWithdrawals {
		return t.sending.Acquire(ctx, sizeBytes, sizeBytes)
	}
	ctx, cancel := context.WithTimeout(ctx, linkWaitTimeout)
	defer cancel()
	err := t.sending.Acquire(ctx, sizeBytes, sizeBytes)
	if errors.Is(err, context.DeadlineExceeded) {
		return t.recordOverflow(pack)
	}
	return err
}

// isSmallDelta reports whether a fetch of pack would cost over twice as much as its push of sizeBytes.
func isSmallDelta(pack *feedpb.Pack, sizeBytes int64) bool { return sizeBytes < pack.GetSizeBytes()/2 }

func (t *subscriber) followsOverflow(pack *feedpb.Pack) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	last, exists := t.overflows[pack.FileInterest]
	return exists && pack.EndOffset > last.endOffset && time.Since(last.time) < overflowTimeout
}

func (t *subscriber) recordOverflow(pack *feedpb.Pack) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.overflows, func(_ uint64, last overflow) bool { return time.Since(last.time) >= overflowTimeout })
	next := overflow{time.Now(), pack.EndOffset}
	if last, exists := t.overflows[pack.FileInterest]; exists {
		next.endOffset = min(next.endOffset, last.endOffset)
	}
	t.overflows[pack.FileInterest] = next
	return fmt.Errorf("%w: it has not taken a pack of the file within %s", errLinkIsFull, linkWaitTimeout)
}
