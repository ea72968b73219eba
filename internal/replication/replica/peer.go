package replica

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// EncodeLocalRows encodes rows of the local state for the other member of a pair.
func EncodeLocalRows(rows []*record.LocalWrite) (encoded []byte) {
	for _, row := range rows {
		encoded = protowire.AppendBytes(protowire.AppendBytes(encoded, row.Key), row.Value)
	}
	return encoded
}

// DecodeLocalRows is the inverse of EncodeLocalRows. The rows share the memory of encoded.
func DecodeLocalRows(encoded []byte) (rows []*record.LocalWrite, err error) {
	for len(encoded) > 0 {
		row := &record.LocalWrite{}
		for _, field := range []*[]byte{&row.Key, &row.Value} {
			var length int
			if *field, length = protowire.ConsumeBytes(encoded); length < 0 {
				return nil, fmt.Errorf("%w: row %d of the local state is truncated", record.ErrCorrupt, len(rows))
			}
			encoded = encoded[length:]
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// FindLastChange returns the newest pending change whose journal record precedes endID, or nil.
func (r *Replica) FindLastChange(endID journal.ID) (last *record.Change) {
	r.lockAll()
	defer r.unlockAll()
	r.pending.byID.visitFrom(0, func(_ uint64, change pendingChange) bool {
		if change.journalID != 0 && change.journalID < endID {
			last = change.Change
		}
		return true
	})
	return last
}

// RetireQueues retires the changes of each name whose last change isSelected accepts. The other member of the pair has them.
func (r *Replica) RetireQueues(isSelected func(last *record.Change) bool) error {
	keys := r.ListPendingKeys()
	return r.Reconcile(func(reconciliation *Reconciliation) error {
		for _, key := range keys {
			if queue := reconciliation.GetQueue(key); len(queue) > 0 && isSelected(queue[len(queue)-1]) {
				reconciliation.Retire(queue...)
			}
		}
		return nil
	})
}
