package vfs

import (
	"context"

	"sitefs/internal/filesystem/fallback"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file gives the fallback.Selector the states of names and the open files.

func (v *Volume) newSelector() *fallback.Selector {
	c := v.config
	return fallback.New(v.lifetime, v.background, fallback.Config{
		Runtime: c.Runtime, Replica: c.Replica, Cache: c.Cache, Pins: c.Pins, Logger: c.Logger,
		States: nameStateStore{v}, Files: openFileTable{v}, RefreshInterval: localstate.RefreshInterval,
		IsStoreReachable: c.IsStoreReachable, IsLinkSilent: c.IsLinkSilent, IsIndexRebuilding: c.IsIndexRebuilding, MarkUsed: c.MarkUsed,
		GetStoreSilence: c.Cache.GetStoreSilence, MaxAwaitedBytes: c.MaxAwaitedBytes,
	})
}

func getDevice(c Client) fallback.Client { return fallback.Client{GUID: c.GUID, User: c.User} }

// nameStateStore implements fallback.StateStore.
type nameStateStore struct{ volume *Volume }

func (s nameStateStore) Read(visit func(*replica.View) error) error { return s.volume.read(visit) }

func (s nameStateStore) PreloadState(key namespace.Key) { s.volume.preloadNameState(key) }

func (s nameStateStore) Sync(ctx context.Context) error { return s.volume.syncRecords(ctx) }

func (nameStateStore) GetState(view *replica.View, key namespace.Key) (*record.NameState, error) {
	return localstate.GetNameState(view, key)
}

func (s nameStateStore) GetSharedState(view *replica.View, key namespace.Key) (*record.NameState, error) {
	return localstate.GetShared[record.NameState](s.volume.localState, view, localstate.MakeKey(localstate.NameTable, key.DirectoryID, key.Name))
}

func (nameStateStore) ScanStates(view *replica.View, start namespace.Key, visit func(namespace.Key, *record.NameState) bool) error {
	return view.ScanLocalRange(localstate.MakeKey(localstate.NameTable, start.DirectoryID, start.Name), []byte{localstate.NameTable + 1}, func(localKey, value []byte) bool {
		state, _ := localstate.Decode[record.NameState](localKey, value) // An open of the name reports the error.
		return visit(localstate.ParseNameKey(localKey), state)
	})
}

func (s nameStateStore) Update(directoryID uint64, change func(fallback.Transaction) error) error {
	return s.volume.updateIn(directoryID, func(t *transaction) error { return change(nameStateTransaction{t}) })
}

func (s nameStateStore) UpdateForRead(directoryID uint64, change func(fallback.Transaction) error) {
	s.volume.updateRecordsIn(directoryID, func(t *transaction) error { return change(nameStateTransaction{t}) })
}

// nameStateTransaction implements fallback.Transaction.
type nameStateTransaction struct{ *transaction }

func (t nameStateTransaction) GetView() *replica.View { return t.View }

func (t nameStateTransaction) PutState(key namespace.Key, state *record.NameState) {
	t.PutRecord(localstate.MakeKey(localstate.NameTable, key.DirectoryID, key.Name), state)
}

func (t nameStateTransaction) PutUsedState(key namespace.Key, state *record.NameState) {
	t.PutNameState(key, state)
}

// openFileTable implements fallback.OpenFiles.
type openFileTable struct{ volume *Volume }

func (f openFileTable) ReservesName(key namespace.Key) bool {
	return f.volume.findFile(key).reservesName()
}

func (f openFileTable) MayFollowAppends(key namespace.Key) bool {
	return f.volume.mayFollowAppends(key)
}

func (f openFileTable) PublishModification(key namespace.Key) {
	f.volume.publishEvent(func(view *replica.View) Event {
		name := key.Name
		if shown, _ := view.Lookup(key); shown.Version != nil {
			name = shown.Version.Name
		}
		return Event{Kind: EventModified, Path: view.GetChildPath(key.DirectoryID, name), Node: f.volume.findFile(key).getID()}
	})
}
