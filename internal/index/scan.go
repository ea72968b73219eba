package index

import (
	"errors"
	"fmt"
	"sync/atomic"

	"sitefs/internal/kv"
)

// sharedSnapshot is a snapshot that closes with its last reference.
type sharedSnapshot struct {
	kv.Snapshot
	referenceCount atomic.Int64
}

func newSharedSnapshot(snapshot kv.Snapshot) *sharedSnapshot {
	return (&sharedSnapshot{Snapshot: snapshot}).addReference()
}

func (s *sharedSnapshot) addReference() *sharedSnapshot {
	s.referenceCount.Add(1)
	return s
}

// Close releases one reference.
func (s *sharedSnapshot) Close() error {
	if s.referenceCount.Add(-1) > 0 {
		return nil
	}
	return s.Snapshot.Close()
}

// scanTable visits a whole table of the published state. It reads through a view of its own, because
// Publish runs with every client excluded and must not wait for a scan (journal/scale-tree-and-global.md).
func scanTable(x *Index, table byte, visit func(pinned *view, key, row []byte) error) (err error) {
	x.scanMu.RLock()
	defer x.scanMu.RUnlock()
	x.mu.RLock()
	pinned := newView(x.view.slot)
	pinned.snapshot = x.view.snapshot.addReference()
	x.mu.RUnlock()
	prefix := pinned.formatTableKey(table)
	scanErr := pinned.snapshot.Scan(prefix, kv.PrefixEnd(prefix), func(key, row []byte) bool {
		err = visit(pinned, key, row)
		return err == nil
	})
	if err = errors.Join(err, scanErr, pinned.snapshot.Close()); err != nil {
		return fmt.Errorf("list index table %q: %w", table, err)
	}
	return nil
}

func listTable[T any](x *Index, table byte, decode func(pinned *view, key, row []byte) (T, error)) (items []T, err error) {
	err = scanTable(x, table, func(pinned *view, key, row []byte) error {
		item, err := decode(pinned, key, row)
		items = append(items, item)
		return err
	})
	if err != nil {
		return nil, err
	}
	return items, nil
}

func listMessages[T any, P messagePointer[T]](x *Index, table byte) ([]P, error) {
	return listTable(x, table, func(_ *view, key, row []byte) (P, error) { return decodeMessage[T, P](key, row) })
}
