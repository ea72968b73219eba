package site

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// rebuildKey is in the local state from the moment an empty index is opened until it has caught up.
// Until then the index may be older than what clients and the journal have seen. The members of a pair share that state
// but no index, so the value is the ID of the member's disk, or anyDiskMarker.
const rebuildKey = "\x00index-rebuild"

const anyDiskMarker = "\x01"

// republishTimeout bounds how long the listing of a long feed delays the start. The listing then continues.
const republishTimeout = 10 * time.Second

// IsRebuilding reports whether the site needs the store before it can answer clients.
func (s *Site) IsRebuilding() bool { return s.isRebuilding.Load() }

// recoverUnlessRebuilding completes the recovery, or leaves that to finishRebuild.
func (s *Site) recoverUnlessRebuilding() error {
	s.isRecovered = s.config.Runtime.NewEvent()
	marker, err := s.getState(rebuildKey)
	if err != nil {
		return err
	}
	ownMarker := cmp.Or(s.config.Membership.DiskID, anyDiskMarker)
	isMarked := string(marker) == ownMarker || string(marker) == anyDiskMarker
	position, reachedPosition := s.Index.Position(), ReadIndexPosition(s.config.Cache.Disk)
	isEmpty := position == 0 && !s.config.Membership.IsCurrent // A standby has followed even an empty feed.
	if s.isRebuilding.Store(isMarked || isEmpty || position < reachedPosition || s.config.Membership.IsIndexBehind); s.IsRebuilding() {
		if !isMarked {
			err = s.setState(rebuildKey, []byte(ownMarker))
		}
		if hasDiscardedIndex := isMarked || position == 0 && reachedPosition > 0; hasDiscardedIndex && err == nil {
			// That index may have had displaced batches, and a snapshot may hide a retirement.
			err = errors.Join(s.Feed.RequestRepublish(context.Background()), s.Feed.StartPackChecks(context.Background(), reachedPosition))
		}
		if err != nil || position == 0 || position >= reachedPosition {
			return err
		}
		return s.ReportDamagedState(context.Background(), "index", "it had lost its last writes, which the gateway reads from the bucket again")
	}
	if marker != nil {
		if err := s.writeState(rebuildKey, nil); err != nil {
			return err
		}
	}
	s.isRecovered.Set()
	return s.Volume.RecoverFlushedDrafts()
}

func (s *Site) finishRebuild(ctx context.Context) error {
	if !s.isRebuilding.Load() {
		return nil
	}
	if err := s.Feed.WaitCaughtUp(ctx); err != nil {
		return err
	}
	if s.Feed.IsRepublishing() {
		platform.WaitTimeout(ctx, s.config.Runtime, s.hasRepublished, republishTimeout)
	}
	// An old disk's drafts may have been stored. The uploader would search only the versions after this index.
	s.Volume.DiscardStoredDrafts(func(draft *record.Draft) bool { return s.isDraftStored(ctx, draft) })
	if err := ctx.Err(); err != nil {
		return err
	}
	reports, _, err := s.Index.SelectReports(func(report *record.Report) bool { return report.Kind == record.Report_KIND_CUT_OFF_SAVE })
	if err != nil {
		return err
	}
	if err := errors.Join(s.Volume.RepeatLostReports(reports), s.Volume.RecoverFlushedDrafts()); err != nil {
		return err
	}
	if err := s.setState(rebuildKey, nil); err != nil {
		return err
	}
	if onRebuilt := s.config.Membership.OnRebuilt; onRebuilt != nil {
		if err := onRebuilt(); err != nil {
			return err
		}
	}
	s.isRebuilding.Store(false)
	s.isRecovered.Set()
	return nil
}

// isDraftStored searches the stored versions of the draft's name, back to its time, and retries until ctx ends.
func (s *Site) isDraftStored(ctx context.Context, draft *record.Draft) bool {
	for ctx.Err() == nil {
		isStored, err := s.findStoredDraft(ctx, draft)
		if err == nil || errors.Is(err, record.ErrCorrupt) || objectstore.IsClassified(err) {
			return isStored
		}
		_ = platform.Sleep(ctx, s.config.Runtime, time.Second)
	}
	return false
}

func (s *Site) findStoredDraft(ctx context.Context, draft *record.Draft) (isStored bool, err error) {
	entry, err := s.Index.GetEntry(namespace.NewKey(draft.DirectoryId, draft.Version.Name))
	if err != nil {
		return false, err
	}
	timeline, err := s.History.ReadTimeline(ctx, entry, time.Unix(0, draft.Version.SaveTime-1))
	return slices.ContainsFunc(timeline.Versions, func(version history.Version) bool {
		return version.SaveId == draft.Version.SaveId || version.SaveId == vfs.GetMergedSaveID(draft.Version) ||
			namespace.ContinuesDraft(version.Version, draft.Version) || namespace.ReplacesDraftData(version.Version, draft.Version)
	}), err
}
