package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
	"sitefs/internal/storage/syncprobe"
)

// officePair is an office with two members. To clients and checks, the office is one gatewayMachine whose
// process is the current term of a member. So a takeover must keep every promise that a restart keeps.
type officePair struct {
	*simulation
	office  *gatewayMachine
	members [2]*memberMachine
	// network has the faults of the link between the members, and uplink those of the office's link to the store.
	network, uplink *machine
	// refusesPuts makes the store refuse to change the pair's record, although it can be read.
	refusesPuts bool
	replicationHistory
}

// memberMachine uses the disks and the faults of a gateway, and has no clients of its own.
type memberMachine struct {
	*gatewayMachine
	pair *officePair
	peer *memberMachine
	// member belongs to the current process, and term is set while that answers clients.
	member *pair.Member
	term   *term
	memberHistory
	// These are 0 if the store answered the last get or put of the pair's record.
	getSilentSince, putSilentSince time.Duration
}

func (s *simulation) addPair(name, siteName string) {
	office := s.newGateway(name, siteName)
	p := &officePair{simulation: s, office: office, network: s.newMachine(name+"-network", 0), uplink: s.newMachine(name+"-uplink", 0)}
	p.isReplicated = map[*content]bool{}
	office.pair = p
	office.startProcess().kill(false)
	for index, suffix := range []string{"a", "b"} {
		m := &memberMachine{gatewayMachine: s.newGateway(name+suffix, siteName), pair: p}
		m.linkDelay, m.hasSmallCache, m.uplink = office.linkDelay, office.hasSmallCache, p.uplink
		// Times in the journal pass from one member to the other, so the manual asks for synchronized clocks.
		m.clockOffset = office.clockOffset + s.drawDuration(0, 50*time.Millisecond)
		m.run, m.onKilled = m.runMember, m.endTerm
		p.members[index] = m
	}
	p.members[0].peer, p.members[1].peer = p.members[1], p.members[0]
	s.gateways = append(s.gateways, office)
	for _, m := range p.members {
		m.start()
	}
	s.scheduler.NewProcess(0).Go(p.watch)
}

// runMember runs a process of the member, and returns its error unless the disk explains it.
func (m *memberMachine) runMember(owner *process, config site.Config) (err error) {
	disks, office, state := m.disks, m.pair.office, config.State.(hookedStore)
	config.Bucket = recordWatcher{config.Bucket, m}
	config.OnBatches = func(batches []*record.Batch) {
		m.observeStatuses(batches)
		if m.term != nil && m.term.process == office.process && !m.mayStop {
			office.checkDirectoryOrder()
		}
	}
	syncMonitor := syncprobe.New(owner)
	owner.Go(func() { // It bypasses onDiskOperation, so that crashes and failing syncs hit the member's own writes.
		syncMonitor.Run(owner.runContext, func() error {
			m.waitForSync(owner)
			return nil
		})
	})
	member, err := pair.Open(pair.Config{
		Site: config, Member: m.name, Disk: config.Journal.Disk, SyncMonitor: syncMonitor,
		OpenState: func(directory string) (kv.Store, error) {
			if directory == "." {
				return state, nil
			}
			return hookedStore{disks.alternateState, state.onOperation}, nil
		},
		Dial:  func(ctx context.Context) (pair.Conn, error) { return m.dialPeer(ctx, owner) },
		Serve: func(ctx context.Context, started pair.Term) error { return m.serve(ctx, owner, started) },
	})
	if err == nil && !owner.isDead {
		m.member = member
		err = member.Run(owner.runContext)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return journal.ErrFull
	}
	return err
}

func (m *memberMachine) dialPeer(ctx context.Context, owner *process) (pair.Conn, error) {
	if err := platform.Sleep(ctx, owner, time.Millisecond); err != nil {
		return nil, err
	}
	if m.observePeer(); m.pair.network.isPartitioned {
		return nil, errors.Join(errTimeout, platform.Sleep(ctx, owner, requestTimeout))
	}
	target, member := m.peer.process, m.peer.member
	if member == nil && target != nil && target.hasDiedSilently {
		m.wasPeerSilent = true
		return nil, syscall.EHOSTUNREACH
	}
	if member == nil || owner.isDead {
		return nil, syscall.ECONNREFUSED
	}
	client, server := owner.newConnection(), target.newConnection()
	client.peer, server.peer = server, client
	client.localNetwork, server.localNetwork = m.pair.network, m.pair.network
	target.Go(func() { member.Accept(target.ctx, pairConnection{server}) })
	return pairConnection{client}, nil
}

type pairConnection struct{ *connection }

func (c pairConnection) Send(messages [][]byte) (err error) {
	for _, message := range messages {
		err = c.connection.Send(context.Background(), message)
	}
	return err
}

