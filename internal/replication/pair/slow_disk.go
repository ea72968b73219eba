package pair

import (
	"errors"
	"fmt"
	"time"

	"sitefs/internal/storage/syncprobe"
)

// A save waits for the slower of the two disks. A member whose syncs stay much slower than its peer's announces that.
// As primary it then hands over, and as standby it gets no session. Both are ordinary transitions of election.go.

const (
	// latencyWindow is the period over which the members compare their disks.
	latencyWindow = 5 * time.Second
	// slowDiskRatio is how many times longer than its peer's a slow member's syncs take.
	slowDiskRatio = 4
	// A slow disk must be fast for minRecoveryDelay before it counts as recovered. Each relapse within relapseWindow
	// doubles that, up to maxRecoveryDelay, because a disk may be slow only under the load that it has just lost.
	minRecoveryDelay = 15 * time.Second
	maxRecoveryDelay = 16 * time.Minute
	relapseWindow    = time.Hour
	// slowStopTimeout is how long a slow primary may take to close its site, which needs about ten syncs, before it abandons it.
	slowStopTimeout = 4 * time.Second
)

var errSlowStandby = errors.New("the standby's disk is slow")

// slowDiskTracker decides whether a member announces a slow disk. Times are since the start of its process.
type slowDiskTracker struct {
	isSlow bool
	// lastSlowTime is the last time at which the disk of a slow member had not recovered.
	lastSlowTime, recoveryDelay time.Duration
}

// isMuchSlower compares a member's syncs with peerLatency, which is 0 if it is unknown.
func isMuchSlower(own syncprobe.Latency, peerLatency time.Duration) bool {
	return peerLatency > 0 && own.Low >= max(syncprobe.SlowLatency, slowDiskRatio*peerLatency)
}

// recordLatency ends the slow state only at half of the limits that begin it.
func (t *slowDiskTracker) recordLatency(own syncprobe.Latency, peerLatency, now time.Duration) {
	hasRecovered := max(own.High, own.Pending) < max(syncprobe.SlowLatency, slowDiskRatio*peerLatency)/2
	switch {
	case !t.isSlow && isMuchSlower(own, peerLatency):
		if now-t.lastSlowTime >= relapseWindow {
			t.recoveryDelay = 0
		}
		*t = slowDiskTracker{true, now, min(max(2*t.recoveryDelay, minRecoveryDelay), maxRecoveryDelay)}
	case t.isSlow && !hasRecovered:
		t.lastSlowTime = now
	case t.isSlow && now-t.lastSlowTime >= t.recoveryDelay:
		t.isSlow = false
	}
}

func (m *Member) getSyncLatency() syncprobe.Latency {
	if m.config.SyncMonitor == nil {
		return syncprobe.Latency{}
	}
	return m.config.SyncMonitor.GetLatency(latencyWindow)
}

// getAnnouncedSyncLatency returns 0 if the latency is unknown. A disk that has just stalled does not count as fast.
func (m *Member) getAnnouncedSyncLatency() time.Duration {
	latency := m.getSyncLatency()
	if latency.Median == 0 {
		return 0
	}
	return max(latency.Median, latency.Pending)
}

// compareDisks requires mu.
func (m *Member) compareDisks() {
	own, peerLatency, wasSlow := m.getSyncLatency(), time.Duration(0), m.slowDisk.isSlow
	if m.getPeer() != nil {
		peerLatency = m.peer.syncLatency
	}
	m.isDiskSlower = isMuchSlower(own, peerLatency)
	if m.slowDisk.recordLatency(own, peerLatency, m.getTime()); m.slowDisk.isSlow == wasSlow {
		return
	}
	if m.announcementChanged.Broadcast(); wasSlow {
		m.logger.Info("this member's disk is no longer slower than its peer's", "sync_latency", own.Median, "peer_sync_latency", peerLatency)
	} else {
		m.logger.Warn("this member's disk is much slower than its peer's", "sync_latency", own.Median, "peer_sync_latency", peerLatency, "recovery_delay", m.slowDisk.recoveryDelay)
	}
}

// isSlowPeerExcluded reports whether a primary serves without its peer because of that one's disk. It does not if it
// may have to hand over, or in an outage, when the standby has the only other copy of each save.
func (f facts) isSlowPeerExcluded() bool {
	self := f.self
	needsStandby := self.StoreAccess == healthBad || self.DiskSpace == healthBad || self.Copy.IsIndexBehind || f.isOutOfSpace
	return f.peer.GetHasSlowDisk() && !self.HasSlowDisk && !needsStandby
}

// shouldRequestDeparture reports whether a primary asks its slow standby to mark its copy as stale. The primary then needs
// no put to go on, so an outage that begins meanwhile ends no durable handle.
func (f facts) shouldRequestDeparture() bool {
	return f.synchronousSessionNumber != 0 && f.isSlowPeerExcluded() && f.storeSilence < storeTimeout && !f.isStopping
}

// hasSlowStandbyDeparted reports whether the standby of the current session has done that.
func (f facts) hasSlowStandbyDeparted() bool {
	other := f.peer.GetCopy()
	isSameSession := getTimeline(other).GetId() == getTimeline(f.self.Copy).GetId() && other.GetSessionNumber() == f.synchronousSessionNumber
	return f.synchronousSessionNumber != 0 && isSameSession && other.GetStanding() == standingStale && !f.peer.GetIsLeaving()
}

// isStandbyFaster reports whether a primary should hand over because of its own disk.
func (f facts) isStandbyFaster() bool {
	isStoreReachable := f.storeSilence < storeTimeout && f.self.StoreAccess != healthBad && f.peer.StoreAccess != healthBad
	return f.isDiskSlower && !f.peer.HasSlowDisk && isStoreReachable && f.canStandbyReplaceDisk()
}

// isSlowStopOverdue reports whether a slow primary has kept the office without a share for too long.
func (f facts) isSlowStopOverdue() bool {
	return f.self.HasSlowDisk && f.stopDuration >= slowStopTimeout
}

func describeSlowDisk(member string) string {
	return fmt.Sprintf("member %q gets no saves until its disk has recovered, because its syncs were much slower than its peer's", member)
}
