package vfs

import (
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// The attributes, extended attributes and grants that a device sets during its overwrite are meant for the new data. The
// last version keeps its own until that is saved. A revocation, and any change by another device, applies at once.

// attributeArchive is FILE_ATTRIBUTE_ARCHIVE, which every overwrite sets. That alone is not deferred.
const attributeArchive = 0x20

// deferredMetadata belongs to the overwrite of one device. It changes under both locks of the node.
type deferredMetadata struct {
	change MetadataChange
	client Client
	// base is the last version's metadata from which the attributes and extended attributes of change derive.
	base *record.Metadata
	// interimDescriptor is what the last version got in place of change.SecurityDescriptor.
	interimDescriptor []byte
	// draftDescriptor is the part of change.SecurityDescriptor that is meant for the flushed data, or nil.
	draftDescriptor []byte
}

// overwriteStage is the progress of an overwrite that is not a version yet. Attributes wait until it is flushed, and grants
// until it is published.
type overwriteStage int

const (
	overwriteNone overwriteStage = iota
	overwriteUnflushed
	overwriteFlushed
)

// getOverwriteStage needs node.mu.
func (b *branch) getOverwriteStage(client Client) overwriteStage {
	switch {
	case b.findDeviceSession("", client).isOverwriter():
		return overwriteUnflushed
	case b.flushedOverwriter != nil && b.flushedOverwriter.IsSameDevice(client):
		return overwriteFlushed
	}
	return overwriteNone
}

// isOverwriter reports whether the unflushed changes of s, which may be nil, have emptied the data. It needs node.mu.
func (s *session) isOverwriter() bool { return s != nil && s.hasEmptied && s.stream.name == "" }

func (d deferredMetadata) isEmpty() bool {
	return d.change.Attributes == nil && d.change.ExtendedAttributes == nil && d.change.SecurityDescriptor == nil
}

// getDeferredMetadata needs either lock of the node.
func (b *branch) getDeferredMetadata(client Client) deferredMetadata {
	for _, deferred := range b.deferredMetadata {
		if deferred.client.IsSameDevice(client) {
			return deferred
		}
	}
	return deferredMetadata{client: client}
}

// setDeferredMetadata needs both locks of the node.
func (b *branch) setDeferredMetadata(deferred deferredMetadata) {
	b.deferredMetadata = slices.DeleteFunc(b.deferredMetadata, func(other deferredMetadata) bool { return other.client.IsSameDevice(deferred.client) })
	if !deferred.isEmpty() {
		b.deferredMetadata = append(b.deferredMetadata, deferred)
	}
}

// discardDeferredMetadata drops what has waited for the unflushed data of client. The grant of a flushed overwrite
// stays. It needs both locks of the node.
func (b *branch) discardDeferredMetadata(client Client) {
	deferred := b.getDeferredMetadata(client)
	if deferred.change = (MetadataChange{}); b.flushedOverwriter != nil && b.flushedOverwriter.IsSameDevice(client) {
		deferred.change.SecurityDescriptor = deferred.draftDescriptor
	}
	b.setDeferredMetadata(deferred)
}

// rebaseChange returns d with the edits that other devices or sites have made from base to current.
func (d deferredMetadata) rebaseChange(current *record.Metadata) deferredMetadata {
	if current == nil {
		return d
	}
	if deferred := d.change.Attributes; deferred != nil {
		changedBits := d.base.GetAttributes() ^ current.Attributes
		d.change.Attributes = new(*deferred&^changedBits | current.Attributes&changedBits)
	}
	if deferred := d.change.ExtendedAttributes; deferred != nil {
		d.change.ExtendedAttributes = new(merge.ApplyExtendedAttributeChanges(*deferred, d.base.GetExtendedAttributes(), current.ExtendedAttributes, namespace.FoldName))
	}
	d.base = current
	return d
}

// applyTo gives the description of a file, whose last version has current, what is deferred.
func (d deferredMetadata) applyTo(info *Info, current *record.Metadata) {
	d = d.rebaseChange(current)
	assignIfSet(&info.Attributes, d.change.Attributes)
	assignIfSet(&info.ExtendedAttributes, d.change.ExtendedAttributes)
	if d.change.SecurityDescriptor != nil { // The client's next change starts from it, and must not undo another site's.
		info.SecurityDescriptor = merge.RebaseDescriptor(d.change.SecurityDescriptor, d.interimDescriptor, current.GetSecurityDescriptor())
	}
}

// splitChange returns d with the part of the client's change that must wait, and the part for current, the last version's
// metadata. stage is that of the client's overwrite of the file.
func (d deferredMetadata) splitChange(change MetadataChange, current *record.Metadata, client Client, stage overwriteStage) (deferredMetadata, MetadataChange) {
	d = d.rebaseChange(current)
	isOverwrite := stage == overwriteUnflushed
	isOtherDevice := !d.client.IsSameDevice(client)
	if change.Attributes != nil && !isOtherDevice {
		if d.change.Attributes = nil; isOverwrite && *change.Attributes&^attributeArchive != current.GetAttributes()&^attributeArchive {
			d.change.Attributes, change.Attributes = new(*change.Attributes), nil
		}
	}
	if change.ExtendedAttributes != nil && !isOtherDevice {
		if d.change.ExtendedAttributes = nil; isOverwrite {
			d.change.ExtendedAttributes, change.ExtendedAttributes = new(slices.Clone(*change.ExtendedAttributes)), nil
		}
	}
	if change.SecurityDescriptor != nil {
		if d.change.SecurityDescriptor = nil; stage != overwriteNone {
			d.change.SecurityDescriptor = slices.Clone(change.SecurityDescriptor)
			d.interimDescriptor = merge.Restrict(d.change.SecurityDescriptor, current.GetSecurityDescriptor())
			change.SecurityDescriptor = d.interimDescriptor
		}
		if !isOverwrite {
			d.draftDescriptor = d.change.SecurityDescriptor
		} else if d.draftDescriptor != nil {
			d.draftDescriptor = merge.Restrict(d.draftDescriptor, d.change.SecurityDescriptor)
		}
	}
	return d, change
}

// applyDeferredMetadata follows the commit c. Until isPublished, the last version has the name, so a grant
// goes on waiting. It needs the operationLock, and does not sync.
func (b *branch) applyDeferredMetadata(c *commit, isPublished bool) error {
	h := c.author
	deferred := b.getDeferredMetadata(h.client)
	if !isPublished {
		deferred.change.SecurityDescriptor = nil
	}
	if !c.draft.IsDataModified || !isPublished && h.node.overwriteStart != nil || deferred.isEmpty() {
		return nil
	}
	return h.volume.updateNode(h.node, func(t *transaction) error {
		t.AllowOverflow() // It completes a save that has been accepted.
		shown, err := h.node.lookup(t.View)
		if err != nil || !shown.IsLive() {
			return err
		}
		change, current := deferred.rebaseChange(shown.Version.Metadata).change, shown.Version.Metadata.GetSecurityDescriptor()
		if change.SecurityDescriptor != nil {
			change.SecurityDescriptor = merge.RebaseDescriptor(change.SecurityDescriptor, deferred.interimDescriptor, current)
		}
		change.KeepChangeTime = true
		_, err = t.setFileMetadata(h, deferred.client, change, b)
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
	current := shown.Version.Metadata.GetSecurityDescriptor()
	change := MetadataChange{SecurityDescriptor: merge.RebaseDescriptor(draft.DeferredDescriptor, draft.InterimDescriptor, current)}
	return t.SetFileMetadata(key, change.applyTo(shown.Version.Metadata), draft.Version.User)
}
