// Package fscc encodes and decodes the file system structures of MS-FSCC that SMB2 messages carry.
package fscc

import (
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
)

// File attributes (MS-FSCC 2.6).
const (
	AttributeReadOnly   = 0x0001
	AttributeHidden     = 0x0002
	AttributeSystem     = 0x0004
	AttributeDirectory  = 0x0010
	AttributeArchive    = 0x0020
	AttributeNormal     = 0x0080
	AttributeTemporary  = 0x0100
	AttributeSparse     = vfs.AttributeSparse
	AttributeOffline    = 0x1000
	AttributeNotIndexed = 0x2000
	AttributeEncrypted  = 0x4000

	// SettableAttributes can be changed by CREATE and FileBasicInformation. AttributeOffline cannot, since copy jobs skip such files.
	SettableAttributes = AttributeReadOnly | AttributeHidden | AttributeSystem | AttributeArchive |
		AttributeTemporary | AttributeNotIndexed
)

// ClusterSize is the allocation unit reported to clients.
const ClusterSize = vfs.ClusterSize

// GetAttributes returns the attributes that clients see.
func GetAttributes(info *vfs.Info) uint32 {
	attributes := info.Attributes &^ AttributeOffline // Earlier releases let clients store it.
	switch {
	case info.IsDirectory:
		return attributes | AttributeDirectory
	case attributes == 0:
		return AttributeNormal
	}
	return attributes
}

// AppendTimes appends the creation, access, write and change times.
func AppendTimes(buffer []byte, info *vfs.Info) []byte {
	for _, value := range [...]int64{info.CreationTime, info.AccessTime, info.WriteTime, info.ChangeTime} {
		buffer = wire.AppendUint64(buffer, uint64(value))
	}
	return buffer
}

// AppendOpenInformation appends the times, sizes and attributes that begin FileNetworkOpenInformation
// and appear in the CREATE and CLOSE responses.
func AppendOpenInformation(buffer []byte, info *vfs.Info, allocationSize int64) []byte {
	buffer = wire.AppendUint64(AppendTimes(buffer, info), uint64(allocationSize))
	return wire.AppendUint32(wire.AppendUint64(buffer, uint64(info.Size)), GetAttributes(info))
}

// Chain appends entries that are linked by a leading 32-bit NextEntryOffset.
type Chain struct {
	Buffer []byte
	// Alignment is that of each entry relative to the first.
	Alignment int
	// Count is the number of entries.
	Count int

	lastOffset, previousOffset, previousLength int
}

// BeginEntry links a new entry and appends its NextEntryOffset. The caller appends the rest to Buffer.
func (c *Chain) BeginEntry() {
	c.previousOffset, c.previousLength = c.lastOffset, len(c.Buffer)
	if c.Count > 0 {
		length := len(c.Buffer) - c.lastOffset
		c.Buffer = wire.AppendZeros(c.Buffer, wire.Align(length, c.Alignment)-length)
		wire.PutUint32(c.Buffer, c.lastOffset, uint32(len(c.Buffer)-c.lastOffset))
	}
	c.lastOffset = len(c.Buffer)
	c.Buffer = wire.AppendUint32(c.Buffer, 0)
	c.Count++
}

// DiscardEntry undoes the last BeginEntry and what was appended since. It cannot be repeated.
func (c *Chain) DiscardEntry() {
	c.Buffer, c.lastOffset = c.Buffer[:c.previousLength], c.previousOffset
	if c.Count--; c.Count > 0 {
		wire.PutUint32(c.Buffer, c.lastOffset, 0)
	}
}

// AppendStreamInformation appends FileStreamInformation for the file or directory info.
func AppendStreamInformation(buffer []byte, info *vfs.Info) []byte {
	chain := Chain{Buffer: buffer, Alignment: 8}
	appendStream := func(name string, size, allocationSize int64) {
		encodedName := wire.AppendUTF16(nil, ":"+name+":$DATA")
		chain.BeginEntry()
		entry := wire.AppendUint64(wire.AppendUint32(chain.Buffer, uint32(len(encodedName))), uint64(size))
		chain.Buffer = append(wire.AppendUint64(entry, uint64(allocationSize)), encodedName...)
	}
	if !info.IsDirectory {
		appendStream("", info.Size, info.GetAllocationSize())
	}
	for _, stream := range info.Streams {
		appendStream(stream.Name, stream.Size, vfs.RoundToCluster(stream.Size))
	}
	return chain.Buffer
}
