package pair

import (
	"time"

	"sitefs/internal/replication/pair/pairpb"
)

// This file decides roles. It performs no I/O.

const (
	heartbeatInterval = 200 * time.Millisecond
	// leaseDuration is how long after sending a heartbeat that its standby has received a primary may answer
	// clients. A longer gap in a member's own execution counts as a pause.
	leaseDuration = 1500 * time.Millisecond
	// takeoverTimeout is the silence after which a member acts without its peer. It exceeds leaseDuration.
	takeoverTimeout = 1700 * time.Millisecond
	// storeTimeout is the silence of the store after which a member that needs no permission goes on without it.
	storeTimeout = 2 * time.Second
	// A standby distrusts its copy once its primary is silent for takeoverTimeout and the store for storeTimeout. It may
	// not use the store until takeoverTimeout, so a primary that cannot record that it is alone waits for aloneTimeout.
	// After noticedOutageTimeout the standby's own polls have failed for storeTimeout. The margin covers the two
	// members' heartbeats and decisions.
	aloneMargin          = 4 * heartbeatInterval
	aloneTimeout         = takeoverTimeout + storeTimeout + aloneMargin
	noticedOutageTimeout = slowPollInterval + storeTimeout + aloneMargin
	// uncertaintyTimeout is the silence of both the peer and the store after which any member distrusts its copy, even
	// if the peer's process has ended.
	uncertaintyTimeout = 5 * time.Second
	// restartTimeout is how long a member that was not running leaves its peer to update the record.
	restartTimeout = 10 * time.Second
	// diskStallTimeout is how long a primary waits for its own disk before it leaves the office to its standby.
	diskStallTimeout = 10 * time.Second
	// A primary without a standby rewrites the record every renewalInterval, and counts as lost after orphanTimeout.
	renewalInterval = time.Minute
	orphanTimeout   = 3 * renewalInterval
	// splitTimeout is how long a primary assumes that a silent peer may be serving too, which it cannot tell from a dead one.
	splitTimeout = 10 * time.Minute
)

// Role is what a member does.
type Role string

// The values are part of the protocol.
const (
	// RolePrimary serves clients.
	RolePrimary Role = "primary"
	// RoleStandby receives the primary's writes.
	RoleStandby Role = "standby"
	// RoleWaiting has a copy that nothing writes to.
	RoleWaiting Role = "waiting"
	// RoleCandidate is recording in the bucket that it will serve.
	RoleCandidate Role = "candidate"
	// RoleRecovering uploads saves that the primary may lack, and serves no client.
	RoleRecovering Role = "recovering"
)

const (
	standingStale     = pairpb.Standing_STANDING_STALE
	standingCurrent   = pairpb.Standing_STANDING_CURRENT
	standingUncertain = pairpb.Standing_STANDING_UNCERTAIN
	standingSole      = pairpb.Standing_STANDING_SOLE
)

// action is a transition of a member.
type action string

const (
	actionNone action = ""
	// actionClaim starts or updates a conditional put of the record that names this member.
	actionClaim action = "claim"
	// actionWithdraw abandons that put.
	actionWithdraw action = "withdraw"
	actionServe    action = "serve"
	actionRecover  action = "recover"
	// actionStop closes the site in order, with its last writes on both disks.
	actionStop action = "stop"
	// actionAbort fails the syncs that wait for the standby, and closes the site.
	actionAbort action = "abort"
	// actionAbandon is actionAbort, and hands over without waiting for the site to close.
	actionAbandon action = "abandon"
	// actionDropStandby ends the session of a standby that has marked its copy as stale.
	actionDropStandby action = "drop the slow standby"
	// actionRequireStandby makes syncs wait for the standby even after its session has ended.
	actionRequireStandby action = "require the standby"
	actionServeAlone     action = "serve alone"
	actionMarkStale      action = "mark the copy as stale"
	actionMarkMerged     action = "mark the peer's state as merged"
	actionMarkUncertain  action = "mark the copy as uncertain"
	// actionMarkCurrent undoes actionMarkUncertain.
	actionMarkCurrent action = "mark the copy as current"
)

