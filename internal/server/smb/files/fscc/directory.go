package fscc

import (
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
)

// DirectoryLayout describes the entries of one directory information class by the offsets of their
// fields. An offset of zero means that the field is absent.
type DirectoryLayout struct {
	// NameOffset is also the size of the fixed part.
	NameOffset                                   int
	nameLengthOffset, eaSizeOffset, fileIDOffset int
	extendedFileIDOffset                         int
}

// GetDirectoryLayout returns the layout of an information class, or false if it is unknown.
func GetDirectoryLayout(class uint8) (DirectoryLayout, bool) {
	switch class {
	case 1: // FileDirectoryInformation
		return DirectoryLayout{64, 60, 0, 0, 0}, true
	case 2: // FileFullDirectoryInformation
		return DirectoryLayout{68, 60, 64, 0, 0}, true
	case 3: // FileBothDirectoryInformation
		return DirectoryLayout{94, 60, 64, 0, 0}, true
	case 12: // FileNamesInformation
		return DirectoryLayout{12, 8, 0, 0, 0}, true
	case 37: // FileIdBothDirectoryInformation
		return DirectoryLayout{104, 60, 64, 96, 0}, true
	case 38: // FileIdFullDirectoryInformation
		return DirectoryLayout{80, 60, 64, 72, 0}, true
	case 60: // FileIdExtdDirectoryInformation
		return DirectoryLayout{88, 60, 64, 0, 72}, true
	case 78: // FileId64ExtdDirectoryInformation
		return DirectoryLayout{80, 60, 64, 72, 0}, true
	case 79: // FileId64ExtdBothDirectoryInformation
		return DirectoryLayout{106, 60, 64, 72, 0}, true
	case 80: // FileIdAllExtdDirectoryInformation
		return DirectoryLayout{96, 60, 64, 72, 80}, true
	case 81: // FileIdAllExtdBothDirectoryInformation
		return DirectoryLayout{122, 60, 64, 72, 80}, true
	}
	return DirectoryLayout{}, false
}

// AppendEntry appends info to chain. Short names are empty.
func (l *DirectoryLayout) AppendEntry(chain *Chain, info *vfs.Info) {
	chain.BeginEntry()
	start := len(chain.Buffer) - 4
	chain.Buffer = wire.AppendUTF16(wire.AppendZeros(chain.Buffer, l.NameOffset-4), info.Name)
	entry := chain.Buffer[start:]
	wire.PutUint32(entry, l.nameLengthOffset, uint32(len(entry)-l.NameOffset))
	if l.nameLengthOffset == 60 {
		AppendTimes(entry[:8], info)
		wire.PutUint64(entry, 40, uint64(info.Size))
		wire.PutUint64(entry, 48, uint64(info.GetAllocationSize()))
		wire.PutUint32(entry, 56, GetAttributes(info))
	}
	if l.eaSizeOffset != 0 {
		wire.PutUint32(entry, l.eaSizeOffset, uint32(len(info.ExtendedAttributes)))
	}
	if l.fileIDOffset != 0 {
		wire.PutUint64(entry, l.fileIDOffset, info.FileID)
	}
	if l.extendedFileIDOffset != 0 {
		wire.PutUint64(entry, l.extendedFileIDOffset, info.FileID)
	}
}
