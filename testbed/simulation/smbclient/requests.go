package smbclient

import (
	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

// Bits of a lease state.
const (
	cachesReads   = 1
	cachesHandles = 2
	cachesWrites  = 4
	cachesAll     = cachesReads | cachesHandles | cachesWrites
)

const (
	oplockLevelLease         = 0xFF
	leaseFlagBreakInProgress = 2
	durableFlagPersistent    = 2
	shareWrite               = 2
	infoTypeFile             = 1
	classRename              = 10
	classDisposition         = 13
	classEndOfFile           = 20
	appleServerQuery         = 1
	// The flags of a LOCK element: an exclusive lock that fails at once, and an unlock.
	lockFlagsExclusive = 0x12
	lockFlagsUnlock    = 4
)

// listQueryContexts returns the contexts by which the server tells the systems apart. A real Mac sends its server query in
// a request of its own, at each mount and reconnect.
func (c *Client) listQueryContexts() []smbtest.CreateContext {
	switch c.System {
	case Linux:
		return []smbtest.CreateContext{{Name: "QFid"}}
	case MacOS:
		return []smbtest.CreateContext{{Name: "MxAc"}, {Name: "QFid"}, {Name: "AAPL", Data: smbtest.Encode(uint64(appleServerQuery), [16]byte{})}}
	}
	return []smbtest.CreateContext{{Name: "MxAc"}, {Name: "QFid"}}
}

// encodeCreate asks for all caching.
func (f *file) encodeCreate(options OpenOptions, contexts ...smbtest.CreateContext) smbtest.Request {
	create := smbtest.Create{
		Name: f.name, Access: security.GenericRead | security.FileReadAttributes, Disposition: smbtest.DispositionOpen, OplockLevel: oplockLevelLease,
	}
	if options.Write {
		create.Access |= security.GenericWrite
	}
	if options.Overwrite {
		create.Disposition = smbtest.DispositionOverwriteIf
	} else if options.mayCreate {
		create.Disposition = smbtest.DispositionOpenIf
	}
	if options.DeniesWriters {
		create.DeniedSharing = shareWrite
	}
	lease := smbtest.Encode(f.leaseKey, uint32(cachesAll), [28]byte{}, uint32(f.leaseEpoch))
	create.Contexts = append(append(contexts, f.listQueryContexts()...), smbtest.CreateContext{Name: "RqLs", Data: lease})
	return smbtest.NewCreate(create)
}

// encodeDurableRequest asks for a persistent handle, which the server makes a durable one where it offers none.
func (h *handle) encodeDurableRequest() smbtest.CreateContext {
	return smbtest.CreateContext{Name: "DH2Q", Data: smbtest.Encode([]uint32{0, durableFlagPersistent, 0, 0}, h.createGUID)}
}

func (h *handle) encodeReconnect() smbtest.CreateContext {
	return smbtest.CreateContext{Name: "DH2C", Data: smbtest.Encode(h.id, h.createGUID, uint32(0))}
}

// findContext returns the data of a context in the body of a CREATE response, or nil.
func findContext(body []byte, name string) []byte {
	if wire.Uint32(body, 84) == 0 {
		return nil
	}
	for entry := body[wire.Uint32(body, 80)-wire.HeaderSize:]; ; entry = entry[wire.Uint32(entry, 0):] {
		if string(entry[wire.Uint16(entry, 4):][:wire.Uint16(entry, 6)]) == name {
			return entry[wire.Uint16(entry, 10):][:wire.Uint32(entry, 12)]
		}
		if wire.Uint32(entry, 0) == 0 {
			return nil
		}
	}
}

func (f *file) encodeAcknowledgement(state uint32) smbtest.Request {
	return smbtest.Request{Command: wire.CommandOplockBreak, Body: smbtest.Encode(uint64(36), f.leaseKey, state, uint64(0))}
}

func (c *Client) encodeRemove(name string) []smbtest.Request {
	return []smbtest.Request{
		smbtest.NewCreate(smbtest.Create{Name: name, Access: security.Delete, Disposition: smbtest.DispositionOpen, Contexts: c.listQueryContexts()}),
		smbtest.NewSetInfo(smbtest.PreviousFile, infoTypeFile, classDisposition, 0, []byte{1}).Related(),
		smbtest.NewClose(smbtest.PreviousFile).Related(),
	}
}

func (c *Client) encodeStreamWrite(streamPath string, data []byte) []smbtest.Request {
	return []smbtest.Request{
		smbtest.NewCreate(smbtest.Create{Name: streamPath, Access: security.GenericWrite, Disposition: smbtest.DispositionOverwriteIf, Contexts: c.listQueryContexts()}),
		smbtest.NewWrite(smbtest.PreviousFile, 0, data).Related(),
		smbtest.NewClose(smbtest.PreviousFile).Related(),
	}
}

func (c *Client) encodeRename(oldName, newName string) []smbtest.Request {
	const replacesExisting = uint64(1)
	name := wire.AppendUTF16(nil, newName)
	return []smbtest.Request{
		smbtest.NewCreate(smbtest.Create{Name: oldName, Access: security.Delete, Disposition: smbtest.DispositionOpen, Contexts: c.listQueryContexts()}),
		smbtest.NewSetInfo(smbtest.PreviousFile, infoTypeFile, classRename, 0, smbtest.Encode(replacesExisting, uint64(0), uint32(len(name)), name)).Related(),
		smbtest.NewClose(smbtest.PreviousFile).Related(),
	}
}
