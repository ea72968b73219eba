package merge

import (
	"cmp"
	"hash/crc32"
	"maps"
	"math/bits"
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

// Metadata.access_changes lists the changes that a security descriptor results from, by ascending stamp. A merge
// therefore knows which changes each side has seen, however often and by whatever path a change arrives.

const (
	// maxPendingAccessChangeCount bounds the list in a pending change, and maxStoredAccessChangeCount in the index.
	maxPendingAccessChangeCount = 1024
	maxStoredAccessChangeCount  = 32
	// maxRightsPerAccessChange bounds the average number of entries that the changes of a full list alter.
	maxRightsPerAccessChange = 16
	// allUsersHash is the RightsChange.trustee_hash of every group that holds all users.
	allUsersHash = 0
)

// The bits of AccessChange.changed_parts. The low 16 are those of the descriptor's control flags.
const (
	partOwner = 1 << (16 + iota)
	partGroup
	partSACL
	partDACL
	// partFileID marks the change that a save by temporary file makes.
	partFileID
)

// newAccessChange describes the step from the descriptor of previous to that of changed.
func newAccessChange(previous, changed *record.Metadata) *record.AccessChange {
	before, after := previous.SecurityDescriptor, changed.SecurityDescriptor
	change := &record.AccessChange{
		Stamp: changed.SecurityStamp, DescriptorHash: hashDescriptors(before, after), Rights: listRightsChanges(before, after), FileId: changed.FileId,
		ParentIds: accessChanges(previous.AccessChanges).listHeadIDs(),
	}
	old, next := cmp.Or(parseDescriptor(before), &security.Descriptor{}), cmp.Or(parseDescriptor(after), &security.Descriptor{})
	change.ChangedParts = uint32(old.Control ^ next.Control)
	for part, isChanged := range map[uint32]bool{
		partOwner: old.Owner != next.Owner, partGroup: old.Group != next.Group,
		partSACL: !isSameACL(old.SACL, next.SACL), partDACL: !isSameACL(old.DACL, next.DACL), partFileID: previous.FileId != changed.FileId,
	} {
		if isChanged {
			change.ChangedParts |= part
		}
	}
	return change
}

// listRightsChanges compares the DACLs of two encoded descriptors. An absent descriptor is inherited, and may
// grant anything, so it counts as having no DACL.
func listRightsChanges(before, after []byte) (changes []*record.RightsChange) {
	beforeMasks, afterMasks := sumMasks(listEntries(parseDACL(before))), sumMasks(listEntries(parseDACL(after)))
	for _, entry := range listGains(beforeMasks, afterMasks) {
		changes = append(changes, &record.RightsChange{EntryHash: hashEntry(entry), TrusteeHash: hashTrustee(entry.SID), GainedMask: entry.Mask})
	}
	for _, entry := range listGains(afterMasks, beforeMasks) {
		changes = append(changes, &record.RightsChange{EntryHash: hashEntry(entry), TrusteeHash: hashTrustee(entry.SID), LostMask: entry.Mask})
	}
	slices.SortFunc(changes, func(a, b *record.RightsChange) int {
		return cmp.Or(cmp.Compare(a.EntryHash, b.EntryHash), cmp.Compare(a.GainedMask, b.GainedMask))
	})
	return changes
}

func hashDescriptors(before, after []byte) uint32 {
	return crc32.ChecksumIEEE(slices.Concat(before, after))
}

func hashEntry(entry security.ACE) uint32 {
	descriptor := security.Descriptor{DACL: &security.ACL{Entries: []security.ACE{withMask(entry, 0)}}}
	return crc32.ChecksumIEEE(descriptor.Encode())
}

func hashTrustee(sid security.SID) uint32 {
	if _, relativeID := sid.Split(); isUniversal(sid) || relativeID == domainUsersRID {
		return allUsersHash
	}
	return crc32.ChecksumIEEE([]byte(sid))
}

// accessChanges is a part of Metadata.access_changes.
type accessChanges []*record.AccessChange

func compareAccessChanges(a, b *record.AccessChange) int {
	return cmp.Or(cmp.Compare(a.GetStamp(), b.GetStamp()), cmp.Compare(a.GetDescriptorHash(), b.GetDescriptorHash()))
}

func (c accessChanges) contains(change *record.AccessChange) bool {
	_, isFound := slices.BinarySearchFunc(c, change, compareAccessChanges)
	return isFound
}

func (c accessChanges) subtract(other accessChanges) accessChanges {
	return slices.DeleteFunc(slices.Clone(c), other.contains)
}

func (c accessChanges) selectAfter(stamp int64) accessChanges {
	return slices.DeleteFunc(slices.Clone(c), func(change *record.AccessChange) bool { return change.GetStamp() <= stamp })
}

// getAccessChangeID returns the value of AccessChange.parent_ids that refers to change.
func getAccessChangeID(change *record.AccessChange) uint64 {
	return bits.RotateLeft64(uint64(change.GetStamp()), 32) ^ uint64(change.GetDescriptorHash())
}

// listHeadIDs returns the IDs of the latest changes that no other of c follows.
func (c accessChanges) listHeadIDs() (ids []uint64) {
	isParent := map[uint64]bool{}
	for _, change := range slices.Backward(c) {
		if id := getAccessChangeID(change); !isParent[id] && len(ids) < maxStoredAccessChangeCount {
			ids = append(ids, id)
		}
		for _, id := range change.GetParentIds() {
			isParent[id] = true
		}
	}
	return ids
}

func (c accessChanges) sumParts() (parts uint32) {
	for _, change := range c {
		parts |= change.GetChangedParts()
	}
	return parts
}

// rightsSums holds the rights that some changes have given and taken, by the hashes in RightsChange.
type rightsSums struct {
	gainedByEntry, lostByEntry, lostByTrustee map[uint32]uint32
	lostMask                                  uint32
}

func (c accessChanges) sumRights() rightsSums {
	sums := rightsSums{gainedByEntry: map[uint32]uint32{}, lostByEntry: map[uint32]uint32{}, lostByTrustee: map[uint32]uint32{}}
	for _, change := range c {
		for _, rights := range change.GetRights() {
			sums.gainedByEntry[rights.GetEntryHash()] |= rights.GetGainedMask()
			sums.lostByEntry[rights.GetEntryHash()] |= rights.GetLostMask()
			sums.lostByTrustee[rights.GetTrusteeHash()] |= rights.GetLostMask()
			sums.lostMask |= rights.GetLostMask()
		}
	}
	return sums
}

// getUnlistedStamp returns the stamp up to which the descriptor of metadata can result from unlisted changes.
func getUnlistedStamp(metadata *record.Metadata) int64 {
	if len(metadata.AccessChanges) == 0 { // Format version 1 lists none.
		return metadata.SecurityStamp
	}
	return metadata.UnlistedAccessStamp
}

// includesAccessChanges reports whether the descriptor of a results from every change that the one of b does.
func includesAccessChanges(a, b *record.Metadata) bool {
	listed := accessChanges(a.AccessChanges)
	for _, change := range b.AccessChanges {
		isPending := len(b.Ancestors) > 0 && change.GetStamp() > b.Ancestors[0].GetSecurityStamp()
		wasListed := !isPending && change.GetStamp() <= getUnlistedStamp(a)
		if !wasListed && !listed.contains(change) {
			return false
		}
	}
	unlistedStamp := getUnlistedStamp(b)
	return unlistedStamp <= getUnlistedStamp(a) || slices.ContainsFunc(listed, func(change *record.AccessChange) bool { return change.GetStamp() == unlistedStamp })
}

// trimAccessChanges drops the oldest changes of metadata beyond maxCount, but never the latest.
func trimAccessChanges(metadata *record.Metadata, maxCount int) {
	changes, rightsCount := metadata.AccessChanges, 0
	for index, change := range slices.Backward(changes) {
		rightsCount += len(change.GetRights())
		count := len(changes) - index
		if count > 1 && (count > maxCount || rightsCount > maxCount*maxRightsPerAccessChange) {
			metadata.UnlistedAccessStamp = max(metadata.UnlistedAccessStamp, change.GetStamp())
			metadata.AccessChanges = changes[index+1:]
			return
		}
	}
}

// isEarlierDACL reports whether some site may have shown the DACL of descriptor for the file of current, stored or not.
// Then the changes of current explain every difference, and descriptor lacks each of them wholly or not at all.
func isEarlierDACL(descriptor []byte, current *record.Metadata) bool {
	differences := &record.AccessChange{Rights: listRightsChanges(descriptor, current.SecurityDescriptor)}
	listed := accessChanges(current.AccessChanges).sumRights()
	isUnexplained := func(difference *record.RightsChange) bool {
		return difference.GainedMask&^listed.gainedByEntry[difference.EntryHash] != 0 || difference.LostMask&^listed.lostByEntry[difference.EntryHash] != 0
	}
	if len(differences.Rights) == 0 || slices.ContainsFunc(differences.Rights, isUnexplained) {
		return false
	}
	lacked := accessChanges{differences}.sumRights()
	return !slices.ContainsFunc(current.AccessChanges, func(change *record.AccessChange) bool {
		lacksGrant, hasGrant, hasRevocation := compareWithChange(lacked, listed, change)
		followsAllOthers := change.GetStamp() == current.SecurityStamp // A merge raises the stamp.
		return lacksGrant && hasGrant || followsAllOthers && (hasGrant || hasRevocation)
	})
}

// skipsGrant reports whether the DACL of descriptor has a grant of one of the changes of current, but not those of the
// changes that it follows.
func skipsGrant(descriptor []byte, current *record.Metadata) bool {
	changes := accessChanges(current.AccessChanges)
	listed, lacked := changes.sumRights(), accessChanges{{Rights: listRightsChanges(descriptor, current.SecurityDescriptor)}}.sumRights()
	// A right that racing changes both gave does not show which of them the DACL has.
	ambiguous, gainedMasks := rightsSums{lostByEntry: maps.Clone(listed.lostByEntry)}, map[uint32]uint32{}
	for _, change := range changes {
		for _, rights := range change.GetRights() {
			ambiguous.lostByEntry[rights.GetEntryHash()] |= gainedMasks[rights.GetEntryHash()] & rights.GetGainedMask()
			gainedMasks[rights.GetEntryHash()] |= rights.GetGainedMask()
		}
	}
	isRequired := map[uint64]bool{}
	for _, change := range slices.Backward(changes) {
		lacksGrant, hasGrant, _ := compareWithChange(lacked, ambiguous, change)
		if lacksGrant && isRequired[getAccessChangeID(change)] {
			return true
		}
		if hasGrant || isRequired[getAccessChangeID(change)] {
			for _, id := range change.GetParentIds() {
				isRequired[id] = true
			}
		}
	}
	return false
}

// compareWithChange describes a DACL that differs from the current one by lacked. It ignores the rights of change that
// the listed changes both gave and took.
func compareWithChange(lacked, listed rightsSums, change *record.AccessChange) (lacksGrant, hasGrant, hasRevocation bool) {
	for _, rights := range change.GetRights() {
		hash := rights.GetEntryHash()
		gainedMask, lostMask := rights.GetGainedMask()&^listed.lostByEntry[hash], rights.GetLostMask()&^listed.gainedByEntry[hash]
		lacksGrant = lacksGrant || gainedMask&lacked.gainedByEntry[hash] != 0
		hasGrant = hasGrant || gainedMask&^lacked.gainedByEntry[hash] != 0
		hasRevocation = hasRevocation || lostMask&^lacked.lostByEntry[hash] != 0
	}
	return lacksGrant, hasGrant, hasRevocation
}
