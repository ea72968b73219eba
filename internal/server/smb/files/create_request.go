package files

import (
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/wire"
)

// Create dispositions.
const (
	dispositionSupersede = iota
	dispositionOpen
	dispositionCreate
	dispositionOpenIf
	dispositionOverwrite
	dispositionOverwriteIf
)

// Create options.
const (
	optionDirectory     = 0x00000001
	optionWriteThrough  = 0x00000002
	optionNonDirectory  = 0x00000040
	optionDeleteOnClose = 0x00001000
	optionBackupIntent  = 0x00004000

	// modeOptions are reported by FileModeInformation.
	modeOptions = 0x0000103E
	// unsupportedOptions are CREATE_TREE_CONNECTION, OPEN_BY_FILE_ID and RESERVE_OPFILTER.
	unsupportedOptions = 0x00102080
	undefinedOptions   = 0xFF000000
)

const (
	undefinedAccess = 0x0CE0FE00
	// undefinedAttributes are the volume label and device bits, and bits that NTFS never accepts here.
	undefinedAttributes   = 0xFFFF8048 &^ (0x00008000 | 0x00020000 | 0x00580000)
	maxImpersonationLevel = 3
)

// Names of create contexts.
const (
	contextExtendedAttributes = "ExtA"
	contextDescriptor         = "SecD"
	contextDurable            = "DHnQ"
	contextReconnect          = "DHnC"
	contextDurableV2          = "DH2Q"
	contextReconnectV2        = "DH2C"
	contextAllocationSize     = "AlSi"
	contextMaximalAccess      = "MxAc"
	contextTimewarp           = "TWrp"
	contextDiskID             = "QFid"
	contextLease              = "RqLs"
	contextApple              = "AAPL"
	contextAppInstanceID      = "\x45\xBC\xA6\x6A\xEF\xA7\xF7\x4A\x90\x08\xFA\x46\x2E\x14\x4D\x74"
)

// createRequest is a decoded CREATE request. Its slices refer to the message.
type createRequest struct {
	encodedName                []byte
	name                       names.Name
	oplockLevel                uint8
	impersonationLevel         uint32
	desiredAccess, shareAccess uint32
	attributes                 uint32
	disposition, options       uint32

	extendedAttributes, descriptor []byte
	apple                          []byte
	allocationSize                 int64
	asOf                           time.Time
	queriesMaximalAccess           bool
	queriesDiskID                  bool
	// hasKernelAccess means that desiredAccess arrived as the Linux kernel sends it for an application's open, rename or delete.
	hasKernelAccess        bool
	lease                  leaseRequest
	durable, durableV2     []byte
	reconnect, reconnectV2 []byte
	appInstanceID          [16]byte
}

// leaseRequest is the lease create context. Its version is zero if no lease was requested.
type leaseRequest struct {
	version uint8
	key     [16]byte
	state   caching
	epoch   uint16
}

// parse decodes the fixed part and the contexts. The name is left to validate, because a reconnect
// ignores it.
func (c *createRequest) parse(request *Request, unknown *unknownCounter) wire.Status {
	if !request.hasStructureSize(57) {
		return wire.StatusInvalidParameter
	}
	body := request.getBody()
	c.oplockLevel, c.impersonationLevel = body[3], wire.Uint32(body, 4)
	c.desiredAccess, c.attributes, c.shareAccess = wire.Uint32(body, 24), wire.Uint32(body, 28), wire.Uint32(body, 32)
	c.hasKernelAccess = isKernelAccess(c.desiredAccess)
	c.disposition, c.options = wire.Uint32(body, 36), wire.Uint32(body, 40)
	name, hasName := wire.Slice(request.Message, wire.Uint16(body, 44), wire.Uint16(body, 46))
	contexts, hasContexts := wire.Slice(request.Message, wire.Uint32(body, 48), wire.Uint32(body, 52))
	if !hasName || !hasContexts || len(name)%2 != 0 {
		return wire.StatusInvalidParameter
	}
	c.encodedName = name
	for len(contexts) > 0 {
		if len(contexts) < 16 {
			return wire.StatusInvalidParameter
		}
		length := wire.Uint32(contexts, 0)
		if length == 0 {
			length = uint32(len(contexts))
		}
		if length < 16 || length > uint32(len(contexts)) {
			return wire.StatusInvalidParameter
		}
		entry := contexts[:length]
		tag, hasTag := wire.Slice(entry, wire.Uint16(entry, 4), wire.Uint16(entry, 6))
		data, hasData := wire.Slice(entry, uint32(wire.Uint16(entry, 10)), wire.Uint32(entry, 12))
		if !hasTag || !hasData || len(tag) < 4 || !c.parseContext(tag, data, request.getIdentity().Dialect, unknown) {
			return wire.StatusInvalidParameter
		}
		contexts = contexts[length:]
	}
	hasVersion1, hasVersion2 := c.durable != nil || c.reconnect != nil, c.durableV2 != nil || c.reconnectV2 != nil
	if hasVersion1 && hasVersion2 || c.durableV2 != nil && c.reconnectV2 != nil {
		return wire.StatusInvalidParameter
	}
	return wire.StatusSuccess
}

