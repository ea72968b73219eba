package namespace

import (
	"path"
	"slices"
	"strings"
)

// IsLockFile reports whether an application uses foldedName to say that it has a document open.
func IsLockFile(foldedName string) bool {
	isLibreOffice := strings.HasPrefix(foldedName, ".~lock.") && strings.HasSuffix(foldedName, "#")
	return isLibreOffice || strings.HasPrefix(foldedName, "~$") ||
		slices.Contains([]string{".dwl", ".dwl2", ".idlk", ".rhl", ".lck", ".laccdb"}, path.Ext(foldedName))
}

// IsEphemeral reports whether name is a disposable file, which holds nobody's work and never gets a
// conflict copy: a lock file, a file browser's cache, or a file that Git rewrites for each command.
func IsEphemeral(name string) bool {
	name = FoldName(name)
	return IsLockFile(name) || slices.Contains([]string{"thumbs.db", ".ds_store", "commit_editmsg", "fetch_head", "orig_head"}, name)
}

// IsDeletedName reports whether name is one to which macOS renames a file that is deleted while open.
func IsDeletedName(name string) bool { return strings.HasPrefix(FoldName(name), ".smbdelete") }

// IsTemporary reports whether name looks like one that an application uses during a save. Documents
// have such names too, for example "E2024001". So the result may delay an upload, skip a prefetch or
// bring a conflict check forward, but must never skip that check or discard a version.
func IsTemporary(name string) bool {
	if strings.HasSuffix(name, ".tmp") { // The usual case needs no folded copy.
		return true
	}
	name = FoldName(name)
	extension := path.Ext(name)
	isAutoCAD := len(name) > 4 && strings.HasPrefix(name, "atmp") && isDecimal(name[4:])
	// macOS appends ".sb-" and two identifiers to the document's whole name.
	isMacOS := strings.HasPrefix(extension, ".sb-") && (strings.Count(extension, "-") == 2 || strings.Count(name, ".") > 1)
	return isExcelTemporary(name) || isAutoCAD || isMacOS || IsDeletedName(name) || strings.HasSuffix(name, ".pln.tc") ||
		slices.Contains([]string{".tmp", ".temp"}, extension)
}

// IsSharedTemporary reports whether two programs can choose the temporary name at once. Excel draws its names at random,
// so two files with one such name are documents.
func IsSharedTemporary(name string) bool {
	return IsTemporary(name) && !isExcelTemporary(FoldName(name))
}

func isExcelTemporary(foldedName string) bool {
	return len(foldedName) == 8 && strings.Trim(foldedName, "0123456789abcdef") == "" && !isDecimal(foldedName)
}

func isDecimal(text string) bool { return strings.Trim(text, "0123456789") == "" }
