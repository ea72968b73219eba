package feed

import (
	"cmp"
	"context"
	"slices"
	"time"

	"sitefs/internal/platform"
)

const (
	// connectGracePeriod is how long a starting gateway waits for a sequencer before it uses the bucket.
	connectGracePeriod = 1500 * time.Millisecond
	// unhealthyTimeouts is how many fail-over timeouts a gateway stays with a blocked or silent sequencer if
	// there is no other. The usual cause is the store or the site's own link, which going direct would not avoid.
	unhealthyTimeouts = 4
	// A fail-over sends every commit in flight again, which can overload the next sequencer, while the
	// abandoned one falls idle and looks healthy. So a sequencer that is abandoned repeatedly is avoided for
	// a time that doubles up to maxPenaltyDoublings times, even if that leaves only the bucket.
	maxPenaltyDoublings = 6
	// penaltyResetTimeouts is how many fail-over timeouts an abandonment is remembered for.
	penaltyResetTimeouts = 120
	// penaltyDecayTimeouts is how many fail-over timeouts of healthy use cancel one abandonment. A sequencer that
	// has taken the repeated commits was not overloaded by them, and the bucket alone costs far more.
	penaltyDecayTimeouts = 2
)

// penalty counts the recent times that a gateway has abandoned one sequencer.
type penalty struct {
	count    int
	lastTime time.Time
}

// addPenalty counts the abandonment of s, unless nothing shows that the gateway's own link and the store have worked meanwhile.
func (c *Client) addPenalty(s *session, hasAlternative bool) {
	if !hasAlternative && !c.hasResponseWithin(c.runtime.Now().Sub(s.healthyTime).Abs()-c.tuning.getFailoverTimeout()) {
		return
	}
	p := &c.penalties[s.index]
	if !isWithin(c.runtime, p.lastTime, penaltyResetTimeouts*c.tuning.getFailoverTimeout()) {
		p.count = 0
	}
	p.count -= int(max(s.healthyTime.Sub(s.activationTime), 0) / (penaltyDecayTimeouts * c.tuning.getFailoverTimeout()))
	p.count, p.lastTime = min(max(p.count, 0)+1, maxPenaltyDoublings), c.runtime.Now()
}

func (c *Client) isPenalized(s *session) bool {
	p := c.penalties[s.index]
	return p.count > 1 && isWithin(c.runtime, p.lastTime, c.tuning.getFailoverTimeout()<<p.count)
}

// isCandidate reports whether s may be selected.
func (c *Client) isCandidate(s *session) bool {
	if !s.isHealthy || s == c.active {
		return s.isHealthy
	}
	return !c.isPenalized(s) && !slices.ContainsFunc(c.sessions, func(other *session) bool { return c.mayCompeteWith(s, other) })
}

// mayCompeteWith reports whether using s could make it compete with other, which may be nil.
func (c *Client) mayCompeteWith(s, other *session) bool {
	if other == nil {
		return false
	}
	appendDifference := c.follower.countRecentAppends(other.sequencerID) - c.follower.countRecentAppends(s.sequencerID)
	if isOtherPreferred := cmp.Or(appendDifference, s.index-other.index) > 0; !isOtherPreferred {
		return false
	}
	// In a stall of this gateway or of its link, the sessions fall silent and recover in any order.
	timeout := c.tuning.getFailoverTimeout()
	wasOtherHealthyAsLong := other.healthyTime.Equal(other.responseTime) && s.responseTime.Sub(other.responseTime) < timeout/2
	hasJustRecovered := isWithin(c.runtime, s.healthySince, timeout)
	// If this gateway avoids a healthy sequencer that the other sites use, it reaches that one through the inbox.
	return wasOtherHealthyAsLong || hasJustRecovered || other.isHealthy
}

func (c *Client) getActiveSession() *session {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.active
}

func (c *Client) isConnecting() bool {
	return len(c.config.Sequencers) > 0 && c.counters.failovers.Load() == 0 && isWithin(c.runtime, c.startTime, connectGracePeriod)
}

// watchSessions notices sequencers that have become silent, and has heartbeats sent. One timer serves
// all of that, because waking threads is most of what an idle gateway does.
func (c *Client) watchSessions(ctx context.Context) error {
	for {
		if err := platform.Sleep(ctx, c.runtime, c.tuning.HeartbeatInterval); err != nil {
			return err
		}
		c.selectSequencer()
		c.mu.Lock()
		for _, s := range c.sessions {
			if s != nil {
				s.isHeartbeatDue = true
			}
		}
		c.mu.Unlock()
		c.outgoing.Broadcast()
	}
}

// selectSequencer makes the best session active. Among healthy sequencers it prefers the one that
// appended most of the last batches, then the configured order. All sites see the same batches, so
// they converge on one sequencer, and stay with it when a preferred one returns.
func (c *Client) selectSequencer() {
	c.mu.Lock()
	defer c.mu.Unlock()
	timeout := c.tuning.getFailoverTimeout()
	var best, fallback *session
	bestAppendCount := -1
	for _, s := range c.sessions {
		if s == nil {
			continue
		}
		if !isWithin(c.runtime, s.responseTime, c.tuning.getSessionTimeout()) && !isWithin(c.runtime, s.startTime, c.tuning.getSessionTimeout()) {
			s.close()
		}
		if !isWithin(c.runtime, s.responseTime, timeout) {
			s.isHealthy = false
		}
		if s == c.active && isWithin(c.runtime, s.healthyTime, unhealthyTimeouts*timeout) {
			fallback = s
		}
		if appendCount := c.follower.countRecentAppends(s.sequencerID); c.isCandidate(s) && appendCount > bestAppendCount {
			best, bestAppendCount = s, appendCount
		}
	}
	if best == nil {
		best = fallback
	}
	hasChanged := best != c.active
	for _, s := range c.sessions {
		if s != nil && s.isAbandoned != (!s.isHealthy && s != best) {
			s.isAbandoned, hasChanged = !s.isAbandoned, true
		}
	}
	if best != c.active {
		c.activate(best)
	}
	if hasChanged {
		c.progress.Broadcast()
	}
}

// activate switches to s, or to bucket-only mode if s is nil. The caller holds mu.
func (c *Client) activate(s *session) {
	if c.active != nil {
		c.counters.failovers.Add(1)
		if !c.active.isHealthy {
			c.addPenalty(c.active, s != nil)
		}
	}
	if c.active = s; s == nil {
		c.logger.Warn("no sequencer is available; using the bucket only")
	} else {
		s.activationCount, s.activationTime = s.activationCount+1, c.runtime.Now()
		c.logger.Info("using a sequencer", "sequencer", s.index+1)
	}
	c.outgoing.Broadcast()
	c.follower.pollRequested.Broadcast()
}

// resendSubmissions makes the active session start again from the first unapplied submission.
func (c *Client) resendSubmissions() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.active != nil {
		c.active.activationCount++
		c.outgoing.Broadcast()
	}
}

// countRecentAppends returns how many of the last batches sequencerID appended.
func (f *follower) countRecentAppends(sequencerID uint64) (count int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range f.activity.sequencerIDs {
		if id == sequencerID && id != 0 {
			count++
		}
	}
	return count
}
