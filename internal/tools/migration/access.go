package migration

import "sitefs/internal/filesystem/security"

var administratorToken = security.NewToken("", security.Administrators, security.Administrators, security.Administrators)

// normalizeDescriptor returns source as a gateway stores it.
func normalizeDescriptor(source *security.Descriptor) *security.Descriptor {
	const parts = security.InformationOwner | security.InformationGroup | security.InformationDACL
	// Merge cannot fail for an administrator.
	closed := &security.Descriptor{Control: security.ControlDACLPresent, Owner: security.Administrators, Group: security.Administrators, DACL: &security.ACL{}}
	converted, _ := security.Merge(closed, requestAutoInheritance(source), parts, administratorToken)
	return converted
}

// requestAutoInheritance returns descriptor with the bit without which a server clears ControlDACLAutoInherited.
func requestAutoInheritance(descriptor *security.Descriptor) *security.Descriptor {
	result := *descriptor
	if result.Control&security.ControlDACLAutoInherited != 0 {
		result.Control |= security.ControlDACLAutoInheritReq
	}
	return &result
}

// hashDescriptor covers the owner, the group, the entries and their inheritance.
func hashDescriptor(descriptor *security.Descriptor) digest {
	const comparedControl = security.ControlDACLProtected | security.ControlDACLAutoInherited
	compared := security.Descriptor{Control: descriptor.Control&comparedControl | security.ControlDACLPresent, Owner: descriptor.Owner, Group: descriptor.Group}
	if descriptor.DACL != nil {
		compared.DACL = &security.ACL{Entries: descriptor.DACL.Entries}
	}
	return hashBytes(compared.Encode())
}
