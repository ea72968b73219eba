// Package files executes the SMB2 commands of a disk share on a vfs.FileSystem. It owns the state
// that SMB adds to a file system: opens, share modes, byte-range locks, leases, oplocks, durable
// handles and change notification. The connection layer owns everything else, and calls
// Server.Execute for each command on a disk tree.
package files

import (
	"context"
	"log/slog"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/smb/quota"
	"sitefs/internal/server/smb/wire"
)

// Config configures a Server. Zero limits and timeouts select the defaults.
type Config struct {
	FileSystem vfs.FileSystem
	Logger     *slog.Logger
	// Runtime provides the clock, randomness, tasks and waits. Nil means platform.System.
	Runtime platform.Runtime
	// StateDisk holds the list of opens with unflushed writes for the next process. If it is nil, the
	// list is only in memory.
	StateDisk platform.Disk
	// BootSalt must change whenever StateDisk loses unsynced writes without a reboot.
	BootSalt string
	// MayLackPeerState, if not nil, reports whether the other member of a pair may have records of unflushed
	// writes that have not been passed to MergeUnflushedWrites. It must not block.
	MayLackPeerState func() bool
	// HasRemoteSharingConflict, if not nil, reports whether another site's share mode forbids reading and writing the file
	// at path. sharesWrites says that the new open admits other writers. It must not block.
	HasRemoteSharingConflict func(path string, sharesWrites bool) bool
	// MaxOpensPerSession limits the handles of one session.
	MaxOpensPerSession int
	// BreakTimeout limits the wait for the acknowledgement of a lease or oplock break.
	BreakTimeout time.Duration
}

// Share is a directory of the volume that clients connect to.
type Share struct {
	Name string
	// Path is the share's root as a vfs path. The empty path is the volume root.
	Path     string
	ReadOnly bool
}

// Connection is implemented by the connection layer, once per transport connection. Values must be
// comparable.
type Connection interface {
	// SendBreak queues an unsolicited OPLOCK_BREAK message with the given body. It never blocks and
	// never calls into Server. sessionID is zero for a lease break. The message is sent after every
	// reply for which Execute has already returned.
	SendBreak(sessionID uint64, body []byte)
}

// Exchange is implemented by the connection layer for the request being executed. Its methods are
// called on the goroutine that called Execute, with no lock held, and may be called repeatedly.
type Exchange interface {
	// PrepareToBlock announces a file system call that usually takes at most a disk sync but may wait
	// for the network. The connection keeps serving other requests, and sends an interim reply if
	// the request turns out to be slow.
	PrepareToBlock()
	// AcquireBulkPermit follows PrepareToBlock in a request that is part of a large transfer. It waits
	// until few enough of those run that the other requests find a free processor.
	AcquireBulkPermit()
	// GoAsync announces a wait of unbounded length: a break, a lock or a change notification. The
	// connection sends the interim reply now and keeps serving other requests. The context ends when
	// the client cancels the request or the connection is lost. A status other than success means
	// that the request may not wait, and becomes its result.
	GoAsync() (context.Context, wire.Status)
	// HoldBreaks makes the breaks that are sent from now on follow the reply, which must be a successful
	// CREATE response with a lease or an oplock. It never blocks.
	HoldBreaks()
	// Disconnect closes the connection, so that the request gets no answer.
	Disconnect()
}

// Identity describes the client and the user of a session.
type Identity struct {
	Connection Connection
	SessionID  uint64
	Dialect    wire.Dialect
	Client     vfs.Client
	// PreviousSessionID is the session that the client has lost, at any server, or 0.
	PreviousSessionID uint64
	// OffersPOSIX means that the client offered the POSIX extensions of SMB 3.1.1, as the Linux kernel always does.
	OffersPOSIX bool
	// Memory is the user's account for the memory of handles, locks and watchers.
	Memory *quota.Account
	// MaxTransactSize, MaxReadSize and MaxWriteSize are the negotiated limits in bytes.
	MaxTransactSize, MaxReadSize, MaxWriteSize uint32
}

// GetsPersistentHandles reports whether the client is offered continuous availability. That makes Linux reclaim its idle
// handles at once. It would make Windows flush each write, and macOS do without leases.
func (i Identity) GetsPersistentHandles() bool { return i.OffersPOSIX }

// Request is one command on a disk tree. The connection layer may reuse it, and its buffers, once
// Execute has returned.
type Request struct {
	// Context ends when the connection is lost.
	Context  context.Context
	Exchange Exchange
	Tree     *Tree
	// Token is the session's current token, which re-authentication replaces.
	Token   *security.Token
	Command wire.Command
	// Message is the request from the start of its SMB2 header to the end of its body.
	Message []byte
	// IsRelated makes the command use FileID in place of the ID in Message.
	IsRelated bool
	// FileID is carried from one member of a compound to the next. Execute sets it to the ID that
	// the command used or created.
	FileID wire.FileID
	// Reply is the output buffer. Execute appends the response body, whose offsets assume that it
	// directly follows a 64-byte header. If Execute appends nothing, the connection layer adds the
	// empty error body. Execute grows the buffer if its capacity is too small.
	Reply []byte
}

// OpenInfo describes an open for an administrator.
type OpenInfo struct {
	ID        uint64
	SessionID uint64
	Share     string
	Path      string
	Stream    string
	User      string
	Address   string
	// Access and ShareAccess are the granted access mask and the share mode.
	Access, ShareAccess uint32
	// Caching is the lease or oplock state, as a subset of "RWH".
	Caching   string
	LockCount int
	OpenedAt  time.Time
	// IsDisconnected marks a durable handle that waits for its client to reconnect.
	IsDisconnected bool
}

// EndReason says why a session ends.
type EndReason int

// Reasons for Session.End.
const (
	// EndLogoff aborts the session's handles. Durable handles wait for a reconnect.
	EndLogoff EndReason = iota + 1
	// EndConnectionLost aborts the session's handles. Durable handles wait for a reconnect. It also
	// applies to a session that PreviousSessionId replaces or that an administrator ends.
	EndConnectionLost
)
