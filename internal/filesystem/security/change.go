package security

import (
	"fmt"
	"slices"
	"strings"
)

// SECURITY_INFORMATION bits, which select parts of a descriptor (MS-DTYP 2.4.7).
const (
	InformationOwner  = 0x00000001
	InformationGroup  = 0x00000002
	InformationDACL   = 0x00000004
	InformationSACL   = 0x00000008
	InformationBackup = 0x00010000 // Every part.
)

const (
	daclControl = ControlDACLPresent | ControlDACLDefaulted | ControlDACLAutoInheritReq | ControlDACLAutoInherited | ControlDACLProtected
	saclControl = ControlSACLPresent | ControlSACLDefaulted | ControlSACLAutoInheritReq | ControlSACLAutoInherited | ControlSACLProtected
)

// Select returns the parts of the descriptor that information names.
func (d *Descriptor) Select(information uint32) *Descriptor {
	selected := &Descriptor{}
	selected.copyParts(d, information)
	return selected
}

func (d *Descriptor) copyParts(source *Descriptor, information uint32) {
	var control uint16
	if information&(InformationOwner|InformationBackup) != 0 {
		d.Owner, control = source.Owner, control|ControlOwnerDefaulted
	}
	if information&(InformationGroup|InformationBackup) != 0 {
		d.Group, control = source.Group, control|ControlGroupDefaulted
	}
	if information&(InformationDACL|InformationBackup) != 0 {
		d.DACL, control = source.DACL, control|daclControl
	}
	if information&(InformationSACL|InformationBackup) != 0 {
		d.SACL, control = source.SACL, control|saclControl
	}
	d.Control = d.Control&^control | source.Control&control
}

// Merge returns current with the parts that information names taken from change, as SET_INFO does.
// The caller has checked the handle's WriteDAC, WriteOwner and AccessSystemSecurity rights. An absent
// owner or group leaves the current one. It fails with ErrInvalidOwner.
func Merge(current, change *Descriptor, information uint32, token *Token) (*Descriptor, error) {
	normalized := *change
	normalized.DACL, normalized.SACL = mapEffectiveEntries(change.DACL), mapEffectiveEntries(change.SACL)
	// An "auto-inherited" bit is kept only together with its request bit, which is never stored.
	const requestBits = ControlDACLAutoInheritReq | ControlSACLAutoInheritReq
	normalized.Control &^= requestBits | (^change.Control&requestBits)<<2
	normalized.Control |= ControlDACLPresent // An absent DACL is stored as a null one.
	if change.Owner == "" {
		normalized.Owner = current.Owner
	}
	if change.Group == "" {
		normalized.Group = current.Group
	}
	if change.DACL.holdsOnlyUnixMode() {
		normalized.DACL, normalized.Control = current.DACL, normalized.Control&^daclControl|current.Control&daclControl
	}
	merged := *current
	merged.copyParts(&normalized, information)
	if merged.Owner != current.Owner && !token.CanAssignOwner(merged.Owner) {
		return nil, fmt.Errorf("%w: %s", ErrInvalidOwner, merged.Owner)
	}
	return &merged, nil
}

// holdsOnlyUnixMode recognizes macOS's chmod: a DACL of nothing but S-1-5-88 entries, which carry the
// mode. Storing it would deny everyone access to the file.
func (a *ACL) holdsOnlyUnixMode() bool {
	const nfsPrefix = "\x00\x00\x00\x00\x00\x05\x58\x00\x00\x00" // After the revision and the sub-authority count.
	return a != nil && len(a.Entries) > 0 && !slices.ContainsFunc(a.Entries, func(entry ACE) bool {
		return entry.SID == "" || !strings.HasPrefix(string(entry.SID[2:]), nfsPrefix)
	})
}

// mapEffectiveEntries maps the generic rights of the entries that apply to the object itself.
func mapEffectiveEntries(acl *ACL) *ACL {
	if acl == nil {
		return nil
	}
	mapped := &ACL{Revision: acl.Revision, Entries: make([]ACE, len(acl.Entries))}
	for index, entry := range acl.Entries {
		if entry.Flags&ACEInheritOnly == 0 {
			entry.Mask = MapGenericRights(entry.Mask)
		}
		mapped.Entries[index] = entry
	}
	return mapped
}

