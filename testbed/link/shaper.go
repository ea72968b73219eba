package link

import (
	"sync"
	"sync/atomic"
	"time"
)

// bulkWakeInterval batches the wake-ups of a saturated link.
const bulkWakeInterval = 250 * time.Microsecond

// shaper is one direction of a link: a round-robin transmitter followed by a
// delay line. Transmission is computed in virtual time, so a late wake-up
// neither lowers the rate nor accumulates as delay.
type shaper struct {
	config         Config
	timer          *preciseTimer
	deliveredBytes atomic.Int64

	mu sync.Mutex
	// activeFlows holds exactly the flows with queued segments, in service order.
	activeFlows []*flow
	// busyUntil is when the last scheduled segment leaves the transmitter.
	busyUntil time.Time
	// inFlight is ordered by deliveryAt.
	inFlight []segment
}

func newShaper(config Config) (*shaper, error) {
	timer, err := newPreciseTimer()
	if err != nil {
		return nil, err
	}
	s := &shaper{config: config, timer: timer}
	go func() {
		for timer.wait() {
			s.mu.Lock()
			s.advanceAndRearm(time.Now())
			s.mu.Unlock()
		}
	}()
	return s, nil
}

func (s *shaper) close() { s.timer.close() }

func (s *shaper) enqueueSegments(f *flow, segments []segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.queueSegments(f, segments, now)
	s.advanceAndRearm(now)
}

func (s *shaper) queueSegments(f *flow, segments []segment, now time.Time) {
	// Decisions that were due before now must not see the new segments.
	s.transmitSegments(now)
	if s.busyUntil.Before(now) {
		s.busyUntil = now
	}
	if len(f.queued) == 0 && len(segments) > 0 {
		s.activeFlows = append(s.activeFlows, f)
	}
	f.queued = append(f.queued, segments...)
	for _, segment := range segments {
		f.queuedBytes += len(segment.data)
		f.unsentBytes += len(segment.data)
	}
}

// transmitSegments schedules every segment whose transmission starts by now.
func (s *shaper) transmitSegments(now time.Time) {
	for len(s.activeFlows) > 0 && !s.busyUntil.After(now) {
		f := s.activeFlows[0]
		s.activeFlows = s.activeFlows[1:]
		next := f.queued[0]
		f.queued = f.queued[1:]
		if len(f.queued) > 0 {
			s.activeFlows = append(s.activeFlows, f)
		}
		f.queuedBytes -= len(next.data)
		if f.queuedBytes < queueBytes {
			f.hasSpace.Signal()
		}
		s.busyUntil = s.busyUntil.Add(s.config.ComputeTransmitTime(int64(len(next.data))))
		next.deliveryAt = s.busyUntil.Add(s.config.RoundTrip / 2)
		s.inFlight = append(s.inFlight, next)
	}
}

func (s *shaper) advanceAndRearm(now time.Time) {
	s.transmitSegments(now)
	for len(s.inFlight) > 0 && !s.inFlight[0].deliveryAt.After(now) {
		next := s.inFlight[0]
		s.inFlight[0] = segment{}
		s.inFlight = s.inFlight[1:]
		next.flow.delivered = append(next.flow.delivered, next)
		select {
		case next.flow.hasDelivery <- struct{}{}:
		default:
		}
	}
	switch {
	case len(s.activeFlows) > 0:
		s.timer.reset(bulkWakeInterval)
	case len(s.inFlight) > 0:
		s.timer.reset(s.inFlight[0].deliveryAt.Sub(now))
	}
}
