package site

import (
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/continuity"
)

const (
	// readyCheckInterval is the time between a starting gateway's checks of the store and its pending saves.
	readyCheckInterval = 200 * time.Millisecond
	// racingSaveTimeout bounds the wait for pending saves that turn out to need a long upload.
	racingSaveTimeout  = 20 * time.Second
	undoDeletesTimeout = 10 * time.Second
)

// WaitReady returns once the site may answer clients: it has caught up with the feed, or the store
// is unreachable. Nothing cheaper proves that the disk is not an old copy, whose clients have seen
// newer versions. A new site, a recognized copy, or one that has lost its index always waits to catch up.
func (s *Site) WaitReady(ctx context.Context) error {
	if err := s.hasStarted.Wait(ctx); err != nil {
		return err
	}
	if !s.disk.hasCheckEnded.Load() {
		if !s.config.Membership.IsCurrent {
			s.config.Logger.Warn("serving the durable state while catching up", "position", s.Index.Position())
		}
		return nil
	}
	defer s.Volume.SuspendGrace()
	defer s.Volume.RemoveOutdatedJournals(ctx)
	return s.waitForRacingSaves(ctx)
}

// finishStart sets hasStarted once the site has caught up or the store is unreachable.
func (s *Site) finishStart(ctx context.Context) error {
	if s.Continuity.HasCopyMarker() {
		s.config.Logger.Warn("state_directory is a copy, so clients wait until the gateway has caught up with the bucket; to serve it as it is, delete its marker file", "marker_file", continuity.CopyMarkerName)
	}
	for isChecked := s.config.Membership.IsCurrent; !isChecked; {
		isChecked = platform.WaitTimeout(ctx, s.config.Runtime, s.disk.isChecked, readyCheckInterval)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !s.Monitor.IsReachable() && !s.Continuity.HasCopyMarker() {
			break
		}
	}
	if err := errors.Join(s.Continuity.RemoveCopyMarker(), s.Volume.UndoInterruptedDeletes()); err != nil {
		return err
	}
	s.hasStarted.Set()
	return nil
}

// waitForUndoneDeletes keeps the uploader from storing the delete of an interrupted save by itself. The wait
// is bounded, because the check of the disk may need journal space that only uploads free.
func (s *Site) waitForUndoneDeletes(ctx context.Context) error {
	if s.isRecovered.Wait(ctx) == nil {
		platform.WaitTimeout(ctx, s.config.Runtime, s.hasStarted, undoDeletesTimeout)
	}
	return ctx.Err()
}

// waitForRacingSaves waits until the uploader has examined the pending saves whose names have
// another head by now. On an old disk they were stored long ago, and would hide their successors.
func (s *Site) waitForRacingSaves(ctx context.Context) error {
	runtime := s.config.Runtime
	keys, err := s.Replica.FilterRacing(s.Replica.ListPendingKeys())
	for deadline := runtime.Now().Add(racingSaveTimeout); err == nil && len(keys) > 0; {
		if !s.Monitor.IsReachable() || runtime.Now().After(deadline) {
			s.config.Logger.Warn("serving pending saves whose names have changed in the store", "name_count", len(keys))
			return nil
		}
		s.Uploader.Prioritize(keys)
		if err = platform.Sleep(ctx, runtime, readyCheckInterval); err == nil {
			keys, err = s.Replica.FilterRacing(slices.DeleteFunc(keys, s.Uploader.HasDecidedRace))
		}
	}
	return err
}
