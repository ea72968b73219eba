// Package rangelock implements the mandatory byte-range locks of one stream (MS-FSA 2.1.4.10, 2.1.5.8).
package rangelock

import "slices"

// Lock is a locked range. Length may be zero, and the range may lie beyond the end of the stream.
type Lock struct {
	Owner          uint64
	Offset, Length uint64
	IsExclusive    bool
}

// IsValid reports whether the last byte of the range is addressable.
func (l Lock) IsValid() bool { return l.Length == 0 || l.Offset+l.Length-1 >= l.Offset }

// overlaps treats an empty range as the boundary before its offset, which overlaps a range only if it
// lies strictly inside it.
func (l Lock) overlaps(other Lock) bool {
	if l.Offset|l.Length == 0 || other.Offset|other.Length == 0 {
		return false
	}
	return l.Offset <= other.Offset+other.Length-1 && other.Offset <= l.Offset+l.Length-1
}

// blocks reports whether requested cannot be granted while l is held.
func (l Lock) blocks(requested Lock) bool {
	return l.overlaps(requested) && (requested.IsExclusive || l.IsExclusive && l.Owner != requested.Owner)
}

// Table holds the locks of a stream. The zero value is empty. It is not safe for concurrent use.
type Table struct{ locks []Lock }

// Len returns the number of locks.
func (t *Table) Len() int { return len(t.locks) }

// ListLocks returns the locks of owner, oldest first.
func (t *Table) ListLocks(owner uint64) (locks []Lock) {
	for _, held := range t.locks {
		if held.Owner == owner {
			locks = append(locks, held)
		}
	}
	return locks
}

// CountLocks returns the number of locks that owner holds.
func (t *Table) CountLocks(owner uint64) int {
	count := 0
	for _, held := range t.locks {
		if held.Owner == owner {
			count++
		}
	}
	return count
}

// HasBlockingLock reports whether owner holds a lock that conflicts with one of requested.
func (t *Table) HasBlockingLock(owner uint64, requested []Lock) bool {
	return slices.ContainsFunc(t.locks, func(held Lock) bool { return held.Owner == owner && slices.ContainsFunc(requested, held.blocks) })
}

// TryLock adds all of locks, or none of them if one conflicts.
func (t *Table) TryLock(locks []Lock) bool {
	originalCount := len(t.locks)
	for _, lock := range locks {
		for _, held := range t.locks {
			if held.blocks(lock) {
				t.shrink(t.locks[:originalCount])
				return false
			}
		}
		t.locks = append(t.locks, lock)
	}
	return true
}

// Unlock removes the oldest lock with exactly this owner and range, an exclusive one first, and reports
// whether there was one.
func (t *Table) Unlock(owner, offset, length uint64) bool {
	for _, isExclusive := range [...]bool{true, false} {
		if index := slices.Index(t.locks, Lock{owner, offset, length, isExclusive}); index >= 0 {
			t.shrink(slices.Delete(t.locks, index, index+1))
			return true
		}
	}
	return false
}

// UnlockAll removes the locks of owner.
func (t *Table) UnlockAll(owner uint64) {
	t.shrink(slices.DeleteFunc(t.locks, func(held Lock) bool { return held.Owner == owner }))
}

// shrink keeps remaining, and frees its capacity if most of that is unused.
func (t *Table) shrink(remaining []Lock) {
	const retainedCapacity = 8
	if t.locks = remaining; cap(remaining) > 3*len(remaining)+retainedCapacity {
		t.locks = slices.Concat(remaining)
	}
}

// AllowsAccess reports whether owner may read or write the range. A shared lock forbids writing even to
// its owner.
func (t *Table) AllowsAccess(owner, offset, length uint64, isWrite bool) bool {
	if length == 0 {
		return true
	}
	accessed := Lock{Offset: offset, Length: length}
	for _, held := range t.locks {
		isForbidden := held.IsExclusive && held.Owner != owner || !held.IsExclusive && isWrite
		if isForbidden && held.overlaps(accessed) {
			return false
		}
	}
	return true
}
