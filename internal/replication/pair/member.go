// Package pair runs a site on two machines, so that losing either loses no acknowledged save.
//
// The primary runs the site on a disk that repeats each write on the standby (mirror.go, session.go,
// receiver.go), and forwards feed batches (feed.go) and cached content (cache.go). A takeover is the site's
// ordinary crash recovery on the standby's copy. Pure functions decide who serves (election.go), and whether a
// copy may be overwritten or has saves to upload first (lineage.go). No save depends on there being one primary.
package pair

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/continuity"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/syncprobe"
)

// handoverTimeout is how long a member that is stopping waits for its peer to serve without it.
const handoverTimeout = storeTimeout + time.Second

// Config holds the dependencies of a Member.
type Config struct {
	// Site is the site's configuration without State and Journal.Disk. Its Cache.Disk is Disk.
	Site site.Config
	// Member differs between the two.
	Member string
	// Disk is the state directory.
	Disk platform.Disk
	// OpenState opens the local state in a directory of Disk. It is called at most once for each, and the
	// caller closes the stores after Run.
	OpenState func(directory string) (kv.Store, error)
	// Dial connects to the peer, which passes its end to Accept.
	Dial func(context.Context) (Conn, error)
	// ProbesDisk makes the member check its disk while no client uses it.
	ProbesDisk bool
	// SyncMonitor, if not nil, measures Disk. The caller runs it.
	SyncMonitor *syncprobe.Monitor
	// IsShareClosed, if not nil, reports whether an administrator has closed the share of the current term. It must not block.
	IsShareClosed func() bool
	// IsOutOfSpace, if not nil, reports whether the site can neither work nor close until the disk has space. It must not block.
	IsOutOfSpace func() bool
	// Serve opens and runs the site, and answers clients, until ctx ends. It closes the site before it returns.
	Serve func(ctx context.Context, term Term) error
}

// Term is one period in which a member is the primary.
type Term struct {
	// ID differs between any two terms.
	ID   string
	Site site.Config
	// WaitUntilCurrent must precede each request of a client. It blocks while the peer may have taken over.
	WaitUntilCurrent func(context.Context) error
	// IsIsolated reports whether the member reaches neither its peer nor the store, so that the peer may serve too.
	IsIsolated func() bool
	// MayLackPeerWrites reports whether the peer may have accepted writes that this member has no record of.
	MayLackPeerWrites func() bool
}

// Member is one of the two gateways of a site. It is safe for concurrent use.
type Member struct {
	config    Config
	runtime   platform.Runtime
	logger    *slog.Logger
	store     objectstore.Store
	processID uint64
	startTime time.Time
	feed      feedBuffer
	sentBytes atomic.Int64
	// factsChanged starts a decision early, and decided follows each one.
	factsChanged, decided, announcementChanged *platform.Signal
	// stateLock admits one writer of the state file.
	stateLock *platform.Semaphore
	storesMu  sync.Mutex
	stores    map[slot]kv.Store

	mu   sync.Mutex
	role Role
	// state is immutable, and durable except for Copy.NextRecordId and Copy.IsContinuous.
	state *pairpb.MemberState
	// claim is set for a candidate, activity for a primary or a recovering member, and inbound for a standby.
	claim             claim
	activity          *activity
	inbound, outbound *link
	peer              peerState
	record            recordState
	// Times are since startTime. runningSince is the end of the last pause.
	runningSince, lastTickTime             time.Duration
	lastHeartbeatTime, lastLinkWarningTime time.Duration
	// briefUncertaintyTime is when the copy was marked as uncertain, or 0 unless facts.isUncertaintyBrief holds.
	briefUncertaintyTime time.Duration
	// The counts are of running calls of TakeOver.
	handoverRequestCount, forceRequestCount int
	takeoverCount                           int64
	termCount                               int
	// hasCopyMarker is the last result of continuity.HasCopyMarker.
	hasCopyMarker bool
	// areFilesMerged says that a primary has merged mergedRootFiles since this member's last term.
	areFilesMerged         bool
	storeAccess, diskSpace healthTracker
	isLeaving              bool
	failure                error
	// compareDisks sets these. isDiskSlower is the last result of isMuchSlower.
	slowDisk     slowDiskTracker
	isDiskSlower bool
}

