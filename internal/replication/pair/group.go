package pair

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
)

// GroupConfig holds the dependencies of a Group.
type GroupConfig struct {
	Runtime platform.Runtime
	Logger  *slog.Logger
	// Member is that of each Config.
	Member string
	// VolumeNames lists the gateway's volumes, whether or not they are open.
	VolumeNames []string
}

// Group is the members of one gateway, one for each volume. Clients reach one gateway of a pair, so the groups agree
// on which that is, and it takes every volume from the other. A group of one volume leaves everything to its member.
// It is safe for concurrent use.
type Group struct {
	config    GroupConfig
	linkEnded *platform.Signal

	// mu precedes that of a Member.
	mu sync.Mutex
	// volumes has those whose member runs, ordered by volume ID.
	volumes []*groupVolume
	service *pairpb.Service
	// strandedSince is zero unless the gateway is a primary without a rank, and hears its peer.
	bidTime, strandedSince time.Time
	takeoverRequestCount   int
}

type groupVolume struct {
	name   string
	member *Member
	// linkContext outlives Member.Run, which hands over through the links.
	linkContext context.Context
	linkCount   int
}

// directive is what a group asks of a member.
type directive struct {
	// service is nil for a gateway with one volume.
	service *pairpb.Service
	// defersPuts says that another volume is the result of findArbiter.
	defersPuts bool
}

// mayServe reports whether clients belong at this gateway, for the volumes of which it is the primary.
func (d directive) mayServe() bool { return d.service == nil || d.service.Rank != 0 }

// NewGroup returns a group without members.
func NewGroup(config GroupConfig) *Group {
	g := &Group{config: config, linkEnded: platform.NewSignal(config.Runtime)}
	if g.hasSeveralVolumes() {
		g.service = &pairpb.Service{}
	}
	return g
}

func (g *Group) hasSeveralVolumes() bool { return len(g.config.VolumeNames) > 1 }

// RunMember is member.Run for the volume called name. It returns after the member's last connection has ended.
func (g *Group) RunMember(ctx context.Context, name string, member *Member) error {
	linkContext, stopLinks := g.config.Runtime.WithCancel(context.Background())
	defer stopLinks()
	volume := &groupVolume{name: name, member: member, linkContext: linkContext}
	if err := g.addVolume(volume); err != nil {
		return err
	}
	err := member.Run(ctx)
	g.mu.Lock()
	g.volumes = slices.DeleteFunc(g.volumes, func(other *groupVolume) bool { return other == volume })
	g.mu.Unlock()
	g.coordinate()
	stopLinks()
	_ = g.linkEnded.WaitUntil(context.Background(), func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return volume.linkCount == 0
	})
	return err
}

func (g *Group) addVolume(volume *groupVolume) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	index, isFound := g.findVolume(volume.member.config.Site.Feed.VolumeID)
	if isFound {
		return fmt.Errorf("volumes %q and %q have the same ID, expected different volumes", g.volumes[index].name, volume.name)
	}
	volume.member.onDecision = g.coordinate
	volume.member.setDirective(directive{service: g.service})
	g.volumes = slices.Insert(g.volumes, index, volume)
	return nil
}

// findVolume requires mu.
func (g *Group) findVolume(id uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(g.volumes, id, func(v *groupVolume, id uint64) int { return cmp.Compare(v.member.config.Site.Feed.VolumeID, id) })
}

// Accept passes a connection that the peer has made to the member of its volume, which its first message names. If
// none runs, it closes the connection, as the machine would if no process ran.
func (g *Group) Accept(conn Conn) {
	defer conn.Close()
	first, volumeID, err := g.receiveVolumeID(conn)
	if err != nil {
		g.config.Logger.Debug("refused a connection of the peer", "error", err)
		return
	}
	g.mu.Lock()
	index, isFound := g.findVolume(volumeID)
	if !isFound {
		g.mu.Unlock()
		return
	}
	volume := g.volumes[index]
	volume.linkCount++
	g.mu.Unlock()
	volume.member.Accept(volume.linkContext, &replayedConn{conn, first})
	g.mu.Lock()
	volume.linkCount--
	g.mu.Unlock()
	g.linkEnded.Broadcast()
}

func (g *Group) receiveVolumeID(conn Conn) (message []byte, volumeID uint64, err error) {
	received := g.config.Runtime.NewEvent()
	g.config.Runtime.Go(func() {
		if !platform.WaitTimeout(context.Background(), g.config.Runtime, received, leaseDuration) {
			_ = conn.Close() // It ends Receive, which reports the error.
		}
	})
	message, err = conn.Receive()
	if received.Set(); err != nil {
		return nil, 0, err
	}
	header, body, err := decodeMessage(message)
	if err != nil {
		return nil, 0, err
	} else if header.Kind != pairpb.Header_KIND_HEARTBEAT {
		return nil, 0, newUnexpectedError(header)
	}
	var heartbeat pairpb.Heartbeat
	err = proto.Unmarshal(body, &heartbeat)
	return message, heartbeat.Announcement.GetVolumeId(), err
}

