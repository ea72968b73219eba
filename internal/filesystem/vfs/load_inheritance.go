package vfs

import (
	"bytes"
	"slices"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A load record is stored under a name, but is evidence about a device and some data. This file finds it again after
// another device has renamed the file or its directory.

// maxDocumentNameCount bounds the names that are remembered for one document and device.
const maxDocumentNameCount = 4

func makeDocumentKey(documentID uint64, client Client) []byte {
	return append(localstate.MakeKey(localstate.DocumentTable, documentID, client.User), client.GUID[:]...)
}

// addDocumentName records that the device has a record of the document at key. It writes at most once a day.
func (t *transaction) addDocumentName(key namespace.Key, client Client, documentID uint64) error {
	if documentID == 0 {
		return nil
	}
	localKey := makeDocumentKey(documentID, client)
	document, err := localstate.GetShared[record.DocumentNames](t.volume.localState, t.View, localKey)
	isKey := func(name *record.FileName) bool { return name.DirectoryId == key.DirectoryID && name.Name == key.Name }
	if err != nil || slices.ContainsFunc(document.GetNames(), isKey) && t.volume.getAge(document.Time) < localstate.RefreshInterval {
		return err
	}
	names := append(slices.DeleteFunc(slices.Clone(document.GetNames()), isKey), &record.FileName{DirectoryId: key.DirectoryID, Name: key.Name})
	t.PutRecord(localKey, &record.DocumentNames{Time: t.volume.now().UnixNano(), Names: names[max(0, len(names)-maxDocumentNameCount):]})
	return nil
}

// inheritRecordOfFormerName replaces found, unless it is the device's own, with a copy of the device's record at a name that the
// file of version has left, because an editor may follow a rename. It returns that copy, or nil. A record of version itself
// is inherited only by a read: the device may save another document to a name that it has never opened.
func (v *Volume) inheritRecordOfFormerName(view *replica.View, key namespace.Key, client Client, version *record.Version, found *deviceRecord, isRead bool) (*record.LoadRecord, error) {
	source := savestep.GetRenameSource(key.DirectoryID, version)
	wasRenamed := source != namespace.Key{}
	source.DirectoryID = view.ResolveDirectoryID(source.DirectoryID)
	if found.IsSameDevice || wasRenamed && savestep.IsRenameAside(view, source, key) { // No editor follows a step of a save.
		return nil, nil
	}
	former, err := v.findDocumentRecord(view, key, client, version)
	if err == nil && former == nil && wasRenamed && !namespace.IsTemporary(source.Name) {
		// A save that creates the file again starts another document, and earlier releases kept no DocumentTable.
		if former, err = localstate.Get[record.LoadRecord](view, localstate.MakeLoadKey(source, client)); former != nil {
			former.MayBeOtherDocument = former.DocumentId != merge.GetDocumentID(version.Metadata)
		}
	}
	if former == nil || !v.isEvidence(former, version) {
		return nil, err
	}
	candidate := conflict.Candidate{Record: former, IsSameDevice: true, IsSameSite: true, NamesCurrentVersion: v.namesVersion(former, version)}
	hasOlderVersion := !candidate.NamesCurrentVersion && former.SaveTime < version.SaveTime && (isRead || !former.MayBeOtherDocument)
	if hasBothVersions := candidate.NamesCurrentVersion && former.Previous != nil && isRead; !hasOlderVersion && !hasBothVersions {
		return nil, err
	}
	former.LineId, former.IsRenamedAside, former.MovedFrom, former.SpellingHash = 0, false, nil, 0
	if *found = (deviceRecord{candidate, conflict.RecordOther}); candidate.NamesCurrentVersion {
		found.state = conflict.RecordBoth
	}
	return former, nil
}

// findDocumentRecord returns the device's latest record of the document of version at a name that it has left for key, or nil.
func (v *Volume) findDocumentRecord(view *replica.View, key namespace.Key, client Client, version *record.Version) (latest *record.LoadRecord, err error) {
	documentID := merge.GetDocumentID(version.Metadata)
	document, err := localstate.GetShared[record.DocumentNames](v.localState, view, makeDocumentKey(documentID, client))
	for _, name := range document.GetNames() {
		formerKey := namespace.Key{DirectoryID: view.ResolveDirectoryID(name.DirectoryId), Name: name.Name}
		former, err := localstate.Get[record.LoadRecord](view, localstate.MakeLoadKey(formerKey, client))
		if err != nil {
			return nil, err
		}
		if formerKey == key || former.GetDocumentId() != documentID || former.SaveTime <= latest.GetSaveTime() {
			continue
		}
		shown, err := view.Lookup(formerKey)
		if err != nil {
			return nil, err
		}
		// A backup has the document ID of its original, which stays at its name.
		if hasStayed := namespace.IsLive(shown.Version) && merge.IsSameDocument(shown.Version.Metadata, version.Metadata); !hasStayed {
			latest = former
		}
	}
	return latest, err
}

// applyFormerPathRecord returns the device's candidate at key, where own names version. If own was made under another path, the
// device may also be editing the file that had this path before, and saves that to the path.
func (v *Volume) applyFormerPathRecord(view *replica.View, key namespace.Key, client Client, own *record.LoadRecord, version *record.Version) (conflict.Candidate, error) {
	former, err := v.findFormerPathRecord(view, key, client, own, version)
	if former == nil || former.IsRenamedAside { // A save that has swapped the directories was judged.
		return newOwnCandidate(own), err
	}
	vacated, err := localstate.ListVacatedDirectories(view, client, key.DirectoryID)
	isOwnSwap := func(name *record.VacatedName) bool { return bytes.Equal(name.ClientGuid, client.GUID[:]) }
	if localstate.IsWrittenBy(version, client) && own.Time >= former.Time && slices.ContainsFunc(vacated, isOwnSwap) {
		return newOwnCandidate(own), err
	}
	former.LineId, former.UnloadedDataId = 0, version.SaveId
	return conflict.Candidate{Record: former, IsSameDevice: true, IsSameSite: true}, err
}

// findFormerPathRecord returns the record of the other file for applyFormerPathRecord, or nil.
func (v *Volume) findFormerPathRecord(view *replica.View, key namespace.Key, client Client, own *record.LoadRecord, version *record.Version) (*record.LoadRecord, error) {
	pathHash := localstate.ListPathHashes(view, key.DirectoryID)[0]
	if own.PathHash == 0 || pathHash == 0 || own.PathHash == pathHash { // A removed directory has no path.
		return nil, nil
	}
	directories, err := localstate.GetShared[record.PathDirectories](v.localState, view, localstate.MakeKey(localstate.PathTable, pathHash))
	for _, id := range slices.Backward(directories.GetDirectoryIds()) {
		former, err := localstate.Get[record.LoadRecord](view, localstate.MakeLoadKey(namespace.Key{DirectoryID: view.ResolveDirectoryID(id), Name: key.Name}, client))
		if err != nil || former.GetPathHash() == pathHash && !v.localState.IsExpired(former.Time) && !v.namesVersion(former, version) {
			return former, err
		}
	}
	return nil, err
}
