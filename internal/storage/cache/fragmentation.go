package cache

import "fmt"

// Each scattered write adds extents to memory, however few bytes of the journal it takes.
const (
	// extentsPerRecord converts Config.MaxJournalRecords to the limit on all extents.
	extentsPerRecord = 8
	// A working copy with up to unfragmentedExtentCount extents is never refused.
	unfragmentedExtentCount = 16
	// extentMemoryBytes includes the copy in sealed content.
	extentMemoryBytes = 80
)

// countExtents brings Cache.extentCount up to date after a modification.
func (w *WorkingCopy) countExtents() {
	if added := len(w.extents) - w.countedExtents; added != 0 {
		w.cache.extentCount.Add(int64(added))
		w.countedExtents += added
	}
}

// checkFragmentation refuses to write length bytes unless the extents that remain free would hold a sealed copy of w.
func (w *WorkingCopy) checkFragmentation(length int64) error {
	ownCount, freeCount := int64(len(w.extents)), w.cache.config.MaxJournalRecords*extentsPerRecord-w.cache.extentCount.Load()
	isWithinLimits := ownCount <= freeCount && w.cache.HasMemoryFor(ownCount*extentMemoryBytes)
	if length > 0 && ownCount > unfragmentedExtentCount && !isWithinLimits {
		return fmt.Errorf("write to a file of %d extents with %d more free: %w", ownCount, freeCount, ErrJournalFull)
	}
	return nil
}
