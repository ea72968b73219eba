package files

import (
	"context"
	"errors"
	"slices"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/wire"
)

const closeFlagQueryAttributes = 1

// executeClose releases the caller's use of o, unlike the other commands.
func (s *Server) executeClose(request *Request, o *open) wire.Status {
	isRemoved := request.Tree.session.removeOpen(o)
	o.release()
	if !isRemoved {
		return wire.StatusFileClosed
	}
	if o.requestCount.Load() > 0 {
		request.Exchange.PrepareToBlock()
	}
	s.detachOpen(o)
	flags := wire.Uint16(request.getBody(), 2) & closeFlagQueryAttributes
	var file fileStatus
	if flags != 0 {
		var status wire.Status
		if file, status = s.queryStatus(request, o); status != wire.StatusSuccess {
			flags = 0
		}
	}
	closing := s.beginClose(o, request.IsRelated)
	if closing.mayBlock {
		request.Exchange.PrepareToBlock()
	}
	if err := s.finishClose(o, closing, false); err != nil {
		return s.convertError(err)
	}
	request.Reply = wire.AppendUint32(wire.AppendUint16(wire.AppendUint16(request.Reply, 60), flags), 0)
	if flags == 0 {
		request.Reply = wire.AppendZeros(request.Reply, 52)
	} else {
		request.Reply = fscc.AppendOpenInformation(request.Reply, &file.Info, file.allocationSize)
	}
	return wire.StatusSuccess
}

// closeOpen closes an open that belongs to no session.
func (s *Server) closeOpen(o *open, isAbort bool) {
	s.detachOpen(o)
	if err := s.finishClose(o, s.beginClose(o, false), isAbort); err != nil {
		s.logger.Warn("closing a handle failed", "path", o.handle.Path(), "user", o.client.User, "error", err)
	}
}

// abortOpen takes o from its session or from the disconnected opens, and aborts it. It reports false if
// o is being created or is closing already.
func (s *Server) abortOpen(o *open) bool {
	o.node.mu.Lock()
	isOwner := o.state == openDisconnected || o.state == openConnected && o.tree.session.removeOpen(o)
	if isOwner {
		o.state = openDetached
	}
	o.node.mu.Unlock()
	if isOwner {
		s.closeOpen(o, true)
	}
	return isOwner
}

// detachOpen ends the waits of the requests on o, and returns once all of its requests have finished.
func (s *Server) detachOpen(o *open) {
	o.node.mu.Lock()
	o.state = openDetached
	if o.requestCount.Load() > 0 {
		o.node.broadcast()
	}
	watcher := o.watcher
	o.watcher = nil
	o.node.mu.Unlock()
	if watcher != nil {
		s.watchers.remove(watcher)
		watcher.end(wire.StatusNotifyCleanup)
	}
	o.waitForRequests()
}

// closeWork is what beginClose leaves for finishClose.
type closeWork struct {
	// removed is the stream to delete, or nil. The unnamed stream stands for the whole file.
	removed    *stream
	streamName string
	deleter    vfs.Client
	mayBlock   bool
	// hasDeferredDelete means that the CLOSE has requested a delete that waits for other opens.
	hasDeferredDelete bool
	// savedSequence is not zero if the CLOSE saves what the client cache has written through other opens until then.
	savedSequence uint64
	// isIncidental means that no application may be waiting for this CLOSE, so that it saves nothing of other opens.
	isIncidental bool
}

