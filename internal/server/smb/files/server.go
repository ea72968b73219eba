package files

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/smb/wire"
)

// Defaults of Config.
const (
	DefaultMaxOpensPerSession = 16384
	DefaultBreakTimeout       = 35 * time.Second
)

// Server holds the open state of all sessions. It is safe for concurrent use.
//
// Lock order: node.mu, then any one of Session.mu and the mutexes of the server's tables. No sync.Mutex is
// held across a file system call that blocks or raises an event.
type Server struct {
	fileSystem         vfs.FileSystem
	logger             *slog.Logger
	maxOpensPerSession int
	breakTimeout       time.Duration
	unsubscribe        func()
	runtime            platform.Runtime
	// lifetime ends at Close.
	lifetime    context.Context
	endLifetime context.CancelFunc

	firstOpenID uint64
	lastOpenID  atomic.Uint64
	nodes       nodeTable
	leases      registry[leaseKey, *lease]
	durables    registry[uint64, *open]
	writers     registry[uint64, *open]
	replayables registry[createKey, *open]
	// pendingCreates has the requests that may still add to replayables.
	pendingCreates registry[createKey, *Request]
	copySources    registry[resumeKey, *open]
	watchers       watcherTable
	tunnel         tunnelCache
	descriptors    descriptorCache
	unknown        unknownCounter

	unflushedWrites     writeTable
	unleasedRecordCount atomic.Int32
	expectedReopens     expectedReopenTable
	arrivals            arrivalTable
	mayLackPeerState    func() bool
	// hasRemoteSharingConflict is Config.HasRemoteSharingConflict.
	hasRemoteSharingConflict func(path string, sharesWrites bool) bool
	// contentBuffers counts against maxContentBufferBytes.
	contentBuffers *platform.WeightedSemaphore
	foreignBases   foreignBaseTable
	// logFiles says, by file ID, whether the last write from Linux was an append to a log.
	logFiles boundedTable[uint64, bool]

	clientsMu sync.Mutex
	// clients lists the sessions of each client GUID, oldest first.
	clients map[[16]byte][]*Session

	isQuiescing atomic.Bool

	tasksMu  sync.Mutex
	tasks    *platform.Group
	isClosed bool
}

// NewServer returns a Server that follows the changes of config.FileSystem until Close.
func NewServer(config Config) *Server {
	s := &Server{
		fileSystem:         config.FileSystem,
		logger:             cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		maxOpensPerSession: cmp.Or(config.MaxOpensPerSession, DefaultMaxOpensPerSession),
		breakTimeout:       cmp.Or(config.BreakTimeout, DefaultBreakTimeout),
		clients:            map[[16]byte][]*Session{},
		descriptors:        newDescriptorCache(),
	}
	s.runtime = cmp.Or[platform.Runtime](config.Runtime, platform.System{})
	s.lifetime, s.endLifetime = s.runtime.WithCancel(context.Background())
	s.tasks, s.contentBuffers = platform.NewGroup(s.runtime), platform.NewWeightedSemaphore(s.runtime, maxContentBufferBytes)
	s.nodes.runtime, s.tunnel.runtime, s.watchers.runtime, s.watchers.startTask = s.runtime, s.runtime, s.runtime, s.startTask
	// A random start keeps a durable handle from before a restart from naming a new open.
	s.firstOpenID = s.runtime.Uint64() >> 12
	s.lastOpenID.Store(s.firstOpenID)
	s.mayLackPeerState, s.hasRemoteSharingConflict = config.MayLackPeerState, config.HasRemoteSharingConflict
	s.unflushedWrites.load(s.runtime, config.StateDisk, config.BootSalt, s.logger)
	s.unsubscribe = func() {}
	if s.fileSystem != nil {
		s.unsubscribe = s.fileSystem.Subscribe(s.handleEvent)
	}
	return s
}

// Close aborts the remaining handles. The caller ends all sessions first.
func (s *Server) Close() { s.stop(false) }

// Suspend is Close, but leaves the handles that the next process can restore open.
func (s *Server) Suspend() { s.stop(true) }

func (s *Server) stop(keepsRecordedOpens bool) {
	s.unsubscribe()
	s.endLifetime()
	s.tasksMu.Lock()
	s.isClosed = true
	s.tasksMu.Unlock()
	_ = s.tasks.Wait() // No task returns an error.
	for _, o := range s.nodes.listOpens() {
		if keepsRecordedOpens {
			s.storeDelayedRecord(o)
		}
		if !keepsRecordedOpens || !o.isRecorded() {
			s.abortOpen(o)
		}
	}
	s.unflushedWrites.close()
}

// startTask runs task in the background, unless the server is closed.
func (s *Server) startTask(task func()) {
	s.tasksMu.Lock()
	defer s.tasksMu.Unlock()
	if !s.isClosed {
		s.tasks.Go(func() error {
			task()
			return nil
		})
	}
}

// command describes a command that operates on an open.
type command struct {
	structureSize uint16
	fileIDOffset  int
	execute       func(*Server, *Request, *open) wire.Status
}

var commands = [wire.CommandCount]command{
	wire.CommandClose:          {24, 8, (*Server).executeClose},
	wire.CommandFlush:          {24, 8, (*Server).executeFlush},
	wire.CommandRead:           {49, 16, (*Server).executeRead},
	wire.CommandWrite:          {49, 16, (*Server).executeWrite},
	wire.CommandLock:           {48, 8, (*Server).executeLock},
	wire.CommandIoctl:          {57, 8, (*Server).executeIoctl},
	wire.CommandQueryDirectory: {33, 8, (*Server).executeQueryDirectory},
	wire.CommandChangeNotify:   {32, 8, (*Server).executeChangeNotify},
	wire.CommandQueryInfo:      {41, 24, (*Server).executeQueryInfo},
	wire.CommandSetInfo:        {33, 16, (*Server).executeSetInfo},
	wire.CommandOplockBreak:    {24, 8, (*Server).acknowledgeOplockBreak},
}

