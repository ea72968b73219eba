package vfs

import (
	"cmp"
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
	// rewritten is set if replaced is only an intermediate state of this save, which began on that version.
	rewritten *record.Version
	// source describes incoming at sourceKey, for a rename.
	source *snapshot
	// found is about replaced, and sourceRecord about incoming at sourceKey.
	found, sourceRecord deviceRecord
	evidence            conflict.SaveEvidence
	verdict             conflict.Verdict
	// isComparisonDeferred is set if the verdict was reached without the content, to save time.
	isComparisonDeferred bool
	// mayBeOtherProgram is set if the verdict is ambiguous because another program of the device may have saved replaced.
	mayBeOtherProgram bool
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
		if check.source, err = v.lookUpSnapshot(t.View, save.sourceKey); err != nil {
			return check, err
		}
		if check.sourceRecord, err = v.findRecord(t.View, save.sourceKey, save.client, check.source); err != nil {
			return check, err
		}
	}
	version := save.shown.Version
	if version.GetIsTombstone() {
		version = conflict.GetReplaced(version, t.NewAuthor(save.client.User, save.client.GUID))
	}
	if removed := v.findRemovedOwnData(save.shown.Version, save.client); version == nil && removed != nil {
		found, err := v.findRecord(t.View, save.key, save.client, &snapshot{version: removed, tombstone: save.shown.Version})
		if err != nil {
			return check, err
		} else if v.mayLackOwnData(found, removed, save.client) && !t.isRotation(save, found) {
			version = removed
		}
	}
	if version != nil && !save.shown.IsPending && save.shown.Version.IsTombstone {
		// A later file that was renamed away before it was stored leaves the earlier tombstone at the name. One that
		// was deleted leaves a tombstone of the last version that was stored.
		removalTime := save.shown.Version.SaveTime
		if version.Site == v.config.Replica.Site() {
			removalTime = version.SaveTime
		}
		// The client's own rename to a backup name was judged. Another's may hold an edit that raced the later file.
		mayBeUnjudged := namespace.IsBackupTombstone(save.shown.Version) && (save.shown.Version.Site != v.config.Replica.Site() || !isWrittenBy(save.shown.Version, save.client))
		own, err := getSharedRecord[record.LoadRecord](v, t.View, makeLoadKey(save.key, save.client))
		if err != nil {
			return check, err
		} else if own.GetSaveTime() > removalTime && !mayBeUnjudged {
			version = nil
		}
	}
	if version == nil || namespace.IsDisposable(save.key.Name, version) || t.isReturn(save) || v.haveSameData(version, save.incoming) {
		// The save may continue a version that it has removed from the name.
		check.found, err = v.findOwnRecord(t.View, save.key, save.client, namespace.GetLastLive(save.shown.Version))
		if err == nil && version == nil {
			err = t.judgeOwnRemoval(&check)
		}
		if err != nil || check.replaced != nil || !v.replacesOtherSpelling(&check) {
			return check, err
		}
	}
	state, err := getNameState(t.View, save.key)
	if err != nil {
		return check, err
	}
	check.replaced = v.newSnapshot(state, save.shown)
	if check.found, err = v.findRecord(t.View, check.key, check.client, check.replaced); err != nil {
		return check, err
	}
	if save.draft != nil { // A rename onto the name may be the next rotation.
		if _, err = v.applyRecordBeforeRename(t.View, check.key, check.client, check.replaced.version, &check.found); err != nil {
			return check, err
		}
	}
	// The next save discards what the last one has moved aside. An editor that writes to that name does not.
	isSaveStep := save.draft == nil && (check.source == nil || t.isRenameAside(save.sourceKey, save.key))
	if !isSaveStep || !check.found.hasMovedAside(check.replaced.version) {
		err = t.judgeReplacement(&check)
	}
	return check, err
}

