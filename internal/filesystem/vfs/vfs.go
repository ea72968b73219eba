// Package vfs is the protocol-neutral file system of one site: paths, handles, working copies
// and change events. Package staleness judges its saves. A file server adds access checks, share modes, byte-range locks
// and leases on top, keyed by NodeID.
//
// Paths are slash-separated and relative to the volume root, which is "". Names compare by
// namespace.FoldName. Times are 100-nanosecond intervals since 1601-01-01 UTC.
package vfs

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/storage/cache"
)

// Errors that a file server maps to protocol status codes. Any other error is an I/O failure.
var (
	ErrNotFound       = errors.New("name not found")
	ErrPathNotFound   = errors.New("parent directory not found")
	ErrExists         = errors.New("name exists")
	ErrNotDirectory   = errors.New("not a directory")
	ErrIsDirectory    = errors.New("is a directory")
	ErrNotEmpty       = errors.New("directory not empty")
	ErrInvalidName    = errors.New("invalid name")
	ErrInvalidMove    = errors.New("directory cannot move into itself")
	ErrDiskFull       = staleness.ErrDiskFull
	ErrTooLarge       = errors.New("file too large")
	ErrStreamLimit    = fmt.Errorf("%w: limit of named streams", ErrTooLarge)
	ErrUnavailable    = staleness.ErrUnavailable
	ErrStaleHandle    = errors.New("handle was invalidated by a newer version")
	ErrIncompleteSave = errors.New("an earlier write of the save was refused or discarded")
	ErrReadOnly       = errors.New("read-only version")
	ErrClosed         = errors.New("handle is closed")
)

// Limits. A longer or deeper path is an ErrInvalidName, and more data is an ErrTooLarge.
const (
	MaxPathBytes = 32767
	MaxPathDepth = localstate.MaxPathDepth
	MaxFileSize  = cache.MaxContentBytes
	// MaxStreamCount and MaxStreamBytes bound all named streams of one file together.
	MaxStreamCount = 128
	MaxStreamBytes = 32 << 20
	// MaxDirectoryStreamBytes bounds all named streams of one directory together.
	MaxDirectoryStreamBytes = 64 << 10
	// MaxMetadataBytes bounds a security descriptor, and the extended attributes of a file.
	MaxMetadataBytes = 128 << 10
)

// FileSystem is safe for concurrent use.
type FileSystem interface {
	// Open returns a handle for metadata operations. It never uses the network.
	Open(ctx context.Context, client Client, path string, options OpenOptions) (Handle, error)
	// Stat describes a path without opening it.
	Stat(client Client, path string) (Info, error)
	// Subscribe calls listener for every later local and remote change, in order, after the change
	// is visible and with no lock held. The listener must not block.
	Subscribe(listener func(Event)) (cancel func())
	// RecordNotification tells the file system that client was just notified of a change to path, so
	// that a previewer's read does not count as loading the file.
	RecordNotification(client Client, path string)
	// RecordConnection starts to fetch what the client's user has loaded in other offices. It does not block.
	RecordConnection(client Client)
	// WaitForBacklog returns once the client's user may add an unstored change, or fails with ErrDiskFull.
	// A file server calls it before it changes a name or metadata. beginsSave is set for creating and overwriting.
	WaitForBacklog(ctx context.Context, client Client, beginsSave bool) error
	// Space returns the capacity and free space to report to clients.
	Space() (totalBytes, freeBytes int64)
}

// AnyDescendant follows the path of a directory in a notification that does not say which file changed.
const AnyDescendant = staleness.AnyDescendant

// Client identifies who reads and saves, for load records and authorship.
type Client = localstate.Client

// NodeID identifies a file or directory while any handle to it is open. It follows local renames and
// survives another site's save. Another file that takes the name has its own. All streams of a file share it.
type NodeID uint64

