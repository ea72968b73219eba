package files

import (
	"slices"
	"time"

	"sitefs/internal/vfs"
)

// The other member of a pair may be serving too. Until its table is merged into this one, any client may
// arrive with writes that only the peer has a record of.

// peerWriters tracks the opens for writing that precede the merge. Guarded by writeTable.mu.
type peerWriters struct {
	mayExist func() bool
	// firstOpenTimes has the start of each client's reopenWindow.
	firstOpenTimes map[writerKey]time.Time
	isOpened       map[writerKey]bool
}

func (p *peerWriters) areUnknown() bool { return p.mayExist != nil && p.mayExist() }

// recordOpen reports whether the open can continue a save that client began at the peer.
func (p *peerWriters) recordOpen(client vfs.Client, writer writerKey) (mayBeReopen bool) {
	if !p.areUnknown() || p.isOpened[writer] {
		return false
	}
	if p.isOpened == nil {
		p.firstOpenTimes, p.isOpened = map[writerKey]time.Time{}, map[writerKey]bool{}
	}
	clientKey := computeWriterKey(client, "")
	if startTime, exists := p.firstOpenTimes[clientKey]; !exists {
		p.firstOpenTimes[clientKey] = time.Now()
	} else if time.Since(startTime) > reopenWindow {
		return false
	}
	p.isOpened[writer] = true
	return true
}

// recordNewOpen records an open for writing that is no reopen.
func (t *writeTable) recordNewOpen(client vfs.Client, writer writerKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peerWriters.recordOpen(client, writer)
}

// MergeUnflushedWrites durably adds the records in content, the peer's table, as discarded. It is idempotent.
func (s *Server) MergeUnflushedWrites(content []byte) error { return s.unflushedWrites.merge(content) }

func (t *writeTable) merge(content []byte) error {
	for data := range slices.Chunk(content, writeRecordSize) {
		record := decodeWriteRecord(data)
		if record == nil {
			continue
		}
		t.mu.Lock()
		isKnown := t.byOpenID[record.openID] != nil
		if t.peerWriters.isOpened[record.writer] { // The client has had its error, or has begun another save.
			record.state = writesSuperseded
		}
		t.mu.Unlock()
		if !isKnown {
			t.add(record)
			t.markDiscarded(record)
		}
	}
	if t.file == nil {
		return nil
	}
	return t.file.Sync()
}
