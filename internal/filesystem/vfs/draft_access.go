package vfs

import (
	"bytes"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// restrictDetachedDrafts takes from info, if it describes a draft whose document has left the name that shows shown, what
// has been revoked on that document since. It needs node.mu.
func (n *node) restrictDetachedDrafts(view *replica.View, shown *record.Version, info *Info) error {
	described := info.SecurityDescriptor
	for _, b := range n.branches {
		if b.isNew || !bytes.Equal(described, b.metadata.GetSecurityDescriptor()) ||
			namespace.IsLive(shown) && merge.IsSameDocument(shown.Metadata, b.base.Version.Metadata) {
			continue
		}
		restricted, err := view.ApplyDocumentRevocations(b.metadata, shown)
		if err != nil {
			return err
		}
		if restricted != b.metadata {
			info.SecurityDescriptor = restricted.SecurityDescriptor
		}
	}
	return nil
}
