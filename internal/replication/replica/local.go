package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

const (
	checkpointInterval = time.Second
	// retirementPageSize is the number of records that a checkpoint retires per hold of the journal's lock.
	retirementPageSize = 64
)

// localState is a key-value store whose writes commit in the journal, atomically with a save and
// in the same sync. A write reaches the backing store only after it is durable in the journal.
// Keys that start with a zero byte belong to this package and to package site.
type localState struct {
	store kv.Store
	// recent takes the writes. A checkpoint moves the immutable frozen to the store.
	recent, frozen *writeSet
	// checkpointCount is the number of checkpoints that have begun.
	checkpointCount uint64
	// values caches the store, absent keys included.
	values kv.Cache[string, []byte]
	// retainedIDs holds the journal record of each irreplaceable key in the store. Only checkpoints use it.
	retainedIDs     map[string]journal.ID
	isIrreplaceable func(key []byte) bool
}

// writeSet holds the last write of each key. A nil value is a deletion.
type writeSet struct {
	values     *orderedMap[string, []byte]
	journalIDs []journal.ID
	// retainedIDs holds the record of the last write of each irreplaceable key, or 0 if none is to stay live.
	retainedIDs map[string]journal.ID
}

func newWriteSet(capacity int) *writeSet {
	return &writeSet{values: newOrderedMap[string, []byte](cmp.Less, capacity), retainedIDs: map[string]journal.ID{}}
}

func newLocalState(store kv.Store, isIrreplaceable func(key []byte) bool) *localState {
	return &localState{
		store: store, recent: newWriteSet(0), frozen: newWriteSet(0), values: kv.Cache[string, []byte]{MaxBytes: 8 << 20},
		retainedIDs: map[string]journal.ID{}, isIrreplaceable: isIrreplaceable,
	}
}

func (l *localState) add(writes []*record.LocalWrite, journalIDs []journal.ID) {
	for index, write := range writes {
		l.recent.values.set(string(write.Key), write.Value)
		if l.isIrreplaceable != nil && l.isIrreplaceable(write.Key) {
			l.recent.retainedIDs[string(write.Key)] = 0
			if len(write.Value) > 0 && len(journalIDs) > 0 {
				l.recent.retainedIDs[string(write.Key)] = journalIDs[index]
			}
		}
	}
	l.recent.journalIDs = append(l.recent.journalIDs, journalIDs...)
}

// takeObsoleteIDs returns, in order, the records to retire now that writes are in the store.
func (l *localState) takeObsoleteIDs(writes *writeSet) []journal.ID {
	obsoleteIDs, isRetained := slices.Clone(writes.journalIDs), map[journal.ID]bool{}
	for key, id := range writes.retainedIDs {
		if previousID, exists := l.retainedIDs[key]; exists {
			obsoleteIDs = append(obsoleteIDs, previousID)
		}
		if delete(l.retainedIDs, key); id != 0 {
			l.retainedIDs[key], isRetained[id] = id, true
		}
	}
	slices.Sort(obsoleteIDs)
	return slices.DeleteFunc(obsoleteIDs, func(id journal.ID) bool { return isRetained[id] })
}

// getUnstored returns the value of key if the store may lack it.
func (l *localState) getUnstored(key string) (value []byte, exists bool) {
	if value, exists = l.recent.values.lookup(key); !exists {
		value, exists = l.frozen.values.lookup(key)
	}
	return value, exists
}

