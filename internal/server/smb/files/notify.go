package files

import (
	"slices"
	"sync"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/wire"
)

const (
	notifyFlagWatchTree = 1
	notifyEntrySize     = 12
	// maxBufferedChangeBytes bounds what a watcher holds between two requests.
	maxBufferedChangeBytes = 256 << 10
	// maxOverflowBytes is the bound for a watcher whose client has a smaller buffer.
	maxOverflowBytes = 8 << 10
)

// watcher collects the changes beneath the directory of one open. Its filter, depth and capacity are
// those of the open's first CHANGE_NOTIFY request.
type watcher struct {
	open        *open
	filter      uint32
	isRecursive bool
	capacity    int
	// key is the folded path of the directory for its client, and storedKey that for all others. Both are guarded by watcherTable.mu.
	key, storedKey string

	mu       sync.Mutex
	buffered notification
	requests []*notifyRequest
	// reservedBytes is the part of open.memory that buffered takes.
	reservedBytes int
	// endStatus, if not zero, completes every later request.
	endStatus wire.Status
}

// notification is the result of one request.
type notification struct {
	// changes have paths relative to the watched directory. They are kept if they exceed the client's buffer,
	// because the client then finds them in a listing.
	changes []change
	// hasUnknownChanges is set if changes is incomplete.
	hasUnknownChanges bool
	// size is an upper bound of the encoded size of changes.
	size   int
	status wire.Status
}

type notifyRequest struct {
	result notification
	done   platform.Event
}

func (s *Server) executeChangeNotify(request *Request, o *open) wire.Status {
	body := request.getBody()
	maxLength := wire.Uint32(body, 4)
	switch {
	case !o.isDirectory || maxLength > request.getIdentity().MaxTransactSize:
		return wire.StatusInvalidParameter
	case o.access&security.FileReadData == 0:
		return wire.StatusAccessDenied
	}
	o.node.mu.Lock()
	if o.state != openConnected || o.stream.isDeletePending {
		defer o.node.mu.Unlock()
		if o.state != openConnected {
			return wire.StatusNotifyCleanup
		}
		return wire.StatusDeletePending
	}
	if o.watcher == nil {
		o.watcher = &watcher{
			open: o, filter: wire.Uint32(body, 24), isRecursive: wire.Uint16(body, 2)&notifyFlagWatchTree != 0,
			capacity: min(int(maxLength), maxBufferedChangeBytes),
		}
		if !o.isPreviousVersion() {
			s.watchers.add(o.watcher)
		}
	}
	w := o.watcher
	pending, isCompleted := w.addRequest(s.runtime.NewEvent())
	o.node.mu.Unlock()
	if !isCompleted {
		if status := request.wait(pending.done); status != wire.StatusSuccess && w.removeRequest(pending) {
			if status == wire.StatusNetworkNameDeleted {
				return wire.StatusNotifyCleanup
			}
			return status
		}
	}
	if pending.result.status == wire.StatusSuccess && s.isRemovedDirectory(o) {
		return wire.StatusDeletePending
	}
	return s.appendNotification(request, o, pending.result, int(maxLength))
}

func (s *Server) appendNotification(request *Request, o *open, result notification, maxLength int) wire.Status {
	s.recordNotification(o, result)
	if result.status != wire.StatusSuccess {
		return result.status
	}
	start := request.beginOutput()
	chain := fscc.Chain{Buffer: request.Reply, Alignment: 4}
	for _, entry := range result.changes {
		chain.BeginEntry()
		nameStart := len(chain.Buffer) + 8
		chain.Buffer = names.AppendPath(wire.AppendUint64(chain.Buffer, uint64(entry.action)), names.GetListedPath(entry.path))
		wire.PutUint32(chain.Buffer, nameStart-4, uint32(len(chain.Buffer)-nameStart))
	}
	request.Reply = wire.AppendZeros(chain.Buffer, (start-len(chain.Buffer))&3)
	if len(request.Reply)-start > maxLength {
		return request.endOutput(start, wire.StatusNotifyEnumDir)
	}
	return request.endOutput(start, wire.StatusSuccess)
}

// recordNotification tells the file system which files the client's previewers may read next.
func (s *Server) recordNotification(o *open, result notification) {
	directory := o.handle.Path()
	for _, entry := range result.changes {
		s.fileSystem.RecordNotification(o.client, names.Join(directory, entry.path))
	}
	if result.hasUnknownChanges {
		s.fileSystem.RecordNotification(o.client, directory+vfs.AnyDescendant)
	}
}

// addRequest queues a request, and completes it at once if changes are buffered.
func (w *watcher) addRequest(done platform.Event) (request *notifyRequest, isCompleted bool) {
	request = &notifyRequest{done: done}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.requests = append(w.requests, request)
	if w.endStatus != wire.StatusSuccess {
		w.buffered = notification{status: w.endStatus}
	}
	w.completeOldestRequest()
	return request, len(w.requests) == 0
}

// removeRequest reports false if request has been completed already.
func (w *watcher) removeRequest(request *notifyRequest) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	index := slices.Index(w.requests, request)
	if index >= 0 {
		w.requests = slices.Delete(w.requests, index, index+1)
	}
	return index >= 0
}

// completeOldestRequest hands the buffered changes, if any, to a waiting request. The caller holds mu.
func (w *watcher) completeOldestRequest() {
	defer w.updateReservation()
	if len(w.requests) == 0 || len(w.buffered.changes) == 0 && w.buffered.status == wire.StatusSuccess {
		return
	}
	request := w.requests[0]
	w.requests = slices.Delete(w.requests, 0, 1)
	request.result, w.buffered = w.buffered, notification{}
	request.done.Set()
}

// completeRequests completes the waiting requests with status.
func (w *watcher) completeRequests(status wire.Status) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, request := range w.requests {
		request.result.status = status
		request.done.Set()
	}
	w.requests = nil
}

// end completes the waiting and all later requests with status.
func (w *watcher) end(status wire.Status) {
	w.mu.Lock()
	w.endStatus = status
	w.mu.Unlock()
	w.completeRequests(status)
}

// addChanges delivers changes in one response. Without changes, it tells the client to list the
// directory again.
func (w *watcher) addChanges(changes ...change) {
	w.mu.Lock()
	defer w.mu.Unlock()
	buffered := &w.buffered
	for _, entry := range changes {
		if count := len(buffered.changes); !buffered.hasUnknownChanges && (count == 0 || buffered.changes[count-1] != entry) {
			buffered.changes = append(buffered.changes, entry)
			buffered.size += wire.Align(notifyEntrySize+2*len(entry.path), 4)
		}
	}
	if len(changes) == 0 || buffered.size > max(w.capacity, maxOverflowBytes) {
		*buffered = notification{status: wire.StatusNotifyEnumDir, hasUnknownChanges: true}
	} else if buffered.size > w.capacity {
		buffered.status = wire.StatusNotifyEnumDir
	}
	w.completeOldestRequest()
}
