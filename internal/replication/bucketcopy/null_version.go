package bucketcopy

import (
	"context"
	"fmt"
	"time"

	"sitefs/internal/storage/objectstore"
)

// nullVersionID is the ID of every version that is written while versioning is off, so it does not identify the bytes.
const nullVersionID = "null"

// IsOverwritten reports whether version, which has the ID of the one that was imported with importedHash, has replaced that.
func (o Origin) IsOverwritten(importedHash uint32, version objectstore.Version, modified time.Time) bool {
	if version.VersionID != nullVersionID || !isOtherETag(importedHash, version.ETag) {
		return false
	}
	// A copy into a bucket without versioning has this ID too, and may have another ETag.
	isAfterCopy := !o.CompletionTime.IsZero() && modified.Unix() > o.CompletionTime.Unix()
	return !o.IsCopy || isAfterCopy || o.HasOtherBytes(importedHash, HashETag(version.ETag))
}

func isOtherETag(importedHash uint32, etag string) bool {
	return importedHash != 0 && etag != "" && importedHash != HashETag(etag)
}

// checkNullVersion returns objectstore.ErrNotFound if object has replaced the version that was imported with importedHash.
func (b *Bucket) checkNullVersion(ctx context.Context, importedHash uint32, object objectstore.Object) error {
	if !isOtherETag(importedHash, object.ETag) {
		return nil
	}
	origin, err := ReadOrigin(ctx, objectstore.WithPrefix(b.Store, b.Prefix))
	if err == nil && origin.IsOverwritten(importedHash, objectstore.Version{ETag: object.ETag, VersionID: nullVersionID}, object.LastModified) {
		return fmt.Errorf("the key was overwritten while versioning was suspended: %w", objectstore.ErrNotFound)
	}
	return err
}
