package migration

import (
	"cmp"
	"slices"

	"sitefs/internal/filesystem/security"
)

// This file converts the ACLs that Samba reports. Its host enforces more than they say: it checks every directory of a
// path, and gives the rights of "other" to nobody who has an entry. A gateway, like Windows, does neither.

const inheritanceFlags = security.ACEObjectInherit | security.ACEContainerInherit

// convertUnixDescriptor returns a descriptor that grants no more than a Unix server does. parentTraversal is the traversal of
// the file's directory, or nil if everyone can reach the file. traversal is the DACL that decides who can enter this one.
func convertUnixDescriptor(source *security.Descriptor, isDirectory bool, parentTraversal *security.ACL) (converted *security.Descriptor, traversal *security.ACL) {
	converted = normalizeDescriptor(source)
	if converted.DACL != nil {
		converted.DACL = denyExcludedTrustees(converted)
	}
	traversal = restrictToTraversers(converted.DACL, parentTraversal)
	// An owner can change the DACL anyway, but not that of the files beneath.
	converted.DACL = restrictToTraversers(converted.DACL, parentTraversal, converted.Owner, security.CreatorOwner, security.OwnerRights)
	if isDirectory && converted.DACL != nil {
		converted.DACL = convertInheritance(converted.DACL, traversal)
	}
	return converted, traversal
}

func isEffectiveGrant(entry security.ACE) bool {
	return entry.Type == security.ACEAllow && entry.Flags&security.ACEInheritOnly == 0
}

// denyExcludedTrustees returns the DACL of file with a denial for each user or group whose own entry withholds a right to read or enter.
func denyExcludedTrustees(file *security.Descriptor) *security.ACL {
	masks := sumGrants(file.DACL)
	var entries, lateDenials []security.ACE
	for _, entry := range file.DACL.Entries {
		withheld := masks[security.Everyone] &^ masks[entry.SID] & (security.FileReadData | security.FileExecute)
		switch {
		case !isEffectiveGrant(entry) || includesAllUsers(entry.SID) || entry.SID == file.Owner:
		case masks[entry.SID] == 0 && entry.SID != file.Group: // A user's entry also overrides those of the user's groups.
			entries = append(entries, security.ACE{Type: security.ACEDeny, Mask: security.FileAllAccess, SID: entry.SID})
		case withheld != 0:
			lateDenials = append(lateDenials, security.ACE{Type: security.ACEDeny, Mask: withheld, SID: entry.SID})
		}
	}
	if len(lateDenials) == 0 {
		return &security.ACL{Entries: append(entries, file.DACL.Entries...)}
	}
	// The late denials precede only the grants to everyone.
	for _, entry := range file.DACL.Entries {
		if isEffectiveGrant(entry) && entry.SID == security.Everyone {
			lateDenials = append(lateDenials, entry)
		} else {
			entries = append(entries, entry)
		}
	}
	return &security.ACL{Entries: append(entries, lateDenials...)}
}

// convertInheritance returns the DACL of a directory whose new files are for those who can enter it, as they are at the source.
func convertInheritance(directory, traversal *security.ACL) *security.ACL {
	entries := directory.Entries
	isInheritable := func(entry security.ACE) bool { return entry.Flags&inheritanceFlags != 0 }
	if !slices.ContainsFunc(entries, isInheritable) { // A new file would be for its creator alone.
		const flags = inheritanceFlags | security.ACEInheritOnly
		entries = append(slices.Clip(entries), security.ACE{Flags: flags, Mask: security.FileAllAccess, SID: security.CreatorOwner})
		for _, entry := range directory.Entries {
			if entry.Flags = flags; entry.Mask != 0 {
				entries = append(entries, entry)
			}
		}
	}
	converted := &security.ACL{}
	for _, entry := range entries {
		single := &security.ACL{Entries: []security.ACE{entry}}
		if entry.Flags&security.ACEInheritOnly != 0 {
			single = restrictToTraversers(single, traversal, security.CreatorOwner)
		}
		converted.Entries = append(converted.Entries, single.Entries...)
	}
	return converted
}

func includesAllUsers(sid security.SID) bool {
	return sid == security.Everyone || sid == security.AuthenticatedUsers
}

// listTraversers returns whom a directory's DACL allows and denies to reach the files in it.
func listTraversers(directory *security.ACL) (allowed, denied []security.SID) {
	for _, entry := range directory.Entries {
		switch {
		case entry.Flags&security.ACEInheritOnly != 0 || entry.Mask&security.FileExecute == 0:
		case entry.Type == security.ACEAllow && !slices.Contains(allowed, entry.SID):
			allowed = append(allowed, entry.SID)
		case entry.Type == security.ACEDeny:
			denied = append(denied, entry.SID)
		}
	}
	return allowed, denied
}

// restrictToTraversers returns dacl without the access of those whom the directory keeps out, except for exempted. Either ACL may be nil.
// Group memberships are unknown here, so an entry stays only if the directory names the same SID.
func restrictToTraversers(dacl, directory *security.ACL, exempted ...security.SID) *security.ACL {
	if directory == nil {
		return dacl
	}
	allowed, denied := listTraversers(directory)
	isOpen := slices.ContainsFunc(allowed, includesAllUsers)
	if isOpen && len(denied) == 0 {
		return dacl
	}
	restricted := &security.ACL{}
	addEntry := func(entry security.ACE) {
		if !slices.Contains(restricted.Entries, entry) {
			restricted.Entries = append(restricted.Entries, entry)
		}
	}
	for _, sid := range denied {
		addEntry(security.ACE{Type: security.ACEDeny, Mask: security.FileAllAccess, SID: sid})
	}
	kept := slices.Concat(exempted, allowed)
	nullDACL := &security.ACL{Entries: []security.ACE{{Mask: security.FileAllAccess, SID: security.Everyone}}}
	for _, entry := range cmp.Or(dacl, nullDACL).Entries {
		switch isGrant := entry.Type == security.ACEAllow && entry.Mask != 0; {
		case isOpen || !isGrant || slices.Contains(kept, entry.SID):
			addEntry(entry)
		case includesAllUsers(entry.SID):
			for _, entry.SID = range allowed {
				addEntry(entry)
			}
		}
	}
	return restricted
}

// listDroppedTrustees returns the users and groups that have an entry of their own in source, with more rights than everyone,
// and none in converted. The group of a file is omitted, because every file has one.
func listDroppedTrustees(source, converted *security.Descriptor, isDirectory bool) (dropped []security.SID) {
	if source.DACL == nil {
		return nil
	}
	sourceMasks, convertedMasks := sumGrants(source.DACL), sumGrants(converted.DACL)
	for sid, mask := range sourceMasks {
		if isDeliberate := isDirectory || sid != source.Group; isDeliberate && mask&^sourceMasks[security.Everyone] != 0 && convertedMasks[sid] == 0 && !includesAllUsers(sid) {
			dropped = append(dropped, sid)
		}
	}
	return dropped
}

func sumGrants(dacl *security.ACL) map[security.SID]uint32 {
	masks := map[security.SID]uint32{}
	for _, entry := range dacl.Entries {
		if isEffectiveGrant(entry) {
			masks[entry.SID] |= entry.Mask
		}
	}
	return masks
}
