package merge

import (
	"bytes"
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

// A client applies the ACL of a directory to a file by replacing its inherited entries, unless its DACL is protected. So the
// flags of a descriptor decide who has access later. The functions of this file restrict a descriptor together with its flags.

// RestrictWithInheritance is Restrict with a result that is protected if either argument is. Otherwise a grant is inherited if
// either argument inherits it, so that a revocation on the directory reaches the result.
func RestrictWithInheritance(descriptor, limit []byte) []byte {
	restricted := restrictEntries(descriptor, limit, func(a, b grant) bool { return a.isInherited() || b.isInherited() })
	if IsProtected(descriptor) || IsProtected(limit) {
		return Protect(restricted)
	}
	return restricted
}

// RestrictPresent returns present, with its owner, group and inheritance, without the access that limit does not grant.
// isOwnerTrusted leaves the owner of present the right to rewrite the DACL even if limit does not admit that owner.
func RestrictPresent(present, limit []byte, isOwnerTrusted bool) []byte {
	parsed, parsedLimit := parseDescriptor(present), parseDescriptor(limit)
	if parsed == nil || parsedLimit == nil {
		return present
	}
	if parsed.Owner != parsedLimit.Owner && (isOwnerTrusted || computeTrusteeAccess(parsedLimit, parsed.Owner)&security.FileReadData != 0) {
		if !isSameACL(parsed.DACL, parsedLimit.DACL) {
			expandOwnerRights(parsedLimit)
		}
		parsedLimit.Owner = parsed.Owner
	}
	restricted := restrictEntries(present, parsedLimit.Encode(), func(own, other grant) bool {
		return own.isInherited() || own.isUniversal && !other.isUniversal && other.isInherited()
	})
	if !slices.ContainsFunc(listEntries(parsedLimit.DACL), isDenial) && parsed.Owner == parsedLimit.Owner && len(ListRevokedTrustees(present, restricted)) == 0 {
		return present
	}
	if IsProtected(present) && !isSameACL(parsed.DACL, parsedLimit.DACL) {
		return Protect(restricted)
	}
	return restricted
}

// ListRevokedTrustees returns the users and groups to which the descriptor after grants less than before does.
func ListRevokedTrustees(before, after []byte) (trustees []security.SID) {
	old, next := parseDescriptor(before), parseDescriptor(after)
	if old == nil || next == nil || bytes.Equal(before, after) {
		return nil
	}
	oldEntries := listEntries(old.DACL)
	deniedMasks := map[security.SID]uint32{}
	for _, entry := range oldEntries {
		if isDenial(entry) {
			deniedMasks[entry.SID] |= entry.Mask
		}
	}
	for _, entry := range slices.Concat(oldEntries, listEntries(next.DACL), []security.ACE{{SID: old.Owner}}) {
		isNewDenial := isDenial(entry) && entry.Mask&^deniedMasks[entry.SID] != 0 // It can outrank the grant of any group.
		if entry.SID != "" && entry.SID != security.OwnerRights && !slices.Contains(trustees, entry.SID) &&
			(isNewDenial || computeTrusteeAccess(old, entry.SID)&^computeTrusteeAccess(next, entry.SID) != 0) {
			trustees = append(trustees, entry.SID)
		}
	}
	return trustees
}

// computeTrusteeAccess returns the rights of a user whose only groups are trustee and those that hold all users.
func computeTrusteeAccess(descriptor *security.Descriptor, trustee security.SID) uint32 {
	return security.ComputeMaximalAccess(descriptor, security.NewToken("", trustee, ""), false)
}

// IsProtected reports whether encoded has its inheritance disabled.
func IsProtected(encoded []byte) bool {
	descriptor := parseDescriptor(encoded)
	return descriptor != nil && descriptor.Control&security.ControlDACLProtected != 0
}

// Protect returns encoded with its inheritance disabled, and with explicit entries in place of the inherited ones.
func Protect(encoded []byte) []byte {
	descriptor := parseDescriptor(encoded)
	if descriptor == nil || descriptor.DACL == nil {
		return encoded
	}
	descriptor.Control |= security.ControlDACLProtected
	for index := range descriptor.DACL.Entries {
		descriptor.DACL.Entries[index].Flags &^= security.ACEInherited
	}
	return descriptor.Encode()
}

// InheritLaterGrants returns encoded, the descriptor of a file that left directory at removalTime, with the grants that directory
// has gained since and would have passed to it.
func InheritLaterGrants(encoded []byte, directory *record.Metadata, removalTime int64) ([]byte, error) {
	descriptor, parent := parseDescriptor(encoded), parseDescriptor(directory.GetSecurityDescriptor())
	if descriptor == nil || descriptor.DACL == nil || parent == nil || IsProtected(encoded) {
		return encoded, nil
	}
	gainedMasks := map[uint32]uint32{}
	for _, change := range accessChanges(directory.AccessChanges).selectAfter(removalTime) {
		for _, rights := range change.GetRights() {
			gainedMasks[rights.GetEntryHash()] |= rights.GetGainedMask()
		}
	}
	gained := slices.DeleteFunc(listEntries(parent.DACL), func(entry security.ACE) bool {
		return entry.Type != security.ACEAllow || entry.Flags&security.ACEObjectInherit == 0 || entry.Mask&gainedMasks[hashEntry(entry)] == 0
	})
	if len(gained) == 0 {
		return encoded, nil
	}
	// A denial of the directory limits its grants.
	parent.DACL = &security.ACL{Entries: slices.Concat(slices.DeleteFunc(listEntries(parent.DACL), func(entry security.ACE) bool { return !isDenial(entry) }), gained)}
	inherited, err := security.Inherit(parent, nil, false, &security.Token{User: descriptor.Owner, PrimaryGroup: descriptor.Group})
	if err != nil {
		return nil, err
	}
	var list entryList
	for _, entry := range slices.Concat(descriptor.DACL.Entries, inherited.DACL.Entries) {
		list.addEntry(entry)
	}
	descriptor.DACL = &security.ACL{Entries: list.entries}
	extended, _ := encodeDescriptor(*descriptor)
	return extended, nil
}

// ListLostWriteRights returns, for each trustee in the DACL of directory, the rights other than reading that it has lost
// after stamp and that a new file there would not give it. If the list of changes is incomplete, any right may be lost.
func ListLostWriteRights(directory *record.Metadata, stamp int64) map[security.SID]uint32 {
	const readMask = security.FileGenericRead | security.FileGenericExecute
	entries := listEntries(parseDACL(directory.GetSecurityDescriptor()))
	allowedMasks, deniedMasks := map[uint32]uint32{}, map[uint32]uint32{}
	for _, entry := range entries {
		if entry.Flags&security.ACEObjectInherit != 0 && isDenial(entry) {
			deniedMasks[hashTrustee(entry.SID)] |= entry.Mask
		} else if entry.Flags&security.ACEObjectInherit != 0 {
			allowedMasks[hashTrustee(entry.SID)] |= entry.Mask
		}
	}
	if len(allowedMasks) == 0 { // The directory does not decide the rights on its files.
		return nil
	}
	changed, lostMasks := accessChanges(directory.AccessChanges).selectAfter(stamp).sumRights(), map[security.SID]uint32{}
	for _, entry := range entries {
		hash := hashTrustee(entry.SID)
		lostMask := changed.lostByTrustee[hash] | changed.lostByTrustee[allUsersHash]
		if getUnlistedStamp(directory) > stamp {
			lostMask = security.FileAllAccess
		}
		lostMasks[entry.SID] = lostMask &^ readMask &^ ((allowedMasks[hash] | allowedMasks[allUsersHash]) &^ deniedMasks[hash])
	}
	return lostMasks
}

// KeepBranchAccess returns current, a later state of the document of base, for an edit of base. If current has a change of
// access rights that is not meant for base, the descriptor is that of base, without what has been revoked since.
func KeepBranchAccess(current, base *record.Metadata) *record.Metadata {
	if !HasSeparateChange(base, current) {
		return current
	}
	kept := CopyMetadata(current)
	kept.SecurityDescriptor = RevocationRule{KeepsInheritance: true}.Apply(base, current).SecurityDescriptor
	return kept
}
