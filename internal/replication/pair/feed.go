package pair

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/record"
)

// The primary shows a feed batch only once the standby's index has it, or the standby has recorded that
// its index is behind. So no version goes backwards in a takeover, even while the store is unreachable.

const (
	feedBufferBytes      = 2 << 20
	maxFeedUpdateCount   = 4096
	catchUpRetryInterval = time.Second
)

// feedBuffer holds the last feed updates that a member has sent or received. They bridge a short absence without the store.
type feedBuffer struct {
	mu        sync.Mutex
	updates   []bufferedUpdate
	sizeBytes int
}

// bufferedUpdate is an encoded FeedUpdate with the batches after position start, up to position end.
type bufferedUpdate struct {
	start, end uint64
	encoded    []byte
}

func (b *feedBuffer) add(position uint64, batchCount int, encoded []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if batchCount == 0 || len(b.updates) > 0 && position <= b.updates[len(b.updates)-1].end {
		return
	}
	for len(b.updates) >= maxFeedUpdateCount || b.sizeBytes > feedBufferBytes {
		b.sizeBytes -= len(b.updates[0].encoded)
		b.updates[0].encoded = nil
		b.updates = b.updates[1:]
	}
	b.updates = append(b.updates, bufferedUpdate{position - uint64(batchCount), position, encoded})
	b.sizeBytes += len(encoded)
}

func (b *feedBuffer) listUpdates() (encoded [][]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, update := range b.updates {
		encoded = append(encoded, update.encoded)
	}
	return encoded
}

// readAfter returns the batches that follow position without a gap.
func (b *feedBuffer) readAfter(position uint64) (*pairpb.FeedUpdate, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	joined := &pairpb.FeedUpdate{Position: position}
	for _, buffered := range b.updates {
		if buffered.end <= joined.Position || buffered.start > joined.Position {
			continue
		}
		next := &pairpb.FeedUpdate{}
		if err := proto.Unmarshal(buffered.encoded, next); err != nil {
			return nil, err
		}
		next.Batches = append(joined.Batches, next.Batches[joined.Position-buffered.start:]...)
		joined = next
	}
	return joined, nil
}

// feedFollower keeps a standby's index at the primary's position.
type feedFollower struct {
	member  *Member
	link    *link
	storage *site.Standby
	updated *platform.Signal
	// awaitsPrimary says that clients may have seen batches beyond both this index and the primary's.
	awaitsPrimary bool

	mu              sync.Mutex
	primaryPosition uint64
	// Invariant: while isBehind is set, so is IsIndexBehind in the state file, and requestIDs is empty.
	isBehind   bool
	requestIDs []uint64
}

func (f *feedFollower) addUpdate(requestID uint64, encoded []byte) error {
	var update pairpb.FeedUpdate
	if err := proto.Unmarshal(encoded, &update); err != nil {
		return err
	}
	f.member.feed.add(update.Position, len(update.Batches), slices.Clone(encoded))
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.primaryPosition = update.Position; f.isBehind {
		f.link.sendResponse(requestID, nil)
	} else {
		f.requestIDs = append(f.requestIDs, requestID)
		f.updated.Broadcast()
	}
	return nil
}

func (f *feedFollower) run() error {
	for {
		updated := f.updated.Next()
		f.awaitsPrimary = f.awaitsPrimary && !f.member.hasPrimaryCaughtUp()
		isCurrent, err := f.applyUpdates()
		if err == nil && isCurrent && f.awaitsPrimary {
			platform.WaitTimeout(f.link.ctx, f.member.runtime, updated, heartbeatInterval)
			err = f.link.ctx.Err()
		} else if err == nil && isCurrent {
			err = updated.Wait(f.link.ctx)
		} else if err == nil {
			err = f.catchUp()
		}
		if err != nil {
			return err
		}
	}
}

func (m *Member) hasPrimaryCaughtUp() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	peer := m.peer.announcement
	return Role(peer.GetRole()) == RolePrimary && !peer.Copy.IsIndexBehind
}

// applyUpdates applies the buffered batches and answers their requests, unless the buffer has a gap.
func (f *feedFollower) applyUpdates() (isCurrent bool, err error) {
	f.mu.Lock()
	update, err := f.member.feed.readAfter(f.storage.Index.Position())
	if err != nil || update.Position < f.primaryPosition {
		f.mu.Unlock()
		return false, err
	}
	requestIDs := f.requestIDs
	f.requestIDs = nil
	f.isBehind = false
	f.mu.Unlock()
	if err := f.applyBatches(update.Batches, update.LastHash); err != nil {
		return false, err
	}
	for _, requestID := range requestIDs {
		f.link.sendResponse(requestID, nil)
	}
	return true, f.recordIndexState(f.awaitsPrimary)
}

func (f *feedFollower) applyBatches(batches []*record.Batch, lastHash []byte) error {
	if len(batches) == 0 {
		return nil
	}
	return f.storage.ApplyBatches(f.link.ctx, batches, lastHash)
}

func (f *feedFollower) recordIndexState(isBehind bool) error {
	if f.member.getState().Copy.IsIndexBehind == isBehind {
		return nil
	}
	return f.member.changeCopy(func(c *pairpb.Copy) { c.IsIndexBehind = isBehind })
}

// catchUp reads the feed from the bucket, while the primary goes on.
func (f *feedFollower) catchUp() error {
	if err := f.recordIndexState(true); err != nil {
		return err
	}
	f.mu.Lock()
	for _, requestID := range f.requestIDs {
		f.link.sendResponse(requestID, nil)
	}
	f.requestIDs = nil
	f.isBehind = true
	position := f.primaryPosition
	f.mu.Unlock()
	if err := f.storage.CatchUp(f.link.ctx, position); err != nil && f.link.ctx.Err() == nil {
		f.member.logger.Warn("the standby's index cannot catch up", "position", f.storage.Index.Position(), "error", err)
		return platform.Sleep(f.link.ctx, f.member.runtime, catchUpRetryInterval)
	}
	return f.link.ctx.Err()
}
