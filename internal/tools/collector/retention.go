package collector

import (
	"context"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/retention"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// newCondemnation returns the limits of this run, as its collections publish them.
func (c *Collector) newCondemnation() (*record.Collection, error) {
	condemnation := &record.Collection{CutoffTime: c.cutoff.UnixNano()}
	release := c.config.Release
	// A format 1 row cannot tell the gateways which handoff versions are condemned, so none is.
	if c.config.Index.FormatVersion() < namespace.FormatVersion2 {
		if release != nil {
			return nil, fmt.Errorf("%w: the volume has format version 1, expected 2; `sitefs doctor` names the gateways to upgrade", ErrInvalidRelease)
		}
		return condemnation, nil
	}
	condemnation.HandoffCutoffTime = c.startTime.Add(-max(c.config.HandoffRetention, c.config.Retention)).UnixNano()
	if release == nil {
		return condemnation, nil
	}
	scopes, err := c.history.ResolveScopes(release.Path)
	if err == nil && len(scopes) == 0 {
		err = fmt.Errorf("%w: no file or directory has the path %q, or was deleted there", ErrInvalidRelease, release.Path)
	}
	condemnation.Release = &record.Release{Scopes: scopes, CutoffTime: c.startTime.Add(-release.MinAge).UnixNano()}
	return condemnation, err
}

// selectRetained reports which versions of the entry object of key, newest first, retention keeps.
// The first recentCount are kept anyway.
func (c *Collector) selectRetained(ctx context.Context, key namespace.Key, versions []objectstore.ObjectInfo, recentCount int) ([]bool, error) {
	objects, err := c.loadObjects(ctx, versions)
	if err != nil {
		return nil, err
	}
	var sources []namespace.Key
	for _, object := range objects[recentCount-1:] {
		sources = append(sources, listMoveSources(object)...)
	}
	slices.SortFunc(sources, namespace.CompareKeys)
	for _, source := range slices.Compact(sources) {
		if err := c.markMoveTargets(ctx, source, key, objects); err != nil {
			return nil, err
		}
	}
	policy, err := c.history.GetPolicy(ctx, c.condemnation, key, objects)
	return retention.SelectKept(objects, policy), err
}

func (c *Collector) loadObjects(ctx context.Context, versions []objectstore.ObjectInfo) (objects []retention.Object, err error) {
	for _, version := range versions {
		summary, err := c.loadSummary(ctx, version)
		if err == nil && summary.EndsFile == nil {
			summary, err = c.readSummary(ctx, version)
		}
		if err != nil {
			return nil, err
		}
		objects = append(objects, retention.Object{StoreTime: version.LastModified, ParentSaveID: summary.ParentSaveId, Versions: summary.Versions, EndsFile: summary.GetEndsFile()})
	}
	return objects, nil
}

// summarizeVersions returns the fields of an object's versions that retention reads.
func summarizeVersions(header *record.EntryHeader) (summaries []*record.Version) {
	for _, version := range retention.ListVersions(header) {
		summary := &record.Version{
			SaveId: version.SaveId, IsTombstone: version.IsTombstone, User: version.User, Site: version.Site, Author: version.Author,
			FollowsHandoff: version.FollowsHandoff,
			ConflictOf:     version.ConflictOf, MovedTo: version.MovedTo, PossiblyOverwrittenSaveId: version.PossiblyOverwrittenSaveId,
		}
		if history.ContinuesHistory(version) {
			summary.MovedFrom = version.MovedFrom
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

func listMoveSources(object retention.Object) (sources []namespace.Key) {
	for _, version := range object.Versions {
		if source := version.MovedFrom; source != nil {
			sources = append(sources, namespace.GetNameKey(source))
		}
	}
	return sources
}

// markMoveTargets sets IsMoveTarget in those objects of destination that a tombstone of source leads to.
// They keep a file's retained versions connected to its current name and ACL.
func (c *Collector) markMoveTargets(ctx context.Context, source, destination namespace.Key, objects []retention.Object) error {
	entry, err := c.config.Index.GetEntry(source)
	if err != nil || namespace.GetLastLive(entry.GetVersion()) == nil {
		return err
	}
	return objectstore.VisitVersions(ctx, c.config.Runtime, c.config.Store, source.ObjectKey(), func(keys [][]objectstore.ObjectInfo) error {
		versions := slices.DeleteFunc(slices.Concat(keys...), func(version objectstore.ObjectInfo) bool { return version.IsDeleteMarker })
		departures, err := c.loadObjects(ctx, versions)
		for _, departure := range departures {
			if !slices.ContainsFunc(departure.Versions, func(version *record.Version) bool { return namespace.GetNameKey(version.MovedTo) == destination }) {
				continue
			}
			// A rename stores its destination before its tombstone.
			if index := slices.IndexFunc(objects, func(object retention.Object) bool {
				return !object.StoreTime.After(departure.StoreTime) && slices.Contains(listMoveSources(object), source)
			}); index >= 0 {
				objects[index].IsMoveTarget = true
			}
		}
		return err
	})
}
