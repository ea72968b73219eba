package staleness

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
	loaded.HasUnlistedVersion = earlier.GetPrevious() != nil || hasFurtherVersion(earlier, localstate.GetRecordDataID(loaded))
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

func (tracker *Tracker) namesVersion(loaded *record.LoadRecord, version *record.Version) bool {
	hasSameID := loaded.SaveId == version.SaveId || localstate.GetRecordDataID(loaded) == namespace.GetDataID(version)
	return hasSameID || tracker.config.Contents.IsSameContent(loaded.Content, version.Content)
}

// isEvidence reports whether loaded says anything about version. A possible load may cause a copy, but must not prevent one.
// The age of loaded does not matter: only the daily expiry checks the clock against the store's.
func (tracker *Tracker) isEvidence(loaded *record.LoadRecord, version *record.Version) bool {
	return !loaded.IsPossibleLoad || !tracker.namesVersion(loaded, version)
}

// DeviceRecord is the load record that applies to a device, and what it says about one version. The
// record is shared.
type DeviceRecord struct {
	conflict.Candidate
	State conflict.RecordState
}

func (r DeviceRecord) isLocalAndOwn() bool { return r.IsSameDevice && r.IsSameSite }

// describeBase returns what r, which is about version, adds to the evidence.
func (r DeviceRecord) describeBase(version *record.Version) conflict.BaseEvidence {
	dataID := namespace.GetDataID(version)
	return conflict.BaseEvidence{
		Record: r.State, IsOtherVersionKnown: r.getOtherData().IsKnown(), WasScanned: r.Record.GetScannedDataId() == dataID,
		HasSeveralOtherVersions: r.Record.GetPrevious() != nil && !r.NamesCurrentVersion || hasFurtherVersion(r.Record, dataID),
	}
}

func (r DeviceRecord) hasLoadedFile() bool {
	return r.State == conflict.RecordLost || r.Record != nil && !r.Record.IsNewFile
}

// HasMovedAside reports whether a save of the device has moved version to this name, and was judged against it.
func (r DeviceRecord) HasMovedAside(version *record.Version) bool {
	return r.Record.GetIsRenamedAside() && r.Record.UnloadedDataId == namespace.GetDataID(version)
}

// FindRecord returns what the records of the file at key say about client and compared.
func (tracker *Tracker) FindRecord(view *replica.View, key namespace.Key, client localstate.Client, compared *localstate.Snapshot) (DeviceRecord, error) {
	candidates, err := tracker.listCandidates(view, key, client, compared.Version)
	if err != nil {
		return DeviceRecord{}, err
	}
	found, err := tracker.selectRecord(view, candidates, client, compared)
	if err != nil || found.State != conflict.RecordNone {
		return found, err
	}
	isLost, err := tracker.config.State.MayPeerServeOlderVersion(view, key, compared)
	if isLost {
		found = DeviceRecord{State: conflict.RecordLost}
	}
	return found, err
}

func (tracker *Tracker) selectRecord(view *replica.View, candidates []conflict.Candidate, client localstate.Client, compared *localstate.Snapshot) (DeviceRecord, error) {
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
	isInherited := selected.NamesCurrentVersion && !selected.IsSameDevice && !isScript && !localstate.IsOwnSave(compared.Version, client, nil)
	if found.State != conflict.RecordNone && !isInherited {
		return found, nil
	}
	isLost, err := tracker.mayHaveLostRecord(view, compared)
	if isLost {
		found = DeviceRecord{State: conflict.RecordLost}
	}
	return found, err
}

// FindOwnRecord returns the client's local record if that names version, which may be nil.
func (tracker *Tracker) FindOwnRecord(view *replica.View, key namespace.Key, client localstate.Client, version *record.Version) (DeviceRecord, error) {
	if version == nil {
		return DeviceRecord{}, nil
	}
	own, err := localstate.Get[record.LoadRecord](view, localstate.MakeLoadKey(key, client))
	if own == nil || own.IsPossibleLoad || !tracker.namesVersion(own, version) {
		return DeviceRecord{}, err
	}
	return describeRecord(newOwnCandidate(own), client, version), nil
}

func newOwnCandidate(own *record.LoadRecord) conflict.Candidate {
	return conflict.Candidate{Record: own, IsSameDevice: true, IsSameSite: true, NamesCurrentVersion: true}
}

func describeRecord(selected conflict.Candidate, client localstate.Client, version *record.Version) DeviceRecord {
	found := DeviceRecord{Candidate: selected}
	hasVersion := selected.NamesCurrentVersion || localstate.IsOwnSave(version, client, selected.Record)
	hasOtherVersion := selected.Record != nil && (!selected.NamesCurrentVersion || selected.Record.Previous != nil)
	switch {
	case hasVersion && hasOtherVersion:
		found.State = conflict.RecordBoth
	case hasVersion:
		found.State = conflict.RecordCurrent
	case hasOtherVersion:
		found.State = conflict.RecordOther
	}
	return found
}

// listCandidates returns the records that conflict.SelectRecord could choose. A device that has loaded
// version here, under the current path, costs one lookup of a record.
func (tracker *Tracker) listCandidates(view *replica.View, key namespace.Key, client localstate.Client, version *record.Version) ([]conflict.Candidate, error) {
	own, err := localstate.GetShared[record.LoadRecord](tracker.config.State, view, localstate.MakeLoadKey(key, client))
	if err != nil {
		return nil, err
	}
	if own == nil || !tracker.isEvidence(own, version) {
		return tracker.listPathCandidates(view, key, localstate.ListPathHashes(view, key.DirectoryID), client, version)
	}
	if tracker.namesVersion(own, version) {
		candidate, err := tracker.applyFormerPathRecord(view, key, client, own, version)
		return []conflict.Candidate{candidate}, err
	}
	return tracker.scanCandidates(view, key, client, version, client.GUID[:]) // The device may have been away.
}

