package files

import "sync"

// registry is a map with a mutex. The zero value is empty.
type registry[Key, Value comparable] struct {
	mu      sync.Mutex
	entries map[Key]Value
}

// get returns the value of key, or the zero value.
func (r *registry[Key, Value]) get(key Key) Value {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.entries[key]
}

// add stores value unless key is present, and reports whether it did.
func (r *registry[Key, Value]) add(key Key, value Value) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, isPresent := r.entries[key]; isPresent {
		return false
	}
	if r.entries == nil {
		r.entries = map[Key]Value{}
	}
	r.entries[key] = value
	return true
}

// remove deletes key if it maps to value.
func (r *registry[Key, Value]) remove(key Key, value Value) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.entries[key] == value {
		delete(r.entries, key)
	}
}