// beginClose decides whether closing o deletes its file or stream, and what it saves. isCompounded says that the
// client sent the CLOSE together with an earlier request, as macOS does with a CREATE that only upgrades a lease.
func (s *Server) beginClose(o *open, isCompounded bool) closeWork {
	n := o.node
	n.mu.Lock()
	defer n.mu.Unlock()
	o.state = openClosing
	s.unregisterDurable(o)
	if o.resumeKey != nil {
		s.copySources.remove(*o.resumeKey, o)
	}
	n.activeCount--
	o.stream.activeCount--
	if o.deleteOnClose {
		s.setDeletePending(o)
	}
	work := closeWork{streamName: o.stream.name}
	switch {
	case n.unnamed.isDeletePending && n.activeCount == 0:
		work.removed = &n.unnamed
	case o.isNamedStream && o.stream.isDeletePending && o.stream.activeCount == 0:
		work.removed = o.stream
	}
	if work.removed != nil {
		n.isBusy, work.deleter = true, work.removed.deleter
	}
	work.isIncidental = slices.ContainsFunc(n.opens, func(other *open) bool {
		mayBeDeferred := o.getCaching()&cachingHandle != 0 && other.id.Persistent > o.id.Persistent
		return o.mayWriteThrough(other) && (mayBeDeferred && other.access&writeDataAccess != 0 || isCompounded && !o.isModified)
	})
	work.hasDeferredDelete = o.deleteOnClose && work.removed == nil
	if !work.isIncidental && slices.ContainsFunc(n.opens, o.hasWrittenThrough) {
		work.savedSequence = n.writeSequence.Load()
		o.hasUnreportedWrite.Store(true)
	}
	work.mayBlock = work.removed != nil || n.unnamed.isDeletePending != n.unnamed.isDeleteRecorded || o.stream.isDeletePending != o.stream.isDeleteRecorded ||
		work.savedSequence != 0 || work.isIncidental || o.isDurable() || o.isModified || o.wasCreated && !o.isDirectory
	return work
}

// mayWriteThrough reports whether the client may send the writes of o through other. The caller holds node.mu.
func (o *open) mayWriteThrough(other *open) bool {
	return o.access&writeDataAccess != 0 && other != o && o.sharesWritesWith(other)
}

// hasWrittenThrough reports whether the client cache of o has written through other since o was opened for
// writing, or has unflushed writes there that o has continued. The caller holds node.mu.
func (o *open) hasWrittenThrough(other *open) bool {
	return o.mayWriteThrough(other) && (other.lastWriteSequence > o.openedSequence || o.writeRecord != nil && other.writeRecord != nil)
}

// finishClose closes the vfs handle and only then releases the share mode, locks and lease, so that the
// next open finds the version that this one saved.
func (s *Server) finishClose(o *open, work closeWork, isAbort bool) error {
	n := o.node
	if !isAbort {
		s.recordLoad(o)
	}
	o.recordMu.Lock(s.runtime) // No storeRecord may follow the close of the handle.
	o.hasRecord = false
	o.recordMu.Unlock()
	var err error
	if work.removed != nil {
		// Another client's delete must find the save, as it does if this CLOSE comes first.
		if file := getFileHandle(o.handle); file != nil && !isAbort && work.deleter != o.client && (o.isModified || work.savedSequence != 0) {
			err = file.Flush(context.Background())
		}
		err = errors.Join(err, s.removeFile(o, work))
	}
	err = errors.Join(err, o.recordPendingDeletes(work.removed))
	if work.hasDeferredDelete {
		err = errors.Join(err, s.storeRecords(n))
	}
	// Linux fails a write whose transmission a reset has interrupted, and its program then closes what has arrived.
	if reporter, isFile := o.handle.(vfs.InterruptedOverwriteReporter); isFile && !isAbort && work.removed == nil && o.isRewriting() && o.mayHaveUnsentPages.Load() {
		err = errors.Join(err, reporter.ReportInterruptedOverwrite(context.Background()))
	}
	if isAbort {
		err = errors.Join(err, o.handle.Abort(context.Background()))
	} else {
		err = errors.Join(err, s.closeHandle(o, work))
	}
	if err == nil && !isAbort && work.savedSequence != 0 {
		s.clearFlushedWrites(o, work.savedSequence)
	}
	n.mu.Lock()
	o.stream.locks.UnlockAll(o.id.Persistent)
	s.releaseWriteRecord(o, isAbort && work.removed == nil)
	s.releaseUnleasedRecord(o, isAbort)
	if o.isModified {
		for _, other := range n.opens {
			s.endCachingAtSave(o, other)
		}
	}
	s.leaveLease(o)
	s.unregisterOpen(n, o)
	o.state = openClosed
	if work.removed != nil {
		work.removed.isDeletePending = false
		s.nodes.endRemoval(n)
	}
	n.broadcast()
	n.mu.Unlock()
	s.nodes.release(n)
	o.memory.Release()
	return err
}

