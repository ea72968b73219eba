package conflict

import (
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// GetReplaced returns the version that a save by saver replaces at a name that shows shown, or nil.
// Applications remove a document before they put its successor there, so that can be a removed version.
func GetReplaced(shown *record.Version, saver *record.Author) *record.Version {
	if !shown.GetIsTombstone() {
		return shown
	}
	// The save that made the backup may never finish, and the next one discards the backup.
	if namespace.IsBackupTombstone(shown) {
		return shown.Replaced
	}
	// Another gateway has judged its own client's removal. A journal or a temporary file is removed by its
	// author, and whoever uses the name next replaces nothing.
	if shown.Site != saver.Site || !namespace.IsHandoff(shown.Replaced, shown) {
		return nil
	}
	deleter := namespace.GetAuthor(shown)
	isOwnDelete := deleter.User == saver.User && (deleter.DeviceId == saver.DeviceId || deleter.DeviceId == 0)
	// A colleague's save that has renamed the version aside will delete it without another check.
	if isOwnDelete || shown.IsRenamed {
		return shown.Replaced
	}
	return nil
}

// maxLineLength bounds the saves in a line of edits. Its first line ID is random, so two lines overlap with
// a probability of 2^-39.
const maxLineLength = 1 << 24

// IsLaterInLine reports whether the save with lineID continues, directly or not, the one with earlierLineID.
func IsLaterInLine(lineID, earlierLineID uint64) bool {
	distance := lineID - earlierLineID
	return distance > 0 && distance < maxLineLength
}

// SupersedesCopy reports whether a conflict copy of version may replace the conflict copy existing,
// because version continues the same line of edits. A copy that was saved or renamed has no ConflictOf.
func SupersedesCopy(version, existing *record.Version) bool {
	isUnchangedCopy := namespace.IsLive(existing) && existing.ConflictOf != ""
	return isUnchangedCopy && version.LineId != 0 && IsLaterInLine(version.LineId, namespace.GetLineID(existing)) && !lacksLaterStream(version, existing)
}

// lacksLaterStream reports whether a user may have written a named stream to the conflict copy existing that version lacks.
// Such a write leaves ConflictOf as it is.
func lacksLaterStream(version, existing *record.Version) bool {
	return slices.ContainsFunc(existing.Streams, func(written *record.Stream) bool {
		name := namespace.FoldName(written.Name)
		index := slices.IndexFunc(version.Streams, func(stream *record.Stream) bool { return namespace.FoldName(stream.Name) == name })
		return !merge.IsSystemStream(name) && (index < 0 || version.Streams[index].WriteId != written.WriteId)
	})
}
