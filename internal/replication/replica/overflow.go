package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

const overflowPrefix = "\x00overflow/"

// overflowQueue holds, in order, the local writes that a full journal could not take yet. They wait in
// the backing store under keys of their own, and enter the journal before any later local write. So
// every other key of the store gets its value from a journal record.
type overflowQueue struct {
	// mu is acquired before Replica.mu.
	mu sync.Mutex
	// writes alternates between a waiting write and the deletion of its key in the store.
	writes    []*record.LocalWrite
	hasWrites atomic.Bool
	// lastNumber is that of the last key, and syncedNumber that of the last one known to be durable.
	lastNumber, syncedNumber atomic.Uint64
}

func (q *overflowQueue) add(write *record.LocalWrite, number uint64) (key []byte) {
	key = binary.BigEndian.AppendUint64([]byte(overflowPrefix), number)
	q.writes = append(q.writes, write, &record.LocalWrite{Key: key})
	q.hasWrites.Store(true)
	return key
}

// loadOverflow follows replayLocalWrites, which hides the keys of the writes that are in the journal.
func (r *Replica) loadOverflow() (err error) {
	start := []byte(overflowPrefix)
	for _, deletion := range r.local.listUnstored(start, kv.PrefixEnd(start)) { // It would hide a reused key too.
		r.overflow.lastNumber.Store(binary.BigEndian.Uint64(deletion.Key[len(start):]))
	}
	scanErr := (&View{replica: r}).ScanLocal(start, func(key, value []byte) bool {
		write, number := &record.LocalWrite{}, binary.BigEndian.Uint64(key[len(start):])
		if err = record.Decode(value, write); err == nil {
			r.overflow.add(write, number)
			r.overflow.lastNumber.Store(max(number, r.overflow.lastNumber.Load()))
			r.local.add([]*record.LocalWrite{write}, nil)
		}
		return err == nil
	})
	return errors.Join(err, scanErr)
}

// commitToOverflow commits a transaction that has only local writes.
func (t *Transaction) commitToOverflow() error {
	r, q := t.replica, &t.replica.overflow
	q.mu.Lock()
	defer q.mu.Unlock()
	var batch kv.Batch
	number := q.lastNumber.Load()
	for _, write := range t.localWrites {
		number++
		batch.Set(q.add(write, number), record.Encode(write))
	}
	err := r.config.State.Write(&batch)
	q.lastNumber.Store(number)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.local.add(t.localWrites, nil)
	t.runEffects()
	return err
}

// journalOverflow moves the waiting writes to the journal. The caller holds writerMu.
func (r *Replica) journalOverflow() error {
	q := &r.overflow
	if !q.hasWrites.Load() {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	records, err := appendLocalRecords(nil, q.writes)
	if err != nil {
		return err
	}
	journalIDs, err := r.config.Journal.Append(records...)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.local.add(q.writes, journalIDs)
	q.writes = nil
	q.hasWrites.Store(false)
	return nil
}

// retryOverflow is journalOverflow for a replica that has no other local writes.
func (r *Replica) retryOverflow() error {
	r.writerMu.RLock()
	defer r.writerMu.RUnlock()
	if err := r.journalOverflow(); !errors.Is(err, journal.ErrFull) {
		return err
	}
	return nil
}

func (r *Replica) syncOverflow() error {
	number := r.overflow.lastNumber.Load()
	if number == r.overflow.syncedNumber.Load() {
		return nil
	}
	if err := r.config.State.Sync(); err != nil {
		return fmt.Errorf("sync local state: %w", err)
	}
	r.overflow.syncedNumber.Store(number)
	return nil
}
