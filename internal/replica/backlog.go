package replica

import "sitefs/internal/record"

// ListPending returns the oldest limit pending changes.
func (v *View) ListPending(limit int) (changes []*record.Change) {
	v.replica.pending.visitAll(func(change pendingChange) bool {
		changes = append(changes, change.Change)
		return len(changes) < limit
	})
	return changes
}
