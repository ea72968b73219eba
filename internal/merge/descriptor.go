package merge

import (
	"bytes"
	"cmp"
	"slices"

	"sitefs/internal/security"
)

const (
	daclControlBits = security.ControlDACLPresent | security.ControlDACLDefaulted | security.ControlDACLAutoInheritReq |
		security.ControlDACLAutoInherited | security.ControlDACLProtected
	inheritFlags = security.ACEObjectInherit | security.ACEContainerInherit
	// domainUsersRID is the relative identifier of the group that holds every user of a domain.
	domainUsersRID = 513
)

// Restrict returns descriptor without the access that limit does not grant. If either is absent, which
// means inherited, there is nothing to compare, and it returns the other.
func Restrict(descriptor, limit []byte) []byte {
	if len(descriptor) == 0 {
		return limit
	}
	parsed, parsedLimit := parseDescriptor(descriptor), parseDescriptor(limit)
	if parsed == nil || parsedLimit == nil || bytes.Equal(descriptor, limit) {
		return descriptor
	}
	hasOtherOwner := parsed.Owner != parsedLimit.Owner
	if hasOtherOwner {
		expandOwnerRights(parsed)
		expandOwnerRights(parsedLimit)
	}
	result := *parsed
	result.DACL = intersectDACLs(parsed.DACL, parsedLimit.DACL)
	// An owner may rewrite the DACL, unless that has an entry for OwnerRights.
	if hasOtherOwner {
		result.DACL = &security.ACL{Entries: addEntry(listEntries(result.DACL), security.ACE{SID: security.OwnerRights})}
	}
	restricted, _ := encodeDescriptor(result)
	return restricted
}

// expandOwnerRights names the owner in the entries for OwnerRights, which then survive a change of owner.
func expandOwnerRights(descriptor *security.Descriptor) {
	if descriptor.DACL == nil || descriptor.Owner == "" {
		return
	}
	for index := range descriptor.DACL.Entries {
		if entry := &descriptor.DACL.Entries[index]; entry.SID == security.OwnerRights {
			entry.SID = descriptor.Owner
		}
	}
}

// parseDescriptor returns nil if encoded is absent or malformed.
func parseDescriptor(encoded []byte) *security.Descriptor {
	descriptor, _ := security.ParseDescriptor(encoded)
	return descriptor
}

// encodeDescriptor drops entries from the end of a DACL that is too large, which never grants more.
func encodeDescriptor(descriptor security.Descriptor) (encoded []byte, isComplete bool) {
	for isComplete = true; !descriptor.DACL.CanEncode(); isComplete = false {
		entries := descriptor.DACL.Entries
		descriptor.DACL = &security.ACL{Entries: entries[:len(entries)-1]}
	}
	return descriptor.Encode(), isComplete
}

func encodeDACL(encoded []byte) []byte {
	if descriptor := parseDescriptor(encoded); descriptor != nil {
		return (&security.Descriptor{DACL: descriptor.DACL}).Encode()
	}
	return encoded
}

func parseDACL(encoded []byte) *security.ACL {
	if descriptor := parseDescriptor(encoded); descriptor != nil {
		return descriptor.DACL
	}
	return nil
}

// replaceDACL returns descriptor with the DACL of source.
func replaceDACL(descriptor, source []byte) []byte {
	parsed, parsedSource := parseDescriptor(descriptor), parseDescriptor(source)
	if parsed == nil || parsedSource == nil {
		return source
	}
	parsed.DACL = parsedSource.DACL
	parsed.Control = parsed.Control&^daclControlBits | parsedSource.Control&daclControlBits
	return parsed.Encode()
}

func isSameACL(a, b *security.ACL) bool {
	if a == nil || b == nil {
		return a == b
	}
	return slices.Equal(a.Entries, b.Entries)
}

// listEntries returns a copy of the entries of dacl, with the generic rights of files mapped.
func listEntries(dacl *security.ACL) []security.ACE {
	if dacl == nil {
		return []security.ACE{{Flags: inheritFlags, Mask: security.FileAllAccess, SID: security.Everyone}}
	}
	entries := slices.Clone(dacl.Entries)
	for index := range entries {
		entries[index].Mask = security.MapGenericRights(entries[index].Mask)
	}
	return entries
}

