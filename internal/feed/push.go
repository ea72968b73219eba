package feed

import (
	"bytes"
	"context"
	"path"
	"time"

	"sitefs/internal/feed/feedpb"
	"sitefs/internal/objectstore"
	"sitefs/internal/platform/priority"
	"sitefs/internal/record"
)

const (
	// maxPushedObjectBytes admits 1 MiB of inline content with its header.
	maxPushedObjectBytes = 1<<20 + 64<<10
	// maxPushedPackBytes admits a full pack. A longer transfer hides the round trip that a push saves.
	maxPushedPackBytes = 5 << 20
	// maxQueuedPushBytes bounds the pushes that wait on one connection. Later ones are dropped.
	maxQueuedPushBytes = 8 << 20
	packReadTimeout    = time.Second
)

// PackReceiver takes the packs that a sequencer pushes. Their chunks are not verified.
type PackReceiver interface {
	// ExpectPack says that an AcceptPack will probably follow. It does not block.
	ExpectPack(packID []byte)
	// AcceptPack receives a pack object and chunks in it. Both are empty if the push was given up.
	AcceptPack(packID, object []byte, chunks []*record.Chunk) error
	// StartFetch starts to download chunks, which follow precedingBytes of their file. It does not block.
	StartFetch(chunks []*record.Chunk, precedingBytes int64)
}

// pushObject sends the object of put, which arrived from origin on source, to the other gateways
// that use its file. That need not wait for the put, because content is addressed by hash.
func (s *Sequencer) pushObject(ctx context.Context, origin *peer, source *lane, put EntryPut, header *record.EntryHeader) {
	sizeBytes := len(put.Object)
	if sizeBytes > maxPushedObjectBytes {
		return
	}
	keyInterest, directoryInterest := hashInterest(put.Key), hashInterest(path.Dir(put.Key))
	pack, packBytes := describePack(header, put.NewPackID)
	var packReceivers []*peer
	s.mu.Lock()
	defer s.mu.Unlock()
	laneIndex := foregroundLane
	if source == origin.lanes[backgroundLane] {
		laneIndex, pack = backgroundLane, nil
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
		delivery := &feedpb.Delivery{EntryObject: put.Object}
		// A pack takes the background lane, so that it leaves the room of small saves.
		if pack != nil && usesKey && p.acceptsPacks && p.lanes[backgroundLane] != nil && p.pushBytes[backgroundLane]+packBytes <= maxQueuedPushBytes {
			p.pushBytes[backgroundLane] += packBytes
			delivery.AnnouncedPackId, packReceivers = pack.Id, append(packReceivers, p)
		}
		p.pushBytes[laneIndex] += sizeBytes
		s.startPush(ctx, p, laneIndex, delivery, sizeBytes)
	}
	if len(packReceivers) > 0 {
		s.runtime.Go(func() { s.pushPack(ctx, packReceivers, pack, packBytes) })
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

// describePack returns the chunks that header has in a pack and where they end, or nil if that pack is
// not to be pushed.
func describePack(header *record.EntryHeader, packID []byte) (pack *feedpb.Pack, sizeBytes int) {
	pack = &feedpb.Pack{Id: packID}
	var end int64
	for _, manifest := range header.Manifests {
		for _, chunk := range manifest.Chunks {
			if len(packID) > 0 && bytes.Equal(chunk.PackId, packID) && chunk.Offset >= end {
				pack.Chunks, end = append(pack.Chunks, chunk), chunk.Offset+chunk.StoredSize
			}
		}
	}
	if end <= 0 || end > maxPushedPackBytes {
		return nil, 0
	}
	return pack, int(end)
}

func (s *Sequencer) pushPack(ctx context.Context, receivers []*peer, pack *feedpb.Pack, sizeBytes int) {
	readContext, cancel := s.runtime.WithTimeout(ctx, packReadTimeout)
	object, err := s.get(readContext, record.FormatPackKey(pack.Id), objectstore.GetOptions{Length: int64(sizeBytes)})
	cancel()
	if pack.Object = object.Body; err != nil {
		pack.Chunks = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range receivers {
		s.startPush(ctx, p, backgroundLane, &feedpb.Delivery{Pack: pack}, sizeBytes)
	}
}

// receivePack passes on the pack or the announcement in delivery. An announcement must precede its
// entry object, whose manifest lets a reader ask for the pack.
func (c *Client) receivePack(delivery *feedpb.Delivery) {
	if c.config.Packs == nil {
		return
	}
	if len(delivery.AnnouncedPackId) > 0 {
		c.config.Packs.ExpectPack(delivery.AnnouncedPackId)
	}
	if pack := delivery.Pack; pack != nil {
		c.counters.pushedBytes.Add(uint64(len(pack.Object)))
		if err := c.config.Packs.AcceptPack(pack.Id, pack.Object, pack.Chunks); err != nil {
			c.logger.Warn("a pushed pack was not cached", "error", err)
		}
	}
}
