package exporter

import (
	"context"
	"fmt"
	"path"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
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
			if err := e.checkUnstoredChange(status, change); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *Exporter) checkUnstoredChange(status *record.SiteStatus, change *record.UnstoredChange) error {
	suffix := fmt.Sprintf("by %q, which site %q had not stored at %s", change.User, status.Site, time.Unix(0, status.Time).UTC().Format(time.RFC3339))
	if change.OmittedCount > 0 {
		e.reportUnstored(status.Site, "/", "the export may lack changes of %d further files %s", change.OmittedCount, suffix)
		return nil
	}
	if !strings.HasPrefix(foldPath(change.Path), foldPath(e.config.Path)) {
		return nil
	}
	entry, err := e.config.Volume.Index.GetEntry(namespace.NewKey(change.DirectoryId, path.Base(change.Path)))
	version := entry.GetVersion()
	if isStored := version.GetSite() == status.Site && version.GetSaveTime() >= change.SaveTime || version.GetSaveTime() == change.SaveTime; err == nil && !isStored {
		e.reportUnstored(status.Site, change.Path, "the export lacks a change (%s) %s", change.Kind, suffix)
	}
	return err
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