func withMask(entry security.ACE, mask uint32) security.ACE {
	entry.Mask = mask
	return entry
}

// addEntry adds the rights of added to the element of entries that differs only in its mask, or appends it.
func addEntry(entries []security.ACE, added security.ACE) []security.ACE {
	index := slices.IndexFunc(entries, func(entry security.ACE) bool { return withMask(added, entry.Mask) == entry })
	if index < 0 {
		return append(entries, added)
	}
	entries[index].Mask |= added.Mask
	return entries
}

// sumMasks maps each of entries, without its mask, to all of its rights.
func sumMasks(entries []security.ACE) map[security.ACE]uint32 {
	masks := map[security.ACE]uint32{}
	for _, entry := range entries {
		masks[withMask(entry, 0)] |= entry.Mask
	}
	return masks
}

func isDenial(entry security.ACE) bool {
	return entry.Type == security.ACEDeny || entry.Type == security.ACEDenyCallback
}

// compareCanonically orders explicit entries before inherited ones, and within those, denials first.
func compareCanonically(a, b security.ACE) int {
	getRank := func(entry security.ACE) uint8 {
		if isDenial(entry) {
			return entry.Flags & security.ACEInherited
		}
		return entry.Flags&security.ACEInherited + 1
	}
	return cmp.Compare(getRank(a), getRank(b))
}

// isUniversal reports whether every token contains sid.
func isUniversal(sid security.SID) bool {
	return slices.Contains([]security.SID{security.Everyone, security.Network, security.AuthenticatedUsers, security.Users}, sid)
}

// listGains returns, as entries, the rights that after allows or no longer denies in comparison with before.
func listGains(before, after map[security.ACE]uint32) (gains []security.ACE) {
	for entry, mask := range after {
		if gained := mask &^ before[entry]; gained != 0 && !isDenial(entry) {
			gains = append(gains, withMask(entry, gained))
		}
	}
	for entry, mask := range before {
		if gained := mask &^ after[entry]; gained != 0 && isDenial(entry) {
			gains = append(gains, withMask(entry, gained))
		}
	}
	return gains
}

// intersectDACLs returns a list that grants no token more than either a or b does.
func intersectDACLs(a, b *security.ACL) *security.ACL {
	if isSameACL(a, b) {
		return a
	}
	var entries []security.ACE
	firstEntries, secondEntries := listEntries(a), listEntries(b)
	for _, entry := range slices.Concat(firstEntries, secondEntries) {
		if isDenial(entry) {
			entry.Flags &^= security.ACEInherited // It has to precede every grant.
			entries = addEntry(entries, entry)
		} else if entry.SID == security.OwnerRights {
			entries = addEntry(entries, withMask(entry, 0))
		}
	}
	for _, first := range firstEntries {
		for _, second := range secondEntries {
			if common := intersectGrants(first, second); common.Mask != 0 {
				entries = addEntry(entries, common)
			}
		}
	}
	slices.SortStableFunc(entries, compareCanonically)
	return &security.ACL{Entries: entries}
}

// intersectGrants returns the entry for what both a and b allow. Its mask is 0 if there is no such right.
func intersectGrants(a, b security.ACE) security.ACE {
	if isUniversal(a.SID) {
		a.SID = b.SID
	}
	const restrictingFlags = security.ACEInheritOnly | security.ACENoPropagate
	flags := a.Flags&b.Flags | (a.Flags|b.Flags)&restrictingFlags
	areGrants := a.Type == security.ACEAllow && b.Type == security.ACEAllow
	haveCommonUsers := a.SID == b.SID || isUniversal(b.SID)
	appliesToNothing := flags&(security.ACEInheritOnly|inheritFlags) == security.ACEInheritOnly
	if !areGrants || !haveCommonUsers || appliesToNothing {
		return security.ACE{}
	}
	return security.ACE{Flags: flags, Mask: a.Mask & b.Mask, SID: a.SID}
}
