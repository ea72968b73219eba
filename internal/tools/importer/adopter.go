package importer

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// recordsPerPublish is about 8 MB. One group is in the feed while the next is built.
	recordsPerPublish = 30_000
	updateConcurrency = 64

	// directoryKeyPrefix keeps the ImportedObject of a directory apart from those of files.
	directoryKeyPrefix = "\x00"

	attributeDirectory = 0x10
	attributeArchive   = 0x20
)

// adopter compares the inventory with the namespace and publishes the differences.
type adopter struct {
	*Importer
	index        *index.Index
	client       *feed.Client
	listingStart time.Time
	origin       bucketcopy.Origin
	copyManifest *bucketcopy.Manifest
	records      []*record.Record
	// datesAdoptions is unset in the import that fills an empty share, whose history is that of its objects.
	datesAdoptions bool
	// publishes runs one group at a time, which keeps a directory ahead of its files.
	publishes, updates *errgroup.Group
	fail               context.CancelCauseFunc
}

func newAdopter(importer *Importer, index *index.Index, client *feed.Client, listingStart time.Time) *adopter {
	return &adopter{Importer: importer, index: index, client: client, listingStart: listingStart}
}

func (a *adopter) adoptInventory(ctx context.Context) error {
	if err := objectstore.Retry(ctx, platform.System{}, a.readOrigin); err != nil {
		return err
	}
	children, err := a.index.ListChildren(namespace.RootID, "", 1)
	if err != nil {
		return err
	}
	a.datesAdoptions = len(children) > 0 && a.index.FormatVersion() >= namespace.FormatVersion3
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	a.publishes, a.updates, a.fail = new(errgroup.Group), new(errgroup.Group), cancel
	a.publishes.SetLimit(1)
	a.updates.SetLimit(updateConcurrency)
	if err := a.walkInventory(ctx, a); err != nil {
		cancel(err)
	}
	a.flushRecords(ctx)
	_, _ = a.publishes.Wait(), a.updates.Wait() // The tasks report through fail.
	return context.Cause(ctx)
}

func (a *adopter) readOrigin(ctx context.Context) error {
	bucket := &bucketcopy.Bucket{Store: a.config.Bucket, Runtime: platform.System{}, Prefix: a.config.Prefix, Index: a.index}
	if err := bucket.RecordOrigin(ctx); err != nil {
		return err
	}
	store := objectstore.WithPrefix(a.config.Bucket, a.config.Prefix)
	origin, err := bucketcopy.ReadOrigin(ctx, store)
	a.origin = origin
	a.copyManifest = bucketcopy.NewManifest(platform.System{}, objectstore.WithRetries(store, platform.System{}), math.MaxInt)
	return err
}

// startTask blocks while group is at its limit. An error of task ends the import.
func (a *adopter) startTask(group *errgroup.Group, task func() error) {
	group.Go(func() error {
		if err := task(); err != nil {
			a.fail(err)
		}
		return nil
	})
}

func (a *adopter) addRecord(ctx context.Context, change *record.Record) {
	if a.records = append(a.records, change); len(a.records) >= recordsPerPublish {
		a.flushRecords(ctx)
	}
}

func (a *adopter) flushRecords(ctx context.Context) {
	if records := a.records; ctx.Err() == nil {
		a.records = nil
		a.startTask(a.publishes, func() error {
			records, err := a.storeAtCollectedNames(ctx, records)
			if err == nil {
				records, err = a.readWriteTimes(ctx, records)
			}
			if err != nil || len(records) == 0 {
				return err
			}
			if err := a.syncIndex(ctx); err != nil {
				return err
			}
			sources, err := a.inheritCurrentDescriptors(records...)
			if err == nil {
				err = a.publishAdoptions(ctx, records...)
			}
			if err != nil {
				return err
			}
			return a.reportChangedSources(sources)
		})
	}
}

// publishAdoptions publishes records, after giving the adoptions among them the current time.
func (a *adopter) publishAdoptions(ctx context.Context, records ...*record.Record) error {
	now := time.Now().UnixNano()
	for _, change := range records {
		if adoption := change.GetAdoption(); adoption != nil && a.datesAdoptions {
			adoption.Version.ShownTime = now
		}
	}
	return a.client.Publish(ctx, records...)
}

func newImportRecord(imported *record.ImportedObject) *record.Record {
	return &record.Record{Kind: &record.Record_ImportedObject{ImportedObject: imported}}
}

func newAdoptionRecord(directoryID uint64, version *record.Version) *record.Record {
	return &record.Record{Kind: &record.Record_Adoption{Adoption: &record.Entry{DirectoryId: directoryID, Version: version}}}
}

func newMetadata(fileID uint64, attributes uint32, descriptor []byte, modified time.Time) *record.Metadata {
	fileTime := namespace.ConvertToFileTime(modified.UnixNano())
	return &record.Metadata{
		FileId: fileID, Attributes: attributes, SecurityDescriptor: descriptor,
		CreationTime: fileTime, AccessTime: fileTime, WriteTime: fileTime, ChangeTime: fileTime,
	}
}

