package feed

import (
	"bytes"
	"context"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/feed/feedpb"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// The sites that use a large file fetch each pack of its new version as soon as that is stored, so the
// file crosses both links at once. Chunks are addressed by hash, so nothing becomes visible early.

// maxUnsentPacks bounds the announcements that wait for a session. Later ones are dropped.
const maxUnsentPacks = 256

// AnnouncePack tells the sites that use the file at objectKey about stored chunks of its next version,
// which follow precedingBytes of others. It does not block.
func (c *Client) AnnouncePack(objectKey string, chunks []*record.Chunk, precedingBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.active; s != nil && !c.tuning.DisableDelegation && len(s.unsentPacks) < maxUnsentPacks {
		s.unsentPacks = append(s.unsentPacks, &feedpb.StoredPack{Interest: hashInterest(objectKey), Chunks: chunks, PrecedingBytes: precedingBytes})
		c.outgoing.Broadcast()
	}
}

func (s *Sequencer) forwardPacks(ctx context.Context, origin *peer, packs []*feedpb.StoredPack) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, pack := range packs {
		sizeBytes := proto.Size(pack)
		for _, p := range s.peers {
			hasRoom := p.lanes[foregroundLane] != nil && p.pushBytes[foregroundLane]+sizeBytes <= maxQueuedPushBytes
			if p != origin && hasRoom && s.hasInterest(p, pack.Interest, fileInterestAge) {
				p.pushBytes[foregroundLane] += sizeBytes
				s.startPush(ctx, p, foregroundLane, &feedpb.Delivery{StoredPack: pack}, sizeBytes)
			}
		}
	}
}

// fetchIfUsed starts the download of the chunks of pack, if this site uses their file.
func (c *Client) fetchIfUsed(pack *feedpb.StoredPack) {
	c.mu.Lock()
	endTime, _ := c.interests.get(pack.Interest)
	c.mu.Unlock()
	if c.config.Packs != nil && endTime.After(c.runtime.Now()) {
		c.config.Packs.StartFetch(pack.Chunks, pack.PrecedingBytes)
	}
}

// fetchHeadIfUsed is fetchIfUsed for the head of a pushed entry object.
func (c *Client) fetchHeadIfUsed(header *record.EntryHeader) {
	for _, manifest := range header.Manifests {
		if bytes.Equal(manifest.Hash, header.Head.GetContent().GetHash()) && namesPacks(header) {
			c.fetchIfUsed(&feedpb.StoredPack{Interest: hashInterest(namespace.NewKey(header.DirectoryId, header.Head.Name).ObjectKey()), Chunks: manifest.Chunks})
		}
	}
}
