package vfs

import (
	"context"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/conflict"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// This file handles reads whose data stays in the gateway. They are no loads.

type internalReadKey struct{}

// WithInternalReads marks the reads made with the result as the file server's own, which no client receives.
func WithInternalReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, internalReadKey{}, true)
}

// recordCopy records that the client has copied data of the handle's file to target. That counts as a load
// only if it reads target, or renames that onto the file.
func (h *fileHandle) recordCopy(ctx context.Context, target *fileHandle) error {
	h.node.mu.Lock()
	source, isRecorded := h.getSnapshot(), h.stream != "" || h.reads.copyTarget == target.node.id
	h.reads.copyTarget = target.node.id
	h.node.mu.Unlock()
	if isRecorded {
		return nil
	}
	var targetKey namespace.Key
	_ = h.volume.readNode(target.node, func(view *replica.View) error {
		targetKey = target.node.getKey(view)
		return nil
	})
	var key namespace.Key
	h.updateRecords(func(t *transaction) error {
		key = h.node.getKey(t.View)
		found, err := h.volume.findRecord(t.View, key, h.client, source)
		if err != nil || found.state.HasVersion() || found.state == conflict.RecordLost || namespace.IsEphemeral(key.Name) {
			return err
		}
		copied := proto.CloneOf(found.Record)
		if copied == nil {
			copied = newLoadRecord(source.version)
			setPrevious(copied, nil)
		}
		copied.LineId, copied.ScannedDataId = 0, namespace.GetDataID(source.version)
		copied.WasCopyRead = false
		copied.CopyTarget = &record.FileName{DirectoryId: targetKey.DirectoryID, Name: targetKey.Name}
		return t.putLoadRecord(key, h.client, copied)
	})
	target.node.mu.Lock()
	if target.working != nil {
		target.working.copySource = key
	}
	target.node.mu.Unlock()
	return h.volume.syncRecords(ctx)
}

// recordCopyRead runs at a read. Linux defers the close of a copy's target, so that may still be unsaved.
func (h *fileHandle) recordCopyRead() {
	var key namespace.Key
	h.node.mu.Lock()
	if dirty := h.node.getDirtyCopy(); dirty != nil && h.stream == "" {
		key, dirty.copySource = dirty.copySource, key
	}
	h.node.mu.Unlock()
	if key == (namespace.Key{}) {
		return
	}
	h.volume.updateRecordsIn(key.DirectoryID, func(t *transaction) error {
		copied, err := getRecord[record.LoadRecord](t.View, makeLoadKey(key, h.client))
		if copied.GetCopyTarget() == nil {
			return err
		}
		copied.WasCopyRead = true
		return t.putLoadRecord(key, h.client, copied)
	})
}

// usesOwnCopy reports whether the device has read its server-side copy of the replaced version, or saves by renaming it.
func (t *transaction) usesOwnCopy(check *saveCheck) (bool, error) {
	target := check.found.Record.GetCopyTarget()
	if target == nil || check.found.Record.ScannedDataId != namespace.GetDataID(check.replaced.version) {
		return false, nil
	}
	key := namespace.Key{DirectoryID: target.DirectoryId, Name: target.Name}
	loaded, err := getRecord[record.LoadRecord](t.View, makeLoadKey(key, check.client))
	return key == check.sourceKey || check.found.Record.WasCopyRead || loaded != nil && loaded.PartialBytes == 0, err
}

// wasMovedByCopy reports whether the device deleted the replaced version after a server-side copy that still exists.
func (t *transaction) wasMovedByCopy(check *saveCheck) (bool, error) {
	target, version := check.found.Record.GetCopyTarget(), check.replaced.version
	if target == nil || check.replaced.tombstone == nil || check.found.Record.ScannedDataId != namespace.GetDataID(version) {
		return false, nil
	}
	copied, err := t.Lookup(namespace.Key{DirectoryID: target.DirectoryId, Name: target.Name})
	return namespace.IsLive(copied.Version) && namespace.DataSize(copied.Version) == namespace.DataSize(version), err
}
