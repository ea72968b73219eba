package merge

import (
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

// ListAddedRevocations returns the revocations that the directory with metadata has, and that previous lacked. It omits those
// whose feed position is unknown.
func ListAddedRevocations(previous, metadata *record.Metadata) []*record.AccessChange {
	return slices.DeleteFunc(RevocationRule{}.ListLacking(previous, metadata), func(change *record.AccessChange) bool { return change.SeenSequence == 0 })
}

// InheritLateRevocations returns stored, the metadata of a file or directory from site, without the rights that those of
// revocations have taken on parent whose authors had not received its creation.
func InheritLateRevocations(stored, parent *record.Metadata, revocations []*record.AccessChange, site string, isDirectory bool) *record.Metadata {
	unseen := slices.DeleteFunc(selectForeignRevocations(revocations, site), func(change *record.AccessChange) bool {
		return change.SeenSequence >= stored.GetCreationSequence()
	})
	return inheritRevocations(stored, parent, unseen, isDirectory)
}

// inheritRevocations never grants a right. The result is created itself if that loses none.
func inheritRevocations(created, parent *record.Metadata, unseen accessChanges, isDirectory bool) *record.Metadata {
	if len(unseen) == 0 {
		return created
	}
	own, parentDescriptor := parseDescriptor(created.GetSecurityDescriptor()), parseDescriptor(parent.SecurityDescriptor)
	if own == nil || parentDescriptor == nil || own.Control&security.ControlDACLProtected != 0 {
		return created
	}
	inherited, err := security.Inherit(parentDescriptor, nil, isDirectory, &security.Token{User: own.Owner, PrimaryGroup: own.Group})
	if err != nil {
		inherited = &security.Descriptor{Owner: own.Owner, DACL: &security.ACL{}}
	}
	// The entries of every other trustee stay, also those that the creator has added.
	lostMasks := unseen.sumRights().lostByTrustee
	for _, entry := range listEntries(own.DACL) {
		if keptMask := entry.Mask &^ lostMasks[hashTrustee(entry.SID)]; !isDenial(entry) && keptMask != 0 {
			inherited.DACL.Entries = append(inherited.DACL.Entries, withMask(entry, keptMask))
		}
	}
	restricted := CopyMetadata(created)
	restricted.SecurityDescriptor = RestrictPresent(created.SecurityDescriptor, inherited.Encode(), true)
	if haveSameDescriptor(restricted, created) {
		return created
	}
	latest := unseen[len(unseen)-1]
	restricted = Derive(restricted, created, latest.GetStamp())
	change := restricted.AccessChanges[len(restricted.AccessChanges)-1]
	if change.User = latest.GetUser(); isDirectory { // What its site has created in it lacks the revocation too.
		change.Site, change.SeenSequence = latest.GetSite(), unseen[0].GetSeenSequence()
	}
	return restricted
}
