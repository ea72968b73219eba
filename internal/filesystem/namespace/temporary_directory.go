package namespace

import (
	"path"
	"strings"
	"unicode"
)

// IsTemporaryDirectory reports whether name, in a directory with parentName, looks like that of a directory that an application
// makes for one save. As with IsTemporary, the result must never skip a conflict check or discard a version.
func IsTemporaryDirectory(parentName, name string) bool {
	// Projects have names such as "E2024001", and no application gives one to its directory.
	return IsTemporary(name) && strings.Contains(name, ".") || strings.EqualFold(parentName, "TemporaryItems")
}

// IsPackageName reports whether a directory with name looks like a document. Projects have names such as "2024.01 tower".
func IsPackageName(name string) bool {
	extension := strings.TrimPrefix(path.Ext(name), ".")
	return extension != "" && !strings.ContainsFunc(extension, func(r rune) bool { return !unicode.IsLetter(r) })
}
