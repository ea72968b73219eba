package site

import (
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/history"
	"sitefs/internal/namespace"
	"sitefs/internal/objectstore"
	"sitefs/internal/platform"
	"sitefs/internal/record"
	"sitefs/internal/vfs"
)

// rebuildKey is in the local state from the moment an empty index is opened until it has caught up.
// Until then the index may be older than what clients and the journal have seen.
const rebuildKey = "\x00index-rebuild"

// recoverUnlessRebuilding completes the recovery, or leaves that to finishRebuild.
func (s *Site) recoverUnlessRebuilding() error {
	s.isRecovered = s.config.Runtime.NewEvent()
	marker, err := s.getState(rebuildKey)
	if s.isRebuilding.Store(marker != nil || s.Index.Position() == 0 || s.config.Membership.IsIndexBehind); err != nil || marker != nil {
		return err
	}
	if s.isRebuilding.Load() {
		return s.setState(rebuildKey, []byte{1})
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
	// An old disk's drafts may have been stored. The uploader would search only the versions after this index.
	s.Volume.DiscardStoredDrafts(func(draft *record.Draft) bool { return s.isDraftStored(ctx, draft) })
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := s.Volume.RecoverFlushedDrafts(); err != nil {
		return err
	}
	if err := s.setState(rebuildKey, nil); err != nil {
		return err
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
		return version.SaveId == draft.Version.SaveId || version.SaveId == vfs.GetMergedSaveID(draft.Version)
	}), err
}
