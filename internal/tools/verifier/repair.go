package verifier

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/repair"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
)

// Repairs holds what would mend the findings of a run.
type Repairs struct {
	// Outcomes reveal stored saves that the feed lacks.
	Outcomes []*record.Record
	// Reports make the gateways restore content from their caches.
	Reports []*record.Record
	// RepeatedReports are open already, and make the gateways try again.
	RepeatedReports []*record.Record
	// DeferredCount counts the damaged contents that have no report yet, because Reports is full.
	DeferredCount int
	// Fences are the entries whose current object can be written again without content from a cache.
	Fences []*record.Entry
	// NeedsSnapshot means that the snapshot or the feed is damaged, so that no new site can catch up.
	NeedsSnapshot bool
	// IsIndexUnreliable means that this damage left the index incomplete or wrong, and so the other repairs too.
	IsIndexUnreliable bool
}

// Publish starts the repairs other than the snapshot. client is running and has caught up.
func (r Repairs) Publish(ctx context.Context, client *feed.Client) error {
	if err := client.Publish(ctx, slices.Concat(r.Outcomes, r.Reports, r.RepeatedReports)...); err != nil {
		return err
	}
	return platform.ForEach(ctx, platform.System{}, len(r.Fences), contentConcurrency, func(ctx context.Context, index int) error {
		entry := r.Fences[index]
		return client.SupersedeEntry(ctx, entry.DirectoryId, entry.Version.Name, entry)
	})
}

// Repairs is valid once Run has returned.
func (v *Verifier) Repairs() Repairs { return v.repairs }

// planRepair adds the repair of a confirmed suspect, whose name has entry in the index.
func (v *Verifier) planRepair(ctx context.Context, found suspect, entry *record.Entry) error {
	if !found.IsUnindexed {
		if version := namespace.LocateVersion(entry); version.Content.GetSize() > 0 {
			return v.addReport(entry.DirectoryId, version, found.Detail)
		}
		v.addFence(entry)
		return nil
	}
	head, err := history.ReadEntry(ctx, v.volume.Store, found.Key.ObjectKey(), "")
	if err == nil {
		v.repairs.Outcomes = append(v.repairs.Outcomes, &record.Record{Kind: &record.Record_Outcome{Outcome: namespace.NewEntry(head.Header, head.ETag, head.VersionID)}})
	}
	return err
}

// addReport limits only the new reports of a run, so that content that nobody can repair does not block other repairs.
func (v *Verifier) addReport(directoryID uint64, version *record.Version, detail string) error {
	report := repair.NewReport("", time.Now(), directoryID, version, detail)
	open, err := v.volume.Index.GetReport(report.GetReport().Id)
	switch {
	case open != nil:
		v.repairs.RepeatedReports = append(v.repairs.RepeatedReports, report)
	case len(v.repairs.Reports) < repair.MaxReportCount:
		v.repairs.Reports = append(v.repairs.Reports, report)
	default:
		v.repairs.DeferredCount++
	}
	return err
}

func (v *Verifier) addFence(entry *record.Entry) {
	v.mu.Lock()
	defer v.mu.Unlock()
	key := namespace.GetEntryKey(entry)
	if len(v.repairs.Fences) < repair.MaxReportCount && !slices.ContainsFunc(v.repairs.Fences, func(other *record.Entry) bool { return namespace.GetEntryKey(other) == key }) {
		v.repairs.Fences = append(v.repairs.Fences, entry)
	}
}

// reportWrongHead reports a current object that is not the indexed one. It plans a fence, unless that would
// lack the file's content.
func (v *Verifier) reportWrongHead(ctx context.Context, head objectstore.ObjectInfo, format string, arguments ...any) error {
	v.report(KindEntry, head.Key, format, arguments...)
	if v.wrongHeadCount.Add(1) > repair.MaxReportCount { // Each costs the scan of a directory.
		return nil
	}
	entry, err := repair.FindEntryByObjectKey(v.volume.Index, head.Key)
	if entry == nil {
		return err
	}
	if entry.Version.Content.GetSize() > 0 {
		_, _, err = v.findHeader(ctx, entry)
	}
	if err == nil {
		v.addFence(entry)
	} else if !stored.IsDamage(err) {
		return err
	}
	return nil
}