// replayedConn returns first before the other messages of Conn.
type replayedConn struct {
	Conn
	first []byte
}

func (c *replayedConn) Receive() ([]byte, error) {
	if first := c.first; first != nil {
		c.first = nil
		return first, nil
	}
	return c.Conn.Receive()
}

// gatherFacts requires mu.
func (g *Group) gatherFacts() groupFacts {
	now := g.config.Runtime.Now()
	result := groupFacts{
		rank: g.service.GetRank(), isBidding: g.takeoverRequestCount > 0 || now.Sub(g.bidTime) < bidTimeout,
		isStranded: !g.strandedSince.IsZero() && now.Sub(g.strandedSince) >= strandedTimeout,
	}
	for _, volume := range g.volumes {
		volume.member.mu.Lock()
		result.volumes = append(result.volumes, volume.member.gatherFacts())
		volume.member.mu.Unlock()
	}
	return result
}

// coordinate follows each decision of a member.
func (g *Group) coordinate() {
	if !g.hasSeveralVolumes() {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	f := g.gatherFacts()
	rank, isBid := chooseRank(f)
	g.setRank(f, rank, isBid)
}

// setRank passes the consequences of rank to the members. It requires mu.
func (g *Group) setRank(f groupFacts, rank uint64, isBid bool) {
	if (rank == 0) != (f.rank == 0) {
		g.config.Logger.Info("the serving member of the pair changes", "is_this_member", rank != 0, "is_handover", isBid)
	}
	now, isPrimary := g.config.Runtime.Now(), slices.ContainsFunc(f.volumes, facts.isEffectivePrimary)
	if isBid {
		g.bidTime = now
	} else if rank == 0 {
		g.bidTime = time.Time{}
	}
	if rank != 0 || !isPrimary || f.findLastHeard() == nil {
		g.strandedSince = time.Time{}
	} else if g.strandedSince.IsZero() {
		g.strandedSince = now
	}
	f.rank = rank
	if g.service = describeService(f); rank != 0 {
		g.service.UnprotectedReason = g.explainUnprotectedPrimaries(f)
	}
	arbiter := findArbiter(f)
	for index, volume := range g.volumes {
		volume.member.setDirective(directive{service: g.service, defersPuts: arbiter >= 0 && index != arbiter})
	}
}

// explainUnprotectedPrimaries tells the peer of a volume that it may not know. It requires mu.
func (g *Group) explainUnprotectedPrimaries(f groupFacts) string {
	for index, volume := range f.volumes {
		if reason := volume.self.UnprotectedReason; reason != "" {
			return describeVolume(g.volumes[index].name, reason)
		}
	}
	return ""
}

func describeVolume(name, description string) string {
	return fmt.Sprintf("volume %q: %s", name, description)
}

func (m *Member) setDirective(next directive) {
	m.mu.Lock()
	isSame := next.defersPuts == m.directive.defersPuts && proto.Equal(next.service, m.directive.service)
	m.mu.Unlock()
	if !isSame { // An update starts another decision.
		m.update(func() { m.directive = next })
	}
}

// TakeOver is Member.TakeOver for all volumes. If one has not caught up, none is handed over.
func (g *Group) TakeOver(ctx context.Context, isForced bool) error {
	if err := refuseWhileCatchingUp(ctx, g.config.Runtime, g.GetStatus); err != nil {
		return err
	}
	volumes := g.beginTakeover()
	defer g.endTakeover()
	tasks, results := platform.NewGroup(g.config.Runtime), make([]error, len(volumes))
	for index, volume := range volumes {
		tasks.Go(func() error {
			if results[index] = volume.member.requestTakeover(ctx, isForced); results[index] != nil && g.hasSeveralVolumes() {
				results[index] = fmt.Errorf("volume %q: %w", volume.name, results[index])
			}
			return nil
		})
	}
	_ = tasks.Wait()
	for _, name := range g.config.VolumeNames {
		if !slices.ContainsFunc(volumes, func(volume *groupVolume) bool { return volume.name == name }) {
			results = append(results, fmt.Errorf("%w: %s", ErrNotCurrent, describeVolume(name, reasonNotOpen)))
		}
	}
	return cmp.Or(results...)
}

// beginTakeover outranks a peer that answers. Otherwise the rank follows the volumes' elections, which may refuse.
func (g *Group) beginTakeover() []*groupVolume {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.takeoverRequestCount++
	if f := g.gatherFacts(); g.hasSeveralVolumes() && f.rank == 0 && f.findLastHeard() != nil {
		g.setRank(f, f.getNextRank(), false)
	}
	return slices.Clone(g.volumes)
}

func (g *Group) endTakeover() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.takeoverRequestCount--
}
