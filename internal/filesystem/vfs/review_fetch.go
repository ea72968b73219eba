package vfs

import (
	"bytes"
	"context"
	"slices"
	"time"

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
// a later attempt may succeed. After any other failure the content shows nothing.
func (v *Volume) fetchCompared(ctx context.Context, review *record.SaveReview, request *comparison) error {
	var key namespace.Key
	var needsFetch bool
	err := v.read(func(view *replica.View) (err error) {
		key = namespace.NewKey(view.ResolveDirectoryID(review.DirectoryId), review.Replaced.Name)
		needsFetch, err = v.needsFetch(view, request)
		return err
	})
	if err != nil || !needsFetch {
		return err
	}
	if !v.config.IsStoreReachable() {
		return ErrUnavailable
	}
	ctx, cancel := v.config.Runtime.WithTimeout(ctx, reviewFetchTimeout)
	defer cancel()
	if request.older, err = v.locateOlder(ctx, key, request.older, review.Replaced); err == nil && request.older.isKnown() {
		if err = v.fetchWithin(ctx, request.older.content, reviewFetchTimeout); err == nil {
			err = v.fetchWithin(ctx, request.newer.content, reviewFetchTimeout)
		}
	}
	if err != nil && !v.config.IsStoreReachable() {
		return ErrUnavailable
	}
	if err != nil {
		v.config.Logger.Debug("cannot fetch the versions to compare a save with", "name", key.Name, "error", err)
	}
	return nil
}

// locateOlder returns older with its location, which a load record from the bucket lacks. If the record of older was lost, it
// returns the predecessor of replaced. The result is unknown if the history of key has no such version.
func (v *Volume) locateOlder(ctx context.Context, key namespace.Key, older contentPrefix, replaced *record.Version) (contentPrefix, error) {
	if older.isKnown() && (older.content.Location != nil || v.config.Cache.IsCached(older.content)) {
		return older, nil
	}
	saves, err := v.config.History.ListSavesSince(ctx, key, v.now().Add(-recordLifetime))
	hash := v.config.Cache.GetHash(older.content)
	index := slices.IndexFunc(saves, func(save *record.Version) bool {
		if len(hash) > 0 {
			return bytes.Equal(save.Content.GetHash(), hash)
		}
		return save.SaveTime < replaced.SaveTime && !v.haveSameData(save, replaced) && (!older.isKnown() || save.Content.GetSize() == older.content.Size)
	})
	if index < 0 || namespace.DataSize(saves[index]) > maxReviewFetchBytes {
		return contentPrefix{}, err
	}
	return getData(saves[index]), err
}
