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

// listLaterGrants returns the inheritable grants that the last of directories, which start at the root, has gained after
// removalTime, or has missed since because it was removed. The denials that limit them precede them.
func listLaterGrants(directories []*record.Directory, removalTime int64) ([]security.ACE, error) {
	var passed []security.ACE
	for _, directory := range directories {
		stored := directory.Metadata.GetSecurityDescriptor()
		if len(stored) > 0 && (!directory.IsRemoved || IsProtected(stored)) { // A client applies a grant to a live directory itself.
			passed = nil
		}
		inherited, err := security.Inherit(&security.Descriptor{DACL: &security.ACL{Entries: passed}}, nil, true, &security.Token{User: security.Administrators, PrimaryGroup: security.Users})
		if err != nil {
			return nil, err
		}
		gainedMasks := accessChanges(directory.Metadata.GetAccessChanges()).selectAfter(removalTime).sumRights().gainedByEntry
		own := slices.DeleteFunc(listEntries(parseDACL(stored)), func(entry security.ACE) bool {
			return !isDenial(entry) && (entry.Type != security.ACEAllow || entry.Mask&gainedMasks[hashEntry(entry)] == 0)
		})
		passed = slices.DeleteFunc(slices.Concat(own, inherited.DACL.Entries), func(entry security.ACE) bool { return entry.Flags&inheritFlags == 0 })
	}
	slices.SortStableFunc(passed, compareCanonically)
	return passed, nil
}

// InheritLaterGrants returns encoded, the descriptor of a file or directory that left the last of directories at removalTime, with the
// grants that would have passed to it since. directories starts at the root.
func InheritLaterGrants(encoded []byte, isDirectory bool, directories []*record.Directory, removalTime int64) ([]byte, error) {
	descriptor := parseDescriptor(encoded)
	if descriptor == nil || descriptor.DACL == nil || IsProtected(encoded) {
		return encoded, nil
	}
	entries, err := listLaterGrants(directories, removalTime)
	if err != nil || !slices.ContainsFunc(entries, func(entry security.ACE) bool {
		reachesChild := !isDirectory && entry.Flags&security.ACEObjectInherit != 0 ||
			isDirectory && (entry.Flags&security.ACEContainerInherit != 0 || entry.Flags&security.ACENoPropagate == 0)
		return !isDenial(entry) && reachesChild
	}) {
		return encoded, err
	}
	parent := &security.Descriptor{DACL: &security.ACL{Entries: entries}}
	for _, directory := range directories {
		if stored := parseDescriptor(directory.Metadata.GetSecurityDescriptor()); stored != nil {
			parent.Control = stored.Control
		}
	}
	inherited, err := security.Inherit(parent, nil, isDirectory, &security.Token{User: descriptor.Owner, PrimaryGroup: descriptor.Group})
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

// ListLostWriteRights returns, for each trustee in the DACL of directory, the rights that it has lost after stamp and that a new
// file there would not give it. Reading counts only if a listed change has taken it from that trustee. If the list of changes is
// incomplete, any other right may be lost.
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
		lostMasks[entry.SID] = (lostMask&^readMask | changed.lostByTrustee[hash]) &^ ((allowedMasks[hash] | allowedMasks[allUsersHash]) &^ deniedMasks[hash])
	}
	return lostMasks
}

// RemoveLostRights returns encoded, the descriptor of something that left directory at stamp, with each trustee's own entries
// reduced by the rights that this trustee has lost there since. A right stays if the directory passes it on to all users.
func RemoveLostRights(encoded []byte, directory *record.Metadata, stamp int64) []byte {
	descriptor, lostWriteMasks := parseDescriptor(encoded), ListLostWriteRights(directory, stamp)
	if descriptor == nil || descriptor.DACL == nil || lostWriteMasks == nil {
		return encoded
	}
	var universalMask uint32
	isNamed := map[uint32]bool{}
	for _, entry := range listEntries(parseDACL(directory.SecurityDescriptor)) {
		isNamed[hashTrustee(entry.SID)] = true
		if entry.Type == security.ACEAllow && entry.Flags&security.ACEObjectInherit != 0 && isUniversal(entry.SID) {
			universalMask |= security.MapGenericRights(entry.Mask)
		}
	}
	removedMasks := accessChanges(directory.AccessChanges).selectAfter(stamp).sumRights().lostByTrustee
	var entries []security.ACE
	for _, entry := range descriptor.DACL.Entries {
		lostMask := lostWriteMasks[entry.SID]
		if hash := hashTrustee(entry.SID); !isNamed[hash] {
			if lostMask = removedMasks[hash]; getUnlistedStamp(directory) > stamp && entry.SID != descriptor.Owner {
				lostMask = security.FileAllAccess
			}
		}
		if lostMask &^= universalMask; entry.Type != security.ACEAllow || entry.Mask&lostMask == 0 {
			entries = append(entries, entry)
		} else if keptMask := entry.Mask &^ lostMask; keptMask != 0 || entry.SID == security.OwnerRights {
			entries = append(entries, withMask(entry, keptMask))
		}
	}
	reduced := &security.ACL{Revision: descriptor.DACL.Revision, Entries: entries}
	if isSameACL(reduced, descriptor.DACL) {
		return encoded
	}
	descriptor.DACL = reduced
	return descriptor.Encode()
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