func newVersion(parent targetDirectory, name string, object objectstore.ObjectInfo) *record.Version {
	saveID := deriveID("save", object.VersionID, object.Key)
	return &record.Version{
		SaveId: saveID, Name: name, Site: Site, SaveTime: object.LastModified.UnixNano(),
		Metadata: newMetadata(saveID, attributeArchive, parent.fileDescriptor, object.LastModified),
		Content: &record.Content{
			Size: object.Size, Hash: namespace.HashAdoptedContent(object.Key, object.VersionID),
			Location: &record.Location{Key: object.Key, VersionId: object.VersionID, IsAdopted: true, EtagHash: bucketcopy.HashETag(object.ETag)},
		},
	}
}

// findImported returns what was last imported of objectKey, if anything, and the entry at its own name.
func (a *adopter) findImported(key namespace.Key, objectKey string) (*record.ImportedObject, *record.Entry, error) {
	// The entry is read first: the apply function adds the record when it replaces an adoption.
	entry, err := a.index.GetEntry(key)
	if err != nil {
		return nil, nil, err
	}
	imported, err := a.index.GetImportedObject(objectKey)
	if imported == nil && entry != nil && entry.Generation == 0 && entry.Version.Content.GetLocation().GetKey() == objectKey {
		imported = namespace.DescribeAdoption(entry)
	}
	return imported, entry, err
}

// isCopiedVersion reports whether object, whose key was imported before, is only the copy of what was
// imported. Taking it for a new write would undo every later edit and delete of the file.
func (a *adopter) isCopiedVersion(ctx context.Context, object listedObject, imported *record.ImportedObject, entry *record.Entry) (_ bool, err error) {
	if !a.origin.IsCopy || imported == nil || imported.VersionId == object.VersionID {
		return false, nil
	}
	if content := entry.GetVersion().GetContent(); content.GetLocation().GetKey() == object.Key && content.Size != object.Size {
		return false, nil
	}
	deleted := entry.GetVersion().GetReplaced().GetContent()
	if bytes.Equal(deleted.GetHash(), namespace.HashAdoptedContent(object.Key, imported.VersionId)) && deleted.Size != object.Size {
		return false, nil
	}
	versions := []objectstore.ObjectInfo{object.ObjectInfo}
	if object.hasOlderVersion {
		if versions, err = objectstore.ListKeyVersions(ctx, platform.System{}, a.config.Bucket, object.Key); err != nil {
			return false, err
		}
	}
	copied, isFound := a.origin.SelectCopiedVersion(versions, imported)
	if !isFound || copied.VersionID != object.VersionID {
		return false, nil
	}
	if !bucketcopy.IsSameETag(imported.EtagHash, bucketcopy.HashETag(object.ETag)) {
		provenance, err := a.copyManifest.GetProvenance(ctx, a.origin, object.Key, imported.VersionId)
		if err != nil || provenance == bucketcopy.ProvenanceNotCopied {
			return false, err
		}
	}
	// The same bytes, written again in this bucket, can have the imported ETag although their copy has another.
	others := slices.DeleteFunc(versions, func(version objectstore.ObjectInfo) bool { return version.VersionID == object.VersionID })
	_, hasOtherCopy := a.origin.SelectCopiedVersion(others, imported)
	return !hasOtherCopy || object.LastModified.Unix() <= a.origin.CompletionTime.Unix(), nil
}

func (a *adopter) adoptObject(ctx context.Context, parent targetDirectory, name string, object listedObject) (err error) {
	var imported *record.ImportedObject
	var entry *record.Entry
	if !parent.isNew {
		if imported, entry, err = a.findImported(namespace.NewKey(parent.id, name), object.Key); err != nil {
			return err
		}
	}
	isCopied, err := a.isCopiedVersion(ctx, object, imported, entry)
	if err != nil {
		return err
	}
	// The listing may be older than another run's import.
	isUnchanged := imported != nil && (imported.VersionId == object.VersionID || isCopied ||
		imported.LastModified > max(a.listingStart.UnixNano(), object.LastModified.UnixNano()))
	if !isUnchanged && (imported != nil || entry.GetGeneration() > 0) {
		if imported, err = a.recordInterruptedUpdate(ctx, parent, name, object, imported); err != nil {
			return err
		}
		isUnchanged = imported.GetVersionId() == object.VersionID
	}
	if imported.GetVersionId() == object.VersionID && a.origin.IsOverwritten(imported.EtagHash, object.Version, object.LastModified) {
		a.reportProblem(FindingOverwritten, object.Key, "the imported version was overwritten while versioning was suspended: write the key again, and import again")
		return nil
	}
	if isUnchanged {
		a.unchangedCount.Add(1)
		return nil
	}
	if err := parent.makeIfDeferred(); err != nil {
		return err
	}
	update := objectUpdate{adopter: a, parentID: parent.id, directoryID: parent.id, version: newVersion(parent, name, object.ObjectInfo)}
	if imported != nil {
		a.changedCount.Add(1)
		if update.directoryID, err = a.selectDirectoryID(imported.DirectoryId, parent); err != nil {
			return err
		}
		update.version.Name, update.baseKey = imported.Name, namespace.NewKey(imported.DirectoryId, imported.Name)
		update.baseHash, update.baseSaveID = namespace.HashAdoptedContent(object.Key, imported.VersionId), deriveID("save", imported.VersionId, object.Key)
		update.lineageID = cmp.Or(imported.LineageId, update.baseSaveID)
	} else if a.newCount.Add(1); entry.GetGeneration() == 0 {
		a.addRecord(ctx, newAdoptionRecord(parent.id, update.version))
		return nil
	}
	a.startTask(a.updates, func() error { return update.store(ctx) })
	return nil
}
