package files

import (
	"context"
	"slices"
	"sync"

	"sitefs/internal/smb/wire"
	"sitefs/internal/vfs"
)

// Without leases, Linux reopens a lost handle with the CREATE of a new open, so the file ID of reopen.go never comes
// back. The write table therefore has the dataTag of each such handle that is in use. After its loss, that client's next
// handle of the path counts as its reopen, unless it starts by reading from offset 0 or by emptying the file.

// maxOpenRecordCount leaves most slots of the write table to unflushed writes.
const maxOpenRecordCount = maxWriteSlotCount / 8

// unleasedHandle is a Linux handle without a lease. If it continues a lost one that had other data, its reads and
// changes fail.
type unleasedHandle struct {
	vfs.Handle
	server *Server
	open   *open
	writer writerKey
	// mayBeReopen is false for the dispositions that a reopen never has.
	mayBeReopen bool

	decideOnce sync.Once
	record     *writeRecord
	err        error
}

// guardUnleasedReopen wraps the handle of o if its client would reopen it by name. The caller holds node.mu.
func (c *creation) guardUnleasedReopen(o *open) {
	if o.isLinux && o.access&(readDataAccess|writeDataAccess) != 0 && c.oplockLevel == oplockNone && !o.isNamedStream && getFileHandle(o.handle) != nil {
		o.handle = &unleasedHandle{Handle: o.handle, server: c.server, open: o, writer: computeWriterKey(c.client, c.path), mayBeReopen: c.disposition == dispositionOpen}
	}
}

// admitAccess precedes each read or change. isStart says that a new open would begin with it.
func (h *unleasedHandle) admitAccess(isStart bool) error {
	h.decideOnce.Do(func() {
		s := h.server
		info, _ := h.Info()
		tag, isOwn := computeDataTag(h.Handle, info.FileID)
		access := h.open.access & (readDataAccess | writeDataAccess)
		// Without a lease, a handle that only reads does not even follow its own client's writes.
		isOwn = isOwn && access&writeDataAccess != 0
		isOutdated := func(lost *writeRecord) bool {
			return s.isOtherData(h.writer, lost.openID, lost.getDataTag(), tag, isOwn)
		}
		if h.mayBeReopen && !isStart {
			if lost := s.unflushedWrites.takeLostOpen(h.writer, access, isOutdated); lost != nil && isOutdated(lost) {
				tag, h.err = lost.getDataTag(), vfs.ErrStaleHandle // Its own reopen must fail too.
			}
		}
		h.record = &writeRecord{state: openInUse, openID: s.lastOpenID.Add(1), writer: h.writer, isUncached: true}
		wire.PutUint64(h.record.leaseKey[:], 0, uint64(tag))
		wire.PutUint32(h.record.leaseKey[:], 8, access)
		if !s.unflushedWrites.addOpenRecord(h.record) {
			h.record = nil
		}
	})
	return h.err
}

func (r *writeRecord) getDataTag() dataTag { return dataTag(wire.Uint64(r.leaseKey[:], 0)) }
func (r *writeRecord) getAccess() uint32   { return wire.Uint32(r.leaseKey[:], 8) }

// addOpenRecord adds a record in the state openInUse, and reports whether maxOpenRecordCount has allowed that.
func (t *writeTable) addOpenRecord(record *writeRecord) bool {
	if t.openRecordCount.Add(1) > maxOpenRecordCount {
		t.openRecordCount.Add(-1)
		return false
	}
	t.add(record)
	return true
}

// releaseOpenRecord follows the end of the open of record, which may be nil.
func (t *writeTable) releaseOpenRecord(record *writeRecord, isLost bool) {
	if record == nil {
		return
	}
	if t.openRecordCount.Add(-1); isLost {
		t.markDiscarded(record)
	} else {
		t.remove(record)
	}
}

// takeLostOpen returns a lost open of writer with access, preferably an outdated one, or nil. Each is returned once.
func (t *writeTable) takeLostOpen(writer writerKey, access uint32, isOutdated func(*writeRecord) bool) (taken *writeRecord) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.removeExpired()
	for _, record := range t.lostOpens[writer] {
		if record.getAccess() == access && (taken == nil || isOutdated(record)) {
			taken = record
		}
	}
	if taken != nil {
		t.forgetLostOpen(taken)
		t.advanceState(taken, openReopened)
	}
	return taken
}

// forgetLostOpen requires mu.
func (t *writeTable) forgetLostOpen(record *writeRecord) {
	if t.lostOpens[record.writer] = slices.DeleteFunc(t.lostOpens[record.writer], func(other *writeRecord) bool { return other == record }); len(t.lostOpens[record.writer]) == 0 {
		delete(t.lostOpens, record.writer)
	}
}

func (h *unleasedHandle) runAccess(isStart bool, access func() error) error {
	if err := h.admitAccess(isStart); err != nil {
		return err
	}
	return access()
}

func (h *unleasedHandle) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	if err := h.admitAccess(offset == 0); err != nil {
		return 0, err
	}
	return h.Handle.ReadAt(ctx, buffer, offset)
}

func (h *unleasedHandle) WriteAt(ctx context.Context, data []byte, offset int64) error {
	return h.runAccess(false, func() error { return h.Handle.WriteAt(ctx, data, offset) })
}

func (h *unleasedHandle) ZeroRange(ctx context.Context, offset, length int64) error {
	return h.runAccess(false, func() error { return h.Handle.ZeroRange(ctx, offset, length) })
}

func (h *unleasedHandle) CopyRange(ctx context.Context, source vfs.Handle, sourceOffset, offset, length int64) error {
	return h.runAccess(false, func() error { return h.Handle.CopyRange(ctx, source, sourceOffset, offset, length) })
}

func (h *unleasedHandle) Truncate(ctx context.Context, size int64) error {
	return h.runAccess(size == 0, func() error { return h.Handle.Truncate(ctx, size) })
}

func (h *unleasedHandle) Close(ctx context.Context) error {
	h.server.unflushedWrites.releaseOpenRecord(h.record, false)
	return h.Handle.Close(ctx)
}

func (h *unleasedHandle) Abort(ctx context.Context) error {
	h.server.unflushedWrites.releaseOpenRecord(h.record, true)
	return h.Handle.Abort(ctx)
}

// prepareCopySource returns the handle from which a server-side copy at offset reads.
func prepareCopySource(source *open, offset uint64) (vfs.Handle, error) {
	if unleased, isUnleased := source.handle.(*unleasedHandle); isUnleased {
		return unleased.Handle, unleased.admitAccess(offset == 0)
	}
	return source.handle, nil
}
