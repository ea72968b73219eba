// Package conflict decides whether a save or a delete keeps the version that it replaces as a conflict
// copy. SMB does not say which version a client edited, so the decision weighs evidence that the
// caller has gathered. A wrong verdict loses nothing, because retention does not depend on it.
//
// The package holds no state, and reads only the contents that are passed to CompareContents.
// journal/conflict-verdicts.md gives the effect of each rule.
package conflict

import "fmt"

// Verdict relates a save or a delete to the current version, which is the one that it replaces.
type Verdict int

const (
	// VerdictCurrent means that the operation builds on the current version.
	VerdictCurrent Verdict = iota
	// VerdictAmbiguous means that it may not. The current version gets no conflict copy.
	VerdictAmbiguous
	// VerdictDiverged means that it does not. The current version gets a conflict copy.
	VerdictDiverged
)

func (v Verdict) String() string { return [...]string{"current", "ambiguous", "diverged"}[v] }

// RecordState is what the load record of a device says about a version.
type RecordState int

const (
	// RecordNone means that the user has neither read nor saved the file.
	RecordNone RecordState = iota
	// RecordLost means that there is no record, but one may have been lost with a gateway's disk.
	RecordLost
	// RecordOther means that the device has another version and has not loaded this one.
	RecordOther
	// RecordBoth means that the device has this version, and may still be editing an earlier one.
	RecordBoth
	// RecordCurrent means that the device has this version and no earlier one.
	RecordCurrent
)

// HasVersion reports whether the device has loaded or saved the version.
func (s RecordState) HasVersion() bool { return s == RecordBoth || s == RecordCurrent }

// HandleState relates the handle that wrote a save to the current version.
type HandleState int

const (
	// HandleNone means that the save is a rename.
	HandleNone HandleState = iota
	// HandleOutdated means that the handle's working copy derives from another version.
	HandleOutdated
	// HandleCurrent means that the handle was opened on the current version.
	HandleCurrent
	// HandleShared means that the working copy is of the current version, and was saved or written by
	// another client while the handle was open.
	HandleShared
)

// LockState relates a lock file that the device still holds on a document to a version.
type LockState int

const (
	// LockNone means that no lock file says which version the application has.
	LockNone LockState = iota
	// LockOlder means that the application opened the document at an earlier version.
	LockOlder
	// LockCurrent means that the application opened the document at this version, or saved it.
	LockCurrent
)

// SaveEvidence holds the facts about a save that replaces a version.
type SaveEvidence struct {
	Record  RecordState
	Handle  HandleState
	Lock    LockState
	Content Origin
	// KeepsOtherBytes is the result of the function of that name for the handle's working copy.
	// Invariant: it is false if Handle is HandleNone.
	KeepsOtherBytes bool
	// DiscardsBackup is the result of the function of that name.
	// Invariant: it is false unless Handle is HandleNone.
	DiscardsBackup bool
	// ArrivedRecently is set if this office has shown the current version for less than 30 seconds.
	ArrivedRecently bool
	// IsOtherSpelling is set if the device has not loaded the file, and the current version was written through
	// a path that Windows would tell from that of the save.
	IsOtherSpelling bool
}

// ClassifySave returns the verdict on a save. It panics if evidence violates its invariants.
func ClassifySave(evidence SaveEvidence) Verdict {
	isRename := evidence.Handle == HandleNone
	if isRename && evidence.KeepsOtherBytes || !isRename && evidence.DiscardsBackup {
		panic(fmt.Sprintf("evidence %+v describes both a rename and a write", evidence))
	}

	// The client may be copying two files that were distinct at their source.
	if evidence.IsOtherSpelling && !evidence.KeepsOtherBytes {
		return VerdictDiverged
	}
	// An append or a page of a database carries the rest of the working copy's version along.
	updatesInPlace := evidence.KeepsOtherBytes && evidence.Handle == HandleCurrent
	// Such handles read each other's writes, as on any file server.
	sharesWorkingCopy := evidence.Handle == HandleShared
	if updatesInPlace || sharesWorkingCopy {
		return VerdictCurrent
	}
	// No edit is replaced, whichever version the client started from.
	if evidence.Content == OriginNewer || evidence.DiscardsBackup {
		return VerdictCurrent
	}
	// A working copy keeps its version for life, so it outranks any later read by the same device.
	if evidence.Handle == HandleOutdated {
		return VerdictDiverged
	}
	lockSelectsCurrent := evidence.Record == RecordBoth && evidence.Lock == LockCurrent
	if evidence.Record == RecordCurrent || lockSelectsCurrent {
		return VerdictCurrent
	}

	hasOnlyOtherVersion := evidence.Record == RecordOther || evidence.Record == RecordLost
	showsOlderVersion := evidence.Lock == LockOlder || evidence.Content == OriginOlder
	// The user decided to write the name before the current version could be seen there.
	racesArrival := evidence.Record == RecordNone && evidence.ArrivedRecently
	if hasOnlyOtherVersion || showsOlderVersion || racesArrival {
		return VerdictDiverged
	}
	return VerdictAmbiguous
}

// KeepsOtherBytes reports whether a save that leaves keptBytes of a version of sizeBytes unwritten
// updates that version in place. An application that writes its whole document can leave a few.
func KeepsOtherBytes(keptBytes, sizeBytes int64) bool { return 2*keptBytes >= sizeBytes }

// DeleteEvidence holds the facts about the delete of a version.
type DeleteEvidence struct {
	// WasRead is set if the user has read or saved the version.
	WasRead bool
	// ArrivedRecently is set if the version came from another office less than 30 seconds ago.
	ArrivedRecently bool
	IsConflictCopy  bool
	// HasOtherVersion is set if the user has loaded another version of the name.
	HasOtherVersion bool
	// DiscardsBackup is the result of the function of that name.
	DiscardsBackup bool
}

// ClassifyDelete returns the verdict on a delete. Users delete files that they never opened, so only
// a delete that races a save makes a copy.
func ClassifyDelete(evidence DeleteEvidence) Verdict {
	if evidence.WasRead || evidence.DiscardsBackup {
		return VerdictCurrent
	}
	// A later edit has superseded the conflict copy that the user has merged.
	if evidence.IsConflictCopy && evidence.HasOtherVersion {
		return VerdictDiverged
	}
	// The copy of a conflict copy would be recent too, so the file could never be deleted.
	if evidence.ArrivedRecently && !evidence.IsConflictCopy {
		return VerdictDiverged
	}
	return VerdictAmbiguous
}
