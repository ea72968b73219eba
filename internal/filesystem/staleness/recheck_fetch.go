package staleness

import (
	"bytes"
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A save never waits for the bucket, so a comparison with a version that is not cached, as after an eviction or a lost
// disk, is left to its recheck.

const (
	// maxRecheckFetchBytes is the size of the largest version that a recheck fetches.
	maxRecheckFetchBytes = 64 << 20
	recheckFetchTimeout  = time.Minute
)

// needsFetch reports whether fetchCompared could let request show an origin that it cannot show now.
func (tracker *Tracker) needsFetch(view *replica.View, request *comparison.Request) (bool, error) {
	if request.Older.Content == nil || max(request.Older.Size, request.Newer.Size) > maxRecheckFetchBytes {
		return false, nil
	}
	if !request.Older.IsKnown() {
		loss, err := tracker.getBaseLoss(view, false)
		return loss != nil, err
	}
	return !tracker.config.Cache.IsCached(request.Older.Content) || !tracker.config.Cache.IsCached(request.Newer.Content), nil
}

// fetchCompared caches the versions that request, which is for recheck, compares its save with. It returns an error only if
// a later attempt may succeed. After any other failure the content shows nothing. isGuess is that of locateOlder.
func (tracker *Tracker) fetchCompared(ctx context.Context, recheck *record.SaveReview, request *comparison.Request) (isGuess bool, err error) {
	var key namespace.Key
	var needsFetch bool
	err = tracker.host.Read(func(view *replica.View) (err error) {
		key = namespace.NewKey(view.ResolveDirectoryID(recheck.DirectoryId), recheck.Replaced.Name)
		needsFetch, err = tracker.needsFetch(view, request)
		return err
	})
	if err != nil || !needsFetch {
		return false, err
	}
	if !tracker.config.IsStoreReachable() {
		return false, ErrUnavailable
	}
	ctx, cancel := tracker.config.Runtime.WithTimeout(ctx, recheckFetchTimeout)
	defer cancel()
	if request.Older, isGuess, err = tracker.locateOlder(ctx, key, request.Older, recheck.Replaced); err == nil && request.Older.IsKnown() {
		if err = tracker.host.FetchWithin(ctx, request.Older.Content, recheckFetchTimeout); err == nil {
			err = tracker.host.FetchWithin(ctx, request.Newer.Content, recheckFetchTimeout)
		}
	}
	if err != nil && !tracker.config.IsStoreReachable() {
		return false, ErrUnavailable
	}
	if err != nil {
		tracker.config.Logger.Debug("cannot fetch the versions to compare a save with", "name", key.Name, "error", err)
	}
	return isGuess, nil
}

// locateOlder returns older with its location, which a load record from the bucket lacks. If the record of older was lost, it
// returns the predecessor of replaced. The result is unknown if the history of key has no such version. isGuess is set if the
// device may have another version instead.
func (tracker *Tracker) locateOlder(ctx context.Context, key namespace.Key, older comparison.Prefix, replaced *record.Version) (located comparison.Prefix, isGuess bool, err error) {
	if older.IsKnown() && (older.Content.Location != nil || tracker.config.Cache.IsCached(older.Content)) {
		return older, false, nil
	}
	saves, err := tracker.config.History.ListSavesSince(ctx, key, tracker.now().Add(-localstate.Lifetime))
	hash := tracker.config.Cache.GetHash(older.Content)
	saves = slices.DeleteFunc(saves, func(save *record.Version) bool {
		if len(hash) > 0 {
			return !bytes.Equal(save.Content.GetHash(), hash)
		}
		return save.SaveTime >= replaced.SaveTime || tracker.config.Contents.HaveSameData(save, replaced) || older.IsKnown() && save.Content.GetSize() != older.Content.Size
	})
	if len(saves) == 0 || namespace.DataSize(saves[0]) > maxRecheckFetchBytes {
		return comparison.Prefix{}, false, err
	}
	isGuess = !older.IsKnown() || slices.ContainsFunc(saves, func(save *record.Version) bool { return !tracker.config.Contents.HaveSameData(save, saves[0]) })
	return comparison.GetData(saves[0]), isGuess, err
}
