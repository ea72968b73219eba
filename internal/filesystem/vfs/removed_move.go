package vfs

import (
	"context"
	"errors"
	"time"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// The gateway whose removal of a directory has raced a move undoes it, but may be lost or disconnected. So the gateway of the move
// does too, if the apply function's report of that race still stands. Both save the same bytes, which need no conflict copy.

// moveCheckDelay is the time that the removing gateway gets for its restore.
const moveCheckDelay = 4 * time.Second

// mayNeedMoveCheck reports whether a removal has raced a move of directoryID, or still may. change is its record, or nil.
func mayNeedMoveCheck(view *replica.View, directoryID uint64, change *record.DirectoryChange) bool {
	if change == nil || change.IsRemoved {
		return false
	}
	report, _ := view.FindRemovedMoveReport(directoryID) // After an error, the next start checks the directory.
	return report != nil || view.HasPendingOperation(directoryID) || change.MergePosition != 0
}

// recordDirectoryMerge runs once a new directory has merged with directoryID, whose removal may have been pending.
func (v *Volume) recordDirectoryMerge(directoryID uint64) {
	v.updateRecords(func(t *transaction) error {
		change, err := getDirectoryChange(t.View, directoryID)
		var merged *record.DirectoryChange
		if change.GetIsRemoved() {
			merged = &record.DirectoryChange{Time: change.Time, Client: change.Client, LastMoveId: change.LastMoveId, MergePosition: t.Position()}
			t.onCommit(func() { v.moveChecks.Add(directoryID) })
		}
		t.putDirectoryChange(directoryID, merged)
		return err
	})
}

// reportMovedMerge reports the directory with directoryID if another site has moved it without knowing that it had been deleted and
// made again. The move has taken the new files along.
func (t *transaction) reportMovedMerge(directoryID uint64) error {
	change, err := getDirectoryChange(t.View, directoryID)
	directory, directoryErr := t.GetRemovedDirectory(directoryID)
	if err = errors.Join(err, directoryErr); err != nil || change.GetMergePosition() == 0 || directory.LastMoveId == change.LastMoveId || directory.Site == t.volume.config.Replica.Site() {
		return err
	}
	t.putDirectoryChange(directoryID, nil)
	moverPosition, err := t.FindMoverPosition(directoryID, change.LastMoveId)
	if moverPosition <= change.MergePosition {
		t.Report(&record.Report{
			Id: directory.LastMoveId, Kind: record.Report_KIND_VOID_MOVE, User: change.Client.GetUser(), DirectoryId: directory.ParentId, Name: directory.Name,
			Detail: "directory was deleted and made again while another site moved it here, so it has the new files; `sitefs restore` has the earlier ones",
		})
	}
	return err
}

// scheduleMoveCheck runs for each event of a directory.
func (v *Volume) scheduleMoveCheck(event replica.Event) {
	directoryID := max(event.OldDirectory.GetId(), event.Directory.GetId())
	_ = v.read(func(view *replica.View) error { // After an error, the next start checks the directory.
		if change, _ := getDirectoryChange(view, directoryID); mayNeedMoveCheck(view, directoryID, change) {
			v.moveChecks.Add(directoryID)
		}
		return nil
	})
}

// checkMovedDirectory undoes another site's removal of directoryID that has raced this site's move.
func (v *Volume) checkMovedDirectory(ctx context.Context, directoryID uint64) (isDone bool) {
	restore := movedTreeRestore{volume: v}
	var isPending, isMerged bool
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
			isMerged = change.MergePosition != 0 && directory.LastMoveId != change.LastMoveId
			restore.seenPosition = directory.MoveSeenSequence
			restore.report, err = view.FindRemovedMoveReport(directoryID)
		}
		return err
	})
	if isPending || restore.report != nil && v.config.IsFeedCurrent != nil && !v.config.IsFeedCurrent() {
		return false
	}
	if err == nil && isMerged {
		err = v.update(func(t *transaction) error { return t.reportMovedMerge(directoryID) })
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
	v, startTime := r.volume, r.report.Time-int64(localstate.MaxReplacementDelay)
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