// Inherit returns the descriptor of a new file or directory in parent (MS-DTYP 2.5.3.4). creator is
// the descriptor that the client supplied, or nil. It fails with ErrInvalidOwner, ErrPrivilegeNotHeld
// or, if an ACL would exceed 64 KiB, ErrInvalidDescriptor.
func Inherit(parent, creator *Descriptor, isDirectory bool, token *Token) (*Descriptor, error) {
	child := &Descriptor{Control: ControlDACLPresent, Owner: token.User, Group: token.PrimaryGroup}
	information := uint32(InformationOwner | InformationGroup)
	if creator != nil {
		if (creator.DACL != nil || creator.Control&ControlDACLPresent != 0) && !creator.DACL.holdsOnlyUnixMode() {
			information |= InformationDACL
		}
		if creator.SACL != nil && len(creator.SACL.Entries) > 0 {
			if !token.HasPrivilege(PrivilegeSecurity) {
				return nil, ErrPrivilegeNotHeld
			}
			information |= InformationSACL
		}
		var err error
		if child, err = Merge(child, creator, information, token); err != nil {
			return nil, err
		}
	}
	if information&InformationDACL == 0 {
		child.Control |= parent.Control & ControlDACLAutoInherited
		child.DACL = child.inheritACL(parent.DACL, isDirectory, parent.Control&ControlDACLAutoInherited != 0)
		if child.DACL == nil {
			child.DACL = &ACL{Entries: []ACE{{Mask: FileAllAccess, SID: child.Owner}, {Mask: FileAllAccess, SID: LocalSystem}}}
		}
	}
	if information&InformationSACL == 0 {
		if child.SACL = child.inheritACL(parent.SACL, isDirectory, parent.Control&ControlSACLAutoInherited != 0); child.SACL != nil {
			child.Control |= ControlSACLPresent | parent.Control&ControlSACLAutoInherited
		}
	}
	if size := max(child.DACL.size(), child.SACL.size()); size > maxACLSize {
		return nil, fmt.Errorf("%w: inherited ACL has %d bytes, maximum is %d", ErrInvalidDescriptor, size, maxACLSize)
	}
	return child, nil
}

// inheritACL returns the entries of parent that pass to d, or nil if there are none.
func (d *Descriptor) inheritACL(parent *ACL, isDirectory, isAutoInherited bool) *ACL {
	if parent == nil {
		return nil
	}
	const inheritanceFlags = ACEObjectInherit | ACEContainerInherit | ACENoPropagate | ACEInheritOnly | ACEInherited
	entries := make([]ACE, 0, len(parent.Entries)+1)
	for _, entry := range parent.Entries {
		inheritable := entry.Flags & (ACEObjectInherit | ACEContainerInherit)
		isEffective := isDirectory && inheritable&ACEContainerInherit != 0 || !isDirectory && inheritable&ACEObjectInherit != 0
		propagates := isDirectory && inheritable != 0 && entry.Flags&ACENoPropagate == 0
		entry.Flags &^= inheritanceFlags
		if isAutoInherited {
			entry.Flags |= ACEInherited
		}
		effective := entry
		effective.Mask = MapGenericRights(entry.Mask)
		switch entry.SID {
		case CreatorOwner:
			effective.SID = d.Owner
		case CreatorGroup:
			effective.SID = d.Group
		}
		if isEffective && propagates && effective == entry {
			entry.Flags |= inheritable
			entries = append(entries, entry)
			continue
		}
		if isEffective {
			entries = append(entries, effective)
		}
		if propagates {
			entry.Flags |= inheritable | ACEInheritOnly
			entries = append(entries, entry)
		}
	}
	if len(entries) == 0 {
		return nil
	}
	return &ACL{Revision: parent.Revision, Entries: entries}
}
