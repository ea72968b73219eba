package kv

import "sync"

// cachedStore is a Store whose Get remembers rows, absent ones included.
type cachedStore struct {
	Store
	values Cache[string, []byte]

	// mu orders the filling of values and its invalidation.
	mu sync.Mutex
	// writeCount is the number of writes that have ended. A row that was read before the last one is not remembered.
	writeCount uint64
}

// WithCache returns store with a cache of maxBytes for Get. All later writes must go through the result.
func WithCache(store Store, maxBytes int) Store {
	return &cachedStore{Store: store, values: Cache[string, []byte]{MaxBytes: maxBytes}}
}

func (s *cachedStore) Get(key []byte) ([]byte, error) {
	if value, isCached := s.values.Get(string(key)); isCached {
		return value, nil
	}
	s.mu.Lock()
	writeCount := s.writeCount
	s.mu.Unlock()
	value, err := s.Store.Get(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && writeCount == s.writeCount {
		s.values.Set(string(key), value, len(key)+len(value))
	}
	return value, err
}

func (s *cachedStore) Write(batch *Batch) error {
	defer s.invalidateRows(batch)
	return s.Store.Write(batch)
}

func (s *cachedStore) Ingest(batch *Batch) error {
	defer s.invalidateRows(batch)
	return s.Store.Ingest(batch)
}

func (s *cachedStore) invalidateRows(batch *Batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writeCount++
	_ = batch.visitOperations(func(kind operationKind, key, _ []byte) error {
		if kind == operationDeleteRange {
			s.values.Clear()
		} else {
			s.values.Remove(string(key))
		}
		return nil
	})
}
