package vfs

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/replication/replica"
)

// SQLite keeps the old pages of a transaction in "X-journal", and commits by deleting that file. Any
// reader that finds it while X is unlocked rolls X back. Other sites see no lock, so they must see
// neither the journal nor X as it is before the delete. The name identifies the transaction because
// clients that cache or disable byte-range locks send none.
const rollbackJournalSuffix = "-journal"

const journalHeaderBytes = 28

const journalMagic = "\xd9\xd5\x05\xf9\x20\xa1\x63\xd7"

func isRollbackJournal(key namespace.Key) bool {
	return strings.HasSuffix(key.Name, rollbackJournalSuffix)
}

// findTransactionRole reports whether file is the rollback journal or the database of an open
// transaction. The caller has a view.
func (v *Volume) findTransactionRole(file *node) (isJournal, isDatabase bool) {
	if isRollbackJournal(file.key) {
		return v.findCounterpart(file).isOpenForWriting(), false
	}
	return false, file.isOpenForWriting() && v.findCounterpart(file).hasUnpublishedData()
}

// isUnusedJournal reports whether b, which has the name of a journal, has been closed for openfile.HiddenTimeout beside
// an unchanged file, and so belongs to no transaction. The caller has a view.
func (v *Volume) isUnusedJournal(b *branch) bool {
	file, database := b.node, v.findCounterpart(b.node)
	if database == nil || len(database.listDirtyBranches()) > 0 || !file.hasUnpublishedData() {
		return false
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	return len(file.handles) == 0 && v.now().Sub(b.useTime) >= openfile.HiddenTimeout
}

// findCounterpart returns the open database of a journal, or the open journal of another file, or nil. The caller
// has a view.
func (v *Volume) findCounterpart(file *node) *node {
	name, isJournal := strings.CutSuffix(file.key.Name, rollbackJournalSuffix)
	if !isJournal {
		name += rollbackJournalSuffix
	}
	return v.findFile(namespace.Key{DirectoryID: file.key.DirectoryID, Name: name})
}

func (h *fileHandle) findCounterpart() (counterpart *node) {
	_ = h.volume.readNode(h.node, func(*replica.View) error {
		counterpart = h.volume.findCounterpart(h.node)
		return nil
	})
	return counterpart
}

// flushEarlierTransactions precedes a write. With synchronous=OFF, SQLite never flushes. So when one connection of a device
// takes over from another, the earlier transactions become a draft. The other connection's close then saves
// no part of the new transaction, and this one's abort discards only its own. The caller holds no lock.
func (h *fileHandle) flushEarlierTransactions() {
	isHandover := func() bool {
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		return h.isDataStream() && h.session.isDirty() && !slices.ContainsFunc(h.session.writers, h.isSameWriter)
	}
	if !isHandover() || isRollbackJournal(h.openedKey) || h.findCounterpart() == nil {
		return
	}
	_ = h.runExclusive(context.Background(), func() error { // The next flush or close gets the same error.
		if !isHandover() { // A parallel write of the transaction was first.
			return nil
		}
		return h.session.commitWrites(context.Background(), commitAsDraft)
	})
}

// flushEndingTransaction precedes the removal, truncation or zeroing of a journal. The database's draft may
// have a part of the transaction, so it gets the rest. It gets a new save ID in any case, because another copy of the
// gateway's journal would publish the present one as an interrupted transaction. The caller holds no lock.
func (h *fileHandle) flushEndingTransaction(ctx context.Context) {
	if !isRollbackJournal(h.openedKey) || h.getStream() != "" {
		return
	}
	database := h.findCounterpart()
	if database == nil || database.operationLock.Acquire(ctx) != nil {
		return
	}
	defer database.operationLock.Release()
	needsNewSaveID := false
	for _, b := range database.listDirtyBranches() {
		if draft, _ := b.getDraft(); draft != nil {
			database.mu.Lock()
			s := b.findDeviceSession("", h.client)
			needsNewSaveID = needsNewSaveID || draft.UsesJournal && !s.isDirty()
			database.mu.Unlock()
			_ = s.commitWrites(ctx, commitAsDraft) // The next flush or close gets the same error.
		}
	}
	if needsNewSaveID {
		_ = database.refreshDrafts() // The draft keeps its data. A full journal must not fail the commit.
	}
}

// flushFinishedJournal follows a write. Once a journal has been truncated or zeroed, no other client may get its
// earlier state, which it would roll back. The name alone must not turn the start of an overwrite into a save.
// It needs the operationLock.
func (h *fileHandle) flushFinishedJournal() {
	if !isRollbackJournal(h.openedKey) || !h.isDataStream() {
		return
	}
	h.node.mu.Lock()
	mayBeInUse := h.branch.flushed != nil || h.node.hasZeroHeader || h.node.hasJournalMagic
	h.node.mu.Unlock()
	if mayBeInUse && !h.node.hasUnpublishedData() && h.findCounterpart().hasWriter(h.client) {
		_ = h.flushWrites(context.Background(), h.branch) // The next flush or close gets the same error.
	}
}

// hasWriter reports whether client has the file open for writing. It accepts a nil node.
func (n *node) hasWriter(client Client) bool {
	if n == nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.canWrite && h.client == client })
}

// recordJournalHeader precedes a write of data at offset 0. With journal_mode=PERSIST, SQLite commits by
// zeroing the journal's header. The caller holds no lock.
func (h *fileHandle) recordJournalHeader(ctx context.Context, data []byte) {
	if !isRollbackJournal(h.openedKey) || h.getStream() != "" {
		return
	}
	isZero := bytes.HasPrefix(data, make([]byte, journalHeaderBytes))
	if isZero {
		h.flushEndingTransaction(ctx)
	}
	endsTransaction := isZero && h.findCounterpart().hasWriter(h.client)
	h.node.mu.Lock()
	h.node.hasZeroHeader = isZero
	if endsTransaction && h.canWrite && !h.isClosed { // The journal that it replaces was finished too, and is nobody's edit.
		h.session.evidence.usesJournal = true
	}
	h.node.mu.Unlock()
	if isZero {
		h.publishEarlierDrafts(ctx, openfile.TriggerUpdateBoundary)
	}
}

// recordJournalMagic follows a read of data at offset 0. SQLite reads a published journal before it rolls that back.
func (h *fileHandle) recordJournalMagic(data []byte) {
	if isRollbackJournal(h.openedKey) && bytes.HasPrefix(data, []byte(journalMagic)) {
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		h.node.hasJournalMagic = true
	}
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
	dirty := n.getDirtyBranch()
	if dirty == nil || n.hasZeroHeader {
		return false
	} else if writer := dirty.findSession("", (*session).isDirty); writer != nil {
		return writer.state.Size() > 0
	}
	return namespace.DataSize(dirty.getCommitted()) > 0
}

// recordJournalWriter runs when h opens the rollback journal at key for writing. Its device then has exclusive use of
// both files, although it may have sent no lock.
func (h *fileHandle) recordJournalWriter(key namespace.Key) {
	database := h.volume.findFile(getDatabaseKey(key))
	if !database.hasWriter(h.client) {
		return
	}
	for _, file := range []*node{database, h.node} {
		file.mu.Lock()
		for _, writer := range file.handles {
			if writer.client == h.client && writer.canWrite {
				writer.session.evidence.usesJournal = writer.session.evidence.usesJournal || file == database
				writer.session.isRollbackJournal = file != database
				writer.session.recordLock()
			}
		}
		file.mu.Unlock()
	}
}
