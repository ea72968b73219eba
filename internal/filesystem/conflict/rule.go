package conflict

import "slices"

// Rule is the branch of Decide that has given a decision its verdict.
type Rule struct {
	// Name is the label of the rule in the metrics.
	Name    string
	Verdict Verdict
	// Index is the position of the rule in ListRules.
	Index int
}

var rules []Rule

// ListRules returns the rules for saves and deletes.
func ListRules() []Rule { return slices.Clone(rules) }

func defineRule(name string, verdict Verdict) *Rule {
	rule := Rule{Name: name, Verdict: verdict, Index: len(rules)}
	rules = append(rules, rule)
	return &rule
}

// These rules decide a save by what the device has loaded, and by the steps of the save.
var (
	ruleCurrentRecord  = defineRule("current_record", VerdictCurrent)   // The device has only the current version.
	ruleOwnSave        = defineRule("own_save", VerdictCurrent)         // It wrote that version.
	ruleAlreadyJudged  = defineRule("already_judged", VerdictCurrent)   // An earlier step of the save got the verdict.
	ruleKeptElsewhere  = defineRule("kept_elsewhere", VerdictCurrent)   // The version has another name.
	ruleRotation       = defineRule("rotation", VerdictCurrent)         // An unrelated file follows one that the device has retired.
	ruleBackupReplaced = defineRule("backup_replaced", VerdictCurrent)  // The save discards its previous backup.
	ruleResolution     = defineRule("resolution", VerdictCurrent)       // A conflict copy is renamed onto its loaded original.
	ruleNoRecord       = defineRule("no_record", VerdictAmbiguous)      // The user has not used the file.
	ruleBothLoaded     = defineRule("both_loaded", VerdictAmbiguous)    // The device has loaded an earlier version too.
	rulePartialLoad    = defineRule("partial_load", VerdictAmbiguous)   // It has read less than half of the version.
	ruleOtherRecord    = defineRule("other_record", VerdictDiverged)    // It has only another version.
	ruleLostRecord     = defineRule("lost_record", VerdictDiverged)     // Its record has expired, or may have been lost.
	ruleOlderLock      = defineRule("older_lock_file", VerdictDiverged) // Its lock file precedes the version.
	ruleRecentArrival  = defineRule("recent_arrival", VerdictDiverged)  // It has no record, and the version has just arrived.
	ruleOutdatedHandle = defineRule("outdated_handle", VerdictDiverged) // The handle was opened on another version.
	ruleOtherSpelling  = defineRule("other_spelling", VerdictDiverged)  // Windows would take the two paths for distinct files.
	ruleUnwrittenBytes = defineRule("unwritten_bytes", VerdictDiverged) // A stale save leaves bytes that prevent a comparison.
)

// These rules decide a whole save by its content.
var (
	ruleContentNewer     = defineRule("content_newer", VerdictCurrent)       // The save holds the changes of the version.
	ruleContentUncertain = defineRule("content_uncertain", VerdictAmbiguous) // A stale save seems to hold them.
	ruleCompaction       = defineRule("content_compacted", VerdictAmbiguous) // A locked database may have moved its pages.
	ruleContentOlder     = defineRule("content_older", VerdictDiverged)      // The save continues the earlier version.
)

// These rules decide a whole save over the device's own, which another of its programs may lack.
var (
	ruleProgramContinues = defineRule("program_continues", VerdictCurrent)   // The save holds the changes of the last one.
	ruleProgramPresumed  = defineRule("program_presumed", VerdictCurrent)    // Nothing suggests a second program.
	ruleProgramUncertain = defineRule("program_uncertain", VerdictAmbiguous) // A second program may have saved.
	ruleProgramSecond    = defineRule("program_second", VerdictDiverged)     // The content shows one.
)

// These rules decide an update in place.
var (
	rulePatchCurrent      = defineRule("patch_current_record", VerdictCurrent)   // The device has only the current version.
	rulePatchAppend       = defineRule("patch_append", VerdictCurrent)           // The save overwrites no data.
	rulePatchUnchanged    = defineRule("patch_unchanged_bytes", VerdictCurrent)  // It overwrites no change.
	rulePatchRead         = defineRule("patch_read_bytes", VerdictCurrent)       // It overwrites only changes that it has read.
	rulePatchUncertain    = defineRule("patch_uncertain", VerdictAmbiguous)      // It may overwrite an unread change.
	rulePatchRewrite      = defineRule("patch_shared_rewrite", VerdictAmbiguous) // A shared handle has rewritten most of the file.
	rulePatchLocked       = defineRule("patch_locked", VerdictAmbiguous)         // A lock orders it after a change in this office.
	rulePatchJournal      = defineRule("patch_journal", VerdictAmbiguous)        // It belongs to a rollback journal's transaction.
	rulePatchCounter      = defineRule("patch_change_counter", VerdictAmbiguous) // It has read and advanced a changed header.
	rulePatchUnreadChange = defineRule("patch_unread_change", VerdictDiverged)   // It overwrites an unread change.
	rulePatchRebased      = defineRule("patch_rebased", VerdictDiverged)         // Its writes belong to the device's view.
)

// These rules decide a delete.
var (
	ruleDeletePlain          = defineRule("delete_plain", VerdictCurrent)            // The user means to discard the file.
	ruleDeleteUnloaded       = defineRule("delete_other_record", VerdictAmbiguous)   // The device has only another version.
	ruleDeleteAmbiguousSave  = defineRule("delete_ends_ambiguous", VerdictAmbiguous) // It ends a save whose verdict was deferred.
	ruleDeleteStaleSave      = defineRule("delete_ends_stale", VerdictDiverged)      // That save was stale.
	ruleDeleteSavedAside     = defineRule("delete_saved_aside", VerdictDiverged)     // Another file has taken the name of a save's backup.
	ruleDeleteRecentArrival  = defineRule("delete_recent_arrival", VerdictDiverged)  // The unread version has just arrived.
	ruleDeleteSupersededCopy = defineRule("delete_superseded_copy", VerdictDiverged) // A later edit has superseded the loaded conflict copy.
)

// These rules override the verdict of another.
var (
	ruleJudgedAgain     = defineRule("override_judged_again", VerdictCurrent)     // A later step of the save gets the verdict.
	ruleAuxiliaryName   = defineRule("override_auxiliary_name", VerdictAmbiguous) // The name is a lock file's, a cache's or a known backup's.
	ruleBackupName      = defineRule("override_backup_name", VerdictAmbiguous)    // The name has been used like a backup's.
	ruleRace            = defineRule("override_race", VerdictDiverged)            // Another version took the name in mid-save.
	ruleCopiesAmbiguous = defineRule("override_setting", VerdictDiverged)         // An administrator has chosen copies for the directory.
)

// findBaseRule returns the rule by which the evidence of a whole save, without its content, gives verdict, which is not VerdictCurrent.
func findBaseRule(verdict Verdict, evidence Evidence) *Rule {
	isDiverged := verdict == VerdictDiverged
	switch {
	case !isDiverged && evidence.Record == RecordNone:
		return ruleNoRecord
	case !isDiverged && evidence.Record == RecordBoth:
		return ruleBothLoaded
	case !isDiverged:
		return rulePartialLoad
	case evidence.Handle == HandleOutdated:
		return ruleOutdatedHandle
	case evidence.Record == RecordOther:
		return ruleOtherRecord
	case evidence.Record == RecordLost:
		return ruleLostRecord
	case evidence.Lock == LockOlder:
		return ruleOlderLock
	}
	return ruleRecentArrival
}