func (s *Server) closeHandle(o *open, work closeWork) error {
	closeHandle := o.handle.Close
	if file := getFileHandle(o.handle); file != nil && work.isIncidental {
		closeHandle = file.CloseDeferred
	} else if closer, isFile := o.handle.(vfs.EmptyingCloser); isFile && o.hasLinuxCache() && o.mayPrecedeOverwrite.Load() && work.removed == nil {
		closeHandle = closer.CloseBeforeOverwrite
	}
	if work.removed != nil || !o.hasUnreportedWrite.Load() {
		return closeHandle(context.Background())
	}
	path := o.handle.Path()
	err := closeHandle(context.Background())
	s.reportWrite(o, path)
	return err
}

// removeFile deletes work.removed on behalf of the client that asked for it.
func (s *Server) removeFile(o *open, work closeWork) error {
	ctx := context.Background()
	handle, path := o.handle, o.handle.Path()
	isWholeFile := work.removed == &o.node.unnamed
	if isWholeFile && (o.isNamedStream || work.deleter != o.client) {
		other, err := s.fileSystem.Open(ctx, work.deleter, path, vfs.OpenOptions{})
		if err != nil {
			return ignoreNotFound(err)
		}
		defer s.discardHandle(other)
		if other.Node() != o.node.id {
			return nil
		}
		handle = other
	}
	info, err := handle.Info()
	if err == nil {
		err = handle.Remove(ctx)
	}
	if err != nil {
		return ignoreNotFound(err)
	}
	if isWholeFile {
		s.tunnel.recordRemoval(work.deleter.User, path, &info)
		s.watchers.publish(change{action: actionRemoved, filter: getNameFilter(info.IsDirectory), path: path})
	} else {
		s.watchers.publish(change{action: actionRemovedStream, filter: filterStreamName, path: path + ":" + work.streamName})
	}
	return nil
}

func ignoreNotFound(err error) error {
	if errors.Is(err, vfs.ErrNotFound) || errors.Is(err, vfs.ErrPathNotFound) {
		return nil
	}
	return err
}

// recordPendingDeletes tells the file system whether a delete of the file, or of the stream of o, waits for other opens.
// That of removed, which may be nil, has just been carried out.
func (o *open) recordPendingDeletes(removed *stream) error {
	err := o.recordPendingDelete(&o.node.unnamed, removed)
	if o.isNamedStream {
		err = errors.Join(err, o.recordPendingDelete(o.stream, removed))
	}
	return err
}

func (o *open) recordPendingDelete(target, removed *stream) error {
	n := o.node
	n.mu.Lock()
	mayChange := target.isDeletePending || target.isDeleteRecorded
	n.mu.Unlock()
	recorder, isLive := o.handle.(vfs.PendingDeleteRecorder)
	if !isLive || !mayChange {
		return nil
	}
	n.metadataMu.Lock(n.runtime)
	defer n.metadataMu.Unlock()
	n.mu.Lock()
	isStream, activeCount := target != &n.unnamed, n.activeCount
	if isStream {
		activeCount = target.activeCount
	}
	var deleter *vfs.Client
	if target.isDeletePending && target != removed && activeCount > 0 {
		deleter = new(target.deleter)
	}
	isChanged := target.isDeleteRecorded != (deleter != nil)
	target.isDeleteRecorded = deleter != nil
	n.mu.Unlock()
	if !isChanged {
		return nil
	}
	return recorder.SetPendingDelete(context.Background(), isStream, deleter)
}

// setDeletePending marks the stream of o for deletion at its last close. The caller holds node.mu.
func (s *Server) setDeletePending(o *open) {
	o.stream.isDeletePending, o.stream.deleter, o.stream.hasRefusedRecreate = true, o.client, false
	if recorder, isFile := o.handle.(vfs.DeleteRequestRecorder); isFile {
		recorder.RecordDeleteRequest(o.isNamedStream)
	}
	if o.isDirectory {
		for _, other := range o.node.opens {
			if other.watcher != nil {
				other.watcher.completeRequests(wire.StatusDeletePending)
			}
		}
	}
}
