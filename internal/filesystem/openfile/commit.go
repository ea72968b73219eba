package openfile

import (
	"cmp"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/byterange"
)

// Placement says where a draft is stored.
type Placement int

// Kinds of Placement.
const (
	// PlaceAsSuccessor makes the draft, which builds on the head, the next version of the name.
	PlaceAsSuccessor Placement = iota + 1
	// PlaceOverHead makes the head the new conflict copy Draft.Copy, and gives the draft the name.
	PlaceOverHead
	// PlaceAsCopy leaves the head. The draft becomes the conflict copy Draft.Copy, or its next version. If
	// anything else has changed that copy, the caller makes a new one.
	PlaceAsCopy
)

// CopyID names a conflict copy of a Stream.
type CopyID uint64

// Draft describes flushed content. All but Snapshot and Author can change with the head.
type Draft struct {
	Snapshot
	// Author has flushed it, and may be closed.
	Author    *Session
	Placement Placement
	Copy      CopyID
	// Replaced must be kept, as conflict copies or reported versions, when the draft is published.
	Replaced []Replaced
	draft    *draft
}

// Contribution is what one session has changed in a draft, compared with the head.
type Contribution struct {
	Session *Session
	// Written is ordered. It includes truncated ranges, but not those that another session has replaced since.
	Written []Range
	// HasReadHead means that the session has read since it merged the other sessions' writes in the head.
	// That may have been after its writes.
	HasReadHead bool
}

// Flush is a planned draft.
type Flush struct {
	// Source is the buffer to seal as Draft.Content.
	Source ContentID
	Draft  Draft
	// Superseded are the drafts that it replaces.
	Superseded []ContentID
}

type draft struct {
	version
	author *Session
}

// PlanFlush merges the session's writes with the head and with each draft that they merge with. It fails
// with ErrIncomplete while IsIncomplete.
func (s *Session) PlanFlush() (flush Flush, effects Effects, err error) {
	if s.IsIncomplete() {
		return Flush{}, nil, ErrIncomplete
	}
	if !s.lacksHeader && s.precedesRotation() {
		s.isolateRotation(&effects)
	}
	stream, merged := s.stream, s.written.clone()
	s.isCounterPrivate, flush.Source = false, s.Content()
	for _, source := range stream.listFlushed() {
		if merged.includes(source.state) {
			continue
		}
		m, ok := merged.planMerge(source)
		if !ok {
			continue
		}
		stream.keepSplitSave(version{merged, flush.Source}, m, &effects)
		if reverse, ok := source.planMerge(version{merged, flush.Source}); ok {
			stream.keepSplitSave(source, reverse, &effects)
			s.isolateFlush(m, reverse, &effects)
		}
		if flush.Source == s.Content() {
			flush.Source = stream.createBuffer(s.Content(), &effects)
		}
		merged.applyMerge(m)
		m.copyChanges(flush.Source, &effects)
		effects.resize(flush.Source, merged.end.size)
	}
	stream.planned = &draft{version{merged, ContentID(stream.allocateID())}, s}
	flush.Draft, flush.Superseded = stream.describeDraft(stream.planned), stream.listSuperseded(merged)
	return flush, effects, nil
}

// listSuperseded returns the drafts that have no write beyond those of merged, the head and the later drafts.
func (s *Stream) listSuperseded(merged *state) (superseded []ContentID) {
	kept := merged.vector.join(s.head.vector...)
	for _, d := range slices.Backward(s.drafts) {
		if kept.includesAll(d.vector) {
			superseded = append(superseded, d.content)
		}
		kept = kept.join(d.vector...)
	}
	return superseded
}

// ConfirmFlush adds the draft of flush, once it is durable.
func (s *Session) ConfirmFlush(flush Flush) Effects {
	s.stream.drafts, s.flushedCounter = append(s.stream.drafts, flush.Draft.draft), flush.Draft.draft.vector.getCounter(s)
	effects := s.CancelFlush(flush)
	for _, content := range flush.Superseded {
		effects = append(effects, s.stream.Withdraw(content)...)
	}
	s.applyOverlay(&effects)
	return effects
}

// CancelFlush ends flush and changes nothing. If the caller has bound Draft.Content, it releases that itself.
func (s *Session) CancelFlush(flush Flush) (effects Effects) {
	if s.stream.planned = nil; flush.Source != s.Content() {
		effects.release(flush.Source)
	}
	return effects
}

// HasDraft reports whether ListDrafts would return any.
func (s *Stream) HasDraft() bool { return len(s.drafts) > 0 }

// ListDrafts returns the drafts, oldest first. There are several only if sessions have diverged.
func (s *Stream) ListDrafts() (drafts []Draft) {
	for _, d := range s.drafts {
		drafts = append(drafts, s.describeDraft(d))
	}
	return drafts
}