// OpenOptions controls FileSystem.Open.
type OpenOptions struct {
	// Stream selects a named stream of a file or directory.
	Stream string
	// Create creates the name or stream if it is absent. A new file is visible at this site at once
	// and becomes a version when it is flushed or closed.
	Create bool
	// Directory makes Create create a directory.
	Directory bool
	// IsForSave says that the client may create, write or delete the name. Like Create, it lets the
	// client use the old path of a directory that another site renamed.
	IsForSave bool
	// IsForCreate says that the client will take the name if it is absent, with Directory for a directory.
	// IsForRemoval says that it will delete or rename it. An old path serves those only as steps of a file's save.
	IsForCreate, IsForRemoval bool
	// FollowsOwnTemporaryFile opens the conflict copy of the client's temporary file if that has just lost
	// its name to another site's, so that its save does not go on with the other site's content.
	FollowsOwnTemporaryFile bool
	// Attributes and SecurityDescriptor apply to a created file or directory.
	Attributes         uint32
	SecurityDescriptor []byte
	// AsOf, if not zero, opens the read-only state of the path at that time. It uses the network.
	AsOf time.Time
	// IsVersionsPath opens a path that contains VersionsDirectoryName. Like AsOf, it gives a HistoryHandle.
	IsVersionsPath bool
}

// DataOptions controls Handle.OpenData.
type DataOptions struct {
	// Write makes the handle share the file's working copy. Otherwise it reads one version for its
	// whole life, unless ShareWorkingCopy is set.
	Write bool
	// ShareWorkingCopy makes a read-only handle see the writes of this site's other handles.
	ShareWorkingCopy bool
	// Truncate empties the stream. For the unnamed stream it also removes the named streams.
	Truncate bool
	// RepeatsTruncation says that the client goes on with a Flush and a Truncate to 0 that no application asked for.
	RepeatsTruncation bool
	// DeniesReaders says that the share mode keeps other handles from reading the stream. Flushed writes
	// then stay hidden from other sites until the handle is closed or nothing is written for 20 seconds.
	DeniesReaders bool
	// CacheKey, if not zero, names the client cache (lease key) behind the handle. Older read-only
	// handles with the same key and another version fail with ErrStaleHandle from now on.
	CacheKey [16]byte
	// Replaces, if not nil, is a handle of the same stream whose readers go on through this one, which needs Write. It
	// then gets the data that Replaces would get with ShareWorkingCopy, or fails as the reads of that do.
	Replaces FileHandle
	// MayRead, if set, decides whether the client may get an earlier version that has another security descriptor.
	MayRead func(securityDescriptor []byte) bool
}

// Handle is an open file, stream or directory. It is safe for concurrent use. Flush, Close, Rename,
// Remove and SetMetadata return only when their effect is durable, except that the metadata of an
// unflushed working copy becomes durable with that copy.
type Handle interface {
	Node() NodeID
	// WasCreated reports whether Open created the name or stream.
	WasCreated() bool
	// Path returns the current path, without the stream name.
	Path() string
	// Info describes what the handle sees. Size is that of the handle's stream.
	Info() (Info, error)

	// OpenData prepares the handle for ReadAt and, with options.Write, for WriteAt, Truncate and
	// CopyRange. It may wait for the network. Calling it again can add ShareWorkingCopy.
	OpenData(ctx context.Context, options DataOptions) error
	// ReadAt returns fewer than len(buffer) bytes only at the end of the stream, with a nil error.
	ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error)
	WriteAt(ctx context.Context, data []byte, offset int64) error
	Truncate(ctx context.Context, size int64) error
	// ZeroRange is WriteAt with length zeros, which take no space.
	ZeroRange(ctx context.Context, offset, length int64) error
	// CopyRange copies from source into this handle.
	CopyRange(ctx context.Context, source Handle, sourceOffset, offset, length int64) error
	Flush(ctx context.Context) error
	// LockRange and UnlockRange announce the exclusive byte-range locks that the file server has granted
	// and is about to release. One that was taken for an update hides it as DataOptions.DeniesReaders does.
	LockRange(offset, length uint64)
	UnlockRange(ctx context.Context, offset, length uint64)

	SetMetadata(ctx context.Context, change MetadataChange) error
	// Rename moves the file or directory. With replace it replaces an existing file.
	Rename(ctx context.Context, newPath string, replace bool) error
	// RenameStream renames the handle's stream. The empty name is the unnamed stream.
	RenameStream(ctx context.Context, newName string, replace bool) error
	// Remove deletes the handle's named stream, file or empty directory now.
	Remove(ctx context.Context) error

	// List returns up to limit children whose folded names sort after that of afterName.
	List(afterName string, limit int) ([]Info, error)
	// ListVersionTimes returns the times that OpenOptions.AsOf offers for this path, newest first.
	ListVersionTimes(ctx context.Context) ([]time.Time, error)

	// Close makes a version of what was written through the handle or its client cache, unless another handle
	// hides the file's update.
	Close(ctx context.Context) error
	// Abort closes the handle of a disconnected client. Flushed data becomes a version; unflushed
	// writes are kept for an administrator and never replace the last version.
	Abort(ctx context.Context) error
}

