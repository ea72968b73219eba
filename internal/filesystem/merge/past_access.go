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
		lostByAllMask := sumRightsLostByAllUsers(change)
		for _, rights := range change.GetRights() {
			// A right that was lost first, or that all users had, was there at endTime.
			gainedMasks[rights.GetEntryHash()] |= rights.GetGainedMask() &^ touchedMasks[rights.GetEntryHash()] &^ lostByAllMask
			touchedMasks[rights.GetEntryHash()] |= rights.GetGainedMask() | rights.GetLostMask()
		}
	}
	if directory.UnlistedAccessStamp > endTime { // Some of the changes are unknown.
		gainStamps := accessChanges(directory.AccessChanges).findGainStamps()
		entries = slices.DeleteFunc(entries, func(entry security.ACE) bool {
			stamp, isKnown := gainStamps[hashEntry(entry)]
			return entry.SID != security.Administrators && !isDenial(entry) && (!isKnown || stamp > endTime)
		})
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

// sumRightsLostByAllUsers returns the rights that change has taken from the entries that every user's files inherited.
func sumRightsLostByAllUsers(change *record.AccessChange) (mask uint32) {
	lostMasks := accessChanges{change}.sumRights().lostByEntry
	for _, sid := range universalSIDs {
		for flags := range uint8(2 * security.ACEInherited) {
			if flags&security.ACEObjectInherit != 0 {
				mask |= lostMasks[hashEntry(security.ACE{Flags: flags, SID: sid})]
			}
		}
	}
	return mask
}

// findGainStamps returns, by entry hash, the AccessChange.gain_stamps of the oldest of c that has any.
func (c accessChanges) findGainStamps() map[uint32]int64 {
	stamps := map[uint32]int64{}
	if index := slices.IndexFunc(c, hasGainStamps); index >= 0 {
		for _, gain := range c[index].GainStamps {
			stamps[gain.GetEntryHash()] = gain.GetStamp()
		}
	}
	return stamps
}

func hasGainStamps(change *record.AccessChange) bool { return len(change.GetGainStamps()) > 0 }

// listGainStamps returns AccessChange.gain_stamps for the latest change of metadata, whose list is not trimmed yet. Only
// every gainStampInterval-th change has them, which keeps some in a trimmed list and bounds their size.
func listGainStamps(metadata *record.Metadata) (gains []*record.GainStamp) {
	const gainStampInterval, maxGainStampCount = maxStoredAccessChangeCount / 4, 256
	changes := accessChanges(metadata.AccessChanges)
	if len(changes) < gainStampInterval || slices.ContainsFunc(changes[len(changes)-gainStampInterval:], hasGainStamps) {
		return nil
	}
	stamps := changes.findGainStamps()
	for _, change := range changes {
		for _, rights := range change.GetRights() {
			if rights.GetGainedMask() != 0 {
				stamps[rights.GetEntryHash()] = max(stamps[rights.GetEntryHash()], change.GetStamp())
			}
		}
	}
	for _, entry := range listEntries(parseDACL(metadata.SecurityDescriptor)) {
		if entry.Flags&inheritFlags == 0 || isDenial(entry) || len(gains) == maxGainStampCount {
			continue
		}
		stamp, isKnown := stamps[hashEntry(entry)]
		if !isKnown {
			stamp = metadata.UnlistedAccessStamp
		}
		gains = append(gains, &record.GainStamp{EntryHash: hashEntry(entry), Stamp: stamp})
	}
	return gains
}
