package relay

import (
	"sync"

	"sitefs/internal/storage/cache/lru"
)

// maxRecentPackBytes bounds the memory of a relay's recentPacks.
const maxRecentPackBytes = 128 << 20

// recentPacks has the packs that a relay has last stored, so that a delta of their chunks needs no read from
// the bucket. Only deltas use it, since a reader or a check must see what the bucket has. It is safe for concurrent use.
type recentPacks struct {
	mu     sync.Mutex
	bodies *lru.Map[string, []byte]
}

func newRecentPacks() *recentPacks {
	return &recentPacks{bodies: lru.New[string, []byte](maxRecentPackBytes, nil)}
}

func (r *recentPacks) addPack(key string, body []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bodies.Put(key, body, int64(cap(body)))
}

// findPack returns the whole pack with key, or nil.
func (r *recentPacks) findPack(key string) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bodies.Get(key)
}
