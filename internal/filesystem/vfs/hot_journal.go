package vfs

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// The rollback journal of an interrupted SQLite transaction is hot: the next reader copies its pages into the database.
// That is right only for the data that the transaction began on or wrote here. The transaction may have committed at the other
// member of a pair or on the original of a restored disk, which both store nothing for the journal's delete. So the
// gateway that publishes a hot journal deletes it once the database's name has data that was written without it. History retains it.

// hotJournalTable has the directory ID and the database's folded name as its key, and a HotJournal as its value.
const hotJournalTable = 'J'

const hotJournalCheckDelay = 20 * time.Millisecond

type hotJournalTracker struct {
	// databaseKeys holds each namespace.Key that has a record in hotJournalTable.
	databaseKeys sync.Map
	checks       *platform.TimerQueue[namespace.Key]
}

type hotJournalState int

const (
	// hotJournalAbsent means that the journal's name has other data by now, or none.
	hotJournalAbsent hotJournalState = iota
	hotJournalValid
	// hotJournalUndecided means that a local change of the database may yet take its name from another gateway's.
	hotJournalUndecided
	hotJournalOutdated
)

func makeHotJournalKey(database namespace.Key) []byte {
	return localstate.MakeKey(hotJournalTable, database.DirectoryID, database.Name)
}

func getDatabaseKey(journal namespace.Key) namespace.Key {
	return namespace.Key{DirectoryID: journal.DirectoryID, Name: strings.TrimSuffix(journal.Name, rollbackJournalSuffix)}
}

func getJournalKey(database namespace.Key) namespace.Key {
	return namespace.Key{DirectoryID: database.DirectoryID, Name: database.Name + rollbackJournalSuffix}
}

// listDatabaseDataIDs returns record.Draft.database_data_ids for a draft of file by client. The caller has a view.
func (v *Volume) listDatabaseDataIDs(file *node, client Client) (dataIDs []uint64) {
	if !isRollbackJournal(file.key) {
		return nil
	}
	file.mu.Lock()
	isFinished := file.hasZeroHeader
	file.mu.Unlock()
	database := v.findCounterpart(file)
	if isFinished || database == nil {
		return nil
	}
	database.mu.Lock()
	defer database.mu.Unlock()
	for _, h := range database.handles {
		if h.canWrite && h.client == client && h.branch != nil {
			dataIDs = append(dataIDs, namespace.GetDataID(h.branch.base.Version))
		}
	}
	return slices.Compact(dataIDs)
}

// renewJournalDraft precedes a flush or close of a database. It gives the draft of an open transaction's journal a new save ID,
// because a gateway that has published the present one takes the database's next state for a commit. The caller holds no lock.
func (h *fileHandle) renewJournalDraft(ctx context.Context) {
	isHotJournal := func(b *branch) bool {
		draft, _ := b.getDraft()
		return len(draft.GetDatabaseDataIds()) > 0 && namespace.DataSize(draft.Version) > 0
	}
	branches := h.volume.draftsByClient.listBranches(h.client)
	index := slices.IndexFunc(branches, func(b *branch) bool { return b.node != h.node && isHotJournal(b) && b.node == h.findCounterpart() })
	if index < 0 || !h.HasUnsavedChanges() {
		return
	}
	if journal := branches[index].node; journal.operationLock.Acquire(ctx) == nil {
		defer journal.operationLock.Release()
		_ = journal.refreshDrafts() // The flush of the database gets the same error.
	}
}

// trackHotJournal runs when draft becomes the version saved at key.
func (t *transaction) trackHotJournal(key namespace.Key, draft *record.Draft, saved *record.Version) error {
	if _, isDatabase := t.volume.hotJournals.databaseKeys.Load(key); isDatabase && draft.IsDataModified {
		tracked, err := localstate.Get[record.HotJournal](t.View, makeHotJournalKey(key))
		if tracked == nil {
			return err
		}
		const maxDataIDCount = 8
		tracked.DatabaseDataIds = append(tracked.DatabaseDataIds[max(0, len(tracked.DatabaseDataIds)+1-maxDataIDCount):], namespace.GetDataID(saved))
		t.putHotJournal(key, tracked)
	}
	if !isRollbackJournal(key) || namespace.DataSize(saved) == 0 {
		return nil
	}
	database := getDatabaseKey(key)
	if len(draft.DatabaseDataIds) == 0 { // It may continue a journal that was published while its handle stayed open.
		tracked, err := localstate.Get[record.HotJournal](t.View, makeHotJournalKey(database))
		if tracked != nil && tracked.DataId == namespace.GetDataID(draft.Base) {
			tracked.DataId = namespace.GetDataID(saved)
			t.putHotJournal(database, tracked)
		}
		return err
	}
	state, err := localstate.GetNameState(t.View, database)
	if err != nil {
		return err
	}
	// The database's draft may have been published first.
	dataIDs := append(slices.Clone(draft.DatabaseDataIds), state.GetLocalSaveId())
	if queue := t.GetQueue(database); len(queue) > 0 {
		dataIDs = append(dataIDs, namespace.GetDataID(queue[len(queue)-1].GetFile().Version))
	}
	t.putHotJournal(database, &record.HotJournal{DataId: namespace.GetDataID(saved), DatabaseDataIds: dataIDs})
	return nil
}

