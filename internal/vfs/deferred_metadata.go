package vfs

import (
	"bytes"
	"slices"

	"sitefs/internal/merge"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// Extended attributes and grants that are set during an overwrite are meant for the new data. The last version
// keeps its own until that is saved. A revocation applies at once.

// deferredMetadata changes under both locks of its node.
type deferredMetadata struct {
	change MetadataChange
	// interimDescriptor is what the last version got in place of change.SecurityDescriptor.
	interimDescriptor []byte
}

// splitChange returns d with the part of change that must wait, and the part for current, the last version's metadata.
func (d deferredMetadata) splitChange(change MetadataChange, current *record.Metadata, isOverwrite bool) (deferredMetadata, MetadataChange) {
	if change.ExtendedAttributes != nil {
		if d.change.ExtendedAttributes = nil; isOverwrite {
			d.change.ExtendedAttributes, change.ExtendedAttributes = new(slices.Clone(*change.ExtendedAttributes)), nil
		}
	}
	if change.SecurityDescriptor != nil {
		if d.change.SecurityDescriptor = nil; isOverwrite {
			d.change.SecurityDescriptor = slices.Clone(change.SecurityDescriptor)
			d.interimDescriptor = merge.Restrict(d.change.SecurityDescriptor, current.GetSecurityDescriptor())
			change.SecurityDescriptor = d.interimDescriptor
		}
	}
	return d, change
}

// applyDeferredMetadata follows the commit of draft. Until isPublished, the last version has the name, so a grant
// goes on waiting. It needs the operationLock, and does not sync.
func (h *fileHandle) applyDeferredMetadata(draft *record.Draft, isPublished bool) error {
	deferred := h.node.deferredMetadata
	if !isPublished {
		deferred.change.SecurityDescriptor = nil
	}
	if !draft.IsDataModified || !isPublished && h.node.overwriteStart != nil || deferred.change.ExtendedAttributes == nil && deferred.change.SecurityDescriptor == nil {
		return nil
	}
	return h.volume.updateNode(h.node, func(t *transaction) error {
		t.AllowOverflow() // It completes a save that has been accepted.
		shown, err := h.node.lookup(t.View)
		if err != nil || !shown.IsLive() {
			return err
		}
		change, current := deferred.change, shown.Version.Metadata.GetSecurityDescriptor()
		if change.SecurityDescriptor != nil && !bytes.Equal(current, deferred.interimDescriptor) { // Another site has changed it.
			change.SecurityDescriptor = merge.Restrict(change.SecurityDescriptor, current)
		}
		change.KeepChangeTime = true
		_, err = t.setFileMetadata(h, change)
		return err
	})
}

// recoverDeferredDescriptor is applyDeferredMetadata for a draft that recovery has saved.
func (t *transaction) recoverDeferredDescriptor(draft *record.Draft) error {
	t.AllowOverflow()
	key := namespace.NewKey(t.ResolveDirectoryID(draft.DirectoryId), draft.Version.Name)
	shown, err := t.Lookup(key)
	if err != nil || shown.Version.GetSaveId() != draft.Version.SaveId {
		return err
	}
	change, current := MetadataChange{SecurityDescriptor: draft.DeferredDescriptor}, shown.Version.Metadata.GetSecurityDescriptor()
	if !bytes.Equal(current, draft.InterimDescriptor) {
		change.SecurityDescriptor = merge.Restrict(change.SecurityDescriptor, current)
	}
	return t.SetFileMetadata(key, change.applyTo(shown.Version.Metadata))
}
