package conflict

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/storage/record"
)

// Evidence holds the facts about an operation that takes the name or the bytes of a version, the current version. A
// named stream counts as a file of its own.
type Evidence struct {
	Operation Operation
	Name      NameClass
	BaseEvidence

	// IsOwnSave is set if the device wrote the whole version to this name, in this office.
	IsOwnSave bool
	// WasJudged is set if an earlier step of the device's save has moved the version here or made it, and got the verdict on its data.
	WasJudged bool
	// IsJudgedAgain is set if a later step of the operation gets its own verdict before the version loses its last name.
	IsJudgedAgain bool
	// KeepsFormerFile is set if the device has retired the version from the name, and now puts an unrelated file there:
	// one that it has not written, as in a swap, or a new log after one that it has never read.
	KeepsFormerFile bool
	// IsLiveElsewhere is set if a user has renamed the version, or its directory, to a name that is no backup's, and it is still there.
	IsLiveElsewhere bool
	// DiscardsBackup is the result of savestep.DiscardsBackup.
	// Invariant: it is false unless Handle is HandleNone.
	DiscardsBackup bool
	// HasRaced is set if a version that the device has not loaded took the name between the steps of its save.
	HasRaced bool
	// CopiesAmbiguous is set if an administrator has chosen a copy for every ambiguous save in the directory.
	CopiesAmbiguous bool
	// MayBeDeliberate is set if the writes of a collision also fit programs that share the file on any file server.
	MayBeDeliberate bool
	// IsOtherSpelling is set if the device has not loaded the file, and the current version was written through
	// a path that Windows would tell from that of the save.
	IsOtherSpelling bool
	// RenamesConflictCopy is set if the save renames a conflict copy of the name onto it.
	RenamesConflictCopy bool

	Handle HandleState
	// KeepsOtherBytes is the result of the function of that name for all the writes of the save, and HasUnwrittenBytes
	// is set if they leave any byte of the version. Invariant: both are false if Handle is HandleNone.
	KeepsOtherBytes, HasUnwrittenBytes bool

	Patch    PatchEvidence
	Programs ProgramEvidence
	Delete   DeleteEvidence
}

// Operation is how a version loses its name or its bytes.
type Operation int

const (
	// OperationSave is a write, or a rename onto the name.
	OperationSave Operation = iota
	// OperationDelete is a delete that is not known to be a step of a save.
	OperationDelete
	// OperationCollision is an edit that certainly lacks the version: it won a race between two sites, or between two handles.
	OperationCollision
)

// NameClass is what the pattern of a name suggests about its file. Any document can have such a name.
type NameClass int

const (
	// NameDocument is a name with no known pattern.
	NameDocument NameClass = iota
	// NameLikelyBackup is a name that is derived from a document's, and that has been used like its backup.
	NameLikelyBackup
	// NameAuxiliary is the name of a lock file, a cache, or the backup of a known application.
	NameAuxiliary
)

// ClassifyName returns the class of version at name, unless that is a backup.
func ClassifyName(name string, version *record.Version) NameClass {
	if namespace.IsDisposable(name, version) {
		return NameAuxiliary
	}
	return NameDocument
}

// ClassifyBackupName returns the class of the name of backup, for which savestep.AreRacingBackups holds.
func ClassifyBackupName(backup *record.Version) NameClass {
	if savestep.HasBackupName(backup) {
		return NameAuxiliary
	}
	return NameLikelyBackup
}

// BaseEvidence is what load records and lock files say about the version that a device is editing.
type BaseEvidence struct {
	Record RecordState
	Lock   LockState
	// ArrivedRecently is set if this office has shown the current version for less than 30 seconds. For a delete, the
	// version must also have come from another office.
	ArrivedRecently bool
	// IsOtherVersionKnown is set if the record identifies the content of another version that the device may have.
	IsOtherVersionKnown bool
	// HasSeveralOtherVersions is set if the device may have a third version, with which the content is not compared.
	HasSeveralOtherVersions bool
	// WasScanned is set if the device has read the current version in a way that did not count as a load.
	WasScanned bool
	// IsPartialLoad is set if another device wrote the current version, and this one has read less than half of it.
	IsPartialLoad bool
}

// RecordState is what the load record of a device says about a version.
type RecordState int

