package collector

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// collectVersions deletes the entry versions that were replaced before the cutoff and are not retained,
// and removes the tombstones that are that old from the shared state.
func (c *Collector) collectVersions(ctx context.Context) error {
	c.setPhase(PhaseFindVersions)
	origin, err := bucketcopy.ReadOrigin(ctx, c.config.Store)
	if err != nil {
		return err
	}
	c.isBucketCopy = origin.IsCopy
	var hasPlan atomic.Bool
	err = c.visitKeys(ctx, record.EntryPrefix, func(ctx context.Context, versions []objectstore.ObjectInfo) error {
		plan, err := c.planEntry(ctx, versions)
		if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, record.ErrCorrupt) {
			c.config.Logger.Warn("keeping every version of an unreadable entry", "error", err)
			return nil
		}
		if err != nil || len(plan.GetVersions()) == 0 && plan.GetTombstoneGeneration() == 0 {
			return err
		}
		hasPlan.Store(true)
		return c.setRow(tableEntries+versions[0].Key, plan)
	})
	if err != nil {
		return err
	}
	supersededDrafts, expiredDrafts, err := c.planOldDrafts(ctx)
	if err == nil {
		err = c.deleteOldDrafts(ctx, supersededDrafts, nil)
	}
	if err != nil || !hasPlan.Load() && len(expiredDrafts) == 0 {
		return err
	}
	// A collection from before format version 5 has no record of the previous cutoffs.
	canWithdraw := c.config.Index.FormatVersion() >= namespace.FormatVersion5
	id, holds, err := c.condemn(ctx)
	if err == nil {
		err = c.confirmCollection(ctx, id)
	}
	if err != nil && canWithdraw {
		return errors.Join(err, c.withdrawCollection(ctx, id))
	} else if err != nil {
		return err
	}
	c.setPhase(PhaseDeleteVersions)
	if err := errors.Join(c.deleteOldDrafts(ctx, expiredDrafts, holds), c.deleteVersions(ctx, holds)); err != nil || c.condemnation.Release == nil || c.config.IsDryRun {
		return err
	}
	// Otherwise the release would hide the versions of a directory that is moved to its path later.
	c.condemnation.Release = nil
	return c.publishCollection(ctx, id)
}

// planEntry chooses among the versions of one key. It keeps everything from the oldest version that
// the index names, so a save whose outcome is not in the feed yet condemns nothing.
func (c *Collector) planEntry(ctx context.Context, versions []objectstore.ObjectInfo) (*record.CondemnedEntry, error) {
	head := versions[0]
	// The first version that is older than the cutoff was still current then.
	keptCount := 1 + slices.IndexFunc(versions, func(version objectstore.ObjectInfo) bool { return version.LastModified.Before(c.cutoff) })
	if keptCount == 0 || slices.ContainsFunc(versions, func(version objectstore.ObjectInfo) bool { return version.IsDeleteMarker }) {
		return nil, nil
	}
	summary, err := c.loadSummary(ctx, head)
	if err != nil {
		return nil, err
	}
	key := namespace.NewKey(summary.DirectoryId, summary.Name)
	if key.ObjectKey() != head.Key || len(versions) == keptCount && !summary.IsTombstone {
		return nil, nil
	}
	entry, err := c.config.Index.GetEntry(key)
	if err != nil || entry == nil && !summary.IsTombstone {
		return nil, err
	}
	// A copy has new version IDs. No two objects of a key have the same generation.
	if c.isBucketCopy && entry != nil && entry.Generation == summary.Generation {
		entry = proto.CloneOf(entry)
		entry.VersionId = head.VersionID
	}
	plan := &record.CondemnedEntry{DirectoryId: key.DirectoryID, Name: summary.Name}
	isRetained, err := c.selectRetained(ctx, key, versions, keptCount)
	if err != nil {
		return nil, err
	}
	isExpiredTombstone := summary.IsTombstone && keptCount == 1 && entry.GetVersionId() == head.VersionID
	if isExpiredTombstone && !slices.Contains(isRetained, true) { // History finds a name only through its row.
		if entry, err = c.stripTombstone(ctx, entry); entry == nil {
			return nil, err
		}
		plan.TombstoneGeneration = entry.Generation
	} else if entry != nil {
		for _, versionID := range listNamedVersions(entry) {
			index := slices.IndexFunc(versions, func(version objectstore.ObjectInfo) bool { return version.VersionID == versionID })
			if index < 0 {
				return nil, nil // The name has changed since the listing, or is damaged.
			}
			keptCount = max(keptCount, index+1)
		}
	}
	for index, version := range slices.Backward(versions[keptCount:]) {
		if isRetained[keptCount+index] {
			c.updateProgress(func(progress *Progress) { progress.RetainedCount++ })
			continue
		}
		plan.Versions = append(plan.Versions, &record.CondemnedVersion{VersionId: version.VersionID, Size: version.Size})
	}
	return plan, nil
}

// listNamedVersions returns the IDs of the entry object versions that entry refers to.
func listNamedVersions(entry *record.Entry) []string {
	versionIDs := []string{entry.VersionId}
	for version := entry.Version; version != nil; version = version.Replaced {
		if location := version.Content.GetLocation(); location != nil && !location.IsAdopted {
			versionIDs = append(versionIDs, location.VersionId)
		}
	}
	return versionIDs
}

