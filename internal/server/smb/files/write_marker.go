package files

import "slices"

// The records of the write table are synced late. A marker is durable before the first record of its process or
// session and until after the last, so one that outlives its page cache shows whose records may be missing.

// markWriter precedes the response to each change of content. The first one of a session waits until its marker is
// durable, so that the next process knows every client whose records a power loss may have taken.
func (s *Session) markWriter() {
	table := &s.server.unflushedWrites
	if table.file == nil || s.marker.Load() != nil {
		return
	}
	marker := table.addMarker(computeWriterKey(s.identity.Client, ""))
	s.mu.Lock()
	isNeeded := !s.isEnded && s.marker.CompareAndSwap(nil, marker)
	s.mu.Unlock()
	if !isNeeded {
		table.remove(marker)
	}
}

// addMarker returns a durable marker.
func (t *writeTable) addMarker(clientKey writerKey) *writeRecord {
	marker := &writeRecord{state: markerActive, openID: t.runtime.Uint64(), cacheKey: t.bootID, writer: clientKey}
	t.add(marker)
	t.logError(t.file.Sync())
	return marker
}

// removeMarker first makes the records durable that marker stands for.
func (t *writeTable) removeMarker(marker *writeRecord) {
	if err := t.file.Sync(); err == nil {
		t.remove(marker)
	}
}

// hasOrphanedMarker is isIncomplete for the records of one client.
func (t *writeTable) hasOrphanedMarker(clientKey writerKey) bool {
	t.lockCurrent()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.byWriter[clientKey], func(record *writeRecord) bool { return record.state == markerOrphaned })
}

// isIncomplete reports whether a power loss or a takeover may have taken records.
func (t *writeTable) isIncomplete() bool {
	t.lockCurrent()
	defer t.mu.Unlock()
	return t.stateCounts[markerOrphaned] > 0
}

// confirmCompleteness follows the proof that the table has every record of the previous process.
func (t *writeTable) confirmCompleteness() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, marker := range t.orphanedMarkers {
		if t.byOpenID[marker.openID] == marker {
			t.setState(marker, markerCleared)
		}
	}
}
