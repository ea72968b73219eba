package link

import (
	"math/rand/v2"
	"time"
)

// A burst loses minBurstLength to maxBurstLength consecutive packets.
const minBurstLength, maxBurstLength = 5, 30

// Bottleneck decides the fate of the packets in one direction of a link: a tail-drop queue or a policer, then random
// loss, the delay and jitter. It reads no clock, so it also serves simulations. It is not safe for concurrent use.
type Bottleneck struct {
	Config Config
	Random *rand.Rand

	// busyUntil is when the queue is empty, or the policer's token bucket full.
	busyUntil           time.Time
	remainingBurstCount int
}

// AdmitPacket returns when a packet that is sent now arrives, unless it is lost.
func (b *Bottleneck) AdmitPacket(sizeBytes int, now time.Time) (deliveryAt time.Time, isDelivered bool) {
	queueDelay := max(b.busyUntil.Sub(now), 0)
	if queueDelay > b.Config.MaxQueueDelay {
		return time.Time{}, false
	}
	b.busyUntil = now.Add(queueDelay + b.Config.ComputeTransmitTime(int64(sizeBytes)))
	departureAt := b.busyUntil
	if b.Config.HasPolicer {
		departureAt = now
	}
	jitter := time.Duration(b.Random.Int64N(int64(b.Config.Jitter/2 + 1)))
	return departureAt.Add(b.Config.RoundTrip/2 + jitter), !b.drawLoss()
}

func (b *Bottleneck) drawLoss() bool {
	if !b.Config.HasBurstLoss {
		return b.Random.Float64() < b.Config.LossRate
	}
	const meanBurstLength = (minBurstLength + maxBurstLength) / 2.0
	if b.remainingBurstCount == 0 && b.Random.Float64() < b.Config.LossRate/meanBurstLength {
		b.remainingBurstCount = minBurstLength + b.Random.IntN(maxBurstLength-minBurstLength+1)
	}
	isLost := b.remainingBurstCount > 0
	b.remainingBurstCount = max(b.remainingBurstCount-1, 0)
	return isLost
}