// Execute runs CREATE, CLOSE, FLUSH, READ, WRITE, LOCK, IOCTL, QUERY_DIRECTORY, CHANGE_NOTIFY,
// QUERY_INFO, SET_INFO or OPLOCK_BREAK, and returns when the reply is complete.
func (s *Server) Execute(request *Request) wire.Status {
	switch {
	case s.isWithheld(request):
		return request.wait(s.runtime.NewEvent())
	case request.Command == wire.CommandCreate:
		return s.executeCreate(request)
	case request.Command == wire.CommandOplockBreak && request.hasStructureSize(leaseAcknowledgementSize):
		return request.Tree.session.AcknowledgeLeaseBreak(request)
	case request.Command >= wire.CommandCount || commands[request.Command].execute == nil:
		return wire.StatusNotSupported
	}
	command := &commands[request.Command]
	if !request.hasStructureSize(command.structureSize) {
		return wire.StatusInvalidParameter
	}
	if !request.IsRelated {
		request.FileID = wire.ParseFileID(request.getBody(), command.fileIDOffset)
	}
	o := request.Tree.session.acquireOpen(request.FileID, request.Tree)
	if o == nil {
		return wire.StatusFileClosed
	}
	if request.Command != wire.CommandClose {
		defer o.release()
	}
	if request.changesMetadata() {
		if err := s.fileSystem.WaitForBacklog(request.Context, o.client, false); err != nil {
			return s.convertError(err)
		}
	}
	status := command.execute(s, request, o)
	o.recordRefusal(request, status)
	s.confirmRefusal(request, o, status)
	return status
}

// changesMetadata excludes changes of data, which the file system must refuse itself, so that it does
// not save the file without them.
func (r *Request) changesMetadata() bool {
	body := r.getBody()
	if r.Command == wire.CommandIoctl {
		return wire.Uint32(body, 4) == controlSetSparse
	}
	changesSize := body[2] == infoFile && (body[3] == classEndOfFile || body[3] == classAllocation)
	return r.Command == wire.CommandSetInfo && !changesSize
}

func (r *Request) getBody() []byte { return r.Message[wire.HeaderSize:] }

// hasStructureSize checks the body's StructureSize field and that its fixed part is present.
func (r *Request) hasStructureSize(size uint16) bool {
	return len(r.Message) >= wire.HeaderSize+int(size&^1) && wire.Uint16(r.Message, wire.HeaderSize) == size
}

func (r *Request) getIdentity() *Identity { return &r.Tree.session.identity }

// replyEmpty appends the four-byte response of FLUSH and LOCK.
func (r *Request) replyEmpty() wire.Status {
	r.Reply = wire.AppendUint32(r.Reply, 4)
	return wire.StatusSuccess
}

// beginOutput appends the fixed part of the QUERY_INFO, QUERY_DIRECTORY and CHANGE_NOTIFY responses,
// and returns the index in Reply at which the output starts.
func (r *Request) beginOutput() int {
	r.Reply = wire.AppendUint32(wire.AppendUint16(wire.AppendUint16(r.Reply, 9), wire.HeaderSize+8), 0)
	return len(r.Reply)
}

// endOutput completes the response that beginOutput started, or removes it if status is a failure.
func (r *Request) endOutput(start int, status wire.Status) wire.Status {
	if status != wire.StatusSuccess && status != wire.StatusBufferOverflow {
		r.Reply = r.Reply[:start-8]
		return status
	}
	wire.PutUint32(r.Reply, start-4, uint32(len(r.Reply)-start))
	return status
}

var errorStatuses = []struct {
	err    error
	status wire.Status
}{
	{vfs.ErrNotFound, wire.StatusObjectNameNotFound},
	{vfs.ErrPathNotFound, wire.StatusObjectPathNotFound},
	{vfs.ErrExists, wire.StatusObjectNameCollision},
	{vfs.ErrNotDirectory, wire.StatusNotADirectory},
	{vfs.ErrIsDirectory, wire.StatusFileIsADirectory},
	{vfs.ErrNotEmpty, wire.StatusDirectoryNotEmpty},
	{vfs.ErrInvalidName, wire.StatusObjectNameInvalid},
	{vfs.ErrInvalidMove, wire.StatusInvalidParameter},
	{vfs.ErrDiskFull, wire.StatusDiskFull},
	{vfs.ErrStreamLimit, wire.StatusFileSystemLimitation}, // As ReFS answers.
	{vfs.ErrTooLarge, wire.StatusDiskFull},
	{vfs.ErrUnavailable, wire.StatusUnexpectedNetworkError},
	{errWritesDiscarded, wire.StatusUnexpectedNetworkError},
	{vfs.ErrHandleLost, wire.StatusUnexpectedNetworkError},
	{vfs.ErrIncompleteSave, wire.StatusUnexpectedNetworkError},
	{vfs.ErrStaleHandle, wire.StatusFileInvalid},
	{vfs.ErrClosed, wire.StatusFileClosed},
	{vfs.ErrReadOnly, wire.StatusMediaWriteProtected},
	{context.Canceled, wire.StatusCancelled},
}

// convertError returns the status for a file system error, and logs an I/O failure.
func (s *Server) convertError(err error) wire.Status {
	if err == nil {
		return wire.StatusSuccess
	}
	for _, mapping := range errorStatuses {
		if errors.Is(err, mapping.err) {
			return mapping.status
		}
	}
	s.logger.Error("file system operation failed", "error", err)
	return wire.StatusUnexpectedIOError
}
