package importer

import (
	"context"
	"errors"
	"slices"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/retention"
	"sitefs/internal/storage/record"
)

// An update puts an entry object and then publishes its ImportedObject, so an interrupted run can leave only the first.

// newUpdateRecord describes the import of version, whose SaveTime is its object's, as the stored version head.
func (a *adopter) newUpdateRecord(directoryID uint64, version, head *record.Version) *record.ImportedObject {
	imported := namespace.DescribeAdoption(&record.Entry{DirectoryId: directoryID, Version: version})
	if a.index.FormatVersion() >= namespace.FormatVersion4 {
		imported.LineageId = merge.GetDocumentID(head.Metadata)
	}
	return imported
}

// recordInterruptedUpdate returns imported, which may be nil, unless the history of the name shows a later import
// of the key of object. It then publishes and returns the record of that import.
func (a *adopter) recordInterruptedUpdate(ctx context.Context, parent targetDirectory, name string, object listedObject, imported *record.ImportedObject) (_ *record.ImportedObject, err error) {
	directoryID, baseSaveID := parent.id, uint64(0)
	if imported != nil {
		name, baseSaveID = imported.Name, deriveID("save", imported.VersionId, object.Key)
		if directoryID, err = a.selectDirectoryID(imported.DirectoryId, parent); err != nil {
			return nil, err
		}
	}
	findImport := func(key namespace.Key) (*record.Version, error) {
		if found, err := a.findLaterImport(ctx, key, object.Key, baseSaveID); found != nil || err != nil {
			return found, err
		}
		return a.findRemovedImport(ctx, key, newVersion(parent, name, object.ObjectInfo))
	}
	found, err := findImport(namespace.NewKey(directoryID, name))
	if err == nil && found == nil && imported != nil && imported.DirectoryId != directoryID {
		directoryID = imported.DirectoryId
		found, err = findImport(namespace.NewKey(directoryID, name))
	}
	if found == nil {
		return imported, err
	}
	version := namespace.CopyVersion(found)
	if version.SaveTime = imported.GetLastModified(); found.Content.Location.VersionId == object.VersionID {
		version.SaveTime = object.LastModified.UnixNano()
	}
	imported = a.newUpdateRecord(directoryID, version, found)

	return imported, a.client.Publish(ctx, newImportRecord(imported))
}

// findLaterImport returns the last version that an import of objectKey has put at key after baseSaveID, or nil.
func (a *adopter) findLaterImport(ctx context.Context, key namespace.Key, objectKey string, baseSaveID uint64) (*record.Version, error) {
	entry, err := a.index.GetEntry(key)
	if entry.GetGeneration() == 0 || entry.Version.SaveId == baseSaveID {
		return nil, err
	}
	for object, err := range history.ReadEntries(ctx, platform.System{}, a.getEntryStore(), key, entry.VersionId) {
		if errors.Is(err, record.ErrCorrupt) {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, version := range slices.Backward(retention.ListVersions(object.Header)) {
			if version.SaveId == baseSaveID {
				return nil, nil
			}
			if location := version.Content.GetLocation(); location.GetIsAdopted() && version.SaveId == deriveID("save", location.VersionId, objectKey) {
				return version, nil
			}
		}
	}
	return nil, nil
}

// findRemovedImport returns version, with the metadata of its file, if the tombstone at key has removed it, or else nil. The
// object of a tombstone names that save even after the collector has deleted it.
func (a *adopter) findRemovedImport(ctx context.Context, key namespace.Key, version *record.Version) (*record.Version, error) {
	head, err := a.readLastHead(ctx, key)
	removed := head.GetVersion().GetReplaced()
	if err != nil || removed.GetSaveId() != version.SaveId {
		return nil, err
	}
	version.Metadata = removed.Metadata
	return version, nil
}
