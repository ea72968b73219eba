package pair

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/continuity"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// A standby that fails each session is retried less and less often, because each attempt copies the backlog.
const (
	minSessionInterval = 500 * time.Millisecond
	maxSessionInterval = 20 * time.Second
)

// inheritedChangesTimeout is how long a recovery waits for a primary that stores no change, although the store is reachable.
const inheritedChangesTimeout = 30 * time.Second

// activity is one run of the site on the member's copy: a term as primary, or a recovery.
type activity struct {
	// ctx ends when the site must close.
	ctx  context.Context
	stop context.CancelFunc
	// The remaining fields belong to a term.
	mirror       *mirror
	itemSender   *itemSender
	sessionTasks *platform.Group
	// leaseExpiry is the member's time until which it may answer clients.
	leaseExpiry atomic.Int64
	// splitExpiry is the result of computeSplitExpiry.
	splitExpiry atomic.Int64
	// inheritedChangeID is that of the term's timeline.
	inheritedChangeID atomic.Uint64
	// mayPeerServe is the result of mayPeerServeUnnoticed.
	mayPeerServe atomic.Bool
	// isPeerUnaccounted is the result of the function of that name, and hasLostStandby is set by releaseStandby,
	// or from the start if the member served alone in its previous term.
	isPeerUnaccounted, hasLostStandby atomic.Bool

	// Guarded by Member.mu. items is nil unless the site is open.
	items                            *cache.Cache
	getFeedPosition                  func() uint64
	endEpoch                         func()
	isAborted, isAbandoned, isClosed bool
	sessionCount                     uint64
	nextSessionTime                  time.Duration
	sessionBackoff                   platform.Backoff
	acceptsMerges                    bool
	storedChangeID                   uint64
	mergeRequests                    []mergeRequest
	// requestsDeparture is the result of shouldRequestDeparture.
	requestsDeparture bool
	// stopTime is that of actionStop, or 0.
	stopTime time.Duration
	// sessionLossTime is since when the member has had no synchronous session, or 0 while it has one.
	sessionLossTime time.Duration
	// protectedSessionNumber is that of the last session in which the office has been protected.
	protectedSessionNumber uint64
}

// getSession returns nil unless a session is open.
func (a *activity) getSession() *session {
	if a == nil || a.mirror == nil {
		return nil
	}
	return a.mirror.getSession()
}

func (a *activity) getSynchronousSessionNumber() uint64 {
	if s := a.getSession(); s != nil && s.isComplete.Load() {
		return s.number
	}
	return 0
}

// abort requires Member.mu.
func (a *activity) abort() {
	a.isAborted = true
	a.leaseExpiry.Store(0)
	a.stop()
	if s := a.mirror.session.Load(); s != nil {
		s.release(ErrNotPrimary)
	}
}

// newSiteConfig returns the configuration of the site on the member's copy.
func (m *Member) newSiteConfig() (config site.Config, disk slotDisk, err error) {
	state := m.getState()
	active, _ := getSlots(state)
	config, disk = m.config.Site, slotDisk{m.config.Disk, active}
	config.Journal.Disk, config.Cache.Disk = disk, disk
	config.Membership = site.Membership{DiskID: state.DiskId, IsIndexBehind: state.Copy.IsIndexBehind, Provenance: continuity.ProvenanceUnknown}
	config.Membership.OnRebuilt = func() error { return m.changeCopy(markIndexCurrent) }
	config.State, err = m.openStore(active)
	return config, disk, err
}

// startActivity gives the member role until run has returned.
func (m *Member) startActivity(a *activity, role Role, run func(context.Context) error) {
	a.ctx, a.stop = m.runtime.WithCancel(context.Background())
	m.update(func() {
		m.role = role
		m.activity = a
	})
	m.runtime.Go(func() {
		err := run(a.ctx)
		a.stop()
		if !errors.Is(err, ErrNotPrimary) {
			m.fail(err)
		}
		m.becomeWaiting()
	})
}

// beginTimeline must precede the first write of the site.
func beginTimeline(state *pairpb.MemberState, timelines history, standing pairpb.Standing) {
	previous := state.Copy
	state.Copy = &pairpb.Copy{History: timelines, Standing: standing, HasServedAlone: true, IsIndexBehind: previous.IsIndexBehind}
	if previous.IsIndexBehind {
		state.Copy.LastServedSession = findLastServedSession(previous)
	}
}

