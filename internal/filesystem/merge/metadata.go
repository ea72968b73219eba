package merge

import (
	"bytes"
	"cmp"
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

// Metadata has two groups of fields, each with a stamp that rises at every change of the group: the
// attributes with the extended attributes, and the security descriptor. The base of a merge of attributes is in
// Metadata.ancestors. There can be several, because some of a site's changes may have been stored already.

const maxAncestorCount = 8

// CopyMetadata returns a shallow copy of metadata, which may be nil, without its ancestors.
func CopyMetadata(metadata *record.Metadata) *record.Metadata {
	copied := &record.Metadata{
		FileId: metadata.GetFileId(), DocumentId: metadata.GetDocumentId(), BranchId: metadata.GetBranchId(),
		CopiedDocumentId: metadata.GetCopiedDocumentId(), WinnerDocumentId: metadata.GetWinnerDocumentId(),
		Inheritance: metadata.GetInheritance(), CreationSequence: metadata.GetCreationSequence(), RestoredDocumentIds: metadata.GetRestoredDocumentIds(),
		NameReuseId: metadata.GetNameReuseId(),
	}
	CopyTimes(copied, metadata)
	copyAttributes(copied, metadata)
	copySecurity(copied, metadata)
	return copied
}

// CopyForIndex returns the form of metadata that the shared state keeps.
func CopyForIndex(metadata *record.Metadata) *record.Metadata {
	copied := CopyMetadata(metadata)
	copied.Inheritance = nil
	trimAccessChanges(copied, maxStoredAccessChangeCount)
	return copied
}

// CopyTimes gives destination the four times of source.
func CopyTimes(destination, source *record.Metadata) {
	destination.CreationTime = source.GetCreationTime()
	destination.AccessTime = source.GetAccessTime()
	destination.WriteTime = source.GetWriteTime()
	destination.ChangeTime = source.GetChangeTime()
}

func copyAttributes(destination, source *record.Metadata) {
	destination.Attributes = source.GetAttributes()
	destination.ExtendedAttributes = source.GetExtendedAttributes()
	destination.AttributesStamp = source.GetAttributesStamp()
}

func copySecurity(destination, source *record.Metadata) {
	destination.SecurityDescriptor = source.GetSecurityDescriptor()
	destination.SecurityStamp = source.GetSecurityStamp()
	destination.AccessChanges = source.GetAccessChanges()
	destination.UnlistedAccessStamp = source.GetUnlistedAccessStamp()
}

func haveSameAttributes(a, b *record.Metadata) bool {
	return a.GetAttributes() == b.GetAttributes() && bytes.Equal(a.GetExtendedAttributes(), b.GetExtendedAttributes())
}

func haveSameDescriptor(a, b *record.Metadata) bool {
	return bytes.Equal(a.GetSecurityDescriptor(), b.GetSecurityDescriptor())
}

// HaveSameDACL reports whether a and b differ at most in their owner, group and SACL.
func HaveSameDACL(a, b *record.Metadata) bool {
	return haveSameDescriptor(a, b) || bytes.Equal(encodeDACL(a.GetSecurityDescriptor()), encodeDACL(b.GetSecurityDescriptor()))
}

// HaveSameOwner reports whether the descriptors of a and b, which may be absent, name the same owner.
func HaveSameOwner(a, b *record.Metadata) bool {
	getOwner := func(metadata *record.Metadata) security.SID {
		return cmp.Or(parseDescriptor(metadata.GetSecurityDescriptor()), &security.Descriptor{}).Owner
	}
	return getOwner(a) == getOwner(b)
}

// HaveSameEntries is HaveSameDACL, except that the entries may be in any order.
func HaveSameEntries(a, b *record.Metadata) bool {
	first, second := a.GetSecurityDescriptor(), b.GetSecurityDescriptor()
	haveDACLs := parseDACL(first) != nil && parseDACL(second) != nil
	return HaveSameDACL(a, b) || haveDACLs && len(listRightsChanges(first, second)) == 0
}

// HasInheritedDACL reports whether directory has the DACL that it gets from the descriptor parent, or from the default
// if that is absent.
func HasInheritedDACL(directory *record.Metadata, parent []byte) bool {
	return hasInheritedDACL(directory, parent, true)
}

// HasInheritedFileDACL is HasInheritedDACL for a file.
func HasInheritedFileDACL(file *record.Metadata, parent []byte) bool {
	return hasInheritedDACL(file, parent, false)
}

func hasInheritedDACL(metadata *record.Metadata, parent []byte, isDirectory bool) bool {
	own := parseDescriptor(metadata.GetSecurityDescriptor())
	if own == nil {
		return false
	}
	creator := &security.Token{User: own.Owner, PrimaryGroup: own.Group}
	inherited, err := security.Inherit(cmp.Or(parseDescriptor(parent), security.NewDefaultDescriptor(true)), nil, isDirectory, creator)
	return err == nil && isSameACL(own.DACL, inherited.DACL)
}

// HaveSameStamps reports whether a and b are the same state of one file's attributes and descriptor.
func HaveSameStamps(a, b *record.Metadata) bool {
	return a.GetAttributesStamp() == b.GetAttributesStamp() && a.GetSecurityStamp() == b.GetSecurityStamp()
}

// Includes reports whether stored has the changes of change, or later ones.
func Includes(stored, change *record.Metadata) bool {
	merged, _ := Metadata(change, stored, true)
	return HaveSameStamps(merged, stored)
}

// Derive returns next as a local change of previous, which is nil for a new file, at the time now.
func Derive(next, previous *record.Metadata, now int64) *record.Metadata {
	derived := CopyMetadata(next)
	derived.BranchId, derived.Inheritance = cmp.Or(derived.BranchId, previous.GetBranchId()), previous.GetInheritance()
	derived.RestoredDocumentIds, derived.NameReuseId = previous.GetRestoredDocumentIds(), cmp.Or(derived.NameReuseId, previous.GetNameReuseId())
	copyAttributes(derived, previous)
	copySecurity(derived, previous)
	derived.Attributes = next.GetAttributes()
	derived.ExtendedAttributes = next.GetExtendedAttributes()
	derived.SecurityDescriptor = next.GetSecurityDescriptor()
	if previous == nil {
		return derived
	}
	if !haveSameAttributes(next, previous) {
		derived.AttributesStamp = max(now, previous.AttributesStamp+1)
	}
	if !haveSameDescriptor(next, previous) {
		derived.SecurityStamp = max(now, previous.SecurityStamp+1)
		derived.UnlistedAccessStamp = getUnlistedStamp(previous)
		derived.AccessChanges = append(slices.Clip(previous.AccessChanges), newAccessChange(previous, derived))
		derived.AccessChanges[len(derived.AccessChanges)-1].GainStamps = listGainStamps(derived)
		trimAccessChanges(derived, maxPendingAccessChangeCount)
	}
	if derived.Ancestors = previous.Ancestors; !HaveSameStamps(derived, previous) {
		derived.Ancestors = AppendAncestor(previous.Ancestors, previous)
	}
	return derived
}

// AppendAncestor returns ancestors followed by latest. The first one is never dropped, because it is stored.
func AppendAncestor(ancestors []*record.Metadata, latest *record.Metadata) []*record.Metadata {
	ancestor := &record.Metadata{SecurityStamp: latest.SecurityStamp}
	copyAttributes(ancestor, latest)
	if ancestors = append(slices.Clone(ancestors), ancestor); len(ancestors) > maxAncestorCount {
		return slices.Delete(ancestors, 1, 2)
	}
	return ancestors
}

// Continue returns the metadata of a temporary file that replaces original in a save. An application
// copies the DACL to its temporary file, so one that original had earlier is not a change.
func Continue(temporary, original *record.Metadata) *record.Metadata {
	continued := CopyMetadata(temporary)
	if len(original.GetAccessChanges()) > 0 && !haveSameDescriptor(temporary, original) && isEarlierDACL(continued.SecurityDescriptor, original) {
		source := original.SecurityDescriptor
		// Only a merge that restricted it can have shown such a DACL. Otherwise the user means to grant less.
		if own := continued.SecurityDescriptor; skipsGrant(own, original) {
			source = Restrict(own, replaceOwner(source, own))
		}
		continued.SecurityDescriptor = replaceDACL(continued.SecurityDescriptor, source)
	}
	return continued
}

// ByStamp returns a copy of local with each group of remote that has a higher stamp. It is the whole
// merge of format version 1.
func ByStamp(local, remote *record.Metadata) *record.Metadata {
	merged := CopyMetadata(local)
	if remote.GetAttributesStamp() > local.GetAttributesStamp() {
		copyAttributes(merged, remote)
	}
	if remote.GetSecurityStamp() > local.GetSecurityStamp() {
		copySecurity(merged, remote)
	}
	return merged
}

// Metadata merges the attributes and the descriptor of remote into a copy of local, whose ancestors then
// include remote. isExact is false if the result grants less than both sides intended. mayBeRepeated
// says that remote may be a successor of local.
func Metadata(local, remote *record.Metadata, mayBeRepeated bool) (merged *record.Metadata, isExact bool) {
	merged = ByStamp(local, remote)
	if local == nil || remote == nil {
		return merged, true
	}
	isExact = mergeSecurity(merged, local, remote)
	if len(local.Ancestors) == 0 {
		return merged, isExact
	}
	if isSuccessor := mayBeRepeated && remote.AttributesStamp >= local.AttributesStamp; !isSuccessor {
		mergeAttributes(merged, local, remote)
	}
	switch index := slices.IndexFunc(local.Ancestors, func(ancestor *record.Metadata) bool { return HaveSameStamps(ancestor, remote) }); {
	case HaveSameStamps(merged, remote): // Everything is stored.
	case index >= 0:
		merged.Ancestors = local.Ancestors[index:]
	default:
		merged.Ancestors = AppendAncestor(AppendAncestor(local.Ancestors, local), remote)
	}
	return merged, isExact
}

// listBases returns the ancestors of local that the attributes of remote may descend from. It returns none
// unless both sides have changed their attributes.
func listBases(local, remote *record.Metadata) (bases []*record.Metadata) {
	if local.AttributesStamp == local.Ancestors[0].GetAttributesStamp() {
		return nil
	}
	for _, ancestor := range local.Ancestors {
		stamp := ancestor.GetAttributesStamp()
		if stamp == remote.AttributesStamp {
			return nil
		}
		if stamp < remote.AttributesStamp && stamp != local.AttributesStamp {
			bases = append(bases, ancestor)
		}
	}
	return bases
}

// mergeAttributes merges each attribute bit by itself, and the extended attributes as a whole.
func mergeAttributes(merged, local, remote *record.Metadata) {
	bases := listBases(local, remote)
	if len(bases) == 0 || haveSameAttributes(local, remote) {
		return
	}
	copyAttributes(merged, remote)
	merged.AttributesStamp = max(local.AttributesStamp, remote.AttributesStamp) + 1
	for _, base := range bases {
		merged.Attributes = mergeBits(base.Attributes, local.Attributes, merged.Attributes)
		if !bytes.Equal(base.ExtendedAttributes, local.ExtendedAttributes) {
			merged.ExtendedAttributes = local.ExtendedAttributes
		}
	}
}

func mergeBits(base, local, remote uint32) uint32 {
	changed := base ^ local
	return local&changed | remote&^changed
}