const (
	// RecordNone means that the user has neither read nor saved the file.
	RecordNone RecordState = iota
	// RecordLost means that there is no record, but one has expired, or may have been lost with a gateway's disk.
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
	// HandleShared means that the working copy is of the current version, and that the handle has read
	// what other clients wrote to it while it was open.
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

// KeepsOtherBytes reports whether a save that leaves keptBytes of a version of sizeBytes unwritten
// updates that version in place. An application that writes its whole document can leave a few.
func KeepsOtherBytes(keptBytes, sizeBytes int64) bool { return 2*keptBytes >= sizeBytes }

// PatchEvidence holds the facts about a save that updates the current version in place.
type PatchEvidence struct {
	// OverwritesData is set unless the save only appends, or only writes named streams.
	OverwritesData bool
	// OverwritesUnreadData is set if the handle has not read all of that data before.
	OverwritesUnreadData bool
	// OverwritesUnloadedData is set if the device has loaded the version, but not all of that data.
	OverwritesUnloadedData bool
	// OverwritesMostData is set if it writes over half of the version, read or not.
	OverwritesMostData bool
	// IsLocked is set if the device has taken a byte-range lock, or writes under a rollback journal.
	IsLocked bool
	// UsesJournal is set in the second case.
	UsesJournal bool
	// IsIncrement is set if the writes start at the end of the device's view.
	IsIncrement bool
	// HasRead is set if the handle has read any of the version.
	HasRead bool
	// FollowsPatch is set if the device has updated the file in place since it last loaded it.
	FollowsPatch bool
	// IsBesideWriter is set if another device has saved the file while the handle was open.
	IsBesideWriter bool
	// IsLocalVersion is set if a device of this office wrote the version that the handle was opened on, and each one that
	// the device has patched since its load, unless the patch overwrites another office's change beneath those.
	IsLocalVersion bool
}

// ProgramEvidence holds the facts about a whole save over the device's own. Programs of one device share its load record.
type ProgramEvidence struct {
	// HasRepeatedUse is set if the device may have obtained the file more than once before that save, by loads of any kind or by
	// creating it.
	HasRepeatedUse bool
	// MayBeSeveral is set if the device had loaded two versions before that save, or one version twice.
	MayBeSeveral bool
	// HadTwoVersions is set in the first case.
	HadTwoVersions bool
	// IsSecondLoadUnseen is set if the second load was only an open that could read from the client's cache.
	IsSecondLoadUnseen bool
	// KeepsHandle is set if the handle has stayed open since that save.
	KeepsHandle bool
	// HasLoadedSave is set if the device has loaded that save.
	HasLoadedSave bool
	// FollowsSeveralSaves is set if that save was not the first after those loads.
	FollowsSeveralSaves bool
}

// DeleteEvidence holds the facts that only a delete has.
type DeleteEvidence struct {
	// WasRead is set if the user has read or saved the version.
	WasRead        bool
	IsConflictCopy bool
	// Deferred is the Decision.Deferred of the save that has just replaced the version at its former name.
	Deferred Verdict
	// WasSavedAside is set if a save of this device has moved its original to the name, and the version is neither that
	// original nor a later backup.
	WasSavedAside bool
}

// Comparison selects the contents that a Comparer examines. The device's view is the other version that it may have,
// with its own partial writes since.
type Comparison int

const (
	// CompareSave is CompareContents for the save, that other version and the current one.
	CompareSave Comparison = iota
	// CompareSaveOrDefer is CompareSave if that is quick. Otherwise the caller repeats the decision after the acknowledgement.
	CompareSaveOrDefer
	// CompareWrittenRanges gives OriginOlder if a patch changes a byte in which the current version differs from the device's
	// view, or continues data that it has cut off, and OriginNewer if it does neither. Writing the bytes that another device
	// has appended gives OriginLikelyNewer, because both may have added the same row. So does changing a byte that differs only from an
	// earlier version that the device may have.
	CompareWrittenRanges
	// CompareUnreadRanges is CompareWrittenRanges for the bytes that the handle has not read. Beside another writer, it is about
	// the version that the handle was opened on, because package openfile has judged the later ones.
	CompareUnreadRanges
	// CompareUnloadedRanges is CompareWrittenRanges for the bytes of PatchEvidence.OverwritesUnloadedData.
	CompareUnloadedRanges
	// CompareReadRanges gives OriginNewer if the application has read such a byte, and OriginOlder if it certainly has not.
	CompareReadRanges
	// CompareReadPages is CompareReadRanges with the reads by which a client's cache may have filled the pages of the patch.
	CompareReadPages
	// CompareUpdatedRanges is CompareReadRanges for the bytes that the handle has read and then written.
	CompareUpdatedRanges
	// CompareLastLoad is CompareContents with the version that the device had loaded before its own save.
	CompareLastLoad
	// CompareEarlierLoad is CompareContents with the version that it had loaded before that one.
	CompareEarlierLoad
	// ComparePredecessor is CompareContents with the version that the device's own save has replaced, if that is quick.
	ComparePredecessor
	// CompareEqualToCurrent gives OriginNewer if the save equals the current version.
	CompareEqualToCurrent
	// CompareEqualToLastLoad gives OriginNewer if the save equals the version of CompareLastLoad.
	CompareEqualToLastLoad
	// CompareEqualToLoadedCopy gives OriginNewer if the save equals a conflict copy of its name that the device has loaded.
	CompareEqualToLoadedCopy
)

// Comparer supplies the evidence of content, which is too expensive to gather in advance. It returns OriginUnknown if it
// cannot read the contents.
type Comparer func(Comparison) Origin

// CompareNothing is the Comparer of an operation without content.
func CompareNothing(Comparison) Origin { return OriginUnknown }

// IsPartialWrite reports whether draft carries the data of its base along.
func IsPartialWrite(draft *record.Draft) bool {
	return !draft.IsDataModified || draft.RewrittenBase == nil && KeepsOtherBytes(draft.KeptBytes, namespace.DataSize(draft.Base))
}
