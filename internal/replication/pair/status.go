package pair

import (
	"context"
	"errors"
	"fmt"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
)

var (
	// ErrNotCurrent means that the peer serves, and this member cannot replace it without hiding saves.
	ErrNotCurrent = errors.New("this member has not caught up with its peer")
	// ErrNeedsForce means that this member cannot prove that it has every acknowledged save.
	ErrNeedsForce = errors.New("the peer is unreachable, and may have saves that this member lacks")
)

// Status describes a member and what it knows of its peer.
type Status struct {
	// Peer is empty until it has been heard, and PeerRole while it is unreachable.
	Member, Peer   string
	Role, PeerRole Role
	// IsProtected says that both disks have every acknowledged save, and that either member can serve the cached files.
	// Otherwise Reason says why not.
	IsProtected bool
	Reason      string
	// CanPeerTakeOver says that this member is the primary, and that its standby would serve if it failed now.
	CanPeerTakeOver bool
	// NeedsForce says that the peer is unreachable, and that this member does not serve without a forced TakeOver.
	NeedsForce bool
	// LagBytes is what a primary has yet to send of its unstored saves.
	LagBytes int64
	// Epoch rises with each takeover.
	Epoch uint64
	// The counts are since the start of the process.
	TakeoverCount, SentBytes int64
}

// GetStatus describes the member as it is now.
func (m *Member) GetStatus() Status {
	m.mu.Lock()
	defer m.mu.Unlock()
	f := m.gatherFacts()
	status := Status{
		Member: m.config.Member, Peer: m.peer.announcement.GetMember(), Role: m.role, NeedsForce: needsForce(f),
		Epoch: getTimeline(f.self.Copy).GetEpoch(), TakeoverCount: m.takeoverCount, SentBytes: m.sentBytes.Load(),
	}
	peer := m.getConnectedPeer()
	status.PeerRole = Role(peer.GetRole())
	switch {
	case m.role == RolePrimary:
		status.Reason = f.self.UnprotectedReason
		status.CanPeerTakeOver = f.canStandbyTakeOver()
	case peer == nil:
		status.Reason = m.explainMissingPeer()
	case status.PeerRole != RolePrimary:
		status.Reason = "neither member serves yet"
	case m.role == RoleWaiting && f.self.HasSlowDisk:
		status.Reason = describeSlowDisk(m.config.Member)
	case m.role != RoleStandby || f.self.Copy.Standing != standingCurrent:
		status.Reason = describeCatchUp(m.config.Member, m.role)
	default:
		status.Reason = peer.UnprotectedReason
	}
	if status.Reason == "" && (f.self.IsCopyingCache || peer.GetIsCopyingCache()) { // It can take over after a failure nevertheless.
		status.Reason = "the standby has every save, but is still copying the cache"
	}
	if s := m.activity.getSession(); s != nil {
		status.LagBytes = max(0, s.uncopiedBytes.Load()) + s.link.getQueuedBytes(priorityJournal) + s.link.getQueuedBytes(priorityBlob)
	}
	status.IsProtected = status.Reason == ""
	return status
}

// getConnectedPeer is getPeer, except that it outlasts a delay that the session survives. An echo is up to two
// heartbeats old when it arrives, so the lease ends before the link counts as silent. It requires mu.
func (m *Member) getConnectedPeer() *pairpb.Announcement {
	hasSession := m.role == RoleStandby || m.activity.getSynchronousSessionNumber() != 0
	if hasSession && m.peer.confirmedAt > m.runningSince && m.getTime()-m.peer.confirmedAt < leaseDuration+3*heartbeatInterval {
		return m.peer.announcement
	}
	return m.getPeer()
}

func (m *Member) explainMissingPeer() string {
	if m.outbound == nil && m.peer.lastError != nil {
		return fmt.Sprintf("the peer is unreachable: %+q", m.peer.lastError.Error())
	}
	return "the peer is unreachable"
}

func describeCatchUp(member string, role Role) string {
	if role == RoleRecovering {
		return fmt.Sprintf("member %q is uploading saves that only it has", member)
	}
	return fmt.Sprintf("member %q is copying the unstored saves", member)
}

// explainUnprotectedPrimary returns "" if the office is protected. It requires mu.
func (m *Member) explainUnprotectedPrimary() string {
	peer, own := m.getConnectedPeer(), m.state.Copy
	isStoreReachable := !m.record.isSilent || m.getTime()-m.record.silentSince < storeTimeout
	switch {
	case peer == nil:
		return m.explainMissingPeer()
	case peer.HasSlowDisk && m.activity.getSession() == nil:
		return describeSlowDisk(peer.Member)
	case peer.IsLeaving:
		return fmt.Sprintf("member %q is stopping", peer.Member)
	case own.Standing != standingCurrent || m.activity.getSynchronousSessionNumber() != own.SessionNumber || peer.Copy.Standing != standingCurrent:
		return describeCatchUp(peer.Member, Role(peer.Role))
	case own.IsIndexBehind:
		return fmt.Sprintf("member %q cannot serve until it has read its index from the bucket", m.config.Member)
	case peer.StoreAccess == healthBad && m.storeAccess.getStableHealth(m.getTime()) == healthGood:
		return fmt.Sprintf("member %q cannot take over, because it has no access to the store", peer.Member)
	case peer.DiskSpace == healthBad && m.diskSpace.getStableHealth(m.getTime()) == healthGood:
		return fmt.Sprintf("member %q would refuse saves, because its disk is full", peer.Member)
	case peer.Copy.IsIndexBehind:
		return fmt.Sprintf("member %q has every save, but is still reading its index from the bucket", peer.Member)
	case peer.RecordsEndedSessions && m.activity.protectedSessionNumber == own.SessionNumber:
		return "" // It takes over without the record (isSessionUnrecorded), so a slow put must not end the protection.
	case isStoreReachable && m.record.value.GetSessionNumber() != own.SessionNumber:
		return fmt.Sprintf("the bucket does not name member %q as current yet", peer.Member)
	}
	return ""
}

// refuseWhileCatchingUp returns ErrNotCurrent if this member is behind a primary that stays reachable. A primary
// that has just died ends its session at once, but counts as reachable for up to leaseDuration.
func (m *Member) refuseWhileCatchingUp(ctx context.Context) error {
	for deadline := m.getTime() + takeoverTimeout; ; {
		status := m.GetStatus()
		if isBehind := status.Role != RolePrimary && status.PeerRole == RolePrimary && !status.IsProtected; !isBehind {
			return nil
		}
		if m.getTime() >= deadline || platform.Sleep(ctx, m.runtime, heartbeatInterval) != nil {
			return fmt.Errorf("%w: %s", ErrNotCurrent, status.Reason)
		}
	}
}

// TakeOver returns once this member is the primary. A reachable primary hands over. With isForced, the member
// also serves in place of an unreachable one that may have newer saves, which that one uploads when it returns.
func (m *Member) TakeOver(ctx context.Context, isForced bool) error {
	if err := m.refuseWhileCatchingUp(ctx); err != nil {
		return err
	}
	countRequest := func(difference int) {
		m.update(func() {
			if m.handoverRequestCount += difference; isForced {
				m.forceRequestCount += difference
			}
		})
	}
	countRequest(1)
	defer countRequest(-1)
	var refusal error
	err := m.waitUntil(ctx, func() bool {
		if m.isLeaving {
			refusal = errors.New("this member is stopping")
		} else if needsForce(m.gatherFacts()) {
			refusal = ErrNeedsForce
		}
		return m.role == RolePrimary || refusal != nil
	})
	return errors.Join(err, refusal)
}
