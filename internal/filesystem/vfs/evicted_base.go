package vfs

import (
	"cmp"
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// A save in parts can begin on an unstored version, and end after that was stored and evicted. Only the bucket then has
// it whole: the version that the last part replaces is a mix.

// protectEvictedBase carries out the decision of check for such a version.
func (t *transaction) protectEvictedBase(check *saveCheck) {
	if check.evictedBase == nil || check.Verdict == conflict.VerdictCurrent {
		return
	}
	base := namespace.CopyVersion(check.evictedBase)
	base.Name = check.replaced.Version.Name
	if replaced := (replacement{client: check.client, directoryID: check.key.DirectoryID, version: base}); check.Verdict == conflict.VerdictAmbiguous {
		t.addNotice(check.Notice, replaced)
	} else {
		t.scheduleStoredCopy(replaced)
	}
}

// scheduleStoredCopy makes a conflict copy of the stored form of replaced, which has lost its name, in a review.
func (t *transaction) scheduleStoredCopy(replaced replacement) {
	t.putReview(&record.SaveReview{
		SaveId: platform.NewID(t.volume.config.Runtime), DirectoryId: replaced.directoryID, Client: localstate.EncodeClient(replaced.client), Replaced: replaced.version,
		Saved: &record.Version{}, AwaitsRecords: true, CopiesStoredVersion: true,
	})
}

// copyStoredVersion is reviewSave for record.SaveReview.CopiesStoredVersion. A version that history lacks gets a notice.
func (v *Volume) copyStoredVersion(ctx context.Context, review *record.SaveReview) error {
	stored, err := v.findStoredVersion(ctx, namespace.NewKey(review.DirectoryId, review.Replaced.Name), review.Replaced)
	if err != nil {
		return err
	}
	replaced := cmp.Or(stored, review.Replaced)
	return v.updateIn(review.DirectoryId, func(t *transaction) error {
		t.removeReview(review)
		directoryID, err := t.findLiveSuccessor(review.DirectoryId)
		if err != nil {
			return err
		}
		return t.applyDecision(decideCollision(replaced, stored == nil), replacement{client: localstate.DecodeClient(review.Client), directoryID: directoryID, version: replaced})
	})
}

// findStoredVersion returns the save with the data of version in the history of key, or nil. It returns an error only if a
// later attempt may succeed.
func (v *Volume) findStoredVersion(ctx context.Context, key namespace.Key, version *record.Version) (*record.Version, error) {
	if !v.config.IsStoreReachable() {
		return nil, ErrUnavailable
	}
	fetchContext, cancel := v.config.Runtime.WithTimeout(ctx, reviewFetchTimeout)
	defer cancel()
	saves, err := v.config.History.ListSavesSince(fetchContext, key, time.Unix(0, version.SaveTime).Add(-localstate.RefreshInterval))
	if err != nil && (ctx.Err() != nil || !v.config.IsStoreReachable()) {
		return nil, ErrUnavailable
	}
	if index := slices.IndexFunc(saves, func(save *record.Version) bool { return namespace.GetDataID(save) == namespace.GetDataID(version) }); index >= 0 {
		return saves[index], nil
	}
	return nil, nil
}