// facts is what a member knows. Nothing in it was observed before the member's last pause.
type facts struct {
	self *pairpb.Announcement
	// peer is nil unless it has confirmed a heartbeat of the last leaseDuration. hasMetPeer says that it has at any time.
	peer        *pairpb.Announcement
	hasMetPeer  bool
	peerSilence time.Duration
	// hasMissedPeer says that since its last contact with the peer, the member has restarted or been paused for uncertaintyTimeout.
	hasMissedPeer bool
	// isUncertaintyBrief says that this process has marked the copy as uncertain, and has since neither heard the peer nor
	// lacked the store for uncertaintyTimeout.
	isUncertaintyBrief bool
	// lastPeer is the peer's last announcement, however old, or nil.
	lastPeer *pairpb.Announcement
	// leaseExpiry, on the clock of now, is the earliest time at which the peer can count this member as lost.
	leaseExpiry, now time.Duration

	// record is nil until it has been read, and empty if the bucket has none. isNewSite then says that no
	// gateway has registered for the site.
	record    *pairpb.Record
	isNewSite bool
	// isRecordSettled says that no put of this member can still replace record.
	isRecordSettled bool
	// recordAge is for how long successive reads have returned record since the peer was last heard.
	recordAge    time.Duration
	storeSilence time.Duration

	// isForced says that an administrator has ordered a takeover.
	isForced bool
	// hasFailed says that the member is leaving because of an error, and cannot rely on its disk.
	hasFailed bool
	// isShareClosed says that an administrator has closed the share, which a handover would reopen.
	isShareClosed bool
	// hasPeerExited says that the peer's machine has refused every connection since the peer was last heard.
	hasPeerExited bool
	// hasAnnouncedOutage says that the last heartbeat that the peer has received may say that this member lacks the store.
	hasAnnouncedOutage bool
	// hasNamesake says that the machine at the peer's address has this member's name.
	hasNamesake bool
	// mayLackPeerState is that of the MemberState.
	mayLackPeerState bool
	// claimID is the timeline that a candidate proposes.
	claimID uint64
	// hasClaimOutlastedPause says that the candidate has been paused since it began a claim without its peer.
	hasClaimOutlastedPause bool
	// synchronousSessionNumber is that of the primary's session if its standby has a whole copy, and otherwise 0.
	synchronousSessionNumber uint64
	// hasPeerOutlastedSession says that the peer has confirmed a heartbeat that was sent after that number became 0.
	hasPeerOutlastedSession bool
	// diskStall is for how long the primary's disk has been in a sync that the standby's has finished.
	diskStall     time.Duration
	hasSyncFailed bool
	// isDiskSlower says that the member's recent syncs were much slower than its peer's.
	isDiskSlower bool
	// isOutOfSpace says that the primary refuses clients until its disk has space.
	isOutOfSpace bool
	// isStopping follows actionStop and actionAbort. hasResigned says that no further sync will succeed, so the
	// end of the session must not make the standby stale.
	isStopping, hasResigned bool
	// stopDuration is the time since actionStop, or 0.
	stopDuration time.Duration
}

func (f facts) getRecordedTimeline() *pairpb.Timeline {
	return history(f.record.GetHistory()).getLast()
}

func (f facts) isRecordedPrimary() bool { return f.getRecordedTimeline().GetMember() == f.self.Member }

func (f facts) getPeerRole() Role { return Role(f.peer.GetRole()) }

// isPeerPassive reports whether the peer is known to neither serve nor be about to.
func (f facts) isPeerPassive() bool {
	return f.peer != nil && f.getPeerRole() != RolePrimary && f.getPeerRole() != RoleCandidate
}

// canStandbyTakeOver reports whether the standby of this primary would serve without a handover.
func (f facts) canStandbyTakeOver() bool {
	return f.peer != nil && f.self.UnprotectedReason == "" && f.storeSilence < storeTimeout
}

// canStandbyReplaceDisk reports whether the standby of this primary would serve after a handover, and has disk space.
func (f facts) canStandbyReplaceDisk() bool {
	return f.getPeerRole() == RoleStandby && f.self.UnprotectedReason == "" && f.peer.DiskSpace != healthBad
}

