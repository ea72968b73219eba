package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/record"
)

// objectUpdate stores another tool's write as a save to a name that has an entry.
type objectUpdate struct {
	*adopter
	// parentID is the directory of the key's prefix, from which version inherits.
	parentID    uint64
	directoryID uint64
	version     *record.Version
	// baseHash is the hash of the version that was imported before, or nil for a new key.
	baseHash   []byte
	baseSaveID uint64
	baseKey    namespace.Key
	// lineageID is the document that got the version that was imported before.
	lineageID uint64
}

func (u objectUpdate) store(ctx context.Context) error {
	if err := u.readWriteTime(ctx, u.version); errors.Is(err, errVersionSkipped) {
		return nil
	} else if err != nil {
		return err
	}
	if err := u.syncIndex(ctx); err != nil {
		return err
	}
	sources, err := u.inheritCurrentDescriptors(newAdoptionRecord(u.parentID, u.version))
	if err == nil {
		err = u.storeVersion(ctx)
	}
	if err != nil {
		return err
	}
	return u.reportChangedSources(sources)
}

func (u objectUpdate) storeVersion(ctx context.Context) error {
	key := namespace.NewKey(u.directoryID, u.version.Name)
	for hasConflict := false; ; {
		entry, err := u.index.GetEntry(key)
		if err != nil {
			return err
		}
		head := entry.GetVersion()
		if head.GetSaveId() == u.version.SaveId {
			return u.client.Publish(ctx, newImportRecord(u.newUpdateRecord(u.directoryID, u.version, head)))
		}
		if directory, err := u.index.GetSubdirectory(key); err != nil {
			return err
		} else if directory != nil { // A save would give it a conflict name.
			u.conflictCount.Add(1)
			restricted, err := u.applyFileAccess(ctx, head)
			if err != nil {
				return err
			}
			return u.adoptAsConflictCopy(ctx, u.directoryID, restricted)
		}
		if namespace.IsLive(head) && !u.hasBaseData(head) && !u.isEarlierImport(head) {
			if !hasConflict {
				hasConflict = true
				u.conflictCount.Add(1)
			}
			restricted, err := u.applyFileAccess(ctx, head)
			if err != nil {
				return err
			}
			// The later save keeps the name, but never against another key's file or one that admits more users.
			if u.baseHash == nil || namespace.IsLater(head, u.version) || u.hasMoreLimits(restricted, head) {
				return u.adoptAsConflictCopy(ctx, u.directoryID, restricted)
			}
			if err := u.storeConflictCopy(ctx, entry); err != nil {
				return err
			}
		}
		version, err := u.succeedHead(ctx, head)
		if err == nil {
			err = u.putVersion(ctx, entry, version)
		}
		if err != nil {
			return err
		}
	}
}

// hasMoreLimits reports whether a result of applyFileAccess has neither the descriptor of head nor an inherited one like it.
func (u objectUpdate) hasMoreLimits(restricted, head *record.Version) bool {
	expected := head.Metadata.GetSecurityDescriptor()
	if len(expected) == 0 {
		expected = u.version.Metadata.SecurityDescriptor
	}
	return !bytes.Equal(restricted.Metadata.SecurityDescriptor, expected)
}

// hasBaseData reports whether a live head has the data that was imported before, whatever its named streams.
func (u objectUpdate) hasBaseData(head *record.Version) bool {
	return u.baseHash != nil && (bytes.Equal(head.Content.GetHash(), u.baseHash) || namespace.GetDataID(head) == u.baseSaveID)
}

// isEarlierImport reports whether an interrupted run has put head for an earlier write of the same key.
func (u objectUpdate) isEarlierImport(head *record.Version) bool {
	location := head.Content.GetLocation()
	return location.GetIsAdopted() && head.SaveId == deriveID("save", location.VersionId, u.version.Content.Location.Key) && head.SaveTime < u.listingStart.UnixNano()
}

