package cache

import (
	"cmp"
	"maps"
	"slices"
)

// Each writer may use a share of what the others leave free in the journal, in bytes and in records. So
// the one that fills the journal is slowed down and then refused, and the others' saves still fit.

// recordsPerSave is what a small save adds to the journal: its bytes, its extents and its change.
const recordsPerSave = 3

// Writer identifies whose share of the journal a write uses.
type Writer struct {
	Device [16]byte
	User   string
}

// account is the use of the journal by one Writer. Guarded by Cache.mu.
type account struct {
	writer                  Writer
	blobBytes, contentCount int64
	// referenceCount counts working copies, blobs and contents.
	referenceCount int
}

// fitsShare reports whether a writer that has own of used may add size, if it may have limitPercent of
// the capacity that the others leave.
func fitsShare(capacity, used, own, size, limitPercent int64) bool {
	own = min(own, used)
	return own+size <= (capacity-used+own)*limitPercent/100
}

// SetWriter charges the following writes to writer. It must not run concurrently with a modification or Close.
func (w *WorkingCopy) SetWriter(writer Writer) {
	if w.account != nil && w.account.writer == writer {
		return
	}
	c := w.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chargeAccount(w.account, -1, 0, 0)
	w.account = c.getAccount(writer)
	w.account.referenceCount++
}

// getAccount creates the account if necessary. It requires c.mu, and the caller adds a reference.
func (c *Cache) getAccount(writer Writer) *account {
	if c.accounts[writer] == nil {
		c.accounts[writer] = &account{writer: writer}
	}
	return c.accounts[writer]
}

// chargeRecoveredBlobs charges each blob to the writer of the first content that has it. The blobs have their final sizes.
func (c *Cache) chargeRecoveredBlobs() {
	byRecordID := func(a, b *localContent) int { return cmp.Compare(a.record.id, b.record.id) }
	for _, local := range slices.SortedFunc(maps.Values(c.contents), byRecordID) {
		for _, b := range local.blobs {
			if b.account == nil {
				b.account = local.account
				c.chargeAccount(b.account, 1, b.checksums.Size, 0)
			}
		}
	}
}

// chargeAccount adds to the counts of a, which may be nil. It requires c.mu.
func (c *Cache) chargeAccount(a *account, referenceCount int, blobBytes, contentCount int64) {
	if a == nil {
		return
	}
	a.blobBytes += blobBytes
	a.contentCount += contentCount
	if a.referenceCount += referenceCount; a.referenceCount == 0 {
		delete(c.accounts, a.writer)
	}
}
