package feed

import (
	"context"
	"path"

	"sitefs/internal/feed/feedpb"
	"sitefs/internal/platform/priority"
	"sitefs/internal/record"
)

// A gateway announces each pack as its upload starts. The sequencer has the relays of the interested sites
// push it, so a large file crosses both links at once. Chunks are addressed by hash, so nothing becomes
// visible early, and a pack that is not pushed is fetched.

// maxUnsentPacks bounds the announcements that wait for a session. Later ones are dropped.
const maxUnsentPacks = 256

// RelayClient is a gateway's access to the relays.
type RelayClient interface {
	// GetRoute returns the session that carries content now, or nil. It does not block.
	GetRoute() *feedpb.Route
	// ReceivePushes passes what relays push to handler, until ctx ends.
	ReceivePushes(ctx context.Context, handler PushHandler) error
}

// PushHandler has the functions to call when a relay starts to push a pack, and if that arrives. They have
// the contracts of PackReceiver.
type PushHandler struct {
	Expect func(pack *feedpb.Pack) (release func())
	Accept func(object []byte, chunks []*record.Chunk) error
	// AcceptEntryObject is like ClientConfig.OnEntryObject.
	AcceptEntryObject func(object []byte)
}

// Relays is a sequencer's access to the relays.
type Relays interface {
	// PushPack has the relay of destination push pack, which the gateway of source is uploading.
	PushPack(ctx context.Context, pack *feedpb.Pack, source, destination *feedpb.Route) error
	// PushEntryObject has the relay of destination push object, with the priority of ctx.
	PushEntryObject(ctx context.Context, object []byte, destination *feedpb.Route) error
	// WaitForPack returns nil only once the pack, which the gateway of source is uploading, is in the store.
	WaitForPack(ctx context.Context, packID []byte, source *feedpb.Route) error
}

// PackReceiver takes the packs that relays push.
type PackReceiver interface {
	// GetMaxPushedBytes returns how much of one version it takes.
	GetMaxPushedBytes() int64
	// ExpectPack says that an AcceptPack will probably precede the call of release. It does not block.
	ExpectPack(packID []byte) (release func())
	// AcceptPack receives a pack object and chunks in it, which are not verified.
	AcceptPack(object []byte, chunks []*record.Chunk) error
}

// AnnouncePack offers the chunks of one pack of the next version at objectKey to other sites, with the priority
// of ctx. endOffset is the size of this and the preceding packs. It does not block.
func (c *Client) AnnouncePack(ctx context.Context, objectKey string, chunks []*record.Chunk, endOffset int64, isStored bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.active; s != nil && !c.tuning.DisableDelegation && len(s.unsentPacks) < maxUnsentPacks {
		s.unsentPacks = append(s.unsentPacks, &feedpb.Pack{
			FileInterest: hashInterest(objectKey), DirectoryInterest: hashInterest(path.Dir(objectKey)),
			Chunks: chunks, EndOffset: endOffset, WorkBytes: priority.GetWorkBytes(ctx), IsStored: isStored,
		})
		c.outgoing.Broadcast()
	}
}

// describeRoute tells the sequencer where, and how much, to push. The caller holds mu.
func (c *Client) describeRoute(request *feedpb.Request) {
	if c.config.Relays == nil || c.config.Packs == nil {
		return
	}
	request.Route = c.config.Relays.GetRoute()
	request.FilePushBytes = c.config.Packs.GetMaxPushedBytes()
	request.DirectoryPushBytes = min(request.FilePushBytes, c.pushBudget.getBalanceBytes(c.runtime.Now()))
}

func (s *Sequencer) forwardPacks(ctx context.Context, origin *peer, packs []*feedpb.Pack) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, pack := range packs {
		for _, p := range s.peers {
			source, destination := origin.route, p.route
			isReachable := s.relays != nil && destination != nil && (source != nil || pack.IsStored)
			usesFile := pack.EndOffset <= p.filePushBytes && s.hasInterest(p, pack.FileInterest, fileInterestAge)
			usesDirectory := pack.EndOffset <= p.directoryPushBytes && s.hasInterest(p, pack.DirectoryInterest, directoryInterestAge)
			if p == origin || !isReachable || !usesFile && !usesDirectory {
				continue
			}
			s.runtime.Go(func() {
				if s.relays.PushPack(ctx, pack, source, destination) != nil {
					s.counters.droppedPushes.Add(1)
				}
			})
		}
	}
}

func (c *Client) receivePushes(ctx context.Context) error {
	return c.config.Relays.ReceivePushes(ctx, PushHandler{c.expectPack, c.config.Packs.AcceptPack, c.acceptEntryObject})
}

func (c *Client) expectPack(pack *feedpb.Pack) (release func()) {
	last := pack.Chunks[len(pack.Chunks)-1]
	sizeBytes, now := last.Offset+last.StoredSize, c.runtime.Now()
	c.counters.pushedBytes.Add(uint64(sizeBytes))
	c.mu.Lock()
	if endTime, _ := c.interests.get(pack.FileInterest); endTime.Before(now) {
		c.pushBudget.charge(pack.FileInterest, sizeBytes, pack.EndOffset, now)
	}
	c.mu.Unlock()
	return c.config.Packs.ExpectPack(last.PackId)
}