// DirectoryHandle is the Handle of a live directory.
type DirectoryHandle interface {
	Handle
	// WaitForArrivals precedes a listing. After a start, or if the store is failing their fetches, it waits for a few seconds
	// for the new versions of cached files that isListed accepts, and calls prepareToBlock before each wait.
	WaitForArrivals(ctx context.Context, isListed func(foldedName string) bool, prepareToBlock func())
	// RecordListing precedes the delivery of page, a sorted result of List or Stat, to a client. From then on, no open gets
	// a version earlier than those of the entries that isListed accepts. An entry whose next version is arriving gets
	// a Fallback, which the device's read-only opens then get too. It waits only for an overdue version that was not being fetched.
	RecordListing(ctx context.Context, page []Info, isListed func(foldedName string) bool, prepareToBlock func()) error
}

// FileHandle is the Handle of a live file or of one of its named streams.
type FileHandle interface {
	Handle
	// WaitForArrival is DirectoryHandle.WaitForArrivals for an open without data. If it returns true, Info may have changed.
	WaitForArrival(ctx context.Context, prepareToBlock func()) (wasArriving bool)
	// RecordQuery is DirectoryHandle.RecordListing for a result of Info. It does nothing after OpenData.
	RecordQuery(ctx context.Context, info *Info, prepareToBlock func()) error
	// RecordSkippedWrite announces a refused write that a valid update may omit. A flush without it succeeds, and reports the version that it replaces.
	RecordSkippedWrite(offset, length int64)
	// RecordRefusedWrite and RecordRefusedResize announce a change that the file server has refused itself.
	// The save in progress then fails, unless the client repeats the change.
	RecordRefusedWrite(offset, length int64)
	RecordRefusedResize(size int64)
	// CloseDeferred is Close for a CLOSE that no application may be waiting for. It saves nothing that the client
	// cache has written through other handles.
	CloseDeferred(ctx context.Context) error
	// HasUnsavedChanges reports whether the handle's device has changes of its stream that no flush or close has saved.
	HasUnsavedChanges() bool
	// LeaveCache makes later handles with the same CacheKey independent of this one. Its client must cache nothing.
	LeaveCache()
	// IsPinned reports whether the handle reads one version, as it does again once another client begins a new save.
	IsPinned() bool
	// FollowAppends lets a pinned handle read the file's current data, if that only extends its own. It may wait for the network.
	FollowAppends()
	// IsOvertaken reports whether a save through another working copy has replaced the data that the handle reads.
	IsOvertaken() bool
	// RecordPossibleLoad announces that the client may take the handle's data from its cache, with no read.
	RecordPossibleLoad()
	// IsInvalidated reports whether reads fail with ErrStaleHandle.
	IsInvalidated() bool
	// ListDataRanges may wait for the network if mayFetch is set. Holes that it does not know count as data.
	ListDataRanges(ctx context.Context, mayFetch bool) DataRanges
	// IdentifyData describes the data that the handle started from, or else the data that it would read.
	IdentifyData() (DataIdentity, error)
}