// findRemovedOwnData returns the version that client has just taken from a name that shows shown, if the client also wrote
// its data. conflict.GetReplaced omits it, because programs remove their own files all day.
func (v *Volume) findRemovedOwnData(shown *record.Version, client Client) *record.Version {
	isOwnRemoval := shown.GetIsTombstone() && shown.Site == v.config.Replica.Site() && isWrittenBy(shown, client)
	if !isOwnRemoval || v.getAge(shown.SaveTime) > maxRetryDelay || !isWrittenBy(shown.Replaced, client) {
		return nil
	}
	return shown.Replaced
}

// mayLackOwnData reports whether the device with found may have another version of the name than version, whose data it
// wrote: a rename or a gateway has put that there, or the device wrote only a part of it.
func (v *Volume) mayLackOwnData(found deviceRecord, version *record.Version, client Client) bool {
	isPutByOther := version.ConflictOf != "" || version.MovedFrom != nil && (version.Site != v.config.Replica.Site() || version.User != client.User)
	isPartlyWritten := found.Record.GetUnloadedDataId() == namespace.GetDataID(version)
	return !found.hasMovedAside(version) && (found.state == conflict.RecordOther || found.state == conflict.RecordBoth && (isPutByOther || isPartlyWritten))
}

// isRotation reports whether save starts a new file after the device with found has removed the previous one for good, as
// with a log: the device has never read it, and either never had a version of it or has given it a permanent name.
func (t *transaction) isRotation(save overwrite, found deviceRecord) bool {
	removed, movedTo := save.shown.Version.Replaced, save.shown.Version.MovedTo
	if found.Record.PartialBytes >= 0 || save.draft == nil || removed.MovedFrom != nil || removed.ConflictOf != "" {
		return false
	}
	isKept := movedTo != nil && !namespace.IsDeletedName(movedTo.Name) && !t.isRenameAside(save.key, namespace.GetNameKey(movedTo))
	return isKept || found.Record.Content.GetSize() < 0
}

func (v *Volume) lookUpSnapshot(view *replica.View, key namespace.Key) (*snapshot, error) {
	shown, err := view.Lookup(key)
	if err != nil {
		return nil, err
	}
	state, err := getNameState(view, key)
	return v.newSnapshot(state, shown), err
}

