package staleness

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

func makeDocumentKey(documentID uint64, client localstate.Client) []byte {
	return append(localstate.MakeKey(localstate.DocumentTable, documentID, client.User), client.GUID[:]...)
}

// addDocumentName records that the device has a record of the document at key. It writes at most once a day.
func (t *Transaction) addDocumentName(key namespace.Key, client localstate.Client, documentID uint64) error {
	if documentID == 0 {
		return nil
	}
	localKey := makeDocumentKey(documentID, client)
	document, err := localstate.GetShared[record.DocumentNames](t.Tracker.config.State, t.View, localKey)
	isKey := func(name *record.FileName) bool { return name.DirectoryId == key.DirectoryID && name.Name == key.Name }
	if err != nil || slices.ContainsFunc(document.GetNames(), isKey) && t.Tracker.config.State.GetAge(document.Time) < localstate.RefreshInterval {
		return err
	}
	names := append(slices.DeleteFunc(slices.Clone(document.GetNames()), isKey), &record.FileName{DirectoryId: key.DirectoryID, Name: key.Name})
	t.PutRecord(localKey, &record.DocumentNames{Time: t.Tracker.now().UnixNano(), Names: names[max(0, len(names)-maxDocumentNameCount):]})
	return nil
}

// inheritRecordOfFormerName replaces found, unless it is the device's own, with a copy of the device's record at a name that the
// file of version has left, because an editor may follow a rename. It returns that copy, or nil. A record of version itself
// is inherited only by a read: the device may save another document to a name that it has never opened.
func (tracker *Tracker) inheritRecordOfFormerName(view *replica.View, key namespace.Key, client localstate.Client, version *record.Version, found *DeviceRecord, isRead bool) (*record.LoadRecord, error) {
	source := savestep.GetRenameSource(key.DirectoryID, version)
	wasRenamed := source != namespace.Key{}
	source.DirectoryID = view.ResolveDirectoryID(source.DirectoryID)
	if found.IsSameDevice || wasRenamed && savestep.IsRenameAside(view, source, key) { // No editor follows a step of a save.
		return nil, nil
	}
	former, err := tracker.findDocumentRecord(view, key, client, version)
	if err == nil && former == nil && wasRenamed && !namespace.IsTemporary(source.Name) {
		// A save that creates the file again starts another document, and earlier releases kept no DocumentTable.
		if former, err = localstate.Get[record.LoadRecord](view, localstate.MakeLoadKey(source, client)); former != nil {
			former.MayBeOtherDocument = former.DocumentId != merge.GetDocumentID(version.Metadata)
		}
	}
	if former == nil || !tracker.isEvidence(former, version) {
		return nil, err
	}
	candidate := conflict.Candidate{Record: former, IsSameDevice: true, IsSameSite: true, NamesCurrentVersion: tracker.namesVersion(former, version)}
	hasOlderVersion := !candidate.NamesCurrentVersion && former.SaveTime < version.SaveTime && (isRead || !former.MayBeOtherDocument)
	if hasBothVersions := candidate.NamesCurrentVersion && former.Previous != nil && isRead; !hasOlderVersion && !hasBothVersions {
		return nil, err
	}
	former.LineId, former.IsRenamedAside, former.MovedFrom, former.SpellingHash = 0, false, nil, 0
	if *found = (DeviceRecord{candidate, conflict.RecordOther}); candidate.NamesCurrentVersion {
		found.State = conflict.RecordBoth
	}
	return former, nil
}

// findDocumentRecord returns the device's latest record of the document of version at a name that it has left for key, or nil.
func (tracker *Tracker) findDocumentRecord(view *replica.View, key namespace.Key, client localstate.Client, version *record.Version) (latest *record.LoadRecord, err error) {
	documentID := merge.GetDocumentID(version.Metadata)
	document, err := localstate.GetShared[record.DocumentNames](tracker.config.State, view, makeDocumentKey(documentID, client))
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
func (tracker *Tracker) applyFormerPathRecord(view *replica.View, key namespace.Key, client localstate.Client, own *record.LoadRecord, version *record.Version) (conflict.Candidate, error) {
	former, err := tracker.findFormerPathRecord(view, key, client, own, version)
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
func (tracker *Tracker) findFormerPathRecord(view *replica.View, key namespace.Key, client localstate.Client, own *record.LoadRecord, version *record.Version) (*record.LoadRecord, error) {
	pathHash := localstate.ListPathHashes(view, key.DirectoryID)[0]
	if own.PathHash == 0 || pathHash == 0 || own.PathHash == pathHash { // A removed directory has no path.
		return nil, nil
	}
	directories, err := localstate.GetShared[record.PathDirectories](tracker.config.State, view, localstate.MakeKey(localstate.PathTable, pathHash))
	for _, id := range slices.Backward(directories.GetDirectoryIds()) {
		former, err := localstate.Get[record.LoadRecord](view, localstate.MakeLoadKey(namespace.Key{DirectoryID: view.ResolveDirectoryID(id), Name: key.Name}, client))
		if err != nil || former.GetPathHash() == pathHash && !tracker.config.State.IsExpired(former.Time) && !tracker.namesVersion(former, version) {
			return former, err
		}
	}
	return nil, err
}

// MayHaveLoaded reports whether client has a record of the live file shown at key, under this name or a former one.
func (tracker *Tracker) MayHaveLoaded(view *replica.View, key namespace.Key, client localstate.Client, shown replica.Node) (bool, error) {
	found, err := tracker.FindRecord(view, key, client, tracker.config.State.NewSnapshot(&record.NameState{}, shown))
	if found.State != conflict.RecordNone || err != nil {
		return found.State != conflict.RecordNone, err
	}
	former, err := tracker.findDocumentRecord(view, key, client, shown.Version)
	return former != nil, err
}
