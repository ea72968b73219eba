package verifier

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
)

// A key of Config.KV is a table byte and an object key.
const (
	tableChecked  = "c" // The version ID of a live entry.
	tablePacks    = "p" // The size of a pack.
	tableSuspects = "s" // A suspect, as JSON. The key also has the kind.
)

// suspect is a finding that stands only if the name has not changed meanwhile.
type suspect struct {
	stored.Finding
	Key        namespace.Key
	Generation uint64
	// IsUnindexed means that Generation is that of a current object which the index did not have.
	IsUnindexed, IsTombstone bool
	// IsEarlier means that Version was not current when it was checked.
	IsEarlier bool
	// Version is the encoded version whose located content is damaged. Only KindContent has it.
	Version []byte
}

func (v *Verifier) setRow(key string, value []byte) error {
	var batch kv.Batch
	batch.Set([]byte(key), value)
	return v.config.KV.Write(&batch)
}

func (v *Verifier) addSuspect(added suspect) error {
	value, err := json.Marshal(added)
	return cmp.Or(err, v.setRow(fmt.Sprint(tableSuspects, added.Key.ObjectKey(), added.IsUnindexed, added.Subject), value))
}

// listPacks follows the loading of the index, so it finds every pack that the index names.
func (v *Verifier) listPacks(ctx context.Context) error {
	return objectstore.VisitKeys(ctx, platform.System{}, v.volume.Store, record.PackPrefix, concurrency, func(_ context.Context, versions []objectstore.ObjectInfo) error {
		if versions[0].IsDeleteMarker {
			return nil
		}
		v.updateProgress(func(progress *Progress) { progress.PackCount++ })
		return v.setRow(tablePacks+versions[0].Key, binary.BigEndian.AppendUint64(nil, uint64(versions[0].Size)))
	})
}

func (v *Verifier) checkFiles(ctx context.Context) error {
	root, err := v.volume.FindNode("")
	if err != nil {
		return err
	}
	err = v.volume.Walk(ctx, root, func(node *stored.Node) error {
		if node.Entry != nil {
			v.updateProgress(func(progress *Progress) { progress.TotalCount++ })
		}
		return nil
	})
	if err != nil {
		v.repairs.IsIndexUnreliable = true
		return v.reportDamage(KindSnapshot, "snapshots/latest", err)
	}
	workerCount := concurrency
	if v.config.ReadsContent {
		workerCount = contentConcurrency
	}
	if err := v.checkReportedVersions(ctx); err != nil {
		return err
	}
	return stored.RunWorkers(ctx, workerCount, func(ctx context.Context, submit func(stored.Node)) error {
		return v.volume.Walk(ctx, root, func(node *stored.Node) error {
			if node.Entry != nil {
				submit(*node)
			}
			return nil
		})
	}, v.checkFile)
}

func (v *Verifier) checkFile(ctx context.Context, node stored.Node) error {
	defer v.updateProgress(func(progress *Progress) { progress.FileCount++ })
	entry, key := node.Entry, namespace.GetEntryKey(node.Entry)
	source, versionID, err := v.findHeader(ctx, entry)
	kind := KindEntry
	if err == nil {
		kind, err = KindContent, v.checkContent(ctx, node.Path, namespace.LocateVersion(entry).Content, source)
	}
	if stored.IsDamage(err) {
		found := suspect{Finding: stored.Finding{Kind: kind, Subject: node.Path, Detail: err.Error()}, Key: key, Generation: entry.Generation}
		if kind == KindContent {
			found.Version = record.Encode(namespace.LocateVersion(entry))
		}
		err = v.addSuspect(found)
	}
	if err != nil || entry.Generation == 0 {
		return err
	}
	return v.setRow(tableChecked+key.ObjectKey(), []byte(versionID))
}

// findHeader finds the version that holds entry, whose ID is another in a copy of the bucket. It returns
// the source of the content if that object has it, with a payload only if Config.ReadsContent is set.
func (v *Verifier) findHeader(ctx context.Context, entry *record.Entry) (source stored.Source, foundID string, err error) {
	if entry.Generation == 0 {
		return source, "", nil
	}
	foundID = entry.VersionId
	objectKey := namespace.GetEntryKey(entry).ObjectKey()
	err = objectstore.ReadWithFallback(ctx, platform.System{}, v.volume.Store, objectKey, entry.VersionId, stored.IsDamage, func(versionID string) (err error) {
		var object history.StoredEntry
		if v.config.ReadsContent {
			object, source.Payload, err = v.volume.ReadEntryObject(ctx, objectKey, versionID)
		} else {
			object, err = history.ReadEntry(ctx, v.volume.Store, objectKey, versionID)
		}
		if err == nil {
			source.Manifest, err = checkHeader(entry, object)
		}
		if err == nil {
			foundID = object.VersionID
		}
		return err
	})
	return source, foundID, err
}