// listPathCandidates returns the user's records of the file at key, and in each directory that has had the path
// with pathHashes.
func (tracker *Tracker) listPathCandidates(view *replica.View, key namespace.Key, pathHashes []uint64, client localstate.Client, version *record.Version) ([]conflict.Candidate, error) {
	ids, err := tracker.config.State.ListDeviceDirectories(view, pathHashes, client)
	if err != nil {
		return nil, err
	}
	for _, hash := range pathHashes {
		directories, err := localstate.GetShared[record.PathDirectories](tracker.config.State, view, localstate.MakeKey(localstate.PathTable, hash))
		if err != nil {
			return nil, err
		}
		ids = append(ids, directories.GetDirectoryIds()...)
	}
	slices.Sort(ids)
	candidates, err := tracker.scanCandidates(view, key, client, version, nil)
	for _, id := range slices.Compact(ids) {
		if id = view.ResolveDirectoryID(id); id != key.DirectoryID && err == nil {
			var former []conflict.Candidate
			former, err = tracker.scanCandidates(view, namespace.Key{DirectoryID: id, Name: key.Name}, client, version, nil)
			candidates = append(candidates, former...)
		}
	}
	return candidates, err
}

// scanCandidates returns the user's records at key, of the device with clientGUID unless that is nil.
func (tracker *Tracker) scanCandidates(view *replica.View, key namespace.Key, client localstate.Client, version *record.Version, clientGUID []byte) (candidates []conflict.Candidate, err error) {
	prefix, address := localstate.MakeUserPrefix(key, client.User), []byte(client.Address)
	isSameDevice := func(localKey []byte) bool { return bytes.HasPrefix(localKey[len(prefix):], client.GUID[:]) }
	mayMatch := func(localKey, encoded []byte) bool {
		return len(candidates) < maxInheritedCount || isSameDevice(localKey) || bytes.Contains(encoded, address)
	}
	err = localstate.ScanIf(view, append(prefix, clientGUID...), mayMatch, func(localKey []byte, loaded *record.LoadRecord) {
		if tracker.isEvidence(loaded, version) {
			candidates = append(candidates, conflict.Candidate{
				Record: loaded, IsSameDevice: isSameDevice(localKey), IsSameSite: len(localKey) == len(prefix)+len(client.GUID),
				IsSameAddress: loaded.Address == client.Address, NamesCurrentVersion: tracker.namesVersion(loaded, version),
			})
		}
	})
	return candidates, err
}

// putLoadRecord takes over loaded, and dates it.
func (t *Transaction) putLoadRecord(key namespace.Key, client localstate.Client, loaded *record.LoadRecord) error {
	loaded.Time = t.Tracker.now().UnixNano()
	loaded.Address = client.Address
	pathHashes := localstate.ListPathHashes(t.View, key.DirectoryID)
	loaded.PathHash = pathHashes[0]
	t.PutRecord(localstate.MakeLoadKey(key, client), loaded)
	if !isSharedWithSites(key) {
		return nil
	}
	located := locateRecord(t.View, key, client, loaded)
	t.OnCommit(func() { t.Tracker.config.Loads.Add(client.User, located) })
	return errors.Join(t.AddDevicePath(pathHashes, client, key.DirectoryID), t.addDocumentName(key, client, loaded.DocumentId))
}

// isSharedWithSites excludes temporary files. Each save makes new ones, which would crowd the documents out of the bucket.
func isSharedWithSites(key namespace.Key) bool { return !strings.HasSuffix(key.Name, ".tmp") }

func locateRecord(view *replica.View, key namespace.Key, client localstate.Client, loaded *record.LoadRecord) *record.LocatedLoadRecord {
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

// RecordConnection starts to fetch what the user of client has loaded in other offices. It does not block.
func (tracker *Tracker) RecordConnection(client localstate.Client) {
	tracker.epochs.recordConnection(client, tracker.now())
	tracker.config.Loads.RequestFetch(client.User)
}

// ImportLoadRecords is a loads.Importer. Records of this site can be from a disk that it has lost.
func (tracker *Tracker) ImportLoadRecords(user, site string, records []*record.LocatedLoadRecord) error {
	if site == tracker.config.Replica.Site() {
		site = ""
	}
	for _, located := range records {
		if located.Record == nil || len(located.ClientGuid) != len(localstate.Client{}.GUID) {
			continue
		}
		err := tracker.host.UpdateIn(located.DirectoryId, func(t *Transaction) error {
			key := namespace.Key{DirectoryID: t.ResolveDirectoryID(located.DirectoryId), Name: located.Name}
			localKey := slices.Concat(localstate.MakeUserPrefix(key, user), located.ClientGuid, []byte(site))
			existing, err := localstate.Get[record.LoadRecord](t.View, localKey)
			if err != nil || existing.GetTime() >= located.Record.Time || existing.GetSaveTime() > located.Record.SaveTime {
				return err
			}
			t.PutRecord(localKey, located.Record)
			client := localstate.Client{User: user, GUID: [16]byte(located.ClientGuid)}
			return errors.Join(t.amendFirstRead(key, client, located.Record), t.resumeRechecks(key, user), t.AddDevicePath([]uint64{located.PathHash}, client, key.DirectoryID))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
