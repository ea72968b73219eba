package vfs

import (
	"slices"
	"strings"

	"sitefs/internal/namespace"
)

// SQLite keeps the old pages of a transaction in "X-journal", and commits by deleting that file. Any
// reader that finds it while X is unlocked rolls X back. Other sites see no lock, so they must see
// neither the journal nor X as it is before the delete. The name identifies the transaction because
// clients that cache or disable byte-range locks send none.
const rollbackJournalSuffix = "-journal"

func isRollbackJournal(key namespace.Key) bool {
	return strings.HasSuffix(key.Name, rollbackJournalSuffix)
}

// findTransactionRole reports whether file is the rollback journal or the database of an open
// transaction. The caller has a view.
func (v *Volume) findTransactionRole(file *node) (isJournal, isDatabase bool) {
	if name, hasSuffix := strings.CutSuffix(file.key.Name, rollbackJournalSuffix); hasSuffix {
		return v.findFile(namespace.Key{DirectoryID: file.key.DirectoryID, Name: name}).isOpenForWriting(), false
	}
	return false, file.isOpenForWriting() && v.findFile(namespace.Key{DirectoryID: file.key.DirectoryID, Name: file.key.Name + rollbackJournalSuffix}).hasUnpublishedData()
}

// isOpenForWriting accepts a nil node.
func (n *node) isOpenForWriting() bool {
	if n == nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.canWrite })
}

// hasUnpublishedData accepts a nil node.
func (n *node) hasUnpublishedData() bool {
	if n == nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	dirty := n.getDirtyCopy()
	return dirty != nil && dirty.dataSize > 0
}
