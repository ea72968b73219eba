package verifier

import (
	"context"
	"time"

	"sitefs/internal/history"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/repair"
)

// Repairs holds what would mend the findings of a run.
type Repairs struct {
	// Outcomes reveal stored saves that the feed lacks.
	Outcomes []*record.Record
	// Reports make the gateways restore content from their caches.
	Reports []*record.Record
	// NeedsSnapshot means that the snapshot or the feed is damaged, so that no new site can catch up.
	NeedsSnapshot bool
}

// Repairs is valid once Run has returned.
func (v *Verifier) Repairs() Repairs { return v.repairs }

// planRepair adds the repair of a confirmed suspect, whose name has entry in the index.
func (v *Verifier) planRepair(ctx context.Context, found suspect, entry *record.Entry) error {
	if !found.IsUnindexed {
		if version := namespace.LocateVersion(entry); len(v.repairs.Reports) < repair.MaxReportCount && version.Content.GetSize() > 0 {
			v.repairs.Reports = append(v.repairs.Reports, repair.NewReport("", time.Now(), entry.DirectoryId, version, found.Detail))
		}
		return nil
	}
	head, err := history.ReadEntry(ctx, v.volume.Store, found.Key.ObjectKey(), "")
	if err == nil {
		v.repairs.Outcomes = append(v.repairs.Outcomes, &record.Record{Kind: &record.Record_Outcome{Outcome: namespace.NewEntry(head.Header, head.ETag, head.VersionID)}})
	}
	return err
}
