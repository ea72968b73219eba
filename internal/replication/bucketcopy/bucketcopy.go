// Package bucketcopy finds adopted objects in a bucket that was copied object by object, which gives
// every object a new version ID.
//
// An adopted object has no hash. In the original bucket, any other version of its key has other bytes
// and must never be served in its place. In a copy, the copied version is the one with the imported ETag
// or, if ETags cannot be compared, the one that the last complete backup left, provided that its Manifest
// lists the imported version.
package bucketcopy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const manifestCacheBytes = 32 << 20

// Bucket is a whole bucket whose Get finds the adopted versions of plain keys in a copy too.
type Bucket struct {
	objectstore.Store
	Runtime platform.Runtime
	// Prefix is the part of the bucket that sitefs writes.
	Prefix string
	// Index must be set before the first request.
	Index *index.Index

	// copiedIDs maps a key and its adopted version ID to the ID in this bucket.
	copiedIDs    kv.Cache[[2]string, string]
	manifest     *Manifest
	manifestOnce sync.Once
}

// Get implements objectstore.Store. The caller checks the object's size.
func (b *Bucket) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	adopted := [2]string{key, options.VersionID}
	copiedID, isKnown := b.copiedIDs.Get(adopted)
	if !isKnown {
		object, err := b.Store.Get(ctx, key, options)
		if err == nil && options.VersionID == nullVersionID {
			if err := b.checkNullVersion(ctx, options.ETagHash, object); err != nil {
				return objectstore.Object{}, err
			}
		}
		if options.VersionID == "" || !errors.Is(err, objectstore.ErrNotFound) {
			return object, err
		}
		if copiedID, err = b.findCopiedID(ctx, key, options, err); err != nil {
			return object, err
		}
		b.copiedIDs.Set(adopted, copiedID, len(key)+2*len(copiedID))
	}
	options.VersionID = copiedID
	return b.Store.Get(ctx, key, options)
}

// findCopiedID returns notFoundErr if no version of key can be a copy of options.VersionID.
func (b *Bucket) findCopiedID(ctx context.Context, key string, options objectstore.GetOptions, notFoundErr error) (string, error) {
	origin, originErr := ReadOrigin(ctx, objectstore.WithPrefix(b.Store, b.Prefix))
	imported, indexErr := b.Index.GetImportedObject(key)
	if err := errors.Join(originErr, indexErr); err != nil {
		return "", err
	}
	if origin.IsOriginal {
		return "", notFoundErr
	}
	versions, err := objectstore.ListKeyVersions(ctx, b.Runtime, b.Store, key)
	if err != nil {
		return "", err
	}
	requested := &record.ImportedObject{Key: key, VersionId: options.VersionID, EtagHash: options.ETagHash}
	if imported.GetVersionId() == options.VersionID {
		requested.LastModified = imported.LastModified
	}
	copied, isFound := origin.SelectCopiedVersion(versions, requested)
	if IsSameETag(options.ETagHash, HashETag(copied.ETag)) {
		return copied.VersionID, nil
	}
	b.manifestOnce.Do(func() {
		b.manifest = NewManifest(b.Runtime, objectstore.WithPrefix(b.Store, b.Prefix), manifestCacheBytes)
	})
	provenance, err := b.manifest.GetProvenance(ctx, origin, key, options.VersionID)
	switch {
	case errors.Is(err, ErrNoManifest):
		return "", fmt.Errorf("%w: %w", err, notFoundErr)
	case err != nil:
		return "", err
	case provenance == ProvenanceNotCopied:
		isFound = false
	case provenance == ProvenanceAssumed && imported != nil && imported.VersionId != options.VersionID:
		// A later version was imported. Unless it was written after the copy, it is the one that was copied.
		if err := b.checkVersionExists(ctx, key, imported.VersionId); err != nil {
			return "", err
		}
		copiedImportID, err := b.findCopiedImportID(ctx, origin, imported, copied)
		if err != nil {
			return "", err
		}
		isFound = isFound && (copiedImportID == "" || copiedImportID == options.VersionID)
	}
	if !isFound || copied.VersionID == imported.GetVersionId() {
		return "", fmt.Errorf("the key was overwritten between its import and the copy of the bucket: %w", notFoundErr)
	}
	return copied.VersionID, nil
}

