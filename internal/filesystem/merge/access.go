package merge

import (
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

// Invariant: a right that only one side grants is in the merged DACL only if that side lists a change that
// granted it, the other side has not seen that change, and has not revoked the right meanwhile. So no stale
// or repeated descriptor undoes a revocation, even one that is no longer listed.

// accessSide is one of two descriptors that each result from changes that the other lacks.
type accessSide struct {
	*security.Descriptor
	entries []security.ACE
	masks   map[security.ACE]uint32
	// listed holds all of its changes, exclusive those that the other side does not list, and unseen those
	// of exclusive that the other side cannot have dropped from its list.
	listed, exclusive, unseen accessChanges
}

func newAccessSide(own, other *record.Metadata) accessSide {
	side := accessSide{Descriptor: parseDescriptor(own.SecurityDescriptor), entries: listEntries(parseDACL(own.SecurityDescriptor)), listed: own.AccessChanges}
	side.masks = sumMasks(side.entries)
	side.exclusive = side.listed.subtract(other.AccessChanges)
	side.unseen = side.exclusive.selectAfter(getUnlistedStamp(other))
	return side
}

// mergeSecurity gives merged, the result of ByStamp, the descriptor that has the changes of both local and remote.
// isExact is false if that grants only what both grant, or drops a change of the owner.
func mergeSecurity(merged, local, remote *record.Metadata) (isExact bool) {
	switch includesLocal, includesRemote := includesAccessChanges(remote, local), includesAccessChanges(local, remote); {
	case includesLocal && includesRemote:
		return true
	case includesLocal:
		copySecurity(merged, remote)
		return true
	case includesRemote:
		copySecurity(merged, local)
		merged.SecurityStamp = max(local.SecurityStamp, remote.SecurityStamp+1)
		return true
	}
	localSide, remoteSide := newAccessSide(local, remote), newAccessSide(remote, local)
	merged.SecurityStamp = max(local.SecurityStamp, remote.SecurityStamp) + 1
	merged.UnlistedAccessStamp = max(getUnlistedStamp(local), getUnlistedStamp(remote))
	merged.AccessChanges = slices.Concat(remoteSide.listed, localSide.exclusive)
	slices.SortFunc(merged.AccessChanges, compareAccessChanges)
	if haveSameDescriptor(local, remote) || localSide.Descriptor == nil || remoteSide.Descriptor == nil {
		merged.SecurityDescriptor = Restrict(remote.SecurityDescriptor, local.SecurityDescriptor)
		return haveSameDescriptor(local, remote)
	}
	merged.SecurityDescriptor, isExact = mergeDescriptors(localSide, remoteSide)
	return isExact
}

func mergeDescriptors(local, remote accessSide) (merged []byte, isExact bool) {
	localParts, remoteParts := local.exclusive.sumParts(), remote.exclusive.sumParts()
	onlyLocalParts := localParts &^ remoteParts
	result := *remote.Descriptor
	result.DACL, isExact = mergeDACLs(local, remote)
	result.Control = local.Control&uint16(onlyLocalParts) | remote.Control&^uint16(onlyLocalParts)
	if onlyLocalParts&partOwner != 0 {
		result.Owner = local.Owner
	}
	if onlyLocalParts&partGroup != 0 {
		result.Group = local.Group
	}
	if onlyLocalParts&partSACL != 0 {
		result.SACL = local.SACL
	}
	keepsLocalOwner := localParts&partOwner == 0 || local.Owner == result.Owner
	merged, isComplete := encodeDescriptor(result)
	return merged, isExact && keepsLocalOwner && isComplete
}

// DropsOnlyOwnerOfSave reports whether the merge of two descriptors is exact except for the owner that a save by
// temporary file has given local. Nobody chose that owner.
func DropsOnlyOwnerOfSave(local, remote *record.Metadata) bool {
	localSide, remoteSide := newAccessSide(local, remote), newAccessSide(remote, local)
	setsOwner := func(change *record.AccessChange) bool {
		return change.GetChangedParts()&(partOwner|partFileID) == partOwner
	}
	if localSide.Descriptor == nil || remoteSide.Descriptor == nil || slices.ContainsFunc(localSide.exclusive, setsOwner) {
		return false
	}
	descriptor := *localSide.Descriptor
	descriptor.Owner, localSide.Descriptor = remoteSide.Owner, &descriptor
	_, isExact := mergeDescriptors(localSide, remoteSide)
	return isExact
}

func mergeDACLs(local, remote accessSide) (merged *security.ACL, isExact bool) {
	localGrants, isLocalExact := findNewGrants(local, remote)
	remoteGrants, isRemoteExact := findNewGrants(remote, local)
	if !isLocalExact || !isRemoteExact {
		return intersectDACLs(remote.DACL, local.DACL, areBothInherited), false
	}
	var list entryList
	hasLocalMasks, hasRemoteMasks := true, true
	for _, entry := range slices.Concat(remote.entries, local.entries) {
		key := withMask(entry, 0)
		grantedMask := localGrants[key] | remoteGrants[key]
		mask := local.masks[key]&remote.masks[key] | grantedMask
		if isDenial(entry) {
			mask = (local.masks[key] | remote.masks[key]) &^ grantedMask
		}
		if mask != 0 || entry.SID == security.OwnerRights {
			list.addEntry(withMask(entry, mask))
		}
		hasLocalMasks = hasLocalMasks && mask == local.masks[key]
		hasRemoteMasks = hasRemoteMasks && mask == remote.masks[key]
	}
	switch {
	case isSameACL(local.DACL, remote.DACL), hasRemoteMasks && local.exclusive.sumParts()&partDACL == 0:
		return remote.DACL, true
	case hasLocalMasks && remote.exclusive.sumParts()&partDACL == 0:
		return local.DACL, true
	case !slices.IsSortedFunc(local.entries, compareCanonically), !slices.IsSortedFunc(remote.entries, compareCanonically):
		// Sorting changes the meaning of a list that is not in the canonical order.
		return intersectDACLs(remote.DACL, local.DACL, areBothInherited), false
	}
	slices.SortStableFunc(list.entries, compareCanonically)
	return &security.ACL{Entries: list.entries}, true
}

// findNewGrants returns the rights that only granting has and that the merge keeps, by entry. isExact is false if
// one would undo a revocation by other, or if no listed change explains a right that only granting has.
func findNewGrants(granting, other accessSide) (grants map[security.ACE]uint32, isExact bool) {
	grants = map[security.ACE]uint32{}
	unseen, racing, listed := granting.unseen.sumRights(), other.exclusive.sumRights(), other.listed.sumRights()
	for _, extra := range listGains(other.masks, granting.masks) {
		entryHash, trusteeHash := hashEntry(extra), hashTrustee(extra.SID)
		grantedMask, racingRevokedMask, everRevokedMask := unseen.gainedByEntry[entryHash], racing.lostByEntry[entryHash], listed.lostByEntry[entryHash]
		// Group memberships are unknown here, except that some groups hold all users.
		overlappingRevokedMask := racing.lostByTrustee[trusteeHash] | racing.lostByTrustee[allUsersHash]
		if trusteeHash == allUsersHash {
			overlappingRevokedMask = racing.lostMask
		}
		keptMask := extra.Mask & grantedMask &^ racingRevokedMask
		undoesRevocation := keptMask&overlappingRevokedMask != 0
		isUnexplained := extra.Mask&^(keptMask|everRevokedMask) != 0
		if undoesRevocation || isUnexplained {
			return nil, false
		}
		grants[withMask(extra, 0)] = keptMask
	}
	return grants, true
}

// RevocationRule says which changes of a descriptor count as revocations.
type RevocationRule struct {
	// IncludesOwner adds the changes of the owner to those that take rights out of the DACL.
	IncludesOwner bool
	// ExcludesSaves leaves out the change of the owner that each save by another user's temporary file makes.
	ExcludesSaves bool
	// KeepsInheritance selects the rules of format version 5: Apply uses RestrictWithInheritance, and omits the changes of other branches.
	KeepsInheritance bool
}

// LineageRule selects the revocations that pass between the files of a lineage.
var LineageRule = RevocationRule{IncludesOwner: true, ExcludesSaves: true}

// IsLacking reports whether other lists a revocation that metadata has not seen. Either may be nil.
func (r RevocationRule) IsLacking(metadata, other *record.Metadata) bool {
	return len(r.ListLacking(metadata, other)) > 0
}

// ListLacking returns the revocations that IsLacking looks for.
func (r RevocationRule) ListLacking(metadata, other *record.Metadata) (revocations []*record.AccessChange) {
	for _, change := range other.GetAccessChanges() {
		isSeen := change.GetStamp() <= metadata.GetUnlistedAccessStamp() || accessChanges(metadata.GetAccessChanges()).contains(change)
		isExcluded := r.ExcludesSaves && change.GetChangedParts()&partFileID != 0
		revokesOwnership := r.IncludesOwner && change.GetChangedParts()&partOwner != 0 && !isExcluded
		if !isSeen && !isSeparateBranch(metadata, change) && (isRevocation(change) || revokesOwnership) {
			revocations = append(revocations, change)
		}
	}
	return revocations
}

// isSeparateBranch reports whether the author of change saw the file of metadata beside the one that it changed.
func isSeparateBranch(metadata *record.Metadata, change *record.AccessChange) bool {
	return slices.Contains(change.GetSeparateBranchIds(), metadata.GetBranchId())
}

// HasSeparateChange reports whether other lists a change of access rights that is not meant for the file of metadata.
func HasSeparateChange(metadata, other *record.Metadata) bool {
	return metadata.GetBranchId() != other.GetBranchId() &&
		slices.ContainsFunc(other.GetAccessChanges(), func(change *record.AccessChange) bool { return isSeparateBranch(metadata, change) })
}

// AccessRights returns only the merged descriptor of metadata and stored, which may be nil, and its latest changes.
func AccessRights(metadata, stored *record.Metadata) *record.Metadata {
	merged, _ := Metadata(metadata, stored, true)
	rights := &record.Metadata{}
	copySecurity(rights, CopyForIndex(merged))
	return rights
}

// LacksRevocation is IsLacking for the revocations in the DACL.
func LacksRevocation(metadata, other *record.Metadata) bool {
	return RevocationRule{}.IsLacking(metadata, other)
}

// HasRevocation reports whether metadata lists a revocation.
func HasRevocation(metadata *record.Metadata) bool {
	return slices.ContainsFunc(metadata.GetAccessChanges(), isRevocation)
}

// HasOwnRevocation reports whether metadata lists a revocation that was made under its present file ID.
func HasOwnRevocation(metadata *record.Metadata) bool {
	return slices.ContainsFunc(metadata.GetAccessChanges(), func(change *record.AccessChange) bool {
		return change.GetFileId() == metadata.FileId && isRevocation(change)
	})
}

// HasPendingRevocation reports whether metadata lists a revocation that was made since its stored ancestor.
func HasPendingRevocation(metadata *record.Metadata) bool {
	ancestors := metadata.GetAncestors()
	return len(ancestors) > 0 && slices.ContainsFunc(accessChanges(metadata.AccessChanges).selectAfter(ancestors[0].GetSecurityStamp()), isRevocation)
}

// RestrictDACL returns metadata without the rights that the DACL of limit does not grant, and whether it had any
// that its own listed changes do not explain.
func RestrictDACL(metadata, limit *record.Metadata) (restricted *record.Metadata, isChanged bool) {
	own := metadata.GetSecurityDescriptor()
	if len(limit.GetSecurityDescriptor()) == 0 {
		return metadata, false
	}
	restricted = CopyMetadata(metadata)
	restricted.SecurityDescriptor = Restrict(own, replaceOwner(limit.SecurityDescriptor, own))
	listed := accessChanges(metadata.GetAccessChanges()).sumRights()
	return restricted, slices.ContainsFunc(listRightsChanges(own, restricted.SecurityDescriptor), func(rights *record.RightsChange) bool {
		return rights.LostMask&^listed.gainedByEntry[rights.EntryHash] != 0
	})
}

func isRevocation(change *record.AccessChange) bool {
	return slices.ContainsFunc(change.GetRights(), func(rights *record.RightsChange) bool { return rights.GetLostMask() != 0 })
}

// Apply returns metadata with the revocations of other, which may be nil. Its other changes do not
// apply, because it may have become a separate file.
func (r RevocationRule) Apply(metadata, other *record.Metadata) *record.Metadata {
	if !r.IsLacking(metadata, other) {
		return metadata
	}
	merged, _ := Metadata(metadata, other, false)
	restricted := CopyMetadata(metadata)
	copySecurity(restricted, merged)
	restricted.Ancestors = metadata.Ancestors
	descriptor := metadata.SecurityDescriptor
	if r.IncludesOwner {
		descriptor = replaceOwner(descriptor, merged.SecurityDescriptor)
	}
	limit := merged.SecurityDescriptor
	if r.KeepsInheritance {
		limit = addSeparatelyRevokedRights(limit, metadata, other)
	}
	restricted.SecurityDescriptor = r.Restrict(descriptor, limit)
	return restricted
}

// addSeparatelyRevokedRights returns limit with the grants of metadata that other has lost only by changes which are not meant for it.
func addSeparatelyRevokedRights(limit []byte, metadata, other *record.Metadata) []byte {
	descriptor := parseDescriptor(limit)
	if !HasSeparateChange(metadata, other) || descriptor == nil || descriptor.DACL == nil || other.UnlistedAccessStamp > metadata.UnlistedAccessStamp {
		return limit
	}
	var separate, shared accessChanges
	for _, change := range accessChanges(other.AccessChanges).subtract(metadata.AccessChanges) {
		if isSeparateBranch(metadata, change) {
			separate = append(separate, change)
		} else {
			shared = append(shared, change)
		}
	}
	separateMasks, sharedMasks := separate.sumRights().lostByEntry, shared.sumRights().lostByTrustee
	for _, entry := range listEntries(parseDACL(metadata.SecurityDescriptor)) {
		mask := entry.Mask & separateMasks[hashEntry(entry)] &^ sharedMasks[hashTrustee(entry.SID)] &^ sharedMasks[allUsersHash]
		if entry.Type == security.ACEAllow && mask != 0 {
			descriptor.DACL.Entries = append(descriptor.DACL.Entries, withMask(entry, mask))
		}
	}
	extended, _ := encodeDescriptor(*descriptor)
	return extended
}

// Restrict returns descriptor without the access that limit does not grant.
func (r RevocationRule) Restrict(descriptor, limit []byte) []byte {
	if r.KeepsInheritance {
		return RestrictWithInheritance(descriptor, limit)
	}
	return Restrict(descriptor, limit)
}
