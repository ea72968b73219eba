package files

import (
	"cmp"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/wire"
)

// Values of InfoType.
const (
	infoFile = iota + 1
	infoVolume
	infoSecurity
	infoQuota
)

// File information classes (MS-FSCC 2.4).
const (
	classBasic          = 4
	classStandard       = 5
	classInternal       = 6
	classEA             = 7
	classAccess         = 8
	classRename         = 10
	classLink           = 11
	classDisposition    = 13
	classPosition       = 14
	classFullEA         = 15
	classMode           = 16
	classAlignment      = 17
	classAll            = 18
	classAllocation     = 19
	classEndOfFile      = 20
	classAlternateName  = 21
	classStream         = 22
	classCompression    = 28
	classNetworkOpen    = 34
	classAttributeTag   = 35
	classValidLength    = 39
	classShortName      = 40
	classNormalizedName = 48
	classID             = 59
)

// fileQuery describes a class that QUERY_INFO supports.
type fileQuery struct {
	// minimumLength is the smallest output buffer. A larger but insufficient one gets truncated output.
	minimumLength  uint32
	requiredAccess uint32
}

var fileQueries = map[uint8]fileQuery{
	classBasic: {40, security.FileReadAttributes}, classStandard: {24, 0}, classInternal: {8, 0}, classEA: {4, 0},
	classAccess: {4, 0}, classPosition: {8, 0}, classFullEA: {0, security.FileReadEA}, classMode: {4, 0},
	classAlignment: {4, 0}, classAll: {104, security.FileReadAttributes}, classAlternateName: {8, 0},
	classStream: {32, 0}, classCompression: {16, 0}, classNetworkOpen: {56, security.FileReadAttributes},
	classAttributeTag: {8, security.FileReadAttributes}, classNormalizedName: {8, 0}, classID: {24, 0},
}

func (s *Server) executeQueryInfo(request *Request, o *open) wire.Status {
	body := request.getBody()
	infoType, class, maxLength := body[2], body[3], wire.Uint32(body, 4)
	if maxLength > request.getIdentity().MaxTransactSize {
		return wire.StatusInvalidParameter
	}
	if infoType == infoSecurity {
		return s.querySecurity(request, o, wire.Uint32(body, 16), maxLength)
	}
	start := request.beginOutput()
	var status wire.Status
	switch infoType {
	case infoFile:
		status = s.queryFile(request, o, class, maxLength)
	case infoVolume:
		status = s.queryVolume(request, o, class, maxLength)
	case infoQuota:
		status = wire.StatusNotSupported
	default:
		status = wire.StatusInvalidParameter
	}
	if end := start + int(maxLength); status == wire.StatusSuccess && len(request.Reply) > end {
		request.Reply, status = request.Reply[:end], wire.StatusBufferOverflow
	}
	return request.endOutput(start, status)
}

func (s *Server) queryFile(request *Request, o *open, class uint8, maxLength uint32) wire.Status {
	query, isKnown := fileQueries[class]
	switch {
	case !isKnown:
		s.unknown.record("query file class %d", class)
		return wire.StatusNotSupported
	case class == classNormalizedName && request.getIdentity().Dialect < wire.Dialect311:
		return wire.StatusNotSupported
	case maxLength < query.minimumLength:
		return wire.StatusInfoLengthMismatch
	case query.requiredAccess&^o.access != 0:
		return wire.StatusAccessDenied
	}
	o.followAppends(request)
	file, status := s.queryStatus(request, o)
	_ = o.confirmState(request) // The next write or flush meets the same error.
	switch {
	case status != wire.StatusSuccess:
		return status
	case class == classAlternateName:
		return s.queryAlternateName(request, o, file.Name)
	case class == classFullEA:
		return o.queryExtendedAttributes(request, file.ExtendedAttributes, int(maxLength))
	case class == classStream && o.isNamedStream:
		base, err := s.fileSystem.Stat(o.client, o.handle.Path())
		if err != nil {
			return s.convertError(err)
		}
		file.Size, file.IsDirectory = base.Size, base.IsDirectory
	}
	request.Reply = o.appendFileInformation(request.Reply, class, &file)
	return wire.StatusSuccess
}

// queryAlternateName appends the file's 8.3 name, provided that it opens the file (MS-FSA 2.1.5.12.4).
func (s *Server) queryAlternateName(request *Request, o *open, name string) wire.Status {
	if o.getRelativePath() == "" {
		return wire.StatusObjectNameNotFound
	}
	shortName := namespace.DeriveShortName(name)
	if shortName != name {
		found, err := s.fileSystem.Stat(o.client, names.Join(names.GetParent(o.handle.Path()), shortName))
		if err != nil || found.Name != name {
			return cmp.Or(s.convertError(err), wire.StatusObjectNameNotFound)
		}
	}
	request.Reply = appendCountedPath(request.Reply, shortName)
	return wire.StatusSuccess
}

