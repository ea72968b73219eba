package files

import (
	"crypto/rand"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/wire"
)

// Limits of one server-side copy request. They are those of Windows, which some clients assume.
const (
	maxCopyChunkCount  = 256
	maxCopyChunkLength = 1 << 20
	maxCopyTotalLength = 16 << 20
)

// resumeKey names the source of a server-side copy. It is random, so it cannot be guessed.
type resumeKey [24]byte

func (s *Server) getResumeKey(o *open) []byte {
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	if o.resumeKey == nil {
		o.resumeKey = new(resumeKey)
		_, _ = rand.Read(o.resumeKey[:]) // Never fails.
		s.copySources.add(*o.resumeKey, o)
	}
	return wire.AppendZeros(append([]byte(nil), o.resumeKey[:]...), 8)
}

// copyRange is one range of a server-side copy.
type copyRange struct{ sourceOffset, targetOffset, length uint64 }

func encodeCopyResult(chunkCount, chunkLength, totalLength uint32) []byte {
	return wire.AppendUint32(wire.AppendUint32(wire.AppendUint32(nil, chunkCount), chunkLength), totalLength)
}

const copyHeaderSize = 32

// hasCopyRanges reports whether input has as many ranges as its header says.
func hasCopyRanges(input []byte) bool {
	return len(input) >= copyHeaderSize && uint64(len(input)-copyHeaderSize) >= 24*uint64(wire.Uint32(input, 24))
}

// parseCopyRanges reports false if the request exceeds the limits.
func parseCopyRanges(input []byte, count int) ([]copyRange, bool) {
	if count > maxCopyChunkCount {
		return nil, false
	}
	ranges := make([]copyRange, count)
	var totalLength uint64
	for index := range ranges {
		entry := input[24*index:]
		r := copyRange{wire.Uint64(entry, 0), wire.Uint64(entry, 8), uint64(wire.Uint32(entry, 16))}
		if r.length == 0 || r.length > maxCopyChunkLength || r.targetOffset > maxFileOffset-r.length {
			return nil, false
		}
		ranges[index] = r
		totalLength += r.length
	}
	return ranges, totalLength <= maxCopyTotalLength
}

func (s *Server) copyChunks(c *control) ([]byte, wire.Status) {
	const resultSize = 12
	if c.maxOutputLength < resultSize || !hasCopyRanges(c.input) {
		return nil, wire.StatusInvalidParameter
	}
	ranges, ok := parseCopyRanges(c.input[copyHeaderSize:], int(wire.Uint32(c.input, 24)))
	if !ok {
		return encodeCopyResult(maxCopyChunkCount, maxCopyChunkLength, maxCopyTotalLength), wire.StatusInvalidParameter
	}
	source, target := s.copySources.get(resumeKey(c.input)), c.open
	if source == nil || c.Tree.session.acquireOpen(source.id, nil) == nil {
		return nil, wire.StatusObjectNameNotFound
	}
	defer source.release()
	if status := checkCopyAccess(source, target); status != wire.StatusSuccess {
		return nil, status
	}
	if c.code == controlCopyChunk && target.access&security.FileReadData == 0 {
		return nil, wire.StatusAccessDenied
	}
	c.Exchange.PrepareToBlock()
	var totalLength uint32
	for index, r := range ranges {
		info, err := source.handle.Info()
		status := s.convertError(err)
		switch {
		case err != nil:
		case !isWithinSize(r.sourceOffset, r.length, info.Size):
			status = wire.StatusInvalidViewSize
		case !source.isRangeAccessible(r.sourceOffset, r.length, false) || !target.isRangeAccessible(r.targetOffset, r.length, true):
			status = wire.StatusFileLockConflict
		default:
			status = s.copyData(c, source, r)
		}
		if status != wire.StatusSuccess {
			return encodeCopyResult(uint32(index), 0, totalLength), status
		}
		totalLength += uint32(r.length)
	}
	return encodeCopyResult(uint32(len(ranges)), 0, totalLength), wire.StatusSuccess
}

func checkCopyAccess(source, target *open) wire.Status {
	if status := source.checkDataAccess(readDataAccess); status != wire.StatusSuccess {
		return status
	}
	return target.checkDataAccess(security.FileWriteData)
}

func isWithinSize(offset, length uint64, size int64) bool {
	return offset <= uint64(size) && length <= uint64(size)-offset
}

func (s *Server) copyData(c *control, source *open, r copyRange) wire.Status {
	if err := s.admitRead(source, r.sourceOffset); err != nil {
		return s.convertError(err)
	}
	return s.changeData(c.Context, c.open, changeOfBytes, func() error {
		return c.open.handle.CopyRange(c.Context, source.handle, int64(r.sourceOffset), int64(r.targetOffset), int64(r.length))
	})
}

// duplicateExtents clones a range of any length within the existing sizes of two files (MS-FSCC 2.3.7).
func (s *Server) duplicateExtents(c *control) wire.Status {
	if len(c.input) < 40 {
		return wire.StatusInvalidParameter
	}
	r := copyRange{wire.Uint64(c.input, 16), wire.Uint64(c.input, 24), wire.Uint64(c.input, 32)}
	source, target := c.Tree.session.acquireOpen(wire.ParseFileID(c.input, 0), nil), c.open
	if source == nil {
		return wire.StatusInvalidHandle
	}
	defer source.release()
	if status := checkCopyAccess(source, target); status != wire.StatusSuccess || r.length == 0 {
		return status
	}
	sourceInfo, err := source.handle.Info()
	if err != nil {
		return s.convertError(err)
	}
	targetInfo, err := target.handle.Info()
	switch {
	case err != nil:
		return s.convertError(err)
	case !isWithinSize(r.sourceOffset, r.length, sourceInfo.Size), !isWithinSize(r.targetOffset, r.length, targetInfo.Size),
		sourceInfo.Attributes&^targetInfo.Attributes&fscc.AttributeSparse != 0,
		source.stream == target.stream && r.sourceOffset < r.targetOffset+r.length && r.targetOffset < r.sourceOffset+r.length:
		return wire.StatusNotSupported
	case !source.isRangeAccessible(r.sourceOffset, r.length, false) || !target.isRangeAccessible(r.targetOffset, r.length, true):
		return wire.StatusFileLockConflict
	}
	c.Exchange.PrepareToBlock()
	return s.copyData(c, source, r)
}
