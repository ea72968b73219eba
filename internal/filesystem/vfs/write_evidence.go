package vfs

import (
	"slices"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/storage/record"
)

// This file describes the reads and writes of a session to the check for stale saves. Unless they say otherwise, its
// functions need node.mu.

// sessionEvidence is what a session knows about the versions that its device has seen. It retains no content.
type sessionEvidence struct {
	// base is the version that the session started from or last flushed, or the predecessor of a file that isNew.
	base  *record.Version
	isNew bool
	// firstBase is the version that the session started from, or nil for a new file.
	firstBase *record.Version
	// hasLoadedFirstBase means that the device had that version, so that package openfile sees all that it lacks.
	hasLoadedFirstBase bool
	// excusedWrites covers the bytes of that version which the session has overwritten unseen under a lock.
	excusedWrites byterange.Set
	// isFirstBaseExcused means that a flush has replaced that version, and that all flushes so far were only an update of it.
	isFirstBaseExcused bool
	// skipped covers the writes of RecordSkippedWrite that were neither repeated nor reported.
	skipped byterange.Set
	// wasTruncated is set once a handle has opened the session to overwrite the data.
	wasTruncated bool
	// hasLocked is set by a byte-range lock, and usesJournal by an SQLite transaction.
	hasLocked, usesJournal bool
	// followsUpdates is set once a handle has asked for ShareWorkingCopy, as a reader does with each byte-range lock.
	followsUpdates bool
	// written covers the session's changes that are in no version, and own all that no other session has replaced.
	written, own byterange.Set
	// unread is the part of written that it had not read before.
	unread byterange.Set
	// read is what it has read, other than its own changes, and no other session has written since.
	read byterange.Set
}

// dataChange describes the data of a draft.
type dataChange struct {
	// written covers every byte in which it differs from the base.
	written byterange.Set
	// isAppend means that it only extends the base, and isClosed that a close has added its last changes.
	isAppend, isClosed bool
}

func (b *branch) newSessionEvidence() sessionEvidence {
	if b.isNew {
		return sessionEvidence{base: b.base.Version, isNew: true}
	}
	return sessionEvidence{base: b.base.Version, firstBase: b.base.Version}
}

func (s *session) recordWrittenRange(start, end int64) {
	s.recordUnloadedBase(start, end)
	s.evidence.written.Add(start, end)
	s.evidence.skipped.Remove(byterange.Range{Start: start, End: end})
	for _, r := range s.evidence.read.ListGaps(start, end) {
		s.evidence.unread.Add(r.Start, r.End)
	}
	s.evidence.own.Add(start, end)
	for _, other := range s.stream.sessions {
		if other != s {
			other.evidence.read.Remove(byterange.Range{Start: start, End: end})
			other.evidence.own.Remove(byterange.Range{Start: start, End: end})
		}
	}
}

// forgetPublishedWrites follows a version.
func (s *openStream) forgetPublishedWrites() {
	for _, session := range s.sessions {
		if !session.isDirty() {
			session.evidence.written, session.evidence.unread = nil, nil
			delete(s.unloadedBases, getWriter(session.client))
		}
	}
}

// plannedWrites are the ranges in which a planned draft differs from the head.
type plannedWrites struct {
	// own is the part of all that the flushing device has written.
	all, own       byterange.Set
	hasOtherDevice bool
	// hasReadHead is that of the flushing session's openfile.Contribution. It matters only beside other sessions.
	hasReadHead bool
}

func (s *session) describeWrites(planned openfile.Draft) (writes plannedWrites) {
	if s.stream.startedSessionCount == 1 { // Sorting the contributions would triple the cost of a database's flush.
		written := slices.Clone(s.evidence.written)
		return plannedWrites{all: written, own: written}
	}
	for _, contribution := range s.stream.state.ListContributions(planned) {
		isOwn := contribution.Session.Owner == getWriter(s.client)
		writes.hasReadHead = writes.hasReadHead || contribution.Session == s.state && contribution.HasReadHead
		writes.hasOtherDevice = writes.hasOtherDevice || !isOwn
		for _, r := range contribution.Written {
			if writes.all.Add(r.Start, r.End); isOwn {
				writes.own.Add(r.Start, r.End)
			}
		}
	}
	return writes
}

