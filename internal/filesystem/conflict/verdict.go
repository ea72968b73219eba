// Package conflict decides what becomes of a version that loses its name or its bytes: nothing, a notice, or a conflict
// copy. SMB does not say which version a client edited, so Decide weighs evidence that the caller has gathered. A wrong
// verdict loses nothing, because retention does not depend on it.
//
// The package holds no state, and reads only the contents that are passed to CompareContents.
// journal/conflict-verdicts.md and journal/one-verdict.md give the effect of each rule.
package conflict

import (
	"fmt"

	"sitefs/internal/storage/record"
)

// Verdict relates an operation to the current version, which is the one that it replaces. Verdicts are ordered by how
// much they keep, and load records store their values.
type Verdict int

const (
	// VerdictCurrent means that the operation discards no edit, or does so on purpose.
	VerdictCurrent Verdict = iota
	// VerdictAmbiguous means that it may discard one. The current version gets a notice.
	VerdictAmbiguous
	// VerdictDiverged means that it does. The current version gets a conflict copy.
	VerdictDiverged
)

func (v Verdict) String() string { return [...]string{"current", "ambiguous", "diverged"}[v] }

// Notice is the kind of report that an ambiguous verdict asks for.
type Notice int

const (
	// NoticeVersion is a report for the version.
	NoticeVersion Notice = iota
	// NoticeOwnSaves is one report for all the saves of a file that a device replaces itself.
	NoticeOwnSaves
	// NoticeAuxiliary is one report for all the versions of a NameAuxiliary, which is listed apart from conflicts.
	NoticeAuxiliary
	// NoticeDelete is NoticeVersion for a version that a delete removes.
	NoticeDelete
)

// Decision is the result of Decide. The zero value is VerdictCurrent.
type Decision struct {
	Verdict Verdict
	// Notice applies only with VerdictAmbiguous.
	Notice Notice
	// Marks, only with VerdictAmbiguous, says that the save marks the version as possibly overwritten, which retains that as
	// long as the file exists.
	Marks bool
	// IsUnproven, only with VerdictCurrent, says that the requests are those of ordinary work, but that a stale editor could
	// send them too. All such saves of a file by a device share one report, which is listed apart from conflicts.
	IsUnproven bool
	// Deferred, only with VerdictCurrent, is the verdict that applies after all if the device deletes the version next.
	Deferred Verdict
	// Rebases, only with VerdictDiverged, says that the writes belong to the device's view and not to the current version.
	Rebases bool
}

// markReplaced is the decision on a save that may lack an edit of the current version.
var markReplaced = Decision{Verdict: VerdictAmbiguous, Marks: true}

// Decide returns what becomes of the current version. It is the only function that does, and panics if evidence violates
// its invariants.
func Decide(evidence Evidence, compare Comparer) Decision {
	decision, _ := DecideWithRule(evidence, compare)
	return decision
}

// DecideWithRule is Decide that also returns the last rule that has applied. That may be nil for OperationCollision.
func DecideWithRule(evidence Evidence, compare Comparer) (decision Decision, rule *Rule) {
	isRename := evidence.Handle == HandleNone
	if isRename && (evidence.KeepsOtherBytes || evidence.HasUnwrittenBytes) || !isRename && evidence.DiscardsBackup {
		panic(fmt.Sprintf("evidence %+v describes both a rename and a write", evidence))
	}
	switch evidence.Operation {
	case OperationSave:
		decision, rule = decideSave(evidence, compare)
	case OperationDelete:
		rule = decideDelete(evidence)
		if decision.Verdict = rule.Verdict; decision.Verdict == VerdictAmbiguous {
			decision.Notice = NoticeDelete
		}
	case OperationCollision:
		if decision.Verdict = VerdictDiverged; evidence.MayBeDeliberate {
			decision.Verdict = VerdictAmbiguous
		}
	}
	if decision.Verdict == VerdictAmbiguous && evidence.HasRaced { // Only a save that is known to build on it ends a race.
		decision, rule = Decision{Verdict: VerdictDiverged}, ruleRace
	} else if (decision.Verdict == VerdictAmbiguous || decision.IsUnproven) && evidence.IsJudgedAgain {
		decision, rule = Decision{}, ruleJudgedAgain
	} else if decision.Verdict == VerdictAmbiguous && evidence.CopiesAmbiguous {
		decision, rule = Decision{Verdict: VerdictDiverged}, ruleCopiesAmbiguous
	}

	// The pattern of a name may reduce a copy to a notice, never to nothing.
	switch {
	case decision.Verdict == VerdictCurrent || evidence.Name == NameDocument:
		return decision, rule
	case evidence.Name == NameAuxiliary:
		return Decision{Verdict: VerdictAmbiguous, Notice: NoticeAuxiliary}, ruleAuxiliaryName
	}
	return Decision{Verdict: VerdictAmbiguous}, ruleBackupName
}