// judgeReplacement completes check, which has a replaced version and the record about it.
func (t *transaction) judgeReplacement(check *saveCheck) (err error) {
	v, version := t.volume, check.replaced.version
	check.evidence = conflict.SaveEvidence{
		Record:          check.found.state,
		Handle:          v.describeHandle(check.draft, version),
		Lock:            v.describeLockAtSave(check.key, check.client, check.replaced, check.found),
		ArrivedRecently: check.replaced.isRecent || check.draft.GetWasBaseRecent(),
		IsOtherSpelling: v.replacesOtherSpelling(check),
	}
	if v.renamesOwnCopy(check) {
		check.evidence.Record = conflict.RecordBoth
	}
	if check.evidence.Record == conflict.RecordNone {
		if mayBeLost, err := v.mayLackRecordSinceRestart(t.View, check.replaced); err != nil {
			return err
		} else if mayBeLost {
			check.evidence.Record = conflict.RecordLost
		}
	}
	writesReplaced := check.evidence.Handle == conflict.HandleCurrent || check.evidence.Handle == conflict.HandleShared
	if writesReplaced && (check.found.state != conflict.RecordCurrent || check.found.Record == nil) {
		undoesTruncation := namespace.DataSize(version) == 0 && check.found.state == conflict.RecordOther && check.draft.IsDataModified
		if undoesTruncation && !check.draft.WasTruncated { // It may be an append.
			origin, err := t.getOrigin(newComparison(check.incoming, version, check.found))
			if undoesTruncation = origin == conflict.OriginOlder; err != nil {
				return err
			}
		}
		check.evidence.KeepsOtherBytes = isPartialWrite(check.draft) && !undoesTruncation
		// Only the working copy retains local content, so after a crash the copy is of the intermediate state.
		if base := check.draft.RewrittenBase; base != nil && (!t.isRecovery || base.Content.GetLocalId() == 0) {
			check.rewritten = namespace.CopyVersion(base)
			check.rewritten.Name = version.Name
		}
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
	if check.incoming == nil {
		return nil
	}
	if check.verdict == conflict.VerdictCurrent {
		check.isComparisonDeferred = check.dependsOnLostRecord()
		if check.evidence.KeepsOtherBytes && check.evidence.Handle == conflict.HandleCurrent {
			return t.judgePatch(check)
		}
		return t.judgeOtherProgram(check)
	}

	request := newComparison(check.incoming, cmp.Or(check.rewritten, version), check.found)
	// The base of a new file is the former file of its name, which its creator has not opened.
	if check.evidence.Handle == conflict.HandleOutdated && !check.draft.IsNew {
		request.older = getData(check.draft.Base)
	}
	if check.verdict == conflict.VerdictAmbiguous && check.found.state == conflict.RecordBoth {
		if check.isComparisonDeferred, err = v.needsFetch(t.View, request); err != nil {
			return err
		}
	}
	// Offices that take turns make ambiguous saves all day. A copy can still be added later, but not withdrawn.
	if check.verdict == conflict.VerdictAmbiguous && max(request.saved.size, request.older.size, request.newer.size) > maxAwaitedBytes {
		check.isComparisonDeferred = check.isComparisonDeferred || request.older.isKnown()
		return nil
	}
	check.evidence.Content, err = t.getOrigin(request)
	// The bytes that hold the newer version's changes may be those that a stale save has yet to write.
	if check.verdict == conflict.VerdictDiverged && check.evidence.Content == conflict.OriginNewer && writesReplaced && check.draft.KeptBytes > 0 {
		check.evidence.Content = conflict.OriginUnknown
	}
	check.verdict = conflict.ClassifySave(check.evidence)
	check.isComparisonDeferred = check.isComparisonDeferred && check.evidence.Content == conflict.OriginUnknown
	return err
}

// judgeOtherProgram finds a save that replaces the device's own, but continues a version that it had before.
// Two programs of a device share its record, so only the content can show that.
func (t *transaction) judgeOtherProgram(check *saveCheck) error {
	loaded, evidence := check.found.Record, check.evidence
	if loaded.GetEarlier() == nil || !check.found.NamesCurrentVersion || evidence.DiscardsBackup || check.draft != nil && (isPartialWrite(check.draft) || check.draft.IsBaseShared) {
		return nil
	}
	// findOrigin compares with the version that the device had loaded last, or with the one before.
	findOrigin := func(olderIndex int) (conflict.Origin, error) {
		earlier := deviceRecord{Candidate: conflict.Candidate{Record: loaded.Earlier, NamesCurrentVersion: olderIndex == 1}}
		request := newComparison(check.incoming, check.replaced.version, earlier)
		request.key.olderIndex = olderIndex
		if max(request.saved.size, request.older.size, request.newer.size) > maxAwaitedBytes {
			return conflict.OriginUnknown, nil
		}
		return t.getOrigin(request)
	}
	origin, err := findOrigin(0)
	if err != nil || origin == conflict.OriginNewer || namespace.DataSize(check.replaced.version) == 0 {
		return err
	}
	// A lock file, or a handle that has stayed open since the last save, belongs to one program. Any may have loaded that save.
	holdsDocument := evidence.Lock == conflict.LockCurrent || check.draft.GetFirstBase() != nil
	isSameProgram := holdsDocument || loaded.ReaderId != 0
	mayUndoOtherProgram := origin == conflict.OriginOlder && !holdsDocument && loaded.ReaderId != 0 // The reader may have been a scanner.
	// One program also undoes its own save. Another undoes the change that the device had loaded too, or has an edit of its own.
	hasDiverged := false
	if origin == conflict.OriginOlder && loaded.Earlier.Previous != nil {
		origin, err = findOrigin(1)
		hasDiverged = origin == conflict.OriginOlder
	} else if origin == conflict.OriginOlder && !isSameProgram {
		earlier := contentPrefix{loaded.Earlier.Content, loaded.Earlier.Content.GetSize() - loaded.Earlier.StreamBytes}
		origin, err = t.getOrigin(&comparison{key: comparisonKey{savedID: check.incoming.SaveId}, saved: getData(check.incoming), newer: earlier})
		hasDiverged = origin != conflict.OriginNewer
	}
	if hasDiverged {
		check.verdict, check.found.state = conflict.VerdictDiverged, conflict.RecordBoth
	} else if mayUndoOtherProgram || !isSameProgram && !loaded.Earlier.PrecedesSeveralSaves { // One report per load is enough.
		check.verdict, check.mayBeOtherProgram = conflict.VerdictAmbiguous, true
	}
	return err
}

// judgeOwnRemoval is judgeOtherProgram for a save that has first taken the device's own version from the name. It leaves
// check unchanged if the verdict is current.
func (t *transaction) judgeOwnRemoval(check *saveCheck) error {
	v, tombstone := t.volume, check.shown.Version
	if check.found.Record.GetEarlier() == nil || check.incoming == nil || !tombstone.GetIsTombstone() || !isWrittenBy(tombstone, check.client) ||
		v.getAge(tombstone.SaveTime) > removalLifetime || t.mayStartNewFile(check) || v.haveSameData(tombstone.Replaced, check.incoming) {
		return nil
	}
	state, err := getNameState(t.View, check.key)
	if err != nil {
		return err
	}
	judged := *check
	judged.replaced, judged.draft = v.newSnapshot(state, check.shown), nil // The working copy is of a new file.
	judged.evidence.Lock = v.describeLockAtSave(check.key, check.client, judged.replaced, check.found)
	if err = t.judgeOtherProgram(&judged); err == nil && judged.verdict != conflict.VerdictCurrent {
		judged.draft = check.draft
		*check = judged
	}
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
	request := &comparison{key: comparisonKey{savedID: saved.SaveId, newerID: replaced.SaveId}, saved: getData(saved), newer: getData(replaced)}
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
	if namespace.IsDisposable(saved.Name, saved) {
		return !namespace.IsLive(shown), nil
	}
	return t.hasEqualContent(saved, draft.Base)
}

// isOutdatedUndo reports whether draft restores what its handle opened by a partial write, although another
// edit has the name by now. A viewer that restores its header does that, and so does a user's undo.
func (t *transaction) isOutdatedUndo(draft *record.Draft, shown *record.Version) (bool, error) {
	if draft.FirstBase == nil || !draft.IsDataModified || !isPartialWrite(draft) || !namespace.IsLive(shown) ||
		t.volume.haveSameData(draft.Base, shown) || namespace.IsDisposable(shown.Name, shown) {
		return false, nil
	}
	if isUndo, err := t.hasEqualContent(draft.Version, draft.FirstBase); !isUndo {
		return false, err
	}
	isShown, err := t.hasEqualContent(draft.Version, shown)
	return !isShown, err
}

func (t *transaction) hasEqualContent(saved, other *record.Version) (bool, error) {
	if !slices.Equal(describeStreams(other.Streams), describeStreams(saved.Streams)) {
		return false, nil
	}
	origin, err := t.getOrigin(&comparison{
		key:   comparisonKey{savedID: saved.SaveId, newerID: other.SaveId, includesStreams: true},
		saved: contentPrefix{saved.Content, saved.Content.GetSize()}, newer: contentPrefix{other.Content, other.Content.GetSize()},
	})
	return origin == conflict.OriginNewer, err
}

// checkDelete returns the verdict on client's delete of the live file at key.
func (t *transaction) checkDelete(client Client, key namespace.Key, shown replica.Node) (conflict.Verdict, error) {
	state, err := getNameState(t.View, key)
	if err != nil || namespace.IsDisposable(key.Name, shown.Version) {
		return conflict.VerdictCurrent, err
	}
	deleted := t.volume.newSnapshot(state, shown)
	if isStaleSave, err := t.endsApparentRotation(client, key, deleted); isStaleSave || err != nil {
		return conflict.VerdictDiverged, err
	}
	evidence := conflict.DeleteEvidence{ArrivedRecently: deleted.isRecentArrival, IsConflictCopy: deleted.version.ConflictOf != ""}
	// For any other file, the other facts can only prevent a copy, and cost lookups for each file of a tree.
	if verdict := conflict.ClassifyDelete(evidence); verdict != conflict.VerdictDiverged && !evidence.IsConflictCopy {
		return verdict, nil
	}
	found, err := t.volume.findRecord(t.View, key, client, deleted)
	evidence.HasOtherVersion = found.state == conflict.RecordOther
	wasScanned := !evidence.IsConflictCopy && found.Record.GetScannedDataId() == namespace.GetDataID(deleted.version)
	evidence.WasRead = found.state.HasVersion() || isWrittenBy(deleted.version, client) || wasScanned
	if err == nil && found.hasMovedAside(deleted.version) {
		evidence.DiscardsBackup, err = t.hasSuccessor(client, key.DirectoryID, deleted.version)
	} else if err == nil {
		evidence.DiscardsBackup, err = t.isBackupOfLoadedFile(client, key.DirectoryID, deleted.version)
	}
	return conflict.ClassifyDelete(evidence), err
}

// endsApparentRotation reports whether client deletes, still unread, the file at key that isRotation has just taken for
// kept. The rotation was then a stale save.
func (t *transaction) endsApparentRotation(client Client, key namespace.Key, deleted *snapshot) (bool, error) {
	v, version := t.volume, deleted.version
	if version.MovedFrom == nil || version.User != client.User || !isWrittenBy(version, client) || v.getAge(version.SaveTime) > maxRetryDelay {
		return false, nil
	}
	found, err := v.findRecord(t.View, key, client, deleted)
	if err != nil || found.state != conflict.RecordOther || found.hasMovedAside(version) || found.Record.PartialBytes >= 0 || found.Record.Content.GetSize() < 0 {
		return false, err
	}
	successor, err := t.Lookup(namespace.NewKey(t.ResolveDirectoryID(version.MovedFrom.DirectoryId), version.MovedFrom.Name))
	return namespace.IsLive(successor.Version) && isWrittenBy(successor.Version, client), err
}

// hasSuccessor reports whether the save that moved version aside, by itself or with its directory, has finished.
func (t *transaction) hasSuccessor(client Client, directoryID uint64, version *record.Version) (bool, error) {
	source := conflict.GetRenameSource(directoryID, version)
	if source == (namespace.Key{}) || version.User != client.User {
		return true, nil
	}
	successor, err := t.Lookup(source)
	return successor.IsLive(), err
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
	if hasRenamersSave && isWrittenBy(original.Version, client) && original.Version.SaveTime >= version.SaveTime {
		return true, err // The client's own save has moved the version here, and was judged against it.
	}
	if hasRenamersSave { // Some applications keep their backups in another directory.
		directoryID = source.DirectoryID
	}
	_, isSaving := t.volume.temporaryFiles.get(client, source.DirectoryID, t.volume.now())
	makesRoomForBackup := hasRenamersSave && isSaving
	if !makesRoomForBackup && version.RenamedFrom == "" && !conflict.IsDerivedName(namespace.NewKey(directoryID, version.Name), source) {
		return false, err // A user has moved the file here.
	}
	hasLoadedFile := found.hasLoadedFile() && found.state != conflict.RecordLost
	return conflict.DiscardsBackup(conflict.BackupEvidence{Backup: version, Successor: original.Version, HasLoadedFile: hasLoadedFile}), err
}
