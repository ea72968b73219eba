package namespace

import "strings"

// IsTemporaryDirectory reports whether name, in a directory with parentName, looks like that of a directory that an application
// makes for one save. As with IsTemporary, the result must never skip a conflict check or discard a version.
func IsTemporaryDirectory(parentName, name string) bool {
	// Projects have names such as "E2024001", and no application gives one to its directory.
	return IsTemporary(name) && strings.Contains(name, ".") || strings.EqualFold(parentName, "TemporaryItems")
}
