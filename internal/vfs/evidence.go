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
	isRename := save.sourceKey != namespace.Key{}
	if isRename {
		if check.sourceRecord, err = v.findRecord(t.View, save.sourceKey, save.client, &snapshot{version: save.incoming}); err != nil {
			return check, err
		}
	}
	version := save.shown.Version
	if version.GetIsTombstone() {
		version = conflict.GetReplaced(version, t.NewAuthor(save.client.User, save.client.GUID))
	}
	if version == nil || namespace.IsEphemeral(save.key.Name) || t.isReturn(save) || v.haveSameData(version, save.incoming) {
		// The save may continue a version that it has removed from the name.
		check.found, err = v.findOwnRecord(t.View, save.key, save.client, namespace.GetLastLive(save.shown.Version))
		return check, err
	}
	state, err := getNameState(t.View, save.key)
	if err != nil {
		return check, err
	}
	check.replaced = v.newSnapshot(state, save.shown)
	if check.found, err = v.findRecord(t.View, save.key, save.client, check.replaced); err != nil {
		return check, err
	}
	check.evidence = conflict.SaveEvidence{
		Record:          check.found.state,
		Handle:          v.describeHandle(save.draft, version),
		Lock:            v.describeLockAtSave(save.key, save.client, check.replaced, check.found),
		ArrivedRecently: check.replaced.isRecent || save.draft.GetWasBaseRecent(),
	}
	if check.evidence.Handle == conflict.HandleCurrent && check.found.state != conflict.RecordCurrent {
		size := namespace.DataSize(version)
		check.evidence.KeepsOtherBytes = conflict.KeepsOtherBytes(v.config.Cache.CountKeptBytes(save.incoming.Content, save.draft.Base.Content, size), size)
	}
	if isRename && save.sourceKey == conflict.GetRenameSource(save.key.DirectoryID, version) {
		check.evidence.DiscardsBackup = conflict.DiscardsBackup(version, save.incoming, check.sourceRecord.hasLoadedFile())
	}
	if check.verdict = conflict.ClassifySave(check.evidence); check.verdict == conflict.VerdictCurrent || save.incoming == nil {
		return check, nil
	}

	request := check.newComparison()
	// Offices that take turns make ambiguous saves all day. A copy can still be added later, but not withdrawn.
	if check.verdict == conflict.VerdictAmbiguous && max(request.saved.size, request.older.size, request.newer.size) > maxAwaitedBytes {
		check.isComparisonDeferred = request.older.isKnown()
		return check, nil
	}
	check.evidence.Content, err = t.getOrigin(request)
	check.verdict = conflict.ClassifySave(check.evidence)
	return check, err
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

// newComparison compares the save with the replaced version and the other one that the device may have.
func (check *saveCheck) newComparison() *comparison {
	replaced, loaded := check.replaced.version, check.found.Record
	request := &comparison{key: comparisonKey{check.incoming.SaveId, replaced.SaveId}, saved: getData(check.incoming), newer: getData(replaced)}
	switch {
	case check.evidence.Handle == conflict.HandleOutdated:
		request.older = getData(check.draft.Base)
	case check.found.NamesCurrentVersion:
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
	return conflict.DiscardsBackup(version, original.Version, found.hasLoadedFile() && found.state != conflict.RecordLost), err
}