// checkHeader compares entry with object, and returns the manifest of the content if object has it.
func checkHeader(entry *record.Entry, object history.StoredEntry) (*record.Manifest, error) {
	key, content := namespace.GetEntryKey(entry), entry.Version.Content
	header := object.Header
	hasWrongETag := object.VersionID == entry.VersionId && object.ETag != entry.Etag
	if hasWrongETag || header.Generation != entry.Generation || header.Head.SaveId != entry.Version.SaveId ||
		namespace.NewKey(header.DirectoryId, header.Head.Name) != key || !bytes.Equal(header.Head.Content.GetHash(), content.GetHash()) {
		return nil, fmt.Errorf("%w: %s has ETag %s, generation %d and save %016x, but the feed has %s, %d and %016x", record.ErrCorrupt,
			key.ObjectKey(), object.ETag, header.Generation, header.Head.SaveId, entry.Etag, entry.Generation, entry.Version.SaveId)
	}
	if content.GetLocation() == nil && content.GetSize() > 0 {
		return stored.FindManifest(header, content)
	}
	return nil, nil
}

func (v *Verifier) checkContent(ctx context.Context, path string, content *record.Content, source stored.Source) (err error) {
	if source.Manifest == nil {
		if source, err = v.volume.LoadSource(ctx, content); err != nil {
			return err
		}
	}
	if adopted := source.Manifest.Adopted; adopted != nil && v.config.ChecksCopyability {
		if err := v.checkCopyability(ctx, path, adopted); err != nil {
			return err
		}
	}
	return v.checkSource(ctx, source)
}

func (v *Verifier) checkSource(ctx context.Context, source stored.Source) error {
	if v.config.ReadsContent {
		return v.readContent(ctx, source)
	}
	manifest := source.Manifest
	if manifest.Adopted != nil {
		_, err := v.volume.ReadAdopted(ctx, manifest, 0, 1)
		return err
	}
	packSizes := map[string]int64{}
	for _, chunk := range manifest.Chunks {
		if len(chunk.PackId) > 0 {
			packSizes[string(chunk.PackId)] = max(packSizes[string(chunk.PackId)], chunk.Offset+chunk.StoredSize)
		}
	}
	for packID, expectedSize := range packSizes {
		key := record.FormatPackKey([]byte(packID))
		row, err := v.config.KV.Get([]byte(tablePacks + key))
		if err != nil {
			return err
		}
		if row == nil {
			return fmt.Errorf("%s: %w", key, objectstore.ErrNotFound)
		}
		if size := int64(binary.BigEndian.Uint64(row)); size < expectedSize {
			return fmt.Errorf("%w: %s has %d bytes, expected at least %d", record.ErrCorrupt, key, size, expectedSize)
		}
	}
	return nil
}

// checkCopyability reports an adopted version that is not current, since a copy has only current versions.
// It compares version IDs, so it also finds the overwrites that a copy cannot recognize by size or ETag.
func (v *Verifier) checkCopyability(ctx context.Context, path string, adopted *record.Location) error {
	current, err := v.volume.Bucket.Get(ctx, adopted.Key, objectstore.GetOptions{Length: 1})
	if errors.Is(err, objectstore.ErrInvalidRange) { // The current version is empty.
		current, err = v.volume.Bucket.Get(ctx, adopted.Key, objectstore.GetOptions{})
	}
	isDeleted := errors.Is(err, objectstore.ErrNotFound)
	if err == nil {
		err = v.checkListability(ctx, path, adopted.Key)
	}
	if err == nil && current.LastModified.Before(v.config.BackupInstant) && v.config.BackupListing.Omits(adopted.Key, current.VersionID) {
		v.report(KindImport, path, "key %q was undeleted or rolled back during the backup, which may lack this file (%s): repeat the backup",
			adopted.Key, bucketcopy.DescribeVersion(adopted.Key, adopted.VersionId))
		return nil
	}
	if !isDeleted && (err != nil || current.VersionID == adopted.VersionId) {
		return err
	}
	// If this bucket is a copy itself, the imported version has another ID here.
	imported, err := v.volume.Bucket.Get(ctx, adopted.Key, objectstore.GetOptions{VersionID: adopted.VersionId, ETagHash: adopted.EtagHash, Length: 1})
	switch description := bucketcopy.DescribeVersion(adopted.Key, adopted.VersionId); {
	case err != nil:
		return fmt.Errorf("read imported object %q version %q (%s): %w", adopted.Key, adopted.VersionId, description, err)
	case isDeleted:
		v.report(KindImport, path, "key %q was deleted, so a copy would lack this file (%s): remove the delete marker, or save the file again", adopted.Key, description)
	case imported.VersionID != current.VersionID:
		v.report(KindImport, path, "key %q was overwritten, so a copy would have other bytes (%s): run `sitefs import`, and if this finding stays, save the file again", adopted.Key, description)
	}
	return nil
}

func (v *Verifier) readContent(ctx context.Context, source stored.Source) error {
	reader, err := v.volume.OpenContent(ctx, source, 0, source.Manifest.Size)
	if err != nil {
		return err
	}
	defer reader.Close()
	sizeBytes, err := io.Copy(io.Discard, reader)
	v.updateProgress(func(progress *Progress) { progress.ReadBytes += sizeBytes })
	return err
}