// parseContext reports false if data has the wrong size for a known context.
func (c *createRequest) parseContext(tag, data []byte, dialect wire.Dialect, unknown *unknownCounter) bool {
	switch string(tag) {
	case contextExtendedAttributes:
		c.extendedAttributes = data
	case contextDescriptor:
		c.descriptor = data
	case contextApple:
		c.apple = data
	case contextMaximalAccess:
		c.queriesMaximalAccess = true
		return len(data) == 0 || len(data) == 8
	case contextDiskID:
		c.queriesDiskID = true
	case contextAllocationSize:
		if len(data) != 8 || wire.Uint64(data, 0) > maxFileOffset {
			return false
		}
		c.allocationSize = int64(wire.Uint64(data, 0))
	case contextTimewarp:
		if len(data) != 8 {
			return false
		}
		if fileTime := int64(wire.Uint64(data, 0)); fileTime != 0 {
			c.asOf = wire.TimeFromFileTime(fileTime)
		}
	case contextLease:
		return c.parseLease(data, dialect)
	case contextDurable:
		c.durable = data
		return len(data) == 16
	case contextReconnect:
		c.reconnect = data
		return len(data) == 16
	case contextDurableV2:
		c.durableV2 = data
		return len(data) == 32
	case contextReconnectV2:
		c.reconnectV2 = data
		return len(data) == 36
	case contextAppInstanceID:
		if len(data) != 20 {
			return false
		}
		c.appInstanceID = [16]byte(data[4:])
	default:
		unknown.record("create context 0x%X", tag[:min(len(tag), 16)])
	}
	return true
}

func (c *createRequest) parseLease(data []byte, dialect wire.Dialect) bool {
	if len(data) != 32 && len(data) != 52 {
		return false
	}
	if dialect < wire.Dialect210 {
		return true
	}
	c.lease = leaseRequest{version: 1, key: [16]byte(data), state: caching(wire.Uint32(data, 16)) & cachingAll}
	if len(data) == 52 && dialect >= wire.Dialect300 {
		c.lease.version, c.lease.epoch = 2, wire.Uint16(data, 48)
	}
	return true
}

// validate checks the fields of a request that is not a reconnect, and parses its name.
func (c *createRequest) validate() wire.Status {
	isDirectory := c.options&optionDirectory != 0
	switch {
	case c.impersonationLevel > maxImpersonationLevel:
		return wire.StatusBadImpersonationLevel
	case c.options&undefinedOptions != 0, c.disposition > dispositionOverwriteIf, c.shareAccess&^shareAll != 0,
		c.attributes&undefinedAttributes != 0, len(c.encodedName) >= 2 && wire.Uint16(c.encodedName, 0) == '\\':
		return wire.StatusInvalidParameter
	case c.options&unsupportedOptions != 0:
		return wire.StatusNotSupported
	case c.desiredAccess&undefinedAccess != 0, c.desiredAccess == 0:
		return wire.StatusAccessDenied
	case isDirectory && (c.options&optionNonDirectory != 0 || c.isOverwrite() || c.attributes&fscc.AttributeTemporary != 0):
		return wire.StatusInvalidParameter
	}
	c.desiredAccess = security.MapGenericRights(c.desiredAccess)
	if c.options&optionDeleteOnClose != 0 && c.desiredAccess&(security.Delete|security.MaximumAllowed) == 0 {
		return wire.StatusAccessDenied
	}
	if c.oplockLevel != oplockLease {
		c.lease = leaseRequest{}
	}
	var status wire.Status
	if c.name, status = names.Parse(c.encodedName); status != wire.StatusSuccess {
		return status
	}
	switch {
	case c.name.HasStreamSyntax && isDirectory:
		return wire.StatusNotADirectory
	case c.name.HasDirectorySyntax && c.options&optionNonDirectory != 0:
		return wire.StatusObjectNameInvalid
	}
	return wire.StatusSuccess
}

func (c *createRequest) isOverwrite() bool {
	return c.disposition == dispositionSupersede || c.disposition >= dispositionOverwrite
}

func (c *createRequest) mayCreate() bool {
	return c.disposition != dispositionOpen && c.disposition != dispositionOverwrite
}
