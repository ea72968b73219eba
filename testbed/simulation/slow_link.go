package simulation

import (
	"context"
	"errors"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

// slowLinkProgressInterval is how often a response on a slowLink reports that bytes have arrived.
const slowLinkProgressInterval = 200 * time.Millisecond

// overtakingRate is the fraction of the responses on a slowLink that pass its queue.
const overtakingRate = 0.3

// slowLink is a downlink that carries the packs that a gateway fetches, one request after the other.
type slowLink struct {
	byteDuration time.Duration
	// idleTime is when the queued responses will have arrived.
	idleTime time.Duration
	// receivedBytes counts the responses that have arrived.
	receivedBytes int
}

// receive returns once a response of sizeBytes has arrived. An outage ends it.
func (l *slowLink) receive(ctx context.Context, receiver *process, sizeBytes int) error {
	m := receiver.machine
	duration := time.Duration(sizeBytes) * l.byteDuration
	l.idleTime = max(l.idleTime, m.scheduler.Now()) + duration
	endTime := l.idleTime
	if m.drawChance(overtakingRate) {
		endTime = m.scheduler.Now() + duration
	}
	for m.scheduler.Now() < endTime {
		if m.isCutOff() {
			l.idleTime = 0
			return errors.Join(platform.Sleep(ctx, receiver, requestTimeout), errTimeout)
		}
		objectstore.ReportProgress(ctx)
		objectstore.ReportReceived(ctx)
		if err := platform.Sleep(ctx, receiver, min(endTime-m.scheduler.Now(), slowLinkProgressInterval)); err != nil {
			return err
		}
	}
	l.receivedBytes += sizeBytes
	return nil
}
