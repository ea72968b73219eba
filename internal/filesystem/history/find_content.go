package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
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
	var manifest *record.Manifest
	err := objectstore.ReadWithFallback(ctx, r.config.Runtime, r.config.Store, location.GetKey(), location.GetVersionId(), isMiss, func(versionID string) error {
		stored, err := ReadEntry(ctx, r.config.Store, location.GetKey(), versionID)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(stored.Header.Manifests, func(manifest *record.Manifest) bool { return bytes.Equal(manifest.Hash, content.Hash) })
		if index < 0 {
			return objectstore.ErrNotFound
		}
		manifest = stored.Header.Manifests[index]
		return nil
	})
	if err != nil {
		return err
	}
	if manifest.Adopted != nil {
		return r.findContent(ctx, &record.Content{Location: manifest.Adopted})
	}
	return r.findPacks(ctx, manifest)
}

// findPacks reads the last byte that manifest needs of each of its packs.
func (r *Reader) findPacks(ctx context.Context, manifest *record.Manifest) error {
	endOffsets := map[string]int64{}
	for _, chunk := range manifest.Chunks {
		if key := record.FormatPackKey(chunk.PackId); len(chunk.PackId) > 0 {
			endOffsets[key] = max(endOffsets[key], chunk.Offset+chunk.StoredSize)
		}
	}
	keys := slices.Sorted(maps.Keys(endOffsets))
	return platform.ForEach(ctx, r.config.Runtime, len(keys), minParallelReadCount, func(ctx context.Context, index int) error {
		_, err := r.config.Store.Get(ctx, keys[index], objectstore.GetOptions{Offset: endOffsets[keys[index]] - 1, Length: 1})
		if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrInvalidRange) {
			return fmt.Errorf("%w: %s is missing or truncated", record.ErrCorrupt, keys[index])
		}
		return err
	})
}