func markIndexCurrent(c *pairpb.Copy) { c.IsIndexBehind, c.LastServedSession = false, nil }

// startTerm makes a candidate the primary.
func (m *Member) startTerm(f facts) error {
	wasAlone := m.getState().AloneTime != 0
	config, disk, err := m.newSiteConfig()
	if err == nil {
		err = m.changeState(func(state *pairpb.MemberState) {
			if state.AloneTime == 0 && state.Copy.Standing != standingSole && len(state.Copy.History) > 0 {
				state.AloneTime = m.runtime.Now().UnixNano()
			}
			beginTimeline(state, m.claim.history, standingSole)
			state.WithdrawnClaimId = 0
			if !state.MayLackPeerState {
				state.SplitTime = 0
				if f.peer == nil && !hasPeerStoppedServing(f) {
					state.SplitTime = m.runtime.Now().UnixNano()
				}
			}
			state.MayLackPeerState = mayLackPeerState(f, m.claim.history)
		})
	}
	if err != nil {
		return err
	}
	a := &activity{
		mirror:     &mirror{disk: disk, state: config.State, feed: &m.feed, openFiles: map[string]*sharedFile{}, localSyncs: map[*request]time.Time{}},
		itemSender: &itemSender{changed: platform.NewSignal(m.runtime)}, sessionTasks: platform.NewGroup(m.runtime),
		sessionBackoff: platform.Backoff{Minimum: minSessionInterval, Maximum: maxSessionInterval},
	}
	config.State = mirroredState{config.State, a.mirror}
	config.Journal.Disk = mirroredDisk{disk, a.mirror}
	config.Cache.Disk = config.Journal.Disk
	config.Cache.Observer = a.itemSender
	config.Cache.ReadPeerFile = m.readPeerFileOrRequireRecovery
	config.Membership.IsCurrent = hasFollowedPrimary(f) && !f.self.HasCopyMarker
	claimFacts := f
	claimFacts.isForced = f.isForced || m.claim.isForced
	config.Membership.Provenance, config.Membership.WaitForStandby = classifyProvenance(claimFacts), a.mirror.waitForStandby
	config.Membership.ReplicateFeed = a.mirror.replicateFeed
	config.Membership.GetStandby = m.getCurrentStandby
	config.Membership.OnOpened = func(opened *site.Site) error { return m.enableSessions(a, opened) }
	config.Membership.OnClosed = func() { m.disableSessions(a) }
	if isPeerDown := f.peer == nil && (f.hasPeerExited || f.isForced); m.getState().MayLackPeerState && !isPeerDown {
		a.splitExpiry.Store(int64(f.now + splitTimeout))
	}
	config.Membership.MayLackPeerState = func() bool { return int64(m.getTime()) < a.splitExpiry.Load() }
	a.isPeerUnaccounted.Store(isPeerUnaccounted(f))
	a.hasLostStandby.Store(wasAlone)
	config.Membership.GetSplitTime = func() int64 {
		if state := m.getState(); state.MayLackPeerState && state.SplitTime != 0 || a.isPeerUnaccounted.Load() {
			return state.AloneTime
		}
		return 0
	}
	config.Membership.GetSplitPosition = func() uint64 { return m.getState().AlonePosition }
	config.Membership.IsInheritanceUnrecorded = m.isInheritanceUnrecorded
	config.Membership.MayBeSuperseded = func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		return mayBeSuperseded(m.gatherFacts())
	}
	config.Membership.ReceiveState = func(ctx context.Context, merge site.MergeFunc) error { return m.receiveState(ctx, a, merge) }
	config.Uploader.GetInheritedChangeID = a.inheritedChangeID.Load
	term := Term{ID: strconv.FormatUint(f.claimID, 16), Site: config, WaitUntilCurrent: func(ctx context.Context) error { return m.waitForLease(ctx, a) }}
	hasPeerStopped := hasPeerStoppedServing(f)
	isPeerUnmerged := func() bool { return !hasPeerStopped && m.getState().MayLackPeerState }
	term.MayLackPeerWrites = func() bool {
		mayStandbyServe := a.hasLostStandby.Load() && a.isPeerUnaccounted.Load()
		return int64(m.getTime()) < a.splitExpiry.Load() || a.mayPeerServe.Load() || mayStandbyServe || isPeerUnmerged()
	}
	term.IsIsolated = func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		return isIsolated(m.gatherFacts())
	}
	m.update(func() {
		m.termCount++
		m.areFilesMerged = false
	})
	if predecessor := getTimeline(f.self.Copy).GetMember(); predecessor != "" && predecessor != m.config.Member {
		m.update(func() { m.takeoverCount++ })
	}
	m.startActivity(a, RolePrimary, func(ctx context.Context) error {
		_, unused := getSlots(m.getState())
		if err := unused.removeAbandonedFiles(m.config.Disk); err != nil {
			m.logger.Warn("cannot delete an incomplete copy of the journal", "error", err)
		}
		return m.config.Serve(ctx, term)
	})
	return nil
}

