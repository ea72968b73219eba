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

// isNarrowing reports whether it is evident that changed grants nobody more than original does.
func isNarrowing(original, changed *security.Descriptor) bool {
	if original.Owner != changed.Owner || changed.DACL == nil {
		return original.Owner == changed.Owner && original.DACL == nil
	}
	if original.DACL == nil {
		return true
	}
	for index, entry := range changed.DACL.Entries {
		if !isEffectiveGrant(entry) {
			continue
		}
		// Each right needs a grant in original whose preceding denials also precede entry.
		remaining := entry.Mask
		var deniedOnlyInOriginal uint32
		for _, other := range original.DACL.Entries {
			if isEffectiveGrant(other) && (other.SID == entry.SID || other.SID == security.Everyone) {
				remaining &^= other.Mask &^ deniedOnlyInOriginal
			} else if other.Type == security.ACEDeny && isEffective(other) {
				deniedOnlyInOriginal |= other.Mask &^ sumEntries(changed.DACL.Entries[:index], security.ACEDeny, isEffective)[other.SID]
			}
		}
		if remaining&^sumEntries(changed.DACL.Entries[:index], security.ACEDeny, isEffective)[entry.SID] != 0 {
			return false
		}
	}
	return true
}