// ClassifyBase returns what evidence alone shows about a save of the whole file. Operations that load nothing, such as
// a rename or a partial write, use it to leave the device with the evidence that it had.
func ClassifyBase(evidence BaseEvidence) Verdict {
	lockSelectsCurrent := evidence.Record == RecordBoth && evidence.Lock == LockCurrent
	if evidence.Record == RecordCurrent || lockSelectsCurrent {
		return VerdictCurrent
	}
	hasOnlyOtherVersion := evidence.Record == RecordOther || evidence.Record == RecordLost
	// The user decided to write the name before the current version could be seen there.
	racesArrival := evidence.Record == RecordNone && evidence.ArrivedRecently
	if hasOnlyOtherVersion || evidence.Lock == LockOlder || racesArrival {
		return VerdictDiverged
	}
	return VerdictAmbiguous
}

func decideSave(evidence Evidence, compare Comparer) (Decision, *Rule) {
	// An append or a page of a database carries the rest of the working copy's version along.
	updatesInPlace := evidence.KeepsOtherBytes && evidence.Handle == HandleCurrent
	switch {
	case evidence.WasJudged:
		return Decision{}, ruleAlreadyJudged
	case evidence.IsOtherSpelling && !evidence.KeepsOtherBytes: // The client may be copying two files that were distinct at their source.
		return Decision{Verdict: VerdictDiverged}, ruleOtherSpelling
	// A device that has never had a version of the name has no stale edit of it.
	case evidence.KeepsFormerFile && evidence.IsOtherVersionKnown, evidence.IsLiveElsewhere && evidence.Record == RecordNone && evidence.Lock == LockNone:
		return Decision{Deferred: ClassifyBase(evidence.BaseEvidence)}, ruleKeptElsewhere
	case evidence.KeepsFormerFile: // No edit is replaced, whichever version the client started from.
		return Decision{}, ruleRotation
	case evidence.DiscardsBackup:
		return Decision{}, ruleBackupReplaced
	case evidence.Handle == HandleShared:
		return decideSharedWrite(evidence, compare)
	case updatesInPlace:
		return decidePatch(evidence, compare)
	}

	verdict := ClassifyBase(evidence.BaseEvidence)
	if evidence.Handle == HandleOutdated { // A working copy keeps its version for life, so it outranks any later read by the same device.
		verdict = VerdictDiverged
	} else if evidence.IsPartialLoad && evidence.Lock != LockCurrent { // A file browser reads headers too.
		verdict = max(verdict, VerdictAmbiguous)
	}
	if verdict == VerdictCurrent {
		decision, rule := decideAmongPrograms(evidence, compare)
		// No program that had only an earlier version holds the changes of the device's last save.
		decision.IsUnproven = decision.IsUnproven && !compare(ComparePredecessor).HoldsChanges()
		return decision, rule
	}
	decision, rule := weighContent(verdict, evidence, compare)
	if decision.Verdict != VerdictDiverged && evidence.IsOwnSave {
		return Decision{}, ruleOwnSave
	}
	// A database that compacts itself under a lock has just read this office's version, and moves its pages.
	patch := evidence.Patch
	mayBeCompaction := verdict == VerdictAmbiguous && evidence.Record == RecordBoth && patch.IsLocked && patch.HasRead && patch.IsLocalVersion
	if decision.Verdict == VerdictDiverged && mayBeCompaction {
		return markReplaced, ruleCompaction
	}
	return decision, rule
}

// weighContent returns the decision on a whole save of which the other evidence gives verdict, which is not VerdictCurrent.
func weighContent(verdict Verdict, evidence Evidence, compare Comparer) (Decision, *Rule) {
	// The changes since one version say nothing about those since another.
	coversAllVersions := func() bool { return !evidence.HasSeveralOtherVersions || compare(CompareEqualToCurrent) == OriginNewer }
	if verdict == VerdictDiverged {
		// The bytes that hold the newer version's changes may be those that a stale save has yet to write.
		if evidence.HasUnwrittenBytes {
			return Decision{Verdict: VerdictDiverged}, ruleUnwrittenBytes
		}
		switch origin := compare(CompareSave); {
		case origin == OriginNewer && coversAllVersions():
			return Decision{}, ruleContentNewer
		case origin.HoldsChanges() && (!evidence.HasSeveralOtherVersions || evidence.WasScanned || evidence.Record == RecordBoth):
			return markReplaced, ruleContentUncertain
		}
		return Decision{Verdict: VerdictDiverged}, findBaseRule(verdict, evidence)
	}
	hasLoadedCurrent := evidence.Record == RecordBoth
	if hasLoadedCurrent && evidence.RenamesConflictCopy { // No editor does that, so the user is resolving the conflict.
		return Decision{}, ruleResolution
	}
	// Offices that take turns make ambiguous saves all day. A copy can still be added later, but not withdrawn.
	comparison := CompareSaveOrDefer
	if evidence.CopiesAmbiguous {
		comparison = CompareSave
	}
	switch origin := compare(comparison); {
	case origin.HoldsChanges() && coversAllVersions():
		return Decision{}, ruleContentNewer
	case origin == OriginOlder:
		if mayResolveConflict := hasLoadedCurrent && compare(CompareEqualToLoadedCopy) == OriginNewer; !mayResolveConflict {
			return Decision{Verdict: VerdictDiverged}, ruleContentOlder
		}
	}
	return markReplaced, findBaseRule(verdict, evidence)
}

