package merge

import (
	"slices"
	"strings"
)

// IsSystemStream reports whether an operating system or a sync client writes the stream foldedName by itself. Such a
// stream is metadata: the later write wins, as for a file's times.
func IsSystemStream(foldedName string) bool {
	if strings.HasSuffix(foldedName, "kmditemusertags") || strings.HasSuffix(foldedName, "kmditemfindercomment") {
		return false
	}
	return strings.HasPrefix(foldedName, "com.apple.") || strings.HasPrefix(foldedName, "com.dropbox.") ||
		slices.Contains([]string{"zone.identifier", "smartscreen", "afp_afpinfo", "encryptable"}, foldedName)
}

// HasStreamConflict reports whether both sides of race have written one of a user's named streams, so that Streams
// discards the earlier write.
func HasStreamConflict(race Race) bool {
	if race.Local.IsDeleted || race.Remote.IsDeleted || race.HasEqualContent || race.Local.DocumentID != race.Remote.DocumentID {
		return false
	}
	for name, local := range race.Local.Streams {
		base, remote := race.Base.Streams[name], race.Remote.Streams[name]
		isWrittenTwice := remote != nil && !isSameStream(local, base) && !isSameStream(remote, base) && !isSameStream(local, remote)
		if isWrittenTwice && !IsSystemStream(name) {
			return true
		}
	}
	return false
}

// WritesUserStream reports whether race.Local has created or written one of a user's named streams since race.Base.
// Like an edit of the data, that write must end up in a live file.
func WritesUserStream(race Race) bool {
	for name, local := range race.Local.Streams {
		if !isSameStream(local, race.Base.Streams[name]) && !IsSystemStream(name) {
			return true
		}
	}
	return false
}
