package importer

import (
	"bytes"
	"context"
	"fmt"

	"sitefs/internal/feed"
	"sitefs/internal/merge"
	"sitefs/internal/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/record"
)

// objectUpdate stores another tool's write as a save to a name that has an entry.
type objectUpdate struct {
	*adopter
	directoryID uint64
	version     *record.Version
	// baseHash is the hash of the version that was imported before, or nil for a new key.
	baseHash   []byte
	baseSaveID uint64
}

func (u objectUpdate) store(ctx context.Context) error {
	if err := u.readWriteTime(ctx, u.version); err != nil {
		return err
	}
	key := namespace.NewKey(u.directoryID, u.version.Name)
	for hasConflict := false; ; {
		entry, err := u.index.GetEntry(key)
		if err != nil {
			return err
		}
		head := entry.GetVersion()
		if head.GetSaveId() == u.version.SaveId {
			return u.client.Publish(ctx, newImportRecord(namespace.DescribeAdoption(&record.Entry{DirectoryId: u.directoryID, Version: u.version})))
		}
		if namespace.IsLive(head) && !u.hasBaseData(head) {
			if !hasConflict {
				hasConflict = true
				u.conflictCount.Add(1)
			}
			// The later save keeps the name, but never against another key's file.
			if u.baseHash == nil || namespace.IsLater(head, u.version) {
				return u.adoptAsConflictCopy(ctx, u.directoryID, u.withAccessOf(head))
			}
			if err := u.storeConflictCopy(ctx, entry); err != nil {
				return err
			}
		}
		version, err := u.succeedHead(head)
		if err == nil {
			err = u.putVersion(ctx, entry, version)
		}
		if err != nil {
			return err
		}
	}
}

// hasBaseData reports whether a live head has the data that was imported before, whatever its named streams.
func (u objectUpdate) hasBaseData(head *record.Version) bool {
	return u.baseHash != nil && (bytes.Equal(head.Content.GetHash(), u.baseHash) || namespace.GetDataID(head) == u.baseSaveID)
}

// withAccessOf returns the version with the permissions of file, which may be nil. An object of a new key
// is no version of file, so it gets only those that its directory gives too.
func (u objectUpdate) withAccessOf(file *record.Version) *record.Version {
	metadata := merge.CopyMetadata(u.version.Metadata)
	if descriptor := file.GetMetadata().GetSecurityDescriptor(); u.baseHash == nil {
		metadata.SecurityDescriptor = merge.Restrict(metadata.SecurityDescriptor, descriptor)
	} else if len(descriptor) > 0 {
		metadata.SecurityDescriptor = descriptor
	}
	return namespace.WithMetadata(u.version, metadata)
}

// findLastFile follows the renames of the file that has left a name, and returns its last version or nil.
// tombstone may be nil.
func (u objectUpdate) findLastFile(tombstone *record.Version) (*record.Version, error) {
	file := tombstone.GetReplaced()
	for isVisited := (map[namespace.Key]bool{}); tombstone.GetMovedTo() != nil; {
		key := namespace.GetNameKey(tombstone.MovedTo)
		entry, err := u.index.GetEntry(key)
		renamed := namespace.GetLastLive(entry.GetVersion())
		if isVisited[key] || renamed == nil || file != nil && !merge.IsSameDocument(file.Metadata, renamed.Metadata) {
			return file, err
		}
		isVisited[key], file, tombstone = true, renamed, entry.Version
	}
	return file, nil
}

// succeedHead returns the version as a save over head, which keeps the file's identity and security.
func (u objectUpdate) succeedHead(head *record.Version) (*record.Version, error) {
	version := namespace.CopyVersion(u.version)
	if !namespace.IsLive(head) && u.baseHash != nil {
		file, err := u.findLastFile(head)
		if err != nil {
			return nil, err
		}
		version = u.withAccessOf(file)
	}
	version.SaveTime = max(version.SaveTime, head.GetSaveTime()+1)
	if namespace.IsLive(head) {
		modified := version.Metadata.WriteTime
		version.Name, version.ConflictOf, version.Metadata = head.Name, head.ConflictOf, merge.CopyMetadata(head.Metadata)
		version.Metadata.WriteTime, version.Metadata.ChangeTime = modified, modified
	}
	return version, nil
}

// storeConflictCopy stores the head of entry under the first conflict name that is free or holds it.
func (u objectUpdate) storeConflictCopy(ctx context.Context, entry *record.Entry) error {
	head := namespace.LocateVersion(entry)
	for number := 1; ; {
		version := namespace.CopyVersion(head)
		version.Name, version.ConflictOf, version.RenamedFrom, version.WasStoredWhenRenamed = namespace.ConflictName(head.Name, head.Site, number), head.Name, "", false
		version.Metadata = merge.CopyMetadata(head.Metadata)
		version.Metadata.FileId, version.Metadata.DocumentId = platform.NewID(platform.System{}), 0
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
