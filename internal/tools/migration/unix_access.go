package migration

import (
	"cmp"
	"maps"
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/tools/migration/remote"
)

// This file converts the ACLs that Samba reports. Its host enforces more than they say: it checks every directory of a
// path, and gives the rights of "other" to nobody who has an entry. A gateway, like Windows, does neither.

const inheritanceFlags = security.ACEObjectInherit | security.ACEContainerInherit

// newEntryFlags are those of an entry that applies only to new files and directories.
const newEntryFlags = inheritanceFlags | security.ACEInheritOnly

// convertUnixDescriptor returns a descriptor that grants no more than a Unix server does. parentTraversal is the traversal of
// the file's directory, or nil if everyone can reach the file. traversal is the DACL that decides who can enter this one.
func convertUnixDescriptor(source *security.Descriptor, isDirectory bool, parentTraversal *security.ACL, lookUpAccount accountLookup) (converted *security.Descriptor, traversal *security.ACL) {
	converted = normalizeDescriptor(source)
	if converted.DACL != nil {
		converted.DACL = denyExcludedTrustees(converted, isDirectory, lookUpAccount)
	}
	return converted, restrictDescriptor(converted, isDirectory, converted.DACL, parentTraversal)
}

// restrictDescriptor removes those whom parentTraversal keeps out from file and from its traversal, which it returns.
func restrictDescriptor(file *security.Descriptor, isDirectory bool, traversal, parentTraversal *security.ACL) *security.ACL {
	traversal = restrictToTraversers(traversal, parentTraversal)
	// An owner can change the DACL anyway, but not that of the files beneath.
	file.DACL = restrictToTraversers(file.DACL, parentTraversal, file.Owner, security.CreatorOwner, security.OwnerRights)
	if isDirectory && file.DACL != nil {
		file.DACL = convertInheritance(file.DACL, traversal)
	}
	return traversal
}

func isEffective(entry security.ACE) bool { return entry.Flags&security.ACEInheritOnly == 0 }

func isInheritable(entry security.ACE) bool { return entry.Flags&inheritanceFlags != 0 }

func isEffectiveGrant(entry security.ACE) bool {
	return entry.Type == security.ACEAllow && isEffective(entry)
}

// denyExcludedTrustees returns the DACL of file with a denial for each user or group whose own entry withholds a right
// that another entry may give it.
func denyExcludedTrustees(file *security.Descriptor, isDirectory bool, lookUpAccount accountLookup) *security.ACL {
	entries, lateDenials := listDenials(file, isEffective, 0, lookUpAccount)
	if isDirectory { // The inheritable entries are its default ACL.
		early, late := listDenials(file, isInheritable, newEntryFlags, lookUpAccount)
		entries, lateDenials = append(entries, early...), append(lateDenials, late...)
	}
	if len(lateDenials) == 0 {
		return &security.ACL{Entries: append(entries, file.DACL.Entries...)}
	}
	// The late denials precede only the grants to everyone.
	for _, entry := range file.DACL.Entries {
		if entry.Type == security.ACEAllow && entry.SID == security.Everyone {
			lateDenials = append(lateDenials, entry)
		} else {
			entries = append(entries, entry)
		}
	}
	return &security.ACL{Entries: append(entries, lateDenials...)}
}

// listDenials returns denials with flags for the grants of file that isSelected accepts. A user's entry overrides every other,
// so its denial is early. A group's overrides only that of everyone, so its denial is late.
func listDenials(file *security.Descriptor, isSelected func(security.ACE) bool, flags uint8, lookUpAccount accountLookup) (early, late []security.ACE) {
	masks := sumEntries(file.DACL.Entries, security.ACEAllow, isSelected)
	getKind := func(sid security.SID) remote.AccountKind {
		switch sid {
		case file.Group:
			return remote.AccountGroup
		case file.Owner, security.CreatorOwner, security.OwnerRights, security.LocalSystem:
			return remote.AccountUser
		}
		return lookUpAccount(sid)
	}
	trustees := slices.Sorted(maps.Keys(masks))
	for _, sid := range trustees {
		if includesAllUsers(sid) || sid == security.CreatorOwner || sid == security.OwnerRights || flags == 0 && sid == file.Owner {
			continue
		}
		denial := security.ACE{Type: security.ACEDeny, Flags: flags, SID: sid}
		if masks[sid] == 0 && sid != file.Group && sid != security.CreatorGroup {
			denial.Mask = security.FileAllAccess
		}
		for _, other := range trustees {
			withheld := getWithheldRights(masks[sid], masks[other]) &^ denial.Mask
			if withheld != 0 && other != security.Everyone && other != file.Owner && getKind(other) != remote.AccountUser && getKind(sid) != remote.AccountGroup {
				denial.Mask |= withheld
			}
		}
		if denial.Mask != 0 {
			early = append(early, denial)
		}
		if denial.Mask = getWithheldRights(masks[sid], masks[security.Everyone]) &^ denial.Mask; denial.Mask != 0 {
			late = append(late, denial)
		}
	}
	return early, late
}

// getWithheldRights returns the rights of other that stand for a POSIX permission which own lacks.
func getWithheldRights(own, other uint32) (withheld uint32) {
	const writeRights = security.FileWriteData | security.FileAppendData | security.FileWriteEA | security.FileWriteAttributes | security.FileDeleteChild | security.Delete
	missing := other &^ own
	if withheld = missing & (security.FileReadData | security.FileExecute); missing&security.FileWriteData != 0 {
		withheld |= missing & writeRights
	}
	if withheld != 0 { // These would give the others back.
		withheld |= missing & (security.WriteDAC | security.WriteOwner)
	}
	return withheld
}