// isSuperseded reports whether the peer has started to serve on a timeline that this member's copy lacks.
func (f facts) isSuperseded() bool {
	own := f.self.Copy.History
	isRecorded := !f.isRecordedPrimary() && history(f.record.GetHistory()).supersedes(own)
	isAnnounced := f.getPeerRole() == RolePrimary && history(f.peer.Copy.History).supersedes(own)
	return isRecorded || isAnnounced
}

// hasPeerLeftCopy reports whether the peer says that it has served alone since the last session of this member's copy.
func (f facts) hasPeerLeftCopy() bool {
	own, other := f.self.Copy, f.peer.GetCopy()
	index := history(other.GetHistory()).findTimeline(getTimeline(own))
	return other.GetStanding() == standingSole && index >= 0 && (index < len(other.History)-1 || other.SessionNumber >= own.SessionNumber)
}

// mayBeBehindPeer reports whether the peer may have acknowledged saves alone in an outage, which the record would not show.
func (f facts) mayBeBehindPeer() bool {
	own := f.self.Copy
	wasStandby := getTimeline(own).GetMember() != f.self.Member
	return own.Standing == standingStale || wasStandby && (own.Standing == standingUncertain || f.hasMissedPeer)
}

// isRecordedClaimLate reports whether the record has a claim of this member that reached the store only after the member
// had stopped trusting its copy. The put may have waited out an outage in which the primary went on alone.
func (f facts) isRecordedClaimLate() bool {
	own := f.self.Copy
	f.hasMissedPeer = false // A restart does not delay a put.
	return f.isRecordedPrimary() && f.mayBeBehindPeer() && history(f.record.History).findFork(own) != nil
}

// isWithdrawalAhead reports whether the record is a withdrawal by the standby of a session that this member's copy lacks.
func (f facts) isWithdrawalAhead() bool {
	return f.record.GetIsClaimWithdrawn() && isRecordAhead(&pairpb.Record{History: f.record.History, SessionNumber: f.record.EndedSessionNumber}, f.self.Copy)
}

// mayResumeAfterWithdrawal reports whether this member is the primary that a withdrawn claim would have replaced, and
// has all that the claimant has. Its copy may be marked as stale because of that claim.
func (f facts) mayResumeAfterWithdrawal() bool {
	hasPeerServed := Role(f.lastPeer.GetRole()) == RolePrimary
	return f.isRecordedPrimary() && getTimeline(f.self.Copy).GetMember() == f.self.Member && !f.isWithdrawalAhead() && !hasPeerServed
}

// isSessionUnrecorded reports whether the primary has required this standby, in a session that the record does not
// know yet. To serve alone it must then replace the record, as if that named the standby.
func (f facts) isSessionUnrecorded() bool {
	own, other := f.self.Copy, f.lastPeer.GetCopy()
	isRequired := other.GetStanding() == standingCurrent && getTimeline(other).GetId() == getTimeline(own).GetId() && other.SessionNumber == own.SessionNumber
	isRecordOlder := f.getRecordedTimeline().GetId() != getTimeline(own).GetId() || f.record.GetEndedSessionNumber() < own.SessionNumber
	return own.IsContinuous && f.lastPeer.GetRecordsEndedSessions() && isRequired && isRecordOlder
}

// decideAction returns the member's next transition.
func decideAction(f facts) action {
	if f.hasFailed && Role(f.self.Role) != RolePrimary && Role(f.self.Role) != RoleRecovering {
		return actionNone
	}
	switch Role(f.self.Role) {
	case RolePrimary:
		return decideAsPrimary(f)
	case RoleWaiting:
		return decideWhileWaiting(f)
	case RoleCandidate:
		return decideAsCandidate(f)
	case RoleRecovering:
		if !f.isStopping && (f.self.IsLeaving || decidePermission(f) != permissionNone) {
			return actionStop
		}
	case RoleStandby:
		// The primary then needs no put to go on. If it leaves too, both copies stay current.
		isDepartureRequested := f.peer.GetRequestsDeparture() && f.self.Copy.Standing == standingCurrent
		if (f.self.IsLeaving || isDepartureRequested) && f.self.Copy.Standing != standingStale && !f.peer.GetIsLeaving() {
			return actionMarkStale
		}
	}
	return actionNone
}

