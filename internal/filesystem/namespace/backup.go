package namespace

import (
	"path"
	"slices"
	"strings"

	"sitefs/internal/storage/record"
)

// IsBackupTombstone reports whether a rename to a backup name left version. The save that began so may
// never finish and the next one discards the backup, so the replaced content still conflicts with saves.
func IsBackupTombstone(version *record.Version) bool {
	return version.GetIsTombstone() && version.RenamedFrom != ""
}

// IsBackupName reports whether an application would give the old content of original this name.
// Both are folded.
func IsBackupName(name, original string) bool {
	stem, extension := strings.TrimSuffix(original, path.Ext(original)), path.Ext(original)
	rest, ok := strings.CutPrefix(name, stem)
	if !ok {
		return false
	}
	switch rest {
	case ".bak", ".skb", ".bpn", extension + "bak", extension + ".bak", extension + "~", "~.skp":
		return true
	}
	number, isRevit := strings.CutSuffix(rest, extension) // Revit inserts a number such as ".0001".
	return isRevit && slices.Contains([]string{".rvt", ".rfa", ".rte", ".rft"}, extension) && len(number) == 5 && number[0] == '.' && isDecimal(number[1:])
}
