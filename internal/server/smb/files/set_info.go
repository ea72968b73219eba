package files

import (
	"cmp"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/wire"
)

// fileUpdate describes a class that SET_INFO supports.
type fileUpdate struct {
	minimumLength  int
	requiredAccess uint32
	apply          func(*Server, *Request, *open, []byte) wire.Status
}

var fileUpdates = map[uint8]fileUpdate{
	classBasic:       {36, security.FileWriteAttributes, (*Server).setBasic},
	classRename:      {20, security.Delete, (*Server).rename},
	classDisposition: {1, security.Delete, (*Server).setDisposition},
	classPosition:    {8, 0, (*Server).setPosition},
	classFullEA:      {0, security.FileWriteEA, (*Server).setExtendedAttributes},
	classMode:        {4, 0, (*Server).setMode},
	classAllocation:  {8, security.FileWriteData, (*Server).setAllocation},
	classEndOfFile:   {8, security.FileWriteData, (*Server).setEndOfFile},
}

func (s *Server) executeSetInfo(request *Request, o *open) wire.Status {
	body := request.getBody()
	infoType, class := body[2], body[3]
	input, ok := wire.Slice(request.Message, uint32(wire.Uint16(body, 8)), wire.Uint32(body, 4))
	if !ok || uint32(len(input)) > request.getIdentity().MaxTransactSize {
		return wire.StatusInvalidParameter
	}
	var status wire.Status
	wasRewriting, keptChangeTime := o.isRewriting(), o.keepsChangeTime.Load()
	switch update, isKnown := fileUpdates[class]; {
	case infoType == infoSecurity:
		status = s.setSecurity(request, o, wire.Uint32(body, 12), input)
	case infoType == infoFile && (class == classLink || class == classShortName || class == classValidLength):
		status = wire.StatusNotSupported
	case infoType != infoFile || !isKnown:
		s.unknown.record("set type %d class %d", infoType, class)
		status = wire.StatusNotSupported
	case len(input) < update.minimumLength:
		status = wire.StatusInfoLengthMismatch
	case update.requiredAccess&^o.access != 0:
		status = wire.StatusAccessDenied
	default:
		status = update.apply(s, request, o, input)
	}
	changesRecords := infoType == infoFile && (class == classRename || class == classDisposition || class == classMode)
	if status == wire.StatusSuccess && changesRecords {
		request.Exchange.PrepareToBlock()
		status = s.convertError(s.storeRecords(o.node))
	} else if o.isRewriting() != wasRewriting || o.keepsChangeTime.Load() != keptChangeTime {
		request.Exchange.PrepareToBlock()
		status = cmp.Or(status, s.convertError(s.storeRecord(o)))
	}
	if status == wire.StatusSuccess {
		request.Reply = wire.AppendUint16(request.Reply, 2)
	}
	return status
}

func (s *Server) setMetadata(request *Request, o *open, update vfs.MetadataChange, filter uint32) wire.Status {
	update.KeepChangeTime = o.keepsChangeTime.Load()
	if err := o.handle.SetMetadata(request.Context, update); err != nil {
		return s.convertError(err)
	}
	s.publishModification(o, filter)
	if filter&(filterEA|filterSecurity) != 0 {
		return s.convertError(o.setArchiveAttribute(request.Context))
	}
	return wire.StatusSuccess
}

// Special values of the times in FileBasicInformation. Zero leaves a time unchanged.
const (
	timeFreeze = -1
	timeThaw   = -2
)

func (s *Server) setBasic(request *Request, o *open, input []byte) wire.Status {
	var update vfs.MetadataChange
	var filter uint32
	times := [...]**int64{&update.CreationTime, &update.AccessTime, &update.WriteTime, &update.ChangeTime}
	for index, timeFilter := range [...]uint32{filterCreation, filterLastAccess, filterLastWrite, 0} {
		value := int64(wire.Uint64(input, 8*index))
		if value < timeThaw {
			return wire.StatusInvalidParameter
		}
		if value > 0 {
			*times[index] = &value
			o.mayPrecedeOverwrite.Store(false)
			filter |= timeFilter
		}
		if times[index] == &update.ChangeTime && value != 0 {
			o.keepsChangeTime.Store(value != timeThaw)
		}
		if timeFilter == filterLastWrite && value != 0 {
			update.KeepWriteTime = new(value != timeThaw)
		}
	}
	attributes := wire.Uint32(input, 32)
	if attributes&fscc.AttributeDirectory != 0 && !o.isDirectory && !o.isNamedStream || attributes&fscc.AttributeTemporary != 0 && o.isDirectory {
		return wire.StatusInvalidParameter
	}
	request.Exchange.PrepareToBlock()
	o.node.metadataMu.Lock(s.runtime)
	defer o.node.metadataMu.Unlock()
	if attributes != 0 {
		info, err := o.handle.Info()
		if err != nil {
			return s.convertError(err)
		}
		if attributes = info.Attributes&^fscc.SettableAttributes | attributes&fscc.SettableAttributes; attributes != info.Attributes {
			update.Attributes = &attributes
			filter |= filterAttributes
		}
	}
	if filter == 0 && update.ChangeTime == nil && update.KeepWriteTime == nil {
		return wire.StatusSuccess
	}
	return s.setMetadata(request, o, update, filter)
}