// Open reads or creates the member's state file. It does not use the network.
func Open(config Config) (_ *Member, err error) {
	runtime := config.Site.Runtime
	m := &Member{
		config: config, runtime: runtime, logger: config.Site.Logger, store: objectstore.WithPrefix(config.Site.Bucket, config.Site.Prefix),
		processID: platform.NewID(runtime), startTime: runtime.Now(), role: RoleWaiting, stores: map[slot]kv.Store{},
		factsChanged: platform.NewSignal(runtime), decided: platform.NewSignal(runtime), announcementChanged: platform.NewSignal(runtime),
		stateLock: platform.NewSemaphore(runtime, 1),
	}
	if m.state, err = loadState(runtime, config.Disk); err == nil && m.state.DiskId == "" {
		m.state.DiskId, err = m.chooseDiskID()
	}
	if err == nil && len(m.state.Copy.History) > 0 && !m.state.Copy.IsIndexBehind {
		m.state.Copy.IsIndexBehind, err = site.IsIndexLost(config.Site)
	}
	if err == nil {
		m.state.IdentityFileId, err = continuity.DetectCopy(config.Disk, m.state.IdentityFileId)
		m.hasCopyMarker = continuity.HasCopyMarker(config.Disk)
	}
	if err == nil { // A killed process may have left the file unsynced.
		err = writeState(config.Disk, m.state)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", stateFileName, err)
	}
	return m, nil
}

// chooseDiskID keeps the ID under which a single gateway has registered, which collectors would otherwise wait for.
func (m *Member) chooseDiskID() (string, error) {
	newID := fmt.Sprintf("%016x", platform.NewID(m.runtime))
	if m.state.Copy.Standing != standingSole {
		return newID, nil
	}
	state, err := m.openStore(rootSlot)
	if err != nil {
		return "", err
	}
	id, err := site.ReadDiskID(state)
	return cmp.Or(id, newID), err
}

