package localstate

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/loads"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

const (
	// Lifetime is how long a record outlives its last use.
	Lifetime = loads.Lifetime
	// RefreshInterval is how old a record is before a mere use rewrites its time.
	RefreshInterval = 24 * time.Hour
)

type MessagePointer[T any] interface {
	*T
	proto.Message
}

func Decode[T any, P MessagePointer[T]](key, value []byte) (P, error) {
	message := P(new(T))
	if err := record.Decode(value, message); err != nil {
		return nil, fmt.Errorf("decode local record %q: %w", key, err)
	}
	return message, nil
}

// Get returns nil if key is absent.
func Get[T any, P MessagePointer[T]](view *replica.View, key []byte) (P, error) {
	value, err := view.GetLocal(key)
	if err != nil || len(value) == 0 {
		return nil, err
	}
	return Decode[T, P](key, value)
}

// GetShared is Get for a record that many opens read. The caller must not modify the result.
func GetShared[T any, P MessagePointer[T]](store *Store, view *replica.View, key []byte) (P, error) {
	value, err := view.GetLocal(key)
	if err != nil || len(value) == 0 {
		return nil, err
	}
	if decoded, isCached := store.decodedRecords.Get(&value[0]); isCached {
		return decoded.(P), nil
	}
	const decodedBytesPerByte = 4
	message, err := Decode[T, P](key, value)
	if err == nil {
		store.decodedRecords.Set(&value[0], message, decodedBytesPerByte*len(value))
	}
	return message, err
}

// Scan calls visit for each record with prefix. The key is valid only during the call.
func Scan[T any, P MessagePointer[T]](view *replica.View, prefix []byte, visit func(key []byte, message P)) error {
	return ScanIf(view, prefix, func(_, _ []byte) bool { return true }, visit)
}

// ScanIf is Scan for the records whose encoding mayMatch accepts. It decodes no others.
func ScanIf[T any, P MessagePointer[T]](view *replica.View, prefix []byte, mayMatch func(key, encoded []byte) bool, visit func(key []byte, message P)) error {
	var decodeErr error
	err := view.ScanLocal(prefix, func(key, value []byte) bool {
		if !mayMatch(key, value) {
			return true
		}
		var message P
		if message, decodeErr = Decode[T, P](key, value); decodeErr == nil {
			visit(key, message)
		}
		return decodeErr == nil
	})
	if err != nil {
		return err
	}
	return decodeErr
}

// PutLocal also requires the scope of key.
func (t *Transaction) PutLocal(key, value []byte) {
	switch key[0] {
	case LoadTable, SuspendedTable, LockTable, NameTable, RecentDeleteTable, TimeTable:
		_ = t.RequireScope(binary.BigEndian.Uint64(key[1:]))
	case PathTable: // A path has one directory at a time.
	case DocumentTable, StreamTable: // A document is in one directory at a time.
	case FlushedTable, DeletedTable: // A draft belongs to one node.
	case RecheckTable, DelayedTable: // A review belongs to one save.
	default:
		_ = t.RequireScope(replica.AllDirectories)
	}
	if key[0] == LockTable {
		key, value := slices.Clone(key), slices.Clone(value)
		t.OnCommit(func() { t.Store.Locks.applyWrite(key, value) })
	}
	t.Transaction.PutLocal(key, value)
}

func (t *Transaction) PutRecord(key []byte, message proto.Message) {
	t.PutLocal(key, record.Encode(message))
}

// IsExpired allows for RefreshInterval, by which the time of a record may trail its last use.
func (store *Store) IsExpired(recordTime int64) bool {
	return store.GetAge(recordTime) > Lifetime+RefreshInterval
}

// GetLoadRecord returns the record that the device of client has made at key in this office, or nil. It is shared.
func (store *Store) GetLoadRecord(view *replica.View, key namespace.Key, client Client) (*record.LoadRecord, error) {
	return GetShared[record.LoadRecord](store, view, MakeLoadKey(key, client))
}

func GetRecordDataID(loaded *record.LoadRecord) uint64 { return cmp.Or(loaded.DataId, loaded.SaveId) }