func (b *Bucket) checkVersionExists(ctx context.Context, key, versionID string) error {
	_, err := b.Store.Get(ctx, key, objectstore.GetOptions{VersionID: versionID, Length: 1})
	if errors.Is(err, objectstore.ErrInvalidRange) { // The version is empty.
		return nil
	}
	return err
}

// findCopiedImportID returns the version ID of the import that the name of imported showed when the bucket was copied,
// or "" if that is unknown. copied is the version of its key from that time.
func (b *Bucket) findCopiedImportID(ctx context.Context, origin Origin, imported *record.ImportedObject, copied objectstore.ObjectInfo) (string, error) {
	store, entryKey := objectstore.WithPrefix(b.Store, b.Prefix), namespace.NewKey(imported.DirectoryId, imported.Name).ObjectKey()
	var entry history.StoredEntry
	versions, err := objectstore.ListKeyVersions(ctx, b.Runtime, store, entryKey)
	if err == nil {
		entry, err = history.ReadEntry(ctx, store, entryKey, origin.selectBackupVersion(versions).VersionID)
	}
	if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrArchived) || errors.Is(err, record.ErrCorrupt) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	head := entry.Header.Head
	location := head.Content.GetLocation()
	isImport := location.GetIsAdopted() && location.Key == imported.Key && head.User == "" // A restore or a rename has a user.
	if !isImport || time.Unix(0, head.SaveTime).Unix() >= max(copied.LastModified.Unix(), origin.CompletionTime.Unix()) {
		return "", nil
	}
	// The importer's clock may be behind, but only an import after the copy has its version in this bucket.
	if err := b.checkVersionExists(ctx, location.Key, location.VersionId); !errors.Is(err, objectstore.ErrNotFound) {
		return "", err
	}
	return location.VersionId, nil
}

// DescribeVersion identifies an imported version in the finding that a copy would lack it. The text is part
// of the format, since a copy searches the findings for it.
func DescribeVersion(key, versionID string) string {
	return fmt.Sprintf("imported content %.16x", namespace.HashAdoptedContent(key, versionID))
}

// SelectCopiedVersion returns the one of a key's versions, which are newest first, that can be the copy of
// imported. Its LastModified is 0 if unknown.
func (o Origin) SelectCopiedVersion(versions []objectstore.ObjectInfo, imported *record.ImportedObject) (_ objectstore.ObjectInfo, isFound bool) {
	etagHash, importedTime := imported.EtagHash, time.Unix(0, imported.LastModified)
	// Some responses give times in whole seconds.
	isAfter := func(a, b time.Time) bool { return a.Unix() > b.Unix() }
	candidates := slices.DeleteFunc(slices.Clone(versions), func(version objectstore.ObjectInfo) bool { return !IsSameETag(etagHash, HashETag(version.ETag)) })
	if len(candidates) == 0 && !bytes.Contains(o.findings, []byte(DescribeVersion(imported.Key, imported.VersionId))) {
		candidates = slices.DeleteFunc(slices.Clone(versions), func(version objectstore.ObjectInfo) bool { return isAfter(importedTime, version.LastModified) })
	}
	if len(candidates) == 0 {
		return objectstore.ObjectInfo{}, false
	}
	selected := o.selectBackupVersion(candidates)
	return selected, !o.HasOtherBytes(etagHash, HashETag(selected.ETag))
}

// selectBackupVersion returns the one of versions, which are newest first, that was current at CompletionTime, or else the oldest.
func (o Origin) selectBackupVersion(versions []objectstore.ObjectInfo) objectstore.ObjectInfo {
	for _, version := range versions {
		if version.LastModified.Unix() <= o.CompletionTime.Unix() {
			return version
		}
	}
	return versions[len(versions)-1]
}
