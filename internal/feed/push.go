package feed

import (
	"context"
	"path"

	"sitefs/internal/feed/feedpb"
	"sitefs/internal/platform/priority"
	"sitefs/internal/record"
)

const (
	// maxPushedObjectBytes admits 1 MiB of inline content with its header.
	maxPushedObjectBytes = 1<<20 + 64<<10
	// maxQueuedPushBytes bounds the pushes that wait on one connection. Later ones are dropped.
	maxQueuedPushBytes = 8 << 20
)

// pushObject sends the object of put, which arrived from origin on source, to the other gateways
// that use its file. That need not wait for the put, because content is addressed by hash.
func (s *Sequencer) pushObject(ctx context.Context, origin *peer, source *lane, put EntryPut, header *record.EntryHeader) {
	sizeBytes := len(put.Object)
	if sizeBytes > maxPushedObjectBytes {
		return
	}
	keyInterest, directoryInterest := hashInterest(put.Key), hashInterest(path.Dir(put.Key))
	s.mu.Lock()
	defer s.mu.Unlock()
	laneIndex := foregroundLane
	if source == origin.lanes[backgroundLane] {
		laneIndex = backgroundLane
		ctx = priority.AddWork(ctx, priority.BackgroundBytes)
	}
	for _, p := range s.peers {
		usesKey := s.hasInterest(p, keyInterest, fileInterestAge)
		usesDirectory := laneIndex != backgroundLane && s.hasInterest(p, directoryInterest, directoryInterestAge)
		if p == origin || p.lanes[laneIndex] == nil || !usesKey && !usesDirectory {
			continue
		}
		if p.pushBytes[laneIndex]+sizeBytes > maxQueuedPushBytes {
			s.counters.droppedPushes.Add(1)
			continue
		}
		p.pushBytes[laneIndex] += sizeBytes
		s.startPush(ctx, p, laneIndex, &feedpb.Delivery{EntryObject: put.Object}, sizeBytes)
	}
}

// startPush sends delivery, whose sizeBytes the caller has added to p.pushBytes. The caller holds mu.
func (s *Sequencer) startPush(ctx context.Context, p *peer, laneIndex int, delivery *feedpb.Delivery, sizeBytes int) {
	l := p.lanes[laneIndex]
	s.runtime.Go(func() {
		if l.send(ctx, delivery) == nil {
			s.counters.pushedObjects.Add(1)
			s.counters.pushedBytes.Add(uint64(sizeBytes))
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		p.pushBytes[laneIndex] -= sizeBytes
	})
}