func (t *transaction) putHotJournal(database namespace.Key, tracked *record.HotJournal) {
	t.PutRecord(makeHotJournalKey(database), tracked)
	t.onCommit(func() { t.volume.hotJournals.addDatabase(database) })
}

func (j *hotJournalTracker) addDatabase(key namespace.Key) {
	j.databaseKeys.Store(key, true)
	j.checks.Add(key)
}

func (v *Volume) loadHotJournals() error {
	return v.read(func(view *replica.View) error {
		return localstate.Scan(view, []byte{hotJournalTable}, func(localKey []byte, _ *record.HotJournal) {
			v.hotJournals.addDatabase(localstate.ParseNameKey(localKey))
		})
	})
}

func (v *Volume) scheduleHotJournalChecks(events []replica.Event) {
	for _, event := range events {
		if event.Kind == replica.EventRescan {
			for _, key := range v.listHotJournalDatabases() {
				v.hotJournals.checks.Add(key)
			}
		} else if _, isTracked := v.hotJournals.databaseKeys.Load(getDatabaseKey(event.Key)); isTracked {
			v.hotJournals.checks.Add(getDatabaseKey(event.Key))
		}
	}
}

func (v *Volume) listHotJournalDatabases() (keys []namespace.Key) {
	_ = v.read(func(view *replica.View) error { // The next event of each database repeats its check.
		return localstate.Scan(view, []byte{hotJournalTable}, func(localKey []byte, _ *record.HotJournal) { keys = append(keys, localstate.ParseNameKey(localKey)) })
	})
	return keys
}

// classifyHotJournal returns the state and the version of the tracked journal of the database at key.
func (v *Volume) classifyHotJournal(view *replica.View, key namespace.Key) (hotJournalState, *record.Version, error) {
	tracked, err := localstate.Get[record.HotJournal](view, makeHotJournalKey(key))
	if tracked == nil {
		return hotJournalAbsent, nil, err
	}
	journal, err := view.Lookup(getJournalKey(key))
	if err != nil || !namespace.IsLive(journal.Version) || namespace.GetDataID(journal.Version) != tracked.DataId {
		return hotJournalAbsent, nil, err
	}
	database, err := view.Lookup(key)
	if err != nil {
		return hotJournalAbsent, nil, err
	}
	nameState, stateErr := localstate.GetNameState(view, key)
	journalEntry, entryErr := view.GetEntry(getJournalKey(key))
	databaseEntry, databaseErr := view.GetEntry(key)
	if err := errors.Join(stateErr, entryErr, databaseErr); err != nil {
		return hotJournalAbsent, nil, err
	}
	// Once the journal is stored, any other data may descend from the interrupted state, as after a copy or half a rollback.
	isFromOtherCopy := database.Version.GetSite() == v.config.Replica.Site() && namespace.IsSameAuthor(namespace.GetAuthor(database.Version), namespace.GetAuthor(journal.Version))
	isJournalUnstored := journal.IsPending && namespace.GetDataID(journalEntry.GetVersion()) != tracked.DataId
	isStoredEarlier := journal.Version.SaveId == tracked.DataId && databaseEntry.GetVersion().GetSaveId() == database.Version.GetSaveId() &&
		databaseEntry.GetSequence() != 0 && databaseEntry.GetSequence() < journalEntry.GetSequence()
	lacksJournal := journal.Version.SaveId == tracked.DataId && view.IsSavedBefore(database.Version.GetSaveId(), journalEntry.GetSequence())
	state := hotJournalOutdated
	switch file := v.findFile(key); {
	case database.IsPending:
		if state = hotJournalValid; len(view.GetQueue(key)) > 0 {
			if _, isRacing := replica.FindRace(view.GetQueue(key), databaseEntry); isRacing {
				state = hotJournalUndecided
			}
		}
	case !namespace.IsLive(database.Version), slices.Contains(tracked.DatabaseDataIds, namespace.GetDataID(database.Version)):
		state = hotJournalValid
	case database.Version.MovedFrom != nil, database.Version.SaveId == nameState.GetLocalSaveId(), !isFromOtherCopy && !isJournalUnstored && !isStoredEarlier && !lacksJournal:
		state = hotJournalValid
	case file != nil && len(file.listDirtyBranches()) > 0, v.findFile(getJournalKey(key)).isOpenForWriting(), v.hasUnrecoveredDrafts.Load():
		state = hotJournalUndecided
	}
	return state, journal.Version, nil
}

