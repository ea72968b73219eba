package vfs

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A load record names the version of a file that a user last loaded or saved on one device. It is keyed
// by directory ID, so that it follows a renamed directory. PathTable leads to it from the old path too.

// maxInheritedCount bounds the search among the records of an account that many machines share.
const maxInheritedCount = 16

func getRecordDataID(loaded *record.LoadRecord) uint64 { return cmp.Or(loaded.DataId, loaded.SaveId) }

func newLoadRecord(version *record.Version) *record.LoadRecord {
	return &record.LoadRecord{
		SaveId: version.SaveId, DataId: version.DataId, SaveTime: version.SaveTime, DocumentId: merge.GetDocumentID(version.Metadata),
		Content: version.Content, StreamBytes: version.Content.GetSize() - namespace.DataSize(version),
	}
}

// setPrevious makes loaded say that the device may still be editing earlier, which is nil if unknown.
func setPrevious(loaded, earlier *record.LoadRecord) {
	loaded.Previous = cmp.Or(earlier.GetContent(), &record.Content{Size: -1})
	loaded.PreviousStreamBytes, loaded.Layers = earlier.GetStreamBytes(), listLayersOverContent(earlier)
	loaded.HasUnlistedVersion = earlier.GetPrevious() != nil || hasFurtherVersion(earlier, getRecordDataID(loaded))
}

// hasFurtherVersion reports whether the device may have a version other than the data with dataID and the contents of loaded,
// which may be nil.
func hasFurtherVersion(loaded *record.LoadRecord, dataID uint64) bool {
	return loaded.GetHasUnlistedVersion() || loaded.GetScannedDataId() != 0 && loaded.ScannedDataId != dataID
}

// isRecordOfWholeSave reports whether the device wrote all of the version that loaded, which may be nil, names.
func isRecordOfWholeSave(loaded *record.LoadRecord) bool {
	return loaded.GetVisitId() != 0 && loaded.UnloadedDataId == 0
}

func (v *Volume) namesVersion(loaded *record.LoadRecord, version *record.Version) bool {
	hasSameID := loaded.SaveId == version.SaveId || getRecordDataID(loaded) == namespace.GetDataID(version)
	return hasSameID || v.isSameContent(loaded.Content, version.Content)
}

// isEvidence reports whether loaded says anything about version. A possible load may cause a copy, but must not prevent one.
// The age of loaded does not matter: only the daily expiry checks the clock against the store's.
func (v *Volume) isEvidence(loaded *record.LoadRecord, version *record.Version) bool {
	return !loaded.IsPossibleLoad || !v.namesVersion(loaded, version)
}

// deviceRecord is the load record that applies to a device, and what it says about one version. The
// record is shared.
type deviceRecord struct {
	conflict.Candidate
	state conflict.RecordState
}

func (r deviceRecord) isLocalAndOwn() bool { return r.IsSameDevice && r.IsSameSite }

// describeBase returns what r, which is about version, adds to the evidence.
func (r deviceRecord) describeBase(version *record.Version) conflict.BaseEvidence {
	dataID := namespace.GetDataID(version)
	return conflict.BaseEvidence{
		Record: r.state, IsOtherVersionKnown: r.getOtherData().isKnown(), WasScanned: r.Record.GetScannedDataId() == dataID,
		HasSeveralOtherVersions: r.Record.GetPrevious() != nil && !r.NamesCurrentVersion || hasFurtherVersion(r.Record, dataID),
	}
}

func (r deviceRecord) hasLoadedFile() bool {
	return r.state == conflict.RecordLost || r.Record != nil && !r.Record.IsNewFile
}

// hasMovedAside reports whether a save of the device has moved version to this name, and was judged against it.
func (r deviceRecord) hasMovedAside(version *record.Version) bool {
	return r.Record.GetIsRenamedAside() && r.Record.UnloadedDataId == namespace.GetDataID(version)
}

// findRecord returns what the records of the file at key say about client and compared.
func (v *Volume) findRecord(view *replica.View, key namespace.Key, client Client, compared *localstate.Snapshot) (deviceRecord, error) {
	candidates, err := v.listCandidates(view, key, client, compared.Version)
	if err != nil {
		return deviceRecord{}, err
	}
	found, err := v.selectRecord(view, candidates, client, compared)
	if err != nil || found.state != conflict.RecordNone {
		return found, err
	}
	isLost, err := v.localState.MayPeerServeOlderVersion(view, key, compared)
	if isLost {
		found = deviceRecord{state: conflict.RecordLost}
	}
	return found, err
}

