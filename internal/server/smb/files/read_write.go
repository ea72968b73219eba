package files

import (
	"context"
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/wire"
)

const (
	// maxFileOffset is the largest file size of NTFS, beyond which an offset is an invalid parameter.
	maxFileOffset         = 0xFFFFFFF0000
	writeFlagWriteThrough = 1
	// A read of minBulkLength bytes from minBulkOffset on is part of a large transfer.
	minBulkOffset = 1 << 20
	minBulkLength = 64 << 10
	// offsetEndOfFile appends.
	offsetEndOfFile = ^uint64(0)
)

// checkDataAccess checks that o is a file with one of the given rights.
func (o *open) checkDataAccess(rights uint32) wire.Status {
	switch {
	case o.isDirectory:
		return wire.StatusInvalidDeviceRequest
	case o.access&rights == 0:
		return wire.StatusAccessDenied
	}
	return wire.StatusSuccess
}

// isRangeAccessible reports whether the byte-range locks allow o to read or write the range.
func (o *open) isRangeAccessible(offset, length uint64, isWrite bool) bool {
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	return o.stream.locks.AllowsAccess(o.id.Persistent, offset, length, isWrite)
}

// admitRead fails a read that would give the client of o parts of two versions.
func (s *Server) admitRead(o *open, offset uint64) error {
	if o.isRetired.Load() {
		return vfs.ErrStaleHandle
	}
	if offset == 0 {
		return s.admitUnleasedAccess(o, accessFirstBytes)
	}
	return s.admitUnleasedAccess(o, accessOther)
}

// planRead must precede PrepareToBlock, up to which a connection's requests run in the order of their arrival.
func (o *open) planRead(buffer []byte, offset int64) func(context.Context) (int, error) {
	if planner, isFile := o.handle.(vfs.ReadPlanner); isFile {
		return planner.PlanRead(buffer, offset)
	}
	return func(ctx context.Context) (int, error) { return o.handle.ReadAt(ctx, buffer, offset) }
}

func (s *Server) executeRead(request *Request, o *open) wire.Status {
	const responseSize = 16
	body := request.getBody()
	length, offset, minimumCount := wire.Uint32(body, 4), wire.Uint64(body, 8), wire.Uint32(body, 32)
	if status := o.checkDataAccess(readDataAccess); status != wire.StatusSuccess {
		return status
	}
	if length > request.getIdentity().MaxReadSize || int64(offset) < 0 || int64(offset)+int64(length) < 0 {
		return wire.StatusInvalidParameter
	}
	if !o.isRangeAccessible(offset, uint64(length), false) {
		return wire.StatusFileLockConflict
	}
	if err := s.admitRead(o, offset); err != nil {
		return s.convertError(err)
	}
	start := len(request.Reply)
	dataStart := start + responseSize
	reply := slices.Grow(request.Reply, responseSize+int(length))
	var read func(context.Context) (int, error)
	if length > 0 {
		read = o.planRead(reply[dataStart:dataStart+int(length)], int64(offset))
	}
	o.followAppends(request)
	s.enablePrefetch(request, o)
	count := 0
	if read != nil {
		request.Exchange.PrepareToBlock()
		if offset >= minBulkOffset && length >= minBulkLength {
			request.Exchange.AcquireBulkPermit()
		}
		var err error
		if count, err = read(request.Context); err != nil {
			return s.convertError(err)
		}
		if !o.hasRead.Swap(true) {
			o.retireOlderOpens()
		}
		o.readByteCount.Add(int64(count))
	}
	if count == 0 && length > 0 || uint32(count) < minimumCount {
		return wire.StatusEndOfFile
	}
	o.position.Store(offset + uint64(count))
	reply = wire.AppendUint16(wire.AppendUint16(reply, responseSize+1), wire.HeaderSize+responseSize)
	request.Reply = wire.AppendUint64(wire.AppendUint32(reply, uint32(count)), 0)[:dataStart+count]
	return wire.StatusSuccess
}

func (s *Server) executeWrite(request *Request, o *open) wire.Status {
	body := request.getBody()
	data, ok := wire.Slice(request.Message, uint32(wire.Uint16(body, 2)), wire.Uint32(body, 4))
	if !ok || uint32(len(data)) > request.getIdentity().MaxWriteSize {
		return wire.StatusInvalidParameter
	}
	if status := o.checkDataAccess(writeDataAccess); status != wire.StatusSuccess {
		return status
	}
	request.Exchange.PrepareToBlock()
	isReplay := wire.Uint32(request.Message, wire.OffsetFlags)&wire.FlagReplay != 0
	if status := s.writeData(request.Context, o, data, wire.Uint64(body, 8), isReplay); status != wire.StatusSuccess {
		return status
	}
	if wire.Uint32(body, 44)&writeFlagWriteThrough != 0 || o.mode.Load()&optionWriteThrough != 0 {
		if status := s.flushData(request.Context, o); status != wire.StatusSuccess {
			return status
		}
	}
	if o.mayHaveUnsentPages.Load() {
		o.node.mu.Lock()
		s.requestWriteBack(o)
		o.node.mu.Unlock()
	}
	request.Reply = wire.AppendUint64(wire.AppendUint32(wire.AppendUint32(request.Reply, 17), uint32(len(data))), 0)
	return wire.StatusSuccess
}