func decideAsPrimary(f facts) action {
	own := f.self.Copy
	isStandbyRequired := own.Standing == standingCurrent
	hasLostStandby := isStandbyRequired && f.synchronousSessionNumber != own.SessionNumber
	isHandoverDue := f.peer.GetRequestsHandover() && f.self.UnprotectedReason == "" || isStandbyRequired && !hasLostStandby && isStandbyPreferred(f)
	isDiskFaulty := f.hasSyncFailed || f.diskStall >= diskStallTimeout
	switch {
	case f.hasResigned:
		return actionNone
	case f.isSuperseded(), f.hasFailed, isDiskFaulty && f.canStandbyTakeOver():
		return actionAbort
	case (f.isOutOfSpace || f.diskStall >= diskStallTimeout || f.isSlowStopOverdue()) && f.canStandbyReplaceDisk():
		return actionAbandon
	case !f.isStopping && (f.self.IsLeaving || isHandoverDue):
		return actionStop
	case hasLostStandby:
		return decideWithoutStandby(f)
	case f.hasSlowStandbyDeparted():
		return actionDropStandby
	case !isStandbyRequired && f.synchronousSessionNumber != 0:
		return actionRequireStandby
	case f.mayLackPeerState && f.isPeerPassive() && history(own.History).mayDiscardCopy(f.peer):
		return actionMarkMerged
	}
	return actionNone
}

// isStandbyPreferred reports whether the standby has something that the primary needs and lacks, and lacks nothing itself.
func isStandbyPreferred(f facts) bool {
	self, peer := f.self, f.peer
	switch {
	case f.isShareClosed, f.getPeerRole() != RoleStandby || peer.IsLeaving || peer.Copy.Standing != standingCurrent || peer.Copy.IsIndexBehind:
		return false
	case self.Copy.IsIndexBehind: // An earlier release compares its index only with this one.
		return peer.AcceptsMerge
	case f.isStandbyFaster():
		return true
	case self.StoreAccess == healthBad && peer.StoreAccess == healthGood:
		return peer.DiskSpace != healthBad
	}
	return self.DiskSpace == healthBad && peer.DiskSpace == healthGood && peer.StoreAccess == self.StoreAccess
}

// mayLackPeerState reports whether the peer may serve, or have served, clients that a candidate knows nothing of.
func mayLackPeerState(f facts, claimed history) bool {
	if f.peer != nil {
		return !claimed.mayDiscardCopy(f.peer)
	}
	isFirstTerm := f.isNewSite && len(f.self.Copy.History) == 0
	return f.mayLackPeerState || f.self.Copy.Standing != standingSole && !isFirstTerm
}

// hasPeerStoppedServing reports whether the process of a candidate's peer has ended without going on alone.
func hasPeerStoppedServing(f facts) bool {
	wasRequired := !f.hasMissedPeer && f.self.Copy.Standing != standingStale && f.lastPeer.GetCopy().GetStanding() == standingCurrent
	return f.peer == nil && f.hasPeerExited && (wasRequired || f.self.Copy.Standing == standingSole)
}

// computeSplitExpiry returns the time until which a primary allows for clients that have used its peer. previous is the
// last result.
func computeSplitExpiry(f facts, previous time.Duration) time.Duration {
	switch {
	case f.getPeerRole() == RolePrimary, f.peer != nil && !history(f.self.Copy.History).mayDiscardCopy(f.peer):
		return f.now + splitTimeout
	case f.peer != nil:
		return 0
	}
	return previous
}

// isStandbyExcluded reports whether the former standby of a primary cannot take over unless it is forced to.
func (f facts) isStandbyExcluded() bool {
	hasPeerLeftSession := f.isPeerPassive() && f.peer.Copy.Standing == standingStale && f.peer.Copy.SessionNumber == f.self.Copy.SessionNumber
	isRecordedAlone := f.isRecordSettled && f.getRecordedTimeline().GetId() == getTimeline(f.self.Copy).Id && f.record.EndedSessionNumber == f.self.Copy.SessionNumber
	return hasPeerLeftSession || isRecordedAlone
}

