package files

import (
	"sync"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
)

// When a durable reconnect finds no handle, Linux opens the name again without telling the application. If the
// file has been saved since, its descriptor would read, or write to, a mix of two versions. The server may have
// restarted, so the handle's file ID itself says which data it had: the volatile part is the persistent one
// plus a dataTag.

// dataTag consists of dataTagMarker, 20 bits of the file's ID and 32 bits of vfs.DataIdentity.DataID.
type dataTag uint64

const (
	dataTagMarker      = 0x5D7
	dataTagMarkerShift = 52
	dataTagFileShift   = 32
	dataTagFileMask    = 1<<(dataTagMarkerShift-dataTagFileShift) - 1
)

// computeDataTag returns 0 unless handle is that of a live file.
func computeDataTag(handle vfs.Handle, fileID uint64) (tag dataTag, isOwn bool) {
	file := getFileHandle(handle)
	if file == nil {
		return 0, false
	}
	identity, _ := file.IdentifyData() // After an error the tag matches no data.
	fileBits := fileID & dataTagFileMask
	return dataTag(dataTagMarker<<dataTagMarkerShift | fileBits<<dataTagFileShift | uint64(uint32(identity.DataID))), identity.IsOwn
}

// hasOtherData reports whether the requested name has other data than the lost handle id had, apart from
// what its client has saved in place.
func (c *creation) hasOtherData(id wire.FileID) bool {
	openedTag := dataTag(id.Volatile - id.Persistent)
	if openedTag>>dataTagMarkerShift != dataTagMarker {
		return false
	}
	handle, err := c.server.fileSystem.Open(c.request.Context, c.client, c.path, vfs.OpenOptions{})
	if err != nil {
		return false // The open by name fails too.
	}
	defer c.server.discardHandle(handle)
	info, _ := handle.Info()
	tag, isOwn := computeDataTag(handle, info.FileID)
	// The foreignBases of an earlier process are unknown, so its readers continue only the very same data.
	isOwn = isOwn && (c.server.hasIssued(id) || security.MapGenericRights(c.desiredAccess)&writeDataAccess != 0)
	return c.server.isOtherData(computeWriterKey(c.client, c.path), id.Persistent, openedTag, tag, isOwn)
}

// maxReopenDelay is how long after a failed reconnect any client's open may be the reopen, which is sent at once. Most
// clients send none, and their next open must not fail. Linux always sends one, so for it there is no limit.
const maxReopenDelay = 5 * time.Second

// expectedReopen is a lost handle that a client may be about to open by name.
type expectedReopen struct {
	id            wire.FileID
	reconnectTime time.Time
}

// expectedReopenTable is indexed by cache key. The zero value stands for no entry.
type expectedReopenTable = boundedTable[[16]byte, expectedReopen]

// expectReopen lets the open by name repeat the check of hasOtherData, since a save may precede it.
func (c *creation) expectReopen(id wire.FileID) {
	if c.leaseKey.isSet && (id.Volatile-id.Persistent)>>dataTagMarkerShift == dataTagMarker {
		c.server.expectedReopens.add(c.leaseKey.getCacheKey(), expectedReopen{id, c.server.runtime.Now()})
	}
}

// isOtherData reports whether the data with tag does not continue that of the open openID of writer, which had openedTag.
func (s *Server) isOtherData(writer writerKey, openID uint64, openedTag, tag dataTag, isOwn bool) bool {
	isSameFile := tag>>dataTagFileShift == openedTag>>dataTagFileShift
	base, hasBase := s.foreignBases.get(writer)
	isLaterOpen := openID > base.openID && openID <= s.lastOpenID.Load()
	hasChangedBase := hasBase && !isLaterOpen && uint32(base.tag) != uint32(openedTag)
	return uint32(tag) != uint32(openedTag) && (!isOwn || !isSameFile || hasChangedBase)
}

// foreignBase is another client's data that a client has opened for writing. What it then saves in place is its
// own, but does not continue the data of its older handles.
type foreignBase struct {
	openID uint64
	tag    dataTag
}

// foreignBaseTable holds the latest foreignBase of each client and path.
type foreignBaseTable = boundedTable[writerKey, foreignBase]