func (v *Volume) selectRecord(view *replica.View, candidates []conflict.Candidate, client Client, compared *localstate.Snapshot) (deviceRecord, error) {
	selected := conflict.SelectRecord(candidates)
	// A device that has used the version in another office may still have the one that it used here.
	isOtherLocalVersion := func(c conflict.Candidate) bool { return c.IsSameDevice && c.IsSameSite && !c.NamesCurrentVersion }
	if index := slices.IndexFunc(candidates, isOtherLocalVersion); index >= 0 && selected.NamesCurrentVersion && !selected.IsSameSite {
		selected.Record = proto.CloneOf(selected.Record)
		setPrevious(selected.Record, candidates[index].Record)
	}
	found := describeRecord(selected, client, compared.Version)
	// Devices share accounts, so another's record does not stand in for one that was lost. A script that
	// connects anew for each save has read nothing, or replaces its own save.
	isScript := selected.IsSameAddress && (selected.Record.PartialBytes < 0 || compared.IsLocalSave() && compared.Version.User == client.User)
	isInherited := selected.NamesCurrentVersion && !selected.IsSameDevice && !isScript && !isOwnSave(compared.Version, client, nil)
	if found.state != conflict.RecordNone && !isInherited {
		return found, nil
	}
	isLost, err := v.mayHaveLostRecord(view, compared)
	if isLost {
		found = deviceRecord{state: conflict.RecordLost}
	}
	return found, err
}

// findOwnRecord returns the client's local record if that names version, which may be nil.
func (v *Volume) findOwnRecord(view *replica.View, key namespace.Key, client Client, version *record.Version) (deviceRecord, error) {
	if version == nil {
		return deviceRecord{}, nil
	}
	own, err := localstate.Get[record.LoadRecord](view, localstate.MakeLoadKey(key, client))
	if own == nil || own.IsPossibleLoad || !v.namesVersion(own, version) {
		return deviceRecord{}, err
	}
	return describeRecord(newOwnCandidate(own), client, version), nil
}

func newOwnCandidate(own *record.LoadRecord) conflict.Candidate {
	return conflict.Candidate{Record: own, IsSameDevice: true, IsSameSite: true, NamesCurrentVersion: true}
}

func describeRecord(selected conflict.Candidate, client Client, version *record.Version) deviceRecord {
	found := deviceRecord{Candidate: selected}
	hasVersion := selected.NamesCurrentVersion || isOwnSave(version, client, selected.Record)
	hasOtherVersion := selected.Record != nil && (!selected.NamesCurrentVersion || selected.Record.Previous != nil)
	switch {
	case hasVersion && hasOtherVersion:
		found.state = conflict.RecordBoth
	case hasVersion:
		found.state = conflict.RecordCurrent
	case hasOtherVersion:
		found.state = conflict.RecordOther
	}
	return found
}

// isOwnSave reports whether client wrote the whole of version to the name that it has. loaded, which may be nil,
// is the client's record there.
func isOwnSave(version *record.Version, client Client, loaded *record.LoadRecord) bool {
	wasMoved := version.ConflictOf != "" || version.MovedFrom != nil && !namespace.IsTemporary(version.MovedFrom.Name)
	mayHaveBeenMoved := version.DataId != 0 || version.User != client.User // A write of named streams drops MovedFrom.
	return localstate.IsWrittenBy(version, client) && !wasMoved && !mayHaveBeenMoved && loaded.GetUnloadedDataId() != version.SaveId
}

// listCandidates returns the records that conflict.SelectRecord could choose. A device that has loaded
// version here, under the current path, costs one lookup of a record.
func (v *Volume) listCandidates(view *replica.View, key namespace.Key, client Client, version *record.Version) ([]conflict.Candidate, error) {
	own, err := localstate.GetShared[record.LoadRecord](v.localState, view, localstate.MakeLoadKey(key, client))
	if err != nil {
		return nil, err
	}
	if own == nil || !v.isEvidence(own, version) {
		return v.listPathCandidates(view, key, localstate.ListPathHashes(view, key.DirectoryID), client, version)
	}
	if v.namesVersion(own, version) {
		candidate, err := v.applyFormerPathRecord(view, key, client, own, version)
		return []conflict.Candidate{candidate}, err
	}
	return v.scanCandidates(view, key, client, version, client.GUID[:]) // The device may have been away.
}

// listPathCandidates returns the user's records of the file at key, and in each directory that has had the path
// with pathHashes.
func (v *Volume) listPathCandidates(view *replica.View, key namespace.Key, pathHashes []uint64, client Client, version *record.Version) ([]conflict.Candidate, error) {
	ids, err := v.localState.ListDeviceDirectories(view, pathHashes, client)
	if err != nil {
		return nil, err
	}
	for _, hash := range pathHashes {
		directories, err := localstate.GetShared[record.PathDirectories](v.localState, view, localstate.MakeKey(localstate.PathTable, hash))
		if err != nil {
			return nil, err
		}
		ids = append(ids, directories.GetDirectoryIds()...)
	}
	slices.Sort(ids)
	candidates, err := v.scanCandidates(view, key, client, version, nil)
	for _, id := range slices.Compact(ids) {
		if id = view.ResolveDirectoryID(id); id != key.DirectoryID && err == nil {
			var former []conflict.Candidate
			former, err = v.scanCandidates(view, namespace.Key{DirectoryID: id, Name: key.Name}, client, version, nil)
			candidates = append(candidates, former...)
		}
	}
	return candidates, err
}

