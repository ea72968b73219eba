package vfs

import (
	"context"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// maxReviewedPredecessorBytes is the size up to which a review makes the comparison of maxPredecessorBytes.
const maxReviewedPredecessorBytes = 64 << 20

// deferUnprovenReport moves the conflict.Decision.IsUnproven of check to a review that may spare its report.
func (t *transaction) deferUnprovenReport(check *saveCheck) {
	if !check.IsUnproven || !check.defersPredecessor {
		return
	}
	check.IsUnproven = false
	t.putReview(&record.SaveReview{
		SaveId: platform.NewID(t.volume.config.Runtime), DirectoryId: check.key.DirectoryID, Client: localstate.EncodeClient(check.client), IsUnproven: true,
		Saved: &record.Version{Content: check.incoming.Content, Streams: check.incoming.Streams}, Replaced: check.getOriginal(),
		Record: check.found.Record, IsSameDevice: true, IsSameSite: true, NamesReplaced: true,
	})
}

// reviewUnprovenSave is reviewSave for record.SaveReview.IsUnproven. It reads only cached content.
func (v *Volume) reviewUnprovenSave(ctx context.Context, review *record.SaveReview) error {
	origin := v.findOrigin(ctx, &comparison{saved: getData(review.Saved), older: getLoadedData(review.Record.GetPredecessor()), newer: getData(review.Replaced)})
	if err := ctx.Err(); err != nil {
		return err
	}
	return v.updateIn(review.DirectoryId, func(t *transaction) error {
		t.removeReview(review)
		replaced := replacement{client: localstate.DecodeClient(review.Client), directoryID: review.DirectoryId, version: review.Replaced}
		return t.applyDecision(conflict.Decision{IsUnproven: !origin.HoldsChanges()}, replaced)
	})
}