// stripTombstone makes a tombstone forget the version that it replaced, with an ordinary put. It
// returns the new entry, or nil if the name has changed otherwise.
//
// The key is never deleted: it is what makes a late If-None-Match put fail, and what keeps the
// generations of a name increasing when it is created again.
func (c *Collector) stripTombstone(ctx context.Context, entry *record.Entry) (*record.Entry, error) {
	if entry.Version.Replaced == nil || c.config.IsDryRun {
		return entry, nil
	}
	key, head := namespace.GetEntryKey(entry), namespace.CopyVersion(entry.Version)
	head.Replaced = nil
	header := &record.EntryHeader{
		DirectoryId: entry.DirectoryId, Generation: entry.Generation + 1, Nonce: c.config.Runtime.Uint64(), Head: head, ParentSaveId: head.SaveId,
	}
	// An import needs the last ACL if the file's plain key is written again.
	if last := entry.Version.Replaced.Metadata; last != nil {
		withAccess := namespace.CopyVersion(head)
		withAccess.Replaced = &record.Version{SaveId: entry.Version.Replaced.SaveId, Metadata: &record.Metadata{
			FileId: last.FileId, DocumentId: last.DocumentId, SecurityDescriptor: last.SecurityDescriptor,
		}}
		header.Tombstones = []*record.Version{withAccess}
	}
	err := c.config.Feed.CommitEntry(ctx, feed.EntryPut{
		Intent: &record.Intent{DirectoryId: entry.DirectoryId, Name: head.Name, ExpectedEtag: entry.Etag, BaseGeneration: entry.Generation},
		Key:    key.ObjectKey(), Object: record.EncodeEntryObject(header, nil), IsBackground: true,
	})
	entry, readErr := c.config.Index.GetEntry(key)
	if entry == nil { // Another collector has removed it, which also fails the commit.
		return nil, errors.Join(readErr, ctx.Err())
	}
	if err != nil || entry.GetVersion().GetSaveId() != head.SaveId || entry.Version.Replaced != nil {
		return nil, err
	}
	return entry, nil
}

func (c *Collector) deleteVersions(ctx context.Context, holds holdSet) error {
	isReported, err := c.listKeysOfReportedFiles(ctx)
	if err != nil {
		return err
	}
	notices, err := c.listNotices()
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var removals, dismissals []*record.Record
	deleteEntry := func(ctx context.Context, objectKey string, value []byte) error {
		plan := &record.CondemnedEntry{}
		if err := record.Decode(value, plan); err != nil {
			return err
		}
		condemnedNotices, err := c.selectCondemnedNotices(ctx, notices, objectKey, plan)
		if err != nil {
			return err
		}
		isComplete, err := c.deleteOldestVersions(ctx, objectKey, plan, func(versionID string) bool {
			return isReported[objectKey] || holds[record.HashHold(objectKey, versionID)] || c.isBucketCopy && holds[record.HashHold(objectKey, "")]
		})
		if !isComplete {
			return err
		}
		expired, err := c.dismissExpiredNotices(ctx, condemnedNotices)
		mu.Lock()
		defer mu.Unlock()
		if dismissals = append(dismissals, expired...); plan.TombstoneGeneration != 0 {
			removals = append(removals, &record.Record{Kind: &record.Record_CollectedTombstone{CollectedTombstone: &record.CollectedTombstone{
				DirectoryId: plan.DirectoryId, Name: plan.Name, Generation: plan.TombstoneGeneration,
			}}})
		}
		return err
	}
	return c.visitPlan(ctx, tableEntries, deleteEntry, func() error {
		if !c.config.IsDryRun {
			if err := c.config.Feed.Publish(ctx, slices.Concat(removals, dismissals)...); err != nil {
				return err
			}
		}
		c.updateProgress(func(progress *Progress) { progress.TombstoneCount += int64(len(removals)) })
		removals, dismissals = nil, nil
		return nil
	})
}

// deleteOldestVersions stops at the first version in use, because later ones may have its last ACL.
func (c *Collector) deleteOldestVersions(ctx context.Context, objectKey string, plan *record.CondemnedEntry, isHeld func(versionID string) bool) (isComplete bool, err error) {
	entry, err := c.config.Index.GetEntry(namespace.NewKey(plan.DirectoryId, plan.Name))
	if err != nil {
		return false, err
	}
	var named []string
	if entry != nil && (!c.config.IsDryRun || plan.TombstoneGeneration == 0) { // A dry run has not stripped it.
		named = listNamedVersions(entry)
	}
	for index, version := range plan.Versions {
		if isHeld(version.VersionId) || slices.Contains(named, version.VersionId) {
			c.updateProgress(func(progress *Progress) { progress.HeldCount += int64(len(plan.Versions) - index) })
			plan.Versions = plan.Versions[:index]
			return false, c.setRow(tableEntries+objectKey, plan)
		}
		if err := c.deleteVersion(ctx, objectKey, version.VersionId); err != nil {
			return false, err
		}
		c.updateProgress(func(progress *Progress) {
			progress.VersionCount++
			progress.DeletedBytes += version.Size
		})
		if !c.config.IsDryRun {
			if err := c.setRow(formatSummaryKey(objectKey, version.VersionId), nil); err != nil {
				return false, err
			}
		}
	}
	return true, nil
}