// fillEvidence adds to draft, which has the data of planned, what checkSave needs to know about the session.
func (s *session) fillEvidence(draft *record.Draft, planned openfile.Draft) (change dataChange) {
	v, evidence := s.stream.branch.volume, &s.evidence
	writes := s.describeWrites(planned)
	own, hasOtherWrites := writes.own, writes.hasOtherDevice
	change.written = writes.all
	if !v.haveSameData(evidence.firstBase, draft.Base) {
		draft.FirstBase = evidence.firstBase
	}
	draft.WasTruncated, draft.IsLocked = evidence.wasTruncated, evidence.hasLocked || evidence.usesJournal
	draft.UsesJournal = evidence.usesJournal
	isPartial := conflict.KeepsOtherBytes(planned.Size-own.Clip(planned.Size).CountBytes(), planned.Size)
	hasLoaded := evidence.read.CountBytes() >= conflict.GetLoadBytes(planned.Size, 0)
	draft.HasUnloadedWrites = hasOtherWrites && isPartial && planned.Size > 0 && !hasLoaded
	if draft.IsNew {
		draft.IsBaseShared = hasOtherWrites
		return change
	}
	change.isAppend = planned.Size > namespace.DataSize(draft.Base) && len(writes.all.Clip(namespace.DataSize(draft.Base))) == 0
	// Package openfile has judged the writes against the versions since the session began, but not against earlier ones.
	wasSavedSinceOpen := draft.FirstBase != nil || evidence.firstBase == nil
	hasEarlierData := evidence.hasLoadedFirstBase || evidence.firstBase == nil || writes.hasReadHead && (isPartial || hasLoaded)
	isOwnData := localstate.IsWrittenBy(draft.Base, s.client)
	wasRenamedByOther := draft.Base.SaveId != evidence.firstBase.GetSaveId() && draft.Base.MovedFrom != nil && draft.Base.User != s.client.User
	draft.IsBaseShared = wasSavedSinceOpen && hasEarlierData && !isOwnData || wasRenamedByOther && isOwnData
	draft.OverwrittenRanges, draft.ReadRanges = byterange.Encode(own), byterange.Encode(evidence.read)
	// A database reads each page before it writes it.
	if draft.KeptBytes = namespace.DataSize(draft.Base); !evidence.usesJournal {
		judged := own // The partial writes of several devices are no whole save.
		if hasOtherWrites && s.mayCarryWholeSave(planned, draft.KeptBytes) {
			judged = writes.all
		} else if takesTurns := hasOtherWrites || wasSavedSinceOpen && !isOwnData; takesTurns {
			judged = own.Subtract(own.Subtract(evidence.unread)) // An editor, by contrast, may read only to make a backup.
		}
		draft.KeptBytes -= judged.Clip(draft.KeptBytes).CountBytes()
	}
	return change
}

// mayCarryWholeSave reports whether one other session has replaced most of a base of baseSize unread, in planned. That
// save gets no check of its own.
func (s *session) mayCarryWholeSave(planned openfile.Draft, baseSize int64) bool {
	return slices.ContainsFunc(s.stream.state.ListContributions(planned), func(contribution openfile.Contribution) bool {
		var unread byterange.Set
		if index := slices.IndexFunc(s.stream.sessions, func(other *session) bool { return other.state == contribution.Session }); index >= 0 {
			unread = s.stream.sessions[index].evidence.unread
		} else {
			for _, r := range contribution.Written {
				unread.Add(r.Start, r.End)
			}
		}
		return contribution.Session != s.state && !conflict.KeepsOtherBytes(baseSize-unread.Clip(baseSize).CountBytes(), baseSize)
	})
}

// listStreamWrites returns record.Draft.StreamWrites for the flush planned, which makes sealed. That of the session is last.
func (s *session) listStreamWrites(sealed *record.Version, planned openfile.Draft) []*record.StreamWrite {
	name, writes, evidence := s.stream.name, s.stream.branch.flushed.GetStreamWrites(), &s.evidence
	if name == "" {
		return writes
	}
	opened, _ := namespace.LocateStream(evidence.firstBase, name)
	written, _ := namespace.LocateStream(sealed, name)
	keptBytes := planned.Size - s.describeWrites(planned).own.Clip(planned.Size).CountBytes()
	write := &record.StreamWrite{
		Name: name, Client: localstate.EncodeClient(s.client), OpenedWriteId: opened.GetWriteId(), WriteId: written.GetWriteId(),
		IsPartial: planned.Size > 0 && conflict.KeepsOtherBytes(keptBytes, planned.Size), IsLocked: evidence.hasLocked,
		WasJudged: s.hasLaterStreamHead(), HasLoaded: evidence.read.CountBytes() >= max(1, conflict.GetLoadBytes(opened.GetSize(), 0)),
	}
	isOwn := func(earlier *record.StreamWrite) bool {
		return namespace.IsSameName(earlier.Name, name) && localstate.DecodeClient(earlier.Client).IsSameDevice(s.client)
	}
	if index := slices.IndexFunc(writes, isOwn); index >= 0 { // That flush is in no version yet.
		write.OpenedWriteId, write.WasJudged, write.IsPartial = writes[index].OpenedWriteId, writes[index].WasJudged, writes[index].IsPartial && write.IsPartial
	}
	return append(slices.DeleteFunc(slices.Clone(writes), isOwn), write)
}

