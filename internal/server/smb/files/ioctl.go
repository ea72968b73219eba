package files

import (
	"time"

	"sitefs/internal/server/smb/wire"
)

// File system control codes (MS-FSCC 2.3, MS-SMB2 2.2.31).
const (
	controlGetCompression       = 0x0009003C
	controlGetObjectID          = 0x0009009C
	controlSetReparsePoint      = 0x000900A4
	controlGetReparsePoint      = 0x000900A8
	controlCreateOrGetObjectID  = 0x000900C0
	controlSetSparse            = 0x000900C4
	controlGetIntegrity         = 0x0009027C
	controlQueryAllocatedRanges = 0x000940CF
	controlOffloadRead          = 0x00094264
	controlSetZeroData          = 0x000980C8
	controlOffloadWrite         = 0x00098268
	controlDuplicateExtents     = 0x00098344
	controlSetCompression       = 0x0009C040
	controlRequestResumeKey     = 0x00140078
	controlRequestResiliency    = 0x001401D4
	controlEnumerateSnapshots   = 0x00144064
	controlCopyChunk            = 0x001440F2
	controlCopyChunkWrite       = 0x001480F2
)

const ioctlFlagIsFSCTL = 1

// control is a decoded IOCTL request.
type control struct {
	*Request
	open            *open
	code            uint32
	input           []byte
	maxOutputLength int
}

func (s *Server) executeIoctl(request *Request, o *open) wire.Status {
	body := request.getBody()
	input, ok := wire.Slice(request.Message, wire.Uint32(body, 24), wire.Uint32(body, 28))
	maxOutputLength, limit := wire.Uint32(body, 44), request.getIdentity().MaxTransactSize
	if !ok || uint32(len(input)) > limit || maxOutputLength > limit {
		return wire.StatusInvalidParameter
	}
	if wire.Uint32(body, 48) != ioctlFlagIsFSCTL {
		return wire.StatusNotSupported
	}
	c := control{request, o, wire.Uint32(body, 4), input, int(maxOutputLength)}
	output, status := s.executeControl(&c)
	if status == wire.StatusSuccess && len(output) > c.maxOutputLength {
		return wire.StatusBufferTooSmall
	}
	// A failed server-side copy reports its progress or the server's limits.
	if status.IsError() && output == nil {
		return status
	}
	request.Reply = wire.AppendIoctlResponse(request.Reply, c.code, o.id, output)
	return status
}

func (s *Server) executeControl(c *control) ([]byte, wire.Status) {
	switch c.code {
	case controlRequestResumeKey:
		key := s.getResumeKey(c.open)
		c.Exchange.PrepareToBlock()
		return key, s.convertError(s.storeRecord(c.open))
	case controlCopyChunk, controlCopyChunkWrite:
		return s.copyChunks(c)
	case controlDuplicateExtents:
		return nil, s.duplicateExtents(c)
	case controlSetSparse:
		return nil, s.setSparse(c)
	case controlSetZeroData:
		return nil, s.setZeroData(c)
	case controlQueryAllocatedRanges:
		return s.queryAllocatedRanges(c)
	case controlEnumerateSnapshots:
		return s.enumerateSnapshots(c)
	case controlGetObjectID, controlCreateOrGetObjectID:
		info, err := c.open.handle.Info()
		if err != nil {
			return nil, s.convertError(err)
		}
		return wire.AppendZeros(appendObjectID(appendObjectID(appendObjectID(nil, info.FileID), 0), info.FileID), 16), wire.StatusSuccess
	case controlGetCompression:
		return wire.AppendUint16(nil, 0), wire.StatusSuccess
	case controlSetCompression:
		if len(c.input) < 2 {
			return nil, wire.StatusInvalidParameter
		}
		if wire.Uint16(c.input, 0) == 0 {
			return nil, wire.StatusSuccess
		}
		return nil, wire.StatusNotSupported
	case controlGetReparsePoint:
		return nil, wire.StatusNotAReparsePoint
	case controlSetReparsePoint, controlOffloadRead, controlOffloadWrite, controlRequestResiliency:
		return nil, wire.StatusNotSupported
	case controlGetIntegrity:
		return nil, wire.StatusInvalidDeviceRequest
	}
	s.unknown.record("fsctl 0x%08X", c.code)
	return nil, wire.StatusInvalidDeviceRequest
}

// enumerateSnapshots lists the times at which previous versions of the open's path can be opened. A
// buffer that is too small for them gets their count and size (MS-SMB2 3.3.5.15.1).
func (s *Server) enumerateSnapshots(c *control) ([]byte, wire.Status) {
	const headerSize, minimumOutputLength = 12, 16
	if c.maxOutputLength < minimumOutputLength {
		return nil, wire.StatusInvalidParameter
	}
	c.Exchange.PrepareToBlock()
	times, err := c.open.handle.ListVersionTimes(c.Context)
	if err != nil {
		return nil, s.convertError(err)
	}
	var labels []byte
	var count uint32
	previousLabel := ""
	for _, versionTime := range times {
		// A label has a resolution of one second, and must not denote a time before the version.
		label := versionTime.Add(time.Second - 1).UTC().Format("@GMT-2006.01.02-15.04.05")
		if label != previousLabel {
			labels, previousLabel = wire.AppendUint16(wire.AppendUTF16(labels, label), 0), label
			count++
		}
	}
	labels = wire.AppendZeros(labels, max(2, 4-len(labels)))
	returnedCount, size := count, len(labels)
	if headerSize+size > c.maxOutputLength {
		returnedCount, labels = 0, make([]byte, minimumOutputLength-headerSize)
	}
	return append(wire.AppendUint32(wire.AppendUint32(wire.AppendUint32(nil, count), returnedCount), uint32(size)), labels...), wire.StatusSuccess
}
