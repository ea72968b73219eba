package files

import "sitefs/internal/filesystem/vfs"

// Linux ignores a CLOSE that gets no reply, and reclaims no handle that it has closed. So the rename of a temporary file is
// the only request that continues its save. While the write table may lack records, this file supplies the one that
// fails that rename.

// suspectLostHandle follows the failure to restore a handle.
func (s *Server) suspectLostHandle(recovered vfs.RecoveredHandle) {
	record, err := decodeHandleRecord(recovered.ServerRecord)
	if err == nil && record.IsLinux && (record.WasCreated || record.WasOverwritten) && s.mayLackRecords() {
		s.unflushedWrites.addSuspected(computeWriterKey(recovered.Client, record.ClientPath))
	}
}

// suspectEmptySource precedes a rename through o. It covers the handles that have no record, as those without a lease.
func (s *Server) suspectEmptySource(o *open, writer writerKey) {
	if !o.isLinux || o.isDirectory || !s.mayLackRecords() {
		return
	}
	if info, err := o.handle.Info(); err == nil && info.Size == 0 && s.arrivals.recordOpen(o.client, writer, s.runtime.Now()) {
		s.unflushedWrites.addSuspected(writer)
	}
}

// addSuspected durably records that writer may have lost writes. It names no handle, so a reconnect still adds its own record.
func (t *writeTable) addSuspected(writer writerKey) {
	t.addLost(&writeRecord{openID: t.runtime.Uint64(), writer: writer})
	t.syncRecords()
}

// needsDurableRecord reports whether the next write through o continues a flushed save that Linux may rename, and has
// neither a handle record nor an empty file to show its loss. The caller holds node.mu.
func (o *open) needsDurableRecord() bool {
	return o.isLinux && o.hasFlushedBytes.Load() && o.writeRecord == nil && (o.wasCreated || o.wasOverwritten) && !o.isDurable()
}

// syncRecords makes the records durable without waiting for syncDelay.
func (t *writeTable) syncRecords() {
	if t.file != nil {
		t.logError(t.file.Sync())
	}
}
