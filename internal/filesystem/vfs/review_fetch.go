package vfs

import (
	"bytes"
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A save never waits for the bucket, so a comparison with a version that is not cached, as after an eviction or a lost
// disk, is left to its review.

const (
	// maxReviewFetchBytes is the size of the largest version that a review fetches.
	maxReviewFetchBytes = 64 << 20
	reviewFetchTimeout  = time.Minute
)

// needsFetch reports whether fetchCompared could let request show an origin that it cannot show now.
func (v *Volume) needsFetch(view *replica.View, request *comparison) (bool, error) {
	if request.older.content == nil || max(request.older.size, request.newer.size) > maxReviewFetchBytes {
		return false, nil
	}
	if !request.older.isKnown() {
		loss, err := v.getBaseLoss(view, false)
		return loss != nil, err
	}
	return !v.config.Cache.IsCached(request.older.content) || !v.config.Cache.IsCached(request.newer.content), nil
}

// fetchCompared caches the versions that request, which is for review, compares its save with. It returns an error only if
// a later attempt may succeed. After any other failure the content shows nothing. isGuess is that of locateOlder.
func (v *Volume) fetchCompared(ctx context.Context, review *record.SaveReview, request *comparison) (isGuess bool, err error) {
	var key namespace.Key
	var needsFetch bool
	err = v.read(func(view *replica.View) (err error) {
		key = namespace.NewKey(view.ResolveDirectoryID(review.DirectoryId), review.Replaced.Name)
		needsFetch, err = v.needsFetch(view, request)
		return err
	})
	if err != nil || !needsFetch {
		return false, err
	}
	if !v.config.IsStoreReachable() {
		return false, ErrUnavailable
	}
	ctx, cancel := v.config.Runtime.WithTimeout(ctx, reviewFetchTimeout)
	defer cancel()
	if request.older, isGuess, err = v.locateOlder(ctx, key, request.older, review.Replaced); err == nil && request.older.isKnown() {
		if err = v.versions.FetchWithin(ctx, request.older.content, reviewFetchTimeout); err == nil {
			err = v.versions.FetchWithin(ctx, request.newer.content, reviewFetchTimeout)
		}
	}
	if err != nil && !v.config.IsStoreReachable() {
		return false, ErrUnavailable
	}
	if err != nil {
		v.config.Logger.Debug("cannot fetch the versions to compare a save with", "name", key.Name, "error", err)
	}
	return isGuess, nil
}

// locateOlder returns older with its location, which a load record from the bucket lacks. If the record of older was lost, it
// returns the predecessor of replaced. The result is unknown if the history of key has no such version. isGuess is set if the
// device may have another version instead.
func (v *Volume) locateOlder(ctx context.Context, key namespace.Key, older contentPrefix, replaced *record.Version) (located contentPrefix, isGuess bool, err error) {
	if older.isKnown() && (older.content.Location != nil || v.config.Cache.IsCached(older.content)) {
		return older, false, nil
	}
	saves, err := v.config.History.ListSavesSince(ctx, key, v.now().Add(-localstate.Lifetime))
	hash := v.config.Cache.GetHash(older.content)
	saves = slices.DeleteFunc(saves, func(save *record.Version) bool {
		if len(hash) > 0 {
			return !bytes.Equal(save.Content.GetHash(), hash)
		}
		return save.SaveTime >= replaced.SaveTime || v.haveSameData(save, replaced) || older.isKnown() && save.Content.GetSize() != older.content.Size
	})
	if len(saves) == 0 || namespace.DataSize(saves[0]) > maxReviewFetchBytes {
		return contentPrefix{}, false, err
	}
	isGuess = !older.isKnown() || slices.ContainsFunc(saves, func(save *record.Version) bool { return !v.haveSameData(save, saves[0]) })
	return getData(saves[0]), isGuess, err
}
