package files

import (
	"maps"
	"slices"
	"sync"
)

// maxGenerationEntryCount bounds each generation of a boundedTable.
const maxGenerationEntryCount = 1 << 15

// boundedTable is a map with a mutex that keeps its last two generations of entries. The zero value is empty.
type boundedTable[Key comparable, Value any] struct {
	mu                sync.Mutex
	current, previous map[Key]Value
}

func (t *boundedTable[Key, Value]) add(key Key, value Value) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.current == nil || len(t.current) >= maxGenerationEntryCount {
		t.current, t.previous = map[Key]Value{}, t.current
	}
	t.current[key] = value
}

func (t *boundedTable[Key, Value]) get(key Key) (value Value, exists bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if value, exists = t.current[key]; !exists {
		value, exists = t.previous[key]
	}
	return value, exists
}

func (t *boundedTable[Key, Value]) listValues() []Value {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.AppendSeq(slices.Collect(maps.Values(t.current)), maps.Values(t.previous))
}
