// Package kv is an ordered key-value store, on disk (Pebble) or in memory (for the simulation).
package kv

import (
	"bytes"
	"slices"
)

// Reader reads a store or a snapshot of one. It is safe for concurrent use.
type Reader interface {
	// Get returns nil if key is absent. The caller must not modify the value.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys in [start, end) in order, until visit returns false. A nil end is
	// unbounded. The slices are valid during the call. visit may call the store.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
}

// Snapshot is an immutable state of a Store.
type Snapshot interface {
	Reader
	Close() error
}

// Store is an ordered key-value store.
type Store interface {
	Reader
	// Write applies batch atomically. Writes become durable in order, at the latest with Sync.
	Write(batch *Batch) error
	// Ingest is Write for a large batch of sets and deletes in strictly increasing key order.
	Ingest(batch *Batch) error
	// Sync blocks until all earlier writes are durable.
	Sync() error
	NewSnapshot() Snapshot
	// SizeBytes returns the disk space in use.
	SizeBytes() int64
	// Close releases the store. All snapshots must be closed first.
	Close() error
}

type operationKind uint8

const (
	operationSet operationKind = iota
	operationDelete
	operationDeleteRange
)

type operation struct {
	kind             operationKind
	keyEnd, valueEnd int // Offsets in Batch.data.
}

// Batch is a list of writes. The zero value is empty. Its methods copy their arguments.
type Batch struct {
	data       []byte
	operations []operation
}

// Set stores value at key.
func (b *Batch) Set(key, value []byte) { b.add(operationSet, key, value) }

// Delete removes key.
func (b *Batch) Delete(key []byte) { b.add(operationDelete, key, nil) }

// DeleteRange removes the keys in [start, end). end must not be nil.
func (b *Batch) DeleteRange(start, end []byte) { b.add(operationDeleteRange, start, end) }

// Len returns the number of writes.
func (b *Batch) Len() int { return len(b.operations) }

// Reset empties the batch and keeps its memory.
func (b *Batch) Reset() { b.data, b.operations = b.data[:0], b.operations[:0] }

// Grow reserves memory for byteCount more bytes of keys and values.
func (b *Batch) Grow(byteCount int) { b.data = slices.Grow(b.data, byteCount) }

func (b *Batch) add(kind operationKind, key, value []byte) {
	b.data = append(append(b.data, key...), value...)
	b.operations = append(b.operations, operation{kind, len(b.data) - len(value), len(b.data)})
}

func (b *Batch) visitOperations(visit func(kind operationKind, key, value []byte) error) error {
	offset := 0
	for _, operation := range b.operations {
		key, value := b.data[offset:operation.keyEnd:operation.keyEnd], b.data[operation.keyEnd:operation.valueEnd:operation.valueEnd]
		if err := visit(operation.kind, key, value); err != nil {
			return err
		}
		offset = operation.valueEnd
	}
	return nil
}

type keySeeker interface {
	seekKeys(keys [][]byte) ([][]byte, error)
}

// NewBulkSnapshot is NewSnapshot for reading much of a store once. On Pebble it has a block cache of
// its own, so that it evicts nothing that other readers use.
func NewBulkSnapshot(store Store) (Snapshot, error) {
	if store, isPebble := store.(*Pebble); isPebble {
		return store.openCheckpoint()
	}
	return store.NewSnapshot(), nil
}

// GetSorted is Get for keys in increasing order. On Pebble, nearby keys share the search.
func GetSorted(reader Reader, keys [][]byte) (values [][]byte, err error) {
	if store, canSeek := reader.(keySeeker); canSeek && len(keys) > 0 {
		return store.seekKeys(keys)
	}
	values = make([][]byte, len(keys))
	for index := 0; index < len(keys) && err == nil; index++ {
		values[index], err = reader.Get(keys[index])
	}
	return values, err
}

// PrefixEnd returns the smallest key above all keys that start with prefix, or nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			end := bytes.Clone(prefix[:index+1])
			end[index]++
			return end
		}
	}
	return nil
}
