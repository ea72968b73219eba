package pair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/replication/pair/pairpb"
)

type change = func(*facts)

// newFacts returns the view of member "a", the primary of a protected office in session 3, after changes.
func newFacts(changes ...change) facts {
	announce := func(member string, role Role) *pairpb.Announcement {
		return &pairpb.Announcement{Member: member, Role: string(role), RecordsEndedSessions: true, Copy: &pairpb.Copy{
			History: firstHistory, SessionNumber: 3, Standing: standingCurrent, NextRecordId: 100, IsContinuous: role == RoleStandby,
		}}
	}
	f := facts{
		self: announce("a", RolePrimary), peer: announce("b", RoleStandby), hasMetPeer: true, synchronousSessionNumber: 3,
		record: &pairpb.Record{History: firstHistory, SessionNumber: 3}, isRecordSettled: true, now: time.Minute, leaseExpiry: time.Minute + time.Second,
	}
	for _, apply := range changes {
		apply(&f)
	}
	return f
}

func setRole(role Role) change     { return func(f *facts) { f.self.Role, f.claimID = string(role), 2 } }
func setPeerRole(role Role) change { return func(f *facts) { f.peer.Role = string(role) } }
func setStanding(standing pairpb.Standing) change {
	return func(f *facts) { f.self.Copy.Standing, f.self.Copy.HasServedAlone = standing, standing == standingSole }
}
func setRecord(timelines history, sessionNumber uint64) change {
	return func(f *facts) {
		if f.record = (&pairpb.Record{History: timelines, SessionNumber: sessionNumber}); sessionNumber == 0 {
			f.record.EndedSessionNumber = 3
		}
	}
}

// setEarlierRecord gives the record of a primary that served alone before session 3.
func setEarlierRecord(f *facts) {
	f.record = &pairpb.Record{History: firstHistory, EndedSessionNumber: 2}
}

func withdrawClaim(f *facts) {
	f.record = &pairpb.Record{History: firstHistory, EndedSessionNumber: 3, IsClaimWithdrawn: true}
}

func setRecordAge(age time.Duration) change { return func(f *facts) { f.recordAge = age } }
func losePeer(silence time.Duration) change {
	return func(f *facts) {
		f.peer, f.peerSilence, f.synchronousSessionNumber, f.self.UnprotectedReason = nil, silence, 0, "no peer"
	}
}
func loseStore(silence time.Duration) change { return func(f *facts) { f.storeSilence = silence } }

// viewFromStandby gives the view of member "b" after its session has ended.
func viewFromStandby(f *facts) {
	f.self, f.peer = f.peer, f.self
	f.self.Role, f.lastPeer = string(RoleWaiting), f.peer
}
func restart(f *facts)       { f.hasMetPeer, f.hasMissedPeer, f.self.Copy.IsContinuous = false, true, false }
func forgetPeer(f *facts)    { f.hasMetPeer = false }
func exitPeer(f *facts)      { f.hasPeerExited = true }
func restoreBackup(f *facts) { f.self.HasCopyMarker = true }
func force(f *facts)         { f.isForced = true }
func leave(f *facts)         { f.self.IsLeaving = true }

