package feed

import (
	"context"
	"path"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/record"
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
	keyInterest, directoryInterest := hashInterest(put.Key), hashInterest(path.Dir(put.Key))
	baseInterest := keyInterest
	if base := put.delta.base; base != nil {
		baseInterest = hashInterest(base.GetLocation().GetKey())
	}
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
		usesBase := len(put.delta.data) > 0 && s.hasInterest(p, baseInterest, fileInterestAge)
		// A site that uses the source of a Save As gets the difference now, since a later read would fetch the whole.
		isInterested := usesKey || usesDirectory || usesBase && !put.IsBackground
		if p == origin || p.streams[objectStream] == nil || !isInterested || !p.acceptsVersion(keyInterest) {
			continue
		}
		if p.countPushedVersion(keyInterest, header.GetHead()); len(put.Object) > maxPushedObjectBytes { // Only its packs are pushed.
			continue
		}
		delivery := &feedpb.Delivery{EntryObject: put.Object}
		if usesBase {
			delivery = &feedpb.Delivery{EntryDelta: put.delta.data, DeltaBase: put.delta.base}
		}
		if p.pushBytes+proto.Size(delivery) > limitBytes {
			s.counters.droppedPushes.Add(1)
			continue
		}
		s.startPush(ctx, p, delivery)
	}
}

// startPush requires mu.
func (s *Sequencer) startPush(ctx context.Context, p *peer, delivery *feedpb.Delivery) {
	sizeBytes := proto.Size(delivery)
	p.pushBytes += sizeBytes
	gateway, route := p.streams[objectStream], p.route
	s.runtime.Go(func() {
		// The gateway's relay schedules its downlink, and relays add capacity.
		isRelayed := s.relays != nil && route != nil && s.relays.PushEntry(ctx, delivery, route) == nil
		if isRelayed || gateway.send(ctx, delivery) == nil {
			s.counters.pushedObjects.Add(1)
			s.counters.pushedBytes.Add(uint64(sizeBytes))
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		p.pushBytes -= sizeBytes
	})
}

func (c *Client) acceptEntry(delivery *feedpb.Delivery) {
	object := delivery.GetEntryObject()
	if len(delivery.GetEntryDelta()) > 0 {
		defer c.expectPushedDelta(delivery.EntryDelta)()
		object = c.decodePushedDelta(context.Background(), putDelta{delivery.EntryDelta, delivery.DeltaBase})
	}
	if len(object) == 0 || c.config.OnEntryObject == nil {
		return
	}
	c.counters.pushedObjects.Add(1)
	c.counters.pushedBytes.Add(uint64(proto.Size(delivery)))
	c.config.OnEntryObject(object)
	if isTracing(c.logger) {
		header, _, _ := record.DecodeEntryHeader(object) // OnEntryObject has reported an error.
		Trace(c.logger, StageContentCached, header.GetHead().GetSaveId())
	}
}