func (m *Member) enableSessions(a *activity, opened *site.Site) error {
	a.mirror.feedPosition = opened.Index.Position()
	m.refreshCopyMarker() // The site may have created it.
	if len(opened.Journal.DamagedSegments()) > 0 || len(opened.Journal.Damaged()) > 0 {
		if err := m.requirePeerRecovery(); err != nil {
			return err
		}
	}
	var inherited *record.Change
	state := m.getState()
	if state.MayLackPeerState {
		inherited = opened.Replica.FindLastChange(journal.ID(getTimeline(state.Copy).FirstRecordId))
	}
	if inherited != nil || opened.IsRebuilding() != state.Copy.IsIndexBehind {
		err := m.changeCopy(func(c *pairpb.Copy) {
			c.IsIndexBehind = opened.IsRebuilding()
			getTimeline(c).InheritedChangeId, getTimeline(c).InheritedChangeTime = inherited.GetId(), inherited.GetAcceptTime()
		})
		if err != nil {
			return err
		}
	}
	if state.AloneTime != 0 {
		if err := m.recordAlonePosition(opened); err != nil {
			return err
		}
	}
	if inherited != nil {
		a.inheritedChangeID.Store(inherited.Id)
		a.sessionTasks.Go(func() error { return m.confirmInheritedChanges(a, opened, inherited.Id) })
	}
	m.update(func() {
		a.items, a.getFeedPosition, a.endEpoch = opened.Cache, opened.Index.Position, opened.Continuity.EndEpoch
	})
	return nil
}

// recordAlonePosition must precede the first feed batch that the member applies without its peer. An index that is
// behind or lost gives a lower position, which guards more versions.
func (m *Member) recordAlonePosition(opened *site.Site) error {
	if m.getState().AlonePosition != 0 {
		return nil
	}
	return m.changeState(func(state *pairpb.MemberState) { state.AlonePosition = max(opened.Index.Position(), 1) })
}

// confirmInheritedChanges records in the timeline when the changes up to lastID are stored.
func (m *Member) confirmInheritedChanges(a *activity, opened *site.Site, lastID uint64) error {
	for isClosed := false; !isClosed && platform.Sleep(a.ctx, m.runtime, heartbeatInterval) == nil; {
		storedThroughID, _ := opened.Replica.GetChangeProgress()
		if storedThroughID >= lastID {
			return m.changeCopy(func(c *pairpb.Copy) { getTimeline(c).AreInheritedChangesStored = true })
		}
		m.mu.Lock()
		isClosed, a.storedChangeID = a.isClosed, storedThroughID
		m.mu.Unlock()
	}
	return nil
}

// isInheritanceUnrecorded is that of site.Membership.
func (m *Member) isInheritanceUnrecorded(storedThroughID uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	lastID := getTimeline(m.state.Copy).GetInheritedChangeId()
	return lastID != 0 && storedThroughID >= lastID && m.lacksRecordOfInheritance()
}

// lacksRecordOfInheritance reports whether a former primary that returns to a silent successor would not learn from
// the record that its inherited changes are stored. It requires mu.
func (m *Member) lacksRecordOfInheritance() bool {
	recorded := history(m.record.value.GetHistory()).getLast()
	return m.state.MayLackPeerState && (recorded.GetId() != getTimeline(m.state.Copy).GetId() || !recorded.GetAreInheritedChangesStored())
}

func (m *Member) disableSessions(a *activity) {
	m.update(func() {
		a.isClosed = true
		if a.items = nil; m.outbound != nil && a.sessionCount > 0 {
			m.outbound.close(ErrNotPrimary)
		}
	})
	_ = a.sessionTasks.Wait() // dialPeer reports the link's error.
}