func (s *Server) writeData(ctx context.Context, o *open, data []byte, offset uint64, isReplay bool) (status wire.Status) {
	isAppendOnly := o.access&security.FileWriteData == 0
	if isAppendOnly {
		o.node.metadataMu.Lock(s.runtime)
		defer o.node.metadataMu.Unlock()
		info, err := o.handle.Info()
		if err != nil {
			return s.convertError(err)
		}
		if offset == offsetEndOfFile {
			offset = uint64(info.Size)
		}
		// Appends can arrive out of order or be replayed, and a cache writes whole pages back.
		if offset < uint64(info.Size) && !o.mayOverwrite {
			if isReplay && o.hasAppended(data, offset) && offset+uint64(len(data)) <= uint64(info.Size) {
				return wire.StatusSuccess
			}
			return wire.StatusAccessDenied
		}
		defer func() {
			if status == wire.StatusSuccess && !o.mayOverwrite {
				s.rememberAppend(o, data, offset)
			}
		}()
	}
	length := uint64(len(data))
	switch {
	case int64(offset) < 0, length > 0 && offset+length > maxFileOffset:
		return wire.StatusInvalidParameter
	case length == 0:
		return wire.StatusSuccess
	case !o.isRangeAccessible(offset, length, true):
		return wire.StatusFileLockConflict
	}
	if err := s.admitExtension(ctx, o, data, int64(offset)); err != nil {
		return s.convertError(err)
	}
	o.position.Store(offset + length)
	kind := changeOfBytes
	if offset == 0 {
		kind = changeOfFirstBytes
	}
	write := func() error { return o.handle.WriteAt(ctx, data, int64(offset)) }
	if !s.isLogAppend(o, int64(offset), int64(length)) {
		return s.changeData(ctx, o, kind, write)
	}
	status = s.applyChange(ctx, o, kind, write)
	if status == wire.StatusSuccess {
		status = s.flushData(ctx, o)
	}
	return status
}

type changeKind uint8

const (
	changeOfBytes      changeKind = iota
	changeOfFirstBytes            // A write at offset 0.
	changeOfSize
	changeToEmpty
)

// changeData is applyChange for a change that a later FLUSH or CLOSE saves.
func (s *Server) changeData(ctx context.Context, o *open, kind changeKind, change func() error) wire.Status {
	defer s.endHandleCaching(ctx, o, kind)
	return s.applyChange(ctx, o, kind, change)
}

// applyChange runs every change of the content through o. One that fails may have been applied in part, so it counts too.
func (s *Server) applyChange(ctx context.Context, o *open, kind changeKind, change func() error) wire.Status {
	if err := s.admitChange(o, kind); err != nil {
		return s.convertError(err)
	}
	if kind != changeToEmpty {
		o.mayPrecedeOverwrite.Store(false)
	}
	err := change()
	if s.recordModification(o, true); kind == changeToEmpty {
		s.recordRewrite(o)
	}
	o.hasUnreportedWrite.Store(true)
	if err != nil || o.isArchiveChecked.Swap(true) {
		return s.convertError(err)
	}
	return s.convertError(o.setArchiveAttribute(ctx))
}

// setArchiveAttribute marks a changed file for incremental backups.
func (o *open) setArchiveAttribute(ctx context.Context) error {
	info, err := o.handle.Info()
	if err == nil && !info.IsDirectory && info.Attributes&fscc.AttributeArchive == 0 {
		attributes := info.Attributes | fscc.AttributeArchive
		err = o.handle.SetMetadata(ctx, vfs.MetadataChange{Attributes: &attributes, KeepChangeTime: true})
	}
	return err
}

// recordModification breaks the caches of other clients after o has changed the content.
func (s *Server) recordModification(o *open, isWrite bool) {
	o.tree.session.markWriter()
	needsSync := false
	defer func() {
		if needsSync {
			s.unflushedWrites.syncRecords()
		}
	}()
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	if !o.isModified {
		o.isModified = true
		o.stream.modifiedCount++
		for _, other := range o.node.opens {
			if !other.isPinned && other.state == openConnected && other.access&writeDataAccess == 0 && other.stream == o.stream {
				file := getFileHandle(other.handle)
				other.isPinned = file != nil && file.IsPinned()
			}
			other.isSuperseded = other.isSuperseded || other.isPinned && other.stream == o.stream
		}
	}
	if isWrite {
		needsSync, o.hasWritten = o.needsDurableRecord(), true
		s.recordUnflushedWrite(o)
	}
	s.breakReadCaching(o)
}

// reportWrite notifies watchers of the writes of o, once other clients can read them.
func (s *Server) reportWrite(o *open, path string) {
	if !o.hasUnreportedWrite.Swap(false) {
		return
	}
	if o.isNamedStream {
		o.node.mu.Lock()
		path += ":" + o.stream.name
		o.node.mu.Unlock()
		s.watchers.publish(change{action: actionModifiedStream, filter: filterStreamSize | filterStreamWrite, path: path})
		return
	}
	s.watchers.publish(change{action: actionModified, filter: filterSize | filterLastWrite, path: path})
}

func (s *Server) executeFlush(request *Request, o *open) wire.Status {
	if o.access&writeDataAccess == 0 {
		return wire.StatusAccessDenied
	}
	if err := s.admitFlush(o); err != nil {
		return s.convertError(err)
	}
	o.mayHaveUnsentPages.Store(false) // The kernel has waited for every earlier writeback.
	// Directory operations are durable when they are acknowledged.
	if !o.isDirectory && !o.skipFlushOfLostWrites() {
		request.Exchange.PrepareToBlock()
		if status := s.flushData(request.Context, o); status != wire.StatusSuccess {
			return status
		}
	}
	return request.replyEmpty()
}

func (s *Server) flushData(ctx context.Context, o *open) wire.Status {
	flushedSequence := o.node.writeSequence.Load()
	if err := o.handle.Flush(ctx); err != nil {
		return s.convertError(err)
	}
	o.hasFlushedBytes.Store(o.position.Load() > 0)
	s.clearFlushedWrites(o, flushedSequence)
	s.reportWrite(o, o.handle.Path())
	return wire.StatusSuccess
}
