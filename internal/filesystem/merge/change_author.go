package merge

import (
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

// ListDACLChanges returns the listed changes of metadata that have granted or revoked a right.
func ListDACLChanges(metadata *record.Metadata) []*record.AccessChange {
	return slices.DeleteFunc(slices.Clone(metadata.GetAccessChanges()), func(change *record.AccessChange) bool { return len(change.GetRights()) == 0 })
}

// HasLastingChange reports whether metadata may have a change of its owner or of a trustee's rights that a user has made after
// stamp, and that no later change has undone. A change that is unlisted, or that names no user, may be anyone's.
func HasLastingChange(metadata *record.Metadata, stamp int64, isUser func(name string) bool) bool {
	if metadata.GetUnlistedAccessStamp() > stamp {
		return true
	}
	gainedMasks, lostMasks, hasNewOwner := map[uint32]uint32{}, map[uint32]uint32{}, false
	for _, change := range accessChanges(metadata.GetAccessChanges()).selectAfter(stamp) {
		isOfUser := change.GetUser() == "" || isUser(change.GetUser())
		// A save changes the owner too, and so does the first descriptor that is stored.
		if change.GetChangedParts()&(partOwner|partFileID|security.ControlDACLPresent) == partOwner {
			hasNewOwner = isOfUser
		}
		for _, rights := range change.GetRights() {
			hash := rights.GetTrusteeHash()
			gainedMask, lostMask := rights.GetGainedMask()&^lostMasks[hash], rights.GetLostMask()&^gainedMasks[hash]
			gainedMasks[hash], lostMasks[hash] = gainedMasks[hash]&^rights.GetLostMask(), lostMasks[hash]&^rights.GetGainedMask()
			if isOfUser {
				gainedMasks[hash], lostMasks[hash] = gainedMasks[hash]|gainedMask, lostMasks[hash]|lostMask
			}
		}
	}
	for hash := range gainedMasks {
		if gainedMasks[hash]|lostMasks[hash] != 0 {
			return true
		}
	}
	return hasNewOwner
}
