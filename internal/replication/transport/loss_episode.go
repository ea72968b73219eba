package transport

import "time"

const (
	// Runs of losses that are further apart than both of these do not show that the bottleneck was full between them.
	maxRunGapDuration, maxRunGapBytes = 5 * time.Millisecond, 64 * fullShardBytes
	// A delivery rate needs several of the pacer's batches, and several packets.
	minEpisodeDuration, minEpisodeBytes = 6 * time.Millisecond, 16 * fullShardBytes
)

// lossEpisode measures the delivery rate from loss to loss. A policer's token bucket is empty at both, so its burst
// size does not inflate the result.
type lossEpisode struct {
	// These are sums over the gaps between the starts of runs. pacedDuration is what the bytes take at the pacer's rate.
	sentBytes, deliveredBytes uint64
	duration, pacedDuration   time.Duration
	// maxQueueDelay is the longest before a run.
	maxQueueDelay time.Duration
	// lastRun is the first packet of the last run. pendingBytes have been delivered since.
	lastRun      departure
	pendingBytes uint64
}

// addOutcome takes packet, which follows previous.
func (e *lossEpisode) addOutcome(packet, previous *sentPacket) {
	if !packet.isLost {
		e.pendingBytes += uint64(packet.sizeBytes)
		return
	} else if previous.isLost {
		return
	}
	gap, isSameBurst := packet.sendTime-e.lastRun.sendTime, e.lastRun.sentBytes != 0 && e.lastRun.burstNumber == packet.burstNumber
	if isSameBurst && (gap <= maxRunGapDuration || e.pendingBytes <= maxRunGapBytes) {
		sentBytes, pacedRate := packet.sentBytes-e.lastRun.sentBytes, packet.pacedRate
		if packet.isProbe {
			pacedRate *= probeGain
		}
		e.sentBytes, e.deliveredBytes = e.sentBytes+sentBytes, e.deliveredBytes+e.pendingBytes
		e.duration, e.pacedDuration = e.duration+gap, e.pacedDuration+time.Duration(float64(sentBytes)/pacedRate*float64(time.Second))
	}
	e.lastRun, e.pendingBytes = packet.departure, 0
	e.maxQueueDelay = max(e.maxQueueDelay, previous.queueDelay)
}

func (e *lossEpisode) hasDeliveryRate() bool {
	return e.getDuration() >= minEpisodeDuration && e.sentBytes >= minEpisodeBytes
}

// getDuration prefers the pacer's time, because a batch has one send time. That is too short if the host could not keep up.
func (e *lossEpisode) getDuration() time.Duration {
	return max(e.pacedDuration, e.duration-maxBurstDuration)
}

func (e *lossEpisode) getDeliveryRate() float64 {
	return float64(e.deliveredBytes) / e.getDuration().Seconds()
}

func (e *lossEpisode) getLossRate() float64 {
	return 1 - float64(e.deliveredBytes)/float64(e.sentBytes)
}