func (o *open) appendFileInformation(buffer []byte, class uint8, file *fileStatus) []byte {
	switch class {
	case classBasic:
		return wire.AppendUint64(fscc.AppendTimes(buffer, &file.Info), uint64(fscc.GetAttributes(&file.Info)))
	case classStandard:
		buffer = wire.AppendUint64(wire.AppendUint64(buffer, uint64(file.allocationSize)), uint64(file.Size))
		linkCount := 1 - uint32(encodeBoolean(file.isDeletePending))
		return append(wire.AppendUint32(buffer, linkCount), encodeBoolean(file.isDeletePending), encodeBoolean(file.IsDirectory), 0, 0)
	case classInternal:
		return wire.AppendUint64(buffer, file.FileID)
	case classEA:
		return wire.AppendUint32(buffer, uint32(len(file.ExtendedAttributes)))
	case classAccess:
		return wire.AppendUint32(buffer, o.access)
	case classPosition:
		return wire.AppendUint64(buffer, o.position.Load())
	case classMode:
		return wire.AppendUint32(buffer, o.mode.Load())
	case classAlignment:
		return wire.AppendUint32(buffer, 0)
	case classAll:
		for _, part := range [...]uint8{classBasic, classStandard, classInternal, classEA, classAccess, classPosition, classMode, classAlignment} {
			buffer = o.appendFileInformation(buffer, part, file)
		}
		return appendCountedPath(buffer, "/"+o.getDisplayPath(file))
	case classNormalizedName:
		return appendCountedPath(buffer, o.getDisplayPath(file))
	case classStream:
		return fscc.AppendStreamInformation(buffer, &file.Info)
	case classCompression:
		return wire.AppendUint64(wire.AppendUint64(buffer, uint64(file.GetAllocationSize())), 0)
	case classNetworkOpen:
		return wire.AppendUint32(fscc.AppendOpenInformation(buffer, &file.Info, file.allocationSize), 0)
	case classAttributeTag:
		return wire.AppendUint64(buffer, uint64(fscc.GetAttributes(&file.Info)))
	case classID:
		return wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(buffer, volumeSerialNumber), file.FileID), 0)
	}
	return buffer
}

// getDisplayPath returns the path within the share and the stream name, in their stored spelling.
func (o *open) getDisplayPath(file *fileStatus) string {
	path := o.getRelativePath()
	for _, stream := range file.Streams {
		if o.isNamedStream && names.IsEqual(stream.Name, file.streamName) {
			return path + ":" + stream.Name
		}
	}
	return path
}

// appendCountedPath appends a FILE_NAME_INFORMATION structure.
func appendCountedPath(buffer []byte, path string) []byte {
	start := len(buffer) + 4
	buffer = names.AppendPath(wire.AppendUint32(buffer, 0), path)
	wire.PutUint32(buffer, start-4, uint32(len(buffer)-start))
	return buffer
}

func encodeBoolean(value bool) uint8 {
	if value {
		return 1
	}
	return 0
}

// queryExtendedAttributes appends whole entries, continuing where the last query of o stopped.
func (o *open) queryExtendedAttributes(request *Request, stored []byte, maxLength int) wire.Status {
	const flagRestart, flagSingleEntry, flagIndexSpecified = 1, 2, 4
	body := request.getBody()
	flags := wire.Uint32(body, 20)
	nameList, ok := wire.Slice(request.Message, uint32(wire.Uint16(body, 8)), wire.Uint32(body, 12))
	if !ok {
		return wire.StatusInvalidParameter
	}
	attributes, status := fscc.ParseExtendedAttributes(stored)
	if status != wire.StatusSuccess {
		return wire.StatusFileCorruptError
	}
	if len(attributes) == 0 {
		return wire.StatusNoEAsOnFile
	}
	o.cursorMu.Lock(o.node.runtime)
	defer o.cursorMu.Unlock()
	index := &o.extendedAttributeIndex
	switch {
	case len(nameList) > 0:
		if attributes, status = fscc.SelectExtendedAttributes(attributes, nameList); status != wire.StatusSuccess {
			return status
		}
		index = new(int)
	case flags&flagIndexSpecified != 0:
		position := wire.Uint32(body, 16)
		if position == 0 || position > uint32(len(attributes)) {
			return wire.StatusNonexistentEAEntry
		}
		*index = int(position) - 1
	case flags&flagRestart != 0:
		*index = 0
	}
	if *index >= len(attributes) {
		return wire.StatusNoMoreEAs
	}
	chain := fscc.Chain{Buffer: request.Reply, Alignment: 4}
	for ; *index < len(attributes) && (chain.Count == 0 || flags&flagSingleEntry == 0); *index++ {
		if attributes[*index].AppendTo(&chain); len(chain.Buffer)-len(request.Reply) > maxLength {
			chain.DiscardEntry()
			status = wire.StatusBufferOverflow
			break
		}
	}
	if request.Reply = chain.Buffer; chain.Count == 0 {
		return wire.StatusBufferTooSmall
	}
	return status
}
