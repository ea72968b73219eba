package importer

import (
	"context"
	"errors"
	"slices"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// An adoption claims that its name has no entry object. The collector removes a tombstone from the index but
// keeps its object, which would displace an adoption at the first put of that name.

// loadEntry returns the entry of name, or nil if it has no entry object. It publishes a collected tombstone again.
func (a *adopter) loadEntry(ctx context.Context, directoryID uint64, name string) (*record.Entry, error) {
	key := namespace.NewKey(directoryID, name)
	entry, entryErr := a.index.GetEntry(key)
	collection, collectionErr := a.index.GetCollection()
	if err := errors.Join(entryErr, collectionErr); err != nil || entry != nil || collection.GetCollectedGeneration() == 0 {
		return entry, err
	}
	_, err := a.getEntryStore().Get(ctx, key.ObjectKey(), objectstore.GetOptions{})
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	}
	if err == nil {
		err = a.client.SupersedeEntry(ctx, directoryID, name, nil)
	}
	if err != nil {
		return nil, err
	}
	return a.index.GetEntry(key)
}

// readLastHead returns the head of key, or nil. Unlike the index, it has a collected tombstone and the last ACL in it.
func (a *adopter) readLastHead(ctx context.Context, key namespace.Key) (*record.Entry, error) {
	entry, entryErr := a.index.GetEntry(key)
	collection, collectionErr := a.index.GetCollection()
	isComplete := namespace.GetLastLive(entry.GetVersion()) != nil || entry == nil && collection.GetCollectedGeneration() == 0
	if err := errors.Join(entryErr, collectionErr); err != nil || isComplete {
		return entry, err
	}
	object, err := history.ReadEntry(ctx, a.getEntryStore(), key.ObjectKey(), "")
	if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, record.ErrCorrupt) {
		return entry, nil
	} else if err != nil {
		return nil, err
	}
	head := namespace.NewEntry(object.Header, object.ETag, object.VersionID)
	if kept := object.Header.Tombstones; len(kept) == 1 && kept[0].SaveId == head.Version.SaveId {
		head.Version = kept[0]
	}
	return head, nil
}

func (a *adopter) getEntryStore() objectstore.Store {
	return objectstore.WithRetries(objectstore.WithPrefix(a.config.Bucket, a.config.Prefix), platform.System{})
}

// storeAtCollectedNames stores the adoptions whose names have an entry object as saves, and returns the other records.
func (a *adopter) storeAtCollectedNames(ctx context.Context, records []*record.Record) ([]*record.Record, error) {
	if collection, err := a.index.GetCollection(); collection.GetCollectedGeneration() == 0 {
		return records, err
	}
	err := platform.ForEach(ctx, platform.System{}, len(records), metadataConcurrency, func(ctx context.Context, index int) error {
		adoption := records[index].GetAdoption()
		if adoption == nil {
			return nil
		}
		if entry, err := a.loadEntry(ctx, adoption.DirectoryId, adoption.Version.Name); entry.GetGeneration() == 0 {
			return err
		}
		records[index] = nil
		return objectUpdate{adopter: a, parentID: adoption.DirectoryId, directoryID: adoption.DirectoryId, version: adoption.Version}.store(ctx)
	})
	return slices.DeleteFunc(records, func(change *record.Record) bool { return change == nil }), err
}

// adoptAsConflictCopy publishes version at a name that is taken, so it gets the first conflict name without an entry.
func (a *adopter) adoptAsConflictCopy(ctx context.Context, directoryID uint64, version *record.Version) error {
	for number := 1; ; number++ {
		entry, err := a.loadEntry(ctx, directoryID, namespace.ConflictName(version.Name, version.Site, number))
		if err != nil {
			return err
		}
		if entry == nil {
			return a.publishAdoptions(ctx, newAdoptionRecord(directoryID, version))
		}
	}
}