// attributeRead returns the version that a read of source has loaded, and the ranges that are not the device's own writes.
func (h *fileHandle) attributeRead(source *localstate.Snapshot, offset, length int64) (*localstate.Snapshot, byterange.Set) {
	ranges := byterange.Set{{Start: offset, End: offset + length}}
	if s := h.session; s == nil {
		h.recordPinnedRead(offset, offset+length)
	} else if len(s.evidence.read) < byterange.MaxCount {
		for _, r := range ranges.Subtract(s.evidence.written) {
			s.evidence.read.Add(r.Start, r.End)
		}
	}
	b, written := h.findOwnWrites(source)
	if b == nil {
		return source, ranges
	} else if b.isNew || len(written) == 0 {
		return b.base, nil
	}
	return b.base, written.ListGaps(offset, min(offset+length, namespace.DataSize(b.base.Version)))
}

// findOwnWrites returns the branch whose changes by the device itself the handle may read, and their ranges, or nil.
func (h *fileHandle) findOwnWrites(source *localstate.Snapshot) (*branch, byterange.Set) {
	if h.session != nil && (h.hasWritten || h.session.isDirty() || h.branch.isNew) {
		return h.branch, h.session.evidence.own
	}
	dirty := h.node.getDirtyBranch()
	isOwnFlush := dirty != nil && dirty.flushed != nil && dirty.flushedBy.client.IsSameDevice(h.client)
	if isOwnFlush && (h.branch == dirty || source.Version.GetSaveId() == dirty.flushed.Version.SaveId) {
		return dirty, dirty.flushedChange.written
	} else if h.branch != nil && h.branch.isNew {
		return h.branch, nil
	}
	return nil, nil
}

// recordPinnedRead lets the device's writes build on the pinned version, once the handle has read all of it.
func (h *fileHandle) recordPinnedRead(start, end int64) {
	if len(h.node.branches) == 0 || h.pinned == nil {
		return
	}
	version := h.pinned.Version
	if unread := h.reads.delivered.ListGaps(0, namespace.DataSize(version)); len(unread.Subtract(byterange.Set{{Start: start, End: end}})) > 0 {
		return
	}
	for _, b := range h.node.branches {
		if stream := b.findStream(""); stream != nil && h.volume.haveSameData(b.getCommitted(), version) {
			stream.recordLoad(h.client, stream.state.GetVisible().Revision)
		}
	}
}

// sharesWritesWith reports whether both handles use the same branch.
func (h *fileHandle) sharesWritesWith(other *fileHandle) bool {
	return other.branch != nil && other.branch == h.branch
}

// readsOtherDeviceWrites reports whether the handle's data may have writes of another device that are in no version.
func (h *fileHandle) readsOtherDeviceWrites() bool {
	if h.session == nil || !h.isDataStream() {
		return false
	}
	hasOtherDraft := h.branch.flushed.GetIsDataModified() && !h.branch.flushedBy.client.IsSameDevice(h.client)
	return hasOtherDraft || slices.ContainsFunc(h.session.stream.sessions, func(s *session) bool { return s != h.session && s.isDirty() })
}

// countSharedBytes returns how much of what the handle reads is known to be data of source. The caller holds no lock.
func (h *fileHandle) countSharedBytes(source *record.Content) int64 {
	var content streamContent
	h.node.mu.Lock()
	if s := h.session; s != nil && len(s.stream.pendingEffects) == 0 {
		content = *s.stream.contents[s.state.Content()]
	} else if s == nil && h.pinned != nil {
		content.sealed = h.pinned.Version.Content
	}
	h.node.mu.Unlock()
	if content.buffer != nil {
		return content.buffer.CountSharedBytes(source)
	} else if content.sealed == nil {
		return 0
	}
	return h.volume.config.Cache.CountSharedBytes(content.sealed, source)
}
