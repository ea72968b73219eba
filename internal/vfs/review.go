package vfs

import (
	"context"
	"slices"

	"sitefs/internal/conflict"
	"sitefs/internal/replica"
)

// A review repeats the verdict on an acknowledged save, with the evidence that the acknowledgement did not
// wait for: the user's records from other offices, and the comparison of a large file. A restart
// abandons it, and the replaced version is then only retained.

// maxReviewCount bounds the reviews that wait for the end of an outage.
const maxReviewCount = 4096

func (t *transaction) scheduleReview(check saveCheck) {
	v := t.volume
	withOtherRecord := check.evidence
	withOtherRecord.Record = conflict.RecordOther
	mayHaveTravelled := !check.found.IsSameDevice && conflict.ClassifySave(withOtherRecord) == conflict.VerdictDiverged
	if !mayHaveTravelled && !check.isComparisonDeferred {
		return
	}
	t.onCommit(func() {
		awaitsRecords := mayHaveTravelled && v.config.Loads.RequestFetch(check.client.User)
		if !awaitsRecords && !check.isComparisonDeferred || v.counters.reviews.Load() >= maxReviewCount {
			return
		}
		v.counters.reviews.Add(1)
		v.config.Cache.Retain(check.replaced.version.Content)
		v.background.Go(func() error {
			defer v.counters.reviews.Add(-1)
			defer v.config.Cache.Release(check.replaced.version.Content)
			if err := v.reviewSave(v.lifetime, check, awaitsRecords); err != nil && v.lifetime.Err() == nil {
				v.config.Logger.Warn("cannot review a save for a conflict", "name", check.key.Name, "error", err)
			}
			return nil
		})
	})
}

func (v *Volume) reviewSave(ctx context.Context, check saveCheck, awaitsRecords bool) error {
	if awaitsRecords {
		if err := v.addFetchedRecords(ctx, &check); err != nil {
			return err
		}
	}
	if conflict.ClassifySave(check.evidence) == conflict.VerdictCurrent {
		return nil
	}
	if err := v.comparisonPermit.Acquire(ctx); err != nil {
		return err
	}
	check.evidence.Content = v.findOrigin(ctx, check.newComparison())
	v.comparisonPermit.Release()
	if conflict.ClassifySave(check.evidence) != conflict.VerdictDiverged || ctx.Err() != nil {
		return nil
	}
	return v.updateDurably(ctx, func(t *transaction) error {
		shown, err := t.Lookup(check.key)
		if err != nil || v.haveSameData(shown.Version, check.replaced.version) {
			return err
		}
		directoryID := t.ResolveDirectoryID(check.key.DirectoryID)
		name, err := t.AddConflictCopy(directoryID, check.replaced.version)
		if err != nil {
			return err
		}
		return t.announceCopy(directoryID, name)
	})
}

// addFetchedRecords selects the device's record again. The save has changed the local records, so of
// those only the one that it was judged by counts.
func (v *Volume) addFetchedRecords(ctx context.Context, check *saveCheck) error {
	if err := v.config.Loads.WaitFetched(ctx, check.client.User); err != nil {
		return err
	}
	return v.read(func(view *replica.View) error {
		check.key.DirectoryID = view.ResolveDirectoryID(check.key.DirectoryID)
		candidates, err := v.listPathCandidates(view, check.key, check.client, check.replaced.version)
		candidates = slices.DeleteFunc(candidates, func(candidate conflict.Candidate) bool {
			return candidate.IsSameSite || candidate.Record.SaveTime > check.replaced.version.SaveTime
		})
		if check.found.Record != nil {
			candidates = append(candidates, check.found.Candidate)
		}
		check.found = describeRecord(conflict.SelectRecord(candidates), check.client, check.replaced.version)
		check.evidence.Record = check.found.state
		return err
	})
}