// scanCandidates returns the user's records at key, of the device with clientGUID unless that is nil.
func (v *Volume) scanCandidates(view *replica.View, key namespace.Key, client Client, version *record.Version, clientGUID []byte) (candidates []conflict.Candidate, err error) {
	prefix, address := localstate.MakeUserPrefix(key, client.User), []byte(client.Address)
	isSameDevice := func(localKey []byte) bool { return bytes.HasPrefix(localKey[len(prefix):], client.GUID[:]) }
	mayMatch := func(localKey, encoded []byte) bool {
		return len(candidates) < maxInheritedCount || isSameDevice(localKey) || bytes.Contains(encoded, address)
	}
	err = localstate.ScanIf(view, append(prefix, clientGUID...), mayMatch, func(localKey []byte, loaded *record.LoadRecord) {
		if v.isEvidence(loaded, version) {
			candidates = append(candidates, conflict.Candidate{
				Record: loaded, IsSameDevice: isSameDevice(localKey), IsSameSite: len(localKey) == len(prefix)+len(client.GUID),
				IsSameAddress: loaded.Address == client.Address, NamesCurrentVersion: v.namesVersion(loaded, version),
			})
		}
	})
	return candidates, err
}

// putLoadRecord takes over loaded, and dates it.
func (t *transaction) putLoadRecord(key namespace.Key, client Client, loaded *record.LoadRecord) error {
	loaded.Time = t.volume.now().UnixNano()
	loaded.Address = client.Address
	pathHashes := localstate.ListPathHashes(t.View, key.DirectoryID)
	loaded.PathHash = pathHashes[0]
	t.PutRecord(localstate.MakeLoadKey(key, client), loaded)
	if !isSharedWithSites(key) {
		return nil
	}
	located := locateRecord(t.View, key, client, loaded)
	t.onCommit(func() { t.volume.config.Loads.Add(client.User, located) })
	return errors.Join(t.AddDevicePath(pathHashes, client, key.DirectoryID), t.addDocumentName(key, client, loaded.DocumentId))
}

// isSharedWithSites excludes temporary files. Each save makes new ones, which would crowd the documents out of the bucket.
func isSharedWithSites(key namespace.Key) bool { return !strings.HasSuffix(key.Name, ".tmp") }

func locateRecord(view *replica.View, key namespace.Key, client Client, loaded *record.LoadRecord) *record.LocatedLoadRecord {
	if loaded.Layers != nil || loaded.Series != nil { // They name content that only this gateway can find.
		loaded = proto.CloneOf(loaded)
		loaded.Layers, loaded.HasLayers, loaded.Series = nil, false, nil
	}
	if loaded.Predecessor != nil || loaded.UnloadedRanges != nil || loaded.PartialReadRanges != nil {
		loaded = proto.CloneOf(loaded)
		loaded.Predecessor, loaded.UnloadedRanges, loaded.PartialReadRanges = nil, nil, nil
	}
	return &record.LocatedLoadRecord{
		DirectoryId: key.DirectoryID, PathHash: localstate.ListPathHashes(view, key.DirectoryID)[0], Name: key.Name, ClientGuid: client.GUID[:], Record: loaded,
	}
}

// RecordConnection implements FileSystem.
func (v *Volume) RecordConnection(client Client) {
	v.visits.recordConnection(client, v.now())
	v.config.Loads.RequestFetch(client.User)
}

// ImportLoadRecords is a loads.Importer. Records of this site can be from a disk that it has lost.
func (v *Volume) ImportLoadRecords(user, site string, records []*record.LocatedLoadRecord) error {
	if site == v.config.Replica.Site() {
		site = ""
	}
	for _, located := range records {
		if located.Record == nil || len(located.ClientGuid) != len(Client{}.GUID) {
			continue
		}
		err := v.updateIn(located.DirectoryId, func(t *transaction) error {
			key := namespace.Key{DirectoryID: t.ResolveDirectoryID(located.DirectoryId), Name: located.Name}
			localKey := slices.Concat(localstate.MakeUserPrefix(key, user), located.ClientGuid, []byte(site))
			existing, err := localstate.Get[record.LoadRecord](t.View, localKey)
			if err != nil || existing.GetTime() >= located.Record.Time || existing.GetSaveTime() > located.Record.SaveTime {
				return err
			}
			t.PutRecord(localKey, located.Record)
			client := Client{User: user, GUID: [16]byte(located.ClientGuid)}
			return errors.Join(t.amendFirstRead(key, client, located.Record), t.resumeReviews(key, user), t.AddDevicePath([]uint64{located.PathHash}, client, key.DirectoryID))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
