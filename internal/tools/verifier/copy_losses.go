package verifier

import (
	"context"
	"errors"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
)

// KindNotice is the kind of a listed notice whose version a copy of the bucket would lack.
const KindNotice = "notice"

// checkCopyLosses reports what a copy lacks although every current file can be copied.
func (v *Verifier) checkCopyLosses(ctx context.Context) error {
	if !v.config.ChecksCopyability {
		return nil
	}
	if err := v.reportNotices(); err != nil || v.config.BackupInstant.IsZero() {
		return err
	}
	return objectstore.VisitKeys(ctx, platform.System{}, v.volume.Store, record.EntryPrefix, concurrency, v.checkReplacedImports)
}

// reportNotices names the edits that survive only in history. The original bucket keeps them after a backup, so they then count as no finding.
func (v *Verifier) reportNotices() error {
	const detail = "a possibly overwritten version is only in this bucket's history, which a copy lacks: recover it or dismiss its notice, with `sitefs conflicts`"
	notices, _, err := v.volume.Index.SelectReports(func(report *record.Report) bool {
		return report.Kind == record.Report_KIND_POSSIBLY_OVERWRITTEN || report.IsNotice() && !report.IsAuxiliary()
	})
	if err != nil {
		return err
	}
	for _, notice := range notices {
		subject, err := v.volume.GetChildPath(notice.DirectoryId, notice.Name)
		if err != nil {
			return err
		}
		if v.config.BackupInstant.IsZero() {
			v.report(KindNotice, subject, detail)
		} else {
			v.config.OnFinding(stored.Finding{Kind: KindNotice, Subject: subject, Detail: detail})
		}
	}
	return nil
}

// checkReplacedImports checks the files that were replaced, renamed or deleted at one key since Config.BackupInstant. The backup has
// the files of that instant and the plain objects of a later time, and checkFiles sees only current files.
func (v *Verifier) checkReplacedImports(ctx context.Context, versions []objectstore.ObjectInfo) error {
	for _, version := range versions {
		if version.IsDeleteMarker || version.LastModified.Before(v.config.BackupInstant.Truncate(time.Second)) {
			continue
		}
		object, err := history.ReadEntry(ctx, v.volume.Store, version.Key, version.VersionID)
		var source stored.Source
		if err == nil && object.Header.Parent.GetContent().GetSize() > 0 {
			source, err = v.volume.LoadSource(ctx, object.Header.Parent.Content)
		}
		if errors.Is(err, objectstore.ErrNotFound) || stored.IsDamage(err) { // It was collected, or checkHeads reports damage.
			continue
		} else if err != nil {
			return err
		}
		if adopted := source.Manifest.GetAdopted(); adopted != nil {
			subject := object.Header.Path + " (as of the backup's instant)"
			if err := v.reportDamage(KindImport, subject, v.checkCopyability(ctx, subject, adopted)); err != nil {
				return err
			}
		}
	}
	return nil
}