func (s *Stream) describeDraft(d *draft) Draft {
	placement, copyID := s.placeDraft(d)
	return Draft{Snapshot: d.getSnapshot(), Author: d.author, Placement: placement, Copy: copyID, Replaced: s.listReplaced(d), draft: d}
}

// ListContributions returns the evidence for the check for stale saves. A draft can have the writes of several sessions.
func (s *Stream) ListContributions(d Draft) (contributions []Contribution) {
	for _, last := range d.draft.vector {
		if s.head.vector.includes(last) {
			continue
		}
		session := last.session
		extents := d.draft.writes.listWrittenAfter(writeID{session, s.head.vector.getCounter(session)})
		var written byterange.Set
		for _, e := range slices.SortedFunc(extents, func(a, b extent) int { return cmp.Compare(a.Start, b.Start) }) {
			written.Insert(e.Range)
		}
		hasReadHead := session.hasRead && session.readVector.join(last).includesAll(s.head.vector)
		contributions = append(contributions, Contribution{session, written, hasReadHead})
	}
	return contributions
}

// IsAppend reports whether d only adds bytes after the end of the head.
func (s *Stream) IsAppend(d Draft) bool {
	changesHead := func(c Contribution) bool { return len(c.Written) > 0 && c.Written[0].Start < s.head.end.size }
	return d.Placement == PlaceAsSuccessor && d.Size > s.head.end.size && !slices.ContainsFunc(s.ListContributions(d), changesHead)
}

// placeDraft is the only commit rule.
func (s *Stream) placeDraft(d *draft) (Placement, CopyID) {
	if d.includes(s.head.state) {
		return PlaceAsSuccessor, CopyID(d.content)
	}
	// While the session that has the name stays open, the other one follows its writes into their copy.
	// Otherwise the two would take the name from each other, with a new copy each time.
	isNameInUse := s.headAuthor != nil && !s.headAuthor.isClosed()
	for _, c := range slices.Backward(s.copies) {
		if !isNameInUse || !s.isWriterOfCopy(d.author, c) || !c.isContinuedBy(d) {
			continue
		}
		if !c.isReplaceableBy(d) {
			return PlaceAsCopy, CopyID(d.content)
		}
		return PlaceAsCopy, c.id
	}
	// The name goes to the latest save, however long the publication of an earlier one has waited.
	if d.content < s.head.content {
		return PlaceAsCopy, CopyID(d.content)
	}
	return PlaceOverHead, CopyID(d.content)
}

// Publish announces that the draft with content was stored with placement. That may differ from
// Draft.Placement if the check for stale saves has asked for a copy, or has found that none is needed.
func (s *Stream) Publish(content ContentID, placement Placement) (effects Effects) {
	d := s.removeDraft(content)
	_, copyID := s.placeDraft(d)
	kept, unnamed, stored := s.selectReplaced(d), d.version, &conflictCopy{state: d.state, id: copyID, author: d.author}
	if placement != PlaceAsCopy {
		stored = &conflictCopy{state: s.head.state, id: copyID, displacedBy: d.author}
		unnamed, s.head, s.headAuthor = s.head, d.version, d.author
	}
	if placement != PlaceAsSuccessor {
		s.copies = append(slices.DeleteFunc(s.copies, func(c *conflictCopy) bool { return c.id == copyID }), stored)
	}
	effects.release(unnamed.content)
	for _, r := range kept {
		if replacer := r.replacedBy.session; !replacer.isClosed() && !r.isPartlyKeptBy(d) && r.cause != causeAcceptedBytes { // The rest of that version needs no second copy.
			replacer.markRead(r.vector.includes)
		}
	}
	s.releaseReplaced(func(r *replacedVersion) bool {
		return slices.Contains(kept, r) || r.cause == causeAcceptedBytes && d.vector.includes(r.replacedBy)
	}, &effects)
	s.releaseUnused(&effects)
	s.compactIfDue(s.head.state)
	return effects
}

// Withdraw drops the draft with content. An open session keeps its writes in it, and flushes them with its next ones.
func (s *Stream) Withdraw(content ContentID) (effects Effects) {
	effects.release(s.removeDraft(content).content)
	s.releaseUnused(&effects)
	return effects
}

func (s *Stream) removeDraft(content ContentID) *draft {
	index := slices.IndexFunc(s.drafts, func(d *draft) bool { return d.content == content })
	if index < 0 {
		panic(fmt.Sprintf("openfile: content %d is not a draft", content))
	}
	d := s.drafts[index]
	s.drafts = slices.Delete(s.drafts, index, index+1)
	return d
}
