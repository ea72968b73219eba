package staleness

import (
	"context"

	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// maxRecheckedPredecessorBytes is the size up to which a recheck makes the comparison of maxPredecessorBytes.
const maxRecheckedPredecessorBytes = 64 << 20

// deferUnprovenReport moves the conflict.Decision.IsUnproven of check to a recheck that may spare its report.
func (t *Transaction) deferUnprovenReport(check *Check) {
	if !check.IsUnproven || !check.defersPredecessor {
		return
	}
	check.IsUnproven = false
	t.putRecheck(&record.SaveReview{
		SaveId: platform.NewID(t.Tracker.config.Runtime), DirectoryId: check.Key.DirectoryID, Client: localstate.EncodeClient(check.Client), IsUnproven: true,
		Saved: &record.Version{Content: check.Incoming.Content, Streams: check.Incoming.Streams}, Replaced: check.getOriginal(),
		Record: check.Found.Record, IsSameDevice: true, IsSameSite: true, NamesReplaced: true,
	})
}

// recheckUnprovenSave is recheckSave for record.SaveReview.IsUnproven. It reads only cached content.
func (tracker *Tracker) recheckUnprovenSave(ctx context.Context, recheck *record.SaveReview) error {
	origin := tracker.config.Contents.FindOrigin(ctx, &comparison.Request{Saved: comparison.GetData(recheck.Saved), Older: getLoadedData(recheck.Record.GetPredecessor()), Newer: comparison.GetData(recheck.Replaced)})
	if err := ctx.Err(); err != nil {
		return err
	}
	return tracker.host.UpdateIn(recheck.DirectoryId, func(t *Transaction) error {
		t.removeRecheck(recheck)
		replaced := Replacement{Client: localstate.DecodeClient(recheck.Client), DirectoryID: recheck.DirectoryId, Version: recheck.Replaced}
		return t.Executor.ApplyDecision(conflict.Decision{IsUnproven: !origin.HoldsChanges()}, replaced)
	})
}