// PendingDeleteRecorder is implemented by the handles of live files and directories.
type PendingDeleteRecorder interface {
	// SetPendingDelete durably records that deleter's delete waits for a last close, so that a restart carries it out. It
	// is of the handle's named stream if isStream is set, else of the file or directory. The file server calls it with
	// nil once the delete is done or cancelled.
	SetPendingDelete(ctx context.Context, isStream bool, deleter *Client) error
}

// DataIdentity tells the saves of a file's data apart, also across restarts.
type DataIdentity struct {
	// DataID is zero for an empty file.
	DataID uint64
	// IsOwn means that the handle's client wrote the data.
	IsOwn bool
}

// Info describes a file or directory.
type Info struct {
	Name string
	// ListedName is the name to show to clients, which opens the same file. Only Stat and the List of a live directory set it.
	ListedName string
	// FileID is unique, at least 2^32 except for the root, and stable across renames and restarts.
	FileID      uint64
	IsDirectory bool
	Size        int64
	// HoleBytes are known to be unallocated. Only Stat and the List of a live directory set it.
	HoleBytes int64
	// Attributes holds the FILE_ATTRIBUTE bits that were set. The directory bit is not stored.
	Attributes                                      uint32
	CreationTime, AccessTime, WriteTime, ChangeTime int64
	// SecurityDescriptor is self-relative, shared and read-only. Nil means that none was stored.
	SecurityDescriptor []byte
	// ExtendedAttributes is opaque to the file system.
	ExtendedAttributes []byte
	Streams            []StreamInfo
	// Fallback is set if Size and WriteTime are those of a cached version that opens get in place of the current one.
	Fallback *FallbackInfo
}

// FallbackInfo describes such a version. A file server calls Info.RemoveFallback for a client that may not read it.
type FallbackInfo struct {
	SecurityDescriptor      []byte
	headSize, headWriteTime int64
}

// StreamInfo describes a named stream.
type StreamInfo struct {
	Name string
	Size int64
}

// MetadataChange sets its non-nil fields. WriteAt and Truncate set WriteTime and ChangeTime to the
// current time unless the handle has KeepWriteTime.
type MetadataChange struct {
	Attributes                                      *uint32
	CreationTime, AccessTime, WriteTime, ChangeTime *int64
	SecurityDescriptor                              []byte
	ExtendedAttributes                              *[]byte
	KeepWriteTime                                   *bool
	// KeepChangeTime keeps this change from setting ChangeTime to the current time.
	KeepChangeTime bool
}

// EventKind is the kind of an Event.
type EventKind int

// Kinds of Event.
const (
	EventAdded EventKind = iota + 1
	EventRemoved
	EventModified // Content, and possibly metadata.
	EventMetadataChanged
	EventRenamed
	// EventRescan means that anything may have changed, as after loading a snapshot.
	EventRescan
)

// Event describes one change.
type Event struct {
	Kind        EventKind
	Path        string
	OldPath     string // For EventRenamed.
	IsDirectory bool
	// AreOpenFilesItemized, in an EventRescan, means that each change to an open file had its own event.
	AreOpenFilesItemized bool
	// Node is zero unless the file or directory is open at this site.
	Node NodeID
	// HasNewData means that another site has saved other data in the file of Node.
	HasNewData bool
	// HasSameData means that another site has changed that file, but not its data.
	HasSameData bool
	// WrittenStreams are the named streams of that file or directory that another site has created or written.
	WrittenStreams []string
	// OpenAncestors are the open directories above the Path of another site's change. Path may be the result
	// of renames whose events are still to come.
	OpenAncestors []Ancestor
	// OpenDescendants are the open files and directories beneath a directory that another site has renamed.
	OpenDescendants []NodeID
	// DisplacedNodes are the other open files that once had Path.
	DisplacedNodes []NodeID
	// Origin is the handle that made the change, or nil if it came from another site, from conflict
	// resolution or from an administrator.
	Origin Handle
}

// Ancestor is a directory whose path is an event's without its last Distance components.
type Ancestor struct {
	Node     NodeID
	Distance int
}
