package replica

import (
	"sync/atomic"

	"github.com/google/btree"

	"sitefs/internal/platform"
)

const (
	treeDegree = 16
	// orderBatchSize is the number of unordered keys from which orderBatch orders them.
	orderBatchSize = 64
	visitPageSize  = 8
)

// orderedMap is a map that can be visited in key order. It is safe for concurrent use. Its writers hold
// the lock that stops every reader of the view, so they leave the tree to orderBatch or the next visit.
type orderedMap[K comparable, V any] struct {
	count, unorderedCount atomic.Int64

	// keysMu is acquired before mu.
	keysMu platform.RWMutex
	keys   *btree.BTreeG[K]

	mu     platform.RWMutex
	values map[K]V
	// unordered holds the keys that were added or deleted since keys was updated.
	unordered []K
}

func newOrderedMap[K comparable, V any](isLess btree.LessFunc[K], capacity int) *orderedMap[K, V] {
	return &orderedMap[K, V]{keys: btree.NewG(treeDegree, isLess), values: make(map[K]V, capacity)}
}

func (m *orderedMap[K, V]) getCount() int { return int(m.count.Load()) }

func (m *orderedMap[K, V]) lookup(key K) (value V, exists bool) {
	if m.getCount() == 0 {
		return value, false
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	value, exists = m.values[key]
	return value, exists
}

func (m *orderedMap[K, V]) get(key K) V {
	value, _ := m.lookup(key)
	return value
}

func (m *orderedMap[K, V]) set(key K, value V) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.values[key] = value
	m.recordMembership(key)
}

func (m *orderedMap[K, V]) delete(key K) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.values, key)
	m.recordMembership(key)
}

func (m *orderedMap[K, V]) recordMembership(key K) {
	if count := int64(len(m.values)); m.count.Swap(count) != count {
		m.unordered = append(m.unordered, key)
		m.unorderedCount.Add(1)
	}
}

// orderBatch bounds the work that is left to a visit.
func (m *orderedMap[K, V]) orderBatch() {
	if m.unorderedCount.Load() >= orderBatchSize {
		m.orderKeys()
	}
}

func (m *orderedMap[K, V]) orderKeys() {
	m.keysMu.Lock()
	defer m.keysMu.Unlock()
	m.mu.Lock()
	unordered := m.unordered
	m.unordered = nil
	m.unorderedCount.Store(0)
	m.mu.Unlock()
	for _, key := range unordered {
		if _, exists := m.lookup(key); exists {
			m.keys.ReplaceOrInsert(key)
		} else {
			m.keys.Delete(key)
		}
	}
}

// visitFrom calls visit, in order, for the keys from first until it returns false. It holds no lock during a
// call, so visit may wait for a writer of m.
func (m *orderedMap[K, V]) visitFrom(first K, visit func(K, V) bool) {
	if m.getCount() == 0 {
		return
	}
	if m.unorderedCount.Load() > 0 {
		m.orderKeys()
	}
	var page [visitPageSize + 1]K // The last key starts the next page.
	for count := len(page); count == len(page); first = page[visitPageSize] {
		count = m.copyKeys(page[:], first)
		for _, key := range page[:min(count, visitPageSize)] {
			if value, exists := m.lookup(key); exists && !visit(key, value) {
				return
			}
		}
	}
}

// copyKeys fills page with the keys from first, and returns their number.
func (m *orderedMap[K, V]) copyKeys(page []K, first K) (count int) {
	m.keysMu.RLock()
	defer m.keysMu.RUnlock()
	m.keys.AscendGreaterOrEqual(first, func(key K) bool {
		page[count] = key
		count++
		return count < len(page)
	})
	return count
}
