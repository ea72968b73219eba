package vfs

import (
	"slices"

	"sitefs/internal/conflict"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// This file gathers the facts for package conflict. The uploader's conditional put cannot see that a
// client edited an older version than the one that its gateway shows.

// maxAwaitedBytes is the size up to which an ambiguous save waits for the comparison of its content.
const maxAwaitedBytes = 8 << 20

// overwrite is a save that gives a name new content.
type overwrite struct {
	client   Client
	key      namespace.Key
	shown    replica.Node
	spelling pathSpelling
	// incoming is nil if the save has only made its backup so far.
	incoming *record.Version
	// A save by a working copy has a draft, and a save by a rename has a sourceKey.
	draft     *record.Draft
	sourceKey namespace.Key
}

// saveCheck is a save with the evidence about it.
type saveCheck struct {
	overwrite
	// replaced is nil, and verdict is conflict.VerdictCurrent, if the save replaces no data.
	replaced *snapshot
	// found is about replaced, and sourceRecord about incoming at sourceKey.
	found, sourceRecord deviceRecord
	evidence            conflict.SaveEvidence
	verdict             conflict.Verdict
	// isComparisonDeferred is set if the verdict was reached without the content, to save time.
	isComparisonDeferred bool
}

// isOwnEdit reports whether the client's device wrote the data of incoming.
func (check *saveCheck) isOwnEdit() bool {
	if check.draft != nil {
		return check.draft.IsDataModified
	}
	return check.sourceRecord.NamesCurrentVersion && check.sourceRecord.Record.LineId != 0
}

func (t *transaction) checkSave(save overwrite) (check saveCheck, err error) {
	v := t.volume
	check.overwrite = save
	if save.sourceKey != (namespace.Key{}) {
		if check.sourceRecord, err = v.findRecord(t.View, save.sourceKey, save.client, &snapshot{version: save.incoming}); err != nil {
			return check, err
		}
	}
	version := save.shown.Version
	if version.GetIsTombstone() {
		version = conflict.GetReplaced(version, t.NewAuthor(save.client.User, save.client.GUID))
	}
	if version != nil && !save.shown.IsPending && save.shown.Version.IsTombstone {
		// A later file that was renamed away before it was stored leaves the earlier tombstone at the name.
		own, err := getSharedRecord[record.LoadRecord](v, t.View, makeLoadKey(save.key, save.client))
		if err != nil {
			return check, err
		} else if own.GetSaveTime() > save.shown.Version.SaveTime && !namespace.IsBackupTombstone(save.shown.Version) {
			version = nil
		}
	}
	if version == nil || namespace.IsEphemeral(save.key.Name) || t.isReturn(save) || v.haveSameData(version, save.incoming) {
		// The save may continue a version that it has removed from the name.
		check.found, err = v.findOwnRecord(t.View, save.key, save.client, namespace.GetLastLive(save.shown.Version))
		if err != nil || !v.replacesOtherSpelling(&check) {
			return check, err
		}
	}
	state, err := getNameState(t.View, save.key)
	if err != nil {
		return check, err
	}
	check.replaced = v.newSnapshot(state, save.shown)
	err = t.judgeReplacement(&check)
	return check, err
}

// judgeReplacement completes check, which has a replaced version.
func (t *transaction) judgeReplacement(check *saveCheck) (err error) {
	v, version := t.volume, check.replaced.version
	if check.found, err = v.findRecord(t.View, check.key, check.client, check.replaced); err != nil {
		return err
	}
	check.evidence = conflict.SaveEvidence{
		Record:          check.found.state,
		Handle:          v.describeHandle(check.draft, version),
		Lock:            v.describeLockAtSave(check.key, check.client, check.replaced, check.found),
		ArrivedRecently: check.replaced.isRecent || check.draft.GetWasBaseRecent(),
		IsOtherSpelling: v.replacesOtherSpelling(check),
	}
	if check.evidence.Handle == conflict.HandleCurrent && (check.found.state != conflict.RecordCurrent || check.found.Record == nil) {
		check.evidence.KeepsOtherBytes = !check.draft.IsDataModified || conflict.KeepsOtherBytes(check.draft.KeptBytes, namespace.DataSize(version))
	}
	hasSameSource := check.sourceKey != (namespace.Key{}) && check.sourceKey == conflict.GetRenameSource(check.key.DirectoryID, version)
	if hasSameSource && !t.isRenameAside(check.key, check.sourceKey) { // A document is no backup of its temporary file.
		check.evidence.DiscardsBackup = conflict.DiscardsBackup(conflict.BackupEvidence{
			Backup: version, Successor: check.incoming,
			HasLoadedFile: check.sourceRecord.hasLoadedFile(), RenamesOthersSave: !isWrittenBy(check.incoming, check.client),
		})
	}
	check.verdict = conflict.ClassifySave(check.evidence)
	if check.evidence.IsOtherSpelling && check.verdict == conflict.VerdictDiverged {
		check.found = deviceRecord{} // The record is about the other file.
		return nil
	}
	if check.verdict == conflict.VerdictCurrent || check.incoming == nil {
		return nil
	}

	request := newComparison(check.incoming, version, check.found)
	if check.evidence.Handle == conflict.HandleOutdated {
		request.older = getData(check.draft.Base)
	}
	// Offices that take turns make ambiguous saves all day. A copy can still be added later, but not withdrawn.
	if check.verdict == conflict.VerdictAmbiguous && max(request.saved.size, request.older.size, request.newer.size) > maxAwaitedBytes {
		check.isComparisonDeferred = request.older.isKnown()
		return nil
	}
	check.evidence.Content, err = t.getOrigin(request)
	check.verdict = conflict.ClassifySave(check.evidence)
	return err
}

// isReturn reports whether save undoes a user's rename. Any edit since was checked under the other name.
func (t *transaction) isReturn(save overwrite) bool {
	destination := save.shown.Version.GetMovedTo()
	return destination != nil && namespace.NewKey(destination.DirectoryId, destination.Name) == save.sourceKey && !t.isRenameAside(save.key, save.sourceKey)
}

func (v *Volume) describeHandle(draft *record.Draft, replaced *record.Version) conflict.HandleState {
	switch {
	case draft == nil:
		return conflict.HandleNone
	case !v.haveSameData(draft.Base, replaced):
		return conflict.HandleOutdated
	case draft.IsBaseShared:
		return conflict.HandleShared
	}
	return conflict.HandleCurrent
}

// newComparison compares saved with replaced and with the other version that the device with found may have.
func newComparison(saved, replaced *record.Version, found deviceRecord) *comparison {
	request := &comparison{key: comparisonKey{saved.SaveId, replaced.SaveId}, saved: getData(saved), newer: getData(replaced)}
	switch loaded := found.Record; {
	case found.NamesCurrentVersion:
		request.older = contentPrefix{loaded.Previous, loaded.Previous.GetSize() - loaded.PreviousStreamBytes}
	case loaded != nil:
		request.older = contentPrefix{loaded.Content, loaded.Content.GetSize() - loaded.StreamBytes}
	}
	return request
}

// isRedundantWrite reports whether draft would displace a change made elsewhere although it holds no
// edit: it is a disposable file that was deleted, or its writes have left the bytes as they were.
func (t *transaction) isRedundantWrite(draft *record.Draft, shown *record.Version) (bool, error) {
	if draft.IsNew || !draft.IsDataModified || namespace.IsLive(shown) && t.volume.haveSameData(draft.Base, shown) {
		return false, nil
	}
	saved := draft.Version
	if namespace.IsEphemeral(saved.Name) {
		return !namespace.IsLive(shown), nil
	}
	for _, earlier := range []*record.Version{draft.Base, draft.FirstBase} {
		if earlier == nil || !slices.Equal(describeStreams(earlier.Streams), describeStreams(saved.Streams)) {
			continue
		}
		origin, err := t.getOrigin(&comparison{
			key:   comparisonKey{saved.SaveId, earlier.SaveId},
			saved: contentPrefix{saved.Content, saved.Content.GetSize()}, newer: contentPrefix{earlier.Content, earlier.Content.GetSize()},
		})
		if err != nil || origin == conflict.OriginNewer {
			return err == nil, err
		}
	}
	return false, nil
}

// checkDelete returns the verdict on client's delete of the live file at key.
func (t *transaction) checkDelete(client Client, key namespace.Key, shown replica.Node) (conflict.Verdict, error) {
	state, err := getNameState(t.View, key)
	if err != nil || namespace.IsEphemeral(key.Name) {
		return conflict.VerdictCurrent, err
	}
	deleted := t.volume.newSnapshot(state, shown)
	evidence := conflict.DeleteEvidence{ArrivedRecently: deleted.isRecentArrival, IsConflictCopy: deleted.version.ConflictOf != ""}
	// The other facts can only prevent a copy, and cost lookups for each file of a tree.
	if verdict := conflict.ClassifyDelete(evidence); verdict != conflict.VerdictDiverged {
		return verdict, nil
	}
	found, err := t.volume.findRecord(t.View, key, client, deleted)
	evidence.WasRead = found.state.HasVersion() || found.Record.GetScannedDataId() == namespace.GetDataID(deleted.version)
	if err == nil {
		evidence.DiscardsBackup, err = t.isBackupOfLoadedFile(client, key.DirectoryID, deleted.version)
	}
	return conflict.ClassifyDelete(evidence), err
}

func (t *transaction) isBackupOfLoadedFile(client Client, directoryID uint64, version *record.Version) (bool, error) {
	source := conflict.GetRenameSource(directoryID, version)
	if source == (namespace.Key{}) {
		return false, nil
	}
	original, err := t.Lookup(source)
	if err != nil || !namespace.IsLive(original.Version) {
		return false, err
	}
	found, err := t.volume.findRecord(t.View, source, client, &snapshot{version: original.Version})
	hasRenamersSave := original.Version.User == version.User && original.Version.Site == version.Site && found.state.HasVersion()
	if !hasRenamersSave && version.RenamedFrom == "" && !conflict.IsDerivedName(namespace.NewKey(directoryID, version.Name), source) {
		return false, err // A user has moved the file here.
	}
	hasLoadedFile := found.hasLoadedFile() && found.state != conflict.RecordLost
	return conflict.DiscardsBackup(conflict.BackupEvidence{Backup: version, Successor: original.Version, HasLoadedFile: hasLoadedFile}), err
}
