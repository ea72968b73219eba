package rpc

import (
	"fmt"
	"slices"
	"strings"
)

// The operating system that the server reports.
const platformNT, versionMajor, versionMinor = 500, 10, 0

// Win32 results.
const (
	errorInvalidParameter = 87
	errorInvalidLevel     = 124
	errorNameNotFound     = 2310
)

var serverEndpoint = endpoint{
	name:       "srvsvc",
	uuid:       "\xc8\x4f\x32\x4b\x70\x16\xd3\x01\x12\x78\x5a\x47\xbf\x6e\xe1\x88",
	operations: map[uint16]operation{15: enumerateShares, 16: getShareInfo, 21: getServerInfo, 36: enumerateShares},
}

func (p *Pipe) isKnownLevel(level uint32, known ...uint32) bool {
	if !slices.Contains(known, level) {
		p.service.config.CountUnknown(fmt.Sprintf("%s level %d", p.name, level))
		return false
	}
	return true
}

// writeShareInfo writes SHARE_INFO_0, 1, 2, 501, 502 or 1005 (MS-SRVS 2.2.4).
func writeShareInfo(output *encoder, share Share, level uint32) {
	const typePipe, noClientCaching, unlimitedUses = 0x80000003, 0x30, 0xFFFFFFFF
	if level == 1005 {
		output.writeUint32(noClientCaching)
		return
	}
	if output.writeString(share.Name); level == 0 {
		return
	}
	var shareType uint32
	if share.IsPipe {
		shareType = typePipe
	}
	output.writeUint32(shareType)
	output.writeString(share.Comment)
	switch level {
	case 501:
		output.writeUint32(noClientCaching)
	case 2, 502:
		output.writeUint32(0, unlimitedUses, 0) // Permissions, maximum and current uses.
		output.writeString(`C:\` + share.Name)
		output.writeUint32(0) // No password.
		if level == 502 {
			output.writeUint32(0, 0) // No share-level security descriptor.
		}
	}
}

// enumerateShares is NetrShareEnum and NetrShareEnumSticky. It returns all shares in one reply.
func enumerateShares(pipe *Pipe, input *decoder, output *encoder) {
	input.skipOptionalString()
	level, shares := input.readUint32(), pipe.service.config.Shares
	output.writeUint32(level, level)
	if !pipe.isKnownLevel(level, 0, 1, 2, 501, 502) {
		output.writeUint32(0, 0, 0, errorInvalidLevel)
		return
	}
	output.writePointerParameter(func() {
		output.writeArray(len(shares), func(index int) { writeShareInfo(output, shares[index], level) })
	})
	output.writeUint32(uint32(len(shares)))
	input.readUint32() // The union's discriminant.
	if input.readUint32() != 0 {
		input.readBytes(8) // An empty container.
	}
	input.readUint32() // Preferred maximum length.
	if hasResumeHandle := input.readUint32() != 0; hasResumeHandle {
		output.writePointerParameter(func() { output.writeUint32(0) })
	} else {
		output.writeUint32(0)
	}
	output.writeUint32(0)
}

// getShareInfo is NetrShareGetInfo.
func getShareInfo(pipe *Pipe, input *decoder, output *encoder) {
	input.skipOptionalString()
	name, level, shares := input.readString(), input.readUint32(), pipe.service.config.Shares
	index := slices.IndexFunc(shares, func(share Share) bool { return strings.EqualFold(share.Name, name) })
	output.writeUint32(level)
	switch {
	case !pipe.isKnownLevel(level, 0, 1, 2, 501, 502, 1005):
		output.writeUint32(0, errorInvalidLevel)
	case index < 0:
		output.writeUint32(0, errorNameNotFound)
	default:
		output.writePointerParameter(func() { writeShareInfo(output, shares[index], level) })
		output.writeUint32(0)
	}
}

// getServerInfo is NetrServerGetInfo.
func getServerInfo(pipe *Pipe, input *decoder, output *encoder) {
	const typeFileServer = 0x9003
	input.skipOptionalString()
	level := input.readUint32()
	if output.writeUint32(level); !pipe.isKnownLevel(level, 100, 101) {
		output.writeUint32(0, errorInvalidLevel)
		return
	}
	output.writePointerParameter(func() {
		output.writeUint32(platformNT)
		if output.writeString(pipe.service.config.ServerName); level == 101 {
			output.writeUint32(versionMajor, versionMinor, typeFileServer)
			output.writeString("sitefs")
		}
	})
	output.writeUint32(0)
}
