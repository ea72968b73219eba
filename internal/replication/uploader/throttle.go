package uploader

import (
	"maps"
	"sync"
	"time"
)

// Uploads outrank new saves. If plans wait for the processor while saves are unstored, each device may begin only one
// save per interval. That slows the heaviest writers first, and never one that saves less than once a second. Plans do
// no network I/O, so neither a slow link nor an outage delays them. See journal/back-pressure.md.

const (
	// throttlePeriod is the time between two adjustments of the interval.
	throttlePeriod = 250 * time.Millisecond
	// A period is starved if its mean plan delay exceeds maxPlanDelay, and the oldest pending change maxUnthrottledAge.
	maxPlanDelay      = 20 * time.Millisecond
	maxUnthrottledAge = 2 * time.Second

	minSaveInterval = time.Millisecond
	maxSaveInterval = time.Second
	// saveBurstCount is the number of saves that a device may begin ahead of its interval. One save of a document can
	// create several files.
	saveBurstCount = 4
	// throttleLifetime ends a throttle that no plan has confirmed.
	throttleLifetime = 3 * time.Second
)

// ThrottleStatistics describes the slowing of writers.
type ThrottleStatistics struct {
	// SaveInterval is the least mean time between the saves of one device, or 0 if writers are not slowed.
	SaveInterval time.Duration
	// PlanDelay is the mean time that the uploads of the last period waited for their first plan.
	PlanDelay time.Duration
	// DelayedSaveCount counts since the start of the process. LastDelayTime is when it last grew.
	DelayedSaveCount int64
	LastDelayTime    time.Time
}

// throttle has no clock of its own. The zero value slows nobody.
type throttle struct {
	mu sync.Mutex
	ThrottleStatistics
	// dueTimes holds, by device, when its saves so far would have begun at SaveInterval. It is nil while that is 0.
	dueTimes map[[16]byte]time.Time
	// calmPeriodCount is the number of periods since the last starved one.
	calmPeriodCount int

	periodStartTime time.Time
	planCount       int
	planDelaySum    time.Duration
}

// recordPlan adds the delay of a plan to the period, and reports whether the caller must call adjustInterval.
func (t *throttle) recordPlan(now time.Time, delay time.Duration) (hasPeriodEnded bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.planCount++
	t.planDelaySum += max(delay, 0)
	if now.Sub(t.periodStartTime).Abs() < throttlePeriod {
		return false
	}
	t.PlanDelay = t.planDelaySum / time.Duration(t.planCount)
	t.periodStartTime, t.planCount, t.planDelaySum = now, 0, 0
	return true
}

// adjustInterval sets the interval for the period that begins at now.
func (t *throttle) adjustInterval(now time.Time, oldestPendingAge time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	isStarved := t.PlanDelay > maxPlanDelay && oldestPendingAge > maxUnthrottledAge
	isLimiting := now.Sub(t.LastDelayTime).Abs() < throttlePeriod+t.SaveInterval
	t.calmPeriodCount++
	switch {
	case isStarved && isLimiting:
		t.SaveInterval, t.calmPeriodCount = t.SaveInterval*5/4, 0
	case isStarved:
		t.SaveInterval, t.calmPeriodCount = max(3*t.SaveInterval, minSaveInterval), 0
	case isLimiting: // The steps grow, so the longest interval ends within 5 s.
		t.SaveInterval -= t.SaveInterval * time.Duration(t.calmPeriodCount) / 20
	default:
		t.SaveInterval /= 2
	}
	if t.SaveInterval = min(t.SaveInterval, maxSaveInterval); t.SaveInterval < minSaveInterval {
		t.SaveInterval, t.dueTimes = 0, nil
	}
	maps.DeleteFunc(t.dueTimes, func(_ [16]byte, dueTime time.Time) bool { return dueTime.Before(now) })
}

// reserveSave returns how long device must wait before the save that it begins at now.
func (t *throttle) reserveSave(now time.Time, device [16]byte) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.expire(now); t.SaveInterval == 0 {
		return 0
	}
	if t.dueTimes == nil {
		t.dueTimes = map[[16]byte]time.Time{}
	}
	burst := saveBurstCount * t.SaveInterval
	// The bound holds for a device with many requests in flight, and after the clock was set back.
	lead := min(max(t.dueTimes[device].Sub(now), 0), burst+maxSaveInterval)
	t.dueTimes[device] = now.Add(lead + t.SaveInterval)
	if lead <= burst {
		return 0
	}
	t.DelayedSaveCount, t.LastDelayTime = t.DelayedSaveCount+1, now
	return lead - burst
}

func (t *throttle) expire(now time.Time) {
	if now.Sub(t.periodStartTime).Abs() > throttleLifetime {
		t.SaveInterval, t.PlanDelay, t.dueTimes = 0, 0, nil
	}
}

func (t *throttle) getStatistics(now time.Time) ThrottleStatistics {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expire(now)
	return t.ThrottleStatistics
}

// ReserveSave returns how long device must wait before it begins a save, unless the store is unreachable.
func (u *Uploader) ReserveSave(device [16]byte) time.Duration {
	return u.throttle.reserveSave(u.config.Runtime.Now(), device)
}

// recordPlanDelay runs after the first plan of a task that got its turn at startTime.
func (u *Uploader) recordPlanDelay(startTime time.Time) {
	if now := u.config.Runtime.Now(); u.throttle.recordPlan(now, now.Sub(startTime)) {
		u.throttle.adjustInterval(now, u.config.Replica.Statistics().OldestPendingAge)
	}
}
