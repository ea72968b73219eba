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
	// maxQueuedPushBytes bounds the pushes that wait for one gateway, and a backlog may fill half of it.
	// A push that does not fit is dropped, and its content is fetched instead.
	maxQueuedPushBytes = 16 << 20
)

// pushObject sends the object of put, which arrived from origin, to the other gateways
// that use its file. That need not wait for the put, because content is addressed by hash.
func (s *Sequencer) pushObject(ctx context.Context, origin *peer, put EntryPut, header *record.EntryHeader) {
	sizeBytes := len(put.Object)
	if sizeBytes > maxPushedObjectBytes {
		return
	}
	keyInterest, directoryInterest := hashInterest(put.Key), hashInterest(path.Dir(put.Key))
	s.mu.Lock()
	defer s.mu.Unlock()
	limitBytes := maxQueuedPushBytes
	if put.IsBackground {
		limitBytes /= 2
		ctx = priority.AddWork(ctx, priority.BackgroundBytes)
	}
	for _, p := range s.peers {
		usesKey := s.hasInterest(p, keyInterest, fileInterestAge)
		usesDirectory := !put.IsBackground && s.hasInterest(p, directoryInterest, directoryInterestAge)
		if p == origin || p.streams[objectStream] == nil || !usesKey && !usesDirectory {
			continue
		}
		if p.pushBytes+sizeBytes > limitBytes {
			s.counters.droppedPushes.Add(1)
			continue
		}
		p.pushBytes += sizeBytes
		s.startPush(ctx, p, put.Object)
	}
}

// startPush sends object, whose size the caller has added to p.pushBytes. The caller holds mu.
func (s *Sequencer) startPush(ctx context.Context, p *peer, object []byte) {
	sizeBytes := len(object)
	gateway, route := p.streams[objectStream], p.route
	s.runtime.Go(func() {
		// The gateway's relay schedules its downlink, and relays add capacity.
		isRelayed := s.relays != nil && route != nil && s.relays.PushEntryObject(ctx, object, route) == nil
		if isRelayed || gateway.send(ctx, &feedpb.Delivery{EntryObject: object}) == nil {
			s.counters.pushedObjects.Add(1)
			s.counters.pushedBytes.Add(uint64(sizeBytes))
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		p.pushBytes -= sizeBytes
	})
}

func (c *Client) acceptEntryObject(object []byte) {
	if len(object) == 0 || c.config.OnEntryObject == nil {
		return
	}
	c.counters.pushedObjects.Add(1)
	c.counters.pushedBytes.Add(uint64(len(object)))
	c.config.OnEntryObject(object)
	if isTracing(c.logger) {
		header, _, _ := record.DecodeEntryHeader(object) // OnEntryObject has reported an error.
		Trace(c.logger, StageContentCached, header.GetHead().GetSaveId())
	}
}
