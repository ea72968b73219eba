package kv

import (
	"bytes"
	"errors"
	"sync"

	"github.com/google/btree"
)

type item struct{ key, value []byte }

// memorySnapshot reads a tree that is never modified once it is shared.
type memorySnapshot struct{ tree *btree.BTreeG[item] }

func (s memorySnapshot) Get(key []byte) ([]byte, error) {
	found, _ := s.tree.Get(item{key: key})
	return found.value, nil
}

func (s memorySnapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	s.tree.AscendGreaterOrEqual(item{key: start}, func(found item) bool {
		return (end == nil || bytes.Compare(found.key, end) < 0) && visit(found.key, found.value)
	})
	return nil
}

func (memorySnapshot) Close() error { return nil }

// Memory is a deterministic Store that can simulate power loss.
type Memory struct {
	mu               sync.Mutex
	current, durable memorySnapshot
	// isExclusive is set while nothing else refers to the tree of current, so Write need not copy it.
	isExclusive bool
}

// NewMemory returns an empty store.
func NewMemory() *Memory {
	isLess := func(a, b item) bool { return bytes.Compare(a.key, b.key) < 0 }
	empty := memorySnapshot{btree.NewWithFreeListG(4, isLess, btree.NewFreeListG[item](0))}
	return &Memory{current: empty, durable: empty}
}

// NewSnapshot implements Store.
func (m *Memory) NewSnapshot() Snapshot {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isExclusive = false
	return m.current
}

// Get implements Store.
func (m *Memory) Get(key []byte) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.current.Get(key)
}

// Scan implements Store.
func (m *Memory) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return m.NewSnapshot().Scan(start, end, visit)
}

// Write implements Store.
func (m *Memory) Write(batch *Batch) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.isExclusive {
		// Clone modifies only the copy-on-write context of the source, which readers do not use.
		source := *m.current.tree
		m.current, m.isExclusive = memorySnapshot{source.Clone()}, true
	}
	tree := m.current.tree
	owned := Batch{data: append([]byte{}, batch.data...), operations: batch.operations}
	err := owned.visitOperations(func(kind operationKind, key, value []byte) error {
		switch kind {
		case operationSet:
			tree.ReplaceOrInsert(item{key, value})
		case operationDelete:
			tree.Delete(item{key: key})
		case operationDeleteRange:
			return memorySnapshot{tree.Clone()}.Scan(key, value, func(key, _ []byte) bool {
				tree.Delete(item{key: key})
				return true
			})
		}
		return nil
	})
	return err
}

// Ingest implements Store.
func (m *Memory) Ingest(batch *Batch) error {
	var previousKey []byte
	err := batch.visitOperations(func(kind operationKind, key, _ []byte) error {
		if kind == operationDeleteRange || previousKey != nil && bytes.Compare(previousKey, key) >= 0 {
			return errors.New("ingested batch must hold sets and deletes in increasing key order")
		}
		previousKey = key
		return nil
	})
	if err != nil {
		return err
	}
	return m.Write(batch)
}

// Sync implements Store.
func (m *Memory) Sync() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.durable, m.isExclusive = m.current, false
	return nil
}

// SizeBytes implements Store.
func (m *Memory) SizeBytes() int64 { return 0 }

// Close implements Store. The store stays usable, like a directory that is opened again.
func (m *Memory) Close() error { return nil }

// Crash drops the writes since the last Sync.
func (m *Memory) Crash() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.current, m.isExclusive = m.durable, false
}

// Clone returns an independent copy, including the writes that are not durable yet.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isExclusive = false
	return &Memory{current: m.current, durable: m.durable}
}
