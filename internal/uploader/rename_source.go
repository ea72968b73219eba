package uploader

import (
	"context"
	"time"

	"sitefs/internal/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// Other sites see both names of a rename until its tombstone is stored, and may delete the new one meanwhile. So a put
// that ends with that tombstone is planned again after an outage, once the index shows what they have done.

const outagePollInterval = time.Second

// planRenameSource reports whether the put of queue, if that ends with the tombstone of a rename, may be planned.
func (u *upload) planRenameSource(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) (next step, mayPut bool, err error) {
	tombstone := queue[len(queue)-1]
	if !tombstone.GetFile().IsRenameSource || r.GetPendingDestination(tombstone) != nil || !namespace.IsLive(entry.GetVersion()) {
		return nil, true, nil
	}
	if _, isRacing := replica.FindRace(queue, entry); isRacing {
		return nil, true, nil
	}
	if !u.config.Feed.IsCurrent() {
		return u.awaitFeedEnd, false, nil
	}
	isRestored, err := r.RestoreRenameSource(tombstone, entry)
	if !isRestored {
		return nil, err == nil, err
	}
	if hasAttempt(tombstone) { // If that put still succeeds, the restored file follows it.
		r.Modify(tombstone).GetFile().Attempt = nil
	}
	return replan, false, nil
}

// isLateRenameSource reports whether queue only keeps the source of a rename whose tombstone is stored already. A
// version never returns to its name after its removal, so it needs a conflict name.
func isLateRenameSource(queue []*record.Change, entry *record.Entry) bool {
	return replica.EndsWithRenameSource(queue) && !namespace.IsLive(entry.GetVersion())
}

// awaitFeedEnd publishes a record without effect, since IsCurrent can be true early at the end of an outage.
func (u *upload) awaitFeedEnd(ctx context.Context) error {
	for !u.config.Feed.IsCurrent() {
		if err := platform.Sleep(ctx, u.config.Runtime, outagePollInterval); err != nil {
			return err
		}
	}
	return u.config.Feed.Publish(ctx, &record.Record{Kind: &record.Record_DismissedReportId{}})
}

// newCommitContext returns the context for the put of changes.
func (u *upload) newCommitContext(changes []*record.Change) (context.Context, context.CancelFunc) {
	if !changes[len(changes)-1].GetFile().IsRenameSource {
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
