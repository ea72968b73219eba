package vfs

import (
	"slices"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file describes a handle to package staleness.

func (h *fileHandle) getReader() staleness.Reader {
	return staleness.Reader{Tracker: h.volume.staleness, Client: h.client, OpenedKey: h.openedKey, OpenTime: h.openTime, File: readFile{h}}
}

// copyReads needs node.mu.
func (h *fileHandle) copyReads() staleness.Reads {
	return staleness.Reads{ReaderID: h.reads.readerID, Ranges: slices.Clone(h.reads.delivered)}
}

// readFile implements staleness.File.
type readFile struct{ *fileHandle }

func (h readFile) Read(visit func(*replica.View) error) error {
	return h.volume.readNode(h.node, visit)
}

func (h readFile) UpdateRecords(change func(*staleness.Transaction) error) {
	h.updateRecords(func(t *transaction) error { return change(&t.staleness) })
}

func (h readFile) GetKey(view *replica.View) namespace.Key { return h.node.getKey(view) }

func (h readFile) GetOpenedKey(view *replica.View) namespace.Key { return h.getOpenedKey(view) }

func (h readFile) GetPath(view *replica.View) string { return h.getPath(view) }

func (h readFile) IsNamedStream() bool { return h.getStream() != "" }

func (h readFile) CountSharedBytes(source *record.Content) int64 { return h.countSharedBytes(source) }

func (h readFile) GetReaderID() uint64 {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.reads.readerID
}

func (h readFile) GetSnapshotBeforeRename() *localstate.Snapshot {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.beforeRename
}

func (h readFile) LatchNotification(wasNotified bool) bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.reads.followsNotification = h.reads.followsNotification || wasNotified
	return h.reads.followsNotification
}

func (h readFile) EndPartialRead() (saveID uint64, readBytes int64, wasLargest bool) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.reads.saveID, h.reads.ranges.CountBytes(), h.endPartialRead()
}

func (h readFile) HasOpenReader(readerID uint64) bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return slices.ContainsFunc(h.node.handles, func(other *fileHandle) bool { return other.reads.readerID == readerID })
}

func (h readFile) HoldsOtherVersion(source *localstate.Snapshot) bool {
	return h.holdsOtherVersion(h.node, source)
}

func (h readFile) HoldsOtherVersionAt(key namespace.Key, source *localstate.Snapshot) bool {
	file := h.volume.findFile(key)
	return file != nil && h.holdsOtherVersion(file, source)
}
