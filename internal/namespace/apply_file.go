package namespace

import (
	"google.golang.org/protobuf/proto"

	"sitefs/internal/record"
)

func isValidName(directoryID uint64, name string) bool {
	return directoryID != 0 && ValidateName(name) == nil
}

func (a applier) applyIntent(intent *record.Intent) {
	if !isValidName(intent.GetDirectoryId(), intent.GetName()) {
		return
	}
	key := NewKey(intent.DirectoryId, intent.Name)
	if a.GetEntry(key).GetGeneration() > intent.BaseGeneration {
		return
	}
	open := a.GetIntent(key)
	if open != nil && open.BaseGeneration >= intent.BaseGeneration {
		return
	}
	if open != nil {
		intent = proto.CloneOf(intent)
		intent.DeferredOutcome, intent.SuccessorNames = open.DeferredOutcome, open.SuccessorNames
	}
	a.PutIntent(key, intent)
}

func (a applier) applyOutcome(outcome *record.Entry) {
	if !isValidName(outcome.GetDirectoryId(), outcome.GetVersion().GetName()) {
		return
	}
	key := GetEntryKey(outcome)
	old := a.GetEntry(key)
	if outcome.Generation <= old.GetGeneration() || old == nil && a.mayPrecedeCollectedTombstone(key, outcome) {
		return
	}
	if deferred := a.GetIntent(key).GetDeferredOutcome(); deferred != nil {
		if outcome.Generation > deferred.Generation { // A repair has repeated the put.
			a.releaseOutcomes(key.DirectoryID, a.installOutcome(key, outcome)...)
		}
		return
	}
	if !repeatsHead(outcome, old) && a.deferOutcome(key, outcome) {
		a.releaseOutcomes(key.DirectoryID, key.Name)
		return
	}
	a.releaseOutcomes(key.DirectoryID, a.installOutcome(key, outcome)...)
}

// repeatsHead reports whether outcome stores the head of old again, as a fence does.
func repeatsHead(outcome, old *record.Entry) bool {
	return old != nil && old.Version.SaveId == outcome.Version.SaveId && old.Version.IsTombstone == outcome.Version.IsTombstone
}

// installOutcome makes outcome the entry of key, and returns the folded names whose outcomes waited for it.
func (a applier) installOutcome(key Key, outcome *record.Entry) (successorNames []string) {
	old := a.GetEntry(key)
	entry := replaceVersion(outcome, CopyVersion(outcome.Version), a.sequence)
	entry.Version.Predecessors = nil
	isFence := repeatsHead(outcome, old)
	switch {
	case isFence:
		entry.Sequence = old.Sequence
		entry.Version.Name, entry.Version.Metadata = old.Version.Name, old.Version.Metadata
	case IsLive(old.GetVersion()) && IsLive(outcome.Version):
		entry.Version.Metadata = MergeMetadata(outcome.Version.Metadata, old.Version.Metadata)
	}
	if IsLive(entry.Version) && !IsLive(old.GetVersion()) {
		a.reviveDirectory(key.DirectoryID)
		a.displaceDirectory(key)
	}
	a.PutEntry(key, entry)
	if intent := a.GetIntent(key); intent != nil && intent.BaseGeneration < entry.Generation {
		a.PutIntent(key, nil)
		successorNames = intent.SuccessorNames
	}
	if old != nil && old.Generation == 0 {
		a.supersedeAdoption(old, isFence || outcome.ParentSaveId == old.Version.SaveId)
	}
	return successorNames
}

func (a applier) applyMetadataChange(change *record.MetadataChange) {
	if !isValidName(change.GetDirectoryId(), change.GetName()) || change.Metadata == nil {
		return
	}
	key := NewKey(change.DirectoryId, change.Name)
	old := a.GetEntry(key)
	if !IsLive(old.GetVersion()) {
		return
	}
	version := CopyVersion(old.Version)
	version.Metadata = MergeMetadata(old.Version.Metadata, change.Metadata)
	if change.SaveId == version.SaveId {
		version.Name = change.Name
		copyTimes(version.Metadata, change.Metadata)
	}
	a.PutEntry(key, replaceVersion(old, version, old.Sequence))
}

func replaceVersion(entry *record.Entry, version *record.Version, sequence uint64) *record.Entry {
	return &record.Entry{
		DirectoryId: entry.DirectoryId, Version: version, Generation: entry.Generation,
		Etag: entry.Etag, VersionId: entry.VersionId, Sequence: sequence,
	}
}

// MergeMetadata returns a copy of base with the attribute group and the security group of other
// where other has the higher stamp. Either argument may be nil.
func MergeMetadata(base, other *record.Metadata) *record.Metadata {
	attributes, security := base, base
	if other.GetAttributesStamp() > base.GetAttributesStamp() {
		attributes = other
	}
	if other.GetSecurityStamp() > base.GetSecurityStamp() {
		security = other
	}
	merged := &record.Metadata{
		FileId:     base.GetFileId(),
		Attributes: attributes.GetAttributes(), ExtendedAttributes: attributes.GetExtendedAttributes(), AttributesStamp: attributes.GetAttributesStamp(),
		SecurityDescriptor: security.GetSecurityDescriptor(), SecurityStamp: security.GetSecurityStamp(),
	}
	copyTimes(merged, base)
	return merged
}

func copyTimes(destination, source *record.Metadata) {
	destination.CreationTime, destination.AccessTime = source.GetCreationTime(), source.GetAccessTime()
	destination.WriteTime, destination.ChangeTime = source.GetWriteTime(), source.GetChangeTime()
}
