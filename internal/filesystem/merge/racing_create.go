package merge

import (
	"bytes"
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

// ListForeignRevocationIDs returns Inheritance.seen_revocation_ids for a file or directory that site creates in parent.
func ListForeignRevocationIDs(parent *record.Metadata, site string) (ids []uint64) {
	for _, change := range selectForeignRevocations(parent.GetAccessChanges(), site) {
		ids = append(ids, getAccessChangeID(change))
	}
	return ids
}

// selectForeignRevocations returns the revocations among changes, those of a directory, that are known to be of another site.
func selectForeignRevocations(changes accessChanges, site string) accessChanges {
	return slices.DeleteFunc(slices.Clone(changes), func(change *record.AccessChange) bool {
		return change.GetSite() == "" || change.GetSite() == site || !isRevocation(change)
	})
}

// InheritUnseenRevocations returns created, the metadata of a new file or directory from site, without the rights that other
// sites have revoked on parent and that inheritance does not list.
func InheritUnseenRevocations(created, parent *record.Metadata, inheritance *record.Inheritance, site string, isDirectory bool) *record.Metadata {
	unseen := slices.DeleteFunc(selectForeignRevocations(parent.GetAccessChanges(), site), func(change *record.AccessChange) bool {
		return slices.Contains(inheritance.SeenRevocationIds, getAccessChangeID(change))
	})
	return inheritRevocations(created, parent, unseen, isDirectory)
}

// InheritMissedRevocations returns revived, the metadata of a file or directory that comes back, without the rights that parent has
// lost since removalTime. Whoever revoked them could not change what was removed.
func InheritMissedRevocations(revived, parent *record.Metadata, removalTime int64, isDirectory bool) *record.Metadata {
	missed := slices.DeleteFunc(accessChanges(parent.GetAccessChanges()).selectAfter(removalTime), func(change *record.AccessChange) bool { return !isRevocation(change) })
	return inheritRevocations(revived, parent, missed, isDirectory)
}

// ListAddedChanges returns the changes of the DACL that the directory with metadata has, and that previous lacked. It omits those
// whose site or feed position is unknown.
func ListAddedChanges(previous, metadata *record.Metadata) []*record.AccessChange {
	added := accessChanges(ListDACLChanges(metadata)).subtract(previous.GetAccessChanges()).selectAfter(previous.GetUnlistedAccessStamp())
	return slices.DeleteFunc(added, func(change *record.AccessChange) bool { return change.Site == "" || change.SeenSequence == 0 })
}

// InheritLateChanges returns stored, the metadata of a file or directory from site, after those of changes, a result of ListAddedChanges
// for parent, whose authors had not received its creation. A grant only gives back what such a revocation has taken.
func InheritLateChanges(stored, parent *record.Metadata, changes []*record.AccessChange, site string, isDirectory bool) *record.Metadata {
	unseen := slices.DeleteFunc(slices.Clone(changes), func(change *record.AccessChange) bool {
		return change.Site == site || change.SeenSequence >= stored.GetCreationSequence()
	})
	return inheritRevocations(stored, parent, unseen, isDirectory)
}

// findUnrestrictedDescriptor returns the descriptor that metadata had before inheritRevocations, and the changes which that has made.
// Once anything else has changed the descriptor, it returns the present one.
func findUnrestrictedDescriptor(metadata *record.Metadata) (descriptor []byte, restrictions accessChanges) {
	changes := metadata.GetAccessChanges()
	if len(changes) == 0 {
		return metadata.GetSecurityDescriptor(), nil
	}
	latest := changes[len(changes)-1]
	descriptor = latest.UnrestrictedDescriptor
	if len(descriptor) == 0 || latest.Stamp != metadata.SecurityStamp || latest.DescriptorHash != hashDescriptors(descriptor, metadata.SecurityDescriptor) {
		return metadata.SecurityDescriptor, nil
	}
	return descriptor, accessChanges{{Rights: listRightsChanges(descriptor, metadata.SecurityDescriptor)}}
}

// inheritRevocations never grants a right that the file did not have at first. The result is created itself if that stays as it is.
func inheritRevocations(created, parent *record.Metadata, unseen accessChanges, isDirectory bool) *record.Metadata {
	unrestricted, restrictions := findUnrestrictedDescriptor(created)
	if len(unseen) == 0 || len(restrictions) == 0 && !slices.ContainsFunc(unseen, isRevocation) {
		return created
	}
	own, parentDescriptor := parseDescriptor(unrestricted), parseDescriptor(parent.SecurityDescriptor)
	if own == nil || parentDescriptor == nil || own.Control&security.ControlDACLProtected != 0 {
		return created
	}
	inherited, err := security.Inherit(parentDescriptor, nil, isDirectory, &security.Token{User: own.Owner, PrimaryGroup: own.Group})
	if err != nil {
		inherited = &security.Descriptor{Owner: own.Owner, DACL: &security.ACL{}}
	}
	// The entries of every other trustee stay, also those that the creator has added.
	lostMasks := slices.Concat(restrictions, unseen).sumRights().lostByTrustee
	for _, entry := range listEntries(own.DACL) {
		if keptMask := entry.Mask &^ lostMasks[hashTrustee(entry.SID)]; !isDenial(entry) && keptMask != 0 {
			inherited.DACL.Entries = append(inherited.DACL.Entries, withMask(entry, keptMask))
		}
	}
	restricted := CopyMetadata(created)
	restricted.SecurityDescriptor = RestrictPresent(unrestricted, inherited.Encode(), true)
	if isDirectory && bytes.Equal(restricted.SecurityDescriptor, unrestricted) { // RestrictPresent compares only the rights on the directory itself.
		if strict := RestrictWithInheritance(unrestricted, inherited.Encode()); passesOnLess(strict, unrestricted) {
			restricted.SecurityDescriptor = strict
		}
	}
	if haveSameDescriptor(restricted, created) {
		return created
	}
	latest := unseen[len(unseen)-1]
	restricted = Derive(restricted, created, latest.GetStamp())
	change := restricted.AccessChanges[len(restricted.AccessChanges)-1]
	change.UnrestrictedDescriptor, change.DescriptorHash = unrestricted, hashDescriptors(unrestricted, restricted.SecurityDescriptor)
	if change.User = latest.GetUser(); isDirectory { // What its site has created in it lacks the revocation too.
		change.Site, change.SeenSequence = latest.GetSite(), unseen[0].GetSeenSequence()
	}
	return restricted
}

// passesOnLess reports whether a child or grandchild inherits less from the directory descriptor restricted than from original.
func passesOnLess(restricted, original []byte) bool {
	for _, isDirectoryByDepth := range [][]bool{{false}, {true}, {true, false}, {true, true}} {
		before, after := original, restricted
		for _, isDirectory := range isDirectoryByDepth { // After an error, no such child can be created.
			before, _ = InheritDescriptor(before, nil, isDirectory)
			after, _ = InheritDescriptor(after, nil, isDirectory)
		}
		if len(ListRevokedTrustees(before, after)) > 0 {
			return true
		}
	}
	return false
}

// FindInheritedAccess returns the access rights of the directory with id. One without a descriptor has those that it inherits, with the
// changes of the nearest ancestor that has one. getDirectory may return nil.
func FindInheritedAccess(id uint64, getDirectory func(id uint64) *record.Directory) *record.Metadata {
	directory := getDirectory(id)
	if len(directory.GetMetadata().GetSecurityDescriptor()) > 0 || directory.GetParentId() == 0 {
		return directory.GetMetadata()
	}
	parent := FindInheritedAccess(directory.ParentId, getDirectory)
	if len(parent.GetAccessChanges()) == 0 {
		return nil
	}
	inherited := CopyMetadata(parent)
	inherited.SecurityDescriptor, _ = InheritDescriptor(parent.SecurityDescriptor, nil, true) // After an error, no file can be created in it.
	return inherited
}
