package files

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/quota"
	"sitefs/internal/server/smb/wire"
)

type openState uint8

const (
	openCreating     openState = iota // Registered with its node; CREATE has not finished.
	openConnected                     // Belongs to a session.
	openDetached                      // Taken from its session; waits for its requests to finish.
	openDisconnected                  // Durable; waits for a reconnect.
	openClosing
	openClosed
)

// open is one handle of a client.
type open struct {
	// These fields do not change after CREATE.
	id                  wire.FileID
	handle              vfs.Handle
	node                *node
	stream              *stream
	share               *Share
	client              vfs.Client
	token               *security.Token
	access, shareAccess uint32
	// leaseKey identifies the client cache behind the open, even if no caching was granted.
	leaseKey        leaseKey
	isDirectory     bool
	isNamedStream   bool
	hasBackupIntent bool
	// isLinux means that the Linux kernel client made the open. See linux.go.
	isLinux bool
	// mayOverwrite means that the descriptor allows FILE_WRITE_DATA, even if access lacks it.
	mayOverwrite bool
	isHistory    bool
	openedAt     time.Time
	// guard and unleased are set if the open may continue a lost handle.
	guard    *lossGuard
	unleased *unleasedState
	// lateCloseDeadline is guarded by node.mu. See recordHandleCachingLoss.
	lateCloseDeadline time.Time

	// memory includes the locks and the watcher.
	memory       *quota.Reservation
	requestCount atomic.Int32
	// idle, if not nil, is broadcast when requestCount reaches 0.
	idle     atomic.Pointer[platform.Signal]
	position atomic.Uint64
	// mode holds the create options that FileModeInformation reports.
	mode atomic.Uint32
	// isArchiveChecked and hasUnreportedWrite belong to finishWrite and reportWrite.
	isArchiveChecked, hasUnreportedWrite atomic.Bool
	// mayHaveUnsentPages is set from the reconnect of a Linux writer until its next FLUSH. See requestWriteBack.
	mayHaveUnsentPages atomic.Bool
	// hasRead says that a READ has returned content or the end of the file.
	hasRead       atomic.Bool
	readByteCount atomic.Int64
	// hasEmptied means that the open has removed all data, so that its writes are a whole new content.
	hasEmptied atomic.Bool
	// mayPrecedeOverwrite is set with hasEmptied, until another change through the open, or until it sets a time, as Linux does after a deliberate truncation.
	mayPrecedeOverwrite atomic.Bool
	// isRetired fails reads, because the client cache has advanced to a later version.
	isRetired atomic.Bool
	// keepsChangeTime is Open.UserSetChangeTime of MS-FSA.
	keepsChangeTime atomic.Bool

	// tree changes only while the open belongs to no session, under node.mu. It is nil when disconnected.
	tree *Tree

	// These fields are guarded by node.mu.
	state         openState
	requestedPath string
	index         int // In node.opens.
	lease         *lease
	durable       *durableState
	watcher       *watcher
	resumeKey     *resumeKey
	lockSequences *[lockSequenceCount]uint8
	deleteOnClose bool
	// isPinned means that the open reads one version and does not see the writes of other opens.
	isPinned bool
	// isSuperseded means that the file has newer content than the open reads.
	isSuperseded bool
	// hasLeftCache means that later opens with its lease key use another working copy.
	hasLeftCache bool
	// precedesSave means that only the unflushed writes of another open supersede it, so that it may cache reads until
	// their flush or close. Without that, sendfile into a pipe adds bytes in the Linux 6.1 client.
	precedesSave bool
	// isModified is set by overwriting too; hasWritten only by a request after CREATE.
	isModified, hasWritten     bool
	wasCreated, wasOverwritten bool
	// mustSendClose keeps the lease from handle caching while the open exists. See handle_caching.go.
	mustSendClose bool
	// hasMissedHandleBreak is set if a rename or delete has broken the file's handle caching before CREATE could grant it.
	hasMissedHandleBreak bool
	// isReclaimRefused is set from a refused reconnect of the open's own client cache until one that succeeds.
	isReclaimRefused bool
	// mayFlushLostWrites is set from a Linux overwrite of a file that has a lost or open writer in its cache, until the first FLUSH or truncation.
	mayFlushLostWrites bool
	// hasFlushedBytes is set by a flush after a read or write.
	hasFlushedBytes atomic.Bool
	// machineRecord is set while writeRecord is that of a rewrite. It has the key of the client's user and address.
	machineRecord *writeRecord
	// writeRecord is set while the open has unflushed writes, the last of which has lastWriteSequence.
	writeRecord       *writeRecord
	lastWriteSequence uint64
	// openedSequence is node.writeSequence at the end of CREATE.
	openedSequence uint64

	// recentAppends has the digests of the last appends, oldest first. It changes under node.metadataMu and node.mu.
	recentAppends []byte

	// isRecordDelayed is set until storeDelayedRecord.
	isRecordDelayed atomic.Bool
	// recordMu orders the calls of storeRecord, and guards hasRecord. It is taken before node.mu.
	recordMu  platform.TaskMutex
	hasRecord bool

	// cursorMu guards the enumeration state.
	cursorMu               platform.TaskMutex
	search                 *search
	extendedAttributeIndex int
}