// succeedHead returns the version as a save over head, which keeps the file's identity and security.
func (u objectUpdate) succeedHead(ctx context.Context, head *record.Version) (_ *record.Version, err error) {
	version := namespace.CopyVersion(u.version)
	if !namespace.IsLive(head) && u.baseHash != nil {
		if version, err = u.applyFileAccess(ctx, head); err != nil {
			return nil, err
		}
	}
	// History takes the save time for when the share began to show the version.
	version.SaveTime = max(time.Now().UnixNano(), head.GetSaveTime()+1)
	if namespace.IsLive(head) {
		modified := version.Metadata.WriteTime
		version.Name, version.ConflictOf, version.Metadata = head.Name, head.ConflictOf, merge.CopyMetadata(head.Metadata)
		version.Metadata.WriteTime, version.Metadata.ChangeTime = modified, modified
		if len(head.Metadata.GetSecurityDescriptor()) == 0 && u.index.FormatVersion() >= namespace.FormatVersion5 {
			version.ReplacedDescriptor, err = u.computeInheritedDescriptor(u.directoryID, false)
		}
	}
	return version, err
}

// storeConflictCopy stores the head of entry under the first conflict name that is free or holds it.
func (u objectUpdate) storeConflictCopy(ctx context.Context, entry *record.Entry) error {
	head := namespace.LocateVersion(entry)
	for number := 1; ; {
		version := namespace.CopyVersion(head)
		version.Name, version.ConflictOf, version.RenamedFrom, version.WasStoredWhenRenamed = namespace.ConflictName(head.Name, head.Site, number), head.Name, "", false
		version.Metadata = merge.CopyMetadata(head.Metadata)
		version.Metadata.FileId, version.Metadata.DocumentId = platform.NewID(platform.System{}), 0
		version.Metadata.CopiedDocumentId = merge.GetDocumentID(head.Metadata)
		if u.datesAdoptions { // A restore to an earlier time must not make the copy.
			version.ShownTime = time.Now().UnixNano()
		}
		existing, err := u.index.GetEntry(namespace.NewKey(u.directoryID, version.Name))
		switch {
		case err != nil || namespace.IsLive(existing.GetVersion()) && existing.Version.SaveId == head.SaveId:
			return err
		case namespace.IsLive(existing.GetVersion()):
			number++
		default:
			if err := u.putVersion(ctx, existing, version); err != nil {
				return err
			}
		}
	}
}

// putVersion puts version, whose content is located, on the condition that the head is base. The
// index then shows who won.
func (u objectUpdate) putVersion(ctx context.Context, base *record.Entry, version *record.Version) error {
	content := version.Content
	header := &record.EntryHeader{
		DirectoryId: u.directoryID, Generation: base.GetGeneration() + 1, Nonce: platform.System{}.Uint64(), Head: version,
		ParentSaveId: base.GetVersion().GetSaveId(), Path: u.version.Content.Location.Key,
	}
	if base.GetGeneration() == 0 { // Above any generation that a collected tombstone of the key had.
		header.Generation = u.index.Position() + 1
	}
	if namespace.IsLive(base.GetVersion()) {
		header.Parent = namespace.LocateVersion(base)
	}
	put := feed.EntryPut{
		Intent: &record.Intent{DirectoryId: u.directoryID, Name: version.Name, ExpectedEtag: base.GetEtag(), BaseGeneration: base.GetGeneration()},
		Key:    namespace.NewKey(u.directoryID, version.Name).ObjectKey(), IsBackground: true,
	}
	if content.Location.GetIsAdopted() {
		header.Manifests = []*record.Manifest{{Hash: content.Hash, Size: content.Size, Adopted: content.Location}}
	} else {
		put.CopiedContents, version.Content = []*record.Content{content}, &record.Content{Size: content.Size, Hash: content.Hash}
	}
	put.Object = record.EncodeEntryObject(header, nil)
	if err := u.client.CommitEntry(ctx, put); err != nil {
		return fmt.Errorf("store %q for key %q: %w", version.Name, u.version.Content.Location.Key, err)
	}
	return nil
}
