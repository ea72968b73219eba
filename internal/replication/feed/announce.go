package feed

import (
	"context"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/record"
)

// A gateway announces each pack as its upload starts. The sequencer has the relays of the interested sites
// push it, so a large file crosses both links at once. Chunks are addressed by hash, so nothing becomes
// visible early, and a pack that is not pushed is fetched.

const (
	// maxUnsentPacks bounds the announcements that wait for a session. Later ones are dropped.
	maxUnsentPacks     = 256
	pushedPackCapacity = 4096
)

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
	// Pull receives a stored pack of a used file that the relay has not pushed.
	Pull func(pack *feedpb.Pack)
	// AcceptEntry receives an entry object or its delta.
	AcceptEntry func(entry *feedpb.Delivery)
}

// Relays is a sequencer's access to the relays.
type Relays interface {
	// PushPack has the relay of destination push pack, which the gateway of source is uploading.
	PushPack(ctx context.Context, pack *feedpb.Pack, source, destination *feedpb.Route) error
	// PushEntry has the relay of destination push an entry object or its delta, with the priority of ctx.
	PushEntry(ctx context.Context, entry *feedpb.Delivery, destination *feedpb.Route) error
	// WaitForPack returns nil only once the pack, which the gateway of source is uploading, is in the store.
	WaitForPack(ctx context.Context, packID []byte, source *feedpb.Route) error
}

// PackReceiver takes the packs that relays push.
type PackReceiver interface {
	// GetMaxPushedBytes returns how much of one version it takes.
	GetMaxPushedBytes() int64
	// ExpectPack says that an AcceptPack will probably precede the call of release. It does not block.
	ExpectPack(packID []byte) (release func())
	// ExpectContent is ExpectPack for an entry object with the inline content of hash.
	ExpectContent(hash []byte) (release func())
	// AcceptPack receives a pack object or its delta, and its chunks, which are not verified.
	AcceptPack(object []byte, chunks []*record.Chunk) error
	// PullPack starts to fetch the chunks of a stored pack that are not cached. It does not block.
	PullPack(chunks []*record.Chunk)
}

type targetInterestsKey struct{}

// WithRenameTargets returns a context whose AnnouncePack also offers the pack to the sites that use one of objectKeys.
func WithRenameTargets(ctx context.Context, objectKeys []string) context.Context {
	var interests []uint64
	for _, objectKey := range objectKeys {
		interests = append(interests, hashInterest(objectKey))
	}
	return context.WithValue(ctx, targetInterestsKey{}, interests)
}

// AnnouncePack offers the chunks of one pack of the next version at objectKey to other sites, with the priority
// of ctx. endOffset is the uncompressed size of this and the preceding packs. It does not block.
func (c *Client) AnnouncePack(ctx context.Context, objectKey string, chunks []*record.Chunk, endOffset int64, isStored bool) {
	targetInterests, _ := ctx.Value(targetInterestsKey{}).([]uint64)
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.active; s != nil && !c.tuning.DisableDelegation && len(s.unsentPacks) < maxUnsentPacks {
		s.unsentPacks = append(s.unsentPacks, &feedpb.Pack{
			FileInterest: hashInterest(objectKey), DirectoryInterest: hashInterest(path.Dir(objectKey)), TargetInterests: targetInterests,
			Chunks: chunks, EndOffset: endOffset, WorkBytes: priority.GetWorkBytes(ctx), IsStored: isStored,
		})
		c.outgoing.Broadcast()
	}
}

// describeRoute tells the sequencer where, and how much, to push. The caller holds mu.
func (c *Client) describeRoute(request *feedpb.Request) {
	request.MaxUnopenedCount = MaxUnopenedVersionCount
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
	for _, pack := range slices.DeleteFunc(packs, func(pack *feedpb.Pack) bool { return len(pack.Chunks) == 0 }) {
		for _, p := range s.peers {
			isReachable := s.relays != nil && p.route != nil && (origin.route != nil || pack.IsStored)
			pushedInterest, _ := p.pushedPacks.get(string(pack.Chunks[0].PackId))
			if gateway := p.streams[objectStream]; pushedInterest != 0 && pushedInterest != pack.FileInterest && gateway != nil {
				p.pushedPacks.set(string(pack.Chunks[0].PackId), pack.FileInterest)
				s.runtime.Go(func() { _ = gateway.send(ctx, &feedpb.Delivery{RenamedPack: pack}) }) // It only corrects a budget.
			} else if pushedInterest == 0 && p != origin && isReachable && s.isPackRequested(p, pack) {
				s.startPackPush(ctx, pack, origin.route, p)
			}
		}
	}
}

