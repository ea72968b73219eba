package collector

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// keepPacksOfLiveFiles compares the scan of the entry objects with the index, since a listing cannot show what
// it lacks. It reads the manifest of each file that the scan did not cover, and fails if one is missing.
func (c *Collector) keepPacksOfLiveFiles(ctx context.Context) error {
	err := c.config.Index.VisitFiles(func(entry *record.Entry) error {
		content := entry.Version.Content
		if content.GetSize() == 0 || content.Location.GetIsAdopted() {
			return ctx.Err()
		}
		objectKey, listed := namespace.GetEntryKey(entry).ObjectKey(), &record.EntrySummary{}
		if err := c.getRow(tableListed+objectKey, listed); err != nil || content.Location == nil && listed.Generation == entry.Generation {
			return errors.Join(err, ctx.Err())
		}
		return c.setRow(tableMissing+objectKey, namespace.LocateVersion(entry))
	})
	if err != nil {
		return err
	}
	return c.visitPlan(ctx, tableMissing, func(ctx context.Context, _ string, value []byte) error {
		version := &record.Version{}
		if err := record.Decode(value, version); err != nil {
			return err
		}
		if err := c.keepPacksOfContent(ctx, version.Content); err != nil {
			return fmt.Errorf("read the manifest of file %q (see `sitefs verify --repair`): %w", version.Name, err)
		}
		return nil
	}, nil)
}

func (c *Collector) keepPacksOfContent(ctx context.Context, content *record.Content) error {
	location := content.Location
	return objectstore.ReadWithFallback(ctx, c.config.Runtime, c.config.Store, location.Key, location.VersionId, cache.IsStoredDamage, func(versionID string) error {
		object, err := history.ReadEntry(ctx, c.config.Store, location.Key, versionID)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(object.Header.Manifests, func(manifest *record.Manifest) bool { return bytes.Equal(manifest.Hash, content.Hash) }) {
			return fmt.Errorf("%q version %q lacks content %x: %w", location.Key, versionID, content.Hash, objectstore.ErrNotFound)
		}
		return c.keepPacks(listPackIDs(object.Header))
	})
}
