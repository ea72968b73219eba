package vfs

import (
	"context"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/cache"
)

// The check for stale saves judges the device that commits, by all that it has read until then. This file covers what
// that misses: the writes of another device that it has merged, its own writes before its first read, a named
// stream that has changed since its open, and a locked save that diverges after its first flush.

// unloadedBase is a version of which a session has overwritten bytes that its device may not have seen.
type unloadedBase struct {
	replacement
	// written covers those bytes, and unread the part that the session had not read.
	written, unread byterange.Set
	precedesReads   bool
	// isLocked is set if the session had taken a lock, or wrote under a rollback journal.
	isLocked bool
	// mayBeLoaded is set if the device has read or written the version, which does not prove that its editor has it.
	mayBeLoaded bool
}

// isBlind reports whether the device has overwritten bytes that it has never read, without a lock.
func (base unloadedBase) isBlind() bool {
	return len(base.unread) > 0 && !base.mayBeLoaded && !base.isLocked
}

// isRewritten reports whether the unread bytes are those of a whole save.
func (base unloadedBase) isRewritten() bool { return coversMostData(base.unread, base.version) }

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
		s.stream.unloadedBases = map[cache.Writer]unloadedBase{}
	}
	unloaded, exists := s.stream.unloadedBases[getWriter(s.client)]
	if !exists {
		unloaded = unloadedBase{replacement: replacement{client: s.client, version: base}, precedesReads: len(evidence.read) == 0, isLocked: true, mayBeLoaded: knowsBase}
	}
	unloaded.isLocked = unloaded.isLocked && (evidence.hasLocked || evidence.usesJournal)
	unloaded.written.Add(start, end)
	for _, r := range evidence.read.ListGaps(start, end) {
		unloaded.unread.Add(r.Start, r.End)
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
	var bases []unloadedBase
	stream.branch.node.mu.Lock()
	for _, contribution := range stream.state.ListContributions(c.flush.Draft) {
		writer := contribution.Session.Owner.(cache.Writer)
		base, exists := stream.unloadedBases[writer]
		hasReadSince := base.precedesReads && !base.mayBeLoaded && len(c.session.evidence.read) > 0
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
		for _, base := range bases {
			base.directoryID = file.getKey(t.View).DirectoryID
			if err := t.keepUnloadedBase(c, base); err != nil {
				return err
			}
		}
		return nil
	})
}

// keepUnloadedBase is reportUnloadedBases for one base. It can fail like getOrigin.
func (t *transaction) keepUnloadedBase(c *commit, base unloadedBase) error {
	if isCopied, err := t.judgeCarriedSave(c.session, base); err != nil || isCopied {
		return err
	}
	judge := t.judgeCarriedPatch
	if c.session.stream.name != "" {
		judge = t.judgeCarriedStreamWrite
	}
	decision, err := judge(c.session.stream, base)
	if err != nil {
		return err
	}
	if base.isBlind() && decision.Verdict == conflict.VerdictCurrent {
		decision = conflict.Decision{Verdict: conflict.VerdictAmbiguous}
	}
	if decision.Verdict == conflict.VerdictDiverged {
		if retained := t.retainEarlierVersion(base.version, c.session.stream.branch.node.name); retained != nil {
			base.version, base.kind = retained, replacesState
		} else {
			decision.Verdict = conflict.VerdictAmbiguous
		}
	}
	return t.applyDecision(decision, base.replacement)
}

// judgeCarriedPatch compares the ranges of base with the view of its device. It can fail like getOrigin.
func (t *transaction) judgeCarriedPatch(stream *openStream, base unloadedBase) (conflict.Decision, error) {
	v, file := t.volume, stream.branch.node
	found, err := v.findRecord(t.View, file.getKey(t.View), base.client, &localstate.Snapshot{Version: base.version})
	if err != nil {
		return conflict.Decision{}, err
	}
	evidence := conflict.Evidence{Name: conflict.ClassifyName(file.name, base.version), BaseEvidence: found.describeBase(base.version), Handle: conflict.HandleShared}
	evidence.Patch = conflict.PatchEvidence{
		OverwritesData: true, OverwritesUnreadData: len(base.unread) > 0, OverwritesMostData: coversMostData(base.written, base.version),
		IsLocked: base.isLocked, HasRead: !base.precedesReads, IsLocalVersion: v.isLocalVersion(found, base.version),
	}
	deviceID := namespace.NewAuthor(base.client.User, base.client.GUID, "").DeviceId
	decision := conflict.Decide(evidence, func(kind conflict.Comparison) (origin conflict.Origin) {
		ranges := base.written
		if kind == conflict.CompareUnreadRanges {
			ranges = base.unread
		}
		if err == nil {
			origin, err = t.compareWithOpened(comparisonKey{savedID: deviceID, newerID: base.version.SaveId, kind: kind}, found, base.version, contentPrefix{}, ranges)
		}
		return origin
	})
	return decision, err
}

// judgeCarriedStreamWrite is judgeCarriedPatch for a named stream, whose load record has no content.
func (t *transaction) judgeCarriedStreamWrite(stream *openStream, base unloadedBase) (conflict.Decision, error) {
	use := streamUse{base.client, merge.GetDocumentID(base.version.Metadata), stream.name}
	opened, _ := locateStream(base.version, stream.name)
	evidence, _, err := t.describeStreamWrite(use, opened.GetSize(), opened.GetWriteId())
	if use.isMetadata() || base.mayBeLoaded && evidence.Record != conflict.RecordBoth {
		return conflict.Decision{}, err
	}
	evidence.Handle, evidence.Patch.OverwritesData = conflict.HandleShared, true
	evidence.Name = conflict.ClassifyName(stream.branch.node.name, base.version)
	return conflict.Decide(evidence, conflict.CompareNothing), err
}

// judgeCarriedSave checks another device's whole save over base, on which the flush of s builds. That device's own flush
// will find base replaced already.
func (t *transaction) judgeCarriedSave(s *session, base unloadedBase) (isCopied bool, err error) {
	if s.stream.name != "" || base.client.IsSameDevice(s.client) || !base.isRewritten() || !base.isBlind() {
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
			return t.keepUnmerged(replacement{client: s.client, directoryID: directoryID, version: retained})
		}
		if replaced := (replacement{client: s.client, directoryID: directoryID, version: base}); s.stream.name != "" {
			t.addNotice(conflict.NoticeVersion, replaced)
		} else {
			t.scheduleStoredCopy(replaced)
		}
		return nil
	})
}
