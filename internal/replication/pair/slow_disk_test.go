package pair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/storage/syncprobe"
)

const fastSync, slowSync = 2 * time.Millisecond, 200 * time.Millisecond

func newLatency(duration time.Duration) syncprobe.Latency {
	return syncprobe.Latency{Low: duration, Median: duration, High: duration}
}

func TestOnlyMuchSlowerDiskCountsAsSlow(t *testing.T) {
	assert.True(t, isMuchSlower(newLatency(slowSync), fastSync))
	assert.False(t, isMuchSlower(newLatency(slowSync), slowSync/2), "both are slow")
	assert.False(t, isMuchSlower(newLatency(syncprobe.SlowLatency-1), fastSync), "slower, but fast enough")
	assert.False(t, isMuchSlower(syncprobe.Latency{Low: fastSync, Median: time.Second, High: time.Second}, fastSync), "bursts of load")
	assert.False(t, isMuchSlower(newLatency(slowSync), 0), "the peer is an earlier release")
}

func TestRelapseDoublesRecoveryDelay(t *testing.T) {
	var tracker slowDiskTracker
	now := time.Duration(0)
	measureExclusion := func(latency, peerLatency time.Duration) time.Duration {
		startTime := now
		for tracker.recordLatency(newLatency(slowSync), fastSync, now); tracker.isSlow && now-startTime < relapseWindow; {
			now += time.Second
			tracker.recordLatency(newLatency(latency), peerLatency, now)
		}
		return now - startTime
	}
	for _, factor := range []time.Duration{1, 2, 4, 8, 16, 32, 64, 64} {
		assert.Equal(t, factor*minRecoveryDelay, measureExclusion(fastSync, fastSync))
	}
	now += relapseWindow
	assert.Equal(t, minRecoveryDelay, measureExclusion(slowSync, slowSync), "the peer has become as slow")
	assert.Equal(t, relapseWindow, measureExclusion(syncprobe.SlowLatency-1, fastSync), "just below the limit")
}

func TestDecisionsAboutSlowDisk(t *testing.T) {
	slowSelf := func(f *facts) { f.isDiskSlower, f.self.HasSlowDisk = true, true }
	slowPeer := func(f *facts) { f.peer.HasSlowDisk = true }
	for _, test := range []struct {
		name     string
		expected action
		changes  []change
	}{
		{"slow standby that still trusts its copy", actionNone, []change{slowPeer}},
		{"it is asked to depart", actionMarkStale, []change{viewFromStandby, setRole(RoleStandby), func(f *facts) { f.peer.RequestsDeparture = true }}},
		{"it has departed", actionDropStandby, []change{slowPeer, func(f *facts) { f.peer.Copy.Standing = standingStale }}},
		{"its announcement precedes the session", actionNone, []change{func(f *facts) { f.peer.Copy.Standing, f.peer.Copy.SessionNumber = standingStale, 2 }}},
		{"slow primary", actionStop, []change{slowSelf}},
		{"the same, still closing", actionNone, []change{slowSelf, func(f *facts) { f.isStopping, f.stopDuration = true, slowStopTimeout-1 }}},
		{"the same, closing for too long", actionAbandon, []change{slowSelf, func(f *facts) { f.isStopping, f.stopDuration = true, slowStopTimeout }}},
		{"the same, but recovered", actionNone, []change{func(f *facts) { f.self.HasSlowDisk = true }}},
		{"the same in an outage", actionNone, []change{slowSelf, loseStore(storeTimeout)}},
		{"the same with a closed share", actionNone, []change{slowSelf, func(f *facts) { f.isShareClosed = true }}},
		{"the same while unprotected", actionNone, []change{slowSelf, func(f *facts) { f.self.UnprotectedReason = "behind" }}},
		{"its standby lacks the store", actionNone, []change{slowSelf, func(f *facts) { f.peer.StoreAccess = healthBad }}},
		{"its standby's disk is full", actionNone, []change{slowSelf, func(f *facts) { f.peer.DiskSpace = healthBad }}},
		{"both are slow", actionNone, []change{slowSelf, slowPeer}},
	} {
		assert.Equal(t, test.expected, decideAction(newFacts(test.changes...)), test.name)
	}

	assert.True(t, newFacts(slowPeer).shouldRequestDeparture())
	assert.False(t, newFacts(slowPeer, loseStore(storeTimeout)).shouldRequestDeparture(), "in an outage")
	assert.False(t, newFacts(slowPeer, func(f *facts) { f.self.DiskSpace = healthBad }).shouldRequestDeparture(), "beside a full disk")

	waitForSession := func(f *facts) {
		f.self.Copy.Standing, f.peer.Role, f.peer.Copy.Standing, f.synchronousSessionNumber = standingSole, string(RoleWaiting), standingStale, 0
	}
	assert.False(t, needsSession(newFacts(waitForSession, slowPeer)))
	assert.True(t, needsSession(newFacts(waitForSession, slowPeer, slowSelf)), "both are slow")
	assert.True(t, needsSession(newFacts(waitForSession, slowPeer, func(f *facts) { f.self.StoreAccess = healthBad })), "in an outage")
}
