package conflict

import (
	"path"
	"strings"
	"time"
	"unicode/utf8"
)

// MaxLockDelay is how soon after a load a new lock file belongs to that load. A later one may belong to
// the save of a document that was opened long before.
const MaxLockDelay = 5 * time.Second

// IsLockOf reports whether an application gives the lock file of document the name lock. Both are folded.
func IsLockOf(lock, document string) bool {
	if rest, isOffice := strings.CutPrefix(lock, "~$"); isOffice { // The prefix replaces up to two characters.
		replaced, hasRest := strings.CutSuffix(document, rest)
		return hasRest && utf8.RuneCountInString(replaced) <= 2
	}
	extension := path.Ext(lock)
	stem := strings.TrimSuffix(lock, extension)
	switch extension {
	case ".dwl", ".dwl2":
		return document == stem+".dwg"
	case ".laccdb":
		return document == stem+".accdb"
	case ".rhl", ".lck":
		return document == stem
	case ".idlk": // "~", the start of the document's name, "~" and a token.
		end := strings.LastIndex(stem, "~")
		return end > 0 && path.Ext(document) == ".indd" && strings.HasPrefix(document, stem[1:end])
	}
	return lock == ".~lock."+document+"#"
}
