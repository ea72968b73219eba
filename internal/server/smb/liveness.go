package smb

import "time"

const (
	// livenessTimeout is how long a client that obstructs another may leave TCP unanswered. A Windows server waits as long for
	// the acknowledgement of a break. It spans minUnansweredProbeCount of the listener's keep-alive probes.
	livenessTimeout = 35 * time.Second
	// minUnansweredProbeCount includes one probe that may still be in flight.
	minUnansweredProbeCount = 2
)

// peerSilence is TCP's record of a peer that does not answer. It is zero if that is unknown.
type peerSilence struct {
	// duration is the time since the peer's last segment, and probeCount the keep-alive probes and retransmissions in it.
	duration   time.Duration
	probeCount int
}

// provesUnreachable reports whether the peer has answered none of the probes since atStart, which is livenessTimeout earlier.
// So an outage that ended before atStart does not count.
func (s peerSilence) provesUnreachable(atStart peerSilence) bool {
	return s.duration >= livenessTimeout && s.probeCount >= atStart.probeCount+minUnansweredProbeCount
}

// CheckLiveness implements files.LivenessChecker.
func (s *session) CheckLiveness() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.connections {
		if !c.isCheckingLiveness.Swap(true) {
			atStart := c.socket.getPeerSilence()
			time.AfterFunc(livenessTimeout, func() { c.finishLivenessCheck(atStart) })
		}
	}
}

func (c *connection) finishLivenessCheck(atStart peerSilence) {
	defer c.isCheckingLiveness.Store(false)
	if silence := c.socket.getPeerSilence(); silence.provesUnreachable(atStart) {
		c.logger.Warn("closing the connection of an unreachable client whose share mode refuses another client", "silence_duration", silence.duration)
		c.isUnreachable.Store(true)
		c.abort()
	}
}
