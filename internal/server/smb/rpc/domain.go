package rpc

import (
	"cmp"
	"fmt"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

// The operations in this file tell a client which domain the server belongs to. Explorer's Security
// tab offers the accounts of that domain, and looks them up at a domain controller.

// workgroupName stands in for the domain's name on a stand-alone server.
const workgroupName = "WORKGROUP"

var roleEndpoint = endpoint{
	name:       "lsarpc",
	uuid:       "\x6a\x28\x19\x39\x0c\xb1\xd0\x11\x9b\xa8\x00\xc0\x4f\xd9\x2e\xf5",
	operations: map[uint16]operation{0: getPrimaryDomainInformation},
}

var workstationEndpoint = endpoint{
	name:       "wkssvc",
	uuid:       "\x98\xd0\xff\x6b\x12\xa1\x10\x36\x98\x33\x46\xc3\xf8\x7e\x34\x5a",
	operations: map[uint16]operation{0: getWorkstationInfo},
}

// getPrimaryDomainInformation is DsRolerGetPrimaryDomainInformation (MS-DSSP 3.2.5.1).
func getPrimaryDomainInformation(pipe *Pipe, input *decoder, output *encoder) {
	const levelBasic, levelUpgradeStatus, levelOperationState = 1, 2, 3
	const roleStandaloneServer, roleMemberServer = 2, 3
	level, domain := input.readUint16(), pipe.service.config.GetDomain()
	if level < levelBasic || level > levelOperationState {
		output.writeUint32(0, errorInvalidParameter)
		return
	}
	output.writePointerParameter(func() {
		output.writeUint32(uint32(level))
		switch {
		case level == levelUpgradeStatus:
			output.writeUint32(0, 0) // No upgrade is in progress.
		case level == levelOperationState:
			output.writeUint32(0) // Idle.
		case domain.Name == "":
			output.writeUint32(roleStandaloneServer, 0)
			output.writeString(workgroupName)
			output.writeUint32(0, 0)
			output.writeZeroGUID()
		default:
			output.writeUint32(roleMemberServer, 0)
			output.writeString(domain.Name)
			output.writeString(domain.DNSName)
			output.writeString(domain.ForestName)
			output.writeZeroGUID()
		}
	})
	output.writeUint32(0)
}

// queryPolicy is LsarQueryInformationPolicy and LsarQueryInformationPolicy2 (MS-LSAD 3.1.4.4).
func queryPolicy(pipe *Pipe, input *decoder, output *encoder) {
	const classPrimaryDomain, classAccountDomain, classDNSDomain, classInternalDNSDomain, classLocalAccountDomain = 3, 5, 12, 13, 14
	input.readBytes(policyHandleSize)
	class, domain := input.readUint16(), pipe.service.config.GetDomain()
	switch class {
	case classPrimaryDomain, classDNSDomain, classInternalDNSDomain:
	case classAccountDomain, classLocalAccountDomain:
		domain.Name = pipe.service.config.ServerName
		domain.SID, _ = security.DeriveGroupSID(domain.Name + `\`).Split() // No group can have this name.
	default:
		pipe.service.config.CountUnknown(fmt.Sprintf("lsarpc policy class %d", class))
		output.writeUint32(0, uint32(wire.StatusInvalidParameter))
		return
	}
	output.writePointerParameter(func() {
		output.writeUint32(uint32(class))
		output.writeCountedString(cmp.Or(domain.Name, workgroupName))
		if class == classDNSDomain || class == classInternalDNSDomain {
			output.writeCountedString(domain.DNSName)
			output.writeCountedString(domain.ForestName)
			output.writeZeroGUID()
		}
		output.writeSID(domain.SID)
	})
	output.writeUint32(0)
}

// getWorkstationInfo is NetrWkstaGetInfo (MS-WKST 3.2.4.1).
func getWorkstationInfo(pipe *Pipe, input *decoder, output *encoder) {
	input.skipOptionalString()
	level := input.readUint32()
	if output.writeUint32(level); !pipe.isKnownLevel(level, 100, 101) {
		output.writeUint32(0, errorInvalidLevel)
		return
	}
	output.writePointerParameter(func() {
		output.writeUint32(platformNT)
		output.writeString(pipe.service.config.ServerName)
		output.writeString(cmp.Or(pipe.service.config.GetDomain().Name, workgroupName))
		if output.writeUint32(versionMajor, versionMinor); level == 101 {
			output.writeUint32(0) // No LAN Manager root.
		}
	})
	output.writeUint32(0)
}
