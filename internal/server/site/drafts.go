package site

import (
	"context"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
)

// orphanRescanDelay outlasts the puts that the site's previous gateway had in flight.
const orphanRescanDelay = 10 * time.Minute

// GetBacklog describes what the site has acknowledged and not yet stored as a version.
func (s *Site) GetBacklog() replica.Statistics {
	isRepublishing := s.Feed.IsRepublishing() // First, since it can end with pending changes.
	flushed := s.Drafts.GetBacklog()          // Early, so that a draft that is published meanwhile is not missed.
	reviewCount := s.Volume.CountReviews()    // Likewise, since a review can end with a conflict copy.
	backlog := s.Replica.Statistics()
	backlog.PendingCount = max(backlog.PendingCount, reviewCount) + flushed.DraftCount // A save counts until its review has ended.
	if isRepublishing {
		backlog.PendingCount++
	}
	backlog.PendingBytes += flushed.UnstoredBytes
	backlog.OldestPendingAge = max(backlog.OldestPendingAge, flushed.OldestUnstoredAge)
	return backlog
}

func (s *Site) storeDrafts(ctx context.Context) error {
	return platform.RunTasks(ctx, s.config.Runtime, s.Drafts.Run, runAfter(s.Feed.WaitCaughtUp, s.reportOrphanedDrafts))
}

// reportOrphanedDrafts searches at every start, because a recent copy of a disk looks like a power loss.
func (s *Site) reportOrphanedDrafts(ctx context.Context) error {
	for scanCount := 1; ctx.Err() == nil; scanCount++ {
		err := s.Drafts.ReportOrphans(ctx, s.config.Name)
		if err == nil && scanCount > 1 {
			break
		}
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot search for the drafts of a lost disk", "retry_after", orphanRescanDelay, "error", err)
		}
		_ = platform.Sleep(ctx, s.config.Runtime, orphanRescanDelay)
	}
	return nil
}
