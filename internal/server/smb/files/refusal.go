package files

import (
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
)

// A change of data that is refused before it reaches the file system leaves the same gap in a save as one
// that the file system refuses. So the file system is told of it, and FLUSH and CLOSE fail.

// RecordRefusal announces that request failed with status before Execute was called. It uses only
// request.Command, Message, Exchange, IsRelated and FileID.
func (s *Session) RecordRefusal(request *Request, status wire.Status) {
	if !request.IsRelated {
		request.FileID = wire.ParseFileID(request.getBody(), commands[request.Command].fileIDOffset)
	}
	if o := s.acquireOpen(request.FileID, nil); o != nil {
		defer o.release()
		o.recordRefusal(request, status)
		s.server.confirmRefusal(request, o, status)
	}
}

// interruptsSave excludes the answers to a client's probes, and to a write that has been replayed on another channel.
func interruptsSave(command wire.Command, status wire.Status) bool {
	switch status {
	case wire.StatusFileLockConflict, wire.StatusNetworkSessionExpired, wire.StatusInsufficientResources,
		wire.StatusFileInvalid, wire.StatusUnexpectedNetworkError, wire.StatusUnexpectedIOError:
		return true
	case wire.StatusInvalidParameter, wire.StatusAccessDenied:
		return command == wire.CommandWrite
	case wire.StatusInvalidViewSize, wire.StatusObjectNameNotFound, wire.StatusInvalidHandle: // The source of a copy.
		return command == wire.CommandIoctl
	}
	return false
}

// isRewriting reports whether o replaces the whole content. An update in place may skip a locked record instead.
func (o *open) isRewriting() bool { return o.wasOverwritten || o.hasEmptied.Load() }

func (o *open) recordRefusal(request *Request, status wire.Status) {
	if !interruptsSave(request.Command, status) {
		return
	}
	file, body := getFileHandle(o.handle), request.getBody()
	if file == nil {
		return
	}
	var offset, length uint64
	mayBeSkipped := status == wire.StatusFileLockConflict && !o.isRewriting()
	switch request.Command {
	case wire.CommandWrite:
		offset, length = wire.Uint64(body, 8), uint64(wire.Uint32(body, 4))
	case wire.CommandIoctl:
		input, _ := wire.Slice(request.Message, wire.Uint32(body, 24), wire.Uint32(body, 28))
		offset, length = findControlledRange(file, wire.Uint32(body, 4), input)
	case wire.CommandSetInfo:
		input, _ := wire.Slice(request.Message, uint32(wire.Uint16(body, 8)), wire.Uint32(body, 4))
		if !mayBeSkipped && body[2] == infoFile && body[3] == classEndOfFile && len(input) >= 8 && wire.Uint64(input, 0) <= maxFileOffset {
			request.Exchange.PrepareToBlock()
			file.RecordRefusedResize(int64(wire.Uint64(input, 0)))
		}
	}
	if length > 0 && isWithinSize(offset, length, maxFileOffset) {
		request.Exchange.PrepareToBlock()
		if mayBeSkipped {
			file.RecordSkippedWrite(int64(offset), int64(length))
		} else {
			file.RecordRefusedWrite(int64(offset), int64(length))
		}
	}
}

// confirmRefusal precedes the answer to a request that has failed with status. If the next process would continue o
// without knowing of a failed change, the request gets no answer, so that a client which reclaims o there repeats it.
func (s *Server) confirmRefusal(request *Request, o *open, status wire.Status) {
	changesData := request.Command == wire.CommandWrite || request.Command == wire.CommandIoctl || request.Command == wire.CommandSetInfo
	if !changesData || status != wire.StatusDiskFull && !interruptsSave(request.Command, status) {
		return
	}
	if err := o.confirmState(request); err != nil {
		s.logger.Error("closing a connection, because a failed write cannot be recorded", "path", o.handle.Path(), "user", o.client.User, "error", err)
		request.Exchange.Disconnect()
		s.startTask(func() { s.abortOpen(o) })
	}
}

// findControlledRange returns the last range of file that an FSCTL writes, or a length of 0.
func findControlledRange(file vfs.Handle, code uint32, input []byte) (offset, length uint64) {
	switch {
	case code == controlSetZeroData && len(input) >= 16:
		info, _ := file.Info()
		offset = wire.Uint64(input, 0)
		return offset, max(offset, min(wire.Uint64(input, 8), uint64(info.Size))) - offset
	case code == controlDuplicateExtents && len(input) >= 40:
		return wire.Uint64(input, 24), wire.Uint64(input, 32)
	case (code == controlCopyChunk || code == controlCopyChunkWrite) && hasCopyRanges(input):
		if ranges, _ := parseCopyRanges(input[copyHeaderSize:], int(wire.Uint32(input, 24))); len(ranges) > 0 {
			return ranges[len(ranges)-1].targetOffset, ranges[len(ranges)-1].length
		}
	}
	return 0, 0
}

// getFileHandle returns nil for a directory or a previous version.
func getFileHandle(handle vfs.Handle) vfs.FileHandle {
	file, _ := handle.(vfs.FileHandle)
	return file
}
