package merge

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

const (
	daclControlBits = security.ControlDACLPresent | security.ControlDACLDefaulted | security.ControlDACLAutoInheritReq |
		security.ControlDACLAutoInherited | security.ControlDACLProtected
	inheritFlags = security.ACEObjectInherit | security.ACEContainerInherit
	// domainUsersRID is the relative identifier of the group that holds every user of a domain.
	domainUsersRID = 513
)

// Restrict returns descriptor without the access that limit does not grant. If either is absent, which
// means inherited, there is nothing to compare, and it returns the other. The result has the control flags of descriptor.
func Restrict(descriptor, limit []byte) []byte {
	return restrictEntries(descriptor, limit, areBothInherited)
}

func restrictEntries(descriptor, limit []byte, isInherited inheritanceRule) []byte {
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
	result.DACL = intersectDACLs(parsed.DACL, parsedLimit.DACL, isInherited)
	// An owner may rewrite the DACL, unless that has an entry for OwnerRights.
	if hasOtherOwner {
		result.DACL = &security.ACL{Entries: listEntries(result.DACL)}
		ownerEntry := security.ACE{SID: security.OwnerRights}
		if _, exists := sumMasks(result.DACL.Entries)[ownerEntry]; !exists {
			result.DACL.Entries = append(result.DACL.Entries, ownerEntry)
		}
	}
	restricted, _ := encodeDescriptor(result)
	return restricted
}

// RebaseDescriptor merges edited and current, which are two changes of base, like the changes of two sites.
func RebaseDescriptor(edited, base, current []byte) []byte {
	switch {
	case bytes.Equal(current, base):
		return edited
	case len(base) == 0 || len(current) == 0:
		return Restrict(edited, current)
	}
	ancestor := &record.Metadata{SecurityDescriptor: base}
	local, remote := Derive(&record.Metadata{SecurityDescriptor: edited}, ancestor, 1), Derive(&record.Metadata{SecurityDescriptor: current}, ancestor, 2)
	merged, _ := Metadata(local, remote, false)
	return merged.SecurityDescriptor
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
	if isComplete = descriptor.DACL.CanEncode(); !isComplete {
		entries := descriptor.DACL.Entries
		count := sort.Search(len(entries), func(index int) bool { return !(&security.ACL{Entries: entries[:index+1]}).CanEncode() })
		descriptor.DACL = &security.ACL{Entries: entries[:count]}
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

// replaceOwner returns descriptor with the owner of source.
func replaceOwner(descriptor, source []byte) []byte {
	parsed, parsedSource := parseDescriptor(descriptor), parseDescriptor(source)
	if parsed == nil || parsedSource == nil || parsed.Owner == parsedSource.Owner {
		return descriptor
	}
	parsed.Owner = parsedSource.Owner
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

// entryList builds a list in which no two entries differ only in their masks.
type entryList struct {
	entries []security.ACE
	// indexes holds the index of each entry, keyed without its mask.
	indexes map[security.ACE]int
}

// addEntry adds the rights of added to the entry that differs only in its mask, or appends it. It returns the entry's index.
func (l *entryList) addEntry(added security.ACE) int {
	key := withMask(added, 0)
	index, exists := l.indexes[key]
	if !exists {
		if l.indexes == nil {
			l.indexes = map[security.ACE]int{}
		}
		index = len(l.entries)
		l.indexes[key] = index
		l.entries = append(l.entries, key)
	}
	l.entries[index].Mask |= added.Mask
	return index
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
	return slices.Contains(universalSIDs, sid)
}

var universalSIDs = []security.SID{security.Everyone, security.Network, security.AuthenticatedUsers, security.Users}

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
