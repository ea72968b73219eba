package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/storage/record"
)

// A held version is one that a session's saved writes have replaced, while only its later requests can show whether
// they were a complete update or the start of a save.
//
// Invariant: the file's record has each held version before the save that replaces it is durable. A resumed session
// holds it again. If the session ends without a close, it becomes a conflict copy or a notice. See journal/held-versions.md.

type heldVersion struct {
	session *session
	version *record.Version
	cause   record.HeldVersion_Cause
}

// unfinishedSave is a save of writer that the close of another handle has made the successor of base, or an overwrite that
// a flush has.
type unfinishedSave struct {
	writer *fileHandle
	// base is nil if there is no such save. Its content is not retained.
	base *record.Version
	// isOverwrite means that only a close ends it, since clients also flush in the middle of one.
	isOverwrite bool
}

// listHeldVersions needs node.mu.
func (s *session) listHeldVersions() (list []heldVersion) {
	for _, held := range s.state.ListHeld() {
		cause := record.HeldVersion_CAUSE_LOCKED_WRITE
		if held.IsSplitSave {
			cause = record.HeldVersion_CAUSE_SPLIT_SAVE
		}
		if content := s.stream.contents[held.Content]; content != nil && content.held != nil {
			list = append(list, heldVersion{s, content.held, cause})
		}
	}
	if s.unfinished.base != nil {
		list = append(list, heldVersion{s, s.unfinished.base, record.HeldVersion_CAUSE_OTHER_CLOSE})
	}
	return list
}

// listHeldVersions needs node.mu.
func (n *node) listHeldVersions() (list []heldVersion) {
	for s := range n.visitSessions {
		list = append(list, s.listHeldVersions()...)
	}
	return list
}

// visitSessions needs node.mu.
func (n *node) visitSessions(visit func(*session) bool) {
	for _, b := range n.branches {
		for _, stream := range b.streams {
			for _, s := range stream.sessions {
				if !visit(s) {
					return
				}
			}
		}
	}
}

