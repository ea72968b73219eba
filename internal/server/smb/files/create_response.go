package files

import (
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/wire"
)

const (
	createResponseSize       = 88
	leaseFlagBreakInProgress = 2
)

// appendResponse appends the CREATE response for o. The caller holds node.mu.
func (c *creation) appendResponse(o *open, info *vfs.Info) {
	request := c.request
	request.FileID = o.id
	if o.getOplockLevel() != oplockNone {
		request.Exchange.HoldBreaks()
	}
	info.IsDirectory = o.isDirectory
	start := len(request.Reply)
	reply := append(wire.AppendUint16(request.Reply, createResponseSize+1), o.getOplockLevel(), 0)
	reply = wire.AppendUint32(reply, c.action)
	reply = fscc.AppendOpenInformation(reply, info, max(info.GetAllocationSize(), vfs.RoundToCluster(o.stream.allocationSize)))
	reply = wire.AppendUint64(o.id.Append(wire.AppendUint32(reply, 0)), 0)

	chain := fscc.Chain{Buffer: reply, Alignment: 8}
	var scratch [64]byte
	if c.queriesMaximalAccess {
		appendContext(&chain, contextMaximalAccess, wire.AppendUint32(scratch[:4], c.maximalAccess))
	}
	if o.isDurable() && c.durable != nil && c.reconnect == nil {
		appendContext(&chain, contextDurable, wire.AppendUint64(scratch[:0], 0))
	}
	if o.isDurable() && c.durableV2 != nil {
		var flags uint32
		if o.durable.isPersistent {
			flags = durableFlagPersistent
		}
		appendContext(&chain, contextDurableV2, wire.AppendUint32(wire.AppendUint32(scratch[:0], uint32(o.durable.timeout.Milliseconds())), flags))
	}
	if c.queriesDiskID {
		appendContext(&chain, contextDiskID, wire.AppendZeros(appendObjectID(scratch[:0], info.FileID), 16))
	}
	if o.lease != nil && !o.lease.isOplock() {
		appendContext(&chain, contextLease, o.lease.appendContext(scratch[:0]))
	}
	if data := appendAppleResponse(scratch[:0], c.apple); len(data) > 0 {
		appendContext(&chain, contextApple, data)
	}
	request.Reply = chain.Buffer
	if chain.Count > 0 {
		wire.PutUint32(request.Reply, start+80, wire.HeaderSize+createResponseSize)
		wire.PutUint32(request.Reply, start+84, uint32(len(request.Reply)-start-createResponseSize))
	}
}

func appendContext(chain *fscc.Chain, tag string, data []byte) {
	const nameOffset, dataOffset = 16, 24
	chain.BeginEntry()
	entry := wire.AppendUint16(wire.AppendUint16(chain.Buffer, nameOffset), uint16(len(tag)))
	entry = wire.AppendUint32(wire.AppendUint16(wire.AppendUint16(entry, 0), dataOffset), uint32(len(data)))
	chain.Buffer = append(wire.AppendUint32(append(entry, tag...), 0), data...)
}

// appendContext appends the data of the lease response context.
func (l *lease) appendContext(buffer []byte) []byte {
	var flags uint32
	if l.isBreaking {
		flags = leaseFlagBreakInProgress
	}
	buffer = wire.AppendUint32(append(buffer, l.key.key[:]...), uint32(l.state))
	buffer = wire.AppendUint64(wire.AppendUint32(buffer, flags), 0)
	if l.version == 2 {
		buffer = wire.AppendUint32(wire.AppendZeros(buffer, 16), uint32(l.epoch))
	}
	return buffer
}

// appendAppleResponse answers the server query of Apple's create context. It claims only that FLUSH is a
// full sync. Finder information in listings is not offered, because it would read stream content.
func appendAppleResponse(buffer, query []byte) []byte {
	const (
		commandServerQuery                                     = 1
		bitServerCapabilities, bitVolumeCapabilities, bitModel = 1, 2, 4
		volumeSupportsFullSync                                 = 4
		model                                                  = "Xserve"
	)
	if len(query) < 24 || wire.Uint32(query, 0) != commandServerQuery {
		return buffer
	}
	bitmap := wire.Uint64(query, 8) & (bitServerCapabilities | bitVolumeCapabilities | bitModel)
	buffer = wire.AppendUint64(wire.AppendUint64(buffer, commandServerQuery), bitmap)
	if bitmap&bitServerCapabilities != 0 {
		buffer = wire.AppendUint64(buffer, 0)
	}
	if bitmap&bitVolumeCapabilities != 0 {
		buffer = wire.AppendUint64(buffer, volumeSupportsFullSync)
	}
	if bitmap&bitModel != 0 {
		buffer = wire.AppendUTF16(wire.AppendUint32(wire.AppendUint32(buffer, 0), 2*uint32(len(model))), model)
	}
	return buffer
}