func TestDecideAction(t *testing.T) {
	peerDown, storeDown := losePeer(takeoverTimeout), loseStore(storeTimeout)
	for _, test := range []struct {
		name     string
		expected action
		changes  []change
	}{
		{"protected primary", actionNone, nil},
		{"standby has caught up", actionRequireStandby, []change{setStanding(standingSole)}},
		{"standby is lost and still recorded", actionNone, []change{peerDown}},
		{"standby is lost and no longer recorded", actionServeAlone, []change{peerDown, setRecord(firstHistory, 0)}},
		{"a put that names the standby may still arrive", actionNone, []change{peerDown, setRecord(firstHistory, 0), func(f *facts) { f.isRecordSettled = false }}},
		{"standby has left the session", actionServeAlone, []change{func(f *facts) { f.synchronousSessionNumber, f.peer.Copy.Standing = 0, standingStale }}},
		{"primary loses peer and store", actionServeAlone, []change{losePeer(aloneTimeout), storeDown}},
		{"the same while the standby may trust its copy", actionNone, []change{peerDown, storeDown}},
		{"the same once the standby has exited", actionServeAlone, []change{peerDown, storeDown, exitPeer}},
		{"the same after a pause", actionAbort, []change{peerDown, storeDown, forgetPeer}},
		{"record names a successor", actionAbort, []change{peerDown, setRecord(secondHistory, 0)}},
		{"peer announces that it has taken over", actionAbort, []change{storeDown, setPeerRole(RolePrimary), func(f *facts) { f.peer.Copy.History = secondHistory }}},
		{"primary is stopping", actionStop, []change{leave}},
		{"its site has closed the session", actionNone, []change{peerDown, setRecord(firstHistory, 0), func(f *facts) { f.hasResigned = true }}},
		{"standby asks for a handover", actionStop, []change{func(f *facts) { f.peer.RequestsHandover = true }}},
		{"the same while it is behind", actionNone, []change{func(f *facts) { f.peer.RequestsHandover, f.self.UnprotectedReason = true, "behind" }}},
		{"primary's disk stalls", actionAbort, []change{func(f *facts) { f.diskStall = diskStallTimeout }}},
		{"primary's disk fails", actionAbort, []change{func(f *facts) { f.hasSyncFailed = true }}},
		{"primary's disk stalls in an outage", actionAbandon, []change{storeDown, func(f *facts) { f.diskStall = diskStallTimeout }}},
		{"primary's disk is full", actionAbandon, []change{storeDown, func(f *facts) { f.isOutOfSpace, f.isStopping = true, true }}},
		{"both disks are full", actionNone, []change{storeDown, func(f *facts) { f.isOutOfSpace, f.peer.DiskSpace = true, healthBad }}},
		{"primary's disk is full and its standby is behind", actionNone, []change{func(f *facts) { f.isOutOfSpace, f.self.UnprotectedReason = true, "behind" }}},

		{"primary's lease may still run", actionNone, []change{viewFromStandby, losePeer(leaseDuration)}},
		{"primary is lost", actionClaim, []change{viewFromStandby, peerDown}},
		{"primary went on alone", actionNone, []change{viewFromStandby, peerDown, setRecord(firstHistory, 0), setRecordAge(renewalInterval)}},
		{"the same, forced", actionClaim, []change{viewFromStandby, peerDown, setRecord(firstHistory, 0), force}},
		{"the same, and it no longer renews the record", actionRecover, []change{viewFromStandby, peerDown, setRecord(firstHistory, 0), setRecordAge(orphanTimeout)}},
		{"standby is an image of an earlier session", actionNone, []change{viewFromStandby, peerDown, setRecord(firstHistory, 4)}},
		{"standby was catching up", actionNone, []change{viewFromStandby, peerDown, setStanding(standingStale)}},
		{"standby was paused briefly", actionNone, []change{viewFromStandby, peerDown, forgetPeer}},
		{"the same, and the record stays", actionClaim, []change{viewFromStandby, peerDown, forgetPeer, setRecordAge(restartTimeout)}},
		{"standby has restarted", actionRecover, []change{viewFromStandby, peerDown, restart, setRecordAge(restartTimeout)}},
		{"primary has restarted", actionClaim, []change{setRole(RoleWaiting), peerDown, restart, setRecordAge(restartTimeout)}},
		{"the same from a backup", actionNone, []change{setRole(RoleWaiting), peerDown, restart, setRecordAge(restartTimeout), restoreBackup}},
		{"the same, forced", actionClaim, []change{setRole(RoleWaiting), peerDown, restart, restoreBackup, force}},
		{"backup of a sole primary", actionClaim, []change{setRole(RoleWaiting), setStanding(standingSole), peerDown, restart, restoreBackup, setRecord(firstHistory, 0)}},
		{"the same in an outage", actionNone, []change{setRole(RoleWaiting), setStanding(standingSole), peerDown, restart, restoreBackup, func(f *facts) { f.record = nil }}},
		{"recorded primary has handed over in an outage, and restarted", actionNone, []change{setRole(RoleWaiting), peerDown, restart, setRecord(firstHistory, 0), func(f *facts) {
			f.self.Copy.History = secondHistory
		}}},
		{"standby hears that the primary went on alone", actionMarkStale, []change{setStanding(standingSole), viewFromStandby}},
		{"record precedes the standby's session", actionClaim, []change{viewFromStandby, peerDown, setEarlierRecord}},
		{"the same at the primary", actionNone, []change{peerDown, setEarlierRecord}},
		{"the same with a primary of an earlier release", actionNone, []change{viewFromStandby, peerDown, setEarlierRecord, func(f *facts) { f.lastPeer.RecordsEndedSessions = false }}},
		{"the same before the primary required the standby", actionNone, []change{viewFromStandby, peerDown, setEarlierRecord, func(f *facts) {
			f.lastPeer.Copy.Standing, f.lastPeer.Copy.SessionNumber = standingSole, 2
		}}},
		{"standby loses peer and store", actionMarkUncertain, []change{viewFromStandby, losePeer(uncertaintyTimeout), loseStore(uncertaintyTimeout)}},
		{"store returns to that standby", actionRecover, []change{viewFromStandby, peerDown, setStanding(standingUncertain), setRecordAge(restartTimeout)}},
		{"standby is stopping", actionMarkStale, []change{viewFromStandby, setRole(RoleStandby), leave}},
		{"both are stopping", actionNone, []change{leave, viewFromStandby, setRole(RoleStandby), leave}},

		{"claim is recorded", actionServe, []change{viewFromStandby, setRole(RoleCandidate), peerDown, setRecord(secondHistory, 0)}},
		{"claim is recorded after an outage", actionWithdraw, []change{viewFromStandby, setRole(RoleCandidate), peerDown, setStanding(standingUncertain), setRecord(secondHistory, 0)}},
		{"the same once it is withdrawn", actionRecover, []change{viewFromStandby, peerDown, setStanding(standingUncertain), setRecord(secondHistory, 0), setRecordAge(restartTimeout)}},
		{"the same after the recovery", actionNone, []change{viewFromStandby, peerDown, setStanding(standingStale), setRecord(secondHistory, 0), func(f *facts) {
			f.self.Copy.History = extendHistory(f.self.Copy, 9, "b", 1)
		}}},
		{"standby has withdrawn that claim in the record", actionRecover, []change{viewFromStandby, peerDown, setStanding(standingUncertain), withdrawClaim, setRecordAge(restartTimeout)}},
		{"the same at the primary that yielded to it", actionClaim, []change{setRole(RoleWaiting), peerDown, setStanding(standingStale), withdrawClaim}},
		{"the same with an old image of its disk", actionNone, []change{setRole(RoleWaiting), peerDown, withdrawClaim, func(f *facts) { f.self.Copy.SessionNumber = 2 }}},
		{"the same after the standby has served", actionNone, []change{setRole(RoleWaiting), peerDown, setStanding(standingStale), withdrawClaim, func(f *facts) {
			f.lastPeer = &pairpb.Announcement{Role: string(RolePrimary)}
		}}},
		{"claim has lost", actionWithdraw, []change{viewFromStandby, setRole(RoleCandidate), peerDown, setRecord(firstHistory, 0)}},
		{"claim needs the store", actionClaim, []change{viewFromStandby, setRole(RoleCandidate), peerDown, storeDown, exitPeer}},
		{"the primary may go on alone meanwhile", actionMarkUncertain, []change{viewFromStandby, setRole(RoleCandidate), peerDown, storeDown}},
		{"it may have during a pause", actionMarkUncertain, []change{viewFromStandby, setRole(RoleCandidate), losePeer(0), func(f *facts) {
			f.record, f.hasClaimOutlastedPause = nil, true
		}}},
		{"handover does not", actionServe, []change{viewFromStandby, setRole(RoleCandidate), setPeerRole(RoleWaiting), storeDown}},

		{"restarted primary yields to its standby", actionNone, []change{setRole(RoleWaiting), setPeerRole(RoleWaiting)}},
		{"unless that has an old image", actionClaim, []change{setRole(RoleWaiting), setPeerRole(RoleWaiting), func(f *facts) {
			f.peer.Copy.IsContinuous, f.peer.Copy.NextRecordId = false, 99
		}}},
		{"sole primary restarts in an outage", actionServe, []change{setRole(RoleCandidate), setStanding(standingSole), peerDown, storeDown, func(f *facts) { f.record = nil }}},
		{"old image of a sole primary", actionNone, []change{setRole(RoleWaiting), setStanding(standingSole), peerDown, setRecord(firstHistory, 4)}},
		{"deposed primary restarts", actionMarkStale, []change{setRole(RoleWaiting), setStanding(standingSole), peerDown, setRecord(secondHistory, 0)}},
		{"deposed primary has saves of its own", actionRecover, []change{setRole(RoleWaiting), setPeerRole(RolePrimary), func(f *facts) {
			f.self.Copy.Standing, f.self.Copy.HasServedAlone, f.self.Copy.NextRecordId, f.peer.Copy.History = standingStale, true, 101, secondHistory
		}}},
		{"empty member of a single gateway's site", actionNone, []change{setRole(RoleWaiting), peerDown, setRecord(nil, 0), func(f *facts) { f.self.Copy = &pairpb.Copy{} }}},
		{"empty member of a new site", actionClaim, []change{setRole(RoleWaiting), peerDown, setRecord(nil, 0), func(f *facts) { f.self.Copy, f.isNewSite = &pairpb.Copy{}, true }}},
	} {
		assert.Equal(t, test.expected, decideAction(newFacts(test.changes...)), test.name)
	}
}

