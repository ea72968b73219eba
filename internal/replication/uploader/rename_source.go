package uploader

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Other sites see both names of a rename until its tombstone is stored, and may delete the new one meanwhile. So a put
// with that tombstone is planned again after an outage, once the index shows what they have done.

const outagePollInterval = time.Second

// listRenameSources returns the tombstones of renames among changes, except for the steps of saves that have finished.
func listRenameSources(changes []*record.Change) (tombstones []*record.Change) {
	for index, change := range changes {
		if change.GetFile().IsRenameSource && (index == len(changes)-1 || !savestep.IsMoveAside(change)) {
			tombstones = append(tombstones, change)
		}
	}
	return tombstones
}

// planRenameSource reports whether the put of queue, if that has the tombstone of a rename, may be planned.
func (u *upload) planRenameSource(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) (next step, mayPut bool, err error) {
	tombstones := slices.DeleteFunc(listRenameSources(queue), func(tombstone *record.Change) bool { return r.GetPendingDestination(tombstone) != nil })
	if len(tombstones) == 0 || !namespace.IsLive(entry.GetVersion()) {
		return nil, true, nil
	}
	if _, isRacing := replica.FindRace(queue, entry); isRacing {
		return nil, true, nil
	}
	if !u.hasReachedFeedEnd() {
		return u.awaitFeedEnd, false, nil
	}
	for _, tombstone := range slices.Backward(tombstones) {
		mustRestore, err := r.MustRestoreRenameSource(tombstone, entry)
		if err != nil {
			return nil, false, err
		}
		if !mustRestore {
			continue
		}
		isLast := tombstone == queue[len(queue)-1]
		if isLast && u.holdForTemporaryFile(r.View, tombstone) { // The rename that ends the save needs a free name.
			return nil, false, nil
		}
		return replan, false, r.RestoreRenameSource(tombstone, entry)
	}
	return nil, true, nil
}

// isLateRenameSource reports whether queue only keeps the source of a rename whose tombstone is stored already. A
// version never returns to its name after its removal, so it needs a conflict name.
func isLateRenameSource(queue []*record.Change, entry *record.Entry) bool {
	return replica.EndsWithRenameSource(queue) && !namespace.IsLive(entry.GetVersion())
}

// watchOutages counts the polls that find the feed behind, until ctx ends.
func (u *Uploader) watchOutages(ctx context.Context) error {
	for platform.Sleep(ctx, u.config.Runtime, outagePollInterval) == nil {
		if !u.config.Feed.IsCurrent() {
			u.outagePollCount.Add(1)
		}
	}
	return nil
}

// hasReachedFeedEnd reports whether the index has all that was stored in the last outage. IsCurrent can be true earlier.
func (u *Uploader) hasReachedFeedEnd() bool {
	if !u.config.Feed.IsCurrent() {
		u.outagePollCount.Add(1)
		return false
	}
	return u.confirmedPollCount.Load() == u.outagePollCount.Load()
}

func (u *upload) awaitCurrentFeed(ctx context.Context) error {
	for !u.config.Feed.IsCurrent() {
		if err := platform.Sleep(ctx, u.config.Runtime, outagePollInterval); err != nil {
			return err
		}
	}
	return nil
}

// awaitFeedEnd makes hasReachedFeedEnd true by publishing a record without effect.
func (u *upload) awaitFeedEnd(ctx context.Context) error {
	if err := u.awaitCurrentFeed(ctx); err != nil {
		return err
	}
	pollCount := u.outagePollCount.Load()
	if u.confirmedPollCount.Load() == pollCount {
		return nil
	}
	err := u.config.Feed.Publish(ctx, &record.Record{Kind: &record.Record_DismissedReportId{}})
	if err == nil {
		u.confirmedPollCount.Store(pollCount)
	}
	return err
}

// storesRenameSource reports whether the put of changes, or one of the puts of chain, has the tombstone of a rename.
func storesRenameSource(r *replica.Reconciliation, changes []*record.Change, chain []feed.EntryPut) bool {
	return len(listRenameSources(changes)) > 0 || slices.ContainsFunc(chain, func(put feed.EntryPut) bool {
		return len(listRenameSources(listAttempted(r.GetQueue(namespace.NewKey(put.Intent.DirectoryId, put.Intent.Name))))) > 0
	})
}

// newCommitContext returns the context for a put. With endsInOutage, an outage cancels it.
func (u *upload) newCommitContext(endsInOutage bool) (context.Context, context.CancelFunc) {
	if !endsInOutage {
		return u.runContext, func() {}
	}
	ctx, cancel := u.config.Runtime.WithCancel(u.runContext)
	u.config.Runtime.Go(func() {
		defer cancel()
		for isCurrent := true; isCurrent; {
			isCurrent = platform.Sleep(ctx, u.config.Runtime, outagePollInterval) == nil && u.config.Feed.IsCurrent()
		}
	})
	return ctx, cancel
}
