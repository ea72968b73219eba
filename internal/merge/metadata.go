package merge

import (
	"bytes"
	"slices"

	"sitefs/internal/record"
)

// Metadata has two groups of fields, each with a stamp that rises at every change of the group: the
// attributes with the extended attributes, and the security descriptor. The base of a merge is in
// Metadata.ancestors. There can be several, because some of a site's changes may have been stored already.

const (
	maxAncestorCount     = 8
	maxReplacedDACLCount = 8
)

// CopyMetadata returns a shallow copy of metadata, which may be nil, without its ancestors.
func CopyMetadata(metadata *record.Metadata) *record.Metadata {
	copied := &record.Metadata{FileId: metadata.GetFileId(), DocumentId: metadata.GetDocumentId()}
	CopyTimes(copied, metadata)
	copyAttributes(copied, metadata)
	copySecurity(copied, metadata)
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
	destination.ReplacedDaclHashes = source.GetReplacedDaclHashes()
}

func haveSameAttributes(a, b *record.Metadata) bool {
	return a.GetAttributes() == b.GetAttributes() && bytes.Equal(a.GetExtendedAttributes(), b.GetExtendedAttributes())
}

func haveSameDescriptor(a, b *record.Metadata) bool {
	return bytes.Equal(a.GetSecurityDescriptor(), b.GetSecurityDescriptor())
}

// HaveSameDACL reports whether a and b differ at most in their owner, group and SACL.
func HaveSameDACL(a, b *record.Metadata) bool {
	return bytes.Equal(encodeDACL(a.GetSecurityDescriptor()), encodeDACL(b.GetSecurityDescriptor()))
}

// HaveSameStamps reports whether a and b are the same state of one file's attributes and descriptor.
func HaveSameStamps(a, b *record.Metadata) bool {
	return a.GetAttributesStamp() == b.GetAttributesStamp() && a.GetSecurityStamp() == b.GetSecurityStamp()
}

// Derive returns next as a local change of previous, which is nil for a new file, at the time now.
func Derive(next, previous *record.Metadata, now int64) *record.Metadata {
	derived := CopyMetadata(next)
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
		recordReplacedDACL(derived, previous)
	}
	if derived.Ancestors = previous.Ancestors; !HaveSameStamps(derived, previous) {
		derived.Ancestors = AppendAncestor(previous.Ancestors, previous)
	}
	return derived
}

// AppendAncestor returns ancestors followed by latest. The first one is never dropped, because it is stored.
func AppendAncestor(ancestors []*record.Metadata, latest *record.Metadata) []*record.Metadata {
	ancestor := &record.Metadata{SecurityDescriptor: latest.SecurityDescriptor, SecurityStamp: latest.SecurityStamp}
	copyAttributes(ancestor, latest)
	if ancestors = append(slices.Clone(ancestors), ancestor); len(ancestors) > maxAncestorCount {
		return slices.Delete(ancestors, 1, 2)
	}
	return ancestors
}

// recordReplacedDACL adds the DACLs that replaced has and had to those that metadata had.
func recordReplacedDACL(metadata, replaced *record.Metadata) {
	var hashes []uint32
	current := hashDACL(metadata.SecurityDescriptor)
	for _, hash := range slices.Concat([]uint32{hashDACL(replaced.SecurityDescriptor)}, metadata.ReplacedDaclHashes, replaced.ReplacedDaclHashes) {
		if hash != current && !slices.Contains(hashes, hash) {
			hashes = append(hashes, hash)
		}
	}
	metadata.ReplacedDaclHashes = hashes[:min(len(hashes), maxReplacedDACLCount)]
}

// Continue returns the metadata of a temporary file that replaces original in a save. An application
// copies the DACL to its temporary file, so one that original had earlier is not a change.
func Continue(temporary, original *record.Metadata) *record.Metadata {
	continued := CopyMetadata(temporary)
	if hashes := original.GetReplacedDaclHashes(); len(hashes) > 0 && slices.Contains(hashes, hashDACL(continued.SecurityDescriptor)) {
		continued.SecurityDescriptor = replaceDACL(continued.SecurityDescriptor, original.SecurityDescriptor)
	}
	return continued
}

// ByStamp returns a copy of local with each group of remote that has a higher stamp. It is the whole
// merge of format version 1, and of a local change that has no ancestors.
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
	if len(local.GetAncestors()) == 0 || remote == nil {
		return merged, true
	}
	if isSuccessor := mayBeRepeated && remote.AttributesStamp >= local.AttributesStamp; !isSuccessor {
		mergeAttributes(merged, local, remote)
	}
	isExact = mergeSecurity(merged, local, remote, mayBeRepeated && remote.SecurityStamp >= local.SecurityStamp)
	switch index := slices.IndexFunc(local.Ancestors, func(ancestor *record.Metadata) bool { return HaveSameStamps(ancestor, remote) }); {
	case HaveSameStamps(merged, remote): // Everything is stored.
	case index >= 0:
		merged.Ancestors = local.Ancestors[index:]
	default:
		merged.Ancestors = AppendAncestor(AppendAncestor(local.Ancestors, local), remote)
	}
	return merged, isExact
}

// listBases returns the ancestors of local that remote may descend from, in the group whose stamp getStamp
// returns. It returns none unless both sides have changed that group.
func listBases(local, remote *record.Metadata, getStamp func(*record.Metadata) int64) (bases []*record.Metadata) {
	if getStamp(local) == getStamp(local.Ancestors[0]) {
		return nil
	}
	for _, ancestor := range local.Ancestors {
		if getStamp(ancestor) == getStamp(remote) {
			return nil
		}
		if getStamp(ancestor) < getStamp(remote) && getStamp(ancestor) != getStamp(local) {
			bases = append(bases, ancestor)
		}
	}
	return bases
}

// mergeAttributes merges each attribute bit by itself, and the extended attributes as a whole.
func mergeAttributes(merged, local, remote *record.Metadata) {
	bases := listBases(local, remote, (*record.Metadata).GetAttributesStamp)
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

func mergeBits[T uint16 | uint32](base, local, remote T) T {
	changed := base ^ local
	return local&changed | remote&^changed
}

func mergeSecurity(merged, local, remote *record.Metadata, mayBeSuccessor bool) (isExact bool) {
	bases := listBases(local, remote, (*record.Metadata).GetSecurityStamp)
	if len(bases) == 0 || haveSameDescriptor(local, remote) {
		return true
	}
	// A save carries a descriptor that an earlier change may have published, and another site changed since.
	hasReplacedLocal := remote.SecurityStamp > local.SecurityStamp && slices.Contains(remote.ReplacedDaclHashes, hashDACL(local.SecurityDescriptor))
	if mayBeSuccessor || hasReplacedLocal {
		bases = append(bases, local)
	}
	// The true base is unknown, so the result may grant only what the merge from every candidate grants.
	isExact = true
	for index, base := range bases {
		descriptor, isBaseExact := Descriptors(base.SecurityDescriptor, local.SecurityDescriptor, remote.SecurityDescriptor)
		if index > 0 && !bytes.Equal(descriptor, merged.SecurityDescriptor) {
			descriptor, isBaseExact = Restrict(descriptor, merged.SecurityDescriptor), false
		}
		merged.SecurityDescriptor = descriptor
		isExact = isExact && isBaseExact
	}
	merged.SecurityStamp = max(local.SecurityStamp, remote.SecurityStamp) + 1
	recordReplacedDACL(merged, local)
	recordReplacedDACL(merged, remote)
	return isExact
}