// maintainTerm renews the primary's lease, and starts a session if the peer is ready for one.
func (m *Member) maintainTerm(f facts) {
	m.mu.Lock()
	defer m.mu.Unlock()
	a, l := m.activity, m.outbound
	if a == nil || a.isAborted {
		return
	}
	a.leaseExpiry.Store(int64(computeLeaseExpiry(f)))
	a.splitExpiry.Store(int64(computeSplitExpiry(f, time.Duration(a.splitExpiry.Load()))))
	a.mayPeerServe.Store(mayPeerServeUnnoticed(f))
	a.requestsDeparture = f.shouldRequestDeparture()
	a.isPeerUnaccounted.Store(isPeerUnaccounted(f))
	if f.self.UnprotectedReason == "" {
		a.protectedSessionNumber = f.self.Copy.SessionNumber
	}
	isLinkUnused := l != nil && !l.hasSession
	if !needsSession(f) || !isLinkUnused || a.items == nil || f.now < a.nextSessionTime {
		return
	}
	if f.now >= a.nextSessionTime+maxSessionInterval {
		a.sessionBackoff.Reset()
	}
	l.hasSession = true
	a.sessionCount++
	a.nextSessionTime = f.now + a.sessionBackoff.Next(m.runtime)
	s, items := &session{link: l, number: a.sessionCount, reusesOldCopy: f.peer.LinksOldFiles, released: m.runtime.NewEvent()}, a.items
	if f.peer.ServesFileReads && hasUndrainedCopy(f.peer) {
		s.repairBlobs = items.RepairBlobs
	}
	m.logger.Info("copying the journal to the standby", "peer", f.peer.Member)
	l.startTask(a.sessionTasks, func() error {
		m.sendHeartbeat(l) // An earlier one may say that the index is current, which the standby would take for its catch-up.
		files, err := a.mirror.beginSession(s, m.getState().Copy)
		if err == nil {
			err = a.mirror.completeSession(s, files)
		}
		if m.factsChanged.Broadcast(); err != nil {
			return err
		}
		return a.itemSender.run(l, items)
	})
}

func (m *Member) waitForLease(ctx context.Context, a *activity) error {
	hasLease := func() bool { return int64(m.getTime()) < a.leaseExpiry.Load() }
	for !hasLease() {
		if a.ctx.Err() != nil {
			return ErrNotPrimary
		}
		if err := m.decided.WaitUntil(ctx, func() bool { return hasLease() || a.ctx.Err() != nil }); err != nil {
			return err
		}
	}
	return nil
}

// requireStandby precedes the put that lets the standby take over.
func (m *Member) requireStandby(s *session) error {
	if !s.require() {
		return nil
	}
	return m.changeState(func(state *pairpb.MemberState) {
		state.Copy.Standing = standingCurrent
		state.Copy.SessionNumber = s.number
		state.Copy.HasServedAlone = false
		state.AloneTime, state.AlonePosition, state.RequiresPeerRecovery = 0, 0, false
	})
}

// releaseStandby records that this copy has saves of its own before it lets a sync return.
func (m *Member) releaseStandby(a *activity, f facts) error {
	s := a.mirror.session.Load()
	m.mu.Lock()
	getFeedPosition, endEpoch := a.getFeedPosition, a.endEpoch
	m.mu.Unlock()
	if mayStandbyContinueEpoch(f) {
		endEpoch()
	}
	m.logger.Warn("serving without a standby: new saves exist on one disk until they are stored", "cause", s.link.getError())
	err := m.changeState(func(state *pairpb.MemberState) {
		state.Copy.Standing = standingSole
		state.Copy.HasServedAlone = true
		// The standby may lack the saves that have been waiting for it.
		state.AloneTime, state.AlonePosition = m.runtime.Now().Add(-f.peerSilence-syncTimeout).UnixNano(), max(getFeedPosition(), 1)
	})
	a.hasLostStandby.Store(true)
	a.isPeerUnaccounted.Store(isPeerUnaccounted(f))
	s.release(err)
	return err
}

