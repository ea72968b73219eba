package namespace

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/storage/record"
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
	isFence, takesName := repeatsHead(outcome, old), IsLive(outcome.Version) && !IsLive(old.GetVersion())
	if takesName { // The file inherits the revocations that this gives its directory.
		a.reviveDirectory(key.DirectoryID, outcome.Version.Site)
	}
	entry := replaceVersion(outcome, a.mergeHead(key, outcome.Version, old.GetVersion(), isFence), a.sequence)
	if isFence {
		entry.Sequence = old.Sequence
	} else if old == nil && IsEmpty(entry) && a.GetFormatVersion() >= FormatVersion2 {
		// A collected tombstone returns if a put meets its object. That is no change of the name.
		entry.Sequence = 0
	}
	if takesName {
		a.displaceDirectory(key)
	}
	a.PutEntry(key, entry)
	if !isFence && outcome.Version.RenamesParent {
		a.restrictRenamedDocument(key, GetLastLive(old.GetVersion()).GetMetadata())
	}
	if !isFence && a.GetFormatVersion() >= FormatVersion4 {
		a.updateLineages(key, old.GetVersion(), outcome.Version)
	} else if !isFence && outcome.Version.RacesRename {
		a.restrictRenamedDocument(key, GetLastLive(outcome.Version).GetMetadata())
	}
	if live := GetLastLive(outcome.Version); !isFence && live != nil {
		a.restrictPreviousNames(key, slices.Concat(live.DocumentNames, live.PreviousNames), live.Metadata)
	}
	successorNames = a.closeIntent(key, entry, old)
	if old != nil && old.Generation == 0 {
		a.supersedeAdoption(old, isFence || outcome.ParentSaveId == old.Version.SaveId)
	}
	return successorNames
}

// mergeHead returns the form of head, which follows old or repeats it, that the state keeps.
func (a applier) mergeHead(key Key, head, old *record.Version, isRepeated bool) *record.Version {
	switch {
	case isRepeated && GetLastLive(head) != nil && GetLastLive(old) != nil && (IsLive(head) || a.GetFormatVersion() >= FormatVersion2):
		head = WithMetadata(head, GetLastLive(old).Metadata)
	case a.GetFormatVersion() >= FormatVersion2:
		head = a.resolveHead(key, InheritUnchangedFields(head, old, a.GetFormatVersion()), old)
	case IsLive(head) && IsLive(old):
		head = WithMetadata(head, merge.ByStamp(head.Metadata, old.Metadata))
	}
	if head = dropChangeFields(head); isRepeated {
		head.Name = old.Name
	}
	return head
}

// dropChangeFields returns a copy of version without the fields that only the apply function needs.
func dropChangeFields(version *record.Version) *record.Version {
	if version == nil {
		return nil
	}
	version = CopyVersion(version)
	version.Predecessors, version.PreviousNames, version.HasStoredFileId = nil, nil, false
	version.UnchangedFields, version.RenamesParent, version.RacesRename = 0, false, false
	version.DocumentNames, version.SeenSequence, version.ReplacedDescriptor = nil, 0, nil
	version.Replaced = dropChangeFields(version.Replaced)
	return version
}

func (a applier) applyMetadataChange(change *record.MetadataChange) {
	if !isValidName(change.GetDirectoryId(), change.GetName()) || change.Metadata == nil {
		return
	}
	name := NewKey(change.DirectoryId, change.Name)
	var holder *record.Metadata
	for _, key := range a.listMetadataTargets(name, change) {
		a.changeMetadata(key, change)
		if changed := getStoredMetadata(a, key); changed.FileId == change.Metadata.FileId {
			holder = changed
		}
	}
	hasLineages := a.GetFormatVersion() >= FormatVersion4
	if hasLineages {
		site := a.site
		if change.IsDiverged { // It has not seen its own site's versions.
			site = unknownSite
		}
		a.shareRevocations(name, change.Metadata, site, false)
	}
	a.keepRevocations(name, change.Metadata, holder)
	a.restrictPreviousNames(name, slices.Concat(change.DocumentNames, change.PreviousNames), change.Metadata)
	if hasLineages {
		return
	}
	// A save that has raced a rename has another file ID than the later changes of its site. A rename that shares
	// its put with a save by temporary file leaves the file ID in its tombstone.
	mayHaveMoved := holder == nil || a.GetEntry(name).GetVersion().GetIsRenamed()
	if mayHaveMoved && a.isRacing(FindRenamedDocument(a, change.Metadata), change) {
		a.restrictRenamedDocument(name, change.Metadata)
	}
}

func (a applier) changeMetadata(key Key, change *record.MetadataChange) {
	old := a.GetEntry(key)
	version, isExact := ChangeMetadata(old.Version, change, a.GetFormatVersion())
	if !isExact {
		a.reportAccessConflict(key.DirectoryID, version.Name, a.site, "", version.Metadata)
	}
	a.PutEntry(key, replaceVersion(old, version, old.Sequence))
}

func replaceVersion(entry *record.Entry, version *record.Version, sequence uint64) *record.Entry {
	return &record.Entry{
		DirectoryId: entry.DirectoryId, Version: version, Generation: entry.Generation,
		Etag: entry.Etag, VersionId: entry.VersionId, Sequence: sequence,
	}
}
