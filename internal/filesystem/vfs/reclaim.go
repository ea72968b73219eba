package vfs

import (
	"context"
	"errors"
)

// ErrHandleLost means that a handle of an earlier process cannot be continued, because a request that was
// answered through it may have been lost.
var ErrHandleLost = errors.New("answered requests of the handle may have been lost")

// ReclaimableHandle is implemented by the handles of live files, their named streams, and directories.
type ReclaimableHandle interface {
	Handle
	// StoreRecord makes the handle outlive the process, with serverRecord, which is opaque and replaces any earlier
	// one. Call it after OpenData, and again before answering a request that changes serverRecord. Like an answered
	// write, the record survives a kill and a takeover once the call returns, and is synced within about a second.
	// It costs one system call and, in a pair, one round trip to the standby.
	//
	// Close, Abort and a nil serverRecord remove the record. So at an orderly stop or a handover, the file server
	// must leave the handle open, unless StoreRecord has failed. The error is errors.ErrUnsupported if the volume's
	// format has no such records.
	StoreRecord(ctx context.Context, serverRecord []byte) error
	// ConfirmState makes what the handle's device has learned or been refused survive as StoreRecord does. Call it before
	// answering a query of the size, and before failing a change of data. After an error, the next process may continue
	// the handle without that. It may block, and does nothing unless the handle's session has a record.
	ConfirmState() error
}

// HandleRecoverer is implemented by a FileSystem whose handles are ReclaimableHandles.
type HandleRecoverer interface {
	// TakeRecoveredHandles returns the handles that had a record when the previous process or primary ended, in the
	// order of their first StoreRecord. The caller owns them, and later calls return none. Call it once the site is
	// ready, and before the first client.
	//
	// isComplete is the proof that every answered write and StoreRecord has survived. Without it, each handle has
	// ErrHandleLost, and records may be outdated or missing.
	TakeRecoveredHandles() (handles []RecoveredHandle, isComplete bool)
}

// RecoveredHandle is a handle of an earlier process.
type RecoveredHandle struct {
	// ServerRecord is the last surviving argument of StoreRecord.
	ServerRecord []byte
	Client       Client
	// Handle is nil if Err is set. Otherwise it is open as it was, with its record and its DataOptions: a writer has
	// its session with every answered write, and a reader its pinned version. It has followed the renames and remote
	// saves since. The file server keeps it as a disconnected open, and calls RestoreLock for its locks. If the
	// client does not return, Abort makes a cut-off save of the unflushed writes. A pending delete of the file stays
	// pending, for the file server to carry out.
	Handle ReclaimableHandle
	// RestoreLock is set with Handle. It is LockRange for a lock that was granted before, so it merges no writes.
	RestoreLock func(offset, length uint64)
	// HasChanged says that the file's current data may differ from what the handle read, so that the client must
	// not keep its cache. The events of such changes precede the file server's Subscribe.
	HasChanged    bool
	RemoteChanges RemoteChanges
	// Err says why the handle cannot be reclaimed. Its surviving unflushed writes are a cut-off save already.
	Err error
	// DiscardRecord is set with Err. Until it is called, each later process lists the record again, with an Err.
	DiscardRecord func()
}

var (
	_ HandleRecoverer   = (*Volume)(nil)
	_ ReclaimableHandle = (*fileHandle)(nil)
	_ ReclaimableHandle = (*directoryHandle)(nil)
)
