package replica

import "sitefs/internal/storage/record"

// ListPending returns the oldest limit pending changes.
func (v *View) ListPending(limit int) (changes []*record.Change) {
	v.replica.pending.visitAll(func(change pendingChange) bool {
		changes = append(changes, change.Change)
		return len(changes) < limit
	})
	return changes
}

// GetChangeProgress returns an ID up to which no change is pending, and that of the last change so far.
func (r *Replica) GetChangeProgress() (storedThroughID, lastID uint64) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	lastID = r.lastChangeID.Load()
	storedThroughID = lastID
	r.pending.visitAll(func(oldest pendingChange) bool {
		storedThroughID = oldest.Id - 1
		return false
	})
	return storedThroughID, lastID
}
