package files

import (
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/wire"
)

// Volume information classes (MS-FSCC 2.5).
const (
	volumeClassVolume     = 1
	volumeClassSize       = 3
	volumeClassDevice     = 4
	volumeClassAttribute  = 5
	volumeClassControl    = 6
	volumeClassFullSize   = 7
	volumeClassObjectID   = 8
	volumeClassSectorSize = 11
)

var minimumVolumeLengths = map[uint8]uint32{
	volumeClassVolume: 24, volumeClassSize: 24, volumeClassDevice: 8, volumeClassAttribute: 16, volumeClassControl: 48,
	volumeClassFullSize: 32, volumeClassObjectID: 64, volumeClassSectorSize: 28,
}

// File system attributes (MS-FSCC 2.5.1).
const (
	volumeCaseSensitiveSearch = 0x00000001
	volumeCasePreservedNames  = 0x00000002
	volumeUnicodeOnDisk       = 0x00000004
	volumePersistentACLs      = 0x00000008
	volumeSparseFiles         = 0x00000040
	volumeObjectIDs           = 0x00010000
	volumeNamedStreams        = 0x00040000
	volumeReadOnly            = 0x00080000
	volumeExtendedAttributes  = 0x00800000
	volumeBlockRefcounting    = 0x08000000

	// volumeAttributes includes case-sensitive search because NTFS reports it, although lookups over SMB
	// ignore case there too.
	volumeAttributes = volumeCaseSensitiveSearch | volumeCasePreservedNames | volumeUnicodeOnDisk | volumePersistentACLs |
		volumeSparseFiles | volumeObjectIDs | volumeNamedStreams | volumeExtendedAttributes | volumeBlockRefcounting
)

const (
	// volumeSerialNumber is the same for all shares, because they are directories of one volume.
	volumeSerialNumber = 0x517EF5
	sectorSize         = 512
)

// appendObjectID appends 16 bytes that identify a file of the volume.
func appendObjectID(buffer []byte, fileID uint64) []byte {
	return wire.AppendUint64(wire.AppendUint64(buffer, fileID), volumeSerialNumber)
}

func (s *Server) queryVolume(request *Request, o *open, class uint8, maxLength uint32) wire.Status {
	minimumLength, isKnown := minimumVolumeLengths[class]
	if !isKnown {
		s.unknown.record("query volume class %d", class)
		return wire.StatusNotSupported
	}
	if maxLength < minimumLength {
		return wire.StatusInfoLengthMismatch
	}
	request.Reply = s.appendVolumeInformation(request.Reply, class, o.share)
	return wire.StatusSuccess
}

func (s *Server) appendVolumeInformation(buffer []byte, class uint8, share *Share) []byte {
	switch class {
	case volumeClassVolume:
		label := wire.AppendUTF16(nil, share.Name)
		buffer = wire.AppendUint32(wire.AppendUint32(wire.AppendUint64(buffer, 0), volumeSerialNumber), uint32(len(label)))
		return wire.AppendZeros(append(append(buffer, 1, 0), label...), max(6-len(label), 0))
	case volumeClassSize, volumeClassFullSize:
		totalBytes, freeBytes := s.fileSystem.Space()
		buffer = wire.AppendUint64(wire.AppendUint64(buffer, uint64(totalBytes/fscc.ClusterSize)), uint64(freeBytes/fscc.ClusterSize))
		if class == volumeClassFullSize {
			buffer = wire.AppendUint64(buffer, uint64(freeBytes/fscc.ClusterSize))
		}
		return wire.AppendUint32(wire.AppendUint32(buffer, fscc.ClusterSize/sectorSize), sectorSize)
	case volumeClassDevice:
		const deviceDisk, deviceIsMounted = 0x07, 0x20
		return wire.AppendUint32(wire.AppendUint32(buffer, deviceDisk), deviceIsMounted)
	case volumeClassAttribute:
		attributes := uint32(volumeAttributes)
		if share.ReadOnly {
			attributes |= volumeReadOnly
		}
		return appendCountedPath(wire.AppendUint32(wire.AppendUint32(buffer, attributes), names.MaxNameLength), "NTFS")
	case volumeClassControl:
		const noQuota = ^uint64(0)
		return wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(wire.AppendZeros(buffer, 24), noQuota), noQuota), 0)
	case volumeClassObjectID:
		return wire.AppendZeros(appendObjectID(buffer, 0), 48)
	case volumeClassSectorSize:
		const alignedDeviceAndPartition = 3
		for _, value := range [...]uint32{sectorSize, sectorSize, sectorSize, sectorSize, alignedDeviceAndPartition, 0, 0} {
			buffer = wire.AppendUint32(buffer, value)
		}
	}
	return buffer
}