// convertInheritance returns the DACL of a directory whose new files are for those who can enter it, as they are at the source.
func convertInheritance(directory, traversal *security.ACL) *security.ACL {
	entries := directory.Entries
	if !slices.ContainsFunc(entries, isInheritable) { // A new file would be for its creator alone.
		entries = append(slices.Clip(entries), security.ACE{Flags: newEntryFlags, Mask: security.FileAllAccess, SID: security.CreatorOwner})
		for _, entry := range directory.Entries {
			if entry.Flags = newEntryFlags; entry.Mask != 0 {
				entries = append(entries, entry)
			}
		}
	}
	var converted []security.ACE
	for _, entry := range entries {
		if entry.Type != security.ACEAllow || !isInheritable(entry) {
			converted = append(converted, entry)
			continue
		}
		inherited := entry
		inherited.Flags |= security.ACEInheritOnly
		grants := restrictToTraversers(&security.ACL{Entries: []security.ACE{inherited}}, traversal, security.CreatorOwner).Entries
		grants = slices.DeleteFunc(grants, func(entry security.ACE) bool { return entry.Type != security.ACEAllow })
		if slices.Equal(grants, []security.ACE{inherited}) {
			converted = append(converted, entry)
			continue
		}
		if isEffective(entry) {
			entry.Flags &= security.ACEInherited
			converted = append(converted, entry)
		}
		converted = append(converted, grants...)
	}
	return &security.ACL{Entries: denyNewEntries(converted, traversal)}
}

// denyNewEntries returns the entries of a directory with an inheritable denial for each trustee that traversal denies.
func denyNewEntries(entries []security.ACE, traversal *security.ACL) []security.ACE {
	_, denied := listTraversers(traversal)
	if len(denied) == 0 {
		return entries
	}
	// Whoever creates a file has entered the directory, even as a member of an excluded group.
	var result []security.ACE
	for _, entry := range entries {
		if entry.Type == security.ACEAllow && !isEffective(entry) && entry.SID == security.CreatorOwner {
			result = append(result, entry)
		}
	}
	for _, sid := range denied {
		result = append(result, security.ACE{Type: security.ACEDeny, Flags: newEntryFlags, Mask: security.FileAllAccess, SID: sid})
	}
	return removeRepeatedEntries(append(result, entries...))
}

// removeRepeatedEntries keeps the first of equal entries, since the others have no effect.
func removeRepeatedEntries(entries []security.ACE) (unique []security.ACE) {
	for _, entry := range entries {
		if !slices.Contains(unique, entry) {
			unique = append(unique, entry)
		}
	}
	return unique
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

// isClosed reports whether traversal, which may be nil, keeps anyone out.
func isClosed(traversal *security.ACL) bool {
	if traversal == nil {
		return false
	}
	allowed, denied := listTraversers(traversal)
	return len(denied) > 0 || !slices.ContainsFunc(allowed, includesAllUsers)
}

// restrictToTraversers returns dacl without the access of those whom the directory keeps out, except for exempted. Either ACL may be nil.
// Group memberships are unknown here, so an entry stays only if the directory names the same SID.
func restrictToTraversers(dacl, directory *security.ACL, exempted ...security.SID) *security.ACL {
	if !isClosed(directory) {
		return dacl
	}
	allowed, denied := listTraversers(directory)
	isOpen := slices.ContainsFunc(allowed, includesAllUsers)
	var entries []security.ACE
	addEntry := func(entry security.ACE) { entries = append(entries, entry) }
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
	return &security.ACL{Entries: removeRepeatedEntries(entries)}
}

// listDroppedTrustees returns the users and groups that have an entry of their own in source, with more rights than everyone,
// and none in converted. Every file has a group, so that is omitted if all who can enter its directory keep its rights.
func listDroppedTrustees(source, converted *security.Descriptor, isDirectory bool, parentTraversal *security.ACL) (dropped []security.SID) {
	if source.DACL == nil || parentTraversal == nil {
		return nil
	}
	sourceMasks, convertedMasks := sumEntries(source.DACL.Entries, security.ACEAllow, isEffective), sumEntries(converted.DACL.Entries, security.ACEAllow, isEffective)
	traversers, _ := listTraversers(parentTraversal)
	for sid, mask := range sourceMasks {
		if mask&^sourceMasks[security.Everyone] == 0 || convertedMasks[sid] != 0 || includesAllUsers(sid) {
			continue
		}
		if isDirectory || sid != source.Group || slices.ContainsFunc(traversers, func(other security.SID) bool { return other != source.Owner && mask&^convertedMasks[other] != 0 }) {
			dropped = append(dropped, sid)
		}
	}
	return dropped
}

// sumEntries returns the rights of each trustee in the entries of entryType that isSelected accepts.
func sumEntries(entries []security.ACE, entryType uint8, isSelected func(security.ACE) bool) map[security.SID]uint32 {
	masks := map[security.SID]uint32{}
	for _, entry := range entries {
		if entry.Type == entryType && isSelected(entry) {
			masks[entry.SID] |= entry.Mask
		}
	}
	return masks
}
