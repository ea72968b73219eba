package cache

import (
	"fmt"

	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// Invariant: the bytes of a save stay in the journal until the overdue check of its rewritten chunks has ended, in this
// process or a later one.

// markOverdue requires cache.mu.
func (s *rewrittenSet) markOverdue() {
	s.isOverdue = true
	s.local.referenceCount++
	for _, key := range s.keys {
		s.cache.isCheckOverdue[key] = true
	}
}

// journalOverdueCheck precedes the retirement of the save. It returns no IDs if the journal is full, or the content is not in it.
func (s *rewrittenSet) journalOverdueCheck() []journal.ID {
	if s.local.id == 0 {
		return nil
	}
	message := &record.UploadedPack{LocalId: s.local.id, UncheckedChunks: s.listChunks()}
	for _, chunk := range message.UncheckedChunks {
		message.UncheckedOffsets = append(message.UncheckedOffsets, s.offsets[chunk])
	}
	recordIDs, _ := s.cache.config.Journal.Append(journal.Record{Kind: journal.KindUploadedPack, Data: record.Encode(message)})
	return recordIDs
}

// endOverdueCheck releases the bytes of the save, unless the cache's stop has interrupted the check.
func (s *rewrittenSet) endOverdueCheck() {
	c := s.cache
	if c.lifetime.Err() != nil {
		return
	}
	c.config.Journal.Retire(s.recordIDs...)
	c.mu.Lock()
	for _, key := range s.keys {
		delete(c.isCheckOverdue, key)
	}
	c.mu.Unlock()
	c.releaseLocal(s.local.id)
}

// recoverOverdueCheck retains local until resumeOverdueChecks has checked the chunks of message, which is the record id.
func (c *Cache) recoverOverdueCheck(id journal.ID, message *record.UploadedPack, local *localContent) error {
	if len(message.UncheckedOffsets) != len(message.UncheckedChunks) {
		return fmt.Errorf("record %d has %d offsets, expected %d: %w", id, len(message.UncheckedOffsets), len(message.UncheckedChunks), record.ErrCorrupt)
	}
	s := &rewrittenSet{cache: c, local: local, offsets: map[*record.Chunk]int64{}, recordIDs: []journal.ID{id}}
	for index, chunk := range message.UncheckedChunks {
		s.offsets[chunk], s.keys = message.UncheckedOffsets[index], append(s.keys, slab.Key(chunk.Hash))
	}
	s.markOverdue()
	if local.stored = c.findAlias(local.id); local.stored != nil {
		c.endUpload(local)
	}
	c.recoveredChecks = append(c.recoveredChecks, s)
	return nil
}

// resumeOverdueChecks requires that the store is the volume's, since a repair puts packs.
func (c *Cache) resumeOverdueChecks() {
	c.mu.Lock()
	checks := c.recoveredChecks
	c.recoveredChecks = nil
	c.mu.Unlock()
	if len(checks) == 0 {
		return
	}
	c.startTask(func() {
		for _, s := range checks {
			if err := s.repairChunks(); err != nil && c.lifetime.Err() == nil {
				c.config.Logger.Error("cannot verify the reused packs of a stored save", "error", err)
			}
			s.endOverdueCheck()
		}
	})
}
