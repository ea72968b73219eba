package vfs

import (
	"context"
	"errors"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// The gateway whose removal of a directory has raced a move undoes it, but may be lost or disconnected. So the gateway of the move
// does too, if the apply function's report of that race still stands. Both save the same bytes, which need no conflict copy.

// moveCheckDelay is the time that the removing gateway gets for its restore.
const moveCheckDelay = 4 * time.Second

// mayNeedMoveCheck reports whether a removal has raced this site's move of directoryID, or still may.
func mayNeedMoveCheck(view *replica.View, directoryID uint64) bool {
	report, _ := view.FindRemovedMoveReport(directoryID) // After an error, the next start checks the directory.
	return report != nil || view.HasPendingOperation(directoryID)
}

// scheduleMoveCheck runs for each event of a directory.
func (v *Volume) scheduleMoveCheck(event replica.Event) {
	directoryID := max(event.OldDirectory.GetId(), event.Directory.GetId())
	_ = v.read(func(view *replica.View) error { // After an error, the next start checks the directory.
		if change, _ := getDirectoryChange(view, directoryID); change != nil && !change.IsRemoved && mayNeedMoveCheck(view, directoryID) {
			v.moveChecks.add(directoryID)
		}
		return nil
	})
}

// checkMovedDirectory undoes another site's removal of directoryID that has raced this site's move.
func (v *Volume) checkMovedDirectory(ctx context.Context, directoryID uint64) (isDone bool) {
	restore := movedTreeRestore{volume: v}
	isPending := false
	err := v.read(func(view *replica.View) error {
		change, err := getDirectoryChange(view, directoryID)
		if change == nil || change.IsRemoved {
			return err
		}
		if isPending = view.HasPendingOperation(directoryID); isPending {
			return nil
		}
		directory, err := view.GetRemovedDirectory(directoryID)
		if err == nil {
			restore.seenPosition = directory.MoveSeenSequence
			restore.report, err = view.FindRemovedMoveReport(directoryID)
		}
		return err
	})
	if isPending || restore.report != nil && v.config.IsFeedCurrent != nil && !v.config.IsFeedCurrent() {
		return false
	}
	if err == nil && restore.report != nil {
		err = restore.restoreDirectory(directoryID)
	}
	if err == nil && restore.report != nil { // It comes last, so that a restart repeats an interrupted restore.
		err = v.update(func(t *transaction) error { return t.reportRestoredTree(restore.report.User, directoryID, new(bool)) })
	}
	if err != nil && !errors.Is(err, ErrDiskFull) && ctx.Err() == nil {
		v.config.Logger.Warn("the check of a moved directory waits for the next start", "directory_id", directoryID, "error", err)
	}
	return !errors.Is(err, ErrDiskFull)
}

// movedTreeRestore restores what the user of report has deleted in a tree at other sites after seenPosition.
type movedTreeRestore struct {
	volume       *Volume
	seenPosition uint64
	report       *record.Report
}

func (r movedTreeRestore) restoreDirectory(directoryID uint64) error {
	v, startTime := r.volume, r.report.Time-int64(maxReplacementDelay)
	isByRemover := func(tombstone *record.Version) bool {
		return tombstone.User == r.report.User && tombstone.SaveTime <= r.report.Time && tombstone.Site != v.config.Replica.Site()
	}
	if err := v.visitDeletesIf(directoryID, startTime, isByRemover, r.restoreFile); err != nil {
		return err
	}
	childIDs, err := r.listChildIDs(directoryID, startTime)
	for _, childID := range childIDs {
		err = errors.Join(err, r.restoreDirectory(childID))
	}
	return errors.Join(err, v.update(func(t *transaction) error {
		live, err := t.GetDirectory(directoryID)
		if live == nil && err == nil {
			t.ReviveDirectory(directoryID, r.report.User)
		}
		return err
	}))
}

func (r movedTreeRestore) restoreFile(key namespace.Key, tombstone replica.Node) error {
	return r.volume.update(func(t *transaction) error {
		shown, err := t.Lookup(key)
		entry, entryErr := t.GetEntry(key)
		if err = errors.Join(err, entryErr); err != nil || shown.IsLive() || shown.Version.GetSaveId() != tombstone.Version.SaveId {
			return err
		}
		if entry.GetSequence() <= r.seenPosition || t.IsDisposable(key, shown.Version.Replaced) {
			return nil
		}
		return t.restoreReplaced(key, shown.Version)
	})
}

// listChildIDs returns the subdirectories of directoryID, and those that were removed with the tree. It omits those that this site has removed.
func (r movedTreeRestore) listChildIDs(directoryID uint64, startTime int64) (childIDs []uint64, err error) {
	err = r.volume.read(func(view *replica.View) error {
		removed, err := view.ListRemovedDirectories(directoryID)
		for _, child := range removed {
			change, changeErr := getDirectoryChange(view, child.Id)
			isWithTree := child.RemovedBy == r.report.User && child.RemovalTime >= startTime && !view.WasRemovedByOtherSiteAt(child.Id, r.seenPosition)
			if err = errors.Join(err, changeErr); isWithTree && !change.GetIsRemoved() {
				childIDs = append(childIDs, child.Id)
			}
		}
		return err
	})
	return childIDs, errors.Join(err, r.volume.visitChildren(directoryID, func(child replica.Node) error {
		if child.Directory != nil {
			childIDs = append(childIDs, child.Directory.Id)
		}
		return nil
	}))
}
