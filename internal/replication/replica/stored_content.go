package replica

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// GetLastStoredContent returns the content of the stored head of key or, if that is a tombstone, of the
// version it replaced. It ignores pending changes, and returns nil if there is no such version.
func (v *View) GetLastStoredContent(key namespace.Key) (*record.Content, error) {
	entry, err := v.GetEntry(key)
	if entry == nil {
		return nil, err
	}
	return namespace.GetLastLive(namespace.LocateVersion(entry)).GetContent(), err
}