// sealHeldVersions sets streamContent.held for each content that package openfile holds. It needs the operationLock.
func (n *node) sealHeldVersions(ctx context.Context) error {
	type unsealedContent struct {
		stream *openStream
		openfile.Replaced
	}
	var unsealed []unsealedContent
	n.mu.Lock()
	for s := range n.visitSessions {
		for _, held := range s.state.ListHeld() {
			if len(s.stream.pendingEffects) == 0 && s.stream.contents[held.Content].held == nil {
				unsealed = append(unsealed, unsealedContent{s.stream, held.Replaced})
			}
		}
	}
	for _, next := range unsealed {
		next.stream.isSealing = true
		next.stream.branch.referenceCount++
		defer next.stream.branch.release()
	}
	n.mu.Unlock()
	if len(unsealed) == 0 {
		return nil
	}
	versions, errs := make([]*record.Version, len(unsealed)), make([]error, len(unsealed))
	for index, next := range unsealed {
		versions[index], errs[index] = next.stream.sealReplaced(ctx, next.Replaced)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for index, next := range unsealed {
		next.stream.contents[next.Content].held, next.stream.isSealing = versions[index], false
	}
	for _, next := range unsealed {
		next.stream.performEffects(nil)
		next.stream.closeIfUnused()
	}
	return errors.Join(errs...)
}

// recordUnfinishedSave precedes the commit by the close of h. The caller does not hold node.mu.
func (h *fileHandle) recordUnfinishedSave() {
	h.finishSave()
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	s, b := h.session, h.branch
	index := slices.IndexFunc(s.writers, func(writer *fileHandle) bool { return !writer.isClosed })
	if index < 0 || b.isNew || !h.isDataStream() {
		return
	}
	replacesBytes := len(s.evidence.written.Clip(namespace.DataSize(b.base.Version))) > 0
	if replacesBytes && s.unfinished.base == nil {
		s.unfinished = unfinishedSave{writer: s.writers[index], base: b.base.Version}
	}
}

// recordFlushedOverwrite precedes the commit by a flush of h. The caller does not hold node.mu.
func (h *fileHandle) recordFlushedOverwrite() {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	s, b := h.session, h.branch
	if !s.isOverwriter() || s.getFailure() != nil || b.isNew || s.unfinished.isOverwrite || !isRestorable(h.openedKey, namespace.DataSize(b.base.Version)) {
		return
	}
	s.unfinished = unfinishedSave{writer: s.writers[len(s.writers)-1], base: cmp.Or(s.unfinished.base, b.base.Version), isOverwrite: true}
}

// finishSave goes with a flush or close of h, which saves all of its writes. It needs the operationLock, and not node.mu.
func (h *fileHandle) finishSave() {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if s := h.session; s != nil && s.unfinished.writer == h && (h.isClosed || !s.unfinished.isOverwrite) {
		s.unfinished, h.branch.isSynced = unfinishedSave{}, false // A power loss would bring the record back.
		h.node.refreshRecords()
		h.node.retireUnusedRecord()
	}
}

// keepHeldVersions precedes the abort of h. It needs the operationLock.
func (h *fileHandle) keepHeldVersions(ctx context.Context) error {
	h.node.mu.Lock()
	s := h.session
	mayContinue := slices.ContainsFunc(h.node.handles, func(other *fileHandle) bool { return other.session == s && other.canWrite })
	list := slices.DeleteFunc(s.listHeldVersions(), func(held heldVersion) bool {
		if held.cause == record.HeldVersion_CAUSE_OTHER_CLOSE {
			return s.unfinished.writer != h
		}
		return mayContinue && !slices.Contains(s.writers, h)
	})
	h.node.mu.Unlock()
	if len(list) == 0 {
		return nil
	}
	err := h.branch.updateAttached(func(t *transaction, directoryID uint64) (err error) {
		for _, held := range list {
			err = errors.Join(err, t.keepHeldVersion(directoryID, h.node.name, held.describe()))
		}
		return err
	})
	return errors.Join(err, h.volume.sync(ctx))
}

func (held heldVersion) describe() *record.HeldVersion {
	return &record.HeldVersion{Client: localstate.EncodeClient(held.session.client), Stream: held.session.stream.name, Version: held.version, Cause: held.cause}
}

// keepHeldVersion needs no lock of a node.
func (t *transaction) keepHeldVersion(directoryID uint64, name string, held *record.HeldVersion) error {
	replaced := staleness.Replacement{Client: localstate.DecodeClient(held.Client), DirectoryID: directoryID, Version: namespace.CopyVersion(held.Version)}
	if replaced.Version.Name = name; replaced.Version.Site == "" {
		replaced.Version.Site = t.volume.config.Replica.Site()
	}
	if held.Cause == record.HeldVersion_CAUSE_OTHER_CLOSE { // The device meant to replace it, and history has it.
		t.AddInterruptedSaveNotice(replaced.Client.User, directoryID, replaced.Version)
		return nil
	}
	if held.Stream != "" {
		replaced.Version, replaced.Kind = namespace.CopyForStreamConflict(replaced.Version), staleness.ReplacesState
	}
	return t.keepUnmerged(replaced)
}

// abandonHeldVersions keeps the held versions of file that no session has resumed. After an error it can be repeated.
func (v *Volume) abandonHeldVersions(file *recoveredFile) error {
	for ; len(file.HeldVersions) > 0 && !file.IsDetached; file.HeldVersions = file.HeldVersions[1:] {
		err := v.update(func(t *transaction) error {
			t.AllowOverflow()
			return t.keepHeldVersion(t.ResolveDirectoryID(file.DirectoryId), file.Name, file.HeldVersions[0])
		})
		if err != nil {
			return err
		}
	}
	return nil
}
