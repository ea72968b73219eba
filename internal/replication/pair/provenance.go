package pair

import "sitefs/internal/storage/continuity"

// A client's open files continue on at most one member, which has every write that was answered. A standby that takes
// over from a silent primary cannot tell whether that one has gone on alone, so the two functions here must agree:
// whenever classifyProvenance could give the standby ProvenanceStandby, the primary ends its epoch before it answers alone.

// classifyProvenance returns what a member that begins to serve knows about its journal.
func classifyProvenance(f facts) continuity.Provenance {
	own := f.self.Copy
	switch {
	case own.Standing == standingSole:
		return continuity.ProvenanceOwn
	case own.Standing == standingStale || mayPeerHaveAnsweredAlone(f):
		return continuity.ProvenanceUnknown
	case own.IsContinuous:
		return continuity.ProvenanceStandby
	}
	return continuity.ProvenanceOwn
}

// mayPeerHaveAnsweredAlone reports whether the peer may have continued the epoch of the last session without this member.
func mayPeerHaveAnsweredAlone(f facts) bool {
	own, other := f.self.Copy, f.peer.GetCopy()
	if f.peer != nil {
		isSameSession := getTimeline(other).GetId() == getTimeline(own).GetId() && other.SessionNumber == own.SessionNumber
		return !isSameSession || other.HasServedAlone
	}
	return f.isForced || f.mayBeBehindPeer() || f.hasAnnouncedOutage && !f.hasPeerExited
}

// mayStandbyContinueEpoch reports whether the standby that a primary is about to release may take over its open files.
func mayStandbyContinueEpoch(f facts) bool {
	return !f.isStandbyExcluded() && !f.hasPeerExited && f.lastPeer.GetStoreAccess() != healthBad
}
