package history

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"sitefs/internal/objectstore"
	"sitefs/internal/record"
)

// findContent returns objectstore.ErrNotFound unless a reader would find an object for stored content.
func (r *Reader) findContent(ctx context.Context, content *record.Content) error {
	location := content.Location
	firstByte := objectstore.GetOptions{VersionID: location.GetVersionId(), ETagHash: location.GetEtagHash(), Length: 1}
	if location.GetIsAdopted() {
		_, err := r.config.Bucket.Get(ctx, location.Key, firstByte)
		return err
	}
	isMiss := func(err error) bool {
		return errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, record.ErrCorrupt)
	}
	return objectstore.ReadWithFallback(ctx, r.config.Runtime, r.config.Store, location.GetKey(), location.GetVersionId(), isMiss, func(versionID string) error {
		if versionID == location.GetVersionId() {
			_, err := r.config.Store.Get(ctx, location.GetKey(), firstByte)
			return err
		}
		stored, err := ReadEntry(ctx, r.config.Store, location.GetKey(), versionID)
		if err == nil && !slices.ContainsFunc(stored.Header.Manifests, func(manifest *record.Manifest) bool { return bytes.Equal(manifest.Hash, content.Hash) }) {
			return objectstore.ErrNotFound
		}
		return err
	})
}
