package slab

import "sitefs/internal/storage/kv"

// Observer learns what a second Store needs to hold the same items. Its methods run under the Store's lock,
// so they must not block or call the Store.
type Observer interface {
	// OnItemUsed reports an item that was added, or that now counts as reused.
	OnItemUsed(key Key)
	OnPinChanged(name string)
}

func (s *Store) reportUse(key Key) {
	if s.config.Observer != nil {
		s.config.Observer.OnItemUsed(key)
	}
}

// reportAdded follows the commit, so that the observer can read the items.
func (s *Store) reportAdded(items []FileItem) {
	for _, item := range items {
		s.reportUse(item.Key)
	}
}

// Peek is Get that does not count as a use.
func (s *Store) Peek(key Key) ([]byte, bool) {
	found, exists := s.getLocation(key)
	data := make([]byte, found.checksums.Size)
	return data, exists && s.files.Read(found.fileID, found.checksums, found.offset, data, 0) == nil
}

// ListKeys returns up to maxCount keys from start on, in order.
func (s *Store) ListKeys(start Key, maxCount int) (keys []Key, err error) {
	prefix := makeKey(tableLocation, nil)
	err = s.config.KV.Scan(makeKey(tableLocation, start[:]), kv.PrefixEnd(prefix), func(key, _ []byte) bool {
		keys = append(keys, Key(key[len(prefix):]))
		return len(keys) < maxCount
	})
	return keys, err
}

// GetPin returns the keys of the last SetPin of name.
func (s *Store) GetPin(name string) ([]Key, error) {
	joined, err := s.config.KV.Get(makeKey(tablePin, []byte(name)))
	return SplitKeys(joined), err
}

// IsReused reports whether the next eviction would keep key.
func (s *Store) IsReused(key Key) bool {
	found, _ := s.getLocation(key)
	return found.isReused
}

// MarkReused makes key, if it is present, count as reused whatever its age.
func (s *Store) MarkReused(key Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setReused(key)
}