// decideWithoutStandby lets a primary acknowledge saves alone once its former standby cannot take over.
func decideWithoutStandby(f facts) action {
	switch {
	case f.isStandbyExcluded():
		return actionServeAlone
	case f.storeSilence < storeTimeout:
		return actionNone
	case !f.hasMetPeer: // The standby may have taken over during a pause.
		return actionAbort
	case f.mayStandbyTrustCopy():
		return actionNone
	}
	return actionServeAlone // P5. If the standby reaches the store, both serve.
}

// mayStandbyTrustCopy reports whether the silent standby of a primary would take over if their common outage ended now.
func (f facts) mayStandbyTrustCopy() bool {
	timeout := aloneTimeout
	if f.storeSilence >= noticedOutageTimeout {
		timeout = takeoverTimeout + aloneMargin
	}
	isConnected := f.peer != nil && f.hasPeerOutlastedSession // It hears that the primary is alone.
	return !isConnected && !f.hasPeerExited && f.peerSilence < timeout
}

// mayPrimaryBeAlone reports whether the silent primary of a former standby may soon serve alone without recording it.
// A pause may have hidden an outage from a candidate.
func (f facts) mayPrimaryBeAlone() bool {
	hasLostBoth := f.peerSilence >= takeoverTimeout && f.storeSilence >= storeTimeout
	return f.self.Copy.IsContinuous && !f.hasPeerExited && (hasLostBoth || f.hasClaimOutlastedPause && f.peer == nil)
}

// isOwnClaimWithdrawn reports whether the record is this member's withdrawal of a claim from the last session of its copy.
func (f facts) isOwnClaimWithdrawn() bool {
	own := f.self.Copy
	return f.record.GetIsClaimWithdrawn() && !f.isRecordedPrimary() && f.getRecordedTimeline().GetId() == getTimeline(own).GetId() &&
		f.record.EndedSessionNumber == own.SessionNumber
}

// mayTrustCopyAgain reports whether a brief outage has made the copy uncertain, and its primary has then left the record as
// it is for restartTimeout. That primary has failed or is isolated, as in any other takeover.
func (f facts) mayTrustCopyAgain() bool {
	own := f.self.Copy
	isSessionRecorded := f.getRecordedTimeline().GetId() == getTimeline(own).GetId() && f.record.GetSessionNumber() == own.SessionNumber
	return own.Standing == standingUncertain && f.isUncertaintyBrief && !f.hasMissedPeer && f.storeSilence < storeTimeout &&
		f.recordAge >= restartTimeout && (isSessionRecorded || f.isOwnClaimWithdrawn() || f.record != nil && f.isSessionUnrecorded())
}

func decideWhileWaiting(f facts) action {
	own := f.self.Copy
	hasLostBoth := min(f.peerSilence, f.storeSilence) >= uncertaintyTimeout || f.mayPrimaryBeAlone()
	switch {
	case own.Standing != standingStale && f.isSuperseded(), own.Standing == standingCurrent && f.hasPeerLeftCopy():
		return actionMarkStale
	case f.self.IsLeaving:
		return actionNone
	case own.Standing == standingCurrent && hasLostBoth:
		return actionMarkUncertain
	case decidePermission(f) != permissionNone:
		return actionClaim
	case f.mayTrustCopyAgain():
		return actionMarkCurrent
	case needsRecovery(f):
		return actionRecover
	}
	return actionNone
}

func decideAsCandidate(f facts) action {
	switch {
	case f.hasClaimOutlastedPause && decideWhileWaiting(f) == actionMarkUncertain:
		return actionMarkUncertain
	case f.getRecordedTimeline().GetId() == f.claimID && !f.self.IsLeaving && (f.self.Copy.Standing != standingUncertain || decidePermission(f) != permissionNone):
		return actionServe
	case decideWhileWaiting(f) == actionMarkUncertain:
		return actionMarkUncertain
	case decideWhileWaiting(f) != actionClaim:
		return actionWithdraw
	case decidePermission(f) == permissionUnconditional && f.storeSilence >= storeTimeout:
		return actionServe
	}
	return actionClaim
}

