package collector

import (
	"context"
	"maps"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/retention"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// listReportedKeys returns the object keys of which a report keeps every version.
func (c *Collector) listReportedKeys() (map[string]bool, error) {
	reports, _, err := c.config.Index.SelectReports(func(report *record.Report) bool { return !report.IsNotice() })
	isReported := map[string]bool{}
	for _, report := range reports {
		isReported[report.Version.GetContent().GetLocation().GetKey()] = true
		if location := report.DamagedContent.GetLocation(); !location.GetIsAdopted() {
			isReported[location.GetKey()] = true
		}
		if report.Name == "" {
			continue
		}
		key := namespace.NewKey(report.DirectoryId, report.Name)
		entry, err := c.config.Index.GetEntry(key)
		if err != nil {
			return nil, err
		}
		isReported[key.ObjectKey()] = true
		if source := entry.GetVersion().GetMovedFrom(); source != nil { // The object that says so may be the damaged one.
			isReported[namespace.GetNameKey(source).ObjectKey()] = true
		}
	}
	delete(isReported, "")
	return isReported, err
}

// listKeysOfReportedFiles is listReportedKeys with the names that those files were renamed from.
func (c *Collector) listKeysOfReportedFiles(ctx context.Context) (map[string]bool, error) {
	isReported, err := c.listReportedKeys()
	if err != nil {
		return nil, err
	}
	for objectKeys := slices.Sorted(maps.Keys(isReported)); len(objectKeys) > 0; {
		sources := make([][]namespace.Key, len(objectKeys))
		err := platform.ForEach(ctx, c.config.Runtime, len(objectKeys), c.config.Concurrency, func(ctx context.Context, index int) (err error) {
			sources[index], err = c.readMoveSources(ctx, objectKeys[index])
			return err
		})
		if err != nil {
			return nil, err
		}
		objectKeys = nil
		for _, source := range slices.Concat(sources...) {
			if objectKey := source.ObjectKey(); !isReported[objectKey] {
				isReported[objectKey], objectKeys = true, append(objectKeys, objectKey)
			}
		}
	}
	return isReported, nil
}

// readMoveSources skips the versions of objectKey that are damaged.
func (c *Collector) readMoveSources(ctx context.Context, objectKey string) (sources []namespace.Key, _ error) {
	versions, err := objectstore.ListKeyVersions(ctx, c.config.Runtime, c.config.Store, objectKey)
	if err != nil && !cache.IsStoredDamage(err) {
		return nil, err
	}
	for _, version := range versions {
		summary, err := c.loadSummary(ctx, version)
		if err != nil && !cache.IsStoredDamage(err) {
			return nil, err
		}
		sources = append(sources, listMoveSources(retention.Object{Versions: summary.GetVersions()})...)
	}
	return sources, nil
}