// checkHeads finds the current entry objects that the feed does not account for.
func (v *Verifier) checkHeads(ctx context.Context) error {
	return objectstore.VisitKeys(ctx, platform.System{}, v.volume.Store, record.EntryPrefix, concurrency, func(ctx context.Context, versions []objectstore.ObjectInfo) error {
		head := versions[0]
		if checkedID, err := v.config.KV.Get([]byte(tableChecked + head.Key)); err != nil || string(checkedID) == head.VersionID {
			return err
		}
		if head.IsDeleteMarker {
			return v.reportWrongHead(ctx, head, "the current version is a delete marker, which sitefs never writes")
		}
		object, err := history.ReadEntry(ctx, v.volume.Store, head.Key, head.VersionID)
		if errors.Is(err, objectstore.ErrNotFound) { // It was replaced and collected since the listing.
			return nil
		}
		if stored.IsDamage(err) {
			return v.reportWrongHead(ctx, head, "%v", err)
		} else if err != nil {
			return err
		}
		header := object.Header
		key := namespace.NewKey(header.DirectoryId, header.Head.Name)
		entry, err := v.volume.Index.GetEntry(key)
		switch {
		case err != nil || entry.GetVersionId() == head.VersionID:
		case key.ObjectKey() != head.Key:
			return v.reportWrongHead(ctx, head, "the object is for %q, whose key is %s", header.Path, key.ObjectKey())
		case header.Generation == entry.GetGeneration() && header.Head.SaveId == entry.GetVersion().GetSaveId():
			return v.checkRepeatedHead(ctx, head, entry)
		case feed.PrecedesAdoption(namespace.NewEntry(header, head.ETag, head.VersionID), entry):
		case header.Generation <= entry.GetGeneration():
			return v.reportWrongHead(ctx, head, "the current object of %q is version %q of generation %d, but the feed has version %q of generation %d",
				header.Path, head.VersionID, header.Generation, entry.VersionId, entry.Generation)
		default:
			detail := fmt.Sprintf("generation %d of %q is stored, but the feed has neither its outcome nor an intent", header.Generation, header.Path)
			return v.addSuspect(suspect{
				Finding: stored.Finding{Kind: KindEntry, Subject: head.Key, Detail: detail},
				Key:     key, Generation: header.Generation, IsUnindexed: true, IsTombstone: header.Head.IsTombstone,
			})
		}
		return err
	})
}

// checkRepeatedHead checks head, the current object of entry under another version ID. The bucket is a copy, or the object
// has been put again. A copy of the bucket would then get only head.
func (v *Verifier) checkRepeatedHead(ctx context.Context, head objectstore.ObjectInfo, entry *record.Entry) error {
	if !namespace.IsLive(entry.Version) || head.ETag == entry.Etag {
		return nil
	}
	var bodies [2][]byte
	for index, versionID := range []string{entry.VersionId, head.VersionID} {
		object, err := v.volume.Store.Get(ctx, head.Key, objectstore.GetOptions{VersionID: versionID})
		if errors.Is(err, objectstore.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		bodies[index] = object.Body
	}
	if bytes.Equal(bodies[0], bodies[1]) {
		return nil
	}
	return v.reportWrongHead(ctx, head, "the current version %q has other bytes than version %q, which the feed has", head.VersionID, entry.VersionId)
}

// confirmSuspects catches up, and reports the suspects that later saves do not explain.
func (v *Verifier) confirmSuspects(ctx context.Context) error {
	if err := v.volume.CatchUp(ctx); err != nil && !stored.IsDamage(err) {
		return err
	}
	intents, err := v.volume.Index.ListOpenIntents()
	if err != nil {
		return err
	}
	hasIntent := map[namespace.Key]bool{}
	for _, intent := range intents {
		hasIntent[namespace.NewKey(intent.DirectoryId, intent.Name)] = true
	}
	scanErr := v.config.KV.Scan([]byte(tableSuspects), kv.PrefixEnd([]byte(tableSuspects)), func(_, value []byte) bool {
		var found suspect
		var entry *record.Entry
		if err = json.Unmarshal(value, &found); err == nil {
			entry, err = v.volume.Index.GetEntry(found.Key)
		}
		isExplained := found.IsEarlier || entry == nil || entry.Generation > found.Generation
		if found.IsUnindexed { // The collector removes a tombstone from the index and leaves its object.
			isExplained = entry.GetGeneration() >= found.Generation || hasIntent[found.Key] || entry == nil && found.IsTombstone
		} else if !isExplained && hasIntent[found.Key] { // A copy has only the later object, whose outcome will follow.
			head, _ := history.ReadEntry(ctx, v.volume.Store, found.Key.ObjectKey(), "")
			isExplained = head.Header.GetGeneration() > found.Generation
		}
		if err == nil && !isExplained {
			v.report(found.Kind, found.Subject, "%s", found.Detail)
			err = v.planRepair(ctx, found, entry)
		} else if err == nil && found.Version != nil {
			err = v.confirmEarlierVersion(ctx, found)
		}
		return err == nil
	})
	return errors.Join(err, scanErr)
}
