package files

import (
	"bytes"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/wire"
)

// The file system knows the holes of stored data only in whole chunks. So a query of allocated ranges also reads
// its first bytes, and counts each cluster of zeros there as a hole.
const (
	// maxHoleSearchLength bounds the content that one query reads.
	maxHoleSearchLength = 4 << 20
	// maxContentBufferBytes bounds the content that all queries in progress hold.
	maxContentBufferBytes = 64 << 20
)

// listDataRanges returns the allocated parts of the stream of o, which info describes. Only a query waits for the network.
func (o *open) listDataRanges(request *Request, info *vfs.Info) vfs.DataRanges {
	file := getFileHandle(o.handle)
	if file == nil || info.Attributes&fscc.AttributeSparse == 0 {
		return vfs.DataRanges{{End: vfs.RoundToCluster(info.Size)}}
	}
	request.Exchange.PrepareToBlock()
	return file.ListDataRanges(request.Context, request.Command == wire.CommandQueryInfo || request.Command == wire.CommandIoctl)
}

func (o *open) describeHoles(request *Request, info *vfs.Info) {
	if info.Attributes&fscc.AttributeSparse != 0 {
		info.HoleBytes = o.listDataRanges(request, info).CountHoleBytes(info.Size)
	}
}

func (s *Server) setSparse(c *control) wire.Status {
	o := c.open
	switch {
	case o.isDirectory:
		return wire.StatusInvalidParameter
	case o.access&(writeDataAccess|security.FileWriteAttributes) == 0:
		return wire.StatusAccessDenied
	}
	c.Exchange.PrepareToBlock()
	o.node.metadataMu.Lock(s.runtime)
	defer o.node.metadataMu.Unlock()
	info, err := o.handle.Info()
	if err != nil {
		return s.convertError(err)
	}
	attributes := info.Attributes | fscc.AttributeSparse
	if len(c.input) > 0 && c.input[0] == 0 {
		attributes &^= fscc.AttributeSparse
	}
	if attributes == info.Attributes {
		return wire.StatusSuccess
	}
	return s.setMetadata(c.Request, o, vfs.MetadataChange{Attributes: &attributes}, filterAttributes)
}

// parseRange decodes two non-negative 64-bit integers and returns the file's description with them.
func (s *Server) parseRange(c *control, rights uint32) (first, second int64, info vfs.Info, status wire.Status) {
	if c.open.access&rights == 0 {
		return 0, 0, info, wire.StatusAccessDenied
	}
	if len(c.input) < 16 || c.open.isDirectory {
		return 0, 0, info, wire.StatusInvalidParameter
	}
	if first, second = int64(wire.Uint64(c.input, 0)), int64(wire.Uint64(c.input, 8)); first < 0 || second < 0 {
		return 0, 0, info, wire.StatusInvalidParameter
	}
	info, err := c.open.handle.Info()
	return first, second, info, s.convertError(err)
}

func (s *Server) setZeroData(c *control) wire.Status {
	offset, end, info, status := s.parseRange(c, security.FileWriteData)
	if status != wire.StatusSuccess {
		return status
	}
	if end < offset {
		return wire.StatusInvalidParameter
	}
	if end = min(end, info.Size); offset >= end {
		return wire.StatusSuccess
	}
	if !c.open.isRangeAccessible(uint64(offset), uint64(end-offset), true) {
		return wire.StatusFileLockConflict
	}
	c.Exchange.PrepareToBlock()
	return s.changeData(c.Context, c.open, changeOfBytes, func() error { return c.open.handle.ZeroRange(c.Context, offset, end-offset) })
}

func (s *Server) queryAllocatedRanges(c *control) ([]byte, wire.Status) {
	const entrySize = 16
	offset, length, info, status := s.parseRange(c, security.FileReadData)
	if status != wire.StatusSuccess {
		return nil, status
	}
	if offset+length < 0 {
		return nil, wire.StatusInvalidParameter
	}
	end := min(offset+length, info.Size)
	if offset >= end {
		return nil, wire.StatusSuccess
	}
	if c.maxOutputLength < entrySize {
		return nil, wire.StatusBufferTooSmall
	}
	var content []byte
	contentOffset := offset &^ (fscc.ClusterSize - 1)
	if info.Attributes&fscc.AttributeSparse != 0 {
		c.Exchange.PrepareToBlock()
		length := min(vfs.RoundToCluster(end)-contentOffset, maxHoleSearchLength)
		if s.contentBuffers.Acquire(c.Context, length) != nil {
			return nil, wire.StatusCancelled
		}
		defer s.contentBuffers.Release(length)
		content = make([]byte, length)
		if _, err := c.open.handle.ReadAt(vfs.WithInternalReads(c.Context), content, contentOffset); err != nil {
			return nil, s.convertError(err)
		}
	}
	var output []byte
	for _, data := range c.open.listDataRanges(c.Request, &info) {
		output = appendAllocatedRanges(output, content, contentOffset, max(offset, data.Start), min(end, data.End))
		if len(output) > c.maxOutputLength {
			return output[:c.maxOutputLength/entrySize*entrySize], wire.StatusBufferOverflow
		}
	}
	return output, wire.StatusSuccess
}

// appendAllocatedRanges appends the parts of [start, end) that remain without the all-zero clusters of
// content, which holds whole clusters from contentOffset on.
func appendAllocatedRanges(output, content []byte, contentOffset, start, end int64) []byte {
	appendRange := func(rangeEnd int64) {
		if rangeEnd > start {
			output = wire.AppendUint64(wire.AppendUint64(output, uint64(start)), uint64(rangeEnd-start))
		}
	}
	var zeros [fscc.ClusterSize]byte
	for index := start&^(fscc.ClusterSize-1) - contentOffset; index < min(int64(len(content)), end-contentOffset); index += fscc.ClusterSize {
		if bytes.Equal(content[index:index+fscc.ClusterSize], zeros[:]) {
			appendRange(contentOffset + index)
			start = contentOffset + index + fscc.ClusterSize
		}
	}
	appendRange(end)
	return output
}
