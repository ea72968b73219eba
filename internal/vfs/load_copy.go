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
// only for a rename of target onto the file.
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
	h.updateRecords(func(t *transaction) error {
		key := h.node.getKey(t.View)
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
		copied.CopyTarget = &record.FileName{DirectoryId: targetKey.DirectoryID, Name: targetKey.Name}
		return t.putLoadRecord(key, h.client, copied)
	})
	return h.volume.syncRecords(ctx)
}

// renamesOwnCopy reports whether the save renames the device's server-side copy of the replaced version.
func (check *saveCheck) renamesOwnCopy() bool {
	target := check.found.Record.GetCopyTarget()
	return target != nil && check.sourceKey == namespace.Key{DirectoryID: target.DirectoryId, Name: target.Name} &&
		check.found.Record.ScannedDataId == namespace.GetDataID(check.replaced.version)
}
