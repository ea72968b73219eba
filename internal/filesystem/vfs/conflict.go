package vfs

import (
	"cmp"
	"errors"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file carries out the decisions of package conflict on saves and deletes.

// overwrite carries out the decision on the save, calls write, and records its result. Before write, it may give save.incoming other
// content and another save ID. It returns the next base of the save's handle.
func (t *transaction) overwrite(save overwrite, write func() (*record.Version, error)) (*localstate.Snapshot, error) {
	v := t.volume
	check, err := t.checkSave(save)
	if err == nil {
		t.deferUnprovenReport(&check)
	}
	if check.owesNotice = check.leavesNoticeToReview(); err == nil && !check.owesNotice {
		err = t.applyCheck(&check)
	}
	if err == nil {
		t.protectEvictedBase(&check)
		err = t.protectFileStreams(&check)
	}
	if err == nil {
		err = t.keepUnrebasedPatch(&check)
	}
	if err == nil {
		err = t.protectReplacedPath(save)
	}
	if err == nil {
		err = t.protectContestedOpen(&check)
	}
	var markedSaveID uint64
	if err == nil {
		markedSaveID, err = t.protectRemoved(save)
	}
	if err == nil {
		err = t.reportDroppedStreams(save)
	}
	if err != nil {
		return nil, err
	}
	drafted := save.incoming
	if check.rebased != nil {
		drafted = namespace.CopyVersion(save.incoming)
		save.incoming.Content, save.incoming.SaveId = check.rebased, GetMergedSaveID(save.draft.Version)
		t.emit(Event{Kind: EventModified, Path: t.GetChildPath(save.key.DirectoryID, drafted.Name), Node: v.findFile(save.key).getID(), HasNewData: true})
	}
	if save.draft != nil && !save.draft.IsNew && !save.shown.IsLive() { // Another site has removed the name while the file was open.
		t.emit(Event{Kind: EventAdded, Path: t.GetChildPath(save.key.DirectoryID, drafted.Name)})
	}
	version, err := write()
	t.onCommit(func() { v.counters.saves.Add(1) })
	if err != nil || t.IsDisposable(save.key, version) {
		return &localstate.Snapshot{Version: version}, err
	}
	var visitID int64
	if !t.isRecovery { // On an old copy of the disk, the save may have been continued already.
		visitID = v.visits.recordSave(save.client, v.now())
	}
	lineID := t.continueLine(&check, visitID)
	version.LineId = cmp.Or(lineID, version.LineId) // The version is staged, not yet shared.
	if lineID != 0 && !check.found.IsSameDevice {
		if err := t.endInheritedLine(&check); err != nil {
			return nil, err
		}
	}
	if save.draft == nil {
		if err := t.endRenamedLines(save.client.User, save.sourceKey, save.key); err != nil {
			return nil, err
		}
	}
	if check.Marks {
		version.PossiblyOverwrittenSaveId = check.getOriginal().SaveId
	} else if markedSaveID != 0 {
		version.PossiblyOverwrittenSaveId = markedSaveID
	}
	if check.replaced != nil && check.Verdict != conflict.VerdictDiverged {
		t.scheduleReview(&check, version.SaveId)
	}
	saved := &localstate.Snapshot{Version: version, LocalSaveTime: v.now().UnixNano()}
	state := &record.NameState{LocalSaveId: version.SaveId, LocalSaveTime: saved.LocalSaveTime, Served: version}
	if state.ReplacedRemote, err = t.findReplacedRemote(save.key, save.shown.Version); err != nil {
		return nil, err
	}
	if err := t.inheritArrival(&check, state); err != nil {
		return nil, err
	}
	t.PutNameState(save.key, state)
	if !namespace.IsTemporary(save.key.Name) {
		t.savedKeys = append(t.savedKeys, save.key)
	}
	t.onCommit(func() { v.config.Pins.RecordChange(save.key) })
	if check.rebased != nil {
		saved = &localstate.Snapshot{Version: drafted} // The name has other data than the branch, as after a remote save.
	}
	return saved, t.recordSave(&check, version, visitID)
}

// inheritArrival records in next that save only renames, or adds named streams to, data that has just arrived, or that
// is not cached and so still needs its fallback.
func (t *transaction) inheritArrival(save *saveCheck, next *record.NameState) error {
	if save.draft.GetIsDataModified() {
		return nil
	}
	state, err := localstate.GetNameState(t.View, cmp.Or(save.sourceKey, save.key))
	// The fallback may be an earlier file of the source name. checkFallback applies its own access rights.
	if state.GetServed() != nil && !t.volume.config.Cache.IsCached(next.Served.Content) {
		next.Served, next.PartialReaders, next.PartialReadFallbackId = state.Served, state.PartialReaders, state.PartialReadFallbackId
	}
	isJudgedRemoval := save.source != nil && namespace.IsDeletedName(save.key.Name)
	if cmp.Or(save.source, t.volume.localState.NewSnapshot(state, save.shown)).IsRecentArrival && !isJudgedRemoval {
		next.RecentSaveId = next.LocalSaveId
		next.RecentUntil = next.LocalSaveTime + int64(replica.ArrivalWindow)
	}
	return err
}

// replacement is a version that loses its name or its bytes to a client.
type replacement struct {
	client      Client
	directoryID uint64
	version     *record.Version
	kind        replacementKind
}

type replacementKind int

const (
	// replacesEarlier is for a version that has lost its name already. It needs no copy if the name has its data again.
	replacesEarlier replacementKind = iota
	// replacesShown is for the last live version of a name that the transaction is about to change.
	replacesShown
	// replacesStream is for a version that loses only a named stream.
	replacesStream
	// replacesState is for a state of an open file, whatever its name shows.
	replacesState
)

// applyDecision makes the conflict copy or the notice that decision asks for. It logs a copy with logAttributes.
func (t *transaction) applyDecision(decision conflict.Decision, replaced replacement, logAttributes ...any) error {
	var name string
	var err error
	if decision.Verdict == conflict.VerdictDiverged {
		t.logDivergence(replaced, logAttributes)
	}
	switch {
	case decision.IsUnproven:
		return t.ReportUnprovenSave(t.NewAuthor(replaced.client.User, replaced.client.GUID), t.ResolveDirectoryID(replaced.directoryID), replaced.version.Name)
	case decision.Verdict == conflict.VerdictCurrent:
		return nil
	case decision.Verdict == conflict.VerdictAmbiguous:
		t.addNotice(decision.Notice, replaced)
		return nil
	case replaced.kind == replacesState:
		name, err = t.AddConflictCopy(replaced.directoryID, replaced.version)
	case replaced.kind == replacesStream:
		name, err = t.AddStreamConflictCopy(replaced.directoryID, replaced.version)
	case replaced.kind == replacesShown:
		name, err = t.CopyShown(namespace.NewKey(replaced.directoryID, replaced.version.Name))
	default:
		return t.copyReplaced(replaced.directoryID, replaced.version)
	}
	if err != nil {
		return err
	}
	return t.announceCopy(replaced.directoryID, name)
}

// logDivergence logs that replaced needs a conflict copy, once the transaction has committed.
func (t *transaction) logDivergence(replaced replacement, attributes []any) {
	version := replaced.version
	path := t.GetChildPath(t.ResolveDirectoryID(replaced.directoryID), version.Name)
	t.onCommit(func() {
		t.volume.config.Logger.Info("version needs a conflict copy", append([]any{
			"path", path, "user", replaced.client.User, "replaced_site", version.Site, "replaced_size", version.Content.GetSize(),
		}, attributes...)...)
	})
}

// applyCheck is applyDecision for the result of checkSave.
func (t *transaction) applyCheck(check *saveCheck) error {
	if check.replaced == nil {
		return nil
	}
	if check.Deferred != conflict.VerdictCurrent {
		return t.recordDeferredVerdict(check)
	}
	replaced := replacement{client: check.client, directoryID: check.key.DirectoryID, version: check.getOriginal()}
	if check.rewritten == nil {
		replaced.kind = replacesShown
	}
	return t.applyDecision(check.Decision, replaced, "evidence", (*loggedEvidence)(check))
}

// recordDeferredVerdict adds conflict.Decision.Deferred to the device's record at the name that has the replaced version now.
func (t *transaction) recordDeferredVerdict(check *saveCheck) error {
	key, exists, err := t.findOwnRenameDestination(check)
	if err != nil || !exists {
		return err
	}
	own, err := localstate.Get[record.LoadRecord](t.View, localstate.MakeLoadKey(key, check.client))
	if own != nil {
		own.DeferredVerdict = uint32(check.Deferred)
		t.PutRecord(localstate.MakeLoadKey(key, check.client), own)
	}
	return err
}

// addNotice reports to every site that replaced may have held an edit.
func (t *transaction) addNotice(kind conflict.Notice, replaced replacement) {
	v, client, version := t.volume, replaced.client, replaced.version
	directoryID := t.ResolveDirectoryID(replaced.directoryID)
	t.AddNotice(kind, t.NewAuthor(client.User, client.GUID), directoryID, version)
	if kind == conflict.NoticeAuxiliary {
		return
	}
	path := t.GetChildPath(directoryID, version.Name)
	t.onCommit(func() {
		v.counters.possiblyOverwritten.Add(1)
		v.config.Logger.Info("version possibly overwritten", "path", path, "user", client.User, "replaced_user", version.User, "replaced_site", version.Site)
	})
}

// copyReplaced makes a conflict copy of a version that has lost its name, unless the name has its data again.
func (t *transaction) copyReplaced(directoryID uint64, replaced *record.Version) error {
	directoryID = t.ResolveDirectoryID(directoryID)
	shown, err := t.Lookup(namespace.NewKey(directoryID, replaced.Name))
	if err != nil || t.volume.haveSameData(shown.Version, replaced) {
		return err
	}
	name, err := t.AddConflictCopy(directoryID, replaced)
	if err != nil {
		return err
	}
	return t.announceCopy(directoryID, name)
}

// decideCollision returns the decision on version, which an edit that certainly lacks it replaces.
func decideCollision(version *record.Version, mayBeDeliberate bool) conflict.Decision {
	evidence := conflict.Evidence{Operation: conflict.OperationCollision, Name: conflict.ClassifyName(version.Name, version), MayBeDeliberate: mayBeDeliberate}
	return conflict.Decide(evidence, conflict.CompareNothing)
}

// keepUnmerged carries out the decision on a collision of two edits.
func (t *transaction) keepUnmerged(replaced replacement) error {
	return t.applyDecision(decideCollision(replaced.version, false), replaced)
}

// announceCopy tells clients of a conflict copy that the transaction has staged.
func (t *transaction) announceCopy(directoryID uint64, name string) error {
	key := namespace.NewKey(directoryID, name)
	existing, err := t.Lookup(key)
	event := Event{Kind: EventModified, Path: t.GetChildPath(directoryID, name), Node: t.volume.findFile(key).getID()}
	if !existing.IsLive() {
		event.Kind = EventAdded
		t.onCommit(func() { t.volume.counters.staleOperations.Add(1) })
	}
	t.emit(event)
	t.onCommit(func() { t.volume.config.Pins.RecordChange(key) })
	return err
}

// protectFromSaveStep runs before a save takes the live file at key from its name. The rest of that save
// may never come. If the file is not stored yet, the rest may also find another office's version in its
// place. So the save is judged now, by its temporary file if it has one.
func (t *transaction) protectFromSaveStep(client Client, key namespace.Key, shown replica.Node) error {
	save := overwrite{client: client, key: key, shown: shown, isProvisional: true}
	if temporaryKey, exists := t.volume.findTemporaryFile(client, key.DirectoryID); exists {
		temporary, err := t.Lookup(temporaryKey)
		if err != nil {
			return err
		}
		if namespace.IsLive(temporary.Version) && temporaryKey != key {
			save.incoming = temporary.Version
		}
	}
	check, err := t.checkSave(save)
	if err != nil {
		return err
	}
	return t.applyCheck(&check)
}

// protectFromDelete runs before the live file at key is deleted.
func (t *transaction) protectFromDelete(client Client, key namespace.Key, shown replica.Node) error {
	if isJudged, err := t.protectReplacedMember(client, key, shown); isJudged || err != nil {
		return err
	}
	evidence, savedName, err := t.describeDelete(client, key, shown)
	if err != nil {
		return err
	}
	decision := conflict.Decide(evidence, conflict.CompareNothing)
	if savedName != nil {
		saved := replacement{client: client, directoryID: t.ResolveDirectoryID(savedName.DirectoryId), version: namespace.CopyVersion(shown.Version)}
		saved.version.Name = savedName.Name
		if err := t.RequireScope(saved.directoryID); err != nil {
			return err
		}
		defer t.AwaitStagedCopy(key)
		return t.applyDecision(decision, saved)
	}
	if decision.Verdict == conflict.VerdictCurrent {
		if err := t.reportDeletedStreams(client, key, shown.Version); err != nil {
			return err
		}
	}
	temporaryKey, hasTemporary := t.volume.findTemporaryFile(client, key.DirectoryID)
	isSaveStep := hasTemporary && temporaryKey != key
	if !isSaveStep {
		return t.applyDecision(decision, replacement{client: client, directoryID: key.DirectoryID, version: shown.Version, kind: replacesShown})
	}
	isUnstoredFile := shown.IsPending && shown.Version.ConflictOf == ""
	if decision.Verdict == conflict.VerdictCurrent && !isUnstoredFile {
		return nil
	}
	// The save may be making room for its own backup, and then does not replace this file.
	if isBackup, err := t.isBackupOfLoadedFile(client, key.DirectoryID, shown.Version); err != nil || isBackup {
		return err
	}
	return t.protectFromSaveStep(client, key, shown)
}

// deleteVersion deletes the live file at key.
func (t *transaction) deleteVersion(client Client, key namespace.Key, shown replica.Node) error {
	err := t.protectFromDelete(client, key, shown)
	if err == nil {
		err = t.recordRemoval(client, key, shown, false)
	}
	if err != nil {
		return err
	}
	return t.DeleteFile(key, t.NewAuthor(client.User, client.GUID))
}

// recordRemoval is preserveArrival for a version that leaves the name. Unless that is a step of a
// save, the version must not be served again. After a crash in mid-save, it must stay readable in an outage.
func (t *transaction) recordRemoval(client Client, key namespace.Key, shown replica.Node, isAside bool) error {
	t.onCommit(func() { t.volume.config.Pins.RecordChange(key) })
	_, isSaving := t.volume.findTemporaryFile(client, key.DirectoryID)
	isSaveStep := isAside || isSaving && !namespace.IsTemporary(key.Name)
	return errors.Join(t.rememberRemoval(client, key, shown), t.unmarkMovedAside(client, key), t.preserveArrival(key, shown, !isSaveStep))
}

// preserveArrival runs before a local change puts a pending record over the shown version without
// new content. It remembers that the version has just arrived, which the view then no longer says.
func (t *transaction) preserveArrival(key namespace.Key, shown replica.Node, forgetsServed bool) error {
	if namespace.IsDisposable(key.Name, shown.Version) {
		return nil
	}
	state, err := localstate.GetNameState(t.View, key)
	if err != nil {
		return err
	}
	isChanged := false
	if shown.ArrivedRecently && state.LocalSaveId != shown.Version.SaveId {
		state.RecentSaveId, state.RecentUntil, isChanged = shown.Version.SaveId, t.volume.now().Add(replica.ArrivalWindow).UnixNano(), true
	}
	if forgetsServed {
		state.Served, isChanged = nil, isChanged || state.Served != nil
	}
	if isChanged {
		t.PutNameState(key, state)
	}
	return nil
}
