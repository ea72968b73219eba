package exporter

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
)

// reportUnstoredChanges reports the acknowledged changes that sites list as unstored, and that the index lacks. A site
// lists a change only after some seconds, so an export calls it again at its end, for the changes that preceded its start.
func (e *Exporter) reportUnstoredChanges(ctx context.Context) error {
	volume := e.config.Volume
	statuses, err := volume.ReadStatuses(ctx, func(key string, err error) {
		e.reportUnstored(key, key, "the site's unstored changes are unknown: %v", err)
	})
	if err != nil {
		return err
	}
	published, err := volume.Index.ListSites()
	if err != nil {
		return err
	}
	lastStatuses := map[string]*record.SiteStatus{}
	for _, status := range published {
		lastStatuses[status.Site] = status
	}
	for _, status := range statuses {
		last := lastStatuses[status.Site]
		if last.GetIsRetired() { // Its changes are reported as lost.
			continue
		}
		for _, change := range status.UnstoredFiles {
			if change.AcceptTime < status.ComputeStoredTime(last) || e.startTime != 0 && change.AcceptTime > e.startTime {
				continue
			}
			if err := e.checkUnstoredChange(ctx, status, change); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *Exporter) checkUnstoredChange(ctx context.Context, status *record.SiteStatus, change *record.UnstoredChange) error {
	suffix := fmt.Sprintf("by %q, which site %q had not stored at %s", change.User, status.Site, time.Unix(0, status.Time).UTC().Format(time.RFC3339))
	if change.OmittedCount > 0 {
		e.reportUnstored(status.Site, "/", "the export may lack changes of %d further files %s", change.OmittedCount, suffix)
		return nil
	}
	if !e.includesFile(change.DirectoryId, change.Path) {
		return nil
	}
	entry, err := e.config.Volume.Index.GetEntry(namespace.NewKey(change.DirectoryId, path.Base(change.Path)))
	if err != nil {
		return err
	}
	includesChange := func(version *record.Version) bool {
		return version.GetSite() == status.Site && version.GetSaveTime() >= change.SaveTime || version.GetSaveTime() == change.SaveTime
	}
	reader := history.NewReader(history.Config{Runtime: platform.System{}, Index: e.config.Volume.Index, Store: e.config.Volume.Store})
	if !reader.HasStoredChange(ctx, entry, change.SaveTime, includesChange) {
		e.reportUnstored(status.Site, change.Path, "the export lacks a change (%s) %s", change.Kind, suffix)
	}
	return nil
}

// reportFlushedSaves reports the files that are open, and whose last flushed save is only a draft. A cut-off save has a report.
func (e *Exporter) reportFlushedSaves(ctx context.Context) error {
	const concurrency = 32
	volume := e.config.Volume
	reports, _, err := volume.Index.SelectReports(func(report *record.Report) bool {
		return report.Kind == record.Report_KIND_CUT_OFF_SAVE || report.Kind == record.Report_KIND_DRAFT
	})
	if err != nil {
		return err
	}
	isReported := map[string]bool{}
	for _, report := range reports {
		isReported[fmt.Sprintf("%016x", report.Id)] = true
	}
	return objectstore.VisitKeys(ctx, platform.System{}, volume.Store, record.DraftPrefix, concurrency, func(ctx context.Context, versions []objectstore.ObjectInfo) error {
		if versions[0].IsDeleteMarker || isReported[path.Base(versions[0].Key)] {
			return nil
		}
		draft, err := history.ReadEntry(ctx, volume.Store, versions[0].Key, versions[0].VersionID)
		if errors.Is(err, objectstore.ErrNotFound) || stored.IsDamage(err) { // It was collected, or `verify` reports it.
			return nil
		} else if err != nil {
			return err
		}
		head := draft.Header.Head
		if !namespace.IsLive(head) || namespace.IsEphemeral(head.Name) || !e.includesFile(draft.Header.DirectoryId, draft.Header.Path) {
			return nil
		}
		entry, err := volume.Index.GetEntry(namespace.NewKey(draft.Header.DirectoryId, head.Name))
		if version := entry.GetVersion(); err == nil && (version.GetSite() != head.Site || version.GetSaveTime() < head.SaveTime) {
			e.reportUnstored(head.Site, draft.Header.Path, "the export lacks what %q has flushed at site %q, because the file is still open", head.User, head.Site)
		}
		return err
	})
}

// includesFile reports whether a file in directoryID is beneath Config.Path, or was when its site listed it as listedPath.
func (e *Exporter) includesFile(directoryID uint64, listedPath string) bool {
	currentPath, err := e.config.Volume.GetChildPath(directoryID, path.Base(listedPath))
	return err != nil || strings.HasPrefix(foldPath(currentPath), foldPath(e.config.Path)) || strings.HasPrefix(foldPath(listedPath), foldPath(e.config.Path))
}

// foldPath returns a folded path that starts and ends with a slash.
func foldPath(volumePath string) string {
	return strings.TrimSuffix(namespace.FoldName(path.Join("/", volumePath)), "/") + "/"
}

// reportUnstored reports each subject once for each origin.
func (e *Exporter) reportUnstored(origin, subject, format string, arguments ...any) {
	if _, isReported := e.unstoredSubjects.LoadOrStore([2]string{origin, subject}, true); isReported {
		return
	}
	e.updateProgress(func(progress *Progress) {
		progress.ProblemCount++
		e.config.OnFinding(stored.Finding{Kind: KindUnstored, Subject: subject, Detail: fmt.Sprintf(format, arguments...)})
	})
}