func TestComputeLeaseExpiry(t *testing.T) {
	alone, peerDown := setStanding(standingSole), losePeer(leaseDuration)
	assert.Equal(t, time.Minute+time.Second, computeLeaseExpiry(newFacts()))
	assert.Equal(t, time.Minute+leaseDuration, computeLeaseExpiry(newFacts(alone, peerDown)))
	assert.Zero(t, computeLeaseExpiry(newFacts(peerDown)), "the standby may take over")
	assert.Zero(t, computeLeaseExpiry(newFacts(setPeerRole(RoleCandidate))), "the standby is taking over")
	assert.Zero(t, computeLeaseExpiry(newFacts(alone, peerDown, forgetPeer, func(f *facts) { f.record = nil })), "just after a pause")
}

func TestChooseEpoch(t *testing.T) {
	assert.EqualValues(t, 1, chooseEpoch(newFacts(setStanding(standingSole))), "restart")
	assert.EqualValues(t, 2, chooseEpoch(newFacts(viewFromStandby)), "takeover")
	assert.EqualValues(t, 3, chooseEpoch(newFacts(setStanding(standingSole), setRecord(secondHistory, 0))), "takeover by a deposed primary")
}

func TestMayBeSuperseded(t *testing.T) {
	peerDown, storeDown := losePeer(takeoverTimeout), loseStore(storeTimeout)
	assert.True(t, mayBeSuperseded(newFacts(peerDown, storeDown)))
	assert.True(t, mayBeSuperseded(newFacts(peerDown, func(f *facts) { f.record = nil })), "just after a pause")
	assert.True(t, mayBeSuperseded(newFacts(peerDown, setRecord(secondHistory, 0))), "until the term has ended")
	assert.False(t, mayBeSuperseded(newFacts(peerDown)), "the store is reachable")
	assert.False(t, mayBeSuperseded(newFacts(storeDown)), "the peer is a standby")
	assert.False(t, mayBeSuperseded(newFacts(peerDown, storeDown, exitPeer)))
}
