package verifier

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
)

// checkReportedVersions checks the earlier versions that notices and reports name, which may be the only copies of edits.
func (v *Verifier) checkReportedVersions(ctx context.Context) error {
	reports, _, err := v.volume.Index.SelectReports(func(report *record.Report) bool {
		return report.IsNotice() || report.Version.GetContent().GetLocation() != nil
	})
	if err != nil {
		return err
	}
	reader := history.NewReader(history.Config{Runtime: platform.System{}, Index: v.volume.Index, Store: v.volume.Store, Bucket: v.volume.Bucket})
	return platform.ForEach(ctx, platform.System{}, len(reports), contentConcurrency, func(ctx context.Context, index int) error {
		return v.checkReport(ctx, reader, reports[index])
	})
}

func (v *Verifier) checkReport(ctx context.Context, reader *history.Reader, report *record.Report) error {
	ancestors, err := reader.ListAncestors(report.DirectoryId)
	if err != nil {
		return err
	}
	var directory string
	for _, ancestor := range ancestors {
		directory = path.Join(directory, ancestor.Name)
	}
	filePath := path.Join(directory, report.Name)
	versions, err := v.listReportedVersions(ctx, reader, report)
	if err != nil {
		return v.reportDamage(KindEntry, filePath, err)
	}
	for _, version := range versions {
		source, err := v.volume.LoadSource(ctx, version.Content)
		if err == nil {
			err = v.checkSource(ctx, source)
		}
		if stored.IsDamage(err) {
			subject := fmt.Sprintf("%s (version %016x, which `sitefs conflicts` lists)", filePath, version.SaveId)
			err = v.addSuspect(suspect{
				Finding: stored.Finding{Kind: KindContent, Subject: subject, Detail: err.Error()},
				Key:     namespace.NewKey(report.DirectoryId, report.Name), IsEarlier: true, Version: record.Encode(version),
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listReportedVersions returns the version whose save ID is that of report. A notice that stands for several
// saves has another ID, and refers to all earlier versions of its name.
func (v *Verifier) listReportedVersions(ctx context.Context, reader *history.Reader, report *record.Report) (versions []*record.Version, _ error) {
	if report.Version != nil {
		return []*record.Version{report.Version}, nil
	}
	entry, err := v.volume.Index.GetEntry(namespace.NewKey(report.DirectoryId, report.Name))
	if err != nil {
		return nil, err
	}
	timeline, err := reader.ReadTimeline(ctx, entry, time.Time{})
	for _, earlier := range timeline.Versions {
		if namespace.IsLive(earlier.Version) && earlier.SaveId != entry.Version.SaveId && earlier.Content.GetLocation() != nil {
			versions = append(versions, earlier.Version)
		}
	}
	if index := slices.IndexFunc(versions, func(version *record.Version) bool { return version.SaveId == report.Id }); index >= 0 {
		versions = versions[index : index+1]
	}
	return versions, err
}

// confirmEarlierVersion reports the damaged content of a version that is not current, unless the collector has
// deleted that version. A rename or a partial write since its check refers to the same packs.
func (v *Verifier) confirmEarlierVersion(ctx context.Context, found suspect) error {
	version := &record.Version{}
	if err := record.Decode(found.Version, version); err != nil {
		return err
	}
	source, err := v.volume.LoadSource(ctx, version.Content)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil
	} else if err != nil && !stored.IsDamage(err) {
		return err
	}
	v.report(found.Kind, found.Subject, "%s", found.Detail)
	if source.Manifest.GetAdopted() != nil { // Only a current file can be saved from a cache.
		return nil
	}
	return v.addReport(found.Key.DirectoryID, version, found.Detail)
}
