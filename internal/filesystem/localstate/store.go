// Package localstate defines the records that the file system of a gateway keeps for itself in the replica's durable local
// state: their tables and keys, typed access to them, and the indexes that lead to them. The rules that use the records are in
// packages staleness and vfs.
package localstate

import (
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/kv"
)

// Store holds the parts of the local state that are in memory. It is safe for concurrent use.
type Store struct {
	Locks LockIndex

	runtime      platform.Runtime
	site         string
	getSplitTime func() int64
	// decodedRecords is keyed by the first byte of a value of the local state. Those are immutable.
	decodedRecords kv.Cache[*byte, any]
}

// NewStore returns the Store of a gateway of site. The caller then calls Locks.Load. getSplitTime, if not nil, returns when this
// member of a pair began to serve without its peer, in Unix nanoseconds, or 0 unless the peer may have served clients since.
func NewStore(runtime platform.Runtime, site string, getSplitTime func() int64) *Store {
	return &Store{runtime: runtime, site: site, getSplitTime: getSplitTime, decodedRecords: kv.Cache[*byte, any]{MaxBytes: 8 << 20}}
}

// GetAge returns the time since unixNanoseconds.
func (store *Store) GetAge(unixNanoseconds int64) time.Duration {
	return store.runtime.Now().Sub(time.Unix(0, unixNanoseconds))
}

// Transaction is a replica transaction whose local writes require the scope of their keys, and keep Store current.
type Transaction struct {
	*replica.Transaction
	Store *Store
}