// decidePatch judges an update in place. An editor that has loaded an older version writes at the offsets of that one.
func decidePatch(evidence Evidence, compare Comparer) (Decision, *Rule) {
	patch, verdict := evidence.Patch, ClassifyBase(evidence.BaseEvidence)
	switch {
	case verdict == VerdictCurrent:
		return Decision{}, rulePatchCurrent
	case !patch.OverwritesData:
		return Decision{}, rulePatchAppend
	case verdict == VerdictAmbiguous && evidence.IsOwnSave:
		return Decision{}, ruleOwnSave
	}
	origin := compare(CompareWrittenRanges)
	if origin == OriginNewer {
		return Decision{IsUnproven: evidence.HasSeveralOtherVersions}, rulePatchUnchanged
	}
	// A load of the current version excuses only the bytes that it has covered.
	if patch.OverwritesUnloadedData && compare(CompareUnloadedRanges) == OriginOlder {
		return decideUnreadChange(patch, compare)
	}
	// The writes of a database build on the current version, but a lock or a read excuses only the bytes that were read.
	if compare(CompareReadRanges) == OriginNewer || patch.IsLocked {
		return decideUnreadWrites(verdict, evidence.Patch, compare)
	}
	// A program that goes on updating a file may share a record with another, or read each page through its client's cache.
	mayFollowChanges := patch.FollowsPatch && (patch.IsBesideWriter || origin == OriginUnknown || compare(CompareReadPages) == OriginNewer)
	// A version that another writer has replaced at once is often not cached. Package openfile has compared it.
	mayFollowChanges = mayFollowChanges || origin == OriginUnknown && patch.IsBesideWriter && compare(CompareUnreadRanges) == OriginNewer
	if verdict == VerdictAmbiguous || mayFollowChanges || !evidence.IsOtherVersionKnown || origin == OriginLikelyNewer {
		return markReplaced, rulePatchUncertain
	}
	// After a read of a change, the written bytes may include it. Beside another writer, the version may hold earlier writes
	// of this handle.
	followsView := origin == OriginOlder && !patch.IsBesideWriter && compare(CompareReadPages) == OriginOlder
	if followsView && (!patch.HasRead || patch.IsIncrement) {
		return Decision{Verdict: VerdictDiverged, Rebases: true}, rulePatchRebased
	}
	return Decision{Verdict: VerdictDiverged}, rulePatchUnreadChange
}

// decideSharedWrite judges a handle that reads the writes of other devices, as on any file server. Its device may still lack
// the version that the handle was opened on.
func decideSharedWrite(evidence Evidence, compare Comparer) (Decision, *Rule) {
	verdict := ClassifyBase(evidence.BaseEvidence)
	if verdict == VerdictCurrent {
		return Decision{}, rulePatchCurrent
	} else if !evidence.Patch.OverwritesData {
		return Decision{}, rulePatchAppend
	}
	decision, rule := decideUnreadWrites(verdict, evidence.Patch, compare)
	// An editor may read the file only to make a backup. A database locks, and reads each page that it writes.
	if patch := evidence.Patch; decision.IsUnproven && patch.OverwritesMostData &&
		(!patch.IsLocked || patch.OverwritesUnreadData || compare(CompareWrittenRanges) != OriginNewer) {
		return markReplaced, rulePatchRewrite
	}
	return decision, rule
}

// decideUnreadWrites judges the writes of a handle that follows the file's changes. The other evidence gives verdict, which
// is not VerdictCurrent.
func decideUnreadWrites(verdict Verdict, patch PatchEvidence, compare Comparer) (Decision, *Rule) {
	switch origin := compare(CompareUnreadRanges); {
	case origin == OriginNewer:
		return Decision{IsUnproven: true}, rulePatchRead
	case origin != OriginOlder || verdict != VerdictDiverged:
		return markReplaced, rulePatchUncertain
	}
	return decideUnreadChange(patch, compare)
}

