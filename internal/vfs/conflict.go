package vfs

import (
	"fmt"
	"time"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// This file is the conflict check at acknowledgement. The uploader's conditional put cannot see
// that a client edited an older version than the one its gateway shows.

// maxLockDelay is how soon after a load a new lock file shows that the user opened the document. A
// later one may belong to the save, of a document that was opened long before.
const maxLockDelay = 5 * time.Second

// overwrite is a save that gives a name new content.
type overwrite struct {
	client   Client
	key      namespace.Key
	shown    replica.Node
	incoming *record.Version
	// A save by a working copy has a draft, and a save by a rename has a sourceKey.
	draft     *record.Draft
	sourceKey namespace.Key
}

// overwrite keeps the shown content if the save is stale, calls write, and makes its result the
// client's base.
func (t *transaction) overwrite(save overwrite, write func() (*record.Version, error)) (*snapshot, error) {
	v := t.volume
	t.onCommit(func() { v.counters.saves.Add(1) })
	if namespace.IsEphemeral(save.key.Name) {
		version, err := write()
		return &snapshot{version: version}, err
	}
	state, err := getNameState(t.View, save.key)
	if err != nil {
		return nil, err
	}
	replaced := v.newSnapshot(state, save.shown)
	if replaced.version != nil {
		if err := t.keepIfStale(save, replaced); err != nil {
			return nil, err
		}
	}
	version, err := write()
	if err != nil {
		return nil, err
	}
	saved := &snapshot{version: version, epoch: replaced.epoch, isEpochCopied: replaced.isEpochCopied}
	t.putNameState(save.key, &record.NameState{
		LocalSaveId: version.SaveId, LocalSaveTime: version.SaveTime, LocalEpoch: saved.epoch, IsEpochCopied: saved.isEpochCopied, Served: version,
	})
	// Neither tagging a file nor renaming it away and back shows that the client has seen its data.
	isReturning := save.draft == nil && namespace.HaveSameContent(replaced.version, version) &&
		replaced.version.Metadata.GetFileId() == version.Metadata.GetFileId()
	if save.changesData() && !isReturning {
		t.putBase(save.key, save.client, saved, nil)
	}
	if !namespace.IsTemporary(save.key.Name) {
		t.usedKeys = append(t.usedKeys, save.key)
	} else if save.draft != nil {
		v.temporaryFiles.add(save.client, save.key, v.now())
	}
	t.onCommit(func() { v.config.Pins.RecordChange(save.key) })
	return saved, nil
}

func (save overwrite) changesData() bool { return save.draft == nil || save.draft.IsDataModified }

func (t *transaction) keepIfStale(save overwrite, replaced *snapshot) error {
	// Applications reuse the names that they save through. If another site has moved its content on,
	// nothing is replaced. This site's own tombstone may be a step of the very save being checked.
	tombstone := replaced.tombstone
	isVacated := tombstone != nil && tombstone.Site != t.volume.config.Replica.Site() && (tombstone.IsRenamed || namespace.IsTemporary(save.key.Name))
	if isVacated || namespace.HaveSameContent(replaced.version, save.incoming) {
		return nil
	}
	hasDiverged := t.volume.hasDiverged(save, replaced) || save.draft == nil && t.volume.findDivergedFlush(save.key, save.shown, replaced) != nil
	isStale := hasDiverged
	request := comparisonRequest{incoming: save.incoming, replaced: replaced.version}
	if !hasDiverged && save.changesData() {
		base, _, err := t.volume.getBase(t.View, save.key, save.client, replaced)
		if err != nil {
			return err
		}
		if isStale = t.volume.isUnseen(base, replaced) || base == nil && save.draft.GetWasBaseRecent(); !isStale && base != nil {
			if request.previous, err = t.getEditablePrevious(save, base, replaced); err != nil {
				return err
			}
		}
	}
	if !isStale && request.previous == nil || save.replacesBackup(replaced.version) {
		return nil
	}
	result, err := t.getComparison(request)
	switch {
	case err != nil || result.isEqual:
		return err
	case isStale || result.origin == originOlder:
		replaced.isEpochCopied = true
		return t.keepConflictCopy(save.key)
	case result.origin == originUnknown && replaced.epoch == replaced.version.SaveId:
		// Otherwise a local client has saved since, and clients of one site do not conflict.
		t.reportPossiblyOverwritten(save, replaced.version)
	}
	return nil
}

// isUnseen reports whether s needs protection from a client with base, which may be nil.
func (v *Volume) isUnseen(base *record.LoadRecord, s *snapshot) bool {
	if base == nil {
		return s.isRecent
	}
	return !v.isCurrentBase(base, s)
}

// keepIfStaleBackup runs before the live file at key is renamed to a backup name. The rest of that
// save may never come.
func (t *transaction) keepIfStaleBackup(client Client, key namespace.Key, shown replica.Node) error {
	state, err := getNameState(t.View, key)
	if err != nil || namespace.IsEphemeral(key.Name) {
		return err
	}
	renamed := t.volume.newSnapshot(state, shown)
	if base, _, err := t.volume.getBase(t.View, key, client, renamed); err != nil || !t.volume.isUnseen(base, renamed) {
		return err
	}
	return t.keepConflictCopy(key)
}

// getEditablePrevious returns the content that the client loaded before base, or nil if the client
// cannot be editing it. Some applications create their lock file only after loading the document.
func (t *transaction) getEditablePrevious(save overwrite, base *record.LoadRecord, replaced *snapshot) (*record.Content, error) {
	if base.Previous == nil || replaced.sequence == 0 {
		return base.Previous, nil
	}
	lock, err := t.findLock(save.key, save.client)
	if err != nil || lock != nil && lock.Position >= replaced.sequence && lock.Time >= base.Time && time.Duration(lock.Time-base.Time) < maxLockDelay {
		return nil, err
	}
	return base.Previous, nil
}

// hasDiverged reports whether the name has changed under the working copy that save comes from. A
// working copy keeps one lineage, whatever its client has read since.
func (v *Volume) hasDiverged(save overwrite, replaced *snapshot) bool {
	draft := save.draft
	if draft == nil || isSameVersion(draft.Base, replaced.version) || v.haveSameHash(draft.Base.GetContent(), replaced.version.Content) {
		return false
	}
	return namespace.IsLive(save.shown.Version) || draft.BaseEpoch != replaced.epoch
}

// findDivergedFlush returns flushed data at key that is not a version yet and has hidden shown from
// clients, or nil. A rename or delete that discards it takes over its conflict check.
func (v *Volume) findDivergedFlush(key namespace.Key, shown replica.Node, replaced *snapshot) *record.Draft {
	file := v.findFile(key)
	if file == nil {
		return nil
	}
	for _, working := range file.listDirtyCopies() {
		if v.hasDiverged(overwrite{shown: shown, draft: working.flushed}, replaced) {
			return working.flushed
		}
	}
	return nil
}

// keepFlushedBase runs before the file at key is deleted, which may be a step of a save. Deleting a
// new file leaves the version that it hid under the name, so the rest of that save must find it stale.
func (t *transaction) keepFlushedBase(key namespace.Key, shown replica.Node) error {
	if !namespace.IsLive(shown.Version) || !t.volume.findFile(key).hasDirtyCopy() {
		return nil
	}
	state, err := getNameState(t.View, key)
	if err != nil {
		return err
	}
	if draft := t.volume.findDivergedFlush(key, shown, t.volume.newSnapshot(state, shown)); draft != nil {
		t.putBase(key, decodeClient(draft.Client), &snapshot{version: draft.Version, epoch: draft.BaseEpoch}, nil)
	}
	return nil
}

func (t *transaction) keepConflictCopy(key namespace.Key) error {
	name, err := t.CopyAside(key)
	if err != nil {
		return err
	}
	copyKey := namespace.NewKey(key.DirectoryID, name)
	if existing, err := t.Lookup(copyKey); err != nil || existing.IsLive() {
		return err
	}
	t.emit(Event{Kind: EventAdded, Path: t.GetChildPath(key.DirectoryID, name)})
	t.onCommit(func() {
		t.volume.counters.staleOperations.Add(1)
		t.volume.config.Pins.RecordChange(copyKey)
	})
	return nil
}

func (t *transaction) reportPossiblyOverwritten(save overwrite, replaced *record.Version) {
	t.Report(&record.Report{
		Id: replaced.SaveId, Kind: record.Report_KIND_POSSIBLY_OVERWRITTEN, User: save.client.User,
		DirectoryId: save.key.DirectoryID, Name: replaced.Name, Version: replaced,
		Detail: fmt.Sprintf("the client read both this version, saved by %q at %q, and an older one before it saved", replaced.User, replaced.Site),
	})
	t.onCommit(func() { t.volume.counters.possiblyOverwritten.Add(1) })
}

// replacesBackup reports whether save renames a file onto an earlier backup of the same name.
func (save overwrite) replacesBackup(replaced *record.Version) bool {
	return save.sourceKey == namespace.Key{DirectoryID: save.key.DirectoryID, Name: replaced.RenamedFrom} && isRedundantBackup(replaced, save.incoming)
}

// isRedundantBackup reports whether backup is old content of the file that now holds successor, and
// is either stored in that file's history or superseded by a save that followed it. Only a version
// at a backup name has RenamedFrom.
func isRedundantBackup(backup, successor *record.Version) bool {
	return backup.RenamedFrom != "" && namespace.IsLive(successor) &&
		(backup.WasStoredWhenRenamed || successor.Site == backup.Site || successor.SaveTime > backup.SaveTime)
}

// deleteVersion deletes the live file at key, after keeping content that the client cannot have seen.
func (t *transaction) deleteVersion(client Client, key namespace.Key, shown replica.Node) error {
	err := t.keepIfStaleDelete(client, key, shown)
	if err == nil {
		err = t.vacateName(client, key, shown, false)
	}
	if err != nil {
		return err
	}
	return t.DeleteFile(key, t.NewAuthor(client.User, client.GUID))
}

func (t *transaction) keepIfStaleDelete(client Client, key namespace.Key, shown replica.Node) error {
	if isStale, err := t.isStaleDelete(client, key, shown); err != nil || !isStale {
		return err
	}
	return t.keepConflictCopy(key)
}

func (t *transaction) isStaleDelete(client Client, key namespace.Key, shown replica.Node) (bool, error) {
	state, err := getNameState(t.View, key)
	deleted := t.volume.newSnapshot(state, shown)
	if err != nil || namespace.IsEphemeral(key.Name) {
		return false, err
	}
	if hasDiverged := t.volume.findDivergedFlush(key, shown, deleted) != nil; hasDiverged || !deleted.isRecent {
		return hasDiverged, nil
	}
	if base, _, err := t.volume.getBase(t.View, key, client, deleted); err != nil || base != nil && t.volume.isCurrentBase(base, deleted) {
		return false, err
	}
	if deleted.version.RenamedFrom == "" {
		return true, nil
	}
	original, err := t.Lookup(namespace.Key{DirectoryID: key.DirectoryID, Name: deleted.version.RenamedFrom})
	return !isRedundantBackup(deleted.version, original.Version), err
}

// vacateName is coverShownVersion for a version that leaves the name. Unless that is a step of a
// save, the version must not be served again.
func (t *transaction) vacateName(client Client, key namespace.Key, shown replica.Node, isRenameAside bool) error {
	t.onCommit(func() { t.volume.config.Pins.RecordChange(key) })
	isSaveStep := t.volume.temporaryFiles.noteRemoval(client, key, t.volume.now()) || isRenameAside
	return t.coverShownVersion(key, shown, !isSaveStep)
}

// coverShownVersion runs before a local change puts a pending record over the shown version without
// new content. It remembers that the version has just arrived, which the view then no longer says.
func (t *transaction) coverShownVersion(key namespace.Key, shown replica.Node, forgetsServed bool) error {
	if namespace.IsEphemeral(key.Name) {
		return nil
	}
	state, err := getNameState(t.View, key)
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
		t.putNameState(key, state)
	}
	return nil
}
