// Package lru is a map that is limited by the total cost of its values.
package lru

import "container/list"

// Map drops its least recently used values, but never the last one. It is not safe for concurrent use.
type Map[K comparable, V any] struct {
	maxCost, totalCost int64
	onRemove           func(V)
	elements           map[K]*list.Element
	order              list.List
}

type item[K comparable, V any] struct {
	key   K
	value V
	cost  int64
}

// New returns an empty Map. onRemove, if not nil, receives every value that leaves it.
func New[K comparable, V any](maxCost int64, onRemove func(V)) *Map[K, V] {
	return &Map[K, V]{maxCost: maxCost, onRemove: onRemove, elements: map[K]*list.Element{}}
}

// Get returns the value of key, or the zero value.
func (m *Map[K, V]) Get(key K) (value V) {
	if element := m.elements[key]; element != nil {
		m.order.MoveToFront(element)
		value = element.Value.(item[K, V]).value
	}
	return value
}

// Put sets the value of key.
func (m *Map[K, V]) Put(key K, value V, cost int64) {
	m.Remove(key)
	m.elements[key] = m.order.PushFront(item[K, V]{key, value, cost})
	for m.totalCost += cost; m.totalCost > m.maxCost && m.order.Len() > 1; {
		m.Remove(m.order.Back().Value.(item[K, V]).key)
	}
}

// Remove deletes key if it is present.
func (m *Map[K, V]) Remove(key K) {
	if element := m.elements[key]; element != nil {
		removed := m.order.Remove(element).(item[K, V])
		delete(m.elements, key)
		m.totalCost -= removed.cost
		if m.onRemove != nil {
			m.onRemove(removed.value)
		}
	}
}

// Clear deletes every key.
func (m *Map[K, V]) Clear() {
	for m.order.Len() > 0 {
		m.Remove(m.order.Back().Value.(item[K, V]).key)
	}
}
