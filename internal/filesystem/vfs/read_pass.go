package vfs

import (
	"context"
	"slices"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// Some readers cannot stay pinned: one that locks must see the updates of a database, and Linux sends the reads of
// later opens through the same handle. Such a handle still finishes a sequential read in the version with which that began,
// if a save rewrites the file meanwhile. The functions of this file need node.mu, unless they take a context.

// readPass is what a handle has read since it last read offset 0.
type readPass struct {
	ranges byterange.Set
	// lastEnd is the end of the last read that did not use superseded, and lastSequence its plannedRead.sequence.
	lastEnd      int64
	lastSequence uint64
	plannedCount uint64
	// hasUnflushedBytes means that ranges belongs to no version.
	hasUnflushedBytes bool
	// isUnleased is set by JoinCache.
	isUnleased bool
	superseded *supersededRead
}

// supersededRead is an unfinished read of a version that a save is rewriting, or has rewritten.
type supersededRead struct {
	// The content of version is retained.
	version *record.Version
	// nextOffset is the end of the last planned read in version. requestedEnd is the end of its request, which may be beyond that.
	nextOffset, requestedEnd int64
	writer                   *session
	// isWhole is set once writer has emptied the file or written over half of it. A smaller update is no new save.
	isWhole bool
	// hasWriterLocked is set once any client that locks has changed the file since version.
	hasWriterLocked bool
}

// tracksReadPass is false for a handle that may write, whose update of superseded bytes would discard the save.
func (h *fileHandle) tracksReadPass() bool {
	return h.isDataStream() && !h.hasWritten && !h.followsAllWrites && !h.canWrite
}

// recordPassRead follows a read of count bytes of the handle's version or session.
func (h *fileHandle) recordPassRead(plan plannedRead, count int) {
	p, start, end := &h.pass, plan.offset, plan.offset+int64(count)
	if !h.tracksReadPass() || count == 0 {
		return
	}
	if p.ranges.Add(start, end); plan.sequence > p.lastSequence {
		p.lastEnd, p.lastSequence = end, plan.sequence
	}
	p.hasUnflushedBytes = p.hasUnflushedBytes || h.session != nil && slices.ContainsFunc(h.session.stream.sessions, func(s *session) bool {
		return s.isDirty() && (s.hasEmptied || s.evidence.written.ListGaps(start, end).CountBytes() < end-start)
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
	written.Add(c.Start, c.End)
	isEmptying := c.isResize && c.End == 0
	if p.superseded == nil {
		version := h.getCommittedData()
		isPrefix := len(p.ranges) == 1 && p.ranges[0].Start == 0
		isRewritten := isEmptying || isPrefix && len(written.ListGaps(0, p.lastEnd+1)) == 0
		if !isRewritten || p.hasUnflushedBytes || p.ranges.CountBytes() >= namespace.DataSize(version) {
			return
		}
		h.volume.config.Cache.Retain(version.Content)
		p.superseded = &supersededRead{version: version, nextOffset: p.lastEnd, requestedEnd: p.lastEnd, writer: writer}
	}
	old := p.superseded
	old.hasWriterLocked = old.hasWriterLocked || hasWriterLocked
	old.isWhole = old.isWhole || isEmptying || old.writer == writer && 2*written.CountBytes() > namespace.DataSize(old.version)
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
	if old := h.pass.superseded; old != nil && (offset == old.nextOffset || offset == old.requestedEnd) {
		return old.version
	} else if old == nil && h.isInvalidated && h.branch == nil && offset > 0 && offset == h.pass.lastEnd {
		return h.getPinnedData() // No client cache holds the newer version.
	}
	h.releaseSupersededRead()
	return nil
}

// ReadPlanner is implemented by the handles of live files.
type ReadPlanner interface {
	// PlanRead is the part of ReadAt that depends on the order of requests, and does not block. The caller must call read
	// once. Those calls may overlap, in any order. offset must not be negative.
	PlanRead(buffer []byte, offset int64) (read func(context.Context) (int, error))
}

// plannedRead is what a read continues, as of its turn among the handle's reads.
type plannedRead struct {
	// sequence is 0 for an internal read, which is in no pass.
	sequence       uint64
	offset, length int64
	// version, with retained content, is nil for what the handle reads now.
	version *record.Version
	// superseded is that of the handle after the plan.
	superseded *supersededRead
}

// PlanRead implements ReadPlanner. The caller does not hold node.mu.
func (h *fileHandle) PlanRead(buffer []byte, offset int64) func(context.Context) (int, error) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	p := &h.pass
	p.plannedCount++
	plan := plannedRead{sequence: p.plannedCount, offset: min(offset, MaxFileSize), length: int64(len(buffer))}
	if h.planSupersededRead(&plan); plan.version == nil && offset == 0 && len(buffer) > 0 && len(p.ranges) > 0 && p.ranges[0].Start == 0 {
		p.ranges, p.hasUnflushedBytes = p.ranges[:0], false
	}
	return func(ctx context.Context) (int, error) { return h.executePlannedRead(ctx, buffer, plan) }
}

// planSupersededRead completes plan, and advances the sequential read as if plan had succeeded.
func (h *fileHandle) planSupersededRead(plan *plannedRead) {
	p := &h.pass
	defer func() { plan.superseded = p.superseded }()
	if mayContinue := p.superseded != nil && !h.isInvalidated || h.isInvalidated && p.isUnleased; h.isClosed || !mayContinue {
		return
	}
	defer h.node.refreshRecords()
	version := h.selectSupersededVersion(plan.offset)
	if version == nil {
		return
	}
	isOrdinary := h.branch == nil && !h.isInvalidated && version == h.getPinnedData()
	if !isOrdinary {
		plan.version = version
		h.volume.config.Cache.Retain(version.Content)
	}
	size, end := namespace.DataSize(version), plan.offset+plan.length
	switch old := p.superseded; {
	case old == nil:
		p.lastEnd, p.lastSequence = min(end, size), plan.sequence
	case isOrdinary || plan.offset != size:
		old.nextOffset, old.requestedEnd = min(end, size), end
	default: // The reader has had the end of its version.
		h.releaseSupersededRead()
		p.ranges = nil
	}
}

// readSupersededVersion reports whether it has answered the read. That is no load of the handle's present version.
func (h *fileHandle) readSupersededVersion(ctx context.Context, buffer []byte, plan plannedRead) (count int, isAnswered bool, err error) {
	file, p := h.node, &h.pass
	file.mu.Lock()
	if plan.version == nil && (p.superseded != plan.superseded || h.isInvalidated) { // A save has begun since the plan.
		h.planSupersededRead(&plan)
	}
	file.mu.Unlock()
	if plan.version == nil {
		return 0, false, nil
	}
	defer h.volume.config.Cache.Release(plan.version.Content)
	if count, err = h.volume.readVersion(ctx, plan.version, "", buffer, plan.offset); err == nil {
		return count, true, nil
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	if old := plan.superseded; old != nil { // The client may repeat the read.
		old.nextOffset = min(old.nextOffset, plan.offset)
	} else {
		p.lastEnd = min(p.lastEnd, plan.offset)
	}
	return 0, true, err
}
