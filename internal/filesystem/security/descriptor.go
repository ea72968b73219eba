package security

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrInvalidDescriptor reports a malformed or oversized security descriptor.
var ErrInvalidDescriptor = errors.New("invalid security descriptor")

// Bits of Descriptor.Control.
const (
	ControlOwnerDefaulted     = 0x0001
	ControlGroupDefaulted     = 0x0002
	ControlDACLPresent        = 0x0004
	ControlDACLDefaulted      = 0x0008
	ControlSACLPresent        = 0x0010
	ControlSACLDefaulted      = 0x0020
	ControlDACLAutoInheritReq = 0x0100
	ControlSACLAutoInheritReq = 0x0200
	ControlDACLAutoInherited  = 0x0400
	ControlSACLAutoInherited  = 0x0800
	ControlDACLProtected      = 0x1000
	ControlSACLProtected      = 0x2000
	ControlSelfRelative       = 0x8000
)

// Values of ACE.Type that have a meaning here. Other types are stored and returned unchanged.
const (
	ACEAllow        = 0x00
	ACEDeny         = 0x01
	ACEAudit        = 0x02
	ACEDenyCallback = 0x0A
)

// Bits of ACE.Flags.
const (
	ACEObjectInherit    = 0x01
	ACEContainerInherit = 0x02
	ACENoPropagate      = 0x04
	ACEInheritOnly      = 0x08
	ACEInherited        = 0x10
)

const (
	descriptorHeaderSize = 20
	aclHeaderSize        = 8
	aceHeaderSize        = 8 // Type, flags, size and mask.
	maxACLSize           = 0xFFFF
)

// ACE is an access control entry.
type ACE struct {
	Type, Flags uint8
	Mask        uint32
	// SID is absent for a type whose SID does not directly follow the mask.
	SID SID
	// Opaque holds the remaining bytes of a type other than allow, deny and audit.
	Opaque string
}

// ACL is an access control list.
type ACL struct {
	Revision uint8 // Zero is encoded as 2.
	Entries  []ACE
}

// Descriptor is a security descriptor. A nil DACL grants everything to everyone; an empty one grants
// nothing. Functions of this package never change their arguments, and results may share ACLs with them.
type Descriptor struct {
	Control      uint16
	Owner, Group SID
	DACL, SACL   *ACL
}

// ParseDescriptor decodes a self-relative descriptor. The result does not refer to buffer.
func ParseDescriptor(buffer []byte) (*Descriptor, error) {
	if len(buffer) < descriptorHeaderSize || buffer[0] != 1 {
		return nil, fmt.Errorf("%w: %d bytes do not start with a revision 1 header", ErrInvalidDescriptor, len(buffer))
	}
	encoded := string(buffer)
	descriptor := &Descriptor{Control: readUint16(encoded, 2)}
	for index, name := range [...]string{"owner", "group", "SACL", "DACL"} {
		offset := uint64(readUint32(encoded, 4+4*index))
		if offset == 0 {
			continue
		}
		isValid := offset >= descriptorHeaderSize && offset <= uint64(len(encoded))
		switch {
		case !isValid:
		case index == 0:
			descriptor.Owner, isValid = DecodeSID(encoded[offset:])
		case index == 1:
			descriptor.Group, isValid = DecodeSID(encoded[offset:])
		case index == 2:
			descriptor.SACL, isValid = parseACL(encoded[offset:])
		default:
			descriptor.DACL, isValid = parseACL(encoded[offset:])
		}
		if !isValid {
			return nil, fmt.Errorf("%w: malformed %s at offset %d", ErrInvalidDescriptor, name, offset)
		}
	}
	return descriptor, nil
}

func parseACL(encoded string) (*ACL, bool) {
	if len(encoded) < aclHeaderSize {
		return nil, false
	}
	size, entryCount := int(readUint16(encoded, 2)), int(readUint16(encoded, 4))
	if size > len(encoded) || aclHeaderSize+entryCount*aceHeaderSize > size {
		return nil, false
	}
	acl := &ACL{Revision: encoded[0], Entries: make([]ACE, entryCount)}
	remainder := encoded[aclHeaderSize:size]
	for index := range acl.Entries {
		if len(remainder) < aceHeaderSize {
			return nil, false
		}
		entrySize := int(readUint16(remainder, 2))
		if entrySize < aceHeaderSize || entrySize > len(remainder) {
			return nil, false
		}
		entry := ACE{Type: remainder[0], Flags: remainder[1], Mask: readUint32(remainder, 4)}
		body := remainder[aceHeaderSize:entrySize]
		if !isObjectACE(entry.Type) {
			var isValid bool
			if entry.SID, isValid = DecodeSID(body); !isValid {
				return nil, false
			}
		}
		if entry.Type > ACEAudit {
			entry.Opaque = body[len(entry.SID):]
		}
		acl.Entries[index], remainder = entry, remainder[entrySize:]
	}
	return acl, true
}

