package staleness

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
func (t *Transaction) protectEvictedBase(check *Check) error {
	if check.evictedBase == nil || check.Verdict == conflict.VerdictCurrent {
		return nil
	}
	base := namespace.CopyVersion(check.evictedBase)
	base.Name = check.Replaced.Version.Name
	replaced := Replacement{Client: check.Client, DirectoryID: check.Key.DirectoryID, Version: base}
	if check.Verdict == conflict.VerdictAmbiguous {
		return t.Executor.ApplyDecision(conflict.Decision{Verdict: conflict.VerdictAmbiguous, Notice: check.Notice}, replaced)
	}
	t.ScheduleStoredCopy(replaced)
	return nil
}

// ScheduleStoredCopy makes a conflict copy of the stored form of replaced, which has lost its name, in a recheck.
func (t *Transaction) ScheduleStoredCopy(replaced Replacement) {
	t.putRecheck(&record.SaveReview{
		SaveId: platform.NewID(t.Tracker.config.Runtime), DirectoryId: replaced.DirectoryID, Client: localstate.EncodeClient(replaced.Client), Replaced: replaced.Version,
		Saved: &record.Version{}, AwaitsRecords: true, CopiesStoredVersion: true,
	})
}

// copyStoredVersion is recheckSave for record.SaveReview.CopiesStoredVersion. A version that history lacks gets a notice.
func (tracker *Tracker) copyStoredVersion(ctx context.Context, recheck *record.SaveReview) error {
	stored, err := tracker.findStoredVersion(ctx, namespace.NewKey(recheck.DirectoryId, recheck.Replaced.Name), recheck.Replaced)
	if err != nil {
		return err
	}
	replaced := cmp.Or(stored, recheck.Replaced)
	return tracker.host.UpdateIn(recheck.DirectoryId, func(t *Transaction) error {
		t.removeRecheck(recheck)
		directoryID, err := t.Executor.FindLiveSuccessor(recheck.DirectoryId)
		if err != nil {
			return err
		}
		return t.Executor.ApplyDecision(conflict.DecideCollision(replaced, stored == nil), Replacement{Client: localstate.DecodeClient(recheck.Client), DirectoryID: directoryID, Version: replaced})
	})
}

// findStoredVersion returns the save with the data of version in the history of key, or nil. It returns an error only if a
// later attempt may succeed.
func (tracker *Tracker) findStoredVersion(ctx context.Context, key namespace.Key, version *record.Version) (*record.Version, error) {
	if !tracker.config.IsStoreReachable() {
		return nil, ErrUnavailable
	}
	fetchContext, cancel := tracker.config.Runtime.WithTimeout(ctx, recheckFetchTimeout)
	defer cancel()
	saves, err := tracker.config.History.ListSavesSince(fetchContext, key, time.Unix(0, version.SaveTime).Add(-localstate.RefreshInterval))
	if err != nil && (ctx.Err() != nil || !tracker.config.IsStoreReachable()) {
		return nil, ErrUnavailable
	}
	if index := slices.IndexFunc(saves, func(save *record.Version) bool { return namespace.GetDataID(save) == namespace.GetDataID(version) }); index >= 0 {
		return saves[index], nil
	}
	return nil, nil
}
