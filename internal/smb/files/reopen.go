package files

import (
	"sitefs/internal/smb/wire"
	"sitefs/internal/vfs"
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
)

// computeDataTag returns 0 unless handle is that of a live file.
func computeDataTag(handle vfs.Handle, fileID uint64) (tag dataTag, isOwn bool) {
	file := getFileHandle(handle)
	if file == nil {
		return 0, false
	}
	identity, _ := file.IdentifyData() // After an error the tag matches no data.
	fileBits := fileID & (1<<(dataTagMarkerShift-dataTagFileShift) - 1)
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
	return c.server.isOtherData(computeWriterKey(c.client, c.path), id.Persistent, openedTag, tag, isOwn)
}

// isOtherData reports whether the data with tag does not continue that of the open openID of writer, which had openedTag.
func (s *Server) isOtherData(writer writerKey, openID uint64, openedTag, tag dataTag, isOwn bool) bool {
	isSameFile := tag>>dataTagFileShift == openedTag>>dataTagFileShift
	base, hasBase := s.foreignBases.get(writer)
	isLaterOpen := openID > base.openID && openID <= s.lastOpenID.Load()
	hasChangedBase := hasBase && !isLaterOpen && uint32(base.tag) != uint32(openedTag)
	return uint32(tag) != uint32(openedTag) && (!isOwn || !isSameFile || hasChangedBase)
}

// recordOutdatedReaders follows the open of another client's data with tag through writer. The foreignBase does not outlive
// the process, so the older read-only opens of that Linux client get records, which fail their reconnects. The caller holds node.mu.
func (s *Server) recordOutdatedReaders(writer *open, tag dataTag) {
	for _, o := range writer.node.opens {
		isReader := o.state == openConnected && o.hasLinuxCache() && o.client == writer.client && o.access&writeDataAccess == 0 && !o.isNamedStream
		if isReader && o.outdatedRecord == nil && uint32(o.id.Volatile-o.id.Persistent) != uint32(tag) {
			if record := (&writeRecord{state: openInUse, openID: o.id.Persistent}); s.unflushedWrites.addOpenRecord(record) {
				o.outdatedRecord = record
			}
		}
	}
}

// foreignBase is another client's data that a client has opened for writing. What it then saves in place is its
// own, but does not continue the data of its older handles.
type foreignBase struct {
	openID uint64
	tag    dataTag
}

// foreignBaseTable holds the latest foreignBase of each client and path.
type foreignBaseTable = boundedTable[writerKey, foreignBase]
