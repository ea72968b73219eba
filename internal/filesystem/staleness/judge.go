package staleness

import (
	"cmp"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Replacement is a version that loses its name or its bytes to a client.
type Replacement struct {
	Client      localstate.Client
	DirectoryID uint64
	Version     *record.Version
	Kind        replacementKind
}

type replacementKind int

const (
	// ReplacesEarlier is for a version that has lost its name already. It needs no copy if the name has its data again.
	ReplacesEarlier replacementKind = iota
	// ReplacesShown is for the last live version of a name that the transaction is about to change.
	ReplacesShown
	// ReplacesStream is for a version that loses only a named stream.
	ReplacesStream
	// ReplacesState is for a state of an open file, whatever its name shows.
	ReplacesState
)

// JudgeSave passes the decision on each version that save replaces to the Executor. The caller then writes the save, with
// Check.Rebased if that is set, and calls RecordSave.
func (t *Transaction) JudgeSave(save Save) (*Check, error) {
	check, err := t.checkSave(save)
	if err == nil {
		t.deferUnprovenReport(&check)
	}
	if check.owesNotice = check.leavesNoticeToRecheck(); err == nil && !check.owesNotice {
		err = t.applyCheck(&check)
	}
	if err == nil {
		err = t.protectEvictedBase(&check)
	}
	if err == nil {
		err = t.protectFileStreams(&check)
	}
	if err == nil {
		err = t.keepUnrebasedPatch(&check)
	}
	if err == nil {
		err = t.protectReplacedPath(save)
	}
	if err == nil {
		err = t.protectContestedOpen(&check)
	}
	if err == nil {
		check.markedRemovalID, err = t.protectRemoved(save)
	}
	if err == nil {
		err = t.reportDroppedStreams(save)
	}
	return &check, err
}

// RecordSave updates the device's load record after the save of check has staged version, which gets its edit chain and its mark.
// isRecovery is set if the transaction repeats a save of an earlier process.
func (t *Transaction) RecordSave(check *Check, version *record.Version, isRecovery bool) error {
	var epochID int64
	if !isRecovery { // On an old copy of the disk, the save may have been continued already.
		epochID = t.Tracker.epochs.recordSave(check.Client, t.Tracker.now())
	}
	chainID := t.continueChain(check, epochID)
	version.LineId = cmp.Or(chainID, version.LineId) // The version is staged, not yet shared.
	if chainID != 0 && !check.Found.IsSameDevice {
		if err := t.endInheritedChain(check); err != nil {
			return err
		}
	}
	if check.Draft == nil {
		if err := t.endRenamedChains(check.Client.User, check.SourceKey, check.Key); err != nil {
			return err
		}
	}
	if check.Marks {
		version.PossiblyOverwrittenSaveId = check.getOriginal().SaveId
	} else if check.markedRemovalID != 0 {
		version.PossiblyOverwrittenSaveId = check.markedRemovalID
	}
	if check.Replaced != nil && check.Verdict != conflict.VerdictDiverged {
		t.scheduleRecheck(check, version.SaveId)
	}
	return t.putSaveRecord(check, version, epochID)
}

// keepUnmerged passes the decision on a collision of two edits to the Executor.
func (t *Transaction) keepUnmerged(replaced Replacement) error {
	return t.Executor.ApplyDecision(conflict.DecideCollision(replaced.Version, false), replaced)
}

// applyCheck is Executor.ApplyDecision for the result of checkSave.
func (t *Transaction) applyCheck(check *Check) error {
	if check.Replaced == nil {
		return nil
	}
	if check.Deferred != conflict.VerdictCurrent {
		return t.recordDeferredVerdict(check)
	}
	replaced := Replacement{Client: check.Client, DirectoryID: check.Key.DirectoryID, Version: check.getOriginal()}
	if check.rewritten == nil {
		replaced.Kind = ReplacesShown
	}
	return t.Executor.ApplyDecision(check.Decision, replaced, "evidence", (*loggedEvidence)(check))
}

// recordDeferredVerdict adds conflict.Decision.Deferred to the device's record at the name that has the replaced version now.
func (t *Transaction) recordDeferredVerdict(check *Check) error {
	key, exists, err := t.findOwnRenameDestination(check)
	if err != nil || !exists {
		return err
	}
	own, err := localstate.Get[record.LoadRecord](t.View, localstate.MakeLoadKey(key, check.Client))
	if own != nil {
		own.DeferredVerdict = uint32(check.Deferred)
		t.PutRecord(localstate.MakeLoadKey(key, check.Client), own)
	}
	return err
}

// JudgeSaveStep runs before a save takes the live file at key from its name. The rest of that save
// may never come. If the file is not stored yet, the rest may also find another office's version in its
// place. So the save is judged now, by its temporary file if it has one.
func (t *Transaction) JudgeSaveStep(client localstate.Client, key namespace.Key, shown replica.Node) error {
	save := Save{Client: client, Key: key, Shown: shown, isProvisional: true}
	if temporaryKey, exists := t.Tracker.host.FindTemporaryFile(client, key.DirectoryID); exists {
		temporary, err := t.Lookup(temporaryKey)
		if err != nil {
			return err
		}
		if namespace.IsLive(temporary.Version) && temporaryKey != key {
			save.Incoming = temporary.Version
		}
	}
	check, err := t.checkSave(save)
	if err != nil {
		return err
	}
	return t.applyCheck(&check)
}

// JudgeDelete runs before the live file at key is deleted.
func (t *Transaction) JudgeDelete(client localstate.Client, key namespace.Key, shown replica.Node) error {
	evidence, savedName, err := t.describeDelete(client, key, shown)
	if err != nil {
		return err
	}
	decision := t.decide(evidence, conflict.CompareNothing)
	if savedName != nil {
		saved := Replacement{Client: client, DirectoryID: t.ResolveDirectoryID(savedName.DirectoryId), Version: namespace.CopyVersion(shown.Version)}
		saved.Version.Name = savedName.Name
		if err := t.RequireScope(saved.DirectoryID); err != nil {
			return err
		}
		defer t.AwaitStagedCopy(key)
		return t.Executor.ApplyDecision(decision, saved)
	}
	if decision.Verdict == conflict.VerdictCurrent {
		if err := t.reportDeletedStreams(client, key, shown.Version); err != nil {
			return err
		}
	}
	temporaryKey, hasTemporary := t.Tracker.host.FindTemporaryFile(client, key.DirectoryID)
	isSaveStep := hasTemporary && temporaryKey != key
	if !isSaveStep {
		return t.Executor.ApplyDecision(decision, Replacement{Client: client, DirectoryID: key.DirectoryID, Version: shown.Version, Kind: ReplacesShown})
	}
	isUnstoredFile := shown.IsPending && shown.Version.ConflictOf == ""
	if decision.Verdict == conflict.VerdictCurrent && !isUnstoredFile {
		return nil
	}
	// The save may be making room for its own backup, and then does not replace this file.
	if isBackup, err := t.isBackupOfLoadedFile(client, key.DirectoryID, shown.Version); err != nil || isBackup {
		return err
	}
	return t.JudgeSaveStep(client, key, shown)
}

// protectContestedOpen makes a conflict copy of the file that a whole save replaces after a contested open, unless the save has
// renamed it to a backup.
func (t *Transaction) protectContestedOpen(check *Check) error {
	shown := check.Shown.Version
	replaced := namespace.GetLastLive(shown)
	if replaced == nil || !t.Tracker.config.OpenFiles.HasContestedOpen(check.Client, check.Key, replaced) {
		return nil
	}
	if shown.IsTombstone && shown.IsRenamed || check.Verdict == conflict.VerdictDiverged || check.Draft != nil && !check.Draft.IsDataModified || check.isPartial() || t.Tracker.config.Contents.HaveSameData(replaced, check.Incoming) {
		return nil
	}
	return t.keepUnmerged(Replacement{check.Client, check.Key.DirectoryID, replaced, ReplacesShown})
}