// unleasedState belongs to an open of a Linux mount without leases, which reopens a lost handle with the CREATE of a
// new open. Since no file ID comes back, the write table has the dataTag of each such open. The open that
// follows expectReopen has this state too.
type unleasedState struct {
	writer writerKey
	// mayBeReopen is false for the dispositions that a reopen never has.
	mayBeReopen bool
	// lostID is that of expectReopen, or zero.
	lostID wire.FileID

	decideOnce sync.Once
	record     *writeRecord
	err        error
}

func (c *creation) trackUnleasedOpen(o *open) {
	hasData := o.access&(readDataAccess|writeDataAccess) != 0 && !o.isNamedStream && getFileHandle(o.handle) != nil
	if o.isLinux && c.oplockLevel == oplockNone && hasData {
		o.unleased = &unleasedState{writer: computeWriterKey(c.client, c.path), mayBeReopen: c.disposition == dispositionOpen}
	}
	if !hasData || !c.leaseKey.isSet || c.disposition != dispositionOpen {
		return
	}
	if expected, _ := c.server.expectedReopens.get(c.leaseKey.getCacheKey()); expected.id != (wire.FileID{}) {
		c.server.expectedReopens.add(c.leaseKey.getCacheKey(), expectedReopen{})
		if o.isLinux || c.firstLookupTime.Sub(expected.reconnectTime) <= maxReopenDelay {
			o.unleased = &unleasedState{writer: computeWriterKey(c.client, c.path), lostID: expected.id}
		}
	}
}

// accessKind says how likely an open that begins with an access is a reopen.
type accessKind uint8

const (
	accessOther accessKind = iota
	// accessFirstBytes is a read at offset 0, with which most new opens begin. The reopen may still be to come.
	accessFirstBytes
	accessEmptying
)

// admitUnleasedAccess precedes each read or change, and fails if o continues a lost handle that had other data. The
// first access decides that.
func (s *Server) admitUnleasedAccess(o *open, first accessKind) error {
	state := o.unleased
	if state == nil {
		return nil
	}
	state.decideOnce.Do(func() {
		info, _ := o.handle.Info()
		tag, isOwn := computeDataTag(o.handle, info.FileID)
		if id := state.lostID; id != (wire.FileID{}) {
			if first != accessEmptying && s.isOtherData(state.writer, id.Persistent, dataTag(id.Volatile-id.Persistent), tag, isOwn) {
				state.err = vfs.ErrStaleHandle
				s.endCachingOfFailedOpen(o)
			}
			return
		}
		access := o.access & (readDataAccess | writeDataAccess)
		// Without a lease, a handle that only reads does not even follow its own client's writes.
		isOwn = isOwn && access&writeDataAccess != 0
		isOutdated := func(lost *writeRecord) bool {
			return s.isOtherData(state.writer, lost.openID, lost.getDataTag(), tag, isOwn)
		}
		if state.mayBeReopen && first != accessEmptying {
			if lost := s.unflushedWrites.takeLostOpen(state.writer, access, first == accessFirstBytes, isOutdated); lost != nil && isOutdated(lost) {
				tag, state.err = lost.getDataTag(), vfs.ErrStaleHandle // Its own reopen must fail too.
			}
		}
		if s.unleasedRecordCount.Add(1) > maxUnleasedRecordCount {
			s.unleasedRecordCount.Add(-1)
			return
		}
		state.record = newOpenRecord(s.lastOpenID.Add(1), state.writer, tag, access)
		s.unflushedWrites.add(state.record)
	})
	return state.err
}

// endCachingOfFailedOpen keeps the client from serving later opens with o, whose requests all fail.
func (s *Server) endCachingOfFailedOpen(o *open) {
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	if o.mustSendClose = true; o.lease != nil {
		s.breakLease(o.lease, cachingNone)
	}
}

// releaseUnleasedRecord follows the end of o.
func (s *Server) releaseUnleasedRecord(o *open, isLost bool) {
	if o.unleased != nil && o.unleased.record != nil {
		s.unleasedRecordCount.Add(-1)
		s.unflushedWrites.release(o.unleased.record, isLost)
	}
}