// isObjectACE reports whether other fields precede the SID (MS-DTYP 2.4.4.1).
func isObjectACE(aceType uint8) bool {
	switch aceType {
	case 0x04, 0x05, 0x06, 0x07, 0x08, 0x0B, 0x0C, 0x0F, 0x10:
		return true
	}
	return false
}

// Encode returns the self-relative encoding.
func (d *Descriptor) Encode() []byte {
	control := d.Control | ControlSelfRelative
	encoded := make([]byte, descriptorHeaderSize, descriptorHeaderSize+len(d.Owner)+len(d.Group)+d.SACL.size()+d.DACL.size())
	setOffset := func(fieldOffset int) { binary.LittleEndian.PutUint32(encoded[fieldOffset:], uint32(len(encoded))) }
	if d.Owner != "" {
		setOffset(4)
		encoded = append(encoded, d.Owner...)
	}
	if d.Group != "" {
		setOffset(8)
		encoded = append(encoded, d.Group...)
	}
	if d.SACL != nil {
		setOffset(12)
		control, encoded = control|ControlSACLPresent, d.SACL.appendEncoded(encoded)
	}
	if d.DACL != nil {
		setOffset(16)
		control, encoded = control|ControlDACLPresent, d.DACL.appendEncoded(encoded)
	}
	encoded[0] = 1
	binary.LittleEndian.PutUint16(encoded[2:], control)
	return encoded
}

func (e *ACE) size() int { return aceHeaderSize + len(e.SID) + len(e.Opaque) }

// CanEncode reports whether the list, which may be nil, fits its 16-bit size field.
func (a *ACL) CanEncode() bool { return a.size() <= maxACLSize }

func (a *ACL) size() int {
	if a == nil {
		return 0
	}
	size := aclHeaderSize
	for index := range a.Entries {
		size += a.Entries[index].size()
	}
	return size
}

func (a *ACL) appendEncoded(encoded []byte) []byte {
	encoded = append(encoded, max(a.Revision, 2), 0)
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(a.size()))
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(len(a.Entries)))
	for _, entry := range a.Entries {
		encoded = append(encoded, entry.Type, entry.Flags)
		encoded = binary.LittleEndian.AppendUint16(encoded, uint16(entry.size()))
		encoded = binary.LittleEndian.AppendUint32(encoded, entry.Mask)
		encoded = append(append(encoded, entry.SID...), entry.Opaque...)
	}
	return encoded
}

// NewRootDescriptor returns the descriptor of a volume root that stores none. Its children inherit what they would from
// NewDefaultDescriptor, but only administrators can change it, or delete a child whose own ACL forbids that.
func NewRootDescriptor() *Descriptor {
	root := NewDefaultDescriptor(true)
	root.DACL.Entries = []ACE{
		{Flags: ACEObjectInherit | ACEContainerInherit, Mask: FileAllAccess, SID: Administrators},
		{Flags: ACEObjectInherit | ACEContainerInherit | ACEInheritOnly, Mask: FileAllAccess, SID: AuthenticatedUsers},
		{Mask: FileModify, SID: AuthenticatedUsers},
	}
	return root
}

// NewDefaultDescriptor returns the descriptor of a file or directory if neither it nor an ancestor stores one.
// Administrators own it. Authenticated users have full control until someone sets another one.
func NewDefaultDescriptor(isDirectory bool) *Descriptor {
	var flags uint8
	if isDirectory {
		flags = ACEObjectInherit | ACEContainerInherit
	}
	entries := []ACE{
		{Flags: flags, Mask: FileAllAccess, SID: Administrators},
		{Flags: flags, Mask: FileAllAccess, SID: AuthenticatedUsers},
	}
	return &Descriptor{Control: ControlDACLPresent, Owner: Administrators, Group: Users, DACL: &ACL{Entries: entries}}
}