func (s *Server) setDisposition(request *Request, o *open, input []byte) wire.Status {
	if input[0] == 0 {
		o.node.mu.Lock()
		o.stream.isDeletePending = false
		o.node.mu.Unlock()
		request.Exchange.PrepareToBlock()
		return s.convertError(o.recordPendingDeletes(nil))
	}
	info, err := o.handle.Info()
	if err != nil {
		return s.convertError(err)
	}
	if info.Attributes&fscc.AttributeReadOnly != 0 || !o.isNamedStream && o.getRelativePath() == "" {
		return wire.StatusCannotDelete
	}
	if o.isDirectory {
		if status := s.checkEmpty(o.handle); status != wire.StatusSuccess {
			return status
		}
	}
	return retryAfterChange(request, o, func() wire.Status {
		if !o.isNamedStream && s.breakHandleCaching(o.node, o) {
			return wire.StatusPending
		}
		s.setDeletePending(o)
		return wire.StatusSuccess
	})
}

func (s *Server) setPosition(_ *Request, o *open, input []byte) wire.Status {
	position := wire.Uint64(input, 0)
	if int64(position) < 0 {
		return wire.StatusInvalidParameter
	}
	o.position.Store(position)
	return wire.StatusSuccess
}

func (s *Server) setMode(_ *Request, o *open, input []byte) wire.Status {
	const settableModes = 0x36
	mode := wire.Uint32(input, 0)
	if mode&^settableModes != 0 {
		return wire.StatusInvalidParameter
	}
	o.mode.Store(o.mode.Load()&^settableModes | mode)
	return wire.StatusSuccess
}

func (s *Server) setExtendedAttributes(request *Request, o *open, input []byte) wire.Status {
	request.Exchange.PrepareToBlock()
	o.node.metadataMu.Lock(s.runtime)
	defer o.node.metadataMu.Unlock()
	info, err := o.handle.Info()
	if err != nil {
		return s.convertError(err)
	}
	merged, status := fscc.MergeExtendedAttributes(info.ExtendedAttributes, input)
	if status != wire.StatusSuccess {
		return status
	}
	return s.setMetadata(request, o, vfs.MetadataChange{ExtendedAttributes: &merged}, filterEA)
}

func (s *Server) setEndOfFile(request *Request, o *open, input []byte) wire.Status {
	size := wire.Uint64(input, 0)
	if o.isDirectory || size > maxFileOffset {
		return wire.StatusInvalidParameter
	}
	kind := changeOfSize
	if size == 0 {
		kind = changeToEmpty
		o.hasEmptied.Store(true)
		o.mayPrecedeOverwrite.Store(true)
	}
	request.Exchange.PrepareToBlock()
	return s.changeData(request.Context, o, kind, func() error { return o.handle.Truncate(request.Context, int64(size)) })
}

// setAllocation truncates a larger file to whole clusters, as NTFS does, and never extends a smaller one.
func (s *Server) setAllocation(request *Request, o *open, input []byte) wire.Status {
	size := wire.Uint64(input, 0)
	if o.isDirectory || size > maxFileOffset {
		return wire.StatusInvalidParameter
	}
	info, err := o.handle.Info()
	if err != nil {
		return s.convertError(err)
	}
	o.node.mu.Lock()
	o.stream.allocationSize = int64(size)
	s.breakReadCaching(o)
	o.node.mu.Unlock()
	if allocationSize := vfs.RoundToCluster(int64(size)); allocationSize < info.Size {
		return s.setEndOfFile(request, o, wire.AppendUint64(nil, uint64(allocationSize)))
	}
	return wire.StatusSuccess
}