// permission says on what condition a member may start to serve.
type permission int

const (
	permissionNone permission = iota
	// permissionIfRecorded needs a successful put over the record that the decision was based on.
	permissionIfRecorded
	// permissionUnconditional holds also if the store is unreachable.
	permissionUnconditional
)

func decidePermission(f facts) permission {
	if f.peer != nil {
		return decidePermissionWithPeer(f)
	}
	own := f.self.Copy
	hasRecordedStandby := f.record.GetSessionNumber() != 0
	// An old image of the primary's disk says that it serves alone, while its standby has every save.
	isOldImage := f.isRecordedPrimary() && (hasRecordedStandby && isRecordAhead(f.record, own) || f.isWithdrawalAhead())
	switch {
	case f.peerSilence < takeoverTimeout:
		return permissionNone
	case !f.isForced && f.mayRestoredCopyLackSaves():
		return permissionNone
	case f.isForced, own.Standing == standingSole && !isOldImage:
		return permissionUnconditional
	case f.hasNamesake: // The record may name that machine.
		return permissionNone
	case f.isOwnClaimWithdrawn() && own.IsContinuous && !f.mayBeBehindPeer(): // It follows actionMarkCurrent.
		return permissionIfRecorded
	case f.isRecordedClaimLate(), f.record.GetIsClaimWithdrawn() && !f.mayResumeAfterWithdrawal():
		return permissionNone
	case f.record.GetIsClaimWithdrawn():
		return permissionIfRecorded
	case f.isNewSite, f.isRecordedPrimary() && !hasRecordedStandby && (isRecordAhead(f.record, own) || !f.mayBeBehindPeer()): // The peer has no better copy.
		return permissionIfRecorded
	case f.record == nil || isRecordAhead(f.record, own) || f.mayBeBehindPeer():
		return permissionNone
	case !hasRecordedStandby && !f.isSessionUnrecorded():
		return permissionNone
	case f.hasMetPeer || f.recordAge >= restartTimeout:
		return permissionIfRecorded
	}
	return permissionNone
}

// mayRestoredCopyLackSaves reports whether this member was restored from a backup, and its standby may have later saves.
// A backup from the recorded session has that session's number.
func (f facts) mayRestoredCopyLackSaves() bool {
	own := f.self.Copy
	hadStandby := f.isRecordedPrimary() && f.record.SessionNumber != 0 && own.Standing != standingSole
	return f.self.HasCopyMarker && !own.IsContinuous && (f.record == nil || hadStandby)
}

func decidePermissionWithPeer(f facts) permission {
	isPeerIdle := f.getPeerRole() == RoleWaiting || f.getPeerRole() == RoleRecovering
	isSuccessor := f.peer.IsLeaving && isSuperset(f.self.Copy, f.peer.Copy)
	if isPeerIdle && (isSuccessor || outranks(f.self, f.peer)) {
		return permissionUnconditional
	}
	return permissionNone
}

// needsRecovery reports whether a member that may not serve has saves that nobody else may upload, or state to merge.
func needsRecovery(f facts) bool {
	own := f.self.Copy
	switch {
	case own.HasUnmergedState && isMergingPrimary(f.peer):
		return true
	case own.IsDrained || len(own.History) == 0:
		return false
	case f.peer != nil:
		return f.getPeerRole() == RolePrimary && (f.peer.RequiresPeerRecovery || !history(f.peer.Copy.History).containsCopy(own))
	case f.recordAge < restartTimeout, f.mayRestoredCopyLackSaves(): // A recovery's timeline could outrank the standby's.
		return false
	}
	isMissingFromSuccessor := f.isSuperseded() && !history(f.record.History).containsCopy(own)
	// A primary that runs and reaches the store would have dropped a silent standby from the record, or renewed it.
	isPrimaryLost := f.record.SessionNumber != 0 || f.recordAge >= orphanTimeout || f.isRecordedClaimLate() || f.record.IsClaimWithdrawn
	return isMissingFromSuccessor || isPrimaryLost
}