// serve does for a term what package gateway does.
func (m *memberMachine) serve(ctx context.Context, owner *process, started pair.Term) (err error) {
	if m.options.HasSMBClients {
		return m.serveWithFileServer(ctx, owner, started)
	}
	if !owner.isDead {
		m.observeOpening(true)
		m.aloneSince = cmp.Or(m.aloneSince, m.scheduler.Now())
	}
	opened, err := site.Open(started.Site)
	defer func() {
		if !owner.isDead { // The clients of a dead process go on with its copy of the disks.
			err = errors.Join(err, opened.Close())
		}
	}()
	if err != nil {
		return err
	}
	siteContext, stopSite := owner.WithCancel(owner.ctx)
	return platform.RunTasks(ctx, owner, func(context.Context) error { return opened.Run(siteContext) }, func(ctx context.Context) error {
		defer stopSite()
		if opened.WaitReady(ctx) != nil || started.WaitUntilCurrent(ctx) != nil || owner.isDead {
			return nil
		}
		current := m.beginTerm(opened, started)
		_ = owner.NewEvent().Wait(ctx)
		if !owner.isDead {
			m.endTerm()
			current.abortHandles(siteContext)
		}
		return nil
	})
}

func (m *memberMachine) beginTerm(opened *site.Site, started pair.Term) *term {
	m.trace("ready")
	office := m.pair.office
	t := &term{owner: m, site: opened, waitUntilCurrent: started.WaitUntilCurrent, writeLock: platform.NewSemaphore(m.process, 1)}
	membership := started.Site.Membership
	t.suspectsSplit = func() bool { return membership.MayLackPeerState() || membership.GetSplitTime() != 0 }
	t.process = &process{Process: m.process.Process, machine: office.machine, term: t, createCounts: map[string]int{}}
	t.process.ctx, t.process.cancel = m.process.WithCancel(m.process.ctx)
	m.term = t
	// Clients that are cut off together with the old primary stay with it.
	if isSplit := m.peer.term != nil && m.pair.maySplit; !isSplit || m.drawChance(0.5) {
		m.pair.connectClients(t)
	}
	return t
}

// endTerm disconnects the member's clients.
func (m *memberMachine) endTerm() {
	ended, office := m.term, m.pair.office
	if m.term = nil; m.process.isDead {
		m.member = nil
		m.peer.wasPeerSilent = m.peer.wasPeerSilent || m.process.hasDiedSilently
	}
	if ended == nil {
		return
	}
	if ended.process.isDead = true; office.process == ended.process {
		office.site = nil
	}
	ended.process.cancel()
	if office.site == nil && m.peer.term != nil {
		m.pair.connectClients(m.peer.term)
	}
}

// connectClients sends the office's new sessions to t.
func (p *officePair) connectClients(t *term) {
	g := p.office
	g.process, g.site, g.writeLock = t.process, t.site, t.writeLock
	if p.lastServer != t.owner && p.lastServer != nil {
		p.result.TakeoverCount++
		clear(g.isCached) // Content is copied in the background. probeForcedTakeover checks that it arrives.
	}
	p.lastServer = t.owner
	p.observeService(t.owner)
}

func (p *officePair) listMachines() []*machine {
	return []*machine{p.network, p.members[0].machine, p.members[1].machine}
}

// watch derives the office's faults from those of its parts, and acts as its administrator.
func (p *officePair) watch() {
	for ; !p.isStopped; p.scheduler.Sleep(250 * time.Millisecond) {
		p.updateOfficeFaults()
		for _, m := range p.members {
			m.observePeer()
			if m.term != nil && !m.process.IsPaused() {
				p.observeStatus(m)
			} else if m.member != nil && !m.process.IsPaused() && m.member.GetStatus().Role == pair.RoleRecovering {
				m.observeOpening(false)
			}
		}
	}
}

func (p *officePair) updateOfficeFaults() {
	g, now := p.office, p.scheduler.Now()
	g.isPartitioned, g.partitionedAt = p.uplink.isPartitioned, max(g.partitionedAt, p.uplink.partitionedAt)
	g.isFaulted, g.repairedAt = p.uplink.isFaulted, max(g.repairedAt, p.uplink.repairedAt)
	for _, part := range p.listMachines() {
		g.isFaulted, g.repairedAt = g.isFaulted || part.isFaulted, max(g.repairedAt, part.repairedAt)
		if !part.isHealthySince(now - takeoverBound) { // A read may wait for the election, which P5 does not bound.
			g.partitionedAt = now + time.Second
		}
	}
	for _, m := range p.members {
		if m.isDiskFull || m.mayStop {
			clear(g.isCached)
			g.diskFreedAt = now + time.Second
		}
	}
}

func (g *gatewayMachine) isProtectedPair() bool {
	return g.pair != nil && g.findUnprotectedPair() == nil
}

// findUnprotectedPair returns an error unless each member of g, if it has any, says that the office is protected.
func (g *gatewayMachine) findUnprotectedPair() error {
	if g.pair == nil {
		return nil
	}
	for _, m := range g.pair.members {
		if m.member == nil {
			return fmt.Errorf("%s is not running", m.name)
		}
		if status := m.member.GetStatus(); !status.IsProtected {
			return fmt.Errorf("%s is not protected: %+v", m.name, status)
		}
	}
	return nil
}
