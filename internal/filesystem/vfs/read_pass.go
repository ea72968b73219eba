package vfs

import (
	"context"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// Some readers cannot stay pinned: one that locks must see the updates of a database, and Linux sends the reads of
// later opens through the same handle. Such a handle still finishes a sequential read in the version with which that began,
// if a save rewrites the file meanwhile. The functions of this file need node.mu, unless they take a context.

// readPass is what a handle has read since it last read offset 0.
type readPass struct {
	ranges rangeSet
	// lastEnd is the end of the last read that did not use superseded.
	lastEnd int64
	// hasUnflushedBytes means that ranges belongs to no version.
	hasUnflushedBytes bool
	// isUnleased is set by JoinCache.
	isUnleased bool
	superseded *supersededRead
}

// supersededRead is an unfinished read of a version that a save is rewriting, or has rewritten.
type supersededRead struct {
	// The content of version is retained.
	version    *record.Version
	nextOffset int64
	writer     *session
	// isWhole is set once writer has emptied the file or written over half of it. A smaller update is no new save.
	isWhole bool
	// hasWriterLocked is set once any client that locks has changed the file since version.
	hasWriterLocked bool
}

// tracksReadPass is false for a handle that may write, whose update of superseded bytes would discard the save.
func (h *fileHandle) tracksReadPass() bool {
	return h.isDataStream() && !h.hasWritten && !h.followsAllWrites && !h.canWrite
}

// recordPassRead follows a read of the handle's version or session.
func (h *fileHandle) recordPassRead(start, end int64) {
	p := &h.pass
	if !h.tracksReadPass() || start == end {
		return
	}
	if start == 0 && len(p.ranges) > 0 && p.ranges[0].start == 0 {
		p.ranges, p.hasUnflushedBytes = p.ranges[:0], false
	}
	p.ranges.add(start, end)
	p.lastEnd = end
	p.hasUnflushedBytes = p.hasUnflushedBytes || h.session != nil && slices.ContainsFunc(h.session.stream.sessions, func(s *session) bool {
		return s.isDirty() && (s.hasEmptied || s.evidence.written.listGaps(start, end).countBytes() < end-start)
	})
}

// supersedeReadPasses precedes the change c through h.
func (h *fileHandle) supersedeReadPasses(c change) {
	if !h.isDataStream() {
		return
	}
	for _, reader := range h.node.handles {
		switch {
		case reader == h || h.sharesCacheWith(reader) && !reader.pass.isUnleased: // A leased cache has the writes of h.
			reader.releaseSupersededRead()
		case reader.branch == nil || reader.branch == h.branch:
			reader.supersedeReadPass(h.session, c, h.hasClientLocked())
		}
	}
}

// supersedeReadPass keeps the version that h is reading if writer, with its next change c, has emptied the file, or has
// written all that h has read and the next byte.
func (h *fileHandle) supersedeReadPass(writer *session, c change, hasWriterLocked bool) {
	p := &h.pass
	h.releaseFinishedUpdate()
	if !h.tracksReadPass() || len(p.ranges) == 0 || h.getSnapshot() == nil {
		return
	}
	written := slices.Clone(writer.evidence.written)
	written.add(c.Start, c.End)
	isEmptying := c.isResize && c.End == 0
	if p.superseded == nil {
		version := h.getCommittedData()
		isPrefix := len(p.ranges) == 1 && p.ranges[0].start == 0
		isRewritten := isEmptying || isPrefix && len(written.listGaps(0, p.lastEnd+1)) == 0
		if !isRewritten || p.hasUnflushedBytes || p.ranges.countBytes() >= namespace.DataSize(version) {
			return
		}
		h.volume.config.Cache.Retain(version.Content)
		p.superseded = &supersededRead{version: version, nextOffset: p.lastEnd, writer: writer}
	}
	old := p.superseded
	old.hasWriterLocked = old.hasWriterLocked || hasWriterLocked
	old.isWhole = old.isWhole || isEmptying || old.writer == writer && 2*written.countBytes() > namespace.DataSize(old.version)
}

// getCommittedData returns the version that h reads, without unflushed writes.
func (h *fileHandle) getCommittedData() *record.Version {
	if h.branch != nil {
		return h.branch.getCommitted()
	}
	return h.getPinnedData()
}

func (h *fileHandle) releaseSupersededRead() {
	if old := h.pass.superseded; old != nil {
		h.volume.config.Cache.Release(old.version.Content)
		h.pass.superseded = nil
	}
}

// releaseFinishedUpdate lets h see an update that has ended without becoming a whole save.
func (h *fileHandle) releaseFinishedUpdate() {
	if old := h.pass.superseded; old != nil && !old.isWhole && (!old.writer.isDirty() || old.writer.isUpdateFinished) {
		h.releaseSupersededRead()
	}
}

// releaseLockedUpdate follows a lock of h, which orders its next reads after the updates of a client that locks.
func (h *fileHandle) releaseLockedUpdate() {
	if old := h.pass.superseded; old != nil && old.hasWriterLocked {
		h.releaseSupersededRead()
		h.node.refreshRecords()
	}
}

// selectSupersededVersion returns the version that a read at offset continues, or nil for what the handle reads now.
func (h *fileHandle) selectSupersededVersion(offset int64) *record.Version {
	h.releaseFinishedUpdate()
	if old := h.pass.superseded; old != nil && offset == old.nextOffset {
		return old.version
	} else if old == nil && h.isInvalidated && h.branch == nil && offset > 0 && offset == h.pass.lastEnd {
		return h.getPinnedData() // No client cache holds the newer version.
	}
	h.releaseSupersededRead()
	return nil
}

// readSupersededVersion reports whether it has answered the read. That is no load of the handle's present version.
func (h *fileHandle) readSupersededVersion(ctx context.Context, buffer []byte, offset int64) (count int, isAnswered bool, err error) {
	file, contents := h.node, h.volume.config.Cache
	file.mu.Lock()
	mayContinue := h.pass.superseded != nil && !h.isInvalidated || h.isInvalidated && h.pass.isUnleased
	if h.isClosed || !mayContinue || ctx.Value(internalReadKey{}) != nil {
		file.mu.Unlock()
		return 0, false, nil
	}
	version := h.selectSupersededVersion(offset)
	old := h.pass.superseded
	if version != nil && h.branch == nil && !h.isInvalidated && version == h.getPinnedData() {
		version = nil // It is an ordinary read.
		old.nextOffset = min(offset+int64(len(buffer)), namespace.DataSize(old.version))
	}
	contents.Retain(version.GetContent())
	file.refreshRecords()
	file.mu.Unlock()
	if version == nil {
		return 0, false, nil
	}
	defer contents.Release(version.Content)
	if count, err = h.volume.readVersion(ctx, version, "", buffer, offset); err != nil {
		return 0, true, err
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	switch {
	case old == nil:
		h.pass.lastEnd = offset + int64(count)
	case count > 0:
		old.nextOffset = offset + int64(count)
	case h.pass.superseded == old: // The reader has had the end of its version.
		h.releaseSupersededRead()
		h.pass.ranges = nil
		file.refreshRecords()
	}
	return count, true, nil
}
