package uploader

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
)

// decidedRaces holds the keys whose replayed changes have won against a head that another gateway stored.
type decidedRaces struct {
	mu   platform.Mutex
	keys map[namespace.Key]bool
}

func (d *decidedRaces) addKey(key namespace.Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.keys == nil {
		d.keys = map[namespace.Key]bool{}
	}
	d.keys[key] = true
}

// HasDecidedRace reports whether the replayed changes of key are known to be unstored, and will replace the head that
// they hide. Their put may still be held, as for the end of a save that only a client can finish.
func (u *Uploader) HasDecidedRace(key namespace.Key) bool {
	u.decidedRaces.mu.Lock()
	defer u.decidedRaces.mu.Unlock()
	return u.decidedRaces.keys[key]
}
