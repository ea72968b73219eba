package cache

import (
	"fmt"

	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// appendRecord precedes the sync before the put of the save. It sets no recordIDs if the journal is full, or the content is not in it.
func (l *lateCheck) appendRecord() {
	if l.local.id != 0 {
		message := &record.UploadedPack{LocalId: l.local.id, UncheckedChunks: l.chunks, UncheckedOffsets: l.offsets}
		l.recordIDs, _ = l.cache.config.Journal.Append(journal.Record{Kind: journal.KindUploadedPack, Data: record.Encode(message)})
	}
}

// recoverLateCheck retains local until resumeLateChecks has checked the chunks of message, which is the record id.
func (c *Cache) recoverLateCheck(id journal.ID, message *record.UploadedPack, local *localContent) error {
	if len(message.UncheckedOffsets) != len(message.UncheckedChunks) {
		return fmt.Errorf("record %d has %d offsets, expected %d: %w", id, len(message.UncheckedOffsets), len(message.UncheckedChunks), record.ErrCorrupt)
	}
	check := c.newLateCheck(local)
	check.chunks, check.offsets, check.recordIDs = message.UncheckedChunks, message.UncheckedOffsets, []journal.ID{id}
	earlierChecks := check.register()
	if local.stored = c.findAlias(local.id); local.stored != nil {
		c.endUpload(local)
	}
	c.recoveredChecks = append(c.recoveredChecks, func() { check.run(earlierChecks) })
	return nil
}

// resumeLateChecks requires that the store is the volume's, since a repair puts packs.
func (c *Cache) resumeLateChecks() {
	c.mu.Lock()
	checks := c.recoveredChecks
	c.recoveredChecks = nil
	c.mu.Unlock()
	for _, runCheck := range checks {
		c.startTask(runCheck)
	}
}