// chooseEpoch returns the epoch of a claim. A restart keeps it, so that a member which is cut off cannot overtake its successor.
func chooseEpoch(f facts) uint64 {
	own := getTimeline(f.self.Copy).GetEpoch()
	highest := max(own, f.getRecordedTimeline().GetEpoch(), getTimeline(f.peer.GetCopy()).GetEpoch())
	if f.self.Copy.Standing == standingSole && own == highest {
		return own
	}
	if f.isForced && f.peer == nil { // The peer may have recorded a takeover that this member cannot read.
		return highest + 2
	}
	return highest + 1
}

// computeLeaseExpiry returns the time until which a primary may answer clients.
func computeLeaseExpiry(f facts) time.Duration {
	hasLookedForSuccessor := f.record != nil || f.hasMetPeer || f.storeSilence >= storeTimeout
	switch {
	case f.self.Copy.Standing == standingSole && hasLookedForSuccessor:
		return f.now + leaseDuration
	case f.isPeerPassive():
		return f.leaseExpiry
	}
	return 0
}

// findDepartedDiskID returns the disk of a peer that is stopping, cannot take over and has nothing of its own, or "".
func findDepartedDiskID(f facts) string {
	if f.isPeerPassive() && f.peer.IsLeaving && f.peer.Copy.Standing == standingStale && history(f.self.Copy.History).mayDiscardCopy(f.peer) {
		return f.peer.DiskId
	}
	return ""
}

// isIsolated reports whether a primary would not know of a successor, or knows of one.
func isIsolated(f facts) bool {
	return f.isSuperseded() || !f.isPeerPassive() && f.storeSilence >= storeTimeout
}

// mayPeerServeUnnoticed is isIsolated, except while the peer's machine shows that no member runs there.
func mayPeerServeUnnoticed(f facts) bool {
	return isIsolated(f) && (f.isSuperseded() || f.peer != nil || !f.hasPeerExited)
}

// mayBeSuperseded is mayPeerServeUnnoticed, and also holds from a start or pause until the record has been read.
func mayBeSuperseded(f facts) bool {
	return mayPeerServeUnnoticed(f) || f.record == nil && isPeerUnaccounted(f)
}

// isPeerUnaccounted reports whether nothing shows that the peer serves no clients. It could have been forced to.
func isPeerUnaccounted(f facts) bool {
	return !f.isPeerPassive() && (f.peer != nil || !f.hasPeerExited)
}

// needsSession reports whether a primary should start to replicate to its peer.
func needsSession(f facts) bool {
	isPeerReady := f.getPeerRole() == RoleWaiting && !f.peer.IsLeaving && history(f.self.Copy.History).mayDiscardCopy(f.peer)
	isRecoveryDue := f.self.RequiresPeerRecovery && f.peer.GetServesFileReads() && hasUndrainedCopy(f.peer)
	return isPeerReady && !isRecoveryDue && !f.isSlowPeerExcluded() && f.self.Copy.Standing == standingSole && !f.isStopping
}

// hasFollowedPrimary reports whether a candidate has everything that clients saw until moments ago.
func hasFollowedPrimary(f facts) bool {
	own := f.self.Copy
	return own.IsContinuous && own.Standing == standingCurrent && f.hasMetPeer && f.peerSilence < restartTimeout
}

// isHandoverComplete reports whether the peer no longer needs to hear from a member that is stopping.
func isHandoverComplete(f facts) bool {
	return f.peer == nil || f.peer.IsLeaving || f.getPeerRole() == RolePrimary && f.peer.Copy.Standing == standingSole
}

// needsForce reports whether a member would not serve however long it waited.
func needsForce(f facts) bool {
	isIdle := Role(f.self.Role) == RoleWaiting || Role(f.self.Role) == RoleRecovering
	hasAskedStore := f.record != nil || f.storeSilence >= storeTimeout
	f.recordAge = restartTimeout
	return isIdle && f.peerSilence >= takeoverTimeout+fastPollInterval && hasAskedStore && decidePermission(f) == permissionNone && !f.mayTrustCopyAgain()
}
