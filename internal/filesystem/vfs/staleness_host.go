package vfs

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file gives the staleness.Tracker transactions and facts about the open files.

func (v *Volume) newStalenessTracker() *staleness.Tracker {
	c := v.config
	return staleness.New(staleness.Config{
		Runtime: c.Runtime, Logger: c.Logger, Replica: c.Replica, Cache: c.Cache, State: v.localState, Contents: v.contents, Loads: c.Loads,
		History: c.History, OpenFiles: openFileTable{v}, IsStoreReachable: c.IsStoreReachable, Continuity: c.Recovery.Continuity,
		CopiesAmbiguousSaves: c.CopiesAmbiguousSaves, MayLackPeerState: c.MayLackPeerState, GetSplitTime: c.GetSplitTime, GetSplitPosition: c.GetSplitPosition,
	}, stalenessHost{v})
}

// RecordNotification implements FileSystem.
func (v *Volume) RecordNotification(client Client, path string) {
	v.staleness.RecordNotification(client, path)
}

// RecordConnection implements FileSystem.
func (v *Volume) RecordConnection(client Client) { v.staleness.RecordConnection(client) }

// ImportLoadRecords is a loads.Importer.
func (v *Volume) ImportLoadRecords(user, site string, records []*record.LocatedLoadRecord) error {
	return v.staleness.ImportLoadRecords(user, site, records)
}

// GetRuleCounts is that of staleness.Tracker.
func (v *Volume) GetRuleCounts() map[conflict.Rule]int64 { return v.staleness.GetRuleCounts() }

// stalenessHost implements staleness.Host.
type stalenessHost struct{ volume *Volume }

func (s stalenessHost) Read(visit func(*replica.View) error) error { return s.volume.read(visit) }

func (s stalenessHost) ReadIn(likelyDirectoryID uint64, visit func(*replica.View) error) error {
	return s.volume.readIn(likelyDirectoryID, visit)
}

func (s stalenessHost) UpdateIn(scope uint64, change func(*staleness.Transaction) error) error {
	return s.volume.updateIn(scope, func(t *transaction) error { return change(&t.staleness) })
}

func (s stalenessHost) UpdateRecordsIn(scope uint64, change func(*staleness.Transaction) error) {
	s.volume.updateRecordsIn(scope, func(t *transaction) error { return change(&t.staleness) })
}

func (s stalenessHost) Sync(ctx context.Context) error { return s.volume.sync(ctx) }

func (s stalenessHost) SyncRecords(ctx context.Context) error { return s.volume.syncRecords(ctx) }

func (s stalenessHost) FetchWithin(ctx context.Context, content *record.Content, timeout time.Duration) error {
	return s.volume.versions.FetchWithin(ctx, content, timeout)
}

func (s stalenessHost) FindTemporaryFile(client Client, directoryID uint64) (namespace.Key, bool) {
	return s.volume.findTemporaryFile(client, directoryID)
}

// IsOpenInCreator implements staleness.OpenFiles.
func (f openFileTable) IsOpenInCreator(key namespace.Key, client Client) bool {
	file := f.volume.findFile(key)
	if file == nil {
		return false
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	return slices.ContainsFunc(file.handles, func(h *fileHandle) bool { return h.wasCreated && h.stream == "" && h.client.IsSameDevice(client) })
}

// ListReads implements staleness.OpenFiles.
func (f openFileTable) ListReads(key namespace.Key, client Client, saveID uint64) (reads []staleness.Reads) {
	file := f.volume.findFile(key)
	if file == nil {
		return nil
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	for _, h := range file.handles {
		if h.client.IsSameDevice(client) && h.reads.hasStarted && h.reads.saveID == saveID && !h.hasWritten {
			reads = append(reads, h.copyReads())
		}
	}
	return reads
}

// HasContestedOpen implements staleness.OpenFiles.
func (f openFileTable) HasContestedOpen(client Client, key namespace.Key, replaced *record.Version) bool {
	return f.volume.oldPathLookups.hasContestedOpen(client, key, replaced)
}

// decisionExecutor implements staleness.Executor.
type decisionExecutor struct{ transaction *transaction }

func (e decisionExecutor) ApplyDecision(decision conflict.Decision, replaced staleness.Replacement, logAttributes ...any) error {
	return e.transaction.applyDecision(decision, replaced, logAttributes...)
}

func (e decisionExecutor) AddCutOffSave(draft *record.Draft, user, detail string) {
	e.transaction.addCutOffSave(draft, user, detail)
}

func (e decisionExecutor) FindLiveSuccessor(directoryID uint64) (uint64, error) {
	return e.transaction.findLiveSuccessor(directoryID)
}

func (e decisionExecutor) RetainEarlierVersion(version *record.Version, name string) *record.Version {
	return e.transaction.retainEarlierVersion(version, name)
}

func (e decisionExecutor) SaveUnlessOpen(client Client, key namespace.Key, document, shown *record.Version) (*record.Version, error) {
	t, v := e.transaction, e.transaction.volume
	if len(v.listFiles(key)) > 0 {
		return nil, nil
	}
	state, err := localstate.GetNameState(t.View, key)
	if err != nil {
		return nil, err
	}
	document.Name, document.Metadata, document.SaveTime = shown.Name, merge.CopyMetadata(shown.Metadata), v.now().UnixNano()
	if state.Served, err = t.SaveEdit(key.DirectoryID, document, shown, t.NewAuthor(client.User, client.GUID)); err != nil {
		return nil, err
	}
	state.LocalSaveId, state.LocalSaveTime = document.SaveId, document.SaveTime
	t.PutNameState(key, state)
	t.onCommit(func() { v.config.Pins.RecordChange(key) })
	t.emit(Event{Kind: EventModified, Path: t.GetChildPath(key.DirectoryID, document.Name), HasNewData: true})
	return state.Served, nil
}
