package merge

import (
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

// InheritRacingRevocations returns created, the metadata of a new file or directory from site, without the rights that other
// sites have revoked on parent after inheritedStamp, which is Metadata.inherited_stamp. It never grants a right. The result is
// created itself if that loses none.
func InheritRacingRevocations(created, parent *record.Metadata, inheritedStamp int64, site string, isDirectory bool) *record.Metadata {
	unseen := slices.DeleteFunc(accessChanges(parent.GetAccessChanges()).selectAfter(inheritedStamp-1), func(change *record.AccessChange) bool {
		return change.GetSite() == "" || change.GetSite() == site || !isRevocation(change)
	})
	if inheritedStamp == 0 || len(unseen) == 0 {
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
	if isDirectory { // What its site has created in it lacks the revocation too.
		restricted.AccessChanges[len(restricted.AccessChanges)-1].Site = latest.GetSite()
	}
	return restricted
}
