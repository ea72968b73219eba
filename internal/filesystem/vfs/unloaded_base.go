package vfs

import (
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/cache"
)

// The check for stale saves judges the device that commits, by all that it has read until then. This file covers what
// that misses: the writes of another device that it has merged, its own writes before its first read, a named
// stream that has changed since its open, and a locked save that diverges after its first flush.

// unloadedBase is a version of which a session has overwritten bytes that its device has not seen.
type unloadedBase struct {
	replacement
	precedesReads bool
	// unread covers those bytes.
	unread rangeSet
}

// isRewritten reports whether the unread bytes are those of a whole save.
func (base unloadedBase) isRewritten() bool {
	size := namespace.DataSize(base.version)
	return !conflict.KeepsOtherBytes(size-base.unread.countBytes(), size)
}

// recordUnloadedBase precedes a change of [start, end). It needs node.mu.
func (s *session) recordUnloadedBase(start, end int64) {
	evidence, base := &s.evidence, s.evidence.firstBase
	knowsBase := base == nil || evidence.hasLoadedFirstBase || s.stream.name == "" && isWrittenBy(base, s.client)
	if !knowsBase && evidence.hasLocked && !evidence.usesJournal && s.stream.name == "" {
		for _, r := range evidence.read.listGaps(start, min(end, namespace.DataSize(base))) {
			evidence.excusedWrites.add(r.start, r.end)
		}
	}
	isDatabase := evidence.hasLocked || evidence.usesJournal
	if knowsBase || isDatabase {
		return
	}
	position, _ := findVersionSegment(base, s.stream.name) // An absent stream is empty.
	unread := evidence.read.listGaps(start, min(end, position.size))
	if len(unread) == 0 {
		return
	}
	if s.stream.unloadedBases == nil {
		s.stream.unloadedBases = map[cache.Writer]unloadedBase{}
	}
	unloaded, exists := s.stream.unloadedBases[s.client.getWriter()]
	if !exists {
		unloaded = unloadedBase{replacement: replacement{client: s.client, version: base}, precedesReads: len(evidence.read) == 0}
	}
	for _, r := range unread {
		unloaded.unread.add(r.start, r.end)
	}
	s.stream.unloadedBases[s.client.getWriter()] = unloaded
}

// reportUnloadedBases keeps each version that c overwrites unseen and unjudged, with a notice or a conflict copy. It needs
// the operationLock.
func (c *commit) reportUnloadedBases() error {
	stream := c.session.stream
	if len(stream.unloadedBases) == 0 {
		return nil
	}
	var bases []unloadedBase
	stream.branch.node.mu.Lock()
	for _, contribution := range stream.state.ListContributions(c.flush.Draft) {
		writer := contribution.Session.Owner.(cache.Writer)
		base, exists := stream.unloadedBases[writer]
		hasReadSince := base.precedesReads && len(c.session.evidence.read) > 0
		if exists && (writer != c.session.client.getWriter() || hasReadSince || c.session.hasLaterStreamHead()) {
			bases = append(bases, base)
			delete(stream.unloadedBases, writer)
		}
	}
	stream.branch.node.mu.Unlock()
	if len(bases) == 0 {
		return nil
	}
	return stream.branch.updateAttached(func(t *transaction, directoryID uint64) error {
		for _, base := range bases {
			base.directoryID = directoryID
			if isCopied, err := t.judgeCarriedSave(c.session, base); err != nil {
				return err
			} else if !isCopied {
				t.addNotice(conflict.NoticeVersion, base.replacement)
			}
		}
		return nil
	})
}

// judgeCarriedSave checks another device's whole save over base, on which the flush of s builds. That device's own flush
// will find base replaced already.
func (t *transaction) judgeCarriedSave(s *session, base unloadedBase) (isCopied bool, err error) {
	if s.stream.name != "" || base.client.isSameDevice(s.client) || !base.isRewritten() {
		return false, nil
	}
	file := s.stream.branch.node
	shown, err := file.lookup(t.View)
	if err != nil || !shown.IsLive() || !t.volume.haveSameData(shown.Version, base.version) {
		return false, err
	}
	check, err := t.checkSave(overwrite{client: base.client, key: file.getKey(t.View), shown: shown, isProvisional: true})
	if err != nil {
		return false, err
	}
	return check.Verdict == conflict.VerdictDiverged, t.applyCheck(&check)
}

// hasRewrittenFirstBase reports whether excusedWrites are a whole save, which no lock excuses.
func (e *sessionEvidence) hasRewrittenFirstBase() bool {
	size := namespace.DataSize(e.firstBase)
	return !conflict.KeepsOtherBytes(size-e.excusedWrites.countBytes(), size)
}

// recordExcusedBase follows the flush c. It needs node.mu.
func (c *commit) recordExcusedBase() {
	if evidence := &c.session.evidence; len(evidence.excusedWrites) > 0 {
		isReplaced := evidence.isFirstBaseExcused || c.author.volume.haveSameData(c.draft.Base, evidence.firstBase)
		evidence.isFirstBaseExcused = isReplaced && !evidence.hasRewrittenFirstBase()
	}
}

// copyExcusedBase keeps the version that the first flush of a locked save has replaced, if the diverged flush c makes that
// a whole save. The check for stale saves joins the parts of a save only while each replaces the one before. It needs
// the operationLock.
func (c *commit) copyExcusedBase() error {
	s, b := c.session, c.session.stream.branch
	b.node.mu.Lock()
	base, needsCopy := s.evidence.firstBase, s.evidence.isFirstBaseExcused && s.evidence.hasRewrittenFirstBase()
	b.node.mu.Unlock()
	if !needsCopy {
		return nil
	}
	return b.updateAttached(func(t *transaction, directoryID uint64) error {
		if retained := t.retainEarlierVersion(base, b.node.name); retained != nil {
			return t.keepUnmerged(replacement{client: s.client, directoryID: directoryID, version: retained})
		}
		t.addNotice(conflict.NoticeVersion, replacement{client: s.client, directoryID: directoryID, version: base})
		return nil
	})
}
