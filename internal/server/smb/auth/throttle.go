package auth

import (
	"sync"
	"time"
)

const (
	throttleWindow     = time.Minute
	addressLimitFactor = 10
	maxThrottleEntries = 1 << 16
)

// logonThrottle counts wrong passwords in fixed windows. Counting per address keeps one client from
// locking a user out everywhere.
type logonThrottle struct {
	limit int

	mu          sync.Mutex
	windowStart time.Time
	failures    map[throttleKey]int
}

// throttleKey has an empty user for the total of an address.
type throttleKey struct{ address, user string }

// attemptLogon calls verify unless a limit is reached, and counts its failure. It holds the lock
// meanwhile, so that parallel attempts cannot exceed the limit.
func (t *logonThrottle) attemptLogon(now time.Time, address, user string, verify func() error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.windowStart) >= throttleWindow {
		t.windowStart, t.failures = now, map[throttleKey]int{}
	}
	userKey, addressKey := throttleKey{address, user}, throttleKey{address: address}
	if t.failures[userKey] >= t.limit || t.failures[addressKey] >= t.limit*addressLimitFactor || len(t.failures) >= maxThrottleEntries {
		return ErrLockedOut
	}
	err := verify()
	if err != nil {
		t.failures[userKey]++
		t.failures[addressKey]++
	}
	return err
}