// Run takes part in the pair until ctx ends, after which it hands over to the peer, or until a component fails.
func (m *Member) Run(ctx context.Context) error {
	background, stop := m.runtime.WithCancel(context.Background())
	defer stop()
	m.runtime.Go(func() {
		_ = m.waitUntil(ctx, func() bool { return m.isLeaving })
		m.update(func() { m.isLeaving = true })
	})
	_ = platform.RunTasks(background, m.runtime, m.dialPeer, m.synchronizeRecord, m.detectPauses, m.mergeFiles, m.probeDisk, func(ctx context.Context) error {
		defer stop()
		m.runElection(ctx)
		return nil
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.failure
}

func (m *Member) runElection(ctx context.Context) {
	for leaveDeadline, departureTime := time.Duration(0), time.Duration(0); ; {
		changed := m.factsChanged.Next()
		m.mu.Lock()
		m.compareDisks()
		f := m.gatherFacts()
		m.storeAccess.recordHealth(classifyStoreAccess(f), f.now)
		next := decideAction(f)
		finish := m.startAction(next, f)
		hasPeerHeardDeparture := departureTime == 0 || f.peer == nil || f.peer.IsLeaving || m.peer.confirmedAt > departureTime
		m.mu.Unlock()
		if finish != nil {
			m.fail(finish())
		}
		if departedID := findDepartedDiskID(f); f.peer != nil && departedID != m.getState().DepartedDiskId {
			_ = m.changeState(func(state *pairpb.MemberState) { state.DepartedDiskId = departedID }) // An error ends Run.
		}
		m.synchronizeCopyMarker(f)
		if next == actionNone && Role(f.self.Role) == RolePrimary {
			m.maintainTerm(f)
		}
		m.decided.Broadcast()
		if f.self.IsLeaving && f.self.Copy.Standing == standingStale {
			m.leaveSession()
			if departureTime == 0 { // The primary records a departed disk only from a heartbeat.
				departureTime, hasPeerHeardDeparture = f.now, f.peer == nil
			}
		}
		if isActive := Role(f.self.Role) == RolePrimary || Role(f.self.Role) == RoleRecovering; isActive || !f.self.IsLeaving {
			leaveDeadline = m.getTime() + handoverTimeout
		} else if (isHandoverComplete(f) && hasPeerHeardDeparture || m.getTime() >= leaveDeadline) && m.leaveSession() {
			return
		}
		platform.WaitTimeout(ctx, m.runtime, changed, heartbeatInterval)
	}
}

// leaveSession ends a standby's session, and reports whether it has ended.
func (m *Member) leaveSession() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.role == RoleStandby {
		m.inbound.close(context.Canceled)
	}
	return m.role != RoleStandby
}

// startAction does the part of next that must be atomic with the decision, and returns the rest or nil. It requires mu.
func (m *Member) startAction(next action, f facts) (finish func() error) {
	if isRepeatedClaim := next == actionClaim && m.role == RoleCandidate; next != actionNone && !isRepeatedClaim {
		m.logger.Info("pair transition", "role", m.role, "action", next, "peer_role", f.getPeerRole(), "peer_silence", f.peerSilence, "store_silence", f.storeSilence)
		m.factsChanged.Broadcast()
		m.announcementChanged.Broadcast()
	}
	switch current := m.activity; next {
	case actionClaim:
		isForced := f.isForced || m.role == RoleCandidate && m.claim.isForced
		if m.role == RoleWaiting {
			m.record.openPutTime, m.claim.startTime = f.now, f.now
		}
		m.role = RoleCandidate
		m.claim = claim{extendHistory(m.state.Copy, cmp.Or(f.claimID, platform.NewID(m.runtime)), m.config.Member, chooseEpoch(f)), f.record, isForced, f.peer == nil, m.claim.startTime}
	case actionWithdraw:
		m.role = RoleWaiting
		return func() error {
			return m.changeState(func(state *pairpb.MemberState) {
				state.WithdrawnClaimId, state.WithdrawnSessionNumber = f.claimID, f.self.Copy.SessionNumber
			})
		}
	case actionServe:
		return func() error { return m.startTerm(f) }
	case actionRecover:
		m.role = RoleRecovering
		return func() error { return m.startRecovery(f) }
	case actionStop:
		current.stopTime = f.now
		current.stop()
	case actionAbort:
		current.abort()
	case actionAbandon:
		current.abort()
		if current.isAbandoned = true; m.outbound != nil {
			m.outbound.close(ErrNotPrimary)
		}
	case actionDropStandby:
		current.mirror.session.Load().link.close(errSlowStandby)
	case actionRequireStandby:
		return func() error { return m.requireStandby(current.mirror.session.Load()) }
	case actionServeAlone:
		return func() error { return m.releaseStandby(current, f) }
	case actionMarkMerged:
		return func() error { return m.changeState(func(state *pairpb.MemberState) { state.MayLackPeerState = false }) }
	case actionMarkStale:
		return func() error { return m.changeCopy(func(c *pairpb.Copy) { c.Standing = standingStale }) }
	case actionMarkUncertain:
		m.briefUncertaintyTime = f.now
		return func() error { return m.changeCopy(func(c *pairpb.Copy) { c.Standing = standingUncertain }) }
	case actionMarkCurrent:
		return func() error { return m.changeCopy(func(c *pairpb.Copy) { c.Standing = standingCurrent }) }
	}
	return nil
}

// gatherFacts requires mu.
func (m *Member) gatherFacts() facts {
	now := m.checkForPause()
	f := facts{
		self: m.getAnnouncement(), peer: m.getPeer(), hasMetPeer: m.peer.confirmedAt > m.runningSince,
		peerSilence: now - max(m.peer.heardAt, m.runningSince), leaseExpiry: m.peer.confirmedAt + leaseDuration, now: now,
		hasMissedPeer: m.peer.confirmedAt == 0 || m.runningSince-m.peer.confirmedAt >= uncertaintyTimeout, lastPeer: m.peer.announcement,
		record: m.record.value, isRecordSettled: m.record.value != nil && !m.record.hasOpenPut,
		isForced: m.forceRequestCount > 0, hasFailed: m.failure != nil, storeSilence: m.getStoreSilence(),
		hasPeerExited: m.peer.hasRefused && !m.peer.hasTimedOut, hasNamesake: m.peer.isNamesake, mayLackPeerState: m.state.MayLackPeerState,
		hasAnnouncedOutage: m.peer.outageAnnouncedAt != 0 && m.peer.outageAnnouncedAt >= m.peer.confirmedAt, isDiskSlower: m.isDiskSlower,
	}
	if m.peer.heardAt > m.briefUncertaintyTime || min(f.peerSilence, f.storeSilence) >= uncertaintyTimeout {
		m.briefUncertaintyTime = 0
	}
	f.isUncertaintyBrief = m.briefUncertaintyTime != 0 && f.self.Copy.IsContinuous
	if f.record != nil {
		f.isNewSite = m.record.isNewSite
		f.recordAge = m.record.lastSeenAt - max(m.record.firstSeenAt, m.peer.heardAt)
	}
	if m.role == RoleCandidate {
		f.claimID, f.hasClaimOutlastedPause = m.claim.history.getLast().Id, m.claim.isPeerSilent && m.runningSince > m.claim.startTime
	}
	if a := m.activity; a != nil {
		f.isStopping = a.ctx.Err() != nil
		f.hasResigned = a.isAborted || a.isClosed
		if a.stopTime != 0 {
			f.stopDuration = now - a.stopTime
		}
		f.synchronousSessionNumber = a.getSynchronousSessionNumber()
		if f.synchronousSessionNumber != 0 {
			a.sessionLossTime = 0
		} else if a.sessionLossTime == 0 {
			a.sessionLossTime = now
		}
		f.hasPeerOutlastedSession = a.sessionLossTime != 0 && m.peer.confirmedAt > a.sessionLossTime
	}
	if m.role == RolePrimary {
		f.diskStall, f.hasSyncFailed = m.activity.mirror.getDiskHealth(m.runtime.Now())
		f.isShareClosed = m.config.IsShareClosed != nil && m.config.IsShareClosed()
		f.isOutOfSpace = m.config.IsOutOfSpace != nil && m.config.IsOutOfSpace()
		f.diskStall = min(f.diskStall, now-m.runningSince)
	}
	return f
}

// detectPauses lets checkForPause tell a pause of the process from a slow disk under the election's task.
func (m *Member) detectPauses(ctx context.Context) error {
	for platform.Sleep(ctx, m.runtime, 2*heartbeatInterval) == nil {
		m.mu.Lock()
		m.checkForPause()
		m.mu.Unlock()
	}
	return nil
}

// checkForPause returns the time, and forgets the record if the process has not run for a while. It requires mu.
func (m *Member) checkForPause() (now time.Duration) {
	if now = m.getTime(); now-m.lastTickTime >= leaseDuration {
		m.logger.Warn("this process was paused", "duration", now-m.lastTickTime)
		m.runningSince = now
		m.record.value = nil
		m.storeAccess = healthTracker{}
	}
	m.lastTickTime = now
	return now
}

func (m *Member) getTime() time.Duration { return m.runtime.Now().Sub(m.startTime) }

// update changes fields that mu guards.
func (m *Member) update(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	previous := m.getAnnouncement()
	change()
	if m.factsChanged.Broadcast(); !proto.Equal(previous, m.getAnnouncement()) {
		m.announcementChanged.Broadcast()
	}
}

// waitUntil evaluates condition under mu, after each decision.
func (m *Member) waitUntil(ctx context.Context, condition func() bool) error {
	return m.decided.WaitUntil(ctx, func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		return condition()
	})
}

