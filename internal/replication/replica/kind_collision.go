package replica

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A pending file hides a stored directory of its name, and a pending directory a stored file. The apply function gives
// the directory a conflict name only once the pending change is stored, which a long upload delays.

// collisionSet holds the names at which that may have begun.
type collisionSet struct {
	mu   sync.Mutex
	keys map[namespace.Key]bool
	// isComplete is unset after a start or a snapshot, when any pending name may collide.
	isComplete atomic.Bool
}

func (s *collisionSet) addKey(key namespace.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.keys == nil {
		s.keys = map[namespace.Key]bool{}
	}
	s.keys[key] = true
}

// TakeCollisionKeys returns the names that a file and a directory may have come to share since the last call.
func (r *Replica) TakeCollisionKeys() []namespace.Key {
	if !r.collisions.isComplete.Swap(true) {
		r.scanForCollisions()
	}
	r.collisions.mu.Lock()
	defer r.collisions.mu.Unlock()
	keys := slices.SortedFunc(maps.Keys(r.collisions.keys), namespace.CompareKeys)
	r.collisions.keys = nil
	return keys
}

// findCollidingDirectory returns the directory that shares key with a live file, or nil.
func (v *View) findCollidingDirectory(key namespace.Key) (*record.Directory, error) {
	node, err := v.Lookup(key)
	if err != nil || !namespace.IsLive(node.Version) {
		return nil, err
	}
	if node.Directory != nil {
		return node.Directory, nil
	}
	directory, err := v.replica.config.Index.GetSubdirectory(key)
	if v.replica.overlay.byID[directory.GetId()] != nil { // A pending operation has taken it from the name.
		return nil, err
	}
	return directory, err
}

// scanForCollisions examines every pending name, and holds the locks for only one at a time.
func (r *Replica) scanForCollisions() {
	keys := r.ListPendingKeys()
	r.mu.RLock()
	r.overlay.byName.visitAll(func(item keyed[*record.Directory]) bool {
		keys = append(keys, item.key)
		return true
	})
	r.mu.RUnlock()
	for _, key := range keys {
		_ = r.Read(func(view *View) error { // The plan of the name meets the same error.
			stored, err := r.config.Index.GetSubdirectory(key)
			if stored == nil && r.overlay.byName.get(key) == nil {
				return err
			}
			directory, err := view.findCollidingDirectory(key)
			if directory != nil {
				r.collisions.addKey(key)
			}
			return err
		})
	}
}

// ResolveCollision gives the directory that shares key with a file, if any, a conflict name.
func (r *Reconciliation) ResolveCollision(key namespace.Key) error {
	directory, err := r.findCollidingDirectory(key)
	if directory == nil || err != nil {
		return err
	}
	site := r.replica.config.Site
	if stored, err := r.replica.config.Index.GetSubdirectory(key); err != nil {
		return err
	} else if stored.GetId() == directory.Id {
		site = stored.Site
	}
	for number := 1; ; number++ {
		name := namespace.ConflictDirectoryName(directory.Name, site, number)
		if node, err := r.Lookup(namespace.NewKey(key.DirectoryID, name)); err != nil {
			return err
		} else if !node.IsLive() {
			return r.MoveDirectory(directory.Id, key.DirectoryID, name, "")
		}
	}
}