// release ends the use that Session.acquireOpen began.
func (o *open) release() {
	if o.requestCount.Add(-1) > 0 {
		return
	}
	if idle := o.idle.Load(); idle != nil {
		idle.Broadcast()
	}
}

// waitForRequests returns once every use of o, which belongs to no session, has been released.
func (o *open) waitForRequests() {
	if isIdle := func() bool { return o.requestCount.Load() == 0 }; !isIdle() {
		o.idle.CompareAndSwap(nil, platform.NewSignal(o.node.runtime))
		_ = o.idle.Load().WaitUntil(context.Background(), isIdle) // That context never ends.
	}
}

func compareOpenIDs(a, b *open) int { return cmp.Compare(a.id.Persistent, b.id.Persistent) }

func (o *open) isPreviousVersion() bool { return o.isHistory }

// getRelativePath returns the open's path within its share. It is empty if another site has moved the
// file out of the share.
func (o *open) getRelativePath() string {
	path, _ := names.TrimDirectory(o.handle.Path(), o.share.Path)
	return path
}

// fileStatus is what the information classes report about an open.
type fileStatus struct {
	vfs.Info
	streamName      string
	allocationSize  int64
	isDeletePending bool
}

// queryStatus describes o. A named stream of a directory is described as a file.
func (s *Server) queryStatus(request *Request, o *open) (fileStatus, wire.Status) {
	info, err := o.handle.Info()
	if file := o.getQueriedFile(); file != nil && err == nil {
		err = file.RecordQuery(request.Context, &info, request.Exchange.PrepareToBlock)
	} else if err == nil {
		o.recordUnawaitedSize(&info)
	}
	if err != nil {
		return fileStatus{}, s.convertError(err)
	}
	s.hideDeniedFallback(request, o, &info)
	o.describeHoles(request, &info)
	info.IsDirectory = o.isDirectory
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	return fileStatus{
		Info:            info,
		streamName:      o.stream.name,
		allocationSize:  max(info.GetAllocationSize(), vfs.RoundToCluster(o.stream.allocationSize)),
		isDeletePending: o.stream.isDeletePending || o.node.unnamed.isDeletePending,
	}, wire.StatusSuccess
}

// discardHandle closes a handle that has not written.
func (s *Server) discardHandle(handle vfs.Handle) {
	if err := handle.Close(context.Background()); err != nil {
		s.logger.Warn("closing an unused handle failed", "path", handle.Path(), "error", err)
	}
}

// retryAfterChange calls attempt with n.mu held until it returns a status other than StatusPending,
// waiting for a change of n between the calls. It fails if the requesting open o is closed meanwhile.
func retryAfterChange(request *Request, o *open, attempt func() wire.Status) wire.Status {
	n := o.node
	for {
		n.mu.Lock()
		status := wire.StatusFileClosed
		if o.state == openConnected {
			status = attempt()
		}
		if status != wire.StatusPending {
			n.mu.Unlock()
			return status
		}
		signal := n.getChangeSignal()
		n.mu.Unlock()
		if status := request.wait(signal); status != wire.StatusSuccess {
			return status
		}
	}
}
