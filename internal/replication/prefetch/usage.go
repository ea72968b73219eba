package prefetch

import (
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/namespace"
)

const (
	// A prefetch counts as wasted if it fails, or is unread after unreadTimeout, or after maxTrackedCount later ones.
	unreadTimeout   = 10 * time.Minute
	maxTrackedCount = 1 << 15
)

// Statistics holds uncompressed sizes since the start. PrefetchedBytes includes those that are neither used nor wasted yet.
type Statistics struct {
	PrefetchedBytes, UsedBytes, WastedBytes int64
}

// usageTracker counts what becomes of prefetched bytes, and holds the site's budget. It is safe for concurrent use.
type usageTracker struct {
	// unread maps a namespace.Key to its *trackedFile. Reads look it up without a lock.
	unread                                  sync.Map
	prefetchedBytes, usedBytes, wastedBytes atomic.Int64
	// debtBytes grows with each prediction. Each byte that a client reads repays one, and one more if it was prefetched.
	debtBytes atomic.Int64

	mu sync.Mutex
	// files has the values of unread, oldest first.
	files []*trackedFile
}

type trackedFile struct {
	key         namespace.Key
	startTime   time.Time
	unreadBytes atomic.Int64
}

// subtractUpTo lowers counter by up to amount, but not below 0, and returns by how much.
func subtractUpTo(counter *atomic.Int64, amount int64) int64 {
	for {
		current := counter.Load()
		if subtracted := min(current, amount); subtracted == 0 || counter.CompareAndSwap(current, current-subtracted) {
			return subtracted
		}
	}
}

func (u *usageTracker) findFile(key namespace.Key) *trackedFile {
	value, _ := u.unread.Load(key)
	file, _ := value.(*trackedFile)
	return file
}

func (u *usageTracker) recordPrefetch(key namespace.Key, sizeBytes int64, now time.Time) *trackedFile {
	u.expireFiles(now)
	u.mu.Lock()
	defer u.mu.Unlock()
	file := u.findFile(key)
	if file == nil {
		file = &trackedFile{key: key, startTime: now}
		u.files = append(u.files, file)
		u.unread.Store(key, file)
	}
	u.prefetchedBytes.Add(sizeBytes)
	file.unreadBytes.Add(sizeBytes)
	return file
}

func (u *usageTracker) recordFailure(file *trackedFile, sizeBytes int64) {
	u.wastedBytes.Add(subtractUpTo(&file.unreadBytes, sizeBytes))
}

func (u *usageTracker) recordRead(key namespace.Key, sizeBytes int64) (wasPrefetched bool) {
	usedBytes := int64(0)
	if file := u.findFile(key); file != nil {
		usedBytes = subtractUpTo(&file.unreadBytes, sizeBytes)
		u.usedBytes.Add(usedBytes)
	}
	subtractUpTo(&u.debtBytes, sizeBytes+usedBytes)
	return usedBytes > 0
}

func (u *usageTracker) expireFiles(now time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for len(u.files) > maxTrackedCount || len(u.files) > 0 && now.Sub(u.files[0].startTime).Abs() >= unreadTimeout {
		u.unread.Delete(u.files[0].key)
		u.wastedBytes.Add(u.files[0].unreadBytes.Swap(0))
		u.files[0], u.files = nil, u.files[1:]
	}
}
