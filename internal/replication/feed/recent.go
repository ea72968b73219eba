package feed

// recentMap holds at least the last capacity distinct keys that were set, and at most twice that.
// Its zero value needs only a capacity. It is not safe for concurrent use.
type recentMap[K comparable, V any] struct {
	capacity          int
	current, previous map[K]V
}

func (m *recentMap[K, V]) get(key K) (V, bool) {
	value, isPresent := m.current[key]
	if !isPresent {
		value, isPresent = m.previous[key]
	}
	return value, isPresent
}

func (m *recentMap[K, V]) set(key K, value V) {
	_, isPresent := m.current[key]
	if !isPresent && (m.current == nil || len(m.current) >= m.capacity) {
		m.previous, m.current = m.current, map[K]V{}
	}
	m.current[key] = value
}
