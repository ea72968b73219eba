package vfs

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/conflict"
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
	if base.Name = check.replaced.version.Name; check.Verdict == conflict.VerdictAmbiguous {
		t.addNotice(check.Notice, replacement{client: check.client, directoryID: check.key.DirectoryID, version: base})
		return
	}
	t.putReview(&record.SaveReview{
		SaveId: platform.NewID(t.volume.config.Runtime), DirectoryId: check.key.DirectoryID, Client: encodeClient(check.client), Replaced: base,
		Saved: &record.Version{Content: check.incoming.Content, Streams: check.incoming.Streams}, AwaitsRecords: true, CopiesStoredVersion: true,
	})
}

// copyStoredVersion is reviewSave for record.SaveReview.CopiesStoredVersion. A version that history lacks gets a notice.
func (v *Volume) copyStoredVersion(ctx context.Context, review *record.SaveReview) error {
	if !v.config.IsStoreReachable() {
		return ErrUnavailable
	}
	fetchContext, cancel := v.config.Runtime.WithTimeout(ctx, reviewFetchTimeout)
	defer cancel()
	replaced := review.Replaced
	saves, err := v.config.History.ListSavesSince(fetchContext, namespace.NewKey(review.DirectoryId, replaced.Name), time.Unix(0, replaced.SaveTime).Add(-refreshInterval))
	if err != nil && (ctx.Err() != nil || !v.config.IsStoreReachable()) {
		return ErrUnavailable
	}
	index := slices.IndexFunc(saves, func(save *record.Version) bool { return namespace.GetDataID(save) == namespace.GetDataID(replaced) })
	if index >= 0 {
		replaced = saves[index]
	}
	return v.updateIn(review.DirectoryId, func(t *transaction) error {
		t.PutLocal(makeReviewKey(review), nil)
		t.onCommit(func() { v.config.Cache.Release(getRetainedContent(review)) })
		directoryID, err := t.findLiveSuccessor(review.DirectoryId)
		if err != nil {
			return err
		}
		return t.applyDecision(decideCollision(replaced, index < 0), replacement{client: decodeClient(review.Client), directoryID: directoryID, version: replaced})
	})
}
