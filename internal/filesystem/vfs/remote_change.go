package vfs

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// The file server acts on the event of another site's change, but records that only later, and gets no event of a change
// that precedes its Subscribe. So the record of each handle says which of the server's state such changes have ended.

// RemoteChanges says what another site's changes have invalidated of a handle's ServerRecord.
type RemoteChanges struct {
	// HasAny means that the file has changed since the open, so that the client must not keep its cache.
	HasAny bool
	// HasWrittenStream means that the handle's stream has been written since the open, which cancels a delete on close.
	HasWrittenStream bool
	// CancelsFileDelete and CancelsStreamDelete mean that the data, or the handle's named stream, has been written since
	// the last RecordDeleteRequest or SetPendingDelete of it.
	CancelsFileDelete, CancelsStreamDelete bool
}

// recordRemoteChange precedes setKnownVersion for a version that may be from another site. The caller does not hold n.mu.
func (v *Volume) recordRemoteChange(n *node, current *record.Version) {
	n.mu.Lock()
	defer n.mu.Unlock()
	previous := n.knownVersion
	hasNewData := !v.haveSameData(previous, current)
	for _, h := range n.handles {
		changes := &h.record.remoteChanges
		hasNewStream := h.stream != "" && !haveSameStream(previous.GetStreams(), current.Streams, h.stream)
		changes.HasAny = true
		changes.HasWrittenStream = changes.HasWrittenStream || hasNewStream || hasNewData && h.stream == ""
		changes.CancelsFileDelete = changes.CancelsFileDelete || hasNewData
		changes.CancelsStreamDelete = changes.CancelsStreamDelete || hasNewStream
	}
	if !hasNewData && hasWrittenUserStream(previous, current) {
		n.hasRemoteStreamWrite.Store(true)
		n.refreshRecords() // After a later save, recovery could not derive it from knownVersion.
	}
}

// DeleteRequestRecorder is implemented by the handles of live files.
type DeleteRequestRecorder interface {
	// RecordDeleteRequest clears RemoteChanges.CancelsFileDelete, or CancelsStreamDelete if isStream is set, because a delete
	// is meant for what other sites have written before its request. The next StoreRecord stores that. It does not block.
	RecordDeleteRequest(isStream bool)
}

// RecordDeleteRequest implements DeleteRequestRecorder. The caller does not hold node.mu.
func (h *fileHandle) RecordDeleteRequest(isStream bool) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	for _, other := range h.node.handles {
		if changes := &other.record.remoteChanges; !isStream {
			changes.CancelsFileDelete = false
		} else if namespace.IsSameName(other.stream, h.stream) {
			changes.CancelsStreamDelete = false
		}
	}
}

// describeKnownVersion returns what recordRemoteChange and the identity of the document need of version.
func describeKnownVersion(version *record.Version) *record.Version {
	known := &record.Version{SaveId: version.SaveId, DataId: namespace.GetDataID(version), Metadata: version.Metadata}
	for _, stream := range version.Streams {
		known.Streams = append(known.Streams, &record.Stream{Name: stream.Name, Size: stream.Size, WriteId: stream.WriteId})
	}
	return known
}

// hasMissedRemoteChange reports whether the version that the name shows may be from a change by another site which the
// file's record lacks.
func (r *reopening) hasMissedRemoteChange() bool {
	shown := r.current.Version
	isPlanned := slices.ContainsFunc(r.PlannedSaves, func(plan *record.PlannedSave) bool { return plan.SaveId == shown.SaveId })
	isOwnData := r.current.IsLocalSave() && namespace.GetDataID(shown) == shown.SaveId
	return shown.SaveId != r.Known.GetSaveId() && !isPlanned && !isOwnData
}

func (c RemoteChanges) encode(message *record.OpenHandle) {
	message.KeepsCache, message.KeepsDeleteOnClose = !c.HasAny, !c.HasWrittenStream
	message.KeepsFileDelete, message.KeepsStreamDelete = !c.CancelsFileDelete, !c.CancelsStreamDelete
}

func decodeRemoteChanges(message *record.OpenHandle) RemoteChanges {
	return RemoteChanges{!message.KeepsCache, !message.KeepsDeleteOnClose, !message.KeepsFileDelete, !message.KeepsStreamDelete}
}