// isPackRequested reports whether p uses the file of pack or, within its budget, one that it may replace or its directory.
// The caller holds mu.
func (s *Sequencer) isPackRequested(p *peer, pack *feedpb.Pack) bool {
	usesFile := func(interest uint64) bool {
		return p.acceptsVersion(interest) && s.hasInterest(p, interest, fileInterestAge)
	}
	if pack.EndOffset <= p.filePushBytes && usesFile(pack.FileInterest) {
		return true
	}
	acceptsTarget := len(pack.TargetInterests) == 0 || slices.ContainsFunc(pack.TargetInterests, p.acceptsVersion)
	usesDirectory := acceptsTarget && p.acceptsVersion(pack.FileInterest) && s.hasInterest(p, pack.DirectoryInterest, directoryInterestAge)
	return pack.EndOffset <= p.directoryPushBytes && (usesDirectory || slices.ContainsFunc(pack.TargetInterests, usesFile))
}

// startPackPush requires mu.
func (s *Sequencer) startPackPush(ctx context.Context, pack *feedpb.Pack, source *feedpb.Route, p *peer) {
	packID, destination := string(pack.Chunks[0].PackId), p.route
	p.pushedPacks.set(packID, pack.FileInterest)
	usesFile := func(interest uint64) bool { return s.hasInterest(p, interest, fileInterestAge) }
	if usesFile(pack.FileInterest) || slices.ContainsFunc(pack.TargetInterests, usesFile) {
		pack = proto.CloneOf(pack)
		pack.IsFileUsed = true
	}
	s.runtime.Go(func() {
		if s.relays.PushPack(ctx, pack, source, destination) != nil {
			s.counters.droppedPushes.Add(1)
			s.mu.Lock()
			defer s.mu.Unlock()
			p.pushedPacks.set(packID, 0)
		}
	})
}

func (c *Client) receivePushes(ctx context.Context) error {
	return c.config.Relays.ReceivePushes(ctx, PushHandler{
		Expect: c.expectPack, Accept: c.config.Packs.AcceptPack, AcceptEntry: c.acceptEntry,
		Pull: func(pack *feedpb.Pack) { c.config.Packs.PullPack(pack.Chunks) },
	})
}

func (c *Client) expectPack(pack *feedpb.Pack) (release func()) {
	c.counters.pushedBytes.Add(uint64(pack.GetSizeBytes()))
	c.chargePack(pack, false)
	return c.config.Packs.ExpectPack(pack.Chunks[0].PackId)
}

// chargePack counts a pushed pack against the budget, unless the site uses its file or one that it may replace. After a
// rename, that replaces the pack's earlier charge.
func (c *Client) chargePack(pack *feedpb.Pack, wasRenamed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(pack.Chunks) == 0 {
		return
	}
	packID := string(pack.Chunks[0].PackId)
	wasCharged, isKnown := c.pushBudget.chargedPacks.get(packID)
	if isKnown && !wasRenamed { // The rename has overtaken the pack.
		return
	} else if wasCharged {
		c.pushBudget.credit(pack.GetSizeBytes())
	}
	isCharged := !c.hasInterest(pack.FileInterest) && !slices.ContainsFunc(pack.TargetInterests, c.hasInterest)
	if c.pushBudget.chargedPacks.set(packID, isCharged); isCharged {
		c.pushBudget.charge(pack.FileInterest, pack.GetSizeBytes(), estimateCompressedOffset(pack), c.runtime.Now())
	}
}

// estimateCompressedOffset assumes that the preceding packs are as compressible as pack.
func estimateCompressedOffset(pack *feedpb.Pack) int64 {
	var decodedBytes int64
	for _, chunk := range pack.Chunks {
		decodedBytes += chunk.Size
	}
	if decodedBytes <= pack.GetSizeBytes() {
		return pack.EndOffset
	}
	return int64(float64(pack.EndOffset) * float64(pack.GetSizeBytes()) / float64(decodedBytes))
}
