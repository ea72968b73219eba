package vfs

import (
	"cmp"
	"errors"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/fallback"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file carries out the decisions of package staleness on saves and deletes.

// overwrite carries out the decision on the save, calls write, and records its result. Before write, it may give save.incoming other
// content and another save ID. It returns the next base of the save's handle.
func (t *transaction) overwrite(save staleness.Save, write func() (*record.Version, error)) (*localstate.Snapshot, error) {
	v := t.volume
	check, err := t.staleness.JudgeSave(save)
	if err != nil {
		return nil, err
	}
	drafted := save.Incoming
	if check.Rebased != nil {
		drafted = namespace.CopyVersion(save.Incoming)
		save.Incoming.Content, save.Incoming.SaveId = check.Rebased, GetMergedSaveID(save.Draft.Version)
		t.emit(Event{Kind: EventModified, Path: t.GetChildPath(save.Key.DirectoryID, drafted.Name), Node: v.findFile(save.Key).getID(), HasNewData: true})
	}
	if save.Draft != nil && !save.Draft.IsNew && !save.Shown.IsLive() { // Another site has removed the name while the file was open.
		t.emit(Event{Kind: EventAdded, Path: t.GetChildPath(save.Key.DirectoryID, drafted.Name)})
	}
	version, err := write()
	t.onCommit(func() { v.counters.saves.Add(1) })
	if err != nil || t.IsDisposable(save.Key, version) {
		return &localstate.Snapshot{Version: version}, err
	}
	if err := t.staleness.RecordSave(check, version, t.isRecovery); err != nil {
		return nil, err
	}
	saved := &localstate.Snapshot{Version: version, LocalSaveTime: v.now().UnixNano()}
	state := &record.NameState{LocalSaveId: version.SaveId, LocalSaveTime: saved.LocalSaveTime, Served: version}
	if state.ReplacedRemote, err = t.findReplacedRemote(save.Key, save.Shown.Version); err != nil {
		return nil, err
	}
	if err := t.inheritArrival(check, state); err != nil {
		return nil, err
	}
	t.PutNameState(save.Key, state)
	if !namespace.IsTemporary(save.Key.Name) {
		t.savedKeys = append(t.savedKeys, save.Key)
	}
	t.onCommit(func() { v.config.Pins.RecordChange(save.Key) })
	if check.Rebased != nil {
		saved = &localstate.Snapshot{Version: drafted} // The name has other data than the branch, as after a remote save.
	}
	return saved, nil
}

// inheritArrival records in next that save only renames, or adds named streams to, data that has just arrived, or that
// is not cached and so still needs its fallback.
func (t *transaction) inheritArrival(save *staleness.Check, next *record.NameState) error {
	if save.Draft.GetIsDataModified() {
		return nil
	}
	state, err := localstate.GetNameState(t.View, cmp.Or(save.SourceKey, save.Key))
	// The fallback may be an earlier file of the source name. checkFallback applies its own access rights.
	if state.GetServed() != nil && !t.volume.config.Cache.IsCached(next.Served.Content) {
		fallback.CopyServed(next, state)
	}
	isJudgedRemoval := save.Source != nil && namespace.IsDeletedName(save.Key.Name)
	if cmp.Or(save.Source, t.volume.localState.NewSnapshot(state, save.Shown)).IsRecentArrival && !isJudgedRemoval {
		next.RecentSaveId = next.LocalSaveId
		next.RecentUntil = next.LocalSaveTime + int64(replica.ArrivalWindow)
	}
	return err
}

// applyDecision makes the conflict copy or the notice that decision asks for. It logs a copy with logAttributes.
func (t *transaction) applyDecision(decision conflict.Decision, replaced staleness.Replacement, logAttributes ...any) error {
	var name string
	var err error
	if decision.Verdict == conflict.VerdictDiverged {
		t.logDivergence(replaced, logAttributes)
	}
	switch {
	case decision.IsUnproven:
		return t.ReportUnprovenSave(t.NewAuthor(replaced.Client.User, replaced.Client.GUID), t.ResolveDirectoryID(replaced.DirectoryID), replaced.Version.Name)
	case decision.Verdict == conflict.VerdictCurrent:
		return nil
	case decision.Verdict == conflict.VerdictAmbiguous:
		t.addNotice(decision.Notice, replaced)
		return nil
	case replaced.Kind == staleness.ReplacesState:
		name, err = t.AddConflictCopy(replaced.DirectoryID, replaced.Version)
	case replaced.Kind == staleness.ReplacesStream:
		name, err = t.AddStreamConflictCopy(replaced.DirectoryID, replaced.Version)
	case replaced.Kind == staleness.ReplacesShown:
		name, err = t.CopyShown(namespace.NewKey(replaced.DirectoryID, replaced.Version.Name))
	default:
		return t.copyReplaced(replaced.DirectoryID, replaced.Version)
	}
	if err != nil {
		return err
	}
	return t.announceCopy(replaced.DirectoryID, name)
}

// logDivergence logs that replaced needs a conflict copy, once the transaction has committed.
func (t *transaction) logDivergence(replaced staleness.Replacement, attributes []any) {
	version := replaced.Version
	path := t.GetChildPath(t.ResolveDirectoryID(replaced.DirectoryID), version.Name)
	t.onCommit(func() {
		t.volume.config.Logger.Info("version needs a conflict copy", append([]any{
			"path", path, "user", replaced.Client.User, "replaced_site", version.Site, "replaced_size", version.Content.GetSize(),
		}, attributes...)...)
	})
}

// addNotice reports to every site that replaced may have held an edit.
func (t *transaction) addNotice(kind conflict.Notice, replaced staleness.Replacement) {
	v, client, version := t.volume, replaced.Client, replaced.Version
	directoryID := t.ResolveDirectoryID(replaced.DirectoryID)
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

// keepUnmerged carries out the decision on a collision of two edits.
func (t *transaction) keepUnmerged(replaced staleness.Replacement) error {
	return t.applyDecision(conflict.DecideCollision(replaced.Version, false), replaced)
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

// protectFromDelete runs before the live file at key is deleted.
func (t *transaction) protectFromDelete(client Client, key namespace.Key, shown replica.Node) error {
	if isJudged, err := t.protectReplacedMember(client, key, shown); isJudged || err != nil {
		return err
	}
	return t.staleness.JudgeDelete(client, key, shown)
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
	return errors.Join(t.staleness.RecordRemoval(client, key, shown), t.preserveArrival(key, shown, !isSaveStep))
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

// findReplacedRemote returns record.NameState.ReplacedRemote for after a local save over shown, which may be nil, at key.
func (t *transaction) findReplacedRemote(key namespace.Key, shown *record.Version) (*record.Version, error) {
	last := namespace.GetLastLive(shown)
	if last == nil {
		return nil, nil
	}
	if namespace.GetAuthor(last).GetSite() != t.volume.config.Replica.Site() {
		return &record.Version{SaveId: last.SaveId, DataId: last.DataId, SaveTime: last.SaveTime, Content: last.Content, Streams: last.Streams}, nil
	}
	state, err := localstate.GetNameState(t.View, key)
	return state.GetReplacedRemote(), err
}

// retainEarlierVersion returns version with name, and with content that is valid until the transaction ends. It returns nil
// if the content has left the journal and the cache, because a load record retains nothing.
func (t *transaction) retainEarlierVersion(version *record.Version, name string) *record.Version {
	contents := t.volume.config.Cache
	retained := namespace.CopyVersion(version)
	retained.Name, retained.Content = name, contents.ResolveAlias(version.Content)
	contents.Retain(retained.Content)
	t.ownedContents = append(t.ownedContents, retained.Content)
	if retained.Content = contents.ResolveAlias(retained.Content); retained.Content.GetLocalId() != 0 && !contents.IsCached(retained.Content) {
		return nil
	}
	return retained
}