// getCurrentStandby is site.Membership.GetStandby.
func (m *Member) getCurrentStandby() (standby site.Disk) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if peer := m.getPeer(); Role(peer.GetRole()) == RoleStandby && m.activity.getSynchronousSessionNumber() != 0 {
		standby = site.Disk{ID: peer.DiskId, SupportedFormatVersion: peer.SupportedFormatVersion}
	}
	return standby
}

// startRecovery uploads the changes of a copy that the primary may lack.
func (m *Member) startRecovery(f facts) error {
	m.startActivity(&activity{}, RoleRecovering, func(ctx context.Context) error {
		own := m.getState().Copy
		config, _, err := m.newSiteConfig()
		if err == nil {
			err = m.changeState(func(state *pairpb.MemberState) {
				beginTimeline(state, extendHistory(own, platform.NewID(m.runtime), m.config.Member, getTimeline(own).Epoch), standingStale)
				state.Copy.HasUnmergedState = true
			})
		}
		config.Cache.ReadPeerFile = m.readPeerFile
		config.Membership.OnOpened = func(opened *site.Site) error {
			if err := m.recordAlonePosition(opened); err != nil {
				return err
			}
			return m.retireTransientChanges(ctx, f, opened)
		}
		isMerged := false
		if err == nil {
			err = site.Drain(ctx, config, func(ctx context.Context, drained *site.Site) { isMerged = m.mergeIntoPrimary(ctx, drained.SendState) })
		}
		if err != nil || ctx.Err() != nil {
			return err
		}
		m.logger.Info("every save of this member is stored", "is_merged", isMerged)
		return m.changeCopy(func(c *pairpb.Copy) { c.IsDrained, c.HasUnmergedState = true, !isMerged })
	})
	return nil
}

// retireTransientChanges leaves the lock files and temporary files from before the fork to the successor. If its users
// have deleted them it has stored nothing, so they would come back. A document can have a temporary name, so those
// stay unless the successor is done with them. f is from before the recovery's own timeline.
func (m *Member) retireTransientChanges(ctx context.Context, f facts, opened *site.Site) error {
	own := f.self.Copy
	fork, hasTemporaryFile := findSuccessorFork(f, own), false
	isRetired := func(last *record.Change) bool {
		// Change IDs start again when a site opens without a backlog, and a clock can step back.
		isInherited, version := last.Id <= fork.GetInheritedChangeId() && last.AcceptTime <= fork.GetInheritedChangeTime(), last.GetFile().Version
		if !isInherited || version.IsTombstone {
			return false
		}
		isTemporary := namespace.IsTemporary(version.Name) && !namespace.IsDisposable(version.Name, version)
		hasTemporaryFile = hasTemporaryFile || isTemporary
		return namespace.IsDisposable(version.Name, version) || isTemporary && fork.AreInheritedChangesStored
	}
	err := opened.Replica.RetireQueues(isRetired)
	if err == nil && hasTemporaryFile && !fork.AreInheritedChangesStored {
		m.logger.Info("waiting for the primary to store the saves that both members have")
		if fork = m.waitForInheritedChanges(ctx, own); fork.GetAreInheritedChangesStored() {
			err = opened.Replica.RetireQueues(isRetired)
		}
	}
	if errors.Is(err, journal.ErrFull) { // Only the uploads can free the disk.
		return nil
	}
	return err
}

// waitForInheritedChanges returns the successor's fork from own once it has stored what it inherited, or is not expected to.
func (m *Member) waitForInheritedChanges(ctx context.Context, own *pairpb.Copy) (fork *pairpb.Timeline) {
	deadline, storedChangeID := m.getTime()+inheritedChangesTimeout, uint64(0)
	_ = m.waitUntil(ctx, func() bool {
		f := m.gatherFacts()
		if f.storeSilence >= storeTimeout || f.peer.GetStoredChangeId() > storedChangeID {
			deadline, storedChangeID = f.now+inheritedChangesTimeout, f.peer.GetStoredChangeId()
		}
		fork = findSuccessorFork(f, own)
		return fork == nil || fork.AreInheritedChangesStored || f.getPeerRole() != RolePrimary || f.now >= deadline
	})
	return fork
}

func findSuccessorFork(f facts, own *pairpb.Copy) *pairpb.Timeline {
	if f.getPeerRole() == RolePrimary {
		return history(f.peer.Copy.History).findFork(own)
	}
	return history(f.record.GetHistory()).findFork(own)
}
