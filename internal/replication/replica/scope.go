package replica

import (
	"errors"

	"sitefs/internal/platform"
)

// Transactions on the files of different directories are staged and journaled in parallel. Each holds
// the lock of its directory and writerMu shared, and takes mu only to become visible. Everything that
// spans directories changes only under the exclusive writerMu: the index, the directory overlay,
// merges, and whatever the effects of such a transaction change.
//
// Invariant: nothing waits for a directory's lock while it holds writerMu. The feed, and every other directory behind
// it, would otherwise wait for the whole queue of the busiest directory.

// AllDirectories is the scope of a transaction that runs alone.
const AllDirectories uint64 = 0

const directoryLockCount = 1 << 10

// errOutOfScope makes Read or Update call its callback again with other locks.
var errOutOfScope = errors.New("callback needs the lock of another directory")

func (r *Replica) getDirectoryLock(id uint64) *platform.RWMutex {
	return &r.directoryLocks[id%directoryLockCount]
}

// runTransaction calls run with a new transaction, and again with a wider scope if it needs one. The caller holds the
// lock of scope, unless that is AllDirectories.
func (r *Replica) runTransaction(scope uint64, run func(*Transaction) error) error {
	if scope != AllDirectories {
		if err := r.runInDirectory(scope, run); !errors.Is(err, errOutOfScope) {
			return err
		}
	}
	r.writerMu.Lock()
	defer r.writerMu.Unlock()
	return run(&Transaction{View: &View{replica: r}})
}

func (r *Replica) runInDirectory(id uint64, run func(*Transaction) error) error {
	r.writerMu.RLock()
	defer r.writerMu.RUnlock()
	view := &View{replica: r}
	directory, _ := view.GetDirectory(id)
	mayChangeRevival := directory == nil || r.isInRevivedTree(id)
	if hasOtherLock := view.ResolveDirectoryID(id) != id; mayChangeRevival || hasOtherLock {
		return errOutOfScope
	}
	return run(&Transaction{View: view, scope: id})
}

// RequireScope states that the transaction depends on or changes the files of a directory, or
// AllDirectories. If that, or an earlier requirement, exceeds its scope, the transaction will not commit
// and its callback will be called again. The callback may return the error to end at once, and must
// do so before any side effect that it cannot repeat.
func (t *Transaction) RequireScope(directoryID uint64) error {
	if t.scope != AllDirectories && t.scope != t.ResolveDirectoryID(directoryID) {
		t.scopeErr = errOutOfScope
	}
	return t.scopeErr
}

// checkScope applies RequireScope to the changes that the transaction adds, replaces and retires.
func (t *Transaction) checkScope() error {
	for _, change := range t.listAffectedChanges() {
		if change != nil && change.GetReport() == nil {
			_ = t.RequireScope(change.GetFile().GetDirectoryId()) // A directory operation has no file.
		}
	}
	return t.scopeErr
}

// FreezeOtherDirectories keeps the Reconciles of other directories from committing until this one ends. A plan that
// follows a rename into another directory needs that: no change may be retired between its read and its wait. It
// waits for no directory's lock, since a Reconcile has its own before it commits.
func (v *View) FreezeOtherDirectories() {
	if v.reconciledID != 0 && !v.hasFrozenOthers {
		v.replica.reconcileCommitMu.Lock()
		v.hasFrozenOthers = true
	}
}

// freezeUnlessReconciled calls FreezeOtherDirectories before a Reconcile reads the changes of a directory outside
// its scope, and reports whether this call took the lock.
func (v *View) freezeUnlessReconciled(directoryID uint64) bool {
	needsLock := v.reconciledID != 0 && v.reconciledID != directoryID && !v.hasFrozenOthers
	if needsLock {
		v.FreezeOtherDirectories()
	}
	return needsLock
}

func (v *View) unfreezeOtherDirectories() {
	if v.hasFrozenOthers {
		v.replica.reconcileCommitMu.Unlock()
	}
}

// LockDirectory excludes, until the read ends, the transactions that may depend on the files of a
// directory. The callback must return an error at once, and is then called again as by ReadIn.
func (v *View) LockDirectory(id uint64) error {
	if v.requiredLock = v.replica.getDirectoryLock(v.ResolveDirectoryID(id)); v.heldLock != v.requiredLock {
		return errOutOfScope
	}
	return nil
}

// Read calls read while no transaction becomes visible. The callback must not block, and must retain any
// content that it uses later.
func (r *Replica) Read(read func(*View) error) error { return (&View{replica: r}).retryRead(read) }

// ReadIn is Read for the files of one directory, and neither waits for nor delays the transactions of others.
// Like those, it sees no directory change, but the files of other directories may. Before it uses a
// directory's files, the callback calls LockDirectory, for which likelyDirectoryID only saves a second call.
func (r *Replica) ReadIn(likelyDirectoryID uint64, read func(*View) error) error {
	return (&View{replica: r, requiredLock: r.getDirectoryLock(likelyDirectoryID)}).retryRead(read)
}

func (v *View) retryRead(read func(*View) error) error {
	for {
		if err := v.runRead(read); !errors.Is(err, errOutOfScope) {
			return err
		}
	}
}

func (v *View) runRead(read func(*View) error) error {
	r := v.replica
	if v.heldLock = v.requiredLock; v.heldLock == nil {
		r.mu.RLock()
		defer r.mu.RUnlock()
	} else {
		v.heldLock.RLock()
		defer v.heldLock.RUnlock()
		r.writerMu.RLock()
		defer r.writerMu.RUnlock()
	}
	if r.syncFailure != nil {
		return r.syncFailure
	}
	return read(v)
}
