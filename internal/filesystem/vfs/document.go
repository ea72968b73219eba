package vfs

import (
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Another site can remove an open file from its name and put another document there.
//
// Invariant: a handle reads, renames, deletes and changes the metadata of only the document that it opened.
// Its saves still go to its name, where they collide with the other document like any outdated save.

// ownsVersion reports whether version, which may be a tombstone, is of the node's document.
func (n *node) ownsVersion(version *record.Version) bool {
	version = namespace.GetLastLive(version)
	n.mu.Lock()
	defer n.mu.Unlock()
	known := n.knownVersion
	// Format version 1 can store a save with another file ID and no document ID.
	return known != nil && version != nil && (merge.IsSameDocument(known.Metadata, version.Metadata) || known.SaveId == version.SaveId)
}

// lookup returns what the file's name shows of its document. That is nothing for a detached file.
func (n *node) lookup(view *replica.View) (replica.Node, error) {
	if n.isDetached {
		return replica.Node{}, nil
	}
	shown, err := view.Lookup(n.key)
	if !n.ownsVersion(shown.Version) {
		shown = replica.Node{}
	}
	return shown, err
}

// reservesName reports whether the file has its name regardless of the view, because it is being created
// or has flushed data. The node may be nil.
func (n *node) reservesName() bool {
	if n == nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.branches, (*branch).hasVisibleData)
}

// hasVisibleData reports whether read-only opens get the data of w instead of a version. It needs node.mu.
func (w *branch) hasVisibleData() bool {
	return w.isNew && w.isDirty() || w.flushed.GetIsDataModified()
}

// findFile returns the node that reserves key, or else the one that was last opened or saved there, or nil.
func (v *Volume) findFile(key namespace.Key) *node {
	return v.selectFile(key, func(*node) bool { return true })
}

// findShownFile returns the node that an open of key gets while the view has shown there, or nil.
func (v *Volume) findShownFile(key namespace.Key, shown *record.Version) *node {
	return v.selectFile(key, func(file *node) bool { return namespace.IsLive(shown) && file.ownsVersion(shown) })
}

func (v *Volume) selectFile(key namespace.Key, isCandidate func(*node) bool) (selected *node) {
	for _, file := range slices.Backward(v.listFiles(key)) {
		if file.reservesName() {
			return file
		}
		if selected == nil && isCandidate(file) {
			selected = file
		}
	}
	return selected
}

// assignName records that a save or a rename of file has put version at key, which the transaction's last
// event announces. A save by temporary file has the document ID of its original, but is another file for
// the handles of that original.
func (t *transaction) assignName(file *node, key namespace.Key, version *record.Version) {
	others := t.volume.listFiles(key)
	t.events[len(t.events)-1].DisplacedNodes = listOtherNodeIDs(others, file)
	t.onCommit(func() {
		for _, other := range others {
			if other != file && other.ownsVersion(version) {
				other.setKnownVersion(nil)
			}
		}
		file.setKnownVersion(version)
		t.volume.prioritizeFile(file)
	})
}

// prioritizeFile makes selectFile prefer file, which is not detached, to the other nodes of its key.
func (v *Volume) prioritizeFile(file *node) {
	v.tableMu.Lock()
	defer v.tableMu.Unlock()
	if file.referenceCount > 0 {
		v.insertFile(file)
	}
}

func (n *node) setKnownVersion(version *record.Version) (previous *record.Version) {
	n.mu.Lock()
	defer n.mu.Unlock()
	previous, n.knownVersion = n.knownVersion, version
	if version == nil || !merge.IsSameDocument(previous.GetMetadata(), version.Metadata) {
		n.refreshRecords()
	}
	return previous
}

func listOtherNodeIDs(files []*node, excluded *node) (ids []NodeID) {
	for _, file := range files {
		if file != excluded {
			ids = append(ids, file.id)
		}
	}
	return ids
}
