// Package savestep recognizes the steps of a save. Applications seldom overwrite a document: they write a temporary file,
// move the original aside or delete it, and rename. The name is absent in between, which is the gap of the save.
//
// A Tracker labels each local change once, in its journal record, and other packages ask this one what a label means.
// Documents have the names of temporary files and backups too. So a label may delay an upload or bring a conflict check
// forward, but only package conflict decides whether data gets a copy.
package savestep

import (
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// The longest delays between the steps of one save. They differ because the cost of waiting does.
const (
	// FastStepTimeout covers an application that does nothing between two steps.
	FastStepTimeout = 2 * time.Second
	// RecreateTimeout is how soon after its delete a client must create the name for the two to be one save.
	RecreateTimeout = 5 * time.Second
	// SlowStepTimeout covers a slow application that has just written a temporary file.
	SlowStepTimeout = 12 * time.Second
	// StalledStepTimeout applies while that file exists. A delete that is no part of a save still appears within 30 s.
	StalledStepTimeout = 27 * time.Second
	// GapTimeout is how long after the removal of a file its replacement still continues it. Nothing waits for that.
	GapTimeout = time.Minute
	// AbandonTimeout is the age at which a temporary file no longer belongs to a save.
	AbandonTimeout = 5 * time.Minute
)

func classify(version *record.Version) record.FileChange_SaveStep {
	switch {
	case !version.IsTombstone && namespace.IsTemporary(version.Name):
		return record.FileChange_SAVE_STEP_WRITE_TEMPORARY
	case !version.IsTombstone:
		return record.FileChange_SAVE_STEP_WRITE
	case namespace.IsBackupTombstone(version) || isAsideName(version.MovedTo.GetName()):
		return record.FileChange_SAVE_STEP_MOVE_ASIDE
	case version.IsRenamed:
		return record.FileChange_SAVE_STEP_RENAME
	}
	return record.FileChange_SAVE_STEP_DELETE
}

// getStep returns the label of a change of a file. Those of earlier releases, and those that became conflict copies, have none.
func getStep(change *record.Change) record.FileChange_SaveStep {
	if file := change.GetFile(); file.SaveStep == record.FileChange_SAVE_STEP_UNSPECIFIED {
		return classify(file.Version)
	}
	return change.GetFile().SaveStep
}

// IsTemporaryWrite reports whether change puts a file at a temporary name.
func IsTemporaryWrite(change *record.Change) bool {
	return getStep(change) == record.FileChange_SAVE_STEP_WRITE_TEMPORARY
}

// IsMoveAside reports whether change renames a file to a backup or temporary name, which a replacement usually follows.
func IsMoveAside(change *record.Change) bool {
	return getStep(change) == record.FileChange_SAVE_STEP_MOVE_ASIDE
}

// IsPlainRename reports whether change renames a file to any other name.
func IsPlainRename(change *record.Change) bool {
	return getStep(change) == record.FileChange_SAVE_STEP_RENAME
}

// MayBeGap reports whether tombstone and replacement, the next change of its name, can be steps of one save.
func MayBeGap(tombstone, replacement *record.Change) bool {
	removal, next := tombstone.GetFile(), replacement.GetFile()
	isByOneClient := removal.ClientId == next.ClientId && removal.Version.User == next.Version.User
	return isByOneClient && time.Duration(next.Version.SaveTime-removal.Version.SaveTime) < SlowStepTimeout && !IsPlainRename(tombstone)
}

// OpensGap reports whether change is a client's step of a save that replacement, the next change of its name, finishes. A
// delete is one only if a temporary file replaces it. A file that is renamed back has not been saved.
func OpensGap(change, replacement *record.Change) bool {
	previousNames := replacement.GetFile().Version.PreviousNames
	isDeleteInSave := len(previousNames) == 1 && slices.Contains(change.GetFile().TemporaryNames, previousNames[0].Name)
	fileID := change.GetFile().Version.Replaced.GetMetadata().GetFileId()
	isRenamedBack := len(previousNames) > 0 && fileID != 0 && replacement.GetFile().Version.Metadata.GetFileId() == fileID
	return (IsMoveAside(change) && !isRenamedBack || isDeleteInSave) && change.GetFile().ClientId != 0 && time.Duration(replacement.AcceptTime-change.AcceptTime) < SlowStepTimeout
}

// AwaitsTemporaryFile reports whether change is a removal that a temporary file for which exists holds may be about to replace.
func AwaitsTemporaryFile(change *record.Change, exists func(namespace.Key) bool) bool {
	file := change.GetFile()
	return !IsPlainRename(change) && slices.ContainsFunc(file.TemporaryNames, func(name string) bool { return exists(namespace.NewKey(file.DirectoryId, name)) })
}
