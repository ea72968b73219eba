package site

import (
	"context"
	"fmt"

	"sitefs/internal/kv"
)

// rebuildKey is in the local state from the moment an empty index is opened until it has caught up.
// Until then the index may be older than what clients and the journal have seen.
var rebuildKey = []byte("\x00index-rebuild")

// recoverUnlessRebuilding completes the recovery, or leaves that to finishRebuild.
func (s *Site) recoverUnlessRebuilding() error {
	s.isRecovered = s.config.Runtime.NewEvent()
	marker, err := s.config.State.Get(rebuildKey)
	if s.isRebuilding.Store(marker != nil || s.Index.Position() == 0); err != nil || marker != nil {
		return err
	}
	if s.isRebuilding.Load() {
		var batch kv.Batch
		batch.Set(rebuildKey, []byte{1})
		return s.writeState(&batch)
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
	if err := s.Volume.RecoverFlushedDrafts(); err != nil {
		return err
	}
	var batch kv.Batch
	batch.Delete(rebuildKey)
	if err := s.writeState(&batch); err != nil {
		return err
	}
	s.isRebuilding.Store(false)
	s.isRecovered.Set()
	return nil
}

func (s *Site) writeState(batch *kv.Batch) error {
	err := s.config.State.Write(batch)
	if err == nil {
		err = s.config.State.Sync()
	}
	if err != nil {
		return fmt.Errorf("write local state: %w", err)
	}
	return nil
}