// decideUnreadChange judges a patch that overwrites a change which its device has certainly not read.
func decideUnreadChange(patch PatchEvidence, compare Comparer) (Decision, *Rule) {
	switch {
	// Locks order the writers of one office, whose database reads its header and then reuses free pages unread.
	case patch.IsLocked && patch.HasRead && patch.IsLocalVersion:
		return markReplaced, rulePatchLocked
	// So does a rollback journal's transaction in any office, whose reads may all come from its client's cache.
	case patch.UsesJournal:
		return markReplaced, rulePatchJournal
	// A database that locks another file reads the change counter of its header, and writes the next.
	case patch.IsLocalVersion && compare(CompareUpdatedRanges) == OriginNewer:
		return markReplaced, rulePatchCounter
	}
	return Decision{Verdict: VerdictDiverged}, rulePatchUnreadChange
}

// decideAmongPrograms judges a whole save by a device that has the current version. If that is its own save, another of
// its programs may continue a version that it had before. Only the content can show that.
func decideAmongPrograms(evidence Evidence, compare Comparer) (Decision, *Rule) {
	programs := evidence.Programs
	presumed := Decision{IsUnproven: (programs.HasRepeatedUse || programs.MayBeSeveral) && !programs.KeepsHandle}
	if !programs.MayBeSeveral { // A comparison would delay most repeated saves, and could only prevent the notice.
		return presumed, ruleCurrentRecord
	}
	origin := compare(CompareLastLoad)
	if origin.HoldsChanges() {
		return Decision{}, ruleProgramContinues
	}
	// A lock file, or a handle that has stayed open since the last save, belongs to one program.
	holdsDocument := evidence.Lock == LockCurrent || programs.KeepsHandle
	undoesSave := origin == OriginOlder
	if programs.IsSecondLoadUnseen { // Nearly every program opens its document several times.
		if undoesSave && !holdsDocument {
			return Decision{Verdict: VerdictAmbiguous, Notice: NoticeOwnSaves, Marks: true}, ruleProgramUncertain
		}
		return presumed, ruleProgramPresumed
	}
	// One program also undoes its own save. Another undoes the change that the device had loaded too, or has an edit of its own.
	hasDiverged := false
	if undoesSave && programs.HadTwoVersions {
		hasDiverged = compare(CompareEarlierLoad) == OriginOlder
	} else if undoesSave && !holdsDocument && !programs.HasLoadedSave {
		hasDiverged = compare(CompareEqualToLastLoad) != OriginNewer
	}
	// The reader of the save may have been a scanner. Without one, the second save is the likeliest to be another program's.
	isSuspect := programs.HasLoadedSave && undoesSave || !programs.HasLoadedSave && !programs.FollowsSeveralSaves
	switch {
	case hasDiverged:
		return Decision{Verdict: VerdictDiverged}, ruleProgramSecond
	case holdsDocument || !isSuspect:
		return presumed, ruleProgramPresumed
	}
	return Decision{Verdict: VerdictAmbiguous, Notice: NoticeOwnSaves, Marks: true}, ruleProgramUncertain
}

// decideDelete makes a copy only if the delete races a save or ends one, and a notice if the user may have meant an older
// version. Any other asks for whatever the name holds to be discarded: users delete files that they never opened.
func decideDelete(evidence Evidence) *Rule {
	deleted := evidence.Delete
	if deleted.WasSavedAside {
		return ruleDeleteSavedAside
	}
	// A later edit has superseded the conflict copy that the user has merged.
	isSupersededCopy := deleted.IsConflictCopy && evidence.Record == RecordOther
	// The copy of a conflict copy would be recent too, so the file could never be deleted.
	racesSave := evidence.ArrivedRecently && !deleted.IsConflictCopy
	isUnread := !deleted.WasRead && !evidence.DiscardsBackup
	switch {
	case isSupersededCopy && isUnread:
		return ruleDeleteSupersededCopy
	case racesSave && isUnread:
		return ruleDeleteRecentArrival
	case deleted.Deferred == VerdictDiverged:
		return ruleDeleteStaleSave
	case deleted.Deferred == VerdictAmbiguous:
		return ruleDeleteAmbiguousSave
	case evidence.Record == RecordOther && !evidence.WasScanned && !evidence.DiscardsBackup:
		return ruleDeleteUnloaded
	}
	return ruleDeletePlain
}

// DecideCollision returns the decision on version, which an edit that certainly lacks it replaces.
func DecideCollision(version *record.Version, mayBeDeliberate bool) Decision {
	evidence := Evidence{Operation: OperationCollision, Name: ClassifyName(version.Name, version), MayBeDeliberate: mayBeDeliberate}
	return Decide(evidence, CompareNothing)
}
