package history

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
)

// IsDisposable reports whether c has the name of a disposable file, and its latest versions are no document's.
func (c *Child) IsDisposable() bool {
	isDocument := func(file File) bool { return !namespace.IsDisposable(c.FoldedName, file.Version) }
	return namespace.IsEphemeral(c.FoldedName) && !c.lacksLockedFile && !slices.ContainsFunc(c.Files, isDocument)
}