// fail ends Run with err, unless that is nil.
func (m *Member) fail(err error) {
	if err != nil {
		m.update(func() {
			m.failure = cmp.Or(m.failure, err)
			m.isLeaving = true
		})
	}
}

func (m *Member) getState() *pairpb.MemberState {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state
}

// changeState makes a change durable, and then visible. After an error the file may have either state, so Run ends.
func (m *Member) changeState(change func(*pairpb.MemberState)) error {
	_ = m.stateLock.Acquire(context.Background())
	defer m.stateLock.Release()
	state := proto.CloneOf(m.getState())
	change(state)
	if err := writeState(m.config.Disk, state); err != nil {
		err = fmt.Errorf("write %s: %w", stateFileName, err)
		m.fail(err)
		return err
	}
	m.update(func() { m.state = state })
	return nil
}

func (m *Member) changeCopy(change func(*pairpb.Copy)) error {
	return m.changeState(func(state *pairpb.MemberState) { change(state.Copy) })
}

func (m *Member) openStore(s slot) (kv.Store, error) {
	m.storesMu.Lock()
	defer m.storesMu.Unlock()
	if m.stores[s] == nil {
		opened, err := m.config.OpenState(string(s))
		if err != nil {
			m.fail(err)
			return nil, err
		}
		m.stores[s] = opened
	}
	return m.stores[s], nil
}

// clearSlot returns the slot's local state.
func (m *Member) clearSlot(s slot) (kv.Store, error) {
	if err := m.config.Disk.MkdirAll(string(s)); err != nil {
		return nil, err
	}
	state, err := m.openStore(s)
	if err != nil {
		return nil, err
	}
	return state, s.clear(m.config.Disk, state)
}

// becomeStandby accepts a session on l, and returns the slot for it.
func (m *Member) becomeStandby(l *link, offered history) (unused slot, err error) {
	m.update(func() {
		switch {
		case m.role != RoleWaiting || m.isLeaving:
			err = fmt.Errorf("this member has role %q or is stopping, expected role %q", m.role, RoleWaiting)
		case !offered.mayReplaceCopy(m.state.Copy), m.peer.announcement.GetAcceptsMerge() && !offered.mayDiscardCopy(m.getAnnouncement()):
			err = fmt.Errorf("member %q has state that the primary lacks", m.config.Member)
		default:
			m.role = RoleStandby
			m.inbound = l
			_, unused = getSlots(m.state)
		}
	})
	if err != nil {
		return "", err
	}
	if err := journal.RemoveEndMarker(m.config.Disk); err != nil {
		return "", err
	}
	return unused, m.changeCopy(func(c *pairpb.Copy) { c.Standing = standingStale })
}

// becomeWaiting follows the last write to the copy.
func (m *Member) becomeWaiting() {
	_ = m.stateLock.Acquire(context.Background())
	defer m.stateLock.Release()
	state := proto.CloneOf(m.getState())
	active, _ := getSlots(state)
	var err error
	state.Copy.NextRecordId, err = active.readNextRecordID(m.config.Disk)
	m.fail(err)
	m.update(func() {
		m.state = state
		m.role = RoleWaiting
		m.activity = nil
	})
}
