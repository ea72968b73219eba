package pair

import (
	"cmp"
	"slices"
	"time"

	"sitefs/internal/replication/pair/pairpb"
)

// This file decides which of two gateways with several volumes serves clients. It performs no I/O. Its results only
// request handovers and delay puts, so no save depends on them: each volume's own election decides its primary.

const (
	// strandedTimeout is how long a gateway that serves nobody leaves its peer to take a volume from it.
	strandedTimeout = 5 * time.Second
	// bidTimeout is how long a gateway that has outranked its peer keeps its rank without being any volume's primary.
	bidTimeout = 10 * time.Second
	// arbitrationTimeout is how long after takeoverTimeout a volume waits for the election of the arbiter.
	arbitrationTimeout = 2 * time.Second
)

// groupFacts is what a gateway knows of its volumes.
type groupFacts struct {
	// volumes is ordered by volume ID, on which both gateways agree.
	volumes []facts
	rank    uint64
	// isBidding says that the gateway has outranked its peer within bidTimeout, or that an administrator's takeover is running.
	isBidding bool
	// isStranded says that the gateway has been a primary without a rank for strandedTimeout, while it has heard its peer.
	isStranded bool
}

// isEffectivePrimary reports whether the member is the primary, and is not about to end its term.
func (f facts) isEffectivePrimary() bool {
	return Role(f.self.Role) == RolePrimary && !f.isStopping && !f.isSuperseded()
}

// isPeerEffectivePrimary reports whether the peer is the primary, and has not been replaced by this member.
func (f facts) isPeerEffectivePrimary() bool {
	return f.getPeerRole() == RolePrimary && !f.isEffectivePrimary()
}

// isSilentPeerPrimary reports whether the record shows that the peer has served alone since it was last heard.
func (f facts) isSilentPeerPrimary() bool {
	recorded, last := f.getRecordedTimeline(), f.lastPeer.GetCopy()
	isPeerRecordedAlone := recorded != nil && !f.isRecordedPrimary() && f.record.SessionNumber == 0 && !f.record.IsClaimWithdrawn
	if !isPeerRecordedAlone || f.hasPeerExited || f.recordAge >= orphanTimeout {
		return false
	}
	hasEndedLastSession := last.GetStanding() == standingCurrent && (recorded.Id != getTimeline(last).GetId() || f.record.EndedSessionNumber == last.SessionNumber)
	return hasEndedLastSession || f.hasSeenRecordChange
}

// findLastHeard returns the volume on whose link the peer was heard last, or nil if it is silent on all.
func (g groupFacts) findLastHeard() (found *facts) {
	for index := range g.volumes {
		if f := &g.volumes[index]; f.peer != nil && (found == nil || f.peerSilence < found.peerSilence) {
			found = f
		}
	}
	return found
}

// getPeerService returns nil unless the peer serves clients, or is about to. It also returns the peer's name.
func (g groupFacts) getPeerService() (service *pairpb.Service, member string) {
	heard := g.findLastHeard()
	// A primary that returns from a split announces its rank until it has noticed its successor.
	isRankValid := slices.ContainsFunc(g.volumes, func(f facts) bool { return f.isPeerEffectivePrimary() || f.peer.GetRequestsHandover() })
	switch {
	case !isRankValid:
		return nil, ""
	case heard.peer.Service.GetRank() != 0:
		return heard.peer.Service, heard.peer.Member
	case heard.peer.Service == nil && heard.isPeerEffectivePrimary() && !g.isBidding: // It has one volume, and yields only by a handover.
		return &pairpb.Service{Rank: g.rank + 1, IsReplaceable: heard.peer.UnprotectedReason == ""}, heard.peer.Member
	}
	return nil, ""
}

// mayPeerBePrimary also holds while a link returns, from the peer's first heartbeat until its first confirmation.
func (f facts) mayPeerBePrimary() bool {
	if f.peerSilence < takeoverTimeout {
		return Role(f.lastPeer.GetRole()) == RolePrimary
	}
	return f.isSilentPeerPrimary()
}

// isPeerFirst reports whether a volume for which isPeerPrimary holds precedes the first of which this gateway is the primary.
func (g groupFacts) isPeerFirst(isPeerPrimary func(facts) bool) bool {
	ownIndex := slices.IndexFunc(g.volumes, facts.isEffectivePrimary)
	return slices.ContainsFunc(g.volumes[:max(ownIndex, 0)], isPeerPrimary)
}

// getNextRank returns a rank above each that the gateway has seen.
func (g groupFacts) getNextRank() uint64 {
	highest := g.rank
	for _, f := range g.volumes {
		highest = max(highest, f.lastPeer.GetService().GetRank())
	}
	return highest + 1
}

// chooseRank returns the gateway's next rank, which is 0 unless it serves clients and takes every volume from its
// peer. isBid says that it outranks a peer that serves.
func chooseRank(g groupFacts) (rank uint64, isBid bool) {
	peer, peerName := g.getPeerService()
	isOutranked := peer != nil && cmp.Or(cmp.Compare(peer.Rank, g.rank), cmp.Compare(g.volumes[0].self.Member, peerName)) > 0
	isPeerSilent := g.findLastHeard() == nil
	switch {
	case isOutranked && peer.IsReplaceable && (peer.PrefersPeer || g.isStranded):
		return g.getNextRank(), true
	case isOutranked:
		return 0, false
	case g.rank != 0 && g.isBidding:
		return g.rank, false
	case !slices.ContainsFunc(g.volumes, facts.isEffectivePrimary):
		return 0, false
	case g.rank == 0 && g.isPeerFirst(facts.mayPeerBePrimary), isPeerSilent && g.isPeerFirst(facts.isSilentPeerPrimary):
		return 0, false
	}
	return cmp.Or(g.rank, g.getNextRank()), false
}

// describeService returns what a gateway announces, except for its UnprotectedReason.
func describeService(g groupFacts) *pairpb.Service {
	service := &pairpb.Service{Rank: g.rank, IsReplaceable: g.rank != 0}
	for _, f := range g.volumes {
		if g.rank != 0 && Role(f.self.Role) == RolePrimary {
			isPreferred := isStandbyPreferred(f)
			service.IsReplaceable = service.IsReplaceable && (isPreferred || f.self.UnprotectedReason == "" && !f.isShareClosed)
			service.PrefersPeer = service.PrefersPeer || isPreferred
		}
	}
	return service
}

// findArbiter returns the index of the volume whose election the others wait for, or -1. When the link fails, both
// gateways put every record at once, and each could win some. So they first compete for the first volume whose store answers.
func findArbiter(g groupFacts) int {
	index := slices.IndexFunc(g.volumes, func(f facts) bool { return f.storeSilence < storeTimeout })
	if index < 0 || g.volumes[index].isEffectivePrimary() && g.volumes[index].self.Copy.Standing == standingSole {
		return -1
	}
	return index
}

// isTakeoverContested reports whether the peer has just fallen silent, and may be putting the record too.
func isTakeoverContested(f facts) bool {
	return f.peer == nil && !f.hasPeerExited && f.peerSilence < takeoverTimeout+arbitrationTimeout
}