// IsHotJournalUnchecked reports whether key shows a hot journal that may be about to be deleted, and so must not be stored yet.
// isIndexCurrent reports whether view has the feed's recent changes.
func (v *Volume) IsHotJournalUnchecked(view *replica.View, key namespace.Key, isIndexCurrent func() bool) bool {
	if !isRollbackJournal(key) {
		return false
	}
	state, _, err := v.classifyHotJournal(view, getDatabaseKey(key))
	return err == nil && state != hotJournalAbsent && (state != hotJournalValid || !isIndexCurrent())
}

// RemoveOutdatedJournals deletes the hot journals whose databases have other data. Call it before serving clients.
func (v *Volume) RemoveOutdatedJournals(ctx context.Context) {
	for _, key := range v.listHotJournalDatabases() {
		v.checkHotJournal(ctx, key) // Its timer retries.
	}
}

// checkHotJournal deletes the tracked journal of the database at key if it is outdated, and forgets one that is gone.
func (v *Volume) checkHotJournal(ctx context.Context, key namespace.Key) (isDone bool) {
	var state hotJournalState
	var journal *record.Version
	err := v.read(func(view *replica.View) (err error) {
		state, journal, err = v.classifyHotJournal(view, key)
		v.config.Cache.Retain(journal.GetContent())
		return err
	})
	defer v.config.Cache.Release(journal.GetContent())
	if err != nil || state == hotJournalValid || state == hotJournalUndecided {
		return err == nil && state == hotJournalValid
	}
	// Only the content tells a journal from a document with such a name.
	magic := make([]byte, len(journalMagic))
	if state == hotJournalOutdated && namespace.DataSize(journal) >= int64(len(magic)) {
		readContext, cancel := v.config.Runtime.WithTimeout(ctx, comparison.Timeout)
		defer cancel()
		if _, err := v.config.Cache.ReadAt(readContext, journal.Content, magic, 0); err != nil {
			return false
		}
	}
	err = v.update(func(t *transaction) error {
		t.AllowOverflow() // The journal holds up uploads that would free space.
		currentState, current, err := v.classifyHotJournal(t.View, key)
		if isDone = currentState == state && current.GetSaveId() == journal.GetSaveId(); err != nil || !isDone {
			return err
		}
		t.PutLocal(makeHotJournalKey(key), nil)
		t.onCommit(func() { v.hotJournals.databaseKeys.Delete(key) })
		if string(magic) != journalMagic {
			return nil
		}
		return t.deletePublishedDraft(getJournalKey(key), current, current.User, "deleted the rollback journal of an interrupted transaction, because its database has been saved elsewhere")
	})
	return isDone && err == nil
}

// deletePublishedDraft deletes version, which key shows, in the name of user, and logs message.
func (t *transaction) deletePublishedDraft(key namespace.Key, version *record.Version, user, message string) error {
	v, path := t.volume, t.GetChildPath(key.DirectoryID, version.Name)
	file := v.findShownFile(key, version)
	t.emit(Event{Kind: EventRemoved, Path: path, Node: file.getID()})
	t.onCommit(func() {
		if file != nil {
			v.detachFile(file, version)
		}
		v.config.Logger.Warn(message, "path", path)
	})
	if err := t.preserveArrival(key, replica.Node{Version: version}, true); err != nil {
		return err
	}
	return t.DeleteFile(key, t.NewAuthor(user, [16]byte{}))
}
