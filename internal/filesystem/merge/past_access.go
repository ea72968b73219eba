package merge

import (
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

// InheritPastDescriptor returns what a file without a stored descriptor inherits from directories, which start at the root,
// without the rights that those have gained after endTime. Such a file gives no other evidence of who could read it then.
func InheritPastDescriptor(directories []*record.Directory, endTime int64) ([]byte, error) {
	past := make([]*record.Directory, len(directories))
	for index, directory := range directories {
		past[index] = &record.Directory{Metadata: &record.Metadata{SecurityDescriptor: removeLaterGrants(directory.Metadata, endTime)}}
	}
	parent, err := InheritAlongPath(past)
	if err != nil {
		return nil, err
	}
	return InheritDescriptor(parent, nil, false)
}

// removeLaterGrants returns the descriptor of directory without the rights that it has gained after endTime, or nil if it
// stored none until then.
func removeLaterGrants(directory *record.Metadata, endTime int64) []byte {
	descriptor, later := parseDescriptor(directory.GetSecurityDescriptor()), accessChanges(directory.GetAccessChanges()).selectAfter(endTime)
	if descriptor == nil || len(later) == 0 {
		return directory.GetSecurityDescriptor()
	}
	if later[0].GetChangedParts()&security.ControlDACLPresent != 0 && later[0].GetChangedParts()&partOwner != 0 { // Every stored descriptor has both.
		return nil
	}
	entries, gainedMasks, touchedMasks := listEntries(descriptor.DACL), map[uint32]uint32{}, map[uint32]uint32{}
	for _, change := range later {
		lostByAllMask := accessChanges{change}.sumRights().lostByTrustee[allUsersHash]
		for _, rights := range change.GetRights() {
			// A right that was lost first, or that all users had, was there at endTime.
			gainedMasks[rights.GetEntryHash()] |= rights.GetGainedMask() &^ touchedMasks[rights.GetEntryHash()] &^ lostByAllMask
			touchedMasks[rights.GetEntryHash()] |= rights.GetGainedMask() | rights.GetLostMask()
		}
	}
	if directory.UnlistedAccessStamp > endTime { // Some of the changes are unknown.
		entries = slices.DeleteFunc(entries, func(entry security.ACE) bool { return entry.SID != security.Administrators })
	}
	for index, entry := range entries {
		if !isDenial(entry) {
			entries[index].Mask &^= gainedMasks[hashEntry(entry)]
		}
	}
	// Without an inheritable entry, the file would get a default DACL.
	descriptor.DACL = &security.ACL{Entries: append(entries, security.ACE{Flags: inheritFlags, SID: security.Administrators})}
	encoded, _ := encodeDescriptor(*descriptor)
	return encoded
}