// listUnstored returns, in order, the writes in [start, end) that the store may lack.
func (l *localState) listUnstored(start, end []byte) (writes []*record.LocalWrite) {
	for _, set := range [...]*writeSet{l.recent, l.frozen} {
		set.values.visitFrom(string(start), func(key string, value []byte) bool {
			if key >= string(end) {
				return false
			}
			writes = append(writes, &record.LocalWrite{Key: []byte(key), Value: value})
			return true
		})
	}
	slices.SortStableFunc(writes, func(a, b *record.LocalWrite) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(writes, func(a, b *record.LocalWrite) bool { return bytes.Equal(a.Key, b.Key) })
}

func addToBatch(batch *kv.Batch, key, value []byte) {
	if len(value) == 0 {
		batch.Delete(key)
	} else {
		batch.Set(key, value)
	}
}

func appendLocalRecords(records []journal.Record, writes []*record.LocalWrite) ([]journal.Record, error) {
	for _, write := range writes {
		data, err := proto.Marshal(write)
		if err != nil {
			return nil, fmt.Errorf("encode local key %q: %w", write.Key, err)
		}
		records = append(records, journal.Record{Kind: journal.KindLocalWrite, Data: data})
	}
	return records, nil
}

func (r *Replica) replayLocalWrites() error {
	return r.config.Journal.Replay(journal.KindLocalWrite, func(journalID journal.ID, data []byte) error {
		write := &record.LocalWrite{}
		if err := proto.Unmarshal(data, write); err != nil {
			return fmt.Errorf("decode journal record %d: %w", journalID, err)
		}
		r.local.add([]*record.LocalWrite{write}, []journal.ID{journalID})
		return nil
	})
}

// GetLocal returns the value that PutLocal stored for key, or nil. The caller must not modify it.
func (v *View) GetLocal(key []byte) ([]byte, error) {
	local := v.replica.local
	if value, exists := local.getUnstored(string(key)); exists {
		return value, nil
	}
	if value, isCached := local.values.Get(string(key)); isCached {
		return value, nil
	}
	value, err := local.store.Get(key)
	if err == nil {
		local.values.Set(string(key), value, len(key)+len(value))
	}
	return value, err
}

// ScanLocal calls visit for each key with prefix, in order, until it returns false. The slices are
// valid only during the call.
func (v *View) ScanLocal(prefix []byte, visit func(key, value []byte) bool) error {
	return v.ScanLocalRange(prefix, kv.PrefixEnd(prefix), visit)
}

// ScanLocalRange is ScanLocal for the keys in [start, end).
func (v *View) ScanLocalRange(start, end []byte, visit func(key, value []byte) bool) error {
	local := v.replica.local
	writes := local.listUnstored(start, end)
	shouldContinue := true
	visitWrite := func() {
		if write := writes[0]; len(write.Value) > 0 {
			shouldContinue = visit(write.Key, write.Value)
		}
		writes = writes[1:]
	}
	err := local.store.Scan(start, end, func(key, value []byte) bool {
		for shouldContinue && len(writes) > 0 && bytes.Compare(writes[0].Key, key) < 0 {
			visitWrite()
		}
		if shouldContinue && len(writes) > 0 && bytes.Equal(writes[0].Key, key) {
			visitWrite()
		} else if shouldContinue {
			shouldContinue = visit(key, value)
		}
		return shouldContinue
	})
	for err == nil && shouldContinue && len(writes) > 0 {
		visitWrite()
	}
	return err
}

// checkpointLocalState moves the recent writes to the backing store and retires their records.
func (r *Replica) checkpointLocalState(ctx context.Context) error {
	local := r.local
	r.lockAll()
	if local.frozen.values.getCount() == 0 && !r.overflow.hasWrites.Load() {
		local.frozen, local.recent = local.recent, local.frozen
	}
	writes := local.frozen
	local.checkpointCount++
	r.unlockAll()
	if writes.values.getCount() == 0 {
		return nil
	}
	if err := r.SyncInBackground(ctx); errors.Is(err, journal.ErrFull) { // Cached files stay readable on a full disk.
		return nil
	} else if err != nil {
		return err
	}
	var batch kv.Batch
	writes.values.visitFrom("", func(key string, value []byte) bool {
		addToBatch(&batch, []byte(key), value)
		local.values.Set(key, value, len(key)+len(value)) // No reader fills a key of writes from the store.
		return true
	})
	if err := r.config.State.Write(&batch); err != nil {
		return fmt.Errorf("write local state: %w", err)
	}
	if err := r.config.State.Sync(); err != nil {
		return fmt.Errorf("sync local state: %w", err)
	}
	// The writes of one key are in order, so a crash replays none without the later ones.
	for page := range slices.Chunk(local.takeObsoleteIDs(writes), retirementPageSize) {
		r.config.Journal.Retire(page...)
	}
	empty := newWriteSet(writes.values.getCount())
	r.lockAll()
	defer r.unlockAll()
	local.frozen = empty
	return nil
}
