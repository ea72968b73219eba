package uploader

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// A pending save needs stored bytes if it edits a part of a file, or renames or copies one. If those are
// damaged, it waits for their repair, which another site or an administrator may make.

const (
	// renameRepairTimeout applies to a save without bytes of its own, for which other names may be waiting.
	renameRepairTimeout = 5 * time.Minute
	// historyRepairTimeout applies to an edit that has been replaced or deleted. Any other edit has no timeout.
	historyRepairTimeout = 24 * time.Hour
)

// damageEvidence describes a pending save whose stored base is damaged.
type damageEvidence struct {
	// hasBaseExpired means that no repair is possible. The collector does not know the changes on an old disk.
	hasBaseExpired bool
	hasOwnBytes    bool
	// blocksReplacement means that a save or delete of its name is queued behind it.
	blocksReplacement bool
	isSuperseded      bool
	waitDuration      time.Duration
}

type damageAction int

const (
	awaitRepair damageAction = iota
	// awaitRepairAsHistory supersedes the save, so that the rest of its queue can be stored.
	awaitRepairAsHistory
	// salvageEdit replaces the save by a cut-off save that has its own bytes.
	salvageEdit
	dropSave
)

func selectDamageAction(evidence damageEvidence) damageAction {
	hasRenameTimedOut := !evidence.hasOwnBytes && evidence.waitDuration >= renameRepairTimeout
	hasHistoryTimedOut := evidence.isSuperseded && evidence.waitDuration >= historyRepairTimeout
	isBeyondRepair := evidence.hasBaseExpired || hasRenameTimedOut || hasHistoryTimedOut
	switch {
	case isBeyondRepair && evidence.hasOwnBytes:
		return salvageEdit
	case isBeyondRepair:
		return dropSave
	case evidence.blocksReplacement:
		return awaitRepairAsHistory
	}
	return awaitRepair
}

// handleDamage reports the pending save version if cause, the error of preparing it, is damage.
func (u *upload) handleDamage(ctx context.Context, version *record.Version, cause error) error {
	dropVersion := func(r *replica.Reconciliation) error {
		u.dropDamaged(r, version, cause)
		return nil
	}
	if errors.Is(cause, cache.ErrDamaged) && version.Content.LocalId != 0 {
		return u.config.Replica.Reconcile(dropVersion)
	}
	damage, isStoredDamage := errors.AsType[*cache.StoredDamageError](cause)
	if !isStoredDamage {
		return nil
	}
	hasBaseExpired, err := u.config.HasExpired(ctx, damage.Content)
	if err != nil {
		return err
	}
	waitDuration, isFirstFailure := u.scheduler.recordDamage(u.task.key, version.SaveId, u.config.Runtime.Now())
	var action damageAction
	err = u.config.Replica.Reconcile(func(r *replica.Reconciliation) error {
		queue := r.GetQueue(u.task.key)
		count := countThroughSave(queue, version.SaveId)
		action = selectDamageAction(damageEvidence{
			hasBaseExpired: hasBaseExpired, hasOwnBytes: version.Content.LocalId != 0, waitDuration: waitDuration,
			isSuperseded: count == 0, blocksReplacement: blocksReplacement(queue, version.SaveId),
		})
		if action == dropSave {
			return dropVersion(r)
		}
		if action == awaitRepairAsHistory {
			supersedeSave(r, queue, version.SaveId)
		}
		if isFirstFailure && action != salvageEdit { // A repairer dismisses the report.
			r.Report(&record.Report{
				Id: ^version.SaveId, Kind: record.Report_KIND_DAMAGED_CONTENT, User: version.User, DirectoryId: u.task.key.DirectoryID, Name: version.Name,
				DamagedContent: damage.Content, Detail: "an unstored save waits for the repair: " + cause.Error(),
			})
		}
		return nil
	})
	if err != nil || action != salvageEdit {
		return err
	}
	if isMoved, err := u.moveStreamsToHeadData(ctx, version.SaveId); isMoved || err != nil {
		return err
	}
	if err := u.config.KeepDamagedEdit(ctx, u.task.key.DirectoryID, version); err != nil {
		return err
	}
	return u.config.Replica.Reconcile(dropVersion)
}

// dropDamaged reports a save whose content is lost and retires it, so that the other saves of the name can be stored.
func (u *upload) dropDamaged(r *replica.Reconciliation, version *record.Version, cause error) {
	u.config.Logger.Error("journaled content is damaged", "name", version.Name, "user", version.User, "error", cause)
	r.Report(&record.Report{
		Id: version.SaveId, Kind: record.Report_KIND_DAMAGED_SAVE, User: version.User, DirectoryId: u.task.key.DirectoryID, Name: version.Name, Detail: cause.Error(),
	})
	retire := func(change *record.Change) {
		r.Retire(change)
		r.CancelRenameSource(change.Id)
	}
	removal := findRemovalStep(r.GetQueue(u.task.key), version.SaveId)
	removeSave(r, slices.Concat(r.GetQueue(u.task.key), r.GetSuperseded(u.task.key)), version.SaveId, retire)
	if removal != nil { // By itself it would delete the document.
		removeSave(r, r.GetQueue(u.task.key), removal.SaveId, retire)
	}
}

// findRemovalStep returns the tombstone of queue that has made way for the save saveID, or nil.
func findRemovalStep(queue []*record.Change, saveID uint64) *record.Version {
	index := slices.IndexFunc(queue, func(change *record.Change) bool { return getVersion(change).SaveId == saveID })
	if index < 1 || !isTombstone(queue[index-1]) || hasAttempt(queue[index-1]) {
		return nil
	}
	removal, saved := queue[index-1].GetFile(), queue[index].GetFile()
	isSameClient := saved.ClientId != 0 && saved.ClientId == removal.ClientId
	isConflictCopy := saved.Version.ConflictOf != "" // Its versions have new document IDs.
	if isSameClient && (!removal.IsRenameSource || isConflictCopy) || merge.IsSameDocument(removal.Version.GetReplaced().GetMetadata(), saved.Version.Metadata) {
		return removal.Version
	}
	return nil
}

// removeSave calls remove for those of changes that have saveID, and gives their base and prerequisites to the next change.
func removeSave(r *replica.Reconciliation, changes []*record.Change, saveID uint64, remove func(*record.Change)) {
	var removed *record.FileChange // The first of consecutive ones.
	var prerequisiteIDs []uint64
	for _, change := range changes {
		if getVersion(change).SaveId == saveID {
			prerequisiteIDs = append(prerequisiteIDs, change.PrerequisiteIds...)
			removed = cmp.Or(removed, change.GetFile())
			remove(change)
		} else if removed != nil {
			next := r.Modify(change)
			next.PrerequisiteIds = append(next.PrerequisiteIds, prerequisiteIDs...)
			file := next.GetFile()
			file.BaseSaveId, file.BaseWasLive = removed.BaseSaveId, removed.BaseWasLive
			file.BaseDataId, file.BaseStreams = removed.BaseDataId, removed.BaseStreams
			removed = nil
		}
	}
}
