package collector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// collectPacks deletes the old packs that no entry version names.
//
// A gateway names a pack in a new entry only if it uploaded the pack, or fetched an entry version that
// names it, since its last acknowledgement; or if that acknowledgement holds one of them. So once all
// have answered, a pack that the scan does not find and nobody holds can never be named again.
func (c *Collector) collectPacks(ctx context.Context) error {
	c.setPhase(PhaseFindPacks)
	cutoff := c.startTime.Add(-max(c.config.Retention, c.config.MinPackAge))
	var hasPlan atomic.Bool
	err := c.visitKeys(ctx, record.PackPrefix, func(_ context.Context, versions []objectstore.ObjectInfo) error {
		pack := versions[0]
		if !pack.LastModified.Before(cutoff) || !randomKeyPattern.MatchString(pack.Key) {
			return nil
		}
		hasPlan.Store(true)
		if err := c.planSupersededVersions(versions); err != nil {
			return err
		}
		return c.setRow(tablePacks+pack.Key, &record.CondemnedVersion{VersionId: pack.VersionID, Size: pack.Size})
	})
	if err != nil || !hasPlan.Load() {
		return err
	}
	id, holds, err := c.condemn(ctx)
	if err == nil {
		err = c.waitForOpenIntents(ctx, id)
	}
	if err != nil {
		return err
	}
	c.setPhase(PhaseFindPacks)
	if err := c.keepDraftPacks(ctx); err != nil {
		return fmt.Errorf("no pack was deleted: %w", err)
	}
	if err = c.visitKeys(ctx, record.EntryPrefix, c.keepNamedPacks); err == nil {
		err = c.keepPacksOfLiveFiles(ctx)
	}
	if err != nil {
		if errors.Is(err, objectstore.ErrNotFound) { // Another collector would explain it.
			err = errors.Join(err, c.confirmCollection(ctx, id))
		}
		return fmt.Errorf("no pack was deleted: %w", err)
	}
	if err := c.confirmCollection(ctx, id); err != nil {
		return err
	}
	c.setPhase(PhaseDeletePacks)
	if err := c.deleteSupersededVersions(ctx, holds); err != nil {
		return err
	}
	return c.visitPlan(ctx, tablePacks, func(ctx context.Context, objectKey string, value []byte) error {
		if holds[record.HashHold(objectKey, "")] {
			c.updateProgress(func(progress *Progress) { progress.HeldCount++ })
			return nil
		}
		pack := &record.CondemnedVersion{}
		if err := record.Decode(value, pack); err != nil {
			return err
		}
		return c.deletePackVersion(ctx, objectKey, pack)
	}, nil)
}

func (c *Collector) deletePackVersion(ctx context.Context, objectKey string, pack *record.CondemnedVersion) error {
	if err := c.deleteVersion(ctx, objectKey, pack.VersionId); err != nil {
		return err
	}
	c.updateProgress(func(progress *Progress) {
		progress.PackCount++
		progress.DeletedBytes += pack.Size
	})
	return nil
}

// keepNamedPacks removes the packs that versions name from the plan. An unreadable version could
// name any pack, so it is an error.
func (c *Collector) keepNamedPacks(ctx context.Context, versions []objectstore.ObjectInfo) error {
	deleted := &record.CondemnedEntry{} // A dry run has left them in the listing.
	if c.config.IsDryRun {
		if err := c.getRow(tableEntries+versions[0].Key, deleted); err != nil {
			return err
		}
	}
	for _, version := range versions {
		if version.IsDeleteMarker || slices.ContainsFunc(deleted.Versions, func(other *record.CondemnedVersion) bool { return other.VersionId == version.VersionID }) {
			continue
		}
		summary, err := c.loadSummary(ctx, version)
		if errors.Is(err, objectstore.ErrNotFound) && !version.IsLatest {
			continue // An earlier collector's delete has arrived.
		}
		if err != nil {
			return err
		}
		if version.IsLatest {
			if err := c.setRow(tableListed+version.Key, &record.EntrySummary{Generation: summary.Generation}); err != nil {
				return err
			}
		}
		for _, packID := range summary.PackIds {
			if err := errors.Join(c.removePlanRow(tablePacks, packID), c.checkSupersededPack(ctx, version, packID)); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepPacks removes every version of the packs from the plan.
func (c *Collector) keepPacks(packIDs [][]byte) error {
	for _, packID := range packIDs {
		if err := errors.Join(c.removePlanRow(tablePacks, packID), c.removePlanRow(tableSuperseded, packID)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Collector) removePlanRow(table string, packID []byte) error {
	key := table + record.FormatPackKey(packID)
	row, err := c.config.KV.Get([]byte(key))
	if row != nil {
		err = c.setRow(key, nil)
	}
	return err
}
