package collector

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// planSupersededVersions adds the noncurrent versions of one pack to the plan. A pack has several
// versions after a repair, but also after another tool has overwritten or deleted it.
func (c *Collector) planSupersededVersions(versions []objectstore.ObjectInfo) error {
	if len(versions) == 1 {
		return nil
	}
	plan := &record.SupersededPack{}
	if !versions[0].IsDeleteMarker {
		plan.CurrentVersionId = versions[0].VersionID
	}
	for _, version := range slices.Backward(versions[1:]) {
		plan.Versions = append(plan.Versions, &record.CondemnedVersion{VersionId: version.VersionID, Size: version.Size})
	}
	return c.setRow(tableSuperseded+versions[0].Key, plan)
}

// checkSupersededPack removes the noncurrent versions of a pack from the plan unless the current one has
// every chunk that entryVersion names in it. Otherwise they may be the only copy.
func (c *Collector) checkSupersededPack(ctx context.Context, entryVersion objectstore.ObjectInfo, packID []byte) error {
	packKey, plan := record.FormatPackKey(packID), &record.SupersededPack{}
	if err := c.getRow(tableSuperseded+packKey, plan); err != nil || len(plan.Versions) == 0 {
		return err
	}
	err := objectstore.ErrNotFound
	if plan.CurrentVersionId != "" {
		err = c.verifyPackVersion(ctx, entryVersion, packID, plan.CurrentVersionId)
	}
	if err == nil {
		return nil
	}
	c.config.Logger.Warn("keeping every version of a pack whose current version is not verified", "key", packKey, "error", err)
	return errors.Join(c.removePlanRow(tableSuperseded, packID), ctx.Err())
}

func (c *Collector) verifyPackVersion(ctx context.Context, entryVersion objectstore.ObjectInfo, packID []byte, packVersionID string) error {
	entry, entryErr := history.ReadEntry(ctx, c.config.Store, entryVersion.Key, entryVersion.VersionID)
	pack, packErr := c.config.Store.Get(ctx, record.FormatPackKey(packID), objectstore.GetOptions{VersionID: packVersionID})
	if err := errors.Join(entryErr, packErr); err != nil {
		return err
	}
	for _, manifest := range entry.Header.Manifests {
		for _, chunk := range manifest.Chunks {
			if !bytes.Equal(chunk.PackId, packID) {
				continue
			}
			if _, err := chunker.DecodeChunk(pack.Body, 0, chunk); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Collector) deleteSupersededVersions(ctx context.Context, holds holdSet) error {
	return c.visitPlan(ctx, tableSuperseded, func(ctx context.Context, objectKey string, value []byte) error {
		plan := &record.SupersededPack{}
		if err := record.Decode(value, plan); err != nil || holds[record.HashHold(objectKey, "")] {
			return err
		}
		for _, version := range plan.Versions {
			if err := c.deletePackVersion(ctx, objectKey, version); err != nil {
				return err
			}
		}
		return nil
	}, nil)
}
