package vfs

import (
	"context"
	"errors"
	"slices"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/filesystem/statecodec"
)

// recordedRefusalCauses are the values of session.refusalErr that outlive the process. The state has their index.
var recordedRefusalCauses = []error{ErrIncompleteSave, ErrStreamLimit, ErrTooLarge, ErrDiskFull}

// partialChangeError is the failure of a change that the session's buffer may have in part, and its log lacks.
type partialChangeError struct{ error }

func (e partialChangeError) Unwrap() error { return e.error }

// findRefusalCause returns the index of s.refusalErr in recordedRefusalCauses, or -1. It needs node.mu.
func (s *session) findRefusalCause() int {
	if _, isPartial := errors.AsType[partialChangeError](s.refusalErr); isPartial {
		return -1
	}
	return slices.IndexFunc(recordedRefusalCauses, func(cause error) bool { return errors.Is(s.refusalErr, cause) })
}

// hasUnrecordedRefusal reports whether another process could not continue s. It needs node.mu.
func (s *session) hasUnrecordedRefusal() bool {
	return s.state.IsIncomplete() && s.findRefusalCause() < 0
}

func (s *session) visitRefusalCause(c *statecodec.Codec) {
	index := s.findRefusalCause()
	if statecodec.Integer(c, &index); c.IsDecoding() && index >= 0 && index < len(recordedRefusalCauses) {
		s.refusalErr = recordedRefusalCauses[index]
	}
}

func (h *fileHandle) RecordRefusedWrite(offset, length int64) {
	h.recordRefusal(newWrite(offset, length))
}

func (h *fileHandle) RecordRefusedResize(size int64) { h.recordRefusal(newResize(size)) }

func (h *fileHandle) recordRefusal(c change) {
	_ = h.runExclusive(context.Background(), func() error { // A closed handle has no save.
		h.refuseChange(c, ErrIncompleteSave)
		return nil
	})
}

// refuseChange makes the flushes of the handle's session fail with cause until c is repeated. It needs the operationLock.
func (h *fileHandle) refuseChange(c change, cause error) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if !h.canWrite {
		return
	}
	s := h.session
	if !s.state.IsIncomplete() {
		s.refusalErr = cause
	} else if _, isPartial := errors.AsType[partialChangeError](cause); isPartial && !s.hasUnrecordedRefusal() {
		s.refusalErr = partialChangeError{s.refusalErr}
	}
	if c.isResize {
		s.state.RefuseResize(c.End)
	} else {
		s.state.RefuseWrite(c.Range)
	}
}

func (h *fileHandle) RecordSkippedWrite(offset, length int64) {
	defer h.confirmChange()
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if h.canWrite && !h.isClosed && len(h.session.evidence.skipped) < byterange.MaxCount {
		h.session.evidence.skipped.Add(offset, offset+length)
	}
}

// reportSkippedWrites adds a notice for the head if c lacks a write that a lock has refused. It needs the operationLock.
func (c *commit) reportSkippedWrites() error {
	s, b := c.session, c.session.stream.branch
	b.node.mu.Lock()
	head, needsNotice := b.base.Version, len(s.evidence.skipped) > 0 && !b.isNew
	b.node.mu.Unlock()
	if !needsNotice {
		return nil
	}
	return b.updateAttached(func(t *transaction, directoryID uint64) error {
		t.addNotice(conflict.NoticeVersion, staleness.Replacement{Client: s.client, DirectoryID: directoryID, Version: head})
		t.onCommit(func() {
			b.node.mu.Lock()
			defer b.node.mu.Unlock()
			s.evidence.skipped = nil
		})
		return nil
	})
}

// refuseSkippedWritesOfSave fails the flushes of s until its skipped writes are repeated, if those are part of a save in
// place: without a lock, one run from offset 0, which has replaced over half of the stream. It needs both locks of the node.
func (s *session) refuseSkippedWritesOfSave() {
	evidence, b := &s.evidence, s.stream.branch
	if len(evidence.skipped) == 0 || evidence.hasLocked || b.isNew {
		return
	}
	attempted := slices.Clone(evidence.written)
	for _, r := range evidence.skipped {
		attempted.Add(r.Start, r.End)
	}
	position, _ := findVersionSegment(b.base.Version, s.stream.name)
	keptBytes := position.size - evidence.written.Clip(position.size).CountBytes()
	if len(attempted) > 1 || attempted[0].Start > 0 || conflict.KeepsOtherBytes(keptBytes, position.size) {
		return
	}
	if !s.state.IsIncomplete() {
		s.refusalErr = ErrIncompleteSave
	}
	for _, r := range evidence.skipped {
		s.state.RefuseWrite(r)
	}
}
