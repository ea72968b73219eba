package simulation

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A pair may serve from a copy that lacks acknowledged saves only after two faults at once: the primary lost both
// its peer and the store, a disk was replaced while the other member was away, or an administrator forced a
// takeover. The office then counts as restored from an old disk, except that no save is excused. A save is
// excused only if every disk that had it is lost.

// replicationHistory is what has happened to an office since it was last protected.
type replicationHistory struct {
	// maySplit is set by the events above.
	maySplit bool
	// hasOpenedSplit is set from the opening of a copy that lacks saves until the office next gets clients.
	hasOpenedSplit bool
	lastServer     *memberMachine
	// isReplicated holds the contents that were acknowledged when the office was last protected.
	isReplicated map[*content]bool
}

// memberHistory is the same for one member.
type memberHistory struct {
	// isBehind is set once the peer has served unprotected, and hasLostCopy once the member's disk was replaced.
	isBehind, hasLostCopy bool
	// hasOwnSaves is set once the member has served unprotected.
	hasOwnSaves bool
	// wasPeerSilent is set once the peer has neither answered nor refused connections, and wasPeerHeardUnmerged once it
	// has been reachable with state of its own.
	wasPeerSilent, wasPeerHeardUnmerged bool
	// peerSilentAt is the last time at which wasPeerSilent was set.
	peerSilentAt time.Duration
	// aloneSince is when the member began a term or served unprotected, whichever was first, or 0.
	aloneSince time.Duration
}

func (m *memberMachine) observePeer() {
	isRunning := m.peer.member != nil
	if m.pair.network.isPartitioned || isRunning && (m.peer.process.IsPaused() || m.peer.isDiskStalled) {
		m.wasPeerSilent, m.peerSilentAt = true, m.scheduler.Now()
	} else if isRunning && (m.peer.aloneSince != 0 || m.peer.hasLostCopy || m.hasLostCopy) {
		m.wasPeerHeardUnmerged = true
	}
}

// forgetHistory keeps a recent silence of the peer, which the member may not have noticed yet.
func (m *memberMachine) forgetHistory() {
	previous := m.memberHistory
	if m.memberHistory = (memberHistory{}); previous.wasPeerSilent && m.scheduler.Now()-previous.peerSilentAt < takeoverBound {
		m.wasPeerSilent, m.peerSilentAt = true, previous.peerSilentAt
	}
}

// observeStatus records what a serving member says. If it wrongly says that the office is protected, no check is relaxed.
func (p *officePair) observeStatus(m *memberMachine) {
	if !m.member.GetStatus().IsProtected {
		p.maySplit = p.maySplit || !m.hasRecordAccess()
		m.hasOwnSaves, m.aloneSince = true, cmp.Or(m.aloneSince, p.scheduler.Now())
		m.peer.isBehind = true
		return
	}
	if m.peer.member == nil || m.peer.process.IsPaused() || !m.peer.member.GetStatus().IsProtected { // m has not noticed yet.
		return
	}
	p.maySplit = false
	m.forgetHistory()
	m.peer.forgetHistory()
	for _, c := range p.model.contents[1:] {
		if c.isAcknowledged && !c.isStored {
			p.isReplicated[c] = true
		}
	}
}

// observeService runs when m gets clients, and before each of its responses.
func (p *officePair) observeService(m *memberMachine) {
	p.observeStatus(m)
	if isSplit := m.isBehind && p.maySplit; !isSplit && !m.pair.hasOpenedSplit {
		return
	}
	m.pair.hasOpenedSplit = false
	m.trace("serves without saves of its peer")
	m.isBehind = false
	p.result.SplitCount++
	g := p.office
	p.allowReplay()
	if g.splitCount++; m.hasLostCopy {
		g.undetectableRestoreCount++
	}
	clear(g.observed)
	clear(g.isCached)
}

// dropIfSplit returns what the office had shown at the start of a request, unless both members have served since.
func (g *gatewayMachine) dropIfSplit(shown []*content, splitCount int) []*content {
	if g.splitCount != splitCount {
		return nil
	}
	return shown
}

// observeOpening runs when m opens the site on its copy, to serve or to upload it.
func (m *memberMachine) observeOpening(isServing bool) {
	if m.peer.term != nil {
		m.peer.term.process.isReplaced = true
	}
	since := m.scheduler.Now() - takeoverBound
	isPeerUsable := !m.peer.isBehind && m.peer.isHealthySince(since) && m.pair.network.isHealthySince(since)
	if (m.hasLostCopy || m.peer.hasLostCopy) && !isPeerUsable {
		m.pair.maySplit = true
	}
	if m.isBehind && m.pair.maySplit {
		m.pair.allowReplay()
		m.pair.hasOpenedSplit = m.pair.hasOpenedSplit || isServing
	}
}

// allowReplay lets the office upload what an old disk would.
func (p *officePair) allowReplay() {
	p.office.backup = &backup{contentCount: len(p.model.contents)}
	p.model.forgetUnstoredOrder(p.office)
	p.office.diskNumber++
	p.hasLostDisk, p.hasRestoredBackup = true, true
}

// observeDiskLoss runs after m has got an old or empty disk.
func (m *memberMachine) observeDiskLoss() {
	p := m.pair
	m.isBehind, m.hasLostCopy = true, true
	if !m.hasOwnSaves && !m.peer.hasLostCopy {
		return
	}
	p.office.diskNumber++
	p.hasLostDisk = true
	for _, c := range p.model.contents[1:] {
		isOnPeer := p.isReplicated[c] && !m.peer.hasLostCopy
		c.isLostWithDisk = c.isLostWithDisk || c.origin == p.office && !c.isStored && !isOnPeer
	}
}

// recordWatcher is a member's store.
type recordWatcher struct {
	objectstore.Store
	member *memberMachine
}

func (w recordWatcher) Get(ctx context.Context, key string, options objectstore.GetOptions) (_ objectstore.Object, err error) {
	defer w.startRequest(key, &w.member.getSilentSince)(&err)
	return w.Store.Get(ctx, key, options)
}

func (w recordWatcher) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (_ objectstore.Version, err error) {
	defer w.startRequest(key, &w.member.putSilentSince)(&err)
	if w.member.pair.refusesPuts && strings.HasPrefix(key, storePrefix+record.PairPrefix) {
		return objectstore.Version{}, errors.Join(errUnavailable, platform.Sleep(ctx, w.member.process, w.member.linkDelay))
	}
	return w.Store.Put(ctx, key, body, condition)
}

func (w recordWatcher) startRequest(key string, silentSince *time.Duration) (finish func(*error)) {
	isRecord := strings.HasPrefix(key, storePrefix+record.PairPrefix)
	if isRecord && *silentSince == 0 {
		*silentSince = w.member.scheduler.Now()
	}
	return func(err *error) {
		if isRecord && (*err == nil || objectstore.IsClassified(*err)) {
			*silentSince = 0
		}
	}
}

// hasRecordAccess is false from shortly before the member may count the store as unreachable.
func (m *memberMachine) hasRecordAccess() bool {
	isRecent := func(silentSince time.Duration) bool {
		return silentSince == 0 || m.scheduler.Now()-silentSince < minStoreSilence
	}
	return isRecent(m.getSilentSince) && isRecent(m.putSilentSince)
}
