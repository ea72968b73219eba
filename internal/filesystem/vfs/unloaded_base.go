package vfs

import (
	"context"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// The check for stale saves judges the device that commits, by all that it has read until then. This file covers what
// that misses: the writes of another device that it has merged, its own writes before its first read, a named
// stream that has changed since its open, and a locked save that diverges after its first flush.

// recordUnloadedBase precedes a change of [start, end). It needs node.mu.
func (s *session) recordUnloadedBase(start, end int64) {
	evidence, base := &s.evidence, s.evidence.firstBase
	if base == nil {
		return
	}
	knowsBase := evidence.hasLoadedFirstBase || s.stream.name == "" && localstate.IsWrittenBy(base, s.client)
	position, _ := findVersionSegment(base, s.stream.name) // An absent stream is empty.
	if end = min(end, position.size); start >= end {
		return
	}
	if !knowsBase && evidence.hasLocked && !evidence.usesJournal {
		for _, r := range evidence.read.ListGaps(start, end) {
			evidence.excusedWrites.Add(r.Start, r.End)
		}
	}
	if s.stream.unloadedBases == nil {
		s.stream.unloadedBases = map[cache.Writer]staleness.UnloadedBase{}
	}
	unloaded, exists := s.stream.unloadedBases[getWriter(s.client)]
	if !exists {
		unloaded = staleness.UnloadedBase{Replacement: staleness.Replacement{Client: s.client, Version: base}, PrecedesReads: len(evidence.read) == 0, IsLocked: true, MayBeLoaded: knowsBase}
	}
	unloaded.IsLocked = unloaded.IsLocked && (evidence.hasLocked || evidence.usesJournal)
	unloaded.Written.Add(start, end)
	for _, r := range evidence.read.ListGaps(start, end) {
		unloaded.Unread.Add(r.Start, r.End)
	}
	s.stream.unloadedBases[getWriter(s.client)] = unloaded
}

// reportUnloadedBases keeps each version that c overwrites unseen and unjudged, with a notice or a conflict copy. It needs
// the operationLock.
func (c *commit) reportUnloadedBases() error {
	stream := c.session.stream
	if len(stream.unloadedBases) == 0 {
		return nil
	}
	var bases []staleness.UnloadedBase
	stream.branch.node.mu.Lock()
	for _, contribution := range stream.state.ListContributions(c.flush.Draft) {
		writer := contribution.Session.Owner.(cache.Writer)
		base, exists := stream.unloadedBases[writer]
		hasReadSince := base.PrecedesReads && !base.MayBeLoaded && len(c.session.evidence.read) > 0
		if exists && (writer != getWriter(c.session.client) || hasReadSince || c.session.hasLaterStreamHead()) {
			bases = append(bases, base)
			delete(stream.unloadedBases, writer)
		}
	}
	stream.branch.node.mu.Unlock()
	if len(bases) == 0 {
		return nil
	}
	file := stream.branch.node
	// The bases are forgotten by now, so a cancelled request must not cut their comparison short.
	return stream.branch.volume.updateWithComparison(context.Background(), file, func(t *transaction) error {
		if file.isDetached {
			return nil
		}
		flush := staleness.CarryingFlush{Client: c.session.client, Key: file.getKey(t.View), Name: file.name, Stream: stream.name, LookUp: file.lookup}
		for _, base := range bases {
			base.DirectoryID = flush.Key.DirectoryID
			if err := t.staleness.JudgeUnloadedBase(flush, base); err != nil {
				return err
			}
		}
		return nil
	})
}

// hasRewrittenFirstBase reports whether excusedWrites are a whole save, which no lock excuses.
func (s *session) hasRewrittenFirstBase() bool {
	position, _ := findVersionSegment(s.evidence.firstBase, s.stream.name) // It has the excused bytes.
	return !conflict.KeepsOtherBytes(position.size-s.evidence.excusedWrites.CountBytes(), position.size)
}

// recordExcusedBase follows the flush c. It needs node.mu.
func (c *commit) recordExcusedBase() {
	if evidence := &c.session.evidence; len(evidence.excusedWrites) > 0 {
		isReplaced := evidence.isFirstBaseExcused || c.author.volume.haveSameStreamData(c.draft.Base, evidence.firstBase, c.session.stream.name)
		evidence.isFirstBaseExcused = isReplaced && !c.session.hasRewrittenFirstBase()
	}
}

// copyExcusedBase keeps the version that the first flush of a locked save has replaced, if the diverged flush c makes that
// a whole save. The check for stale saves joins the parts of a save only while each replaces the one before. It needs
// the operationLock.
func (c *commit) copyExcusedBase() error {
	s, b := c.session, c.session.stream.branch
	b.node.mu.Lock()
	base, needsCopy := s.evidence.firstBase, s.evidence.isFirstBaseExcused && s.hasRewrittenFirstBase()
	b.node.mu.Unlock()
	if !needsCopy {
		return nil
	}
	return b.updateAttached(func(t *transaction, directoryID uint64) error {
		if retained := t.retainEarlierVersion(base, b.node.name); retained != nil && s.stream.name != "" {
			return t.keepUnmergedState(s, directoryID, retained)
		} else if retained != nil {
			return t.keepUnmerged(staleness.Replacement{Client: s.client, DirectoryID: directoryID, Version: retained})
		}
		if replaced := (staleness.Replacement{Client: s.client, DirectoryID: directoryID, Version: base}); s.stream.name != "" {
			t.addNotice(conflict.NoticeVersion, replaced)
		} else {
			t.staleness.ScheduleStoredCopy(replaced)
		}
		return nil
	})
}

// recordLoadedStream sets hasLoadedFirstBase for the new session of a named stream. It needs node.mu.
func (s *session) recordLoadedStream(view *replica.View) error {
	base := s.evidence.firstBase
	use := localstate.StreamUse{Client: s.client, OwnerID: merge.GetDocumentID(base.Metadata), Name: s.stream.name}
	opened, _ := namespace.LocateStream(base, use.Name)
	if s.evidence.hasLoadedFirstBase = opened == nil || use.IsMetadata(); s.evidence.hasLoadedFirstBase {
		return nil
	}
	loaded, err := localstate.Get[record.StreamLoadRecord](view, use.MakeKey())
	s.evidence.hasLoadedFirstBase = loaded != nil && loaded.ContentId == opened.WriteId
	return err
}

// hasLaterStreamHead reports whether s is of a named stream that its branch has saved since s began. It needs node.mu.
func (s *session) hasLaterStreamHead() bool {
	opened, _ := namespace.LocateStream(s.evidence.firstBase, s.stream.name)
	head, _ := namespace.LocateStream(s.stream.branch.base.Version, s.stream.name)
	return !s.stream.branch.isNew && opened.GetWriteId() != head.GetWriteId()
}
